//! Files as spreadsheets save them, bad files, and the export.

use jiff::civil::date;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_book::*;
use vidalia_types::*;

const HEADER: &str = "receipt_number,holder,commodity,grade,quantity,unit,issue_date,pledgee\n";
const ROWS: &str = "A-0017,42,corn,US No. 2,25401.2,kg,2026-10-14,\n\
                    A-0018,43,wheat,Qualité 1,1200.5,bu,2026-10-02,7\n\
                    A-0019,44,corn,\"dry, clean\",27.125,t,2026-09-03,\n";

type Cells<'a> = &'a [&'a str];

/// Returns the first row of `ROWS` with a pledgee, as an export of it imports.
fn build_exported_entry() -> Entry {
    Entry {
        is_number_confirmed: true,
        ..get_entries(parse(&format!("{HEADER}{ROWS}"))).remove(1)
    }
}

fn parse(text: &str) -> Book {
    parse_book(text.as_bytes(), &ignore_columns(&["bin"]), &[]).unwrap()
}

fn ignore_columns(names: &[&str]) -> FileFormat {
    FileFormat {
        ignored_columns: names.iter().map(ToString::to_string).collect(),
        ..FileFormat::default()
    }
}

#[track_caller]
fn get_entries(book: Book) -> Vec<Entry> {
    assert_eq!(book.errors, []);
    book.rows.into_iter().map(|row| row.value).collect()
}

/// Parses a file whose `column` has `cells`, and returns `select` of each row or its error message.
fn parse_column(
    delimiter: &str,
    column: &str,
    cells: &[&str],
    format: FileFormat,
    select: fn(&Entry) -> String,
) -> Vec<String> {
    let mut text = HEADER.replace(',', delimiter);
    for (index, cell) in cells.iter().enumerate() {
        let (quantity, date) = if column == "quantity" {
            (*cell, "2026-10-14")
        } else {
            ("1", *cell)
        };
        text += &format!("{index}|1|corn|2|\"{quantity}\"|kg|\"{date}\"\n").replace('|', delimiter);
    }
    let book = parse_book(text.as_bytes(), &format, &[]).unwrap();
    let values = book.rows.iter().map(|row| (row.line, select(&row.value)));
    let mut results = Vec::from_iter(
        values.chain(
            book.errors
                .iter()
                .map(|error| (error.line, error.message.clone())),
        ),
    );
    results.sort();
    results.into_iter().map(|(_, result)| result).collect()
}

#[test]
fn build_canonical_terms_and_exact_totals() {
    let entries = get_entries(parse(&format!("{HEADER}{ROWS}")));
    let issuance = entries[1].build_issuance(SiteId(3), 9).unwrap();
    assert_eq!(
        (issuance.quantity, issuance.unit, issuance.pledgee),
        (7_203_000, Unit::Centipound, Some(AccountId(7)))
    );
    assert_eq!(
        String::from_utf8(issuance.terms.0).unwrap(),
        r#"{"commodity":"wheat","grade":"Qualité 1","issue_date":"2026-10-02","issued_to":"43","pledged_to":"7","quantity":"1200.5","receipt_number":"A-0018","unit":"bu"}"#
    );
    let mut totals = Totals::default();
    entries
        .iter()
        .for_each(|entry| totals.add_mass(entry.commodity, entry.unit, entry.mass));
    assert_eq!(
        totals.to_string(),
        "\n  corn       25401.2 kg + 27.125 t = 52526.2 kg\n  wheat      1200.5 bu = 32672.2584111 kg"
    );
    let check = |text: &str| totals.check_total(&text.parse().unwrap(), &FileFormat::default());
    assert_eq!(
        (
            check("maize=52.5262t"),
            check("wheat=72030lb"),
            check("rye=0kg")
        ),
        (Ok(()), Ok(()), Ok(()))
    );
    assert_eq!(
        check("wheat=1200bu").unwrap_err(),
        "expected a total of 1200 bu of wheat, got 1200.5 bu"
    );
}

#[test]
fn read_spreadsheet_variants_like_clean_file() {
    let clean = format!("{HEADER}{ROWS}");
    let expected = get_entries(parse(&clean));
    let european = "\u{feff}sep=;\r\nStock \"book;;\r\n;;\r\n Receipt Number;HOLDER;Commodity;Grade;Quantity;Unit;IssueDate;Pledged to;Bin;\r\n\
        A-0017;ACC-42-69;Maize.;US\u{a0}No. 2;25.401,20;KG;14.10.2026;;B1;\r\n;;;\r\n\r\n\
        A-0018;43,0;wheat;Qualite\u{301} 1;1\u{a0}200,5;Bushels;02.10.2026;7;;\r\n\
        A-0019;44;corn;dry, clean;27,125;tonnes;03.09.2026 00:00:00";
    for variant in [
        &clean.replace('\n', "\r"),
        &clean.replace(",\"", ", \"").replace(",4", " , 4"),
    ] {
        assert_eq!(get_entries(parse(variant)), expected, "{variant}");
    }
    let european_format = FileFormat {
        decimal_separator: Some(DecimalSeparator::Comma),
        date_order: Some(DateOrder::DayMonthYear),
        ..ignore_columns(&["bin"])
    };
    let utf16 = Vec::from_iter(european.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [european.as_bytes(), &utf16] {
        let book = parse_book(bytes, &european_format, &[]).unwrap();
        assert_eq!(get_entries(book), expected);
    }

    let latin = Vec::from_iter(clean.chars().map(|character| character as u8));
    let error = parse_book(&latin, &FileFormat::default(), &[]).unwrap_err();
    assert_eq!(
        error,
        TableError::Encoding {
            line: 3,
            encoding: "UTF-8"
        }
    );
    let format = FileFormat {
        encoding: "windows-1252".parse().ok(),
        ..FileFormat::default()
    };
    assert_eq!(
        get_entries(parse_book(&latin, &format, &[]).unwrap()),
        expected
    );
}

#[test]
fn read_number_only_if_it_has_one_reading() {
    let [ambiguous, rounded, malformed, wrong] = [
        ValueError::AmbiguousNumber,
        ValueError::RoundedNumber,
        ValueError::Number,
        ValueError::WrongSeparator,
    ]
    .map(|error| error.to_string());
    let [mixed_2, mixed_3] = [2, 3].map(|line| ValueError::MixedSeparators(line).to_string());
    #[rustfmt::skip]
    let cases: [(&str, Option<&str>, Cells, Cells); 20] = [
        (",", None, &["25,401.2", "25,40", "5.5"], &[&mixed_3, &mixed_2, &mixed_3]),
        (";", None, &["5,5", "5.5", "5"], &[&mixed_3, &mixed_2, "5"]),
        (",", None, &["25,401", "25,40"], &[&ambiguous, "25.4"]),
        (",", None, &["25401¹", "①2", "1½"], &[&malformed, &malformed, &malformed]),
        (",", None, &["1.234", "0,125"], &[&ambiguous, "0.125"]),
        (",", None, &["1.234", "5"], &[&ambiguous, "5"]),
        (",", None, &["1.2340", "1234.567", "0.125"], &["1.234", "1234.567", "0.125"]),
        (",", None, &["1,234", "5.5"], &[&ambiguous, "5.5"]),
        (",", None, &["1,234", "1,200.5"], &[&ambiguous, "1200.5"]),
        (",", Some("point"), &["1,234", "1.234", "5,5"], &["1234", "1.234", &wrong]),
        (",", Some("comma"), &["1,234", "1.234", "5.5"], &["1.234", "1234", &wrong]),
        (";", None, &["12,805", "232"], &[&ambiguous, "232"]),
        (";", None, &["1,234", "5,5"], &[&ambiguous, "5.5"]),
        (";", None, &["1.234", "5,5"], &[&ambiguous, "5.5"]),
        (";", None, &["1.234", "5.5"], &[&ambiguous, "5.5"]),
        (";", None, &["1.234", "1.000.000", "1'234,5"], &[&ambiguous, "1000000", "1234.5"]),
        (";", None, &["1 234", "1 234,567"], &["1234", "1234.567"]),
        ("\t", None, &["1.234", "１２"], &[&ambiguous, "12"]),
        (",", None, &["2.54012E+04", "5e-3", "2.54E+04"], &["25401.2", "0.005", &rounded]),
        (",", None, &["-5", "12 34", "NaN"], &[&malformed, &malformed, &malformed]),
    ];
    for (delimiter, stated, cells, expected) in cases {
        let format = FileFormat {
            decimal_separator: stated.map(|text| text.parse().unwrap()),
            ..FileFormat::default()
        };
        let select = |entry: &Entry| entry.mass.format_amount(&[], entry.commodity).0;
        assert_eq!(
            parse_column(delimiter, "quantity", cells, format, select),
            expected,
            "{cells:?}"
        );
    }
}

#[test]
fn read_date_only_if_it_has_one_reading() {
    let [ambiguous, serial, malformed] = [
        ValueError::AmbiguousDate,
        ValueError::SerialDate,
        ValueError::Date,
    ]
    .map(|error| error.to_string());
    #[rustfmt::skip]
    let cases: [(Option<&str>, Cells, Cells); 10] = [
        (None, &["2026/10/2", "20261002", "2 Oct 2026", "October 2, 2026", "02-Oct-26", "2026-10-02T08:00:00"], &["2026-10-02"; 6]),
        (None, &["02/10/2026", "2026-10-14", "14 Oct 2026"], &[&ambiguous, "2026-10-14", "2026-10-14"]),
        (None, &["02/10/2026", "14/10/2026"], &[&ambiguous, "2026-10-14"]),
        (None, &["2/10/26", "10/14/26"], &[&ambiguous, "2026-10-14"]),
        (None, &["2/10/2026", "14/10/2026", "10/14/2026"], &[&ambiguous, "2026-10-14", "2026-10-14"]),
        (None, &["2.10.2026", "14.10.2026", "10.14.2026"], &[&ambiguous, "2026-10-14", "2026-10-14"]),
        (None, &["14/10/26", "46309", "2026-02-30"], &[&ambiguous, &serial, &malformed]),
        (None, &["02.10.2026", "5/5/2026"], &[&ambiguous, "2026-05-05"]),
        (Some("dmy"), &["02.10.2026", "2/10/26"], &["2026-10-02"; 2]),
        (Some("mdy"), &["02/10/2026", "14/10/2026", "2026-10-14"], &["2026-02-10", &malformed, "2026-10-14"]),
    ];
    for (stated, cells, expected) in cases {
        let format = FileFormat {
            date_order: stated.map(|text| text.parse().unwrap()),
            ..FileFormat::default()
        };
        assert_eq!(
            parse_column(",", "issue_date", cells, format, |entry| entry
                .issue_date
                .to_string()),
            expected,
            "{cells:?}"
        );
    }
}

#[test]
fn name_line_and_column_of_every_bad_value() {
    let book = parse(&format!(
        "Title\n\n{HEADER}\n\n0017,1,corn,2,1,kg,2026-10-14\n17,1,corn,2,1,kg,2026-10-14\n\n\
         B,ACC-24-69,gravel,\"two\nlines\",,ton,2026-10-14,x\n1.2E+11,1,sunflower,#REF!,1,bu,2026-10-14\n\
         C-1,1,corn,2,1,234,kg,2026-10-14,7\nD-1,1,corn,2,0.0001,kg,2026-10-14\nTotal,,,,5\n"
    ));
    let actual = Vec::from_iter(
        book.errors
            .iter()
            .map(|error| format!("{} {}", error.line, error.column)),
    );
    let expected = "7 receipt_number,9 holder,9 commodity,9 grade,9 quantity,9 unit,9 pledgee,\
                    11 receipt_number,11 grade,11 quantity,12 column 9,13 quantity,14 receipt_number";
    assert_eq!(actual.join(","), expected);
    assert_eq!(
        (book.row_count, book.rows.len(), book.rows[0].line),
        (7, 1, 6)
    );
    assert_eq!(
        book.errors[0].to_string(),
        "line 7: receipt_number \"17\": line 6 has the same number; delete or renumber one of them"
    );
}

#[test]
fn refuse_file_that_would_lose_rows_or_pledges() {
    let with_notes = HEADER.replace("pledgee", "notes");
    for (text, expected) in [
        (String::new(), "no header row"),
        (
            HEADER.replace("unit", "uom"),
            "line 1: the header has no column unit",
        ),
        (
            HEADER.replace("pledgee", "Holder"),
            "more than one column means holder",
        ),
        (
            HEADER.replace("pledgee", "Lien holder"),
            "--ignore-column lien_holder",
        ),
        (
            format!("{with_notes}A,1,corn,2,1,kg,2026-10-14,\"open\n{ROWS}"),
            "line 2: a quoted value",
        ),
    ] {
        let message = parse_book(text.as_bytes(), &FileFormat::default(), &[])
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{message}");
    }
    let header = HEADER.replace("pledgee", "status");
    let book = parse(&format!(
        "{header}A-1,1,corn,2,1,kg,2026-10-14,Cancelled\nB-1,1,corn,2,1,kg,2026-10-14,pledged"
    ));
    assert_eq!((book.rows.len(), book.errors.len()), (0, 2));
}

#[test]
fn publish_only_included_columns() {
    let text = HEADER.replace("pledgee", "Moisture %,Farmer,Client")
        + "A-1,1,corn,2,1,kg,2026-10-14,14.5,Ann,9";
    let book = parse_book(
        text.as_bytes(),
        &ignore_columns(&["farmer", "Client"]),
        &["moisture".into()],
    )
    .unwrap();
    assert_eq!(book.ignored_columns, ["farmer", "client"]);
    assert_eq!(
        get_entries(book)[0].further_fields,
        [("moisture".into(), "14.5".into())].into()
    );
}

/// Returns the export of `entries`, each with the id of its receipt.
fn export_entries<'a>(entries: impl IntoIterator<Item = (u64, &'a Entry)>) -> String {
    let mut bytes = Vec::new();
    let mut writer = ExportWriter::new(&mut bytes).unwrap();
    for (id, entry) in entries {
        write_entry(&mut writer, id, entry);
    }
    writer.finish().unwrap();
    String::from_utf8(bytes).unwrap()
}

fn write_entry(writer: &mut ExportWriter<&mut Vec<u8>>, id: u64, entry: &Entry) {
    let (receipt, terms) = build_record(id, entry);
    writer.write_receipt(&receipt, &terms).unwrap();
}

fn build_record(id: u64, entry: &Entry) -> (Receipt, Terms) {
    let Issuance {
        site,
        serial,
        holder,
        pledgee,
        commodity,
        quantity,
        unit,
        terms,
    } = entry.build_issuance(SiteId(0), 0).unwrap();
    let status = ReceiptStatus::Active;
    let receipt = Receipt {
        id: ReceiptId(id),
        holder,
        pledgee,
        quantity,
        version: 0,
        terms_index: 0,
        site,
        commodity,
        unit,
        status,
    };
    let terms = Terms {
        index: 0,
        site,
        serial,
        text: terms,
    };
    (receipt, terms)
}

#[test]
fn export_text_as_text_and_import_it_unchanged() {
    let texts = [
        "=1+1",
        "+1",
        "-1",
        "@SUM(A1)",
        "0017",
        "1E5",
        "MAR-17",
        "true",
        "'quoted",
        "123456789012",
    ];
    let template = build_exported_entry();
    let entries = Vec::from_iter(texts.iter().chain(&["A-1", "18"]).map(|text| Entry {
        receipt_number: text.to_string(),
        grade: text.to_string(),
        issue_date: date(2026, 1, 2),
        further_fields: [("moisture".into(), text.to_string())].into(),
        ..template.clone()
    }));
    let mut bytes = Vec::new();
    let mut writer = ExportWriter::new(&mut bytes).unwrap();
    for entry in &entries {
        write_entry(&mut writer, 0, entry);
    }
    writer
        .finish()
        .unwrap()
        .check_total(&"wheat=14406bu".parse().unwrap(), &FileFormat::default())
        .unwrap();
    let text = String::from_utf8(bytes).unwrap();
    for cell in texts
        .map(|text| format!("'{text}"))
        .iter()
        .map(String::as_str)
        .chain(["A-1", "18"])
    {
        assert!(
            text.contains(&format!(
                "\n{cell},43,wheat,{cell},1200.5,bu,2026-01-02,7,active,"
            )),
            "{cell}"
        );
    }
    assert_eq!(get_entries(parse(&text)), entries);
}

#[test]
fn import_export_without_options_whatever_its_quantities_and_numbers() {
    let numbers = ["W", "Total", "1.001", "1001", "#N/A", "Err:502"];
    let entries = numbers.map(|number| Entry {
        receipt_number: number.to_owned(),
        grade: "2,5".to_owned(),
        mass: Mass::from_quantity(37_421, Unit::Gram),
        unit: TradeUnit::Kilogram,
        ..build_exported_entry()
    });
    let export = export_entries((0..).zip(&entries));
    assert_eq!(export.matches(",37.421,kg,").count(), numbers.len());
    assert_eq!(get_entries(parse(&export)), entries);

    // A spreadsheet with thousands points saves 37,421 kg like this.
    let entry = Entry {
        mass: Mass::from_quantity(37_421_000, Unit::Gram),
        ..entries[0].clone()
    };
    let saved = export_entries([(0, &entry)]).replace(",37421,", ",37.421,");
    assert_eq!(get_entries(parse(&saved)), [entry]);
}

#[test]
fn export_quantity_of_a_part_with_one_reading() {
    let original = Entry {
        mass: Mass::from_tonnes(50),
        unit: TradeUnit::Kilogram,
        ..build_exported_entry()
    };
    let (mut receipt, terms) = build_record(7, &original);
    receipt.quantity = 37_421;
    let mut bytes = Vec::new();
    let mut writer = ExportWriter::new(&mut bytes).unwrap();
    writer.write_receipt(&receipt, &terms).unwrap();
    writer.finish().unwrap();
    let export = String::from_utf8(bytes).unwrap();
    let expected = Mass::from_quantity(37_421, Unit::Gram);
    assert_eq!(get_entries(parse(&export))[0].mass, expected);
    let errors = parse(&export.replace("37.4210", "37.421")).errors;
    assert_eq!(errors[0].message, ValueError::AmbiguousNumber.to_string());
}

#[test]
fn escape_formula_after_any_separator() {
    let template = build_exported_entry();
    let build_entry = |text: &str| Entry {
        grade: text.to_owned(),
        further_fields: [("note".into(), text.to_owned())].into(),
        ..template.clone()
    };
    for text in ["No. 2;=1+1;dry", "a; @b", "a;\"+1", "a;'-1", "1;'b'", "a;b"] {
        let entry = build_entry(text);
        assert_eq!(get_entries(parse(&export_entries([(0, &entry)]))), [entry]);
        for separator in [";", "\t", "\n", "\r"] {
            let export = export_entries([(0, &build_entry(&text.replace(';', separator)))]);
            for cell in export.split([';', '\t', '\n', '\r']) {
                let value = cell.trim_start_matches([' ', '"']);
                assert!(!value.starts_with(['=', '+', '-', '@']), "{export}");
            }
        }
    }
}

#[test]
fn import_exported_parts_and_pledge_to_account_zero() {
    let entry = Entry {
        receipt_number: "0017".to_owned(),
        pledgee: Some(AccountId(0)),
        ..build_exported_entry()
    };
    let expected = [("0017", "4"), ("17/2", "5"), ("17/3", "8")].map(|(number, id)| Entry {
        further_fields: [("exported_receipt_id".to_owned(), id.to_owned())].into(),
        receipt_number: number.to_owned(),
        ..entry.clone()
    });
    // The terms of a part state the quantity of the original.
    let export_parts = |parts| export_entries(parts).replace(r#"""1200.5"""#, r#"""3601.5"""#);
    let export = export_parts([4, 5, 8].map(|id| (id, &entry)));
    assert_eq!(get_entries(parse(&export)), expected);
    // A repeated row is no further part, and neither is a receipt with other terms.
    let other = Entry {
        grade: "other".to_owned(),
        ..entry.clone()
    };
    for last_row in [(4, &entry), (5, &entry), (8, &other)] {
        let book = parse(&export_parts([(4, &entry), (5, &entry), last_row]));
        assert_eq!(
            Vec::from_iter(book.errors.iter().map(|error| error.line)),
            [4]
        );
    }
}

#[test]
fn never_read_footnote_mark_as_digit() {
    let text = "receipt_id,to\n7,42¹\n7₂,42\n７,４２";
    let file = parse_transfers(text.as_bytes(), &FileFormat::default(), None).unwrap();
    assert_eq!(Vec::from_iter(file.rows.iter().map(|row| row.line)), [4]);
    let book = parse(&format!("{HEADER}A-1,7,corn,2,5,t,2026-10-1²"));
    assert_eq!(book.errors[0].column, "issue_date");
    assert_ne!(build_number_key("A-1²"), build_number_key("A-12"));
}

#[test]
fn skip_addressee_line_above_header() {
    let text = b"To:,Prairie Bank\nreceipt_id,to\n7,42";
    let file = parse_transfers(text, &FileFormat::default(), None).unwrap();
    assert_eq!((file.row_count, file.rows[0].line), (1, 3));
}

#[test]
fn parse_transfers_and_refuse_numbers_as_ids() {
    let format = FileFormat::default();
    let file = parse_transfers(
        b"Receipt ID;To\n7;ACC-42-69\n0017;1\n1.000;x\n",
        &format,
        None,
    )
    .unwrap();
    let value = Transfer {
        id: Some(ReceiptId(7)),
        to: AccountId(42),
        ..Transfer::default()
    };
    assert_eq!(file.rows, [Row { line: 2, value }]);
    assert_eq!(
        Vec::from_iter(file.errors.iter().map(|error| error.line)),
        [3, 4, 4]
    );
    for (header, expected) in [
        ("Receipt #,To", "pass --site"),
        ("Receipt No.,To", "pass --site"),
        ("Receipt №,To", "pass --site"),
        ("site,receipt,to", "name it receipt_number"),
        ("receipt_id,to,quantity", "no column unit"),
        ("to", "no column receipt"),
    ] {
        let error = parse_transfers(header.as_bytes(), &format, None).unwrap_err();
        assert!(error.to_string().contains(expected), "{header}: {error}");
    }
}

#[test]
fn refuse_pledgee_zero_without_check_digits() {
    let rows = ["0", "0.0", "ACC-0-98"]
        .map(|pledgee| format!("N{pledgee},7,corn,2,5,t,2026-10-14,{pledgee}\n"));
    let book = parse(&format!("{HEADER}{}", rows.concat()));
    assert_eq!(
        Vec::from_iter(book.errors.iter().map(|error| error.line)),
        [2, 3]
    );
    assert_eq!(book.rows[0].value.pledgee, Some(AccountId(0)));
}

#[test]
fn read_every_spelling_of_a_receipt_number_as_one() {
    let parse_number =
        |cell| get_entries(parse(&format!("{HEADER}{cell},7,corn,2,5,t,2026-10-14")));
    assert_eq!(parse_number("=\"0090291\""), parse_number("0090291"));
    for (left, right) in [("=\"017\"", "17.0"), ("a\u{2013}1", "A-1\u{200b}")] {
        assert_eq!(build_number_key(left), build_number_key(right));
    }
    assert_ne!(build_number_key("A.0"), build_number_key("A"));
}

#[test]
fn read_index_column_and_further_commodities_and_units() {
    let rows = "0,A-1,7,Peas,2,38,metric tonne,20261113\n1,B-1,7,Amber Durum,2,540,cwt,20261113\n\
                5,C-1,7,commodity 11,2,10,bu (30 lb),20261113\n";
    let actual = get_entries(parse(&format!(",{HEADER}{rows}")))
        .into_iter()
        .map(|entry| {
            let issuance = entry.build_issuance(SiteId(0), 0).unwrap();
            format!(
                "{} {}",
                issuance.commodity.get_name(),
                format_quantity(issuance.quantity, issuance.unit)
            )
        });
    assert_eq!(
        Vec::from_iter(actual),
        ["peas 38000 kg", "durum 54000 lb", "commodity 11 300 lb"]
    );
    let book = parse(&format!(",{HEADER}void,A-1,7,corn,2,1,t,20261113"));
    assert_eq!(
        (book.rows.len(), &book.errors[0].column[..]),
        (0, "column 1")
    );
}

#[test]
fn name_row_of_subtotals_in_one_error() {
    let book = parse(&format!(
        "{HEADER}Total-1,7,corn,2,50,t,10/14/2026\n,,Corn Total,,50,,"
    ));
    assert_eq!((book.rows.len(), book.errors.len()), (1, 1));
    assert!(book.errors[0].message.contains("row of totals"));
}

#[test]
fn name_possible_row_of_totals_with_another_label_or_none() {
    for row in [",,,,50,,", "Summe,,,,50,t,", "2,,corn,,50,t,"] {
        let book = parse(&format!("{HEADER}A1,7,corn,2,50,t,10/14/2026\n{row}"));
        assert_eq!((book.rows.len(), book.errors.len()), (1, 1), "{row}");
        assert!(book.errors[0].message.contains("may be a row of totals"));
    }
}

#[test]
fn refuse_row_with_more_cells_than_header() {
    let header = "receipt_number,issue_date,holder,commodity,grade,unit,quantity,pledgee";
    for (other_rows, expected_count) in [("", 0), ("B-1,2024-10-14,43,corn,2,kg,980,", 1)] {
        let book = parse(&format!(
            "{header}\nA-1,2024-10-14,42,corn,2,kg,25,401,\n{other_rows}"
        ));
        assert_eq!((book.rows.len(), book.errors.len()), (expected_count, 1));
        assert_eq!(book.errors[0].line, 2);
        assert!(book.errors[0].message.contains("9 cells and the header 8"));
    }
}

#[test]
fn refuse_shifted_row_that_omits_its_trailing_empty_cells() {
    let header = "receipt_number,issue_date,holder,commodity,grade,unit,quantity,pledgee";
    // Row B omits an empty pledgee, has it, or shows neither. Row A may have no pledgee.
    for (value, other_end) in [
        ("25,401", "980"),
        ("25,401", "980,"),
        ("25,401", "980.5,7"),
        ("25401,2", "980"),
        ("25401,2", "\"980\",7"),
    ] {
        let rows = format!(
            "A-1,2024-10-14,42,corn,\"2\",kg,{value}\n\nB-1,2024-10-14,43,corn,2,kg,{other_end}"
        );
        let book = parse(&format!("{header}\n{rows}"));
        let errors = Vec::from_iter(book.errors.iter().map(|error| (error.line, &*error.value)));
        assert_eq!((errors, book.rows.len()), (vec![(2, value)], 1), "{rows}");
    }
}

#[test]
fn refuse_shifted_text_and_ids_beside_short_rows() {
    let text = "receipt_number;issue_date;holder;commodity;unit;quantity;grade;pledgee\n\
                A-1;2024-10-14;42;corn;t;5;2;14\nB-1;2024-10-14;42;corn;t;5;2";
    assert_eq!(parse(text).errors[0].value, "2;14");
    let text = b"receipt_id,to,note\n1,207,43\n8,43";
    let file = parse_transfers(text, &ignore_columns(&["note"]), None).unwrap();
    assert_eq!((&*file.errors[0].value, file.rows.len()), ("1,207", 1));
}

#[test]
fn refuse_row_that_an_ignored_column_shifts() {
    let format = ignore_columns(&["price", "note"]);
    for other_row in ["8,5.5,42", "8,5.5,42,x"] {
        let text = format!("receipt_id,price,to,note\n7,5,401,42\n{other_row}");
        let file = parse_transfers(text.as_bytes(), &format, None).unwrap();
        assert_eq!((&*file.errors[0].value, file.rows.len()), ("5,401", 1));
    }
    let file = parse_transfers(b"receipt_id,to,price,note\n7,42,5,401", &format, None).unwrap();
    assert_eq!(file.errors, []);
}

#[test]
fn read_adjacent_cells_that_have_one_reading() {
    let header = "receipt_number,issue_date,holder,commodity,grade,unit,quantity,pledgee";
    for end in ["\"25\",401", "25, \"401\"", "25.0,401", "25000,401"] {
        let rows = format!("A-1,2024-10-14,42,corn,2,kg,{end}\nB-1,2024-10-14,43,corn,2,kg,980,");
        let entries = get_entries(parse(&format!("{header}\n{rows}")));
        assert_eq!(entries[0].pledgee, Some(AccountId(401)));
    }
    let rows = "1,401,corn,2,250,t,2026-10-14,7\n2,401,corn,2,250,t,2026-10-14";
    assert_eq!(get_entries(parse(&format!("{HEADER}{rows}"))).len(), 2);
}

#[test]
fn refuse_ambiguous_receipt_heading_without_site() {
    let format = FileFormat::default();
    let error = parse_transfers(b"Receipt,Commodity,To\n1001,corn,43", &format, None).unwrap_err();
    assert!(error.to_string().contains("column receipt is ambiguous"));
    let file = parse_transfers(b"receipt,receipt_number,to\n7,1001,43", &format, None).unwrap();
    assert_eq!(file.rows[0].value.id, Some(ReceiptId(7)));
}

#[test]
fn refuse_data_rows_above_header() {
    let format = FileFormat::default();
    let book = format!("Title\n\n{ROWS}{HEADER}");
    let transfers = b"Date;2026-10-14\n\n1007;ACC-42-69\nreceipt_id;to\n8;42";
    for error in [
        parse_book(book.as_bytes(), &format, &[]).unwrap_err(),
        parse_transfers(transfers, &format, None).unwrap_err(),
    ] {
        let message = error.to_string();
        assert!(
            message.starts_with("line 3: a data row precedes"),
            "{message}"
        );
    }
}

#[test]
fn account_for_every_row_of_mutated_files() {
    let pieces = [
        "\"",
        ",",
        ";",
        "\n",
        "\r",
        "\t",
        " ",
        ".",
        "-",
        "e",
        "E+9",
        "e-128",
        "t1:",
        "é",
        "\u{feff}",
        "\0",
        "0",
        "99999999999999999999",
    ];
    for seed in 0..5_000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut bytes = format!("{HEADER}{ROWS}").into_bytes();
        for _ in 0..rng.random_range(1..5) {
            let start = rng.random_range(0..bytes.len());
            let end = bytes.len().min(start + rng.random_range(0..3));
            bytes.splice(
                start..end,
                pieces[rng.random_range(0..pieces.len())].bytes(),
            );
        }
        parse_transfers(
            &[
                b"receipt_number,to,commodity,d,quantity,unit,g,site\n",
                &bytes[..],
            ]
            .concat(),
            &ignore_columns(&["d", "g"]),
            None,
        )
        .ok();
        let Ok(book) = parse_book(&bytes, &FileFormat::default(), &[]) else {
            continue;
        };
        let mut lines = Vec::from_iter(book.errors.iter().map(|error| error.line));
        lines.dedup();
        assert_eq!(lines.len() + book.rows.len(), book.row_count, "seed {seed}");
        assert!(
            book.rows
                .iter()
                .all(|row| row.value.build_issuance(SiteId(0), 0).is_ok()),
            "seed {seed}"
        );
    }
}

#[test]
fn distinguish_equal_parts_in_separate_files() {
    let build_terms = |tonnes: u32, id: u32| {
        let terms = r#""{""quantity"":""20"",""unit"":""t""}""#;
        let row = format!("{id},5,{terms},A-17,42,corn,2,{tonnes},t,2026-10-14,");
        let entries = get_entries(parse(&format!("receipt_id,serial,terms,{HEADER}{row}")));
        entries[0].build_issuance(SiteId(0), 0).unwrap().terms
    };
    assert_ne!(build_terms(10, 101), build_terms(10, 102));
    assert_eq!(build_terms(20, 100), build_terms(20, 200));
}

#[test]
fn read_no_pledgee_as_part_of_a_time_of_day() {
    let rows = "A-1,7,corn,2,5,t,2026-10-14 00:00:00,9\nB-1,7,corn,2,5,t,2026-10-14 00:00:00";
    for delimiter in [";", "\t"] {
        let text = format!("{HEADER}{rows}").replace(',', delimiter);
        assert_eq!(get_entries(parse(&text))[0].pledgee, Some(AccountId(9)));
    }
}
