//! Reservation stores: named objects with compare-and-swap, in PostgreSQL, a bucket or a directory.
//!
//! An object is opaque bytes here. [`StoreUrl`] lists the forms of a URL.

mod backend;
mod bucket;
mod certificates;
mod connections;
mod directory;
mod error;
mod identity;
mod libpq_parameters;
mod object;
mod postgres;
mod probe;
mod progress;
mod store;
mod store_url;

pub use object_store;

pub use self::bucket::{compute_content_etag, is_object_absent, is_range_refused, open_bucket};
pub use self::certificates::list_certificate_expiry_times;
pub use self::error::{StoreError, describe_error};
pub use self::identity::{IDENTITY_PREFIX_LEN, ObjectOwner};
pub use self::object::{ObjectName, Versioned, WriteOutcome};
pub use self::store::ReservationStore;
pub use self::store_url::StoreUrl;
