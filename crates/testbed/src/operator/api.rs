//! What a testbed operator adds to the product's HTTP API.

use serde::{Deserialize, Serialize};
use vidalia_types::{Epoch, View};

use super::view_log::EndedView;

/// The route of [`FaultStatus`].
pub const FAULT_STATUS_PATH: &str = "/testbed/faults";

/// The query parameter of `GET /v1/status` that tells a testbed operator when the load starts.
/// The product ignores it.
pub const LOAD_START_PARAMETER: &str = "load_start_unix_ms";

/// What a testbed operator reports about its faults and about leaders.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FaultStatus {
    pub load_start_unix_ms: Option<u64>,
    /// Whether it has led consensus during one of its leader faults.
    pub has_led: bool,
    pub ended_views: Vec<EndedView>,
    /// The views that it ended to make a faulty operator the leader.
    pub yielded_views: Vec<(Epoch, View)>,
}
