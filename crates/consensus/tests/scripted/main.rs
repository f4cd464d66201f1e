//! One real operator against peers whose every message the test writes.

mod backlog;
mod bounds;
mod capacity;
mod checkpoint_pacing;
mod flow_control;
mod harness;
mod laggards;
mod lanes;
mod leading;
mod links;
mod neighbors;
mod omission;
mod restart;
mod serving;
mod takeover;
mod uncommitted;
mod verification;
mod views;
mod voting;
