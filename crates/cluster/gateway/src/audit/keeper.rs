//! Makes sure of the events that come before an act, and numbers them, so that a reader can tell when some are missing.

use std::{
    fmt,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time::timeout};

/// An act is refused if its events take longer to become safe. A busy disk may need seconds for a sync.
pub const KEEPING_TIME: Duration = Duration::from_secs(10);

/// An outcome that takes longer to be written is answered all the same.
const WRITING_TIME: Duration = Duration::from_millis(250);

/// The place where the process's log ends up.
pub trait Keeper: Send + Sync {
    /// Calls `log`, and answers once the lines that it logged are safe. It hangs up if any may be lost, and does so without
    /// calling `log` if earlier lines have waited for [`KEEPING_TIME`].
    fn keep(&self, log: &mut dyn FnMut()) -> oneshot::Receiver<()>;

    /// Calls `log`, and answers or hangs up once its lines would outlast the process. Neither method blocks the thread.
    fn write(&self, log: &mut dyn FnMut()) -> oneshot::Receiver<()>;
}

/// A process has one, as it has one logger. A simulation has neither.
static KEEPER: OnceLock<Box<dyn Keeper>> = OnceLock::new();
static LAST_EVENT: Mutex<EventNumber> = Mutex::new(EventNumber { run: 0, number: 0 });
static LAST_KEPT: AtomicU64 = AtomicU64::new(0);

/// Changed and read only while [`LAST_EVENT`] is locked.
static HAS_STOPPED: AtomicBool = AtomicBool::new(false);

pub const STOP: &str = "about to stop";

/// Writes the run's last numbered event. Every later act is refused, so a log that has this event has all of them.
pub fn stop() {
    let mut event = LAST_EVENT.lock();
    HAS_STOPPED.store(true, Relaxed);
    event.number += 1;
    tracing::info!(target: "audit", %event, subject = %"this gateway", "{STOP}");
}

/// The last event that is surely in the process's log, if that has a keeper.
pub(super) fn last_kept() -> Option<EventNumber> {
    KEEPER.get().map(|_| EventNumber { number: LAST_KEPT.load(Relaxed), ..*LAST_EVENT.lock() })
}

/// Waits until the lines logged so far are safe, or for [`KEEPING_TIME`] at most.
pub(super) async fn await_logged() {
    if let Some(keeper) = KEEPER.get() {
        _ = timeout(KEEPING_TIME, keeper.keep(&mut || {})).await;
    }
}

/// Calls `log`, and lets other tasks run while its lines are written.
pub(super) async fn write(log: impl FnOnce()) {
    let Some(keeper) = KEEPER.get() else { return log() };
    let mut log = Some(log);
    let written = keeper.write(&mut || log.take().into_iter().for_each(|log| log()));
    _ = timeout(WRITING_TIME, written).await;
}

/// `run` must be random.
pub fn keep_with(keeper: impl Keeper + 'static, run: u64) {
    LAST_EVENT.lock().run = run;
    KEEPER.get_or_init(|| Box::new(keeper));
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventNumber {
    /// Names one start of one gateway.
    pub run: u64,
    pub number: u64,
}

impl EventNumber {
    pub fn parse(text: &str) -> Option<Self> {
        let (run, number) = text.split_once('-')?;
        Some(Self { run: u64::from_str_radix(run, 16).ok()?, number: number.parse().ok()? })
    }
}

impl fmt::Display for EventNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{}", self.run, self.number)
    }
}

pub(super) struct Announcement {
    pub is_written: bool,
    last_number: u64,
    kept: Option<oneshot::Receiver<()>>,
}

impl Announcement {
    pub fn of(events: &[(&'static str, String)]) -> Self {
        let (mut is_written, mut last_number) = (false, 0);
        let mut log = || {
            for (action, subject) in events {
                // Events are written in the order of their numbers, so a kill leaves no gap.
                let mut event = LAST_EVENT.lock();
                if HAS_STOPPED.load(Relaxed) {
                    return;
                }
                event.number += 1;
                last_number = event.number;
                tracing::info!(target: "audit", %event, %subject, "{}{action}", super::ABOUT_TO);
            }
            is_written = true;
        };
        let kept = KEEPER.get().filter(|_| !events.is_empty()).map(|keeper| keeper.keep(&mut log));
        if kept.is_none() {
            log();
        }
        Self { is_written, last_number, kept }
    }

    pub async fn is_kept(&mut self) -> bool {
        let Some(kept) = self.kept.take() else { return true };
        let is_kept = self.is_written && timeout(KEEPING_TIME, kept).await == Ok(Ok(()));
        if is_kept {
            LAST_KEPT.fetch_max(self.last_number, Relaxed);
        }
        is_kept
    }
}
