//! Rows that have a second reading, or that repeat a receipt number.

use vidalia_book::*;
use vidalia_types::{AccountId, Mass};

const HEADER: &str = "receipt_number,holder,commodity,grade,quantity,unit,issue_date";

fn build_format() -> FileFormat {
    FileFormat {
        ignored_columns: vec!["price".to_owned(), "note".to_owned()],
        ..FileFormat::default()
    }
}

fn list_error_lines(text: &str) -> Vec<usize> {
    let book = parse_book(text.as_bytes(), &build_format(), &[]).unwrap();
    book.errors.iter().map(|error| error.line).collect()
}

#[test]
fn refuse_row_that_a_value_with_a_currency_shifts() {
    for price in [
        "$5,401",
        "-5,401",
        "USD 5,401",
        "MXN 5,401",
        "Rs. 5,401",
        "KSh 5,401",
        "€5,40",
    ] {
        let text = format!("receipt_id,price,to,note\n7,{price},42");
        let file = parse_transfers(text.as_bytes(), &build_format(), None).unwrap();
        assert_eq!((file.rows.len(), &*file.errors[0].value), (0, price));
    }
    let rows = "A-1,7,corn,2,5,t,2026-10-14,B12,401\nB-1,7,corn,2,5,t,2026-10-14,B13,";
    assert!(list_error_lines(&format!("{HEADER},note,pledgee\n{rows}")).is_empty());
}

#[test]
fn refuse_row_that_a_currency_suffix_shifts() {
    for price in ["5,401 USD", "5,401€"] {
        let text = format!("receipt_id,price,note,to,memo\n7,{price},88,42");
        let mut format = build_format();
        format.ignored_columns.push("memo".to_owned());
        let file = parse_transfers(text.as_bytes(), &format, None).unwrap();
        assert!(file.rows.is_empty(), "{price}");
    }
}

#[test]
fn read_code_before_an_account() {
    for code in ["PO-7731,43", "LN-2041,7", "INV-7731,43", "Bin 12,401"] {
        let text = format!("{HEADER},note,pledgee\nA-1,7,corn,2,5,t,2026-10-14,{code}");
        assert!(list_error_lines(&text).is_empty(), "{code}");
    }
}

#[test]
fn refuse_row_with_a_line_break_above_header() {
    let text = b"\"Title\n7,\"Acme Farms\nRoute 9\",42\nreceipt_id,note,to\n8,,43";
    let error = parse_transfers(text, &build_format(), None).unwrap_err();
    assert!(error.to_string().starts_with("line 2: a data row precedes"));
}

#[test]
fn refuse_repeated_number_of_rows_that_cannot_be_parts() {
    let check_rows = |terms: &str, tonnes: &[u32]| {
        let rows = (tonnes.iter().zip(100..))
            .map(|(tonnes, id)| format!("\nA-17,42,corn,2,{tonnes},t,2026-10-14,{id},5,{terms}"));
        let rows = String::from_iter(rows);
        list_error_lines(&format!("{HEADER},receipt_id,serial,terms{rows}"))
    };
    let terms = r#""{""quantity"":""20"",""unit"":""t""}""#;
    assert!(check_rows(terms, &[8, 12]).is_empty());
    assert_eq!(check_rows(terms, &[20, 8, 12]), [3, 4]);
    assert_eq!(check_rows(terms, &[8, 12, 6]), [4]);
    assert_eq!(check_rows("", &[25, 25]), [3]);
}

/// LibreOffice with German settings saves the `37.421` of an export as `37421`.
#[test]
fn refuse_exported_row_above_the_quantity_in_its_terms() {
    let terms = r#""{""quantity"":""37.421"",""unit"":""t""}""#;
    for (columns, cells) in [("terms", ""), ("receipt_id,serial,terms", "100,5,")] {
        let check_quantity = |quantity: &str| {
            let row = format!("A-17,42,corn,2,{quantity},t,2026-10-14,{cells}{terms}");
            list_error_lines(&format!("{HEADER},{columns}\n{row}"))
        };
        assert!(check_quantity("37.421").is_empty());
        assert_eq!(check_quantity("37421"), [2], "{columns}");
    }
}

#[test]
fn read_quantity_before_a_pledgee_of_three_digits_only_with_one_reading() {
    let start = "receipt_number,issue_date,holder,commodity,grade,unit,quantity,pledgee\n\
                 A-1,2026-10-14,42,corn,2,t";
    // These bytes are also a row of 25,401 t without a pledgee.
    assert_eq!(list_error_lines(&format!("{start},25,401")), [2]);
    let parse_row = |text: String| {
        let book = parse_book(text.as_bytes(), &build_format(), &[]).unwrap();
        (book.rows[0].value.mass, book.rows[0].value.pledgee)
    };
    let expected = (Mass::from_tonnes(25), Some(AccountId(401)));
    assert_eq!(parse_row(format!("{start},\"25\",401")), expected);
    let documented_order = format!("{HEADER},pledgee\nA-1,42,corn,2,25,t,2026-10-14,401");
    assert_eq!(parse_row(documented_order), expected);
}

#[test]
fn refuse_row_whose_included_column_shifts_a_standard_one() {
    let count_errors = |columns: &str, cells: &str| {
        let text = format!("{HEADER},{columns}\nA-1,7,corn,2,5,t,2026-10-14,{cells}");
        let included = ["bin", "value"].map(str::to_owned);
        parse_book(text.as_bytes(), &build_format(), &included)
            .unwrap()
            .errors
            .len()
    };
    assert_eq!(count_errors("bin,value,pledgee", "B,5,401"), 1);
    assert_eq!(count_errors("bin,value", "14,56"), 0);
}

#[test]
fn give_no_part_a_number_that_the_file_has() {
    let rows = [
        ("A-17", 1, 0),
        ("A-17", 2, 0),
        ("A-17", 3, 0),
        ("a-17/2", 4, 1),
    ]
    .map(|(number, id, serial)| format!("\n{number},42,corn,2,5,t,2026-10-14,{id},{serial},{{}}"));
    let text = format!("{HEADER},receipt_id,serial,terms{}", rows.concat());
    let book = parse_book(text.as_bytes(), &build_format(), &[]).unwrap();
    let numbers = Vec::from_iter(book.rows.iter().map(|row| &row.value.receipt_number));
    assert_eq!(numbers, ["A-17", "A-17/3", "A-17/4", "a-17/2"]);
}

#[test]
fn refuse_account_with_an_unquoted_thousands_separator() {
    let list_refused_values = |rows: &str| {
        let text = format!("receipt_id,to,note\n{rows}");
        let file = parse_transfers(text.as_bytes(), &build_format(), None).unwrap();
        Vec::from_iter(file.errors.into_iter().map(|error| error.value))
    };
    assert_eq!(list_refused_values("8,1,042"), ["1,042"]);
    assert_eq!(list_refused_values("7,42,paid\n8,12,401"), ["12,401"]);
    for rows in [
        "8,\"1\",042",
        "8,42,17",
        "8,42,250.50",
        "8,42,250 USD",
        "8,1042,401",
        "7,43,\n8,42,401",
    ] {
        assert!(list_refused_values(rows).is_empty(), "{rows}");
    }
    let text = format!("{HEADER},pledgee,note\nA-1,7,corn,2,5,t,2026-10-14,1,042");
    assert_eq!(list_error_lines(&text), [2]);
    let header = "receipt_number,commodity,grade,quantity,unit,issue_date,holder,note";
    let text = format!("{header}\nA-1,corn,2,5,t,2026-10-14,1,042");
    assert_eq!(list_error_lines(&text), [2]);
}

#[test]
fn refuse_receipt_id_with_an_unquoted_thousands_separator() {
    let list_refused_values = |text: &str| {
        let file = parse_transfers(text.as_bytes(), &build_format(), None).unwrap();
        Vec::from_iter(file.errors.into_iter().map(|error| error.value))
    };
    for text in [
        "receipt_id,to,note\n1,042,7",
        "to,receipt_id,note\n7,1,042",
        "site,receipt_number,to,note\n3,1,042,7",
        "site,receipt_number,to,note\n1,042,9,7",
    ] {
        assert_eq!(list_refused_values(text), ["1,042"], "{text}");
    }
    for text in [
        "receipt_id,to\n1,401",
        "receipt_id,to,note\n1,401",
        "receipt_id,to,note\n1,401,paid",
        "receipt_id,to,note\n\"1\",401,7",
        "receipt_id,to,note\n1,401,7\n2,42,",
        "receipt_id;to;note\n1;401;7",
        "site,receipt_number,to\n3,101,401",
    ] {
        assert!(list_refused_values(text).is_empty(), "{text}");
    }
}

#[test]
fn refuse_unquoted_thousands_separator_in_each_numeric_column_of_a_book() {
    let count_errors = |text: &str, included_columns: &[String]| {
        let book = parse_book(text.as_bytes(), &build_format(), included_columns).unwrap();
        book.errors.len()
    };
    let build_text =
        |columns, cells| format!("{HEADER},{columns}\n17,401,corn,2,250,t,2026-10-14,{cells}");
    assert_eq!(count_errors(&build_text("serial,pledgee", "1,042"), &[]), 1);
    assert_eq!(
        count_errors(&build_text("receipt_id,pledgee", "1,042"), &[]),
        1
    );
    assert_eq!(
        count_errors(&build_text("receipt_id,serial,pledgee", "1,042,5"), &[]),
        1
    );
    assert_eq!(
        count_errors(&build_text("value,note", "1,042"), &["value".to_owned()]),
        1
    );
    let text = "commodity,grade,quantity,unit,issue_date,receipt_number,holder,note\n\
                corn,2,5,t,2026-10-14,1,042,7";
    assert_eq!(count_errors(text, &[]), 1);

    assert_eq!(
        count_errors(&build_text("receipt_id,serial", "100,500"), &[]),
        0
    );
    assert_eq!(
        count_errors(&build_text("receipt_id,serial,terms", "100,500,{}"), &[]),
        0
    );
    let text = "receipt_number,holder,commodity,quantity,unit,issue_date,grade,pledgee\n\
                A-1,7,corn,5,t,2026-10-14,2,401";
    assert_eq!(count_errors(text, &[]), 0);
}

/// Returns a book with one row for each receipt number and quantity in `rows`.
fn build_book<'a>(delimiter: &str, rows: impl Iterator<Item = (String, &'a str)>) -> String {
    let mut text = HEADER.replace(',', delimiter);
    for (number, quantity) in rows {
        let cells = [&number, "7", "corn", "2", quantity, "kg", "2026-10-14"];
        text.push('\n');
        text.push_str(&cells.map(|cell| format!("\"{cell}\"")).join(delimiter));
    }
    text
}

fn accepts_number(number: &str) -> bool {
    list_error_lines(&build_book(",", [(number.to_owned(), "5")].into_iter())).is_empty()
}

#[test]
fn refuse_quantities_that_a_typo_would_rescale() {
    for (delimiter, quantity, others) in [
        ("\t", "25,401", ["25,40", "5"]),
        (";", "25.401", ["25.40", "25.41"]),
        (";", "25.401", ["25.4", "5"]),
        (",", "25.401", ["1.200.500", "5"]),
        (",", "25,401", ["1,200,500", "5"]),
        (",", "25.401", ["25.40", "5"]),
        (",", "25,401", ["1,200.25", "980.25"]),
        (";", "25,401", ["25,41", "25,4"]),
    ] {
        let numbers = (1..).map(|index| format!("A{index}"));
        let rows = numbers.zip([quantity; 20].into_iter().chain(others));
        let error_count = list_error_lines(&build_book(delimiter, rows)).len();
        assert_eq!(error_count, 20, "{others:?}");
    }
}

#[test]
fn refuse_receipt_number_with_thousands_groups() {
    for number in ["1,001", "1.001", "1,001.00", "1.001,00", "1'001", "1,000"] {
        assert!(!accepts_number(number), "{number}");
        assert!(accepts_number(&format!("'{number}")), "{number}");
    }
    for number in ["0", "1001.00", "1 001", "2026.001", "1.01", "A-1,001"] {
        assert!(accepts_number(number), "{number}");
    }
}

#[test]
fn refuse_error_value_or_total_label_as_receipt_number() {
    for number in ["########", "#SPILL!", "#NV", "Total", "Grand total:"] {
        assert!(!accepts_number(number), "{number}");
        assert!(accepts_number(&format!("'{number}")), "{number}");
    }
    assert!(accepts_number("#17") && accepts_number("TOTAL-17"));
}

#[test]
fn refuse_ditto_marks_that_merge_rows() {
    let parse_file = |text: &str| parse_transfers(text.as_bytes(), &build_format(), None);
    for text in [
        "receipt_id,to,note\n1,7,sold\n2,7,\"\n3,7,\"\n",
        "note,receipt_id,to\nsold,1,7\n\",2,7\n\",3,7",
    ] {
        assert!(
            parse_file(text)
                .unwrap_err()
                .to_string()
                .starts_with("line 3: a ditto")
        );
    }
    let file = parse_file("receipt_id,to,note\n1,7,\"sold,\npaid\"\n2,7,\"\nsold, paid\n\"");
    assert_eq!(file.unwrap().rows.len(), 2);
}

#[test]
fn refuse_site_that_contradicts_the_option() {
    let text = b"site,receipt_number,to\n0,A-1,7\n1,B-1,7";
    let file = parse_transfers(text, &build_format(), Some(vidalia_types::SiteId(0))).unwrap();
    assert_eq!(file.rows.len(), 1);
    assert_eq!((file.errors[0].line, &*file.errors[0].column), (3, "site"));
}

#[test]
fn refuse_quantities_that_two_typos_would_rescale() {
    let numbers = (1..).map(|index| format!("A{index}"));
    let rows = numbers.zip(["25,401"; 20].into_iter().chain(["25,40", "25,4"]));
    let error_lines = list_error_lines(&build_book("\t", rows));
    assert_eq!(error_lines, Vec::from_iter(2..22));
}

#[test]
fn read_point_before_three_digits_only_in_tonnes_of_a_file_without_decimal_commas() {
    for (delimiter, unit, note, is_read) in [
        (",", "t", "13.5", true),
        (",", "t", "\"dry, clean\"", true),
        (",", "t", "\"$1,200\"", true),
        (",", "bu", "13.5", false),
        (",", "bu (34 lb)", "13.5", false),
        (",", "cwt", "13.5", false),
        (",", "kg", "13.5", false),
        (",", "LB", "13.5", false),
        (",", "t", "\"13,5\"", false),
        (",", "t", "\"13,5 %\"", false),
        (",", "t", "R$ 1.200.000", false),
        (";", "t", "13.5", false),
    ] {
        let text = format!("{HEADER},note\nA1,7,corn,2,37.425,{unit},2026-10-14,");
        let other_row = "\nA2,7,corn,2,5,t,2026-10-14,";
        let text = (text + other_row).replace(',', delimiter) + note;
        let book = parse_book(text.as_bytes(), &build_format(), &[]).unwrap();
        let errors = Vec::from_iter(book.errors.iter().map(ToString::to_string));
        let expected = format!(
            "line 2: quantity \"37.425\": {}",
            ValueError::AmbiguousNumber
        );
        assert_eq!(
            errors,
            Vec::from_iter((!is_read).then_some(expected)),
            "{text}"
        );
    }
    let text = b"receipt_id,to,quantity,unit\n7,42,37.420,kg\n8,42,37.420,t";
    let file = parse_transfers(text, &build_format(), None).unwrap();
    assert_eq!((file.errors[0].line, file.rows[0].line), (2, 3));
}

#[test]
fn refuse_localized_error_value_or_total_label() {
    for number in [
        "Sum",
        "Gesamt",
        "合计",
        "Total 2026",
        "#VALEUR!",
        "#¡DIV/0!",
        "#¿NOMBRE?",
        "#Н/Д",
        "Err:502",
    ] {
        assert!(!accepts_number(number), "{number}");
        assert!(accepts_number(&format!("'{number}")), "{number}");
    }
    assert!(accepts_number("A1"));
    let rows = "A1,7,corn,#2,5,t,2026-10-14\nA2,7,corn,#VALEUR!,5,t,2026-10-14";
    assert_eq!(list_error_lines(&format!("{HEADER}\n{rows}")), [3]);
}

#[test]
fn refuse_sum_whose_number_has_a_prefix_of_totals() {
    for (rows, expected_lines) in [
        ("A1 corn 25|A2 corn 25|A3 corn 50|A4 corn 26", &[][..]),
        ("A1 corn 25|A2 corn 25|B1 corn 50|B2 corn 50", &[]),
        ("A1 corn 25|B1 corn 25", &[]),
        ("A1 corn 25|A2 corn 25|B1 corn 51", &[]),
        ("A1 corn 25|A2 corn 25|'B1 corn 50", &[]),
        ("A1 corn 25|A2 wheat 26|Summe2026 corn 51", &[4]),
        ("1001 corn 25|1002 corn 26|2_receipts corn 51", &[4]),
        ("2_receipts corn 51|1001 corn 25|1002 corn 26", &[2]),
        (
            "1 corn 1|2 corn 2|2_loads corn 3|3 corn 4|4 corn 5|5 corn 6|3_loads corn 15",
            &[4, 8],
        ),
        ("1001 corn 25|1002 corn 26|'2_receipts corn 51", &[]),
        ("1001 corn 25|1002 corn 26|1002A corn 51|1003 corn 9", &[4]),
        ("1001 corn 25|1002 corn 25|1002A corn 50|1003 corn 9", &[]),
        (
            "1001_East corn 25|1002_West corn 25|1003_North corn 50|1004_South corn 9",
            &[],
        ),
        ("2 corn 51|A1 corn 25|A2 corn 26", &[2]),
        ("A1 corn 25|B1 corn 26|Summe1 corn 51", &[4]),
        ("A1 corn 1|A2 rye 9|A3 corn 2|Mais1 corn 3", &[5]),
        (
            "A1 corn 1|A2 corn 2|Nord1 corn 3|A3 corn 4|A4 corn 5|Ost1 corn 9|Alle1 corn 12",
            &[4, 7, 8],
        ),
        (
            "A1 corn 1|A2 corn 2|Summe1 corn 3|A3 corn 4|A4 corn 5|Summe2 corn 9|Summe3 corn 12",
            &[4, 7, 8],
        ),
        (
            "Silo1 corn 3|A1 corn 1|A2 corn 2|Silo2 corn 9|A3 corn 4|A4 corn 5",
            &[2, 5],
        ),
        (
            "A1 corn 1|A2 corn 2|B1 corn 3|A3 corn 4|A4 corn 5|B2 corn 8",
            &[4],
        ),
    ] {
        assert_eq!(list_total_lines(rows), expected_lines, "{rows}");
    }
}

/// `rows` has a number, a commodity and bushels for each row.
fn list_total_lines(rows: &str) -> Vec<usize> {
    let mut text = "receipt_number,commodity,quantity,unit,holder,grade,issue_date".to_owned();
    for row in rows.split('|') {
        text += &format!(
            "\n{},bu,7,2,2026-10-14",
            row.replace(' ', ",").replace('_', " ")
        );
    }
    list_error_lines(&text)
}

#[test]
fn refuse_outer_sum_whose_number_is_like_the_others() {
    for (rows, expected_lines) in [
        ("A1 corn 25|A2 corn 26|A3 corn 27|A4 corn 78", &[5][..]),
        ("A0 corn 78|A1 corn 25|A2 corn 26|A3 corn 27", &[2]),
        ("A1 corn 25|A2 corn 26|A3 corn 27|'A4 corn 78", &[]),
        ("A1 corn 25|A2 corn 26|A3 corn 78|A4 corn 27", &[]),
        ("A1 corn 25.2|A2 corn 26|A3 corn 27|A4 corn 78", &[5]),
        ("1 corn 980.5|2 wheat 1012|3 corn 1992.5", &[4]),
        ("1 corn 1000|2 corn 1500|3 corn 2500", &[4]),
        ("A1 corn 25|A2 corn 25|A3 corn 50", &[4]),
        ("A0 corn 50|A1 corn 25|A2 corn 25", &[2]),
        ("A1 corn 25|A2 corn 25|'A3 corn 50", &[]),
        ("1001 corn 25|1002 corn 26|1003 corn 51", &[4]),
        ("1 corn 25|2 corn 25|3 corn 50|4 rye 30", &[4]),
        (
            "1 corn 25|2 corn 25|3 corn 50|4 corn 9|5 corn 9|6 corn 18",
            &[4, 7],
        ),
        ("1 corn 900.2|2 corn 800.2|3 corn 700.2|4 corn 2401", &[5]),
        ("1 corn 900.2|2 corn 800.2|3 corn 700.2|4 corn 2400", &[5]),
        ("1 corn 900.2|2 corn 800.2|3 corn 700.2|4 corn 2402", &[]),
        (
            "1 corn 1001|2 rye 2002|3 corn 1003|4 rye 2004|5 corn 2004|6 rye 4006",
            &[6, 7],
        ),
        (
            "1 corn 1001|2 corn 1002|3 corn 2003|4 corn 1|5 corn 2|6 corn 4|7 corn 7|8 corn 2010",
            &[4, 8, 9],
        ),
        ("1 corn 1|2 corn 2|3 corn 4|4 corn 7|5 corn 9", &[5]),
    ] {
        assert_eq!(list_total_lines(rows), expected_lines, "{rows}");
    }
}

#[test]
fn refuse_numbers_of_one_file_that_differ_only_in_spelling() {
    for (numbers, expected_lines) in [
        (["'1,001", "1001"], &[3][..]),
        (["01001.0", "'1.001,00"], &[2]),
        (["A-1,001", "a-1001"], &[2, 3]),
        (["'1,001", "'1001"], &[]),
        (["1.11", "11.1"], &[]),
        (["A.100", "A100"], &[2, 3]),
        (["1001", "#1001"], &[2, 3]),
        (["No. 1001", "1001."], &[2, 3]),
        (["№ 1001", "'1001"], &[2]),
        (["A-0017", "a 17"], &[2, 3]),
        (["\u{202a}A-17\u{202c}", "A-1\u{2066}7"], &[2, 3]),
        (["A-17", "B-17"], &[]),
        (["N-17", "17"], &[]),
        (["A-17/2", "A-172"], &[]),
    ] {
        let text = build_book(
            ",",
            numbers.map(|number| (number.to_owned(), "5")).into_iter(),
        );
        assert_eq!(list_error_lines(&text), expected_lines, "{numbers:?}");
    }
}

#[test]
fn refuse_row_whose_grade_is_the_label_of_a_total() {
    for (number, grade, is_refused) in [
        ("A2", "Total", true),
        ("A2", "Grand total:", true),
        ("A2", "SUBTOTAL", true),
        ("'A2", "Total", false),
        ("A2", "Total damage 3%", false),
        ("A2", "Feed", false),
    ] {
        let rows = format!("A1,7,corn,2,25,t,2026-10-14\n{number},7,corn,{grade},25,t,2026-10-14");
        let expected_lines = Vec::from_iter(is_refused.then_some(3));
        assert_eq!(
            list_error_lines(&format!("{HEADER}\n{rows}")),
            expected_lines,
            "{grade}"
        );
    }
}

#[test]
fn refuse_argument_in_small_units_with_two_readings() {
    for (text, thousands, decimal) in [
        ("1.000kg", "1000kg", "1kg"),
        ("25.400 KG", "25400kg", "25.4kg"),
        ("37.421kg", "37421kg", "37.4210kg"),
        ("100.000lb", "100000lb", "100lb"),
        ("1.200bu", "1200bu", "1.2bu"),
        ("1.200cwt", "1200cwt", "1.2cwt"),
    ] {
        let message = text.parse::<Amount>().unwrap_err().to_string();
        let advice = format!("write {thousands} for thousands, or {decimal} for decimals");
        assert!(message.ends_with(&advice), "{message}");
        let parse_mass = |text: &str| text.parse::<Amount>().unwrap().to_mass(Default::default());
        let scaled_mass = (0..1_000).map(|_| parse_mass(decimal).unwrap()).sum();
        assert_eq!(parse_mass(thousands), Ok(scaled_mass));
    }
    for text in [
        "0.125kg",
        "1000.125kg",
        "1.00kg",
        "025.401kg",
        "27.125t",
        "980.1250bu",
    ] {
        assert!(text.parse::<Amount>().is_ok(), "{text}");
    }
}

#[test]
fn refuse_single_rounded_and_inner_totals_but_not_equal_loads() {
    for (rows, expected_lines) in [
        ("A1 corn 25.4|A2 corn 25.4", &[3][..]),
        ("A1 corn 25.4|A2 corn 25.4|A3 rye 31", &[3]),
        ("A1 corn 25|A2 corn 25", &[]),
        ("A1 corn 25.4|A2 corn 25.4|A3 corn 25.4", &[]),
        ("A1 corn 25.24|A2 corn 26|A3 corn 51.2", &[4]),
        ("A1 corn 25240|A2 corn 26100|A3 corn 51000", &[4]),
        ("A1 corn 25.2|A2 corn 26|A3 corn 52", &[]),
        ("A1 corn 25|A2 corn 26|A3 corn 51|A4 corn 27", &[4]),
        ("A1 corn 25.4|A2 corn 25.4|A3 corn 50.8|A4 corn 27", &[4]),
        ("A0 rye 9|A1 corn 25|A2 corn 26|A3 corn 51|A4 corn 27", &[5]),
        ("A1 corn 25|A2 corn 25|A3 corn 50|A4 corn 27", &[]),
    ] {
        assert_eq!(list_total_lines(rows), expected_lines, "{rows}");
    }
}

#[test]
fn accept_a_sum_only_if_an_expected_total_includes_it() {
    let numbers = (1..).map(|index| format!("A{index}"));
    let text = build_book(",", numbers.zip(["25", "26", "51", "27"]));
    for (total, error_count) in [("corn=129kg", 0), ("corn=78kg", 1), ("rye=0kg", 1)] {
        let format = FileFormat {
            expected_totals: vec![total.parse().unwrap()],
            ..build_format()
        };
        let book = parse_book(text.as_bytes(), &format, &[]).unwrap();
        assert_eq!(book.errors.len(), error_count, "{total}");
    }
}

#[test]
fn refuse_number_without_a_visible_character() {
    for number in [
        "\u{200b}",
        "\u{feff} \u{2060}",
        "\u{3164}",
        "\u{202e}\u{fe0f}",
    ] {
        assert_eq!(parse_receipt_number(number), Err(ValueError::InvisibleText));
    }
    assert!(parse_receipt_number("17\u{200b}").is_ok());
}
