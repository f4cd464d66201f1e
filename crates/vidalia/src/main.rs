//! The `vidalia` binary.

use std::process::ExitCode;

use vidalia::commands::Arguments;
use vidalia_cli::arguments::parse_arguments;

fn main() -> ExitCode {
    parse_arguments::<Arguments>().run_command()
}
