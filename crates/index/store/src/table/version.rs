//! A put that won in one index, and when that index got each revision before it.
//!
//! A document is missing since its first unsealed revision reached another index. A seal may come at any later time and
//! cut the revisions anywhere, so a version carries the *arrivals* of its whole unbroken run.
//!
//! Two neighbouring arrivals can be joined into one, with the higher revision, the earlier time and the later time as a
//! bound. That can only make a document seem to have been missing for longer. It is done where no view can tell, which for
//! most documents leaves only the first arrival and the version's own; and otherwise only to keep within
//! [`MOST_ARRIVALS`]. Arrivals on either side of a waiver's time are kept apart, so the run always shows the highest
//! revision that the waiver covers.

mod between;

use between::Between;
use smallvec::SmallVec;
use tidemark_core::{Commit, CommitStamp, PutStamp, PutVersion, Revision, Timestamp};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::{
    packed::{PackedCommit, PackedRevision, PackedTime},
    varints::{MAX_NUMBER_BYTES, Packer},
};

/// The latest arrivals keep their own times, so a seal among them is dated exactly.
const EXACT_ARRIVALS: usize = if cfg!(test) { 1 } else { 32 };

/// Only this many of the oldest can be joined ones. That holds in files of every version.
const JOINED_ARRIVALS: usize = if cfg!(test) { 2 } else { 32 };

/// Each takes a few bytes in every later version. Unit tests get to the limit in histories that are short enough to try
/// every view of.
const MOST_ARRIVALS: usize = JOINED_ARRIVALS + EXACT_ARRIVALS;

/// The most that an arrival and its bound take.
const ARRIVAL_BYTES: usize = 3 * MAX_NUMBER_BYTES + 1;

/// Set in the first revision of an edited version whose joined arrivals all have their bounds. Earlier releases kept no
/// bounds, and set it only if no view could tell that any arrivals were joined.
const HAS_BOUNDS: u64 = 1 << 55;

/// The index got the revisions above the previous arrival's, up to this one, from `time` to `last_time`.
#[derive(Clone, Copy)]
struct Arrival {
    revision: Revision,
    time: Timestamp,
    last_time: Timestamp,
}

impl Arrival {
    fn new(revision: Revision, time: Timestamp) -> Self {
        Self { revision, time, last_time: time }
    }
}

type Arrivals = SmallVec<[Arrival; 8]>;

/// The part of a version that has a fixed size. Earlier segment files store it as it is.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct FixedVersion {
    revision: PackedRevision,
    born: PackedCommit,
    /// When the index first got this revision.
    time: PackedTime,
    /// The first arrival since which the index has held the document without a break, with [`HAS_BOUNDS`].
    first_revision: PackedRevision,
    first_time: PackedTime,
}

impl FixedVersion {
    /// Its fields, in order.
    #[inline]
    pub fn to_numbers(self) -> [u64; 5] {
        let Self { revision, born, time, first_revision, first_time } = self;
        [
            revision.get().0,
            born.get().0,
            time.get().0 as u64,
            first_revision.get().0,
            first_time.get().0 as u64,
        ]
    }

    /// Gives nothing if a number is out of range.
    #[inline]
    pub fn from_numbers([revision, born, time, first_revision, first_time]: [u64; 5]) -> Option<Self> {
        Some(Self {
            revision: PackedRevision::checked(revision)?,
            born: PackedCommit::checked(born)?,
            time: PackedTime::checked(time)?,
            first_revision: PackedRevision::checked(first_revision)?,
            first_time: PackedTime::checked(first_time)?,
        })
    }
}

#[derive(Clone, Debug, Default)]
pub struct Version {
    pub fixed: FixedVersion,
    /// Orders it among the puts of its revision.
    pub stamp: PutStamp,
    pub between: Between,
}

/// What is known of a document's deletes and of the other indexes, when one index gets a new revision.
pub struct Cuts<'a> {
    /// That index has deleted the revisions up to this.
    pub deleted: Revision,
    /// No readable view lacks the document in some index without sealing the revisions up to this.
    pub settled: Revision,
    /// The highest that any index has deleted.
    pub sealed: Revision,
    /// The times through which the latest waivers go.
    pub waivers: &'a [Timestamp],
}

impl Version {
    /// The put that begins a run.
    pub(super) fn first(commit: &CommitStamp, put: PutVersion) -> Self {
        let revision = put.revision.into();
        let born = commit.commit.into();
        let time = commit.time.into();
        let fixed = FixedVersion { revision, born, time, first_revision: revision, first_time: time };
        Self { fixed, stamp: put.stamp, between: Between::default() }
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
    pub(super) fn edited(&self, commit: &CommitStamp, put: PutVersion, cuts: &Cuts<'_>) -> Self {
        let mut past = self.arrivals();
        past.retain(|arrival| arrival.revision > cuts.deleted);
        let settled = past[1..].iter().take_while(|later| later.revision <= cuts.settled).count();
        past[0].revision = past[settled].revision;
        past.drain(1..=settled);
        if past[0].revision <= cuts.settled {
            past[0].last_time = past[0].time;
        }
        if past.len() > MOST_ARRIVALS {
            let place = least_missed(&past[..past.len() - EXACT_ARRIVALS], commit.time, cuts);
            past[place] = Arrival { time: past[place].time, ..past.remove(place + 1) };
        }

        let mut buffer = SmallVec::<[u8; 8 * ARRIVAL_BYTES]>::from_elem(0, past.len() * ARRIVAL_BYTES);
        let mut between = Packer { buffer: &mut buffer, length: 0 };
        let mut write = |(revisions, millis): (u64, i64)| {
            between.write_unsigned(revisions);
            between.write([millis]);
        };
        for (place, arrival) in past.iter().enumerate() {
            if arrival.last_time > arrival.time {
                write((0, arrival.last_time.0 - arrival.time.0));
            }
            if let Some(next) = past.get(place + 1) {
                write((next.revision.0 - arrival.revision.0, next.time.0 - arrival.time.0));
            }
        }
        let first_revision = marked(past[0].revision, true);
        let first_time = past[0].time.into();
        // A put that is handed over may be dated before the one that it replaces.
        let time = commit.time.max(self.fixed.time.get()).into();
        let fixed = FixedVersion { time, first_revision, first_time, ..Self::first(commit, put).fixed };
        let (first, last) = (past[0], past[past.len() - 1]);
        let sum = (last.revision.0 - first.revision.0, last.time.0 - first.time.0);
        Self { fixed, stamp: put.stamp, between: Between::with_sum(&between.buffer[..between.length], sum) }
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
        Revision(self.fixed.first_revision.get().0 & !HAS_BOUNDS)
    }

    fn has_bounds(&self) -> bool {
        self.fixed.first_revision.get().0 & HAS_BOUNDS != 0 || self.first_revision() == self.revision()
    }

    /// The revision and time, and then those of the first arrival. Its revision is negated unless it has [`HAS_BOUNDS`].
    pub(super) fn numbers(&self) -> [i64; 4] {
        let FixedVersion { revision, time, first_time, .. } = self.fixed;
        let sign = if self.has_bounds() { 1 } else { -1 };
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
    fn arrivals(&self) -> Arrivals {
        // A step takes two bytes at least.
        let mut all = Arrivals::with_capacity(self.between.len() / 2 + 2);
        if self.first_revision() != self.revision() {
            all.push(Arrival::new(self.first_revision(), self.fixed.first_time.get()));
        }
        for (revisions, millis) in self.between.steps() {
            let Some(last) = all.last_mut() else { break };
            let next = Arrival::new(Revision(last.revision.0 + revisions), Timestamp(last.time.0 + millis));
            if revisions == 0 { last.last_time = next.time } else { all.push(next) }
        }
        all.push(Arrival::new(self.revision(), self.fixed.time.get()));
        if !self.has_bounds() {
            // Any of the oldest may have been joined, and only the next arrival bounds it.
            for place in 0..JOINED_ARRIVALS.min(all.len() - 1) {
                all[place].last_time = all[place + 1].time;
            }
        }
        all
    }

    /// When each revision came, or each run of joined ones began to. Oldest first.
    #[inline]
    pub fn dates(&self) -> impl Iterator<Item = (Revision, Timestamp)> {
        let own = (self.revision(), self.fixed.time.get());
        let first = (self.first_revision(), self.fixed.first_time.get());
        let (mut steps, mut next) = (self.between.steps(), Some(if first.0 == own.0 { own } else { first }));
        std::iter::from_fn(move || {
            let (revision, time) = next?;
            next = (revision != own.0).then(|| {
                let step = steps.find(|step| step.0 > 0);
                step.map_or(own, |(more, later)| (Revision(revision.0 + more), Timestamp(time.0 + later)))
            });
            Some((revision, time))
        })
    }

    /// For each of its [dates](Self::dates) that `older` lacks: the revision of the one before if there is one, and its own.
    pub fn dates_not_in(&self, older: Option<&Self>, mut visit: impl FnMut(Option<Revision>, Revision)) {
        let (mut old, mut below) = (older.map(Self::dates), None);
        let mut next_old = old.as_mut().and_then(Iterator::next);
        for date in self.dates() {
            while next_old.is_some_and(|it| it.0 < date.0) {
                next_old = old.as_mut().and_then(Iterator::next);
            }
            if next_old != Some(date) {
                visit(below, date.0);
            }
            below = Some(date.0);
        }
    }

    /// Since when the index has had the document, if revisions up to `sealed` don't count.
    pub fn since(&self, sealed: Revision) -> Timestamp {
        if self.first_revision() > sealed {
            return self.fixed.first_time.get();
        }
        let mut since = self.fixed.time.get();
        if sealed.0 + 1 >= self.revision().0 {
            return since;
        }
        let (revisions, millis) = self.between.sum();
        let (mut revision, mut time) =
            (self.first_revision().0 + revisions, self.fixed.first_time.get().0 + millis);
        let mut steps = self.between.steps().rev().filter(|step| step.0 > 0);
        while revision > sealed.0
            && let Some((revisions, millis)) = steps.next()
        {
            since = Timestamp(time);
            (revision, time) = (revision - revisions, time - millis);
        }
        since
    }

    /// As [`Self::since`], but never too early. If the seal cuts into joined arrivals, it is the time of the last of them.
    pub fn since_at_the_latest(&self, sealed: Revision) -> Timestamp {
        let mut below = Revision(0);
        for arrival in self.arrivals() {
            if arrival.revision > sealed {
                return if below == sealed { arrival.time } else { arrival.last_time };
            }
            below = arrival.revision;
        }
        self.fixed.time.get()
    }
}

fn marked(first: Revision, has_bounds: bool) -> PackedRevision {
    Revision(first.0 | if has_bounds { HAS_BOUNDS } else { 0 }).into()
}

/// The arrival that is best joined with the next: the one for which that adds the smallest share to an age. Arrivals on
/// either side of a waiver stay apart. So does the first that the present seal leaves, since views go by its time.
fn least_missed(past: &[Arrival], now: Timestamp, cuts: &Cuts<'_>) -> usize {
    let added_share = |place: usize| {
        let later = past[place + 1].time.0;
        (later - past[place].time.0) as f64 / (now.0 - later + 1) as f64
    };
    let first_unsealed = past.partition_point(|arrival| arrival.revision <= cuts.sealed);
    let harm = |place: usize| {
        let spans_waiver =
            cuts.waivers.iter().any(|time| (past[place].time..past[place + 1].last_time).contains(time));
        (spans_waiver, cuts.sealed > Revision(0) && (place..=place + 1).contains(&first_unsealed))
    };
    // No share is negative, so their bits are in their order.
    let cost = |&place: &usize| (harm(place), added_share(place).max(0.0).to_bits());
    (0..past.len() - 1).min_by_key(cost).expect("there are several pairs")
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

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

    #[test]
    fn dates_are_the_same_from_either_end_and_when_read_back() {
        let random = &mut StdRng::seed_from_u64(1);
        for _ in 0..300 {
            let mut version = Version::from_numbers(Commit(1), [1, 1, 1, 1]);
            let step = 1 << random.random_range(1..30);
            for commit in (2..12).map(Commit) {
                let revision = Revision(version.revision().0 + random.random_range(1..step));
                let time = version.fixed.time.get().plus_millis(random.random_range(0..step));
                let settled =
                    Revision(random.random_range(0..revision.0) * u64::from(random.random_bool(0.1)));
                let cuts = Cuts { deleted: Revision(0), settled, sealed: Revision(0), waivers: &[] };
                let stamp = CommitStamp { commit, time, ..CommitStamp::default() };
                let edited = version.edited(&stamp, PutVersion { revision, stamp: PutStamp::ZERO }, &cuts);
                let older = std::mem::replace(&mut version, edited);

                let dates = Vec::from_iter(version.arrivals().iter().map(|it| (it.revision, it.time)));
                assert_eq!(Vec::from_iter(version.dates()), dates);
                let read_back = Version { between: version.between[..].into(), ..version.clone() };
                for sealed in dates.iter().flat_map(|it| [it.0.0 - 1, it.0.0]).map(Revision) {
                    let since = dates.iter().find(|it| it.0 > sealed).map_or(time, |it| it.1);
                    assert_eq!([version.since(sealed), read_back.since(sealed)], [since; 2]);
                }
                let mut new = Vec::new();
                version.dates_not_in(Some(&older), |_, revision| new.push(revision));
                let is_new = |date: &&_| !older.dates().any(|old| old == **date);
                assert_eq!(new, Vec::from_iter(dates.iter().filter(is_new).map(|it| it.0)));
            }
        }
    }

    #[test]
    fn a_recent_revision_is_dated_without_reading_the_older_arrivals() {
        let steps = postcard::to_stdvec(&[(10_u64, 100_i64); 30]).unwrap();
        let version =
            Version { between: steps[..].into(), ..Version::from_numbers(Commit(1), [400, 9000, 10, 1000]) };
        let before = between::STEPS_READ.get();
        assert_eq!(version.since(Revision(295)), Timestamp(3900));
        assert_eq!(between::STEPS_READ.get() - before, 2);
    }

    /// Revisions are even, so that a seal can fall between two. Each comes at the time of its number.
    #[test]
    fn the_latest_time_is_never_too_early_wherever_and_whenever_a_run_is_cut() {
        let new = Version::from_numbers(Commit(2), [2, 2, 2, 2]);
        let of_version_1 =
            Version::with_unknown_between(Version::from_numbers(Commit(6), [6, 6, -2, 2]).fixed);
        // Revisions 4 to 8 are joined, just before its own.
        let between = postcard::to_extend(&(6_u64, 2_i64), Vec::new()).unwrap()[..].into();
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
                version = version.edited(&stamp, put, &Cuts { deleted, settled, sealed, waivers: &[] });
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

    #[test]
    fn edits_never_move_the_latest_time_of_a_revision_past_its_waiver() {
        let new = Version::from_numbers(Commit(6), [6, 6, 6, 6]);
        let of_version_2 = Version::from_numbers(Commit(6), [6, 6, -2, 2]);
        for (mut version, waived) in itertools::iproduct!([new, of_version_2], [6, 8, 20]) {
            let cuts = Cuts {
                deleted: Revision(0),
                settled: Revision(0),
                sealed: Revision(0),
                waivers: &[Timestamp(waived)],
            };
            for revision in (8..60).step_by(2) {
                let commit = CommitStamp {
                    commit: Commit(revision),
                    time: Timestamp(revision as i64),
                    ..CommitStamp::default()
                };
                version = version.edited(
                    &commit,
                    PutVersion { revision: Revision(revision), stamp: PutStamp::ZERO },
                    &cuts,
                );
                for sealed in 0..revision {
                    let is_waived = version.since_at_the_latest(Revision(sealed)).0 <= waived;
                    assert_eq!(is_waived, sealed < waived as u64, "{sealed} in {version:?}");
                }
            }
        }
    }
}
