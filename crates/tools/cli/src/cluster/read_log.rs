//! Writes a gateway's record of reads into its log. All the events that are waiting share one write and one sync.

use std::{
    io::{self, Write},
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};

use parking_lot::{Condvar, Mutex};
use tidemark_gateway::audit::{READ_KEEPING_TIME, ReadEvents, ReadKeeper};
use tokio::sync::oneshot;

use super::{log_file::Format, log_queue::LogQueue};

/// A round costs about a third as much as a search. So under load rounds are this far apart at least...
const LEAST_PAUSE: Duration = Duration::from_millis(12);
/// ...and then wait for so many reads to share one...
const ENOUGH_READS: usize = 8;
/// ...but no longer than this, in all. See `journal/walls.md` for the trade between CPU and time.
const MOST_PAUSE: Duration = Duration::from_millis(50);
/// Load lasts this long after a round that served several readers. A lone reader never waits.
const BUSY_FOR: Duration = Duration::from_millis(250);
/// Well within the bound of the log's queue.
const WRITE_BYTES: usize = 1 << 20;

#[derive(Clone, Default)]
pub struct ReadLog(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    waiting: Vec<(ReadEvents, oneshot::Sender<()>)>,
    round_began: Option<Instant>,
    /// The writer sleeps until so many are waiting.
    wanted: usize,
}

impl ReadLog {
    pub fn start(
        queue: Arc<LogQueue>,
        format: Format,
        sync: impl Fn() -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let log = Self::default();
        let writer = log.clone();
        thread::Builder::new().name("log-reads".into()).spawn(move || writer.serve(&queue, format, sync))?;
        Ok(log)
    }

    fn serve(&self, mut queue: &LogQueue, format: Format, sync: impl Fn() -> io::Result<()>) {
        let (state, added) = &*self.0;
        let (mut lines, mut is_failing, mut busy_until) = (String::new(), false, Instant::now());
        loop {
            let mut state = state.lock();
            (state.round_began, state.wanted) = (None, 1);
            added.wait_while(&mut state, |state| state.waiting.is_empty());
            let (round, began) = (std::mem::take(&mut state.waiting), Instant::now());
            state.round_began = Some(began);
            drop(state);

            let losses = queue.losses();
            let time = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
            for (place, (ReadEvents { caller, subjects }, _)) in (1..).zip(&round) {
                subjects.iter().for_each(|it| format.add_read(&mut lines, &time, caller, it));
                if lines.len() >= WRITE_BYTES || place == round.len() {
                    _ = queue.write(lines.as_bytes());
                    lines.clear();
                }
            }
            queue.await_queued();
            let synced = queue.syncs.run(&sync);
            if let (Err(error), false) = (&synced, is_failing) {
                tracing::error!(%error, "this log could not be synced");
            }
            is_failing = synced.is_err();
            let is_kept = !is_failing && queue.losses() == losses;
            if round.len() > 1 {
                busy_until = began + BUSY_FOR;
            }
            round.into_iter().filter(|_| is_kept).for_each(|(_, kept)| _ = kept.send(()));
            if began < busy_until {
                self.let_reads_gather(began);
            }
        }
    }

    fn let_reads_gather(&self, last_round: Instant) {
        let (state, added) = &*self.0;
        let mut state = state.lock();
        state.wanted = ENOUGH_READS;
        added.wait_while_until(&mut state, |it| it.waiting.len() < ENOUGH_READS, last_round + MOST_PAUSE);
        drop(state);
        thread::sleep(LEAST_PAUSE.saturating_sub(last_round.elapsed()));
    }
}

impl ReadKeeper for ReadLog {
    fn keep(&self, events: ReadEvents) -> oneshot::Receiver<()> {
        let ((kept, answer), (state, added)) = (oneshot::channel(), &*self.0);
        let mut state = state.lock();
        if state.round_began.is_none_or(|began| began.elapsed() < READ_KEEPING_TIME) {
            state.waiting.push((events, kept));
            if state.waiting.len() == state.wanted {
                added.notify_one();
            }
        }
        answer
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn is_kept(log: &ReadLog, subject: &str) -> bool {
        let events = ReadEvents { caller: ("key", "ann".into()), subjects: vec![subject.into()] };
        log.keep(events).blocking_recv().is_ok()
    }

    #[test]
    fn a_read_is_kept_only_by_a_sync_that_began_after_it_was_written() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let queue = LogQueue::start(file.reopen().unwrap(), 1 << 20).unwrap();
        let durable = Arc::new(Mutex::new(String::new()));
        let disk = durable.clone();
        let sync = move || fs::read_to_string(&file).map(|all| *disk.lock() = all);
        let (log, durable) = (&ReadLog::start(queue, Format::Text, sync).unwrap(), &durable);
        thread::scope(|scope| {
            for reader in 0..8 {
                scope.spawn(move || {
                    for subject in (0..50).map(|number| format!("<{reader} {number}>")) {
                        assert!(is_kept(log, &subject) && durable.lock().contains(&subject), "{subject}");
                    }
                });
            }
        });
    }

    #[test]
    fn under_load_a_round_waits_for_enough_reads_but_not_for_ever() {
        let rounds = Arc::new(Mutex::new(Vec::new()));
        let (noted, (let_sync, may_sync)) = (rounds.clone(), std::sync::mpsc::channel());
        let sync = move || {
            noted.lock().push(Instant::now());
            may_sync.recv().map_err(io::Error::other)
        };
        let log = ReadLog::start(LogQueue::start(io::sink(), 1 << 20).unwrap(), Format::Text, sync).unwrap();
        let keep = || log.keep(ReadEvents { caller: ("key", "ann".into()), subjects: vec!["a".into()] });
        // Two reads come during the first round, and so share the second. One more comes during that.
        let (mut answers, mut shared_after) = (vec![keep()], Instant::now());
        for (round, reads) in [(1, 2), (2, 1), (3, 0)] {
            while rounds.lock().len() < round {
                thread::sleep(Duration::from_millis(1));
            }
            answers.extend((0..reads).map(|_| keep()));
            if round == 1 {
                shared_after = Instant::now();
            }
            let_sync.send(()).unwrap();
        }
        assert!(answers.into_iter().all(|answer| answer.blocking_recv().is_ok()));
        assert!(rounds.lock()[2] >= shared_after + MOST_PAUSE);
    }

    #[test]
    fn a_read_that_is_dropped_or_not_synced_is_not_kept() {
        let start = |bytes, sync: fn() -> _| {
            ReadLog::start(LogQueue::start(io::sink(), bytes).unwrap(), Format::Json, sync).unwrap()
        };
        assert!(is_kept(&start(1 << 20, || Ok(())), "a"));
        assert!(!is_kept(&start(8, || Ok(())), "a"));
        assert!(!is_kept(&start(1 << 20, || Err(io::ErrorKind::StorageFull.into())), "a"));
    }
}
