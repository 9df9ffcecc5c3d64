//! The objects' formats and their writers, against stores in memory.

mod enrolment;
mod formats;
mod head_transfer;
mod head_writer;
mod record_write;

use std::collections::BTreeMap;
use std::time::Duration;

use aws_lc_rs::hmac;
use bytes::Bytes;
use leafsign_protocol::Epoch;

use super::*;

pub const ORIGIN: Epoch = create_epoch(1);

pub const fn create_epoch(number: u64) -> Epoch {
    Epoch { number, nonce: 0 }
}

pub fn create_key() -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, b"key")
}

/// An object's version is its bytes, as with an ETag.
#[derive(Default, PartialEq)]
pub struct MemoryStores(BTreeMap<ObjectAddress, Bytes>);

impl MemoryStores {
    pub fn put_content(&mut self, address: ObjectAddress, content: &Content) {
        let bytes = match content {
            Content::Head(head) => head.encode(&create_key()),
            Content::Redirect(redirect) => redirect.encode(&create_key()),
            Content::Record(record) => record.encode(&create_key()),
            Content::Missing | Content::Foreign(_) => panic!("{content:?} has no encoding"),
        };
        self.0.insert(address, bytes);
    }

    pub fn find_content(&self, address: &ObjectAddress) -> Option<Content> {
        Some(Content::decode(address.name, self.0.get(address)?, &create_key()))
    }

    pub fn apply_request(&mut self, request: &StoreRequest) -> StoreResponse {
        let stored = self.0.get(&request.address).map(|bytes| (bytes.clone(), hex::encode(bytes)));
        let result = match &request.operation {
            StoreOperation::Read => StoreResult::Read(stored),
            StoreOperation::Write { object, expected_version }
                if *expected_version == stored.map(|(_, version)| version) =>
            {
                let bytes = object.get_bytes();
                self.0.insert(request.address.clone(), bytes.clone());
                StoreResult::Written { version: hex::encode(bytes) }
            }
            StoreOperation::Write { .. } => StoreResult::Conflict,
        };
        StoreResponse { sequence: request.sequence, result: Ok(result) }
    }
}

pub fn fail_request(objects: &mut Objects, now: Duration, request: &StoreRequest) {
    let response = StoreResponse { sequence: request.sequence, result: Err("timeout".into()) };
    objects.handle_response(now, response);
}
