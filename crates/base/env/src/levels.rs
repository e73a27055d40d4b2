//! What a process knows of its cluster's level.
//!
//! The level rises only once every node can read the new one, and each still reads the one before. So a node that learns
//! of it late does no harm, and none has to wait for another.

use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

use parking_lot::Mutex;
use tidemark_core::{Level, Program};
use tokio::sync::watch;

use crate::Env;

/// Set in [`Levels::spoken`] beside the level's number.
const IS_KNOWN: u8 = 0x80;

pub(crate) struct Levels {
    program: Mutex<Program>,
    /// The highest that the cluster is known to have reached. It may be past the program's.
    known: watch::Sender<Option<Level>>,
    /// Every message and job reads it.
    spoken: AtomicU8,
}

impl Levels {
    pub fn new(program: Program) -> Self {
        Self {
            program: Mutex::new(program),
            known: watch::Sender::new(None),
            spoken: program.oldest.number().into(),
        }
    }
}

/// The level of a message, as its first byte gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spoken {
    pub level: Level,
    /// The cluster has reached it. Otherwise the sender has yet to learn the cluster's.
    pub is_known: bool,
}

impl Spoken {
    pub fn from_byte(byte: u8) -> Self {
        Self { level: Level::numbered(byte & !IS_KNOWN), is_known: byte & IS_KNOWN != 0 }
    }

    pub fn to_byte(self) -> u8 {
        self.level.number() | if self.is_known { IS_KNOWN } else { 0 }
    }
}

impl Env {
    pub fn program(&self) -> Program {
        *self.0.levels.program.lock()
    }

    /// For tests: makes this a process of another program. Call it before anything runs.
    pub fn running(self, program: Program) -> Self {
        *self.0.levels.program.lock() = program;
        self.0.levels.spoken.store(program.oldest.number(), SeqCst);
        self
    }

    /// The level to speak and write. It is in force in every job.
    pub fn level(&self) -> Level {
        self.spoken().level
    }

    pub fn spoken(&self) -> Spoken {
        Spoken::from_byte(self.0.levels.spoken.load(SeqCst))
    }

    /// Keeps the cluster's level in force for work that is no job, also if it rises meanwhile.
    pub async fn at_level<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = Box::pin(work);
        std::future::poll_fn(|context| self.level().apply(|| work.as_mut().poll(context))).await
    }

    /// Notes that this node's own cluster has reached a level.
    pub fn learn_level(&self, level: Level) {
        let (levels, program) = (&self.0.levels, self.program());
        levels.known.send_if_modified(|known| {
            let is_news = level >= program.oldest && Some(level) > *known;
            if is_news {
                *known = Some(level);
                levels
                    .spoken
                    .store(Spoken { level: level.min(program.newest), is_known: true }.to_byte(), SeqCst);
            }
            is_news
        });
    }

    /// Speaks a peer's level until the node knows its own cluster's. The peer may belong to another.
    pub fn guess_level(&self, level: Level) {
        let guess = |spoken| (!Spoken::from_byte(spoken).is_known).then_some(level.number());
        if self.program().speaks(level) {
            let _ = self.0.levels.spoken.fetch_update(SeqCst, SeqCst, guess);
        }
    }

    /// Returns the cluster's level, once that is known to be past this one.
    pub async fn until_level_passes(&self, level: Level) -> Level {
        let mut known = self.0.levels.known.subscribe();
        let passed = *known.wait_for(|known| *known > Some(level)).await.expect("the sender is this one's");
        passed.expect("it was just compared")
    }
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use super::*;
    use crate::{Lane, Testbed};

    #[tokio::test(start_paused = true)]
    async fn a_guess_gives_way_to_knowledge_which_only_rises_and_reaches_jobs() {
        let (old, new) = (Level::NEWEST, Level::REHEARSAL);
        let env = Testbed::new(1).env("a:1").running(Program::REHEARSAL);
        env.guess_level(new);
        assert_eq!(env.spoken(), Spoken { level: new, is_known: false });
        env.learn_level(old);
        env.guess_level(new);
        assert_eq!(env.run(Lane::Raft, Level::in_force).await, old);
        env.learn_level(new);
        env.learn_level(old);
        assert_eq!(env.spoken(), Spoken { level: new, is_known: true });
        assert_eq!(env.run(Lane::Raft, Level::in_force).await, new);

        env.learn_level(new.next());
        assert_eq!((env.level(), env.until_level_passes(new).await), (new, new.next()));
    }
}
