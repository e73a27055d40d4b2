//! Dates a request that may have lain unread, so that it can't pass for newer than a correction.
//!
//! **A request is dated from the last moment at which the gateway knows that it had not come.** That is when its socket
//! or the queue of connections was found empty, or when the last probe was sent that the kernel reported before it. The
//! request came between that moment and the reading of its head, and a batch without `stamp` is stamped by those two.
//!
//! The kernel's own times of arrival won't do: TCP merges unread segments, and keeps only the time of the newest.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use rustix::io::ioctl_fionread;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpStream, UnixStream},
    sync::{Notify, watch},
    task::coop::has_budget_remaining,
    time::{Instant, timeout},
};

use crate::ingest::{Head, Moment};

const PROBE_EVERY: Duration = Duration::from_millis(10);

/// Knows how far the runtime has got with the kernel's reports of readable sockets.
pub struct Attention {
    now: Box<dyn Fn() -> Moment + Send + Sync>,
    /// Every reader whose socket had become readable by then has been woken.
    heard: Mutex<Moment>,
    /// Asks for a probe at once.
    hurry: Notify,
    /// When the last probe began that has ended, well or not.
    probed: watch::Sender<Instant>,
}

impl Attention {
    pub fn new(now: impl Fn() -> Moment + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            heard: Mutex::new(now()),
            now: Box::new(now),
            hurry: Notify::new(),
            probed: watch::Sender::new(Instant::now()),
        })
    }

    pub fn now(&self) -> Moment {
        (self.now)()
    }

    /// Waits for a probe, so that what comes to an empty socket from then on is dated after this call. A write's answer waits for
    /// this, or else a correction that follows it might seem to have come first. [`Self::probe_forever`] must be running.
    pub async fn catch_up(&self) {
        let called = Instant::now();
        self.hurry.notify_one();
        let _ = self.probed.subscribe().wait_for(|began| *began >= called).await;
    }

    /// While probes fail, requests only seem older than they are.
    pub async fn probe_forever(&self, sockets: &(UnixStream, UnixStream)) {
        let mut was_failing = false;
        loop {
            let began = Instant::now();
            let outcome = self.probe(sockets).await;
            self.probed.send_replace(began);
            if !was_failing && let Err(error) = &outcome {
                tracing::warn!(%error, "cannot probe the sockets, so corrections may be refused as late");
            }
            was_failing = outcome.is_err();
            let _ = timeout(PROBE_EVERY, self.hurry.notified()).await;
        }
    }

    /// Sends a byte through a pair of sockets. The kernel reports sockets in the order in which they became readable, so
    /// those before the byte have been reported when it is.
    async fn probe(&self, (sender, receiver): &(UnixStream, UnixStream)) -> io::Result<()> {
        // Only a read that finds nothing makes the runtime wait for the next report.
        loop {
            match receiver.try_read(&mut [0]) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(_) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        let sent = self.now();
        sender.writable().await?;
        sender.try_write(&[0])?;
        receiver.readable().await?;
        *self.heard.lock() = sent;
        Ok(())
    }
}

/// Dates what comes to an empty socket when its reader is woken, since a busy runtime runs the reader much later.
pub struct Bell {
    attention: Arc<Attention>,
    reader: Mutex<Waker>,
    /// What had been heard when it first rang.
    rung: Mutex<Option<Moment>>,
}

impl Bell {
    pub fn new(attention: Arc<Attention>) -> Arc<Self> {
        Arc::new(Self { attention, reader: Mutex::new(Waker::noop().clone()), rung: Mutex::new(None) })
    }

    /// Polls a socket so that it wakes the reader through this bell.
    fn poll<T>(self: &Arc<Self>, context: &Context, poll: impl FnOnce(&mut Context) -> T) -> T {
        self.reader.lock().clone_from(context.waker());
        // A task that has had its turn is sent away without listening to the socket.
        if !has_budget_remaining() {
            self.ring();
        }
        poll(&mut Context::from_waker(&self.clone().into()))
    }

    /// Forgets a ring that brings no connection, since the next may come much later.
    pub fn poll_accept(
        self: &Arc<Self>,
        context: &Context,
        listener: &TcpListener,
    ) -> Poll<io::Result<TcpStream>> {
        // It is taken first, so that a ring during this poll is never forgotten.
        let rung_before = self.rung.lock().take();
        let accepted = self.poll(context, |context| listener.poll_accept(context));
        if accepted.is_ready() && rung_before.is_some() {
            *self.rung.lock() = rung_before;
        }
        accepted.map_ok(|(socket, _)| socket)
    }

    fn ring(&self) -> Moment {
        *self.rung.lock().get_or_insert_with(|| *self.attention.heard.lock())
    }

    /// The date of what has come to a socket that has been polled through this bell since it was `found_empty`.
    pub fn date(&self, found_empty: Moment) -> Moment {
        let heard = self.ring();
        if heard.instant > found_empty.instant { heard } else { found_empty }
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.ring();
        self.reader.lock().wake_by_ref();
    }
}

/// What is known of when one connection's requests came.
pub struct Dates {
    bell: Arc<Bell>,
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
        Arc::new(Self { bell: Bell::new(attention), looks })
    }

    /// Dates a head that has just been read.
    pub fn head(&self) -> Head {
        Head { earliest: self.looks.lock().date, read: self.bell.attention.now() }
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

    fn poll_read<T>(
        &self,
        socket: &mut TcpStream,
        context: &Context,
        read: impl FnOnce(&mut TcpStream, &mut Context) -> Poll<T>,
    ) -> Poll<T> {
        // It is taken first, so that a ring during this read is never forgotten.
        let rung_before = self.bell.rung.lock().take();
        let read = self.bell.poll(context, |context| read(socket, context));
        let mut looks = self.looks.lock();
        if read.is_pending() {
            // A read is also pending if the runtime has yet to hear of the bytes, as it is just after a stall.
            let now = self.bell.attention.now();
            if ioctl_fionread(socket) == Ok(0) {
                looks.found_empty = Some(now);
                return read;
            }
        }
        if rung_before.is_some() {
            *self.bell.rung.lock() = rung_before;
        }
        if read.is_ready() {
            if let Some(found_empty) = looks.found_empty.take().filter(|_| looks.is_caught_up) {
                looks.date = self.bell.date(found_empty);
            }
            looks.is_caught_up = false;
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
    pub async fn peek(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let (Self { socket, dates }, mut buffer) = (self, ReadBuf::new(bytes));
        let peek = poll_fn(|context| {
            dates.poll_read(socket, context, |socket, context| socket.poll_peek(context, &mut buffer))
        });
        dates.watch(peek).await
    }
}

impl AsyncRead for DatedSocket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { socket, dates } = self.get_mut();
        dates.poll_read(socket, context, |socket, context| Pin::new(socket).poll_read(context, buffer))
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

#[cfg(test)]
mod tests {
    use futures::poll;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        time::sleep,
    };

    use super::*;

    async fn until_heard(attention: &Attention, instant: Instant) {
        while attention.heard.lock().instant < instant {
            sleep(PROBE_EVERY).await;
        }
    }

    fn now() -> Moment {
        Moment { instant: Instant::now(), time: Default::default() }
    }

    fn probing() -> Arc<Attention> {
        let attention = Attention::new(now);
        let prober = attention.clone();
        tokio::spawn(async move { prober.probe_forever(&UnixStream::pair().unwrap()).await });
        attention
    }

    #[tokio::test]
    async fn a_probe_that_fails_ends_nothing_and_vouches_for_nothing() {
        let (attention, mut sockets) = (Attention::new(now), UnixStream::pair().unwrap());
        let heard = attention.heard.lock().instant;
        sockets.0.shutdown().await.unwrap();
        assert!(timeout(5 * PROBE_EVERY, attention.probe_forever(&sockets)).await.is_err());
        assert_eq!(attention.heard.lock().instant, heard);
    }

    #[tokio::test]
    async fn a_connection_is_dated_by_its_own_ring_however_late_it_is_accepted() {
        let (attention, listener) = (probing(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (before, bell) = (now(), Bell::new(attention.clone()));
        let mut accept = pin!(poll_fn(|context| bell.poll_accept(context, &listener)));
        // A late report of a connection that has been accepted already.
        bell.wake_by_ref();
        assert!(poll!(&mut accept).is_pending());

        let idle = Instant::now();
        until_heard(&attention, idle).await;
        let _client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let connected = Instant::now();
        until_heard(&attention, connected + 10 * PROBE_EVERY).await;
        accept.await.unwrap();
        assert!((idle..=connected).contains(&bell.date(before).instant));
    }

    #[tokio::test]
    async fn what_comes_after_catching_up_is_dated_after_that() {
        let attention = probing();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for _ in 0..20 {
            let before = now();
            let bell = Bell::new(attention.clone());
            let mut accept = pin!(poll_fn(|context| bell.poll_accept(context, &listener)));
            assert!(poll!(&mut accept).is_pending());
            let acknowledged = Instant::now();
            attention.catch_up().await;
            let _client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            accept.await.unwrap();
            assert!(bell.date(before).instant >= acknowledged);
        }
    }

    #[tokio::test]
    async fn a_request_is_dated_from_just_before_it_came_however_late_its_reader_runs() {
        let attention = probing();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let dates = Dates::new(attention.clone(), now());
        let mut socket = DatedSocket { socket: listener.accept().await.unwrap().0, dates: dates.clone() };
        let mut read = pin!(dates.watch(socket.read_u8()));
        assert!(poll!(&mut read).is_pending());

        let idle = Instant::now();
        until_heard(&attention, idle).await;
        client.write_u8(1).await.unwrap();
        let sent = Instant::now();
        until_heard(&attention, sent + 10 * PROBE_EVERY).await;
        read.await.unwrap();
        assert!((idle..=sent).contains(&dates.head().earliest.instant));
    }
}
