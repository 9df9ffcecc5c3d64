mod certificate_hashes;
mod checks;
pub mod fixture;
mod golden_log;
mod history;
mod lost_records;
mod misplaced_blobs;
mod recording;
mod sectors;
