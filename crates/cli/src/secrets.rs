//! Passphrases and PINs, from the environment, a file or the terminal, and never from an argument.

use std::{
    env::{self, VarError},
    io::{self, IsTerminal},
    path::Path,
};

use vidalia_system::{
    files::read_limited_text,
    secret_variables::{NEW_PASSPHRASE, NEW_PIN, PASSPHRASE, PIN, VariablePair},
};
use vidalia_workflows::signers::SecretRequest;
use zeroize::Zeroizing;

const MAX_SECRET_FILE_BYTES: u64 = 4096;

type SecretResult = Result<Zeroizing<String>, String>;

/// Returns the secret of the key that signs, or of the file that a command creates or changes.
pub fn read_secret(request: SecretRequest) -> SecretResult {
    let variables = match request {
        SecretRequest::Passphrase(_) => PASSPHRASE,
        SecretRequest::NewPassphrase(_) => NEW_PASSPHRASE,
        SecretRequest::Pin(_) => PIN,
    };
    read_variables(variables).unwrap_or_else(|| prompt_secret(request, variables))
}

/// Returns the secret of `--new-key`. Without a variable of its own, it is read like any other.
pub fn read_new_key_secret(request: SecretRequest) -> SecretResult {
    let variables = match request {
        SecretRequest::Passphrase(_) | SecretRequest::NewPassphrase(_) => NEW_PASSPHRASE,
        SecretRequest::Pin(_) => NEW_PIN,
    };
    read_variables(variables).unwrap_or_else(|| read_secret(request))
}

/// Returns `None` if neither variable is set. An error quotes neither value, because a user may
/// have put the secret into the wrong one.
fn read_variables([value_name, file_name]: VariablePair) -> Option<SecretResult> {
    let secret = match (env::var(value_name), env::var_os(file_name)) {
        (Err(VarError::NotPresent), None) => return None,
        (Err(VarError::NotPresent), Some(path)) => read_secret_file(Path::new(&path))
            .map_err(|cause| format!("cannot read the file in {file_name}: {cause}")),
        (_, Some(_)) => Err(format!("set only one of {value_name} and {file_name}")),
        (Ok(value), None) => Ok(Zeroizing::new(value)),
        (Err(VarError::NotUnicode(_)), None) => Err(format!("{value_name} is not UTF-8")),
    };
    Some(secret.and_then(|secret| match secret.as_str() {
        "" => Err(format!("{value_name}, or the file in {file_name}, is empty")),
        // Such a secret could not be typed at the prompt.
        text if text.contains(char::is_control) => Err(format!(
            "expected one line without control characters in {value_name}, or the file in {file_name}"
        )),
        _ => Ok(secret),
    }))
}

/// Returns the content of `path` without its final line breaks.
fn read_secret_file(path: &Path) -> SecretResult {
    let text = read_limited_text(path, MAX_SECRET_FILE_BYTES)
        .map_err(|error| error.get_cause().to_string())?;
    let text = Zeroizing::new(text);
    Ok(text.trim_end_matches(['\r', '\n']).to_owned().into())
}

fn prompt_secret(request: SecretRequest, [value_name, file_name]: VariablePair) -> SecretResult {
    let subject = match request {
        SecretRequest::Passphrase(path) => format!("passphrase of {}", path.display()),
        SecretRequest::NewPassphrase(path) => format!("new passphrase of {}", path.display()),
        SecretRequest::Pin(label) => format!("PIN of token {label:?}"),
    };
    let advice = format!("set {file_name} or {value_name}");
    if !io::stdin().is_terminal() && !io::stderr().is_terminal() {
        return Err(format!("no terminal can ask for the {subject}; {advice}"));
    }
    let read_line = |verb| match rpassword::prompt_password(format!("{verb} the {subject}: ")) {
        Ok(secret) if secret.is_empty() => Err(format!("the {subject} is empty")),
        Ok(secret) => Ok(Zeroizing::new(secret)),
        Err(error) => Err(format!("cannot read the {subject} ({error}); {advice}")),
    };
    let secret = read_line("Enter")?;
    if matches!(request, SecretRequest::NewPassphrase(_)) && read_line("Repeat")? != secret {
        return Err("the two passphrases differ".to_owned());
    }
    Ok(secret)
}
