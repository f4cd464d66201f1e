//! Parsing of a command line that has the option `--json`.

use clap::Parser;
use serde_json::json;

use crate::output::Output;

/// Parses the arguments of the process. Exits after `--help` or an invalid argument, whose error is
/// also the JSON result if the arguments contain `--json`.
pub fn parse_arguments<T: Parser>() -> T {
    T::try_parse().unwrap_or_else(|error| {
        let mut options = std::env::args_os().take_while(|argument| argument != "--");
        if error.use_stderr() && options.any(|option| option == "--json") {
            let text = error.to_string();
            let message = text.trim_start_matches("error: ").trim_end();
            Output::Json.print_result(&json!({"error": message}), "");
        }
        error.exit()
    })
}
