//! Exact sequences of events, arranged through `Cluster`.

mod membership;
