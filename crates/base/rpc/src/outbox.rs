//! The frames waiting to be written to one connection.
//!
//! A write to a socket costs far more than the bytes in it, so all the frames that are waiting go out in one.

use std::{
    convert::Infallible,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::Notify,
};

use crate::{LinkError, MAX_MESSAGE_BYTES, frame::Header, traffic::Counters};

/// Past this, a client refuses new calls and a server stops reading them. It lets the largest message wait
/// while another is written.
const FULL_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

/// Frames are joined up to this size. Larger ones are written from where they were encoded.
const CHUNK_BYTES: usize = 64 << 10;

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
        counters: &Counters,
    ) -> Result<Infallible, LinkError> {
        loop {
            self.filled.notified().await;
            let Queue { chunks, frames } = std::mem::take(&mut *self.queue.lock());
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
