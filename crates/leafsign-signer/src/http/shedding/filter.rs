//! The state of a [`SheddingStream`](super::SheddingStream), without I/O.

use std::collections::VecDeque;
use std::sync::LazyLock;

use bytes::{Buf, BytesMut};
use leafsign_protocol::TokenHash;
use tokio::io::ReadBuf;
use tokio::time::Instant;

use super::super::problem::{PROBLEM_JSON, REFUSAL_BODY};
use super::super::stream_body::MIN_LONG_FRAME_BYTES;
use super::Mode;
use super::frames::{
    ACK, CONTINUATION, DATA, END_HEADERS, END_STREAM, FrameHeader, FrameTracker, HEADER_LEN,
    HEADERS, MAX_VALUE, PADDED, RST_STREAM, SETTINGS, WINDOW_UPDATE, append_frame,
};
use super::head::Head;
use super::pending::{PendingRefusals, Refusal, StreamState};
use super::recent;

const PREFACE_LEN: usize = 24;
/// The window of a connection and of a stream before any frame changes it.
const DEFAULT_WINDOW_BYTES: u32 = 65_535;
const TABLE_SIZE_SETTING: [u8; 2] = [0, 1];
const INITIAL_WINDOW_SETTING: [u8; 2] = [0, 4];
/// The most that `h2` holds of the client's connection window. It gets more below half of its limit.
const MAX_GRANTED_BYTES: u32 = 1 << 20;
/// `h2` also holds at most this fraction of the window. A client renews the window once half of it is
/// used, so the bytes that `h2` leaves unused cannot block the refusals.
const GRANTED_FRACTION: u32 = 4;
/// A longer frame passes uninspected.
const MAX_INSPECTED_BYTES: usize = 4 << 10;
/// A longer upload is left to `h2`. Some clients fail if a response arrives during their upload.
const MAX_BODY_BYTES: u32 = 16 << 10;
/// The admission of a request counts only those that `h2` has delivered. So while some are shed,
/// reading stops after this many others.
const MAX_UNDELIVERED_COUNT: usize = 4;
/// `h2` closes the connection if it buffers 256 short DATA frames or more, and reads all input before it
/// delivers any. So reading stops after this many, until the receivers of the bodies have run.
const MAX_SHORT_FRAME_COUNT: usize = 64;
const NO_ERROR: u32 = 0;
const REFUSED_STREAM: u32 = 7;

/// `:status`, `content-type` and `retry-after`, with names from the static table and no insertion.
static REFUSAL_HEAD: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let content_type = [&[0x0f, 0x10, PROBLEM_JSON.len() as u8], PROBLEM_JSON.as_bytes()].concat();
    [&b"\x08\x03503"[..], &content_type, b"\x0f\x26\x011"].concat()
});

pub struct Filter {
    /// What the client has sent, and `h2` has not read.
    pub input: BytesMut,
    /// The next bytes from the client that go to `h2`, and those that are discarded. One is 0.
    pub passed_len: usize,
    discarded_len: usize,
    expects_continuation: bool,
    /// The stream of the last frame, if that was discarded.
    discarded_stream_id: Option<u32>,
    /// The rest of a WINDOW_UPDATE for `h2`.
    grant: BytesMut,
    pub mode: Mode,
    /// Resets by the client so far.
    pub reset_count: u64,
    /// Requests and short DATA frames that `h2` has got since the last `record_delivery`.
    undelivered_count: usize,
    short_frame_count: usize,
    /// The highest IDs that the client has opened, and that `h2` has seen.
    last_stream_id: u32,
    last_passed_id: u32,
    refusals: PendingRefusals,
    /// Of the latest requests that were admitted here, newest first.
    pub admitted_ids: VecDeque<u32>,
    /// Discarded body bytes, which the client must get back for its send window.
    discarded_body_len: u32,
    /// The client's connection window is the sum of these two.
    granted_bytes: u32,
    spare_bytes: u32,
    /// The highest sum so far.
    pub peak_window_bytes: u32,
    stream_window_bytes: u32,
    /// Of the frames that `h2` writes.
    tracker: FrameTracker,
    /// Whether the client may have set the size of its header table.
    has_table_setting: bool,
    /// After it acknowledges such settings, the next header block may have to announce that size.
    must_h2_send_headers: bool,
    /// Whether the client has acknowledged the signer's settings, which give the dynamic table a size
    /// of 0. No later header block can add to it (RFC 9113, section 4.3.1), so any may be discarded.
    is_table_disabled: bool,
}

impl Filter {
    pub fn new() -> Self {
        Self {
            input: BytesMut::new(),
            passed_len: PREFACE_LEN,
            discarded_len: 0,
            expects_continuation: false,
            discarded_stream_id: None,
            grant: BytesMut::new(),
            mode: Mode::Off,
            reset_count: 0,
            undelivered_count: 0,
            short_frame_count: 0,
            last_stream_id: 0,
            last_passed_id: 0,
            refusals: PendingRefusals::default(),
            admitted_ids: VecDeque::new(),
            discarded_body_len: 0,
            granted_bytes: DEFAULT_WINDOW_BYTES,
            spare_bytes: 0,
            peak_window_bytes: DEFAULT_WINDOW_BYTES,
            stream_window_bytes: DEFAULT_WINDOW_BYTES,
            tracker: FrameTracker::default(),
            has_table_setting: false,
            must_h2_send_headers: true,
            is_table_disabled: false,
        }
    }

    /// Moves the frames for `h2` from `input` to `buffer`.
    pub fn move_input(
        &mut self,
        buffer: &mut ReadBuf<'_>,
        is_admitted: impl Fn(&TokenHash) -> bool,
    ) {
        loop {
            let grant_len = self.grant.len().min(buffer.remaining());
            buffer.put_slice(&self.grant[..grant_len]);
            self.grant.advance(grant_len);
            let passed_len = self.passed_len.min(self.input.len()).min(buffer.remaining());
            let discarded_len = self.discarded_len.min(self.input.len());
            buffer.put_slice(&self.input[..passed_len]);
            self.input.advance(passed_len + discarded_len);
            self.passed_len -= passed_len;
            self.discarded_len -= discarded_len;
            if buffer.remaining() == 0 || self.passed_len + self.discarded_len > 0 {
                return;
            } else if self.is_grant_due() {
                let increment = self.spare_bytes.min(self.get_grant_limit() - self.granted_bytes);
                self.spare_bytes -= increment;
                self.granted_bytes += increment;
                append_frame(&mut self.grant, WINDOW_UPDATE, 0, 0, &increment.to_be_bytes());
            } else if self.awaits_delivery() || !self.start_frame(&is_admitted) {
                return;
            }
        }
    }

    /// Whether `h2` has a WINDOW_UPDATE to read, even if the client sends nothing.
    pub fn is_grant_due(&self) -> bool {
        let is_at_boundary =
            self.passed_len + self.discarded_len == 0 && !self.expects_continuation;
        is_at_boundary && self.spare_bytes > 0 && self.granted_bytes < self.get_grant_limit() / 2
    }

    fn get_grant_limit(&self) -> u32 {
        (self.peak_window_bytes / GRANTED_FRACTION).min(MAX_GRANTED_BYTES)
    }

    /// Whether reading waits for `record_delivery`.
    pub fn awaits_delivery(&self) -> bool {
        self.passed_len == 0
            && (self.undelivered_count >= MAX_UNDELIVERED_COUNT
                || self.short_frame_count >= MAX_SHORT_FRAME_COUNT)
    }

    /// Call it when `h2` has delivered every request that it has read.
    pub fn record_delivery(&mut self) {
        (self.undelivered_count, self.short_frame_count) = (0, 0);
    }

    /// Returns the time of the first delayed refusal, and that of the last.
    pub fn get_due_times(&self) -> Option<(Instant, Instant)> {
        self.refusals.get_due_times()
    }

    /// Takes note of bytes that `h2` has written.
    pub fn record_output(&mut self, bytes: &[u8]) {
        self.tracker.advance(bytes, |header| match header.kind {
            DATA => {
                self.granted_bytes = self.granted_bytes.saturating_sub(header.payload_len as u32)
            }
            HEADERS => self.must_h2_send_headers = false,
            SETTINGS if header.flags & ACK != 0 => {
                self.must_h2_send_headers |= self.has_table_setting
            }
            _ => {}
        });
    }

    /// Appends the frames that are due, which must be written before any further byte of `h2`.
    /// Returns the count of refusals.
    pub fn append_output(&mut self, output: &mut Vec<u8>, max_len: usize) -> usize {
        if !self.tracker.is_at_boundary() {
            return 0;
        }
        if let increment @ 1.. = std::mem::take(&mut self.discarded_body_len) {
            append_frame(output, WINDOW_UPDATE, 0, 0, &increment.to_be_bytes());
        }
        if self.refusals.is_empty() {
            return 0;
        }
        let (now, mut refusal_count) = (Instant::now(), 0);
        while output.len() < max_len
            && let Some(refusal) = self.refusals.pop_due_refusal(now, self.can_respond_now())
        {
            self.append_refusal(output, refusal);
            refusal_count += 1;
        }
        refusal_count
    }

    fn append_refusal(&mut self, output: &mut Vec<u8>, Refusal { stream_id, state, .. }: Refusal) {
        if state == StreamState::Reset {
            return;
        } else if !self.can_respond_now() {
            return append_frame(output, RST_STREAM, 0, stream_id, &REFUSED_STREAM.to_be_bytes());
        }
        self.spare_bytes -= REFUSAL_BODY.len() as u32;
        append_frame(output, HEADERS, END_HEADERS, stream_id, &REFUSAL_HEAD);
        append_frame(output, DATA, END_STREAM, stream_id, &REFUSAL_BODY);
        if state == StreamState::Receiving {
            append_frame(output, RST_STREAM, 0, stream_id, &NO_ERROR.to_be_bytes());
        }
    }

    fn can_respond(&self) -> bool {
        !self.must_h2_send_headers && self.stream_window_bytes >= REFUSAL_BODY.len() as u32
    }

    fn can_respond_now(&self) -> bool {
        self.can_respond() && self.spare_bytes >= REFUSAL_BODY.len() as u32
    }

    /// Decides whether the next frame passes. Returns false if `input` has too little of it.
    fn start_frame(&mut self, is_admitted: impl Fn(&TokenHash) -> bool) -> bool {
        let Some(header) = self.input.first_chunk().map(FrameHeader::decode) else { return false };
        let frame_len = HEADER_LEN + header.payload_len;
        let is_inspected = matches!(header.kind, SETTINGS | WINDOW_UPDATE)
            || header.kind == HEADERS && self.mode != Mode::Off;
        let is_inspected = is_inspected && header.payload_len <= MAX_INSPECTED_BYTES;
        if is_inspected && self.input.len() < frame_len {
            return false;
        }
        let input = std::mem::take(&mut self.input);
        let payload = is_inspected.then(|| &input[HEADER_LEN..frame_len]);
        // Within a header block, any other frame is an error for `h2` to find.
        let is_discarded = match self.expects_continuation {
            true => {
                header.kind == CONTINUATION && self.discarded_stream_id == Some(header.stream_id)
            }
            false => self.handle_frame(header, payload, is_admitted),
        };
        self.input = input;
        self.discarded_stream_id = is_discarded.then_some(header.stream_id);
        let is_short = header.payload_len < MIN_LONG_FRAME_BYTES || header.flags & PADDED != 0;
        self.short_frame_count += usize::from(
            header.kind == DATA && header.flags & END_STREAM == 0 && is_short && !is_discarded,
        );
        self.expects_continuation = header.expects_continuation();
        *if is_discarded { &mut self.discarded_len } else { &mut self.passed_len } = frame_len;
        true
    }

    /// Returns whether the frame is kept from `h2`.
    fn handle_frame(
        &mut self,
        header: FrameHeader,
        payload: Option<&[u8]>,
        is_admitted: impl Fn(&TokenHash) -> bool,
    ) -> bool {
        self.reset_count += u64::from(header.kind == RST_STREAM);
        match (header.kind, header.stream_id) {
            (SETTINGS, _) => {
                self.is_table_disabled |= header.flags & ACK != 0;
                self.handle_settings(payload);
                false
            }
            (WINDOW_UPDATE, 0) => payload.is_some_and(|payload| self.take_window(payload)),
            (HEADERS, stream_id) if stream_id > self.last_stream_id => {
                let is_shed =
                    payload.is_some_and(|block| self.shed_request(header, block, is_admitted));
                self.last_stream_id = stream_id;
                if !is_shed {
                    self.last_passed_id = stream_id;
                    self.undelivered_count +=
                        usize::from(self.mode != Mode::Off || !self.refusals.is_empty());
                }
                is_shed
            }
            // HEADERS on an earlier stream are its trailers.
            (DATA | HEADERS | RST_STREAM | WINDOW_UPDATE, _) => self.handle_stream_frame(header),
            _ => false,
        }
    }

    fn handle_settings(&mut self, payload: Option<&[u8]>) {
        let Some(payload) = payload else {
            return (self.stream_window_bytes, self.has_table_setting) = (0, true);
        };
        for [id_0, id_1, value @ ..] in payload.as_chunks::<6>().0 {
            match [*id_0, *id_1] {
                TABLE_SIZE_SETTING => self.has_table_setting = true,
                INITIAL_WINDOW_SETTING => self.stream_window_bytes = u32::from_be_bytes(*value),
                _ => {}
            }
        }
    }

    /// Returns false for an invalid increment, which `h2` then gets.
    fn take_window(&mut self, payload: &[u8]) -> bool {
        let increment = payload.try_into().map_or(0, u32::from_be_bytes) & MAX_VALUE;
        let window_bytes = self.granted_bytes.saturating_add(self.spare_bytes);
        if increment == 0 || window_bytes.saturating_add(increment) > MAX_VALUE {
            self.granted_bytes = self.granted_bytes.saturating_add(increment);
            return false;
        }
        self.spare_bytes += increment;
        self.peak_window_bytes = self.peak_window_bytes.max(window_bytes + increment);
        true
    }

    fn shed_request(
        &mut self,
        header: FrameHeader,
        block: &[u8],
        is_admitted: impl Fn(&TokenHash) -> bool,
    ) -> bool {
        let (FrameHeader { flags, stream_id, .. }, now) = (header, Instant::now());
        let is_shed = flags == END_HEADERS
            && self.is_table_disabled
            && stream_id % 2 == 1
            && self.can_respond()
            && self.granted_bytes <= self.get_grant_limit()
            && !self.refusals.is_full()
            && Head::parse(block)
                .is_some_and(|head| self.is_refused(now, stream_id, &head, is_admitted));
        if is_shed {
            self.refusals.push_stream(now, stream_id);
        }
        is_shed
    }

    /// Returns false unless `head` is that of a small request for one signature.
    fn is_refused(
        &mut self,
        now: Instant,
        stream_id: u32,
        head: &Head,
        is_admitted: impl Fn(&TokenHash) -> bool,
    ) -> bool {
        let body_len = head.content_length.decode(&mut [0; 8]).and_then(|text| text.parse().ok());
        if body_len.is_none_or(|len: u32| len > MAX_BODY_BYTES) {
            return false;
        } else if self.mode == Mode::All {
            return recent::is_sign_path(head);
        }
        let admission = recent::check_admission(now, head, is_admitted);
        if admission == Some(true) {
            self.admitted_ids.truncate(MAX_UNDELIVERED_COUNT);
            self.admitted_ids.push_front(stream_id);
        }
        admission == Some(false)
    }

    /// Returns whether the frame belongs to a request that was shed. `h2` takes a stream that it
    /// never saw for a closed one, but only once it has seen a higher ID, and never at a HEADERS frame.
    fn handle_stream_frame(
        &mut self,
        FrameHeader { kind, flags, stream_id, payload_len }: FrameHeader,
    ) -> bool {
        let state = match kind {
            RST_STREAM => StreamState::Reset,
            DATA | HEADERS if flags & END_STREAM != 0 => StreamState::Received,
            _ => StreamState::Receiving,
        };
        let is_unseen = self.last_passed_id < stream_id && stream_id <= self.last_stream_id;
        let is_shed = self.refusals.update_stream(stream_id, state)
            || is_unseen
            || kind == HEADERS && self.refusals.is_unfinished(stream_id);
        if !is_shed {
            return false;
        }
        if kind == DATA {
            self.discarded_body_len = (self.discarded_body_len + payload_len as u32).min(MAX_VALUE);
        }
        true
    }
}
