//! A *partial* archive: its old segments and their index are remote files, which a source supplies
//! (journal/partial-copies.md).
//!
//! A read of bytes that have not arrived fails with `NotFetched`, and adds a demand for them. That is
//! neither damage nor the absence of a record. The index is one source's, until it is rebuilt from the
//! fetched records. The archive is then whole.
//!
//! | module | job |
//! |---|---|
//! | `adoption` | starting a partial archive, and replacing its index with a source's |
//! | `fetching` | what to ask a source for, and its replies |
//! | `serving` | the source's side |
//! | `completion` | filling a stopped archive from other directories |
//! | `record_merge` | the valid records of those directories |

mod adoption;
mod completion;
mod fetching;
mod record_merge;
mod serving;

pub use self::completion::Completion;
pub use self::fetching::{FetchLimits, PartialCopy};
pub use self::record_merge::RecordSource;
