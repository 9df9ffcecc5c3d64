mod checks;
mod damaged_restore;
pub mod fixture;
mod golden_log;
mod history;
mod misplaced_blobs;
mod recording;
mod sectors;
