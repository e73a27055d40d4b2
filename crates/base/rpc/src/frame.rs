//! Frames: a fixed header, then one message in postcard.
//!
//! | Bytes | Field (little-endian) |
//! | --- | --- |
//! | 4 | length of the message |
//! | 1 | [`Kind`] |
//! | 8 | call number, counted by the client |
//! | 4 | the sender's [`ClusterTag`] |
//! | 2 | method, in a request |
//! | 4 | microseconds until the deadline, in a request |
//! | 1 | the level of the message: see [`Spoken`] |

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tidemark_core::Level;
use tidemark_env::Spoken;
use tidemark_wire::Refusal;
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    time::Instant,
};

use crate::LinkError;

/// The largest batch is 64 MiB of JSON, which can grow by half when it is encoded.
pub const MAX_MESSAGE_BYTES: usize = 128 << 20;

const HEADER_BYTES: usize = 24;

/// What one read asks for. A longer message is read straight into an allocation of its own.
const READ_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Request,
    /// The caller no longer wants the reply.
    Cancel,
    /// Holds a `Result<Reply, Refusal>`.
    Reply,
    /// The server is there, but has nothing else to say yet.
    Alive,
    /// A request whose caller may wait past the deadline, and must be told if the handler has run out of time.
    Transfer,
    /// The same as a reply, but more will follow.
    Part,
}

/// A few bits of the cluster's random id, or zero from a node that has yet to join one.
///
/// It travels in every frame, not in the handshake, because a node may join after its connections are open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ClusterTag(u32);

impl ClusterTag {
    pub fn of(cluster: Option<u128>) -> Self {
        Self(cluster.map_or(0, |cluster| (cluster as u32).max(1)))
    }

    pub fn is_same_as(self, other: Self) -> bool {
        self == other && self.0 != 0
    }

    pub fn conflicts_with(self, other: Self) -> bool {
        self != other && self.0 != 0 && other.0 != 0
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Header {
    pub kind: Kind,
    pub call: u64,
    pub cluster: ClusterTag,
    pub method: u16,
    /// Sent in place of the deadline, since no two machines share a clock.
    pub remaining: Duration,
    pub spoken: Spoken,
}

impl Header {
    /// Fills in the room left at the front of a frame by [`encode`] or [`empty`]. A message keeps the level that it was encoded at.
    pub fn stamp(self, frame: &mut [u8]) {
        let (mut header, message) = frame.split_at_mut(HEADER_BYTES);
        header.put_u32_le(message.len() as u32);
        header.put_u8(self.kind as u8);
        header.put_u64_le(self.call);
        header.put_u32_le(self.cluster.0);
        header.put_u16_le(self.method);
        header.put_u32_le(self.remaining.as_micros().try_into().unwrap_or(u32::MAX));
        if header[0] == 0 {
            header.put_u8(self.spoken.to_byte());
        }
    }

    fn take(bytes: &mut impl Buf) -> Option<(Self, usize)> {
        let length = bytes.get_u32_le() as usize;
        let header = Self {
            kind: *[Kind::Request, Kind::Cancel, Kind::Reply, Kind::Alive, Kind::Transfer, Kind::Part]
                .get(usize::from(bytes.get_u8()))?,
            call: bytes.get_u64_le(),
            cluster: ClusterTag(bytes.get_u32_le()),
            method: bytes.get_u16_le(),
            remaining: Duration::from_micros(bytes.get_u32_le().into()),
            spoken: Spoken::from_byte(bytes.get_u8()),
        };
        (length <= MAX_MESSAGE_BYTES).then_some((header, length))
    }
}

/// A frame with no message.
pub(crate) fn empty() -> Vec<u8> {
    vec![0; HEADER_BYTES]
}

/// A frame that holds `message`. Measuring it first means that a large one is copied only once.
pub(crate) fn encode(spoken: Spoken, message: &impl Serialize) -> Result<Vec<u8>, Refusal> {
    spoken.level.apply(|| {
        let length = postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default())
            .expect("messages can be encoded");
        if length > MAX_MESSAGE_BYTES {
            return Err(Refusal::Invalid(format!(
                "a message of {length} bytes is over the limit of {MAX_MESSAGE_BYTES}"
            )));
        }
        let mut frame = vec![0; HEADER_BYTES + length];
        frame[HEADER_BYTES - 1] = spoken.to_byte();
        postcard::to_slice(message, &mut frame[HEADER_BYTES..]).expect("the message was just measured");
        Ok(frame)
    })
}

/// A message that has arrived.
pub(crate) struct Message {
    pub level: Level,
    pub bytes: Bytes,
}

impl Message {
    pub fn decode<T: DeserializeOwned>(&self) -> postcard::Result<T> {
        self.level.apply(|| postcard::from_bytes(&self.bytes))
    }

    pub fn size_with_header(&self) -> u64 {
        (HEADER_BYTES + self.bytes.len()) as u64
    }
}

pub(crate) struct FrameReader<'a, R> {
    stream: R,
    buffer: BytesMut,
    arrivals: &'a Arrivals,
}

/// What a connection's reader tells those who watch it.
#[derive(Default)]
pub(crate) struct Arrivals {
    /// Set whenever bytes arrive, so that a peer in the middle of a long frame doesn't look silent.
    pub heard: AtomicBool,
    /// When they last did.
    pub last: Mutex<Option<Instant>>,
    is_in_message: AtomicBool,
}

impl Arrivals {
    /// Whether a message is partly here, and has not stalled for longer than `span`.
    pub fn is_receiving(&self, span: Duration) -> bool {
        self.is_in_message.load(Relaxed) && self.last.lock().is_some_and(|last| last.elapsed() <= span)
    }
}

impl<'a, R: AsyncRead + Unpin> FrameReader<'a, R> {
    pub fn new(stream: R, arrivals: &'a Arrivals) -> Self {
        Self { stream, buffer: BytesMut::new(), arrivals }
    }

    pub async fn next(&mut self) -> Result<(Header, Message), LinkError> {
        self.fill(HEADER_BYTES).await?;
        let (header, length) = Header::take(&mut self.buffer).ok_or(LinkError::Malformed)?;
        self.arrivals.is_in_message.store(true, Relaxed);
        let bytes = self.message(length).await?;
        self.arrivals.is_in_message.store(false, Relaxed);
        Ok((header, Message { level: header.spoken.level, bytes }))
    }

    async fn message(&mut self, length: usize) -> Result<Bytes, LinkError> {
        if length <= READ_BYTES.max(self.buffer.len()) {
            self.fill(length).await?;
            return Ok(self.buffer.split_to(length).freeze());
        }
        let mut message = Vec::with_capacity(length).limit(length);
        message.put(&mut self.buffer);
        while message.has_remaining_mut() {
            Self::read(&mut self.stream, self.arrivals, &mut message).await?;
        }
        Ok(message.into_inner().into())
    }

    async fn fill(&mut self, length: usize) -> Result<(), LinkError> {
        while self.buffer.len() < length {
            if self.buffer.capacity() - self.buffer.len() < READ_BYTES / 2 {
                self.buffer.reserve(READ_BYTES);
            }
            Self::read(&mut self.stream, self.arrivals, &mut self.buffer).await?;
        }
        Ok(())
    }

    async fn read(stream: &mut R, arrivals: &Arrivals, into: &mut impl BufMut) -> Result<(), LinkError> {
        if stream.read_buf(into).await? == 0 {
            return Err(LinkError::Closed);
        }
        arrivals.heard.store(true, Relaxed);
        *arrivals.last.lock() = Some(Instant::now());
        Ok(())
    }
}
