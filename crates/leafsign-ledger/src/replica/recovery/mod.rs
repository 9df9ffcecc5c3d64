//! How a replica gets back into a group: by copying a peer's state, or by an operator's cold start.

mod admin_rules;
mod bootstrap;
mod catch_up;
mod claims;
#[cfg(test)]
mod claims_tests;
mod cold_start;
mod coordinator;
mod diagnosis;
#[cfg(test)]
mod diagnosis_tests;
mod fencing;
mod forecast;
mod gate;
mod generation;
mod head_claim;
mod kept_history;
mod lost_history;
mod migration;
mod missing_keys;
mod new_epoch;
mod outage;
mod plan;
#[cfg(test)]
mod plan_tests;
mod planner;
mod record_search;
mod report;
mod restore;
mod restrictions;
#[cfg(test)]
mod restrictions_tests;
mod store_checks;
mod survey;

pub use self::catch_up::{CatchUp, CatchUpEvent};
pub use self::cold_start::{ColdStart, ColdStartContext, ColdStartEvent};
pub use self::coordinator::{CoordinatorCheck, Participants};
pub use self::diagnosis::GroupView;
pub use self::forecast::QuorumForecast;
pub use self::gate::{CampaignGate, ClockGap};
pub use self::new_epoch::{NewEpoch, awaits_claimed_replicas};
pub use self::outage::OutageMonitor;
pub use self::plan::{MigrationRequest, Recovery};
pub use self::report::NodeReport;
pub use self::survey::NodeSurvey;
