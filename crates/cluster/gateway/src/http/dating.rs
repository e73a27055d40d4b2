//! Dates a request that may have lain unread, so that it can't pass for newer than a correction.
//!
//! **A request is dated from the last moment at which the gateway knows that it had not come.** It knows that when it
//! finds the queue of connections or the request's socket empty, and from then on for as long as it watches them without
//! a stall. The request came between that moment and the reading of its head, and replaces only what came before both.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use parking_lot::Mutex;
use rustix::io::ioctl_fionread;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Instant, sleep},
};

use crate::ingest::{BACKLOG_TIME, Moment};

/// Shorter waits and stalls are not dated, since a busy machine has them all the time.
const LEAST_WAIT: Duration = Duration::from_millis(100);
const BEAT: Duration = Duration::from_millis(20);

/// Notices when the gateway stalls, and so does not watch its sockets.
pub struct Attention {
    now: Box<dyn Fn() -> Moment + Send + Sync>,
    beats: Mutex<Beats>,
}

struct Beats {
    last: Moment,
    /// The last beat before a stall, and the stall's end. It is kept until what came meanwhile has been read.
    stall: Option<(Moment, Instant)>,
}

impl Attention {
    pub fn new(now: impl Fn() -> Moment + Send + Sync + 'static) -> Arc<Self> {
        let beats = Mutex::new(Beats { last: now(), stall: None });
        Arc::new(Self { now: Box::new(now), beats })
    }

    pub fn now(&self) -> Moment {
        (self.now)()
    }

    pub async fn beat_forever(&self) {
        loop {
            self.beat();
            sleep(BEAT).await;
        }
    }

    /// Returns the moment before a recent stall, or else the present.
    fn beat(&self) -> Moment {
        let mut beats = self.beats.lock();
        let (now, last) = (self.now(), beats.last);
        beats.stall.take_if(|(_, ended)| last.instant >= *ended + BACKLOG_TIME);
        if now.instant - last.instant >= LEAST_WAIT {
            let began = beats.stall.map_or(last, |(began, _)| began);
            beats.stall = Some((began, now.instant));
        }
        beats.last = now;
        beats.stall.map_or(now, |(began, _)| began)
    }

    /// The date of what has just come to a socket that has been watched since it was `found_empty`.
    pub fn date(&self, found_empty: Moment) -> Moment {
        // After a stall, this may run before the timer does.
        let watched = self.beat();
        if watched.instant > found_empty.instant { watched } else { found_empty }
    }
}

/// What is known of when one connection's requests came.
pub struct Dates {
    attention: Arc<Attention>,
    looks: Mutex<Looks>,
}

struct Looks {
    /// Of the bytes that were read last.
    date: Moment,
    /// Set if the last read found nothing.
    found_empty: Option<Moment>,
    /// Whether every head from before `found_empty` has been handed on. Until then, later bytes don't move `date`.
    is_caught_up: bool,
}

impl Dates {
    /// The client connected no earlier than `opened`.
    pub fn new(attention: Arc<Attention>, opened: Moment) -> Arc<Self> {
        let looks = Mutex::new(Looks { date: opened, found_empty: None, is_caught_up: false });
        Arc::new(Self { attention, looks })
    }

    /// The date of a request whose head has just been read, if it may have waited.
    pub fn waited_since(&self) -> Option<Moment> {
        Some(self.looks.lock().date).filter(|date| date.instant.elapsed() >= LEAST_WAIT)
    }

    /// Runs what reads the socket. It must hand on all the heads that it has before it waits for more bytes.
    pub async fn watch<T>(&self, reader: impl Future<Output = T>) -> T {
        let mut reader = pin!(reader);
        poll_fn(|context| {
            let polled = reader.as_mut().poll(context);
            let mut looks = self.looks.lock();
            looks.is_caught_up = looks.found_empty.is_some();
            polled
        })
        .await
    }

    fn note_read<T>(&self, socket: &TcpStream, read: Poll<T>) -> Poll<T> {
        let mut looks = self.looks.lock();
        if read.is_ready() {
            if let Some(found_empty) = looks.found_empty.take().filter(|_| looks.is_caught_up) {
                looks.date = self.attention.date(found_empty);
            }
            looks.is_caught_up = false;
        } else {
            // A read is also pending if the runtime has yet to hear of the bytes, as it is just after a stall.
            let now = self.attention.now();
            if ioctl_fionread(socket) == Ok(0) {
                looks.found_empty = Some(now);
            }
        }
        read
    }
}

/// A socket that tells its [`Dates`] of each read.
pub struct DatedSocket {
    pub socket: TcpStream,
    pub dates: Arc<Dates>,
}

impl DatedSocket {
    pub async fn peek(&self, bytes: &mut [u8]) -> io::Result<usize> {
        let (Self { socket, dates }, mut buffer) = (self, ReadBuf::new(bytes));
        dates.watch(poll_fn(|context| dates.note_read(socket, socket.poll_peek(context, &mut buffer)))).await
    }
}

impl AsyncRead for DatedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.socket).poll_read(context, buffer);
        self.dates.note_read(&self.socket, read)
    }
}

impl AsyncWrite for DatedSocket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
