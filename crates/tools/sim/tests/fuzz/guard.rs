//! Notices a panic, a hang or a large allocation, and names the input that caused it.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ops::Range,
    sync::{Once, mpsc},
    time::Duration,
};

/// Far longer than any input needs, also on a busy machine.
const HANG: Duration = Duration::from_secs(120);

thread_local! {
    static LARGEST_ALLOCATION: Cell<usize> = const { Cell::new(0) };
    /// tokio catches a task's panic, so they are counted as they happen.
    static PANICS: Cell<u64> = const { Cell::new(0) };
}

struct Watched;

// SAFETY: every call goes on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Watched {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST_ALLOCATION.set(LARGEST_ALLOCATION.get().max(layout.size()));
        // SAFETY: the caller's promises are those that the system's allocator needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Watched = Watched;

/// The numbers of the inputs to try.
pub fn cases(each_round: u64) -> Range<u64> {
    0..each_round * std::env::var("TIDEMARK_FUZZ_ROUNDS").map_or(1, |rounds| rounds.parse().unwrap())
}

pub struct Guard {
    most_bytes: usize,
    started: mpsc::Sender<u64>,
}

impl Guard {
    /// No single allocation may be over `most_bytes`.
    pub fn new(most_bytes: usize) -> Self {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let report = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |panic| {
                PANICS.set(PANICS.get() + 1);
                report(panic);
            }));
        });
        tidemark_sim::leave_panics_to_caller();
        let (started, starts) = mpsc::channel();
        let test = std::thread::current().name().unwrap_or_default().to_owned();
        std::thread::spawn(move || {
            let mut running = None;
            loop {
                match starts.recv_timeout(HANG) {
                    Ok(case) => running = Some(case),
                    Err(mpsc::RecvTimeoutError::Disconnected) => return,
                    Err(mpsc::RecvTimeoutError::Timeout) => {
                        eprintln!("{test}: input {running:?} hangs");
                        std::process::exit(1);
                    }
                }
            }
        });
        Self { most_bytes, started }
    }

    /// Watches this thread until the result is dropped.
    pub fn watch<'a>(&self, case: u64, input: &'a [u8]) -> Case<'a> {
        self.started.send(case).unwrap();
        LARGEST_ALLOCATION.set(0);
        Case { case, input, most_bytes: self.most_bytes }
    }
}

pub struct Case<'a> {
    case: u64,
    input: &'a [u8],
    most_bytes: usize,
}

impl Drop for Case<'_> {
    fn drop(&mut self) {
        let (largest, panics) = (LARGEST_ALLOCATION.get(), PANICS.get());
        if panics > 0 || largest > self.most_bytes {
            let shown = self.input[..self.input.len().min(2000)].escape_ascii();
            eprintln!(
                "input {} caused {panics} panics and an allocation of {largest} bytes: {shown}",
                self.case
            );
            assert!(std::thread::panicking(), "an input was not handled");
        }
    }
}
