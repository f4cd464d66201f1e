//! The environment variables that hold a secret, or the path of a file with one.

/// The variable with a secret, and the one with the path of its file.
pub type VariablePair = [&'static str; 2];

pub const PASSPHRASE: VariablePair = ["VIDALIA_PASSPHRASE", "VIDALIA_PASSPHRASE_FILE"];
pub const NEW_PASSPHRASE: VariablePair = ["VIDALIA_NEW_PASSPHRASE", "VIDALIA_NEW_PASSPHRASE_FILE"];
pub const PIN: VariablePair = ["VIDALIA_PIN", "VIDALIA_PIN_FILE"];
pub const NEW_PIN: VariablePair = ["VIDALIA_NEW_PIN", "VIDALIA_NEW_PIN_FILE"];

/// No child process inherits these.
pub const SECRET_VARIABLES: &[&str] = [PASSPHRASE, NEW_PASSPHRASE, PIN, NEW_PIN].as_flattened();
