//! The one measure of age: which formats and rules a release has.
//!
//! A released level never changes. To change a message, a stored format or a rule that decides answers, add a level and give
//! it a row in [`Level::formats`]. `docs/internals/upgrades.md` says how a cluster goes from one to the next.
//!
//! Code that writes or speaks asks for the level [in force](Level::in_force). Code that reads goes by the number on what it
//! reads, up to [`Formats::READABLE`].

mod program;
mod since;

use std::{
    cell::Cell,
    fmt,
    pin::Pin,
    task::{Context, Poll},
};

pub use program::Program;
use serde::{Deserialize, Serialize};
pub use since::Since;

/// It may be one that this program does not know, so that a node can say what it has met.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(u8);

/// The number of each format and rule at one level. It is 0 where the level had none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Formats {
    /// The last level that changed any answer to a search. Cursors end with it, and older commits get a warning.
    pub answers: u8,
    /// How texts are split into words, and how those are laid out. A shard rebuilds other files from their stored text.
    pub words: u8,
    /// How dense rows are filed and searched.
    pub codebook: u8,
    /// The content of a keyword put.
    pub text: u8,
    pub batch: u8,
    pub segment: u8,
    pub manifest: u8,
    /// Raft's files.
    pub raft: u8,
    /// The sequencer's commands and snapshots.
    pub sequencer: u8,
    /// The same of the cluster's map.
    pub roster: u8,
    pub log_archive: u8,
    /// What a shard keeps to hand over after a forced recovery.
    pub parcel: u8,
    pub backup: u8,
    pub seals_file: u8,
}

impl Formats {
    /// The highest numbers that this build reads.
    pub const READABLE: Self = Level::LAST.formats();

    /// The numbers to write just now.
    pub fn in_force() -> Self {
        Level::in_force().formats()
    }
}

thread_local! {
    static IN_FORCE: Cell<Level> = const { Cell::new(Level::OLDEST) };
}

impl Level {
    /// Version 0.1.0.
    pub const L1: Self = Self(0);
    /// Version 0.2.0.
    pub const L2: Self = Self(1);
    /// Version 0.3.0.
    pub const L3: Self = Self(2);
    /// No release has it.
    pub const L4: Self = Self(3);
    /// Version 0.4.0.
    pub const L5: Self = Self(4);
    /// Version 0.5.0.
    pub const L6: Self = Self(5);
    /// Version 0.6.0. It is the last that a cluster had to stop for.
    pub const L7: Self = Self(6);
    /// Version 0.7.0.
    pub const L8: Self = Self(7);

    /// This release's.
    pub const NEWEST: Self = Self::L8;
    /// The oldest that it still speaks: that of the release before, if a cluster can come from there without a stop.
    pub const OLDEST: Self = Self::L7;
    /// Stored samples bind this level and the earlier ones.
    pub const RELEASED: Self = Self::L7;

    /// A next level that exists only for tests. It has the next number of every format, another field in heartbeats and in
    /// the sequencer's snapshots, and a rule for words of its own.
    pub const REHEARSAL: Self = Self::NEWEST.next();
    const HAS_REHEARSAL: bool = cfg!(any(debug_assertions, feature = "next-level"));
    /// The last that this build has the code for.
    pub const LAST: Self = if Self::HAS_REHEARSAL { Self::REHEARSAL } else { Self::NEWEST };

    pub const fn numbered(number: u8) -> Self {
        Self(number.saturating_sub(1))
    }

    pub const fn number(self) -> u8 {
        self.0.saturating_add(1)
    }

    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// The levels from this one to `last`.
    pub fn through(self, last: Self) -> impl DoubleEndedIterator<Item = Self> {
        (self.0..=last.0).map(Self)
    }

    /// Panics for a level past [`Self::LAST`].
    #[rustfmt::skip]
    pub const fn formats(self) -> Formats {
        let [answers, words, codebook, text, batch, segment, manifest, raft, sequencer, roster, log_archive, parcel, backup, seals_file] = self.row();
        Formats { answers, words, codebook, text, batch, segment, manifest, raft, sequencer, roster, log_archive, parcel, backup, seals_file }
    }

    #[rustfmt::skip]
    const fn row(self) -> [u8; 14] {
        match self {
            // In the order of the fields of `Formats`.
            Self::L1 =>            [1, 1, 2, 1, 1, 1, 1,  1,  1, 1, 0, 0, 1, 0],
            Self::L2 =>            [2, 3, 3, 3, 1, 1, 2,  2,  2, 2, 1, 0, 2, 1],
            Self::L3 | Self::L4 => [3, 5, 5, 5, 1, 4, 2,  5,  5, 3, 1, 1, 4, 3],
            Self::L5 =>            [5, 6, 6, 6, 3, 6, 4,  8,  8, 4, 2, 3, 6, 5],
            Self::L6 =>            [6, 6, 7, 6, 3, 8, 4,  9,  9, 5, 3, 4, 8, 7],
            Self::L7 =>            [7, 7, 7, 7, 3, 9, 5, 10, 10, 6, 3, 5, 9, 8],
            Self::L8 =>            [8, 7, 7, 7, 4, 10, 6, 11, 11, 7, 3, 6, 10, 8],
            Self::REHEARSAL if Self::HAS_REHEARSAL => each_raised(Self::NEWEST.row()),
            _ => panic!("this program does not know the level"),
        }
    }

    /// The level under which today's types read a value that has this number of a format. None does for earlier numbers than
    /// level 7's, which need readers of their own.
    pub fn of_format(format: fn(Formats) -> u8, number: u32) -> Option<Self> {
        Self::L7.through(Self::LAST).rfind(|level| u32::from(format(level.formats())) == number)
    }

    /// The level that this thread's work follows. Outside [`Self::apply`] it is the oldest, which every node can read.
    ///
    /// Neither serde nor the reader of words can be passed a level, so it goes with the thread. The few ways into such work
    /// set it: a job of the `Env`, a message, a Raft command, the store, and the planning of a search.
    #[inline]
    pub fn in_force() -> Self {
        // With one level to choose from, the compiler drops every branch on it.
        if Self::OLDEST == Self::LAST { Self::OLDEST } else { IN_FORCE.get() }
    }

    /// Does `work` with this level in force.
    #[inline]
    pub fn apply<T>(self, work: impl FnOnce() -> T) -> T {
        struct Restore(Level);
        impl Drop for Restore {
            fn drop(&mut self) {
                IN_FORCE.set(self.0);
            }
        }
        let _restore = Restore(IN_FORCE.replace(self));
        work()
    }

    /// As [`Self::apply`], for each poll of a future.
    pub fn apply_to<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        AtLevel { level: self, work }
    }

    /// Whether both index a text alike, so that one store serves both.
    pub const fn has_words_of(self, other: Self) -> bool {
        self.formats().words == other.formats().words
    }
}

pin_project_lite::pin_project! {
    /// An `async` block would hold the future twice, and a search's is large.
    struct AtLevel<F> {
        level: Level,
        #[pin]
        work: F,
    }
}

impl<F: Future> Future for AtLevel<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        this.level.apply(|| this.work.poll(context))
    }
}

const fn each_raised<const N: usize>(mut numbers: [u8; N]) -> [u8; N] {
    let mut place = 0;
    while place < N {
        numbers[place] += 1;
        place += 1;
    }
    numbers
}

/// That of a cluster which has none on record, because it was last upgraded with a stop.
impl Default for Level {
    fn default() -> Self {
        Self::L7
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.number().fmt(f)
    }
}

impl fmt::Debug for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "L{self}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_level_is_stored_as_the_released_logs_have_it() {
        assert_eq!(postcard::to_stdvec(&[Level::L1, Level::L6]).unwrap(), [0, 5]);
        assert_eq!(postcard::from_bytes::<Level>(&[41]).unwrap().number(), 42);
    }

    #[test]
    fn no_format_goes_back_and_new_words_change_answers() {
        for level in Level::L1.through(Level::LAST).filter(|&level| level < Level::LAST) {
            let next = level.next();
            assert!(level.row().iter().zip(next.row()).all(|(&before, after)| before <= after), "{next:?}");
            assert!(level.has_words_of(next) || level.formats().answers < next.formats().answers, "{next:?}");
        }
    }

    #[test]
    fn a_level_is_in_force_only_for_its_own_work() {
        let inner = Level::LAST.apply(|| [Level::OLDEST.apply(Level::in_force), Level::in_force()]);
        assert_eq!(inner, [Level::OLDEST, Level::LAST]);
        assert!(std::panic::catch_unwind(|| Level::LAST.apply(|| panic!())).is_err());
        assert_eq!(Level::in_force(), Level::OLDEST);
    }
}
