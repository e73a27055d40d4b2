//! Tells a gateway when its audit events are safe: synced if the log is a file, and otherwise handed to its reader.
//!
//! A thread of its own syncs, so other lines never wait for that, and one sync serves all the events that are waiting.

use std::{collections::VecDeque, io, os::fd::AsFd, sync::Arc, thread, time::Instant};

use parking_lot::{Condvar, Mutex};
use rustix::fs::{FileType, fdatasync, fstat};
use tidemark_gateway::audit::{KEEPING_TIME, Keeper};
use tokio::sync::oneshot;

use super::{log_file::reserve, log_queue::LogQueue};

#[derive(Clone)]
pub struct LogKeeper {
    queue: Arc<LogQueue>,
    waiting: Arc<(Mutex<VecDeque<Waiter>>, Condvar)>,
}

struct Waiter {
    since: Instant,
    /// The queue's count before this one's lines.
    losses: u64,
    kept: oneshot::Sender<()>,
}

/// Makes a log durable, and renews its reserve. A pipe, a socket or a terminal needs neither.
pub fn sync(log: impl AsFd) -> io::Result<()> {
    let status = fstat(&log)?;
    if FileType::from_raw_mode(status.st_mode) != FileType::RegularFile {
        return Ok(());
    }
    _ = reserve(&log, status.st_size as u64);
    Ok(fdatasync(log)?)
}

impl LogKeeper {
    pub fn start(
        queue: Arc<LogQueue>,
        sync: impl Fn() -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let keeper = Self { queue, waiting: Arc::default() };
        let syncer = keeper.clone();
        thread::Builder::new().name("log-sync".into()).spawn(move || syncer.serve(sync))?;
        Ok(keeper)
    }

    /// The first round has nobody to answer, but makes the reserve.
    fn serve(&self, sync: impl Fn() -> io::Result<()>) {
        let (waiters, added) = &*self.waiting;
        loop {
            let count = waiters.lock().len();
            self.queue.await_queued();
            let synced = self
                .queue
                .syncs
                .run(&sync)
                .inspect_err(|error| tracing::error!(%error, "this log could not be synced"));
            let losses = self.queue.losses();
            let mut waiters = waiters.lock();
            for waiter in waiters.drain(..count).filter(|it| synced.is_ok() && it.losses == losses) {
                _ = waiter.kept.send(());
            }
            added.wait_while(&mut waiters, |waiters| waiters.is_empty());
        }
    }
}

impl Keeper for LogKeeper {
    fn keep(&self, log: &mut dyn FnMut()) -> oneshot::Receiver<()> {
        let ((kept, answer), (waiters, added)) = (oneshot::channel(), &*self.waiting);
        if waiters.lock().front().is_some_and(|oldest| oldest.since.elapsed() >= KEEPING_TIME) {
            return answer;
        }
        let losses = self.queue.losses();
        self.queue.queue(log);
        waiters.lock().push_back(Waiter { since: Instant::now(), losses, kept });
        added.notify_one();
        answer
    }

    fn write(&self, log: &mut dyn FnMut()) -> oneshot::Receiver<()> {
        self.queue.queue(log);
        self.queue.when_written()
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, io::Write, sync::mpsc};

    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    fn is_kept(keeper: &LogKeeper, line: &str) -> bool {
        keeper.keep(&mut || (&*keeper.queue).write_all(line.as_bytes()).unwrap()).blocking_recv().is_ok()
    }

    #[test]
    fn a_line_is_kept_only_by_a_sync_that_began_after_it_was_written() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let queue = LogQueue::start(file.reopen().unwrap(), 1 << 20).unwrap();
        let durable = Arc::new(Mutex::new(String::new()));
        let disk = durable.clone();
        let keeper = LogKeeper::start(queue, move || fs::read_to_string(&file).map(|all| *disk.lock() = all));
        let (keeper, durable) = (&keeper.unwrap(), &durable);
        thread::scope(|scope| {
            for writer in 0..8 {
                scope.spawn(move || {
                    for line in (0..50).map(|number| format!("<{writer} {number}>\n")) {
                        assert!(is_kept(keeper, &line) && durable.lock().contains(&line), "{line}");
                    }
                });
            }
        });
    }

    /// Takes a line for each token that it is sent.
    struct Turnstile(mpsc::Receiver<()>);

    impl Write for Turnstile {
        fn write(&mut self, line: &[u8]) -> io::Result<usize> {
            self.0.recv().map(|()| line.len()).map_err(|_| io::ErrorKind::BrokenPipe.into())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_slow_log_holds_up_the_change_and_not_the_thread() {
        let (tokens, turnstile) = mpsc::channel();
        let queue = LogQueue::start(Turnstile(turnstile), 1 << 20).unwrap();
        let keeper = LogKeeper::start(queue, || Ok(())).unwrap();
        let mut log = || (&*keeper.queue).write_all(b"line\n").unwrap();
        // A thread that had waited for either line would have found the output stuck, and nobody would wait any more.
        let (mut kept, mut written) = (keeper.keep(&mut log), keeper.write(&mut log));
        assert_eq!(
            [kept.try_recv(), written.try_recv()],
            [Err(TryRecvError::Empty), Err(TryRecvError::Empty)]
        );
        (0..2).for_each(|_| tokens.send(()).unwrap());
        assert!(kept.blocking_recv().is_ok() && written.blocking_recv().is_ok());
    }

    #[test]
    fn a_line_that_is_dropped_unread_or_not_synced_is_not_kept() {
        let small = LogKeeper::start(LogQueue::start(io::sink(), 8).unwrap(), || Ok(())).unwrap();
        assert!(!is_kept(&small, "too long for the queue\n") && is_kept(&small, "short\n"));

        let (_, unread) = io::pipe().unwrap();
        let queue = LogQueue::start(unread.try_clone().unwrap(), 8).unwrap();
        assert!(!is_kept(&LogKeeper::start(queue, move || sync(&unread)).unwrap(), "short\n"));

        let failing = || Err(io::ErrorKind::StorageFull.into());
        assert!(!is_kept(
            &LogKeeper::start(LogQueue::start(io::sink(), 8).unwrap(), failing).unwrap(),
            "short\n"
        ));
    }

    #[test]
    fn a_line_is_not_kept_if_another_sync_took_its_error() {
        let (tokens, turnstile) = mpsc::channel();
        let queue = LogQueue::start(Turnstile(turnstile), 1 << 20).unwrap();
        let keeper = LogKeeper::start(queue.clone(), || Ok(())).unwrap();
        let kept = keeper.keep(&mut || (&*queue).write_all(b"line\n").unwrap());
        queue.syncs.run(|| Err(io::ErrorKind::StorageFull.into())).unwrap_err();
        (0..2).for_each(|_| tokens.send(()).unwrap());
        assert!(kept.blocking_recv().is_err() && is_kept(&keeper, "the next line\n"));
    }
}
