//! What the three indexes have been told about one document, and the rules for revisions.
//!
//! Only births, deletes and [removals](super::removals) are recorded. A version ends when the next is born, a tombstone covers
//! it or a removal follows it, so forgetting a version stretches the one before it over commits that nobody can read any more.

use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, CommitStamp, Commits, DocKey, Index, PerIndex, PutVersion, Revision, Timestamp, View,
};

use super::{
    NotedRemoval, Tombstone, Tombstones, add_tombstone,
    doubts::Doubts,
    earlier::{Earlier, count_while},
    version::{Cuts, Version},
};
use crate::retention::Retention;

/// A put, as the table judges it.
#[derive(Clone, Copy)]
pub struct Contender<'a> {
    pub version: PutVersion,
    /// The store itself puts the held row again, as when it moves to a new codebook. Only such a put wins a tie.
    pub is_move: bool,
    /// If it is handed over: when its revision and the earlier ones first came, as in [`crate::FirstArrivals`].
    pub dates: &'a [(Revision, Timestamp)],
}

/// What decides which arrivals of a document's revisions can be joined.
#[derive(Default)]
pub struct Joining {
    /// No view will ever be older than these commits.
    pub oldest: Commits,
    /// The times through which the latest waivers go.
    pub waivers: Vec<Timestamp>,
}

/// The result of a put that won.
pub struct Born {
    pub version: Version,
    /// The version that the index held until now.
    pub replaced: Option<Version>,
    /// The index had an earlier version, held or deleted.
    pub has_predecessor: bool,
    /// Some index has a tombstone of the document.
    pub follows_a_delete: bool,
}

/// What makes a document missing from an index.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lack {
    /// It shows no revision, and another index does.
    AnyRevision,
    /// That, or it shows a lower revision than another index.
    NewestRevision,
}

/// The most earlier versions, and the most tombstones, that an entry packs: one edit and one delete in each index.
pub(super) const PACKED_PAST: usize = 3;

/// Tombstones are sorted by index and then commit. Within an index, versions never fall.
#[derive(Debug, Default)]
pub struct Document {
    pub key: DocKey,
    /// Revision 0 where an index has had no put, or none since a delete that every readable commit includes.
    pub(super) latest: PerIndex<Version>,
    pub(super) earlier: Earlier,
    pub(super) tombstones: Tombstones,
    pub(super) facts: Option<Box<Facts>>,
    /// The last result of [`Self::settled`]. It lasts only while the entry stays unpacked.
    settled: (Commits, Revision),
}

/// What few documents have.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Facts {
    pub doubts: Doubts,
    /// By index and then commit.
    pub removals: Vec<NotedRemoval>,
}

impl Document {
    pub fn new(key: DocKey) -> Self {
        Self { key, ..Self::default() }
    }

    /// Whether it has no version, tombstone or fact.
    pub fn is_blank(&self) -> bool {
        self.tombstones.is_empty()
            && !self.has_facts()
            && Index::ALL.into_iter().all(|index| self.latest(index).is_none())
    }

    /// Whether it has a [doubt](super::doubts), a settlement or a [removal](super::removals).
    pub fn has_facts(&self) -> bool {
        self.facts.is_some()
    }

    /// Whether one of its latest versions has been removed, or is withheld in some view.
    pub(super) fn may_hide_latest(&self) -> bool {
        let is_taken = |index| {
            self.latest(index).is_some_and(|it| {
                self.removed_by(index, it).is_some() || it.revision() <= self.ever_doubted()
            })
        };
        self.has_facts() && Index::ALL.into_iter().any(is_taken)
    }

    pub fn latest(&self, index: Index) -> Option<&Version> {
        Some(&self.latest[index]).filter(|version| version.revision() > Revision(0))
    }

    pub fn tombstones(&self) -> &[Tombstone] {
        &self.tombstones
    }

    /// The index's remembered versions above a revision, oldest first.
    pub fn versions_above(&self, index: Index, revision: Revision) -> impl Iterator<Item = &Version> {
        let earlier = self.earlier.of(index);
        let start = match revision {
            Revision(0) => 0,
            _ => count_while(earlier, |version| version.revision() <= revision),
        };
        let latest = self.latest(index).filter(|version| version.revision() > revision);
        earlier[start..].iter().chain(latest)
    }

    /// The index's last remembered version below a revision.
    pub fn last_version_below(&self, index: Index, revision: Revision) -> Option<&Version> {
        self.latest(index).filter(|latest| latest.revision() < revision).or_else(|| {
            let earlier = self.earlier.of(index);
            earlier[..count_while(earlier, |version| version.revision() < revision)].last()
        })
    }

    /// The index's next remembered version.
    pub fn version_after(&self, index: Index, version: &Version) -> Option<&Version> {
        let latest = self.latest(index).filter(|latest| latest.born() > version.born())?;
        let earlier = self.earlier.of(index);
        earlier.get(count_while(earlier, |it| it.born() <= version.born())).or(Some(latest))
    }

    /// The last put that won at or before `commit`, even if it has been deleted.
    #[inline]
    pub(super) fn version_at(&self, index: Index, commit: Commit) -> Option<&Version> {
        if self.latest[index].born() <= commit {
            return self.latest(index);
        }
        let earlier = self.earlier.of(index);
        earlier[..count_while(earlier, |version| version.born() <= commit)].last()
    }

    /// The same, unless an erasure had removed it by then.
    #[inline]
    fn unremoved_at(&self, index: Index, commit: Commit) -> Option<&Version> {
        self.version_at(index, commit).filter(|it| self.removed_by(index, it).is_none_or(|by| by > commit))
    }

    pub fn tombstone_at(&self, index: Index, commit: Commit) -> Option<&Tombstone> {
        let all = self.tombstones();
        let end =
            all.partition_point(|tombstone| (tombstone.index, tombstone.commit.get()) <= (index, commit));
        all[..end].last().filter(|tombstone| tombstone.index == index)
    }

    /// The highest revision that the index had deleted at `commit`, or 0.
    pub fn deleted(&self, index: Index, commit: Commit) -> Revision {
        self.tombstone_at(index, commit).map_or(Revision(0), |tombstone| tombstone.revision.get())
    }

    /// The highest revision that any index had deleted at its commit, or 0.
    #[inline]
    pub fn sealed(&self, seals: &Commits) -> Revision {
        if self.tombstones().is_empty() {
            return Revision(0);
        }
        seals.iter().map(|(index, &commit)| self.deleted(index, commit)).max().unwrap_or_default()
    }

    /// The highest delete noted so far.
    pub fn highest_tombstone(&self) -> Option<&Tombstone> {
        let newest = Index::ALL.into_iter().filter_map(|index| self.tombstone_at(index, Commit::NEVER));
        newest.max_by_key(|tombstone| tombstone.revision.get())
    }

    /// The highest revision that any index has deleted so far, or 0.
    pub fn all_sealed(&self) -> Revision {
        self.highest_tombstone().map_or(Revision(0), |tombstone| tombstone.revision.get())
    }

    /// What the index holds at `commit`, whatever the other indexes have deleted.
    pub fn held(&self, index: Index, commit: Commit) -> Option<&Version> {
        self.unremoved_at(index, commit).filter(|version| version.revision() > self.deleted(index, commit))
    }

    /// Whether the index is known to have held no revision from `first`, however old, up to the readable commit `last`.
    pub fn held_nothing(&self, index: Index, first: Commit, last: Commit) -> bool {
        let is_between =
            |it: &&Tombstone| it.index == index && (first.next()..=last).contains(&it.commit.get());
        self.held(index, last).is_none()
            && !self.had_removal(index, first, last)
            && self.tombstones.iter().filter(is_between).all(|it| it.held_nothing)
    }

    pub fn note_held_nothing(&mut self, index: Index, commit: Commit) {
        let noted = self.tombstones.iter_mut().find(|it| it.index == index && it.commit.get() == commit);
        noted.expect("a delete is noted before it is applied").held_nothing = true;
    }

    /// The version that each pinned view holds, unless it is sealed or under a doubt.
    #[inline]
    pub fn unsealed(&self, view: &View) -> PerIndex<Option<&Version>> {
        self.unsealed_above(view, self.doubted(view))
    }

    /// The same, with the versions that only a doubt hides. Those are neither erased nor lacking.
    pub fn kept(&self, view: &View) -> PerIndex<Option<&Version>> {
        self.unsealed_above(view, Revision(0))
    }

    #[inline]
    fn unsealed_above(&self, view: &View, doubted: Revision) -> PerIndex<Option<&Version>> {
        // An index's own deletes are among the seals, which are never behind the pinned commits.
        let sealed = self.sealed(&view.seals).max(doubted);
        PerIndex::from_fn(|index| {
            self.unremoved_at(index, view.at[index]).filter(|version| version.revision() > sealed)
        })
    }

    /// The shown versions that make the document missing from `index`. Each comes with the revision up to which its
    /// arrivals don't count.
    pub fn awaiting(&self, index: Index, lack: Lack, view: &View) -> PerIndex<Option<(&Version, Revision)>> {
        let (doubted, kept) = (self.doubted(view), self.kept(view));
        let cut = match kept[index] {
            Some(own) if own.revision() > doubted => {
                let is_awaited =
                    |it: &&Version| lack == Lack::NewestRevision && it.revision() > own.revision();
                return kept.map(|other| other.filter(is_awaited).map(|it| (it, own.revision())));
            }
            Some(_) => doubted,
            // A removal took the index's revisions as a delete would have.
            None => self
                .highest_removed(index, view.at[index])
                .unwrap_or_default()
                .revision
                .max(self.sealed(&view.seals)),
        };
        kept.map(|other| other.filter(|it| it.revision() > doubted).map(|it| (it, cut)))
    }

    /// If the document is missing from `index`: since when.
    pub fn missing_since(&self, index: Index, lack: Lack, view: &View) -> Option<Timestamp> {
        self.awaiting(index, lack, view).values().flatten().map(|&(version, cut)| version.since(cut)).min()
    }

    /// Applies a put, unless it is deleted or its version is no higher than a held or removed one. The commit's deletes must have been
    /// noted, and its puts must come highest first, so that only one wins.
    pub fn put(
        &mut self,
        index: Index,
        stamp: &CommitStamp,
        Contender { version: put, is_move, dates }: Contender<'_>,
        Joining { oldest, waivers }: &Joining,
    ) -> Option<Born> {
        let deleted = self.deleted(index, stamp.commit);
        let replaced = self.held(index, stamp.commit).cloned();
        let held = replaced.as_ref().map(Version::put_version);
        let wins = if is_move {
            held == Some(put)
        } else {
            held < Some(put) && !self.is_below_a_removal(index, put)
        };
        if put.revision <= deleted || !wins {
            return None;
        }
        let settled =
            if replaced.is_some() || !dates.is_empty() { self.settled(oldest) } else { Revision(0) };
        let cuts = || Cuts { deleted, settled, sealed: self.all_sealed(), waivers };
        let follow = |before: Option<&Version>, revision, time: Timestamp| {
            let (stamp, put) =
                (CommitStamp { time: time.min(stamp.time), ..*stamp }, PutVersion { revision, ..put });
            match before {
                None => Version::first(&stamp, put),
                Some(same) if same.revision() == revision => same.repeated(stamp.commit, put.stamp),
                Some(lower) => lower.edited(&stamp, put, &cuts()),
            }
        };
        // Of a put that is handed over, the index may also have missed earlier revisions.
        let (earlier, own) = dates.split_at(dates.partition_point(|it| it.0 < put.revision));
        let mut missed = None;
        for &(revision, time) in earlier.iter().filter(|it| it.0 > held.map_or(deleted, |held| held.revision))
        {
            missed = Some(follow(missed.as_ref().or(replaced.as_ref()), revision, time));
        }
        let time = own.first().map_or(stamp.time, |it| it.1);
        let version = follow(missed.as_ref().or(replaced.as_ref()), put.revision, time);
        let has_predecessor = self.latest(index).is_some();
        self.insert_version(index, version.clone());
        Some(Born { version, replaced, has_predecessor, follows_a_delete: !self.tombstones.is_empty() })
    }

    /// A view from `oldest` on in which some index lacks the document has sealed the revisions up to this.
    ///
    /// Looking so far back in a long history takes a dozen cache misses, and `oldest` changes only with a manifest.
    fn settled(&mut self, oldest: &Commits) -> Revision {
        if self.settled.0 != *oldest {
            let reached =
                |index| self.version_at(index, oldest[index]).map_or(Revision(0), Version::revision);
            let reached_by_all = Index::ALL.into_iter().map(reached).min().unwrap_or_default();
            self.settled = (*oldest, reached_by_all.max(self.sealed(oldest)));
        }
        self.settled.1
    }

    /// Adds a version that is known to have won, in any order.
    pub fn insert_version(&mut self, index: Index, mut version: Version) {
        if version.born() > self.latest[index].born() {
            std::mem::swap(&mut version, &mut self.latest[index]);
        }
        if version.revision() > Revision(0) {
            self.earlier.insert(index, version);
        }
    }

    /// Adds a delete that is known to be above the index's earlier ones.
    pub fn insert_tombstone(&mut self, index: Index, commit: Commit, revision: Revision) {
        self.add_tombstone(Tombstone {
            index,
            commit: commit.into(),
            revision: revision.into(),
            held_nothing: false,
        });
    }

    /// Adds one in any order.
    pub fn add_tombstone(&mut self, tombstone: Tombstone) {
        add_tombstone(&mut self.tombstones, tombstone);
    }

    /// The birth and death of each of the index's versions that has died.
    pub fn deaths(&self, index: Index) -> impl Iterator<Item = (Commit, Commit)> {
        let versions = move || self.versions_above(index, Revision(0));
        let next_births = versions().skip(1).map(Version::born).chain([Commit::NEVER]);
        versions().zip(next_births).filter_map(move |(version, next_born)| {
            let died = self.taken_by(index, version).map_or(next_born, |taken| taken.min(next_born));
            (died != Commit::NEVER).then_some((version.born(), died))
        })
    }

    /// The commit that deleted or removed the index's latest version.
    fn latest_taken(&self, index: Index) -> Option<Commit> {
        self.taken_by(index, self.latest(index)?)
    }

    fn taken_by(&self, index: Index, version: &Version) -> Option<Commit> {
        self.deleted_by(index, version).into_iter().chain(self.removed_by(index, version)).min()
    }

    /// The commit of the index's first tombstone that covers a version.
    fn deleted_by(&self, index: Index, version: &Version) -> Option<Commit> {
        let all = self.tombstones();
        let covering =
            all.partition_point(|other| (other.index, other.revision.get()) < (index, version.revision()));
        all.get(covering).filter(|tombstone| tombstone.index == index).map(|tombstone| tombstone.commit.get())
    }

    /// The commits at which one of the index's remembered versions or tombstones was superseded.
    pub fn successions(&self, index: Index) -> impl Iterator<Item = Commit> {
        let tombstones = self.tombstones().iter().filter(move |tombstone| tombstone.index == index);
        let births = self.versions_above(index, Revision(0)).skip(1).map(Version::born);
        births
            .chain(self.latest_taken(index))
            .chain(tombstones.skip(1).map(|tombstone| tombstone.commit.get()))
    }

    /// Forgets the index's versions and tombstones that were superseded at or before the floor.
    /// Returns whether a hold kept any of them.
    pub fn prune(&mut self, index: Index, retention: &Retention) -> bool {
        let mut held = false;
        self.note_successor(index);

        let (earlier, mut place, mut kept) = (self.earlier.of_mut(index), 0, 0);
        while let Some(version) = earlier.get(place) {
            let superseded = earlier.get(place + 1).unwrap_or(&self.latest[index]).born();
            if superseded > retention.floor {
                break;
            }
            if retention.sees(version.born(), superseded) {
                earlier.swap(kept, place);
                kept += 1;
                held = true;
            }
            place += 1;
        }
        self.earlier.remove(index, kept..place);

        // While a hold keeps an earlier version, the latest is what ends it.
        if let Some(died) = self.latest_taken(index).filter(|&died| !held && died <= retention.floor) {
            held = retention.sees(self.latest[index].born(), died);
            if !held {
                self.latest[index] = Version::default();
            }
        }

        // A cursor on a held view may carry seals from any commit since the hold.
        let through =
            |commit| self.tombstones.partition_point(|t| (t.index, t.commit.get()) <= (index, commit));
        let (start, needed, recent) =
            (through(Commit::ZERO), through(retention.oldest()), through(retention.floor));
        let first_kept = needed.saturating_sub(1).max(start);
        held |= recent > first_kept + 1;
        let last_to_take = self.tombstones[start..needed].iter().rposition(|it| !it.held_nothing);
        match last_to_take.map(|place| start + place).filter(|&place| place < first_kept) {
            Some(place) => {
                self.tombstones.swap(start, place);
                self.tombstones.drain(start + 1..first_kept);
            }
            None => drop(self.tombstones.drain(start..first_kept)),
        }
        held
    }
}

#[cfg(test)]
impl Contender<'_> {
    /// A writer's put that was sent just before the commit that has it.
    pub fn sent_before(commit: Commit, revision: u64) -> Self {
        let stamp = tidemark_core::PutStamp::after(Commit(commit.0 - 1));
        Self { version: PutVersion { revision: Revision(revision), stamp }, is_move: false, dates: &[] }
    }
}
