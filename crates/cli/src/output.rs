//! What a command prints: its result on standard output, and progress on standard error.

use std::{
    fmt::Display,
    io::{self, BufWriter, ErrorKind, Write, stderr, stdout},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use vidalia_workflows::Observer;
pub use vidalia_workflows::get_variant_name;

/// Least time between two progress lines when standard error is not a terminal.
const LINE_INTERVAL: Duration = Duration::from_secs(2);

static HAS_OUTPUT_FAILED: AtomicBool = AtomicBool::new(false);

/// The format of a command's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    Text,
    Json,
}

impl Output {
    /// Prints `json` or `text`. If standard output fails, other than as a closed pipe, it prints to
    /// standard error and sets `has_output_failed`.
    pub fn print_result(self, json: &impl Serialize, text: impl Display) {
        let line = match self {
            Self::Text => text.to_string(),
            Self::Json => serde_json::to_string(json).expect("a result has a JSON form"),
        };
        if let Err(error) = writeln!(stdout(), "{line}")
            && error.kind() != ErrorKind::BrokenPipe
        {
            HAS_OUTPUT_FAILED.store(true, Relaxed);
            print_diagnostic(format_args!(
                "error: cannot write this result to standard output: {error}\n{line}"
            ));
        }
    }

    /// Like `print_result`, for a result that is too large to keep in memory. After a failure it is lost.
    pub fn stream_result(
        self,
        json: &impl Serialize,
        write_text: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) {
        let mut writer = BufWriter::new(stdout().lock());
        let result = match self {
            Self::Text => write_text(&mut writer),
            Self::Json => serde_json::to_writer(&mut writer, json).map_err(io::Error::from),
        };
        if let Err(error) = result
            .and_then(|()| writeln!(writer))
            .and_then(|()| writer.flush())
            && error.kind() != ErrorKind::BrokenPipe
        {
            HAS_OUTPUT_FAILED.store(true, Relaxed);
            print_diagnostic(format_args!(
                "error: cannot write the result to standard output: {error}"
            ));
        }
    }
}

/// Returns whether a result of this process did not reach standard output.
pub(crate) fn has_output_failed() -> bool {
    HAS_OUTPUT_FAILED.load(Relaxed)
}

/// Prints a line to standard error. Unlike `eprintln!`, it does not panic if that fails.
pub fn print_diagnostic(text: impl Display) {
    writeln!(stderr(), "{text}").ok();
}

/// A progress bar on a terminal, and occasional lines otherwise.
pub struct Progress {
    bar: ProgressBar,
    last_line_at: std::sync::Mutex<Instant>,
}

impl Progress {
    pub fn start() -> Self {
        let style = ProgressStyle::with_template("{elapsed:>4} [{bar:24}] {pos}/{len} {wide_msg}");
        let style = style.expect("the template is valid").progress_chars("=> ");
        Self {
            bar: ProgressBar::new(0).with_style(style),
            last_line_at: Instant::now().into(),
        }
    }

    pub fn report_step(&self, message: &str, done_count: u64, total_count: u64) {
        self.bar.set_length(total_count);
        self.bar.set_position(done_count);
        self.bar.set_message(message.to_owned());
        if self.bar.is_hidden()
            && let Ok(mut last_line_at) = self.last_line_at.try_lock()
            && last_line_at.elapsed() >= LINE_INTERVAL
        {
            *last_line_at = Instant::now();
            print_diagnostic(format_args!(
                "{:>3}s {done_count}/{total_count} {message}",
                self.bar.elapsed().as_secs()
            ));
        }
    }
}

impl Observer for Progress {
    fn report_progress(&self, step: &str, done_count: u64, total_count: u64) {
        self.report_step(step, done_count, total_count);
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
