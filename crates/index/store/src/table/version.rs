//! A put that won in one index, and when that index got each revision before it.
//!
//! A document is missing since its first unsealed revision reached another index. A seal may come at any later time and
//! cut the revisions anywhere, so a version carries the *arrivals* of its whole unbroken run.
//!
//! Two neighbouring arrivals can be joined into one, with the higher revision and the earlier time. That can only make a
//! document seem to have been missing for longer. It is done where no view can tell, which for most documents leaves
//! only the first arrival and the version's own; and otherwise only to keep within [`MOST_ARRIVALS`].

use smallvec::SmallVec;
use tidemark_core::{Commit, CommitStamp, PutStamp, PutVersion, Revision, Timestamp};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::packed::{PackedCommit, PackedRevision, PackedTime};

/// The latest arrivals keep their own times, so a seal among them is dated exactly.
const EXACT_ARRIVALS: usize = if cfg!(test) { 1 } else { 32 };

/// Only this many of the oldest can be joined ones. That holds in files of every version, though the earlier ones had no
/// [`EXACT_ARRIVALS`] after them.
const JOINED_ARRIVALS: usize = if cfg!(test) { 2 } else { 32 };

/// Each takes a few bytes in every later version. Unit tests get to the limit in histories that are short enough to try
/// every view of.
const MOST_ARRIVALS: usize = JOINED_ARRIVALS + EXACT_ARRIVALS;

/// Set in the first revision of an edited version if no view can tell that any of its arrivals were joined. Before version 4
/// it is clear, which claims nothing.
const EXACT: u64 = 1 << 55;

/// The index got the revisions above the previous arrival's, up to this one, from this time on.
#[derive(Clone, Copy)]
struct Arrival {
    revision: Revision,
    time: Timestamp,
}

/// The part of a version that has a fixed size. Segment files store it as it is.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct FixedVersion {
    revision: PackedRevision,
    born: PackedCommit,
    /// When the index first got this revision.
    time: PackedTime,
    /// The first arrival since which the index has held the document without a break, with [`EXACT`].
    first_revision: PackedRevision,
    first_time: PackedTime,
}

#[derive(Clone, Debug, Default)]
pub struct Version {
    pub fixed: FixedVersion,
    /// Orders it among the puts of its revision.
    pub stamp: PutStamp,
    /// The arrivals after the first and before its own. In postcard, each one's revision and time less those of the last.
    pub between: Box<[u8]>,
}

/// What is known of a document's deletes and of the other indexes, when one index gets a new revision.
pub struct Cuts {
    /// That index has deleted the revisions up to this.
    pub deleted: Revision,
    /// No readable view lacks the document in some index without sealing the revisions up to this.
    pub settled: Revision,
    /// The highest that any index has deleted.
    pub sealed: Revision,
}

impl Version {
    /// The put that begins a run.
    pub(super) fn first(commit: &CommitStamp, put: PutVersion) -> Self {
        let revision = put.revision.into();
        let born = commit.commit.into();
        let time = commit.time.into();
        let fixed = FixedVersion { revision, born, time, first_revision: revision, first_time: time };
        Self { fixed, stamp: put.stamp, between: Box::default() }
    }

    /// From a file of version 1, which has no arrivals between. Any revision below its own may have come with the first.
    pub fn with_unknown_between(mut fixed: FixedVersion) -> Self {
        if fixed.first_revision != fixed.revision {
            fixed.first_revision = Revision(fixed.revision.get().0.saturating_sub(1)).into();
        }
        Self { fixed, ..Self::default() }
    }

    /// The same revision, put again.
    pub(super) fn repeated(&self, born: Commit, stamp: PutStamp) -> Self {
        Self { fixed: FixedVersion { born: born.into(), ..self.fixed }, stamp, between: self.between.clone() }
    }

    /// The put of a higher revision that replaces this one, which must not be deleted.
    pub(super) fn edited(&self, commit: &CommitStamp, put: PutVersion, cuts: &Cuts) -> Self {
        let mut past: SmallVec<[Arrival; MOST_ARRIVALS + 2]> =
            self.arrivals().filter(|arrival| arrival.revision > cuts.deleted).collect();
        while past.get(1).is_some_and(|second| second.revision <= cuts.settled) {
            past[0].revision = past.remove(1).revision;
        }
        let is_exact = self.is_exact_above(cuts.deleted.max(cuts.settled)) && past.len() <= MOST_ARRIVALS;
        if past.len() > MOST_ARRIVALS {
            let place = least_missed(&past[..past.len() - EXACT_ARRIVALS], commit.time, cuts.sealed);
            past[place].revision = past.remove(place + 1).revision;
        }

        let mut between = Vec::new();
        for (last, next) in past.iter().zip(&past[1..]) {
            let step = (next.revision.0 - last.revision.0, next.time.0 - last.time.0);
            between = postcard::to_extend(&step, between).expect("writing to memory cannot fail");
        }
        let (first_revision, first_time) = (marked(past[0].revision, is_exact), past[0].time.into());
        let fixed = FixedVersion { first_revision, first_time, ..Self::first(commit, put).fixed };
        Self { fixed, stamp: put.stamp, between: between.into() }
    }

    pub fn revision(&self) -> Revision {
        self.fixed.revision.get()
    }

    pub fn put_version(&self) -> PutVersion {
        PutVersion { revision: self.revision(), stamp: self.stamp }
    }

    pub fn born(&self) -> Commit {
        self.fixed.born.get()
    }

    fn first_revision(&self) -> Revision {
        Revision(self.fixed.first_revision.get().0 & !EXACT)
    }

    fn is_exact(&self) -> bool {
        self.fixed.first_revision.get().0 & EXACT != 0 || self.first_revision() == self.revision()
    }

    /// Whether no arrival above `revision` can be a joined one. Its own never is.
    fn is_exact_above(&self, revision: Revision) -> bool {
        let past = self.arrivals().filter(|arrival| arrival.revision < self.revision());
        self.is_exact() || past.take(JOINED_ARRIVALS).all(|arrival| arrival.revision <= revision)
    }

    /// The revision and time, and then those of the first arrival. Its revision is negated unless it is [`EXACT`].
    pub(super) fn numbers(&self) -> [i64; 4] {
        let FixedVersion { revision, time, first_time, .. } = self.fixed;
        let sign = if self.is_exact() { 1 } else { -1 };
        [revision.get().0 as i64, time.get().0, sign * self.first_revision().0 as i64, first_time.get().0]
    }

    /// It has nothing between, and no stamp.
    pub(super) fn from_numbers(born: Commit, [revision, time, first_revision, first_time]: [i64; 4]) -> Self {
        let first = Revision(first_revision.unsigned_abs());
        let is_edited = first.0 != revision as u64;
        let fixed = FixedVersion {
            revision: Revision(revision as u64).into(),
            born: born.into(),
            time: Timestamp(time).into(),
            first_revision: marked(first, is_edited && first_revision > 0),
            first_time: Timestamp(first_time).into(),
        };
        Self { fixed, ..Self::default() }
    }

    /// Oldest first, ending with its own.
    fn arrivals(&self) -> impl Iterator<Item = Arrival> {
        let (FixedVersion { time, first_time, .. }, revision) = (self.fixed, self.revision());
        let (first, mut rest) =
            (Arrival { revision: self.first_revision(), time: first_time.get() }, &*self.between);
        let past = std::iter::successors((first.revision != revision).then_some(first), move |last| {
            let (revisions, millis): (u64, i64);
            ((revisions, millis), rest) = postcard::take_from_bytes(rest).ok()?;
            Some(Arrival {
                revision: Revision(last.revision.0 + revisions),
                time: Timestamp(last.time.0 + millis),
            })
        });
        past.chain([Arrival { revision, time: time.get() }])
    }

    /// Since when the index has had the document, if revisions up to `sealed` don't count.
    pub fn since(&self, sealed: Revision) -> Timestamp {
        if self.first_revision() > sealed {
            return self.fixed.first_time.get();
        }
        let unsealed = self.arrivals().find(|arrival| arrival.revision > sealed);
        unsealed.map_or(self.fixed.time.get(), |arrival| arrival.time)
    }

    /// As [`Self::since`], but never too early. If the seal may cut into joined arrivals, it is the time of the next.
    pub fn since_at_the_latest(&self, sealed: Revision) -> Timestamp {
        if self.is_exact_above(sealed)
            || sealed == Revision(0)
            || self.arrivals().any(|arrival| arrival.revision == sealed)
        {
            return self.since(sealed);
        }
        let next = self.arrivals().filter(|arrival| arrival.revision > sealed).nth(1);
        next.map_or(self.fixed.time.get(), |arrival| arrival.time)
    }
}

fn marked(first: Revision, is_exact: bool) -> PackedRevision {
    Revision(first.0 | if is_exact { EXACT } else { 0 }).into()
}

/// The arrival that is best joined with the next: the one for which that adds the smallest share to an age. The present seal
/// is where views cut, so the arrivals on either side of it stay apart.
fn least_missed(past: &[Arrival], now: Timestamp, sealed: Revision) -> usize {
    let added_share = |place: usize| {
        let (earlier, later) = (past[place], past[place + 1]);
        (later.time.0 - earlier.time.0) as f64 / (now.0 - later.time.0 + 1) as f64
    };
    let is_at_seal = |place: usize| (past[place].revision..past[place + 1].revision).contains(&sealed);
    let places = (0..past.len() - 1).filter(|&place| !is_at_seal(place));
    places.min_by(|&a, &b| added_share(a).total_cmp(&added_share(b))).expect("there are several pairs")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_from_an_old_file_is_dated_between_its_first_time_and_its_own() {
        let old = Version::with_unknown_between(Version::from_numbers(Commit(9), [7, 700, -2, 200]).fixed);
        assert_eq!(
            [0, 2, 5, 6].map(|sealed| old.since_at_the_latest(Revision(sealed)).0),
            [200, 700, 700, 700]
        );
        assert_eq!([1, 2, 5, 6].map(|sealed| old.since(Revision(sealed)).0), [200, 200, 200, 700]);
    }

    /// Revisions are even, so that a seal can fall between two. Each comes at the time of its number.
    #[test]
    fn the_latest_time_is_never_too_early_wherever_and_whenever_a_run_is_cut() {
        let new = Version::from_numbers(Commit(2), [2, 2, 2, 2]);
        let of_version_1 =
            Version::with_unknown_between(Version::from_numbers(Commit(6), [6, 6, -2, 2]).fixed);
        // Revisions 4 to 8 are joined, just before its own.
        let between = postcard::to_extend(&(6_u64, 2_i64), Vec::new()).unwrap().into();
        let of_version_2 = Version { between, ..Version::from_numbers(Commit(10), [10, 10, -2, 2]) };
        let starts = [new, of_version_1, of_version_2];
        for (mut version, cut, cut_at, is_delete) in itertools::iproduct!(starts, 0..20, 4..24, [false, true])
        {
            for revision in (version.revision().0 + 2..26).step_by(2) {
                let is_cut = revision > cut_at && cut < version.revision().0;
                let sealed = Revision(if is_cut { cut } else { 0 });
                let (deleted, settled) =
                    if is_delete { (sealed, Revision(0)) } else { (Revision(0), sealed) };
                let (commit, time) = (Commit(revision), Timestamp(revision as i64));
                let stamp = CommitStamp { commit, time, ..CommitStamp::default() };
                let put = PutVersion { revision: Revision(revision), stamp: PutStamp::ZERO };
                version = version.edited(&stamp, put, &Cuts { deleted, settled, sealed });
                for sealed in sealed.0..revision {
                    let came = (sealed / 2 * 2 + 2) as i64;
                    assert!(
                        version.since_at_the_latest(Revision(sealed)).0 >= came,
                        "{sealed} in {version:?}"
                    );
                }
            }
        }
    }
}
