//! Passes a node's log to standard error, so that a stalled reader stops no request and a full disk loses no line.
//!
//! One thread writes. Whoever logs a line waits until it is written, so a node that is killed has logged all that it
//! did. But once the output is stuck, nobody waits: lines queue until it has caught up.
//!
//! That wait stops a thread until another has had a core, which takes milliseconds on a busy machine. A gateway logs twice for
//! each batch with deletes, on the thread that serves all its requests. So those lines are [waited for by their task](LogQueue::queue).

use std::{
    cell::Cell,
    collections::VecDeque,
    io::{self, Write},
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use super::log_syncs::Syncs;

/// About a million deletes' audit events. Further lines are dropped and counted.
pub const MAX_QUEUED_BYTES: usize = 64 << 20;
/// The output counts as stuck if a line takes longer.
const PATIENCE: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

thread_local!(static ONLY_QUEUES: Cell<bool> = const { Cell::new(false) });

pub struct LogQueue {
    state: Mutex<State>,
    queued: Condvar,
    written: Condvar,
    max_bytes: usize,
    pub syncs: Arc<Syncs>,
}

#[derive(Default)]
struct State {
    lines: VecDeque<Vec<u8>>,
    bytes: usize,
    lines_queued: u64,
    lines_written: u64,
    /// Since the last error that gave their number.
    lines_dropped: u64,
    /// All that were dropped, or that nobody will read.
    lines_lost: u64,
    is_stuck: bool,
    /// Whom to tell once so many lines are written, in that order. Bounded by the lines.
    listeners: VecDeque<(u64, oneshot::Sender<()>)>,
}

impl LogQueue {
    pub fn start(output: impl Write + Send + 'static, max_bytes: usize) -> io::Result<Arc<Self>> {
        Self::start_sharing(Arc::default(), output, max_bytes)
    }

    /// For an output that makes syncs of its own.
    pub fn start_sharing(
        syncs: Arc<Syncs>,
        output: impl Write + Send + 'static,
        max_bytes: usize,
    ) -> io::Result<Arc<Self>> {
        let (queued, written) = Default::default();
        let queue = Arc::new(Self { state: Mutex::default(), queued, written, max_bytes, syncs });
        let writer = queue.clone();
        thread::Builder::new().name("log".into()).spawn(move || writer.write_to(output))?;
        Ok(queue)
    }

    /// Gives an output that is behind some time to catch up.
    pub fn finish(&self, patience: Duration) {
        let is_behind = |state: &mut State| state.lines_written < state.lines_queued;
        self.written.wait_while_for(&mut self.state.lock(), is_behind, patience);
    }

    /// Rises whenever a line may have been lost: dropped, left unread, or written before a sync that failed.
    pub fn losses(&self) -> u64 {
        self.state.lock().lines_lost + self.syncs.failures()
    }

    /// Waits until every line that is queued now has been written, or lost.
    pub fn await_queued(&self) {
        let mut state = self.state.lock();
        let queued = state.lines_queued;
        self.written.wait_while(&mut state, |state| state.lines_written < queued);
    }

    /// Calls `log`, whose lines don't stop this thread.
    pub fn queue(&self, log: impl FnOnce()) {
        ONLY_QUEUES.set(true);
        log();
        ONLY_QUEUES.set(false);
    }

    /// Ends once every line that is queued now has been written, or at once if the output is stuck.
    pub fn when_written(&self) -> oneshot::Receiver<()> {
        let ((listener, written), mut state) = (oneshot::channel(), self.state.lock());
        let queued = state.lines_queued;
        if !state.is_stuck && state.lines_written < queued {
            state.listeners.push_back((queued, listener));
        }
        written
    }

    fn push(&self, line: &[u8]) {
        let mut state = self.state.lock();
        if state.bytes + line.len() > self.max_bytes {
            state.lines_dropped += 1;
            state.lines_lost += 1;
            return;
        }
        state.lines.push_back(line.into());
        state.bytes += line.len();
        state.lines_queued += 1;
        self.queued.notify_one();
        if ONLY_QUEUES.get() {
            return;
        }
        let number = state.lines_queued;
        let must_wait = |state: &mut State| !state.is_stuck && state.lines_written < number;
        if self.written.wait_while_for(&mut state, must_wait, PATIENCE).timed_out() {
            state.is_stuck = state.lines_written < number;
        }
    }

    fn write_to(&self, mut output: impl Write) {
        loop {
            let mut state = self.state.lock();
            self.queued.wait_while(&mut state, |state| state.lines.is_empty());
            let line = state.lines.pop_front().expect("it waited for one");
            drop(state);
            let is_written = write_in_the_end(&mut output, &line);

            let mut state = self.state.lock();
            state.bytes -= line.len();
            state.lines_written += 1;
            state.lines_lost += u64::from(!is_written);
            self.written.notify_all();
            let written = state.lines_written;
            let told = state.listeners.partition_point(|(lines, _)| *lines <= written);
            state.listeners.drain(..told).for_each(|(_, listener)| _ = listener.send(()));
            if !state.lines.is_empty() {
                continue;
            }
            let lines = std::mem::take(&mut state.lines_dropped);
            // This thread must not wait for its own warning.
            state.is_stuck = lines > 0;
            drop(state);
            if lines > 0 {
                tracing::error!(
                    lines,
                    "lines of this log were lost, as it could not be written for too long"
                );
            }
        }
    }
}

/// Tries until it works, unless nobody will ever read the output.
fn write_in_the_end(output: &mut impl Write, mut bytes: &[u8]) -> bool {
    while !bytes.is_empty() {
        match output.write(bytes) {
            Ok(written @ 1..) => bytes = &bytes[written..],
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return false,
            Ok(0) | Err(_) => thread::sleep(RETRY_PAUSE),
        }
    }
    true
}

/// The logger hands over each line in one call.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    /// A file on a disk with this much room.
    #[derive(Clone, Default)]
    struct Disk(Arc<Mutex<(Vec<u8>, usize)>>);

    impl Write for Disk {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            let (file, room) = &mut *self.0.lock();
            let fitting = bytes.len().min(*room - file.len());
            file.extend(&bytes[..fitting]);
            if fitting == 0 { Err(io::ErrorKind::StorageFull.into()) } else { Ok(fitting) }
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn lines_wait_for_room_on_a_full_disk_up_to_a_bound() {
        let disk = Disk::default();
        disk.0.lock().1 = 3;
        let queue = LogQueue::start(disk.clone(), 14).unwrap();
        ["first\n", "second\n", "third\n"].iter().for_each(|line| queue.push(line.as_bytes()));
        assert_eq!(queue.state.lock().lines_dropped, 1);

        disk.0.lock().1 = 100;
        queue.finish(Duration::from_secs(60));
        assert_eq!(disk.0.lock().0, b"first\nsecond\n");
    }

    #[test]
    fn a_stalled_reader_stops_nobody_and_misses_nothing() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = LogQueue::start(writer, MAX_QUEUED_BYTES).unwrap();
        let lines: Vec<_> = (0..2000).map(|number| format!("{number:1000}")).collect();
        lines.iter().for_each(|line| queue.push(format!("{line}\n").as_bytes()));
        assert!(BufReader::new(reader).lines().take(2000).map(Result::unwrap).eq(lines));
    }
}
