//! A clock for tests that count calls, which timers must not add to when the machine stalls.

use std::time::Duration;

/// Advances the paused clock of the runtime by 1 ms for each turn of its scheduler. The mock operators
/// share that thread, so a call takes the same number of turns however slowly they run.
pub fn start_stepped_clock() {
    tokio::spawn(async {
        loop {
            // The kernel needs real time to deliver packets.
            std::thread::sleep(Duration::from_micros(500));
            tokio::time::advance(Duration::from_millis(1)).await;
        }
    });
}
