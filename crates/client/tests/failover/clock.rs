//! The clock of every test, so that a stall of the machine fires no timer.

use std::time::Duration;

use tokio::time::Instant;
use vidalia_client::ClientOptions;

const START_UNIX_MS: u64 = 1_800_000_000_500;

thread_local! {
    static ORIGIN: Instant = Instant::now();
}

/// Advances the paused clock of the runtime by 1 ms for each turn of its scheduler. The mock operators
/// share that thread, so a call takes the same number of turns however slowly they run.
pub fn start_stepped_clock() {
    get_unix_ms();
    tokio::spawn(async {
        loop {
            // The kernel needs real time to deliver packets.
            std::thread::sleep(Duration::from_micros(500));
            tokio::time::advance(Duration::from_millis(1)).await;
        }
    });
}

/// Returns the wall time that follows the clock of the runtime.
pub fn get_unix_ms() -> u64 {
    START_UNIX_MS + ORIGIN.with(Instant::elapsed).as_millis() as u64
}

/// Returns the default options with [`get_unix_ms`] as the device's clock.
pub fn create_options() -> ClientOptions {
    ClientOptions {
        get_time_ms: get_unix_ms,
        ..ClientOptions::default()
    }
}
