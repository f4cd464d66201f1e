//! The format of the vector file, which `packages/vectors/README.md` describes.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::{Value, json};
use vidalia_types::{AccountId, BlsPublicKey, Height, Nonce, Period, ReceiptId, RequestId};

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Checkpoint,
    ReceiptProof,
    Acknowledgment,
    SiteProof,
    AccountProof,
    RequestProof,
    TitleProof,
    BatchProof,
    PortfolioProof,
    BlockProof,
}

macro_rules! define_arguments {
    ($($name:ident: $type:ty,)*) => {
        /// What the caller passes to the verifier.
        #[derive(Clone, Copy, Default, Serialize)]
        pub struct Arguments {
            $(#[serde(skip_serializing_if = "Option::is_none")] pub $name: Option<$type>,)*
        }

        impl Arguments {
            /// Returns `self`, with each absent argument taken from `defaults`.
            pub fn or(self, defaults: Self) -> Self {
                Self { $($name: self.$name.or(defaults.$name),)* }
            }
        }
    };
}

define_arguments! {
    group_key: BlsPublicKey,
    now_ms: u64,
    period: Period,
    receipt: ReceiptId,
    holder: AccountId,
    pledgee: AccountId,
    request_id: RequestId,
    id: u32,
    at_ms: u64,
    receipts: &'static [usize],
    nonce: Nonce,
    height: Height,
    min_height: Height,
    min_timestamp_ms: u64,
}

impl Arguments {
    pub fn list_receipts(&self) -> Vec<ReceiptId> {
        let ids = self.receipts.unwrap().iter();
        ids.map(|id| ReceiptId(*id as u64)).collect()
    }
}

#[derive(Serialize)]
pub struct Document {
    pub kind: Kind,
    #[serde(flatten)]
    pub arguments: Arguments,
    pub text: String,
}

#[derive(Serialize)]
pub struct Case {
    pub document: &'static str,
    pub name: String,
    /// "valid", or an error code.
    pub result: &'static str,
    #[serde(flatten)]
    pub arguments: Arguments,
    /// Offset, removed length and inserted text.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub edit: Option<(usize, usize, String)>,
}

impl Case {
    pub fn edit_text(&self, text: &str) -> String {
        let mut text = text.to_owned();
        if let Some((offset, removed_length, inserted)) = &self.edit {
            text.replace_range(*offset..offset + removed_length, inserted);
        }
        text
    }
}

pub struct Suite {
    pub group_key: BlsPublicKey,
    pub now_ms: u64,
    pub documents: BTreeMap<&'static str, Document>,
    pub cases: Vec<Case>,
    pub requests: Vec<Value>,
    pub conventions: Value,
}

fn format_value(value: &impl Serialize) -> String {
    serde_json::to_string(value).unwrap()
}

impl Suite {
    pub fn new(group_key: BlsPublicKey, now_ms: u64) -> Self {
        Self {
            group_key,
            now_ms,
            documents: BTreeMap::new(),
            cases: Vec::new(),
            requests: Vec::new(),
            conventions: Value::Null,
        }
    }

    /// Adds `value` as the document `name`, and a case that expects `result` of it.
    pub fn add_document(
        &mut self,
        name: &'static str,
        (kind, arguments): (Kind, Arguments),
        value: &impl Serialize,
        result: &'static str,
    ) {
        let text = json!(value).to_string();
        self.documents.insert(
            name,
            Document {
                kind,
                arguments,
                text,
            },
        );
        self.add_case(name, "unchanged", result);
    }

    /// Adds a case, and returns its arguments for the caller to set.
    pub fn add_case(
        &mut self,
        document: &'static str,
        name: &str,
        result: &'static str,
    ) -> &mut Arguments {
        let case = Case {
            document,
            name: name.to_owned(),
            result,
            arguments: Arguments::default(),
            edit: None,
        };
        &mut self.cases.push_mut(case).arguments
    }

    /// Adds a case in which `text` takes the place of `document`.
    pub fn add_text_case(
        &mut self,
        document: &'static str,
        name: &str,
        text: &str,
        result: &'static str,
    ) -> &mut Arguments {
        let (old, new) = (self.documents[document].text.as_bytes(), text.as_bytes());
        assert_ne!(old, new, "{name}");
        let prefix_length = old
            .iter()
            .zip(new)
            .take_while(|(left, right)| left == right)
            .count();
        let (old, new) = (&old[prefix_length..], &new[prefix_length..]);
        let pairs = old.iter().rev().zip(new.iter().rev());
        let suffix_length = pairs.take_while(|(left, right)| left == right).count();
        let inserted = text[prefix_length..text.len() - suffix_length].to_owned();
        let edit = Some((prefix_length, old.len() - suffix_length, inserted));
        self.add_case(document, name, result);
        let case = self.cases.last_mut().unwrap();
        case.edit = edit;
        &mut case.arguments
    }

    /// Returns the file's content, with one line for each document, case and request.
    pub fn format_json(&self) -> String {
        let format_document = |(name, document)| format!("{name:?}: {}", format_value(document));
        let documents: Vec<_> = self.documents.iter().map(format_document).collect();
        let cases: Vec<_> = self.cases.iter().map(format_value).collect();
        let requests: Vec<_> = self.requests.iter().map(format_value).collect();
        format!(
            "{{\"format_version\": 1, \"now_ms\": {}, \"group_key\": \"{}\",\n\
             \"documents\": {{\n{}\n}},\n\"cases\": [\n{}\n],\n\"requests\": [\n{}\n],\n\
             \"conventions\": {}}}\n",
            self.now_ms,
            self.group_key,
            documents.join(",\n"),
            cases.join(",\n"),
            requests.join(",\n"),
            self.conventions,
        )
    }
}
