//! The frames waiting to be written to one connection.
//!
//! A write to a socket costs far more than the bytes in it, so all the frames that are waiting go out in one.
//! A paced connection also waits a little for more, but only when it is busy.

use std::{
    convert::Infallible,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::Notify,
    time::{Instant, sleep_until},
};

use crate::{LinkError, MAX_MESSAGE_BYTES, frame::Header, traffic::Counters};

/// Past this, a client refuses new calls and a server stops reading them. It lets the largest message wait
/// while another is written.
const FULL_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

/// Frames are joined up to this size. Larger ones are written from where they were encoded.
const CHUNK_BYTES: usize = 64 << 10;

/// The mean time between the writes of a busy, paced connection.
const PACE: Duration = Duration::from_millis(3);

/// The writes that a quiet connection may make without waiting: all the steps of two searches.
const BURST: u32 = 6;

#[derive(Default)]
pub(crate) struct Outbox {
    queue: Mutex<Queue>,
    /// Queued, or in the middle of being written.
    unwritten_bytes: AtomicUsize,
    filled: Notify,
    drained: Notify,
    /// Set by each push, for the connection's watchdog to clear.
    pub spoke: AtomicBool,
}

#[derive(Default)]
struct Queue {
    chunks: Vec<Vec<u8>>,
    frames: usize,
}

impl Outbox {
    pub fn push(&self, header: Header, mut frame: Vec<u8>) {
        header.stamp(&mut frame);
        self.unwritten_bytes.fetch_add(frame.len(), Relaxed);
        self.spoke.store(true, Relaxed);
        let mut queue = self.queue.lock();
        match queue.chunks.last_mut() {
            Some(last) if last.len() + frame.len() <= CHUNK_BYTES => last.extend_from_slice(&frame),
            _ => queue.chunks.push(frame),
        }
        queue.frames += 1;
        let first = queue.frames == 1;
        drop(queue);
        if first {
            self.filled.notify_one();
        }
    }

    pub fn is_full(&self) -> bool {
        self.unwritten_bytes.load(Relaxed) >= FULL_BYTES
    }

    /// Only one task may wait here.
    pub async fn has_room(&self) {
        while self.is_full() {
            self.drained.notified().await;
        }
    }

    /// Writes frames as they are pushed, until the stream fails.
    pub async fn write_to(
        &self,
        mut stream: impl AsyncWrite + Unpin,
        paced: bool,
        counters: &Counters,
    ) -> Result<Infallible, LinkError> {
        let mut pacer = paced.then(|| Pacer::new(Instant::now()));
        loop {
            self.filled.notified().await;
            let turn = pacer.as_mut().and_then(|pacer| pacer.next_turn(Instant::now()));
            if let Some(turn) = turn {
                sleep_until(turn).await;
            }
            let Queue { chunks, frames } = std::mem::take(&mut *self.queue.lock());
            if let Some(pacer) = pacer.as_mut().filter(|_| turn.is_some() && frames == 1) {
                // Waiting gathered nothing: this is one caller making calls in a row, not a crowd.
                *pacer = Pacer::new(Instant::now());
            }
            for chunk in chunks {
                stream.write_all(&chunk).await?;
                self.unwritten_bytes.fetch_sub(chunk.len(), Relaxed);
                self.drained.notify_one();
            }
            stream.flush().await?;
            counters.count_flush(frames);
        }
    }
}

/// A token bucket of [`BURST`] writes that gains one every [`PACE`].
struct Pacer {
    /// When the bucket will be full again.
    full_at: Instant,
}

impl Pacer {
    fn new(now: Instant) -> Self {
        Self { full_at: now }
    }

    /// Takes a token. Returns when it may be used, unless that is now.
    fn next_turn(&mut self, now: Instant) -> Option<Instant> {
        self.full_at = self.full_at.max(now) + PACE;
        let wait = (self.full_at - now).saturating_sub(PACE * BURST);
        (!wait.is_zero()).then(|| now + wait)
    }
}
