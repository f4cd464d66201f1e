//! The compiler must find every `match` that a new operation, kind of change or status affects.

use std::path::{Path, PathBuf};

use syn::{ExprMatch, ItemImpl, Pat, Type, visit::Visit};

use crate::{get_crates_directory, list_entries};

const CHECKED_ENUMS: [&str; 5] = [
    "Assignment",
    "ChangeKind",
    "Operation",
    "ReceiptStatus",
    "SignerRole",
];

#[derive(Default)]
struct WildcardFinder {
    /// The type that `Self` names.
    self_name: String,
    /// For each `match` with a wildcard arm, the enum that it matches.
    findings: Vec<String>,
}

impl WildcardFinder {
    fn find_checked_enum(&self, pattern: &Pat) -> Option<String> {
        let path = match pattern {
            Pat::Or(or) => {
                return or
                    .cases
                    .iter()
                    .find_map(|case| self.find_checked_enum(case));
            }
            Pat::Reference(reference) => return self.find_checked_enum(&reference.pat),
            Pat::Path(pattern) => &pattern.path,
            Pat::Struct(pattern) => &pattern.path,
            Pat::TupleStruct(pattern) if pattern.path.is_ident("Some") => {
                return self.find_checked_enum(pattern.elems.first()?);
            }
            Pat::TupleStruct(pattern) => &pattern.path,
            _ => return None,
        };
        let name = path.segments.iter().nth_back(1)?.ident.to_string();
        let name = if name == "Self" {
            self.self_name.clone()
        } else {
            name
        };
        CHECKED_ENUMS.contains(&&*name).then_some(name)
    }
}

fn is_wildcard(pattern: &Pat) -> bool {
    match pattern {
        Pat::Wild(_) => true,
        Pat::Ident(binding) => binding.ident.to_string().starts_with(char::is_lowercase),
        Pat::Or(or) => or.cases.iter().any(is_wildcard),
        Pat::TupleStruct(option) if option.path.is_ident("Some") => {
            option.elems.iter().all(is_wildcard)
        }
        _ => false,
    }
}

impl Visit<'_> for WildcardFinder {
    fn visit_item_impl(&mut self, item: &ItemImpl) {
        if let Type::Path(path) = &*item.self_ty {
            self.self_name = path.path.segments.last().unwrap().ident.to_string();
        }
        syn::visit::visit_item_impl(self, item);
    }

    fn visit_expr_match(&mut self, expression: &ExprMatch) {
        let patterns = || expression.arms.iter().map(|arm| &arm.pat);
        if patterns().any(is_wildcard) {
            let name = patterns().find_map(|pattern| self.find_checked_enum(pattern));
            self.findings.extend(name);
        }
        syn::visit::visit_expr_match(self, expression);
    }
}

fn list_wildcard_matches(source: &str) -> Vec<String> {
    let mut finder = WildcardFinder::default();
    finder.visit_file(&syn::parse_file(source).unwrap());
    finder.findings
}

fn list_source_files(path: &Path) -> Vec<PathBuf> {
    match path.is_dir() {
        true => Vec::from_iter(
            list_entries(path)
                .iter()
                .flat_map(|entry| list_source_files(entry)),
        ),
        false => Vec::from_iter((path.extension() == Some("rs".as_ref())).then(|| path.to_owned())),
    }
}

#[test]
fn find_no_wildcard_arm_for_an_operation_a_kind_or_a_status() {
    let directories = list_entries(get_crates_directory());
    let files = Vec::from_iter(
        directories
            .iter()
            .flat_map(|path| list_source_files(&path.join("src"))),
    );
    assert!(files.len() > 300);
    let findings = Vec::from_iter(files.iter().flat_map(|file| {
        let names = list_wildcard_matches(&std::fs::read_to_string(file).unwrap());
        names
            .into_iter()
            .map(move |name| format!("{}: {name}", file.display()))
    }));
    assert_eq!(findings, [""; 0]);
}

#[test]
fn detect_every_form_of_wildcard_arm() {
    for (arms, expected_count) in [
        ("Operation::Issue(_) => 1, _ => 0", 1),
        ("Self::Issue | Self::Split => 1, other => 0", 1),
        ("&types::Operation::Split { .. } => 1, _ => 0", 1),
        ("Some(ReceiptStatus::Active) => 1, Some(_) | None => 0", 1),
        ("Some(ReceiptStatus::Active) => 1, None => 0", 0),
        ("Unit::Gram => 1, _ => 0", 0),
    ] {
        let source = format!("impl ChangeKind {{ fn f() {{ match x {{ {arms} }} }} }}");
        assert_eq!(
            list_wildcard_matches(&source).len(),
            expected_count,
            "{arms}"
        );
    }
}
