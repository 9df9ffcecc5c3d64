//! What a session sends: packets in UDP datagrams, and records in TLS streams.
//!
//! Each is a postcard header, followed by a payload that fills the rest.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// One channel per [`leafsign_protocol::Priority`], in its order.
pub const CHANNEL_COUNT: usize = 3;
/// Bounds the header of a packet without an [`Ack`], and that of a shard, together.
pub const MAX_HEADER_LEN: usize = 40;

/// In a datagram of 1,200 bytes, which RFC 9000 assumes that every path carries.
pub const MIN_PACKET_LEN: usize = 1200 - crate::cipher::OVERHEAD_LEN;

/// A piece of a channel's byte stream. It may arrive on either path, and more than once. Sequence numbers
/// count bytes, so a segment can be split for any path.
#[derive(Clone, Debug, PartialEq)]
pub struct Segment {
    pub sequence: u64,
    pub payload: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PacketHeader {
    pub body: Body,
    pub ack: Option<Ack>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Body {
    /// Carries only the `ack`.
    Empty,
    /// Asks for an immediate [`Ack`]. The payload is padding.
    Probe,
    /// The payload is the segment `sequence`.
    Data {
        channel: u8,
        /// Counts the channel's data packets; a retransmission has a new one.
        transmission: u64,
        /// This many earlier transmissions may still await their acknowledgement.
        pending_count: u32,
        sequence: u64,
    },
    /// The payload is recovery shard `index` of `block`.
    Repair { channel: u8, block: Block, index: u8 },
}

/// Consecutive transmissions that share recovery shards.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, Deserialize)]
pub struct Block {
    pub first_transmission: u64,
    pub segment_count: u8,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Ack {
    /// The highest packet number received. A packet's number is its send time in microseconds.
    pub packet_number: u64,
    /// How long ago that packet arrived.
    pub delay_us: u64,
    /// The length of the longest packet received since the previous acknowledgement.
    pub max_packet_len: usize,
    /// For each channel, the latest transmissions that arrived or were recovered, ascending.
    pub transmissions: [Vec<Range<u64>>; CHANNEL_COUNT],
    pub extension: Option<AckExtension>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AckExtension {
    /// Of all packets so far.
    pub received_count: u64,
    pub positions: Option<Positions>,
}

pub type Positions = [ChannelPosition; CHANNEL_COUNT];

/// What one end knows about both directions of a channel. It stays true at any later time, unless
/// an end resumes from a memory snapshot.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChannelPosition {
    /// The peer has acknowledged all of this end's bytes before this sequence number.
    pub acknowledged_sequence: u64,
    /// Of the peer's last frame whose header has arrived.
    pub received_end: FrameEnd,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub struct FrameEnd {
    /// In the channel's byte stream.
    pub offset: u64,
    pub checksum: u32,
}

/// In the stream, a record is a frame.
#[derive(Debug, Serialize, Deserialize)]
pub enum RecordHeader {
    /// Never sent. It keeps the indexes of the later variants.
    Reserved,
    /// Asks for a [`Self::Pong`]. The payload is padding.
    Ping,
    Pong,
    /// The payload is the segment `sequence`.
    Data {
        channel: u8,
        sequence: u64,
    },
    /// Also the keepalive.
    Ack(StreamAck),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StreamAck {
    /// Of the data records received on this stream.
    pub record_count: u64,
    /// How long ago the last of them arrived.
    pub delay_us: u64,
    /// How long ago any bytes arrived on this stream.
    pub idle_us: u64,
    pub positions: Positions,
}

pub fn append_header(output: &mut Vec<u8>, header: &impl Serialize) {
    postcard::to_io(header, output).expect("every header has a postcard encoding");
}

/// Returns the header of `message`, and its payload.
pub fn split_header<T: DeserializeOwned>(message: &Bytes) -> io::Result<(T, Bytes)> {
    let (header, payload) = postcard::take_from_bytes(message)
        .map_err(|error| create_data_error(format!("malformed header: {error}")))?;
    Ok((header, message.slice(message.len() - payload.len()..)))
}

/// Returns an error that a new connection to the same peer would probably repeat.
pub fn create_data_error(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
