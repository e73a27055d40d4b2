//! A document as the table keeps it: one cache line, which is all that most documents ever need.
//!
//! The line starts with the key and the births of the latest versions. Unless a delete or doubt covers one of those, or one is
//! newer than the view, that settles eligibility. Everything else is read seldom, so it is kept as
//! differences, in varints: the indexes mostly have the same revision, at about the same time. A long history
//! stays unpacked, as every change would have to rewrite it. A few facts are packed on the heap, after all else.

use std::ops::{Deref, DerefMut};

use parking_lot::{Mutex, MutexGuard};
use tidemark_core::{Commit, DocKey, Index, PerIndex, Revision, View};
use tidemark_segment::prefetch;
use zerocopy::{Unalign, little_endian::U32};

use super::{
    Ordinal, Tombstone,
    document::{Document, PACKED_PAST},
    unusual::Unusual,
    varints::{MAX_NUMBER_BYTES, MAX_VERSION_NUMBERS, Packer, read, read_version},
    version::Version,
};

/// What is left of the line.
const INLINE_BYTES: usize = 33;
/// Six versions, each with a birth and an index, and three tombstones, with every number at its longest.
const MAX_PACKED_BYTES: usize = 2 * PACKED_PAST * ((MAX_VERSION_NUMBERS + 1) * MAX_NUMBER_BYTES + 1)
    + PACKED_PAST * (2 * MAX_NUMBER_BYTES + 1);

#[derive(Default)]
#[repr(align(64))]
pub struct Entry(Mutex<Stored>);

const _: () = assert!(size_of::<Entry>() == 64);

#[derive(Default)]
struct Stored {
    key: DocKey,
    /// The low halves of the latest versions' births; 0 where an index has none.
    born: PerIndex<U32>,
    outline: Outline,
    body: Body,
}

enum Body {
    Inline([u8; INLINE_BYTES]),
    Long(Unalign<Box<[u8]>>),
    Unpacked(Unalign<Box<Document>>),
}

impl Default for Body {
    fn default() -> Self {
        Self::Inline([0; INLINE_BYTES])
    }
}

/// Two flags, two counts that stop at [`PACKED_PAST`] (earlier versions, then tombstones), and two more flags.
#[derive(Clone, Copy, Default)]
struct Outline(u8);

impl Outline {
    const MIXED_REVISIONS: u8 = 1;
    /// Some birth does not fit 32 bits, so the body has them all.
    const LATE_BIRTHS: u8 = 2;
    /// Some version has arrivals between its first and its own, so the body ends with those of every version.
    const BETWEEN: u8 = 64;
    /// A delete, a doubt or a removal may hide one of its latest versions.
    const HIDDEN: u8 = 128;

    fn of(document: &Document) -> Self {
        let latest = || Index::ALL.into_iter().filter_map(|index| document.latest(index));
        let revisions = || latest().map(Version::revision);
        let is_mixed = revisions().min() != revisions().max();
        let is_late = latest().any(|version| version.born().0 > u32::MAX.into());
        let count = |length: usize| length.min(PACKED_PAST) as u8;
        let counts = count(document.earlier.len()) << 2 | count(document.tombstones.len()) << 4;
        let flag = |is_set: bool, flag: u8| u8::from(is_set) * flag;
        let flags = flag(is_mixed, Self::MIXED_REVISIONS) | flag(is_late, Self::LATE_BIRTHS);
        let has_between = !is_long(document) && versions(document).any(|version| !version.between.is_empty());
        let is_deleted = |lowest| !document.tombstones.is_empty() && lowest <= document.all_sealed();
        let is_hidden = revisions().min().is_some_and(is_deleted) || document.may_hide_latest();
        Self(flags | counts | flag(has_between, Self::BETWEEN) | flag(is_hidden, Self::HIDDEN))
    }

    fn has(self, flag: u8) -> bool {
        self.0 & flag != 0
    }

    fn earlier(self) -> u8 {
        self.0 >> 2 & 3
    }

    fn tombstones(self) -> u8 {
        self.0 >> 4 & 3
    }

    fn is_revised(self) -> bool {
        self.earlier() > 0 || self.has(Self::MIXED_REVISIONS)
    }

    /// Whether each index holds its latest version from the birth that the line gives.
    #[inline]
    fn is_plain(self) -> bool {
        !self.has(Self::LATE_BIRTHS | Self::HIDDEN)
    }
}

/// What a view has of a document.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sighting {
    pub key: DocKey,
    /// The birth of the unsealed version in each pinned index.
    pub born: PerIndex<Option<Commit>>,
    /// Whether those versions differ in revision.
    pub has_mixed_revisions: bool,
}

impl Sighting {
    fn of(document: &Document, view: &View) -> Self {
        let versions = document.unsealed(view);
        let revisions = || versions.values().flatten().map(|version| version.revision());
        Self {
            key: document.key,
            born: versions.map(|version| version.map(Version::born)),
            has_mixed_revisions: revisions().min() != revisions().max(),
        }
    }
}

impl Stored {
    #[inline]
    fn low_births(&self) -> PerIndex<u32> {
        self.born.map(|born| born.get())
    }

    #[inline]
    fn born(&self, index: Index) -> Option<Commit> {
        Some(Commit(self.born[index].get().into())).filter(|&born| born > Commit::ZERO)
    }
}

impl Entry {
    pub fn key(&self) -> DocKey {
        self.0.lock().key
    }

    pub fn has_only_tombstones(&self) -> bool {
        let Stored { born, outline, .. } = &*self.0.lock();
        outline.tombstones() > 0
            && outline.earlier() == 0
            && !outline.has(Outline::LATE_BIRTHS)
            && born.values().all(|born| born.get() == 0)
    }

    /// Asks for the start of what the entry keeps on the heap, if it keeps anything there.
    pub fn prefetch_spilled(&self) {
        /// Reaches two cache lines.
        const LONG_BYTES: usize = 65;
        // SAFETY: a box is laid out as the pointer that it holds, and the lock keeps it in place while that is copied.
        // The copy is only prefetched, so the box may be freed by then.
        let (start, bytes) = unsafe {
            match &self.0.lock().body {
                Body::Inline(_) => return,
                Body::Long(bytes) => {
                    (bytes.get_ptr().cast::<*const [u8]>().read_unaligned().cast::<u8>(), LONG_BYTES)
                }
                Body::Unpacked(document) => {
                    (document.get_ptr().cast::<*const u8>().read_unaligned(), size_of::<Document>())
                }
            }
        };
        (0..bytes).step_by(64).for_each(|offset| prefetch(start.wrapping_add(offset)));
    }

    pub fn clear(&self, unusual: &Unusual, ordinal: Ordinal) {
        let mut stored = self.0.lock();
        unusual.lacking.forget(ordinal, stored.low_births());
        *stored = Stored::default();
    }

    #[inline]
    pub fn note_if_lacking(&self, unusual: &Unusual, ordinal: Ordinal) {
        let stored = self.0.lock();
        if stored.outline.is_plain() && !stored.outline.has(Outline::MIXED_REVISIONS) {
            unusual.lacking.note(ordinal, stored.low_births());
        }
    }

    pub fn set_key(&self, key: DocKey) {
        self.0.lock().key = key;
    }

    #[inline]
    pub fn sight(&self, view: &View) -> Sighting {
        let stored = self.0.lock();
        let born = PerIndex::from_fn(|index| stored.born(index));
        if stored.outline.is_plain()
            && Index::ALL.into_iter().all(|index| born[index] <= Some(view.at[index]))
        {
            Sighting {
                key: stored.key,
                born,
                has_mixed_revisions: stored.outline.has(Outline::MIXED_REVISIONS),
            }
        } else {
            Sighting::of(&Locked::new(stored), view)
        }
    }

    #[inline]
    pub fn born_at(&self, index: Index, commit: Commit) -> Option<Commit> {
        let stored = self.0.lock();
        match stored.born(index) {
            born if stored.outline.is_plain() && born <= Some(commit) => born,
            _ => Locked::new(stored).held(index, commit).map(Version::born),
        }
    }

    #[inline]
    pub fn surely_shows(&self, index: Index, commit: Commit) -> bool {
        let stored = self.0.lock();
        stored.outline.is_plain() && stored.born(index).is_some_and(|born| born <= commit)
    }

    pub fn lock(&self) -> Locked<'_> {
        Locked::new(self.0.lock())
    }
}

/// A document, unpacked while its entry is locked. It is packed again if it was changed.
pub struct Locked<'a> {
    stored: MutexGuard<'a, Stored>,
    /// The document, if the entry keeps it unpacked. Otherwise it is `unpacked`.
    taken: Option<Box<Document>>,
    unpacked: Document,
    is_changed: bool,
    /// Where a change is noted that makes the document unusual, or usual again.
    unusual: Option<(&'a Unusual, Ordinal)>,
}

impl<'a> Locked<'a> {
    fn new(stored: MutexGuard<'a, Stored>) -> Self {
        let mut locked =
            Self { stored, taken: None, unpacked: Document::default(), is_changed: false, unusual: None };
        let Self { stored, taken, unpacked, .. } = &mut locked;
        if let Body::Inline(bytes) = &stored.body {
            unpack(stored, bytes, unpacked);
            return locked;
        }
        // A pointer that is not aligned can be moved, but not borrowed.
        match std::mem::take(&mut stored.body) {
            Body::Long(bytes) => {
                let bytes = bytes.into_inner();
                if let facts @ [_, ..] = unpack(stored, &bytes, unpacked) {
                    unpacked.facts = Some(postcard::from_bytes(facts).expect("the entry packed them"));
                }
                stored.body = Body::Long(Unalign::new(bytes));
            }
            Body::Unpacked(document) => *taken = Some(document.into_inner()),
            Body::Inline(_) => unreachable!("it was unpacked above"),
        }
        locked
    }

    pub(super) fn noting_in(mut self, unusual: &'a Unusual, ordinal: Ordinal) -> Self {
        self.unusual = Some((unusual, ordinal));
        self
    }

    fn note_if_unusual(&self, before: Outline, after: Outline) {
        let Some((unusual, ordinal)) = self.unusual else { return };
        unusual.lacking.forget(ordinal, self.stored.low_births());
        if after.tombstones() > 0 || self.has_facts() {
            unusual.note_seals(ordinal, self);
        }
        if before.has(Outline::MIXED_REVISIONS) || after.has(Outline::MIXED_REVISIONS) {
            unusual.note_revisions(ordinal, self);
        }
        if before.is_revised() != after.is_revised() {
            unusual.revised.set(ordinal, after.is_revised());
        }
    }

    fn store(&mut self) {
        let outline = Outline::of(self);
        self.note_if_unusual(self.stored.outline, outline);
        let low_half = |version: &Version| U32::new(version.born().0 as u32);
        self.stored.born = self.latest.map(low_half);
        self.stored.outline = outline;
        if is_long(self) {
            self.taken.get_or_insert_with(|| Box::new(std::mem::take(&mut self.unpacked)));
            return;
        }
        let mut buffer = [0; MAX_PACKED_BYTES];
        let length = pack(self, outline, &mut buffer);
        self.stored.body = match buffer.first_chunk() {
            _ if outline.has(Outline::BETWEEN) || self.has_facts() => {
                let between = versions(self).flat_map(|version| &version.between);
                let facts =
                    self.facts.as_ref().map(|it| postcard::to_stdvec(it).expect("they are plain data"));
                let bytes = buffer[..length].iter().chain(between).chain(facts.iter().flatten());
                Body::Long(Unalign::new(bytes.copied().collect()))
            }
            Some(&inline) if length <= INLINE_BYTES => Body::Inline(inline),
            _ => Body::Long(Unalign::new(buffer[..length].into())),
        };
        self.taken = None;
    }
}

impl Deref for Locked<'_> {
    type Target = Document;

    #[inline]
    fn deref(&self) -> &Document {
        self.taken.as_deref().unwrap_or(&self.unpacked)
    }
}

impl DerefMut for Locked<'_> {
    fn deref_mut(&mut self) -> &mut Document {
        self.is_changed = true;
        self.taken.as_deref_mut().unwrap_or(&mut self.unpacked)
    }
}

impl Drop for Locked<'_> {
    fn drop(&mut self) {
        if self.is_changed {
            self.store();
        }
        if let Some(document) = self.taken.take() {
            self.stored.body = Body::Unpacked(Unalign::new(document));
        }
    }
}

/// Whether its history is too long to be packed. A document whose rows are withheld also stays unpacked, since searches read
/// its doubts.
fn is_long(document: &Document) -> bool {
    document.earlier.len().max(document.tombstones.len()).max(document.doubt_facts()) > PACKED_PAST
        || document.may_hide_latest()
}

fn versions(document: &Document) -> impl Iterator<Item = &Version> {
    document.latest.values().chain(document.earlier.iter().map(|(_, version)| version))
}

/// Returns the length. Each latest version follows the one before; the past follows its index's latest version.
fn pack(document: &Document, outline: Outline, buffer: &mut [u8]) -> usize {
    let (mut out, mut like) = (Packer { buffer, length: 0 }, None);
    for index in Index::ALL {
        if outline.has(Outline::LATE_BIRTHS) {
            out.write([document.latest[index].born().0 as i64]);
        }
        if let Some(version) = document.latest(index) {
            out.write_version(version, like.replace(version));
        }
    }
    for (index, version) in document.earlier.iter() {
        let latest = &document.latest[index];
        out.write([index as i64, (latest.born().0 - version.born().0) as i64]);
        out.write_version(version, Some(latest));
    }
    for &Tombstone { index, commit, revision, held_nothing } in &document.tombstones {
        let latest = &document.latest[index];
        let later = commit.get().0 as i64 - latest.born().0 as i64;
        let kind = (index as i64) << 1 | i64::from(held_nothing);
        out.write([kind, later, revision.get().0 as i64 - latest.revision().0 as i64]);
    }
    if outline.has(Outline::BETWEEN) {
        versions(document).for_each(|version| out.write([version.between.len() as i64]));
    }
    out.length
}

/// Returns the bytes that are left over.
fn unpack<'a>(stored: &Stored, bytes: &'a [u8], document: &mut Document) -> &'a [u8] {
    let (bytes, mut like) = (&mut bytes.iter(), None);
    document.key = stored.key;
    for index in Index::ALL {
        let is_late = stored.outline.has(Outline::LATE_BIRTHS);
        let born = Commit(if is_late { read::<1>(bytes)[0] as u64 } else { stored.born[index].get().into() });
        if born > Commit::ZERO {
            document.latest[index] = read_version(bytes, born, like.map(|like| &document.latest[like]));
            like = Some(index);
        }
    }
    for _ in 0..stored.outline.earlier() {
        let [index, age] = read(bytes);
        let index = Index::ALL[index as usize];
        let latest = &document.latest[index];
        let born = Commit(latest.born().0 - age as u64);
        document.earlier.insert(index, read_version(bytes, born, Some(latest)));
    }
    for _ in 0..stored.outline.tombstones() {
        let [kind, later, higher] = read(bytes);
        let (index, held_nothing) = (Index::ALL[kind as usize >> 1], kind & 1 == 1);
        let latest = &document.latest[index];
        let commit = Commit(latest.born().0.strict_add_signed(later)).into();
        let revision = Revision(latest.revision().0.strict_add_signed(higher)).into();
        document.tombstones.push(Tombstone { index, commit, revision, held_nothing });
    }
    if stored.outline.has(Outline::BETWEEN) {
        unpack_between(bytes, document);
    }
    bytes.as_slice()
}

/// Reads a length for each version, and then that many bytes for each.
fn unpack_between(bytes: &mut std::slice::Iter<'_, u8>, document: &mut Document) {
    let mut lengths = [0; 2 * PACKED_PAST];
    for length in &mut lengths[..versions(document).count()] {
        *length = read::<1>(bytes)[0] as usize;
    }
    let mut lengths = lengths.into_iter();
    let mut fill = |version: &mut Version| {
        let (own, rest) = bytes.as_slice().split_at(lengths.next().expect("each has one"));
        (version.between, *bytes) = (own.into(), rest.iter());
    };
    Index::ALL.into_iter().for_each(|index| fill(&mut document.latest[index]));
    Index::ALL.into_iter().for_each(|index| document.earlier.of_mut(index).iter_mut().for_each(&mut fill));
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use tidemark_core::{CommitStamp, Commits, PutStamp, PutVersion, Timestamp};

    use super::*;
    use crate::{
        retention::Retention,
        table::{Contender, Joining},
    };

    fn keeping_from(floor: Commit) -> Retention {
        let mut retention = Retention::default();
        retention.floor = floor;
        retention
    }

    fn stamp(commit: u64, time: i64) -> CommitStamp {
        CommitStamp { commit: Commit(commit), time: Timestamp(time), ..CommitStamp::default() }
    }

    fn put(entry: &Entry, index: Index, at: CommitStamp, revision: u64, joining: &Joining) {
        entry.lock().put(index, &at, Contender::sent_before(at.commit, revision), joining);
    }

    #[test]
    fn an_entry_keeps_exactly_what_a_plain_document_does() {
        for seed in 0..2000 {
            let random = &mut StdRng::seed_from_u64(seed);
            let (entry, mut plain) = (Entry::default(), Document::default());
            let step = 1 << [0, 8, 30, 42][random.random_range(0..4)];
            let (mut commit, mut revision) = (0, 1);
            for _ in 0..20 {
                commit += random.random_range(1..=step);
                revision += random.random_range(0..=step * 32) * u64::from(random.random_bool(0.3));
                let (index, action) = (Index::ALL[random.random_range(0..3)], random.random_range(0..6));
                let (at, revision) = (stamp(commit, commit as i64 * 3), Revision(revision));
                let sent = Commit(commit - 1);
                let stamps =
                    [PutStamp::ZERO, PutStamp::at(sent), PutStamp::before(sent), PutStamp(random.random())];
                let version = PutVersion { revision, stamp: stamps[random.random_range(0..4)] };
                let put = Contender { version, is_move: false, dates: &[] };
                let change = |document: &mut Document| match action {
                    0 if revision > document.deleted(index, at.commit) => {
                        document.insert_tombstone(index, at.commit, revision);
                        if commit % 2 == 0 {
                            document.note_held_nothing(index, at.commit);
                        }
                    }
                    1 => drop(document.prune(index, &keeping_from(at.commit))),
                    _ => drop(document.put(index, &at, put, &Joining::default())),
                };
                change(&mut plain);
                change(&mut entry.lock());
                assert_eq!(format!("{:?}", *entry.lock()), format!("{plain:?}"));

                let at = PerIndex::from_fn(|_| Commit(commit.saturating_sub(random.random_range(0..=step))));
                let view = View { at, seals: at };
                assert_eq!(entry.sight(&view), Sighting::of(&plain, &view));
                assert!(!entry.surely_shows(index, at[index]) || plain.unsealed(&view)[index].is_some());
                assert_eq!(entry.born_at(index, at[index]), plain.held(index, at[index]).map(Version::born));
            }
        }
    }

    #[test]
    fn a_redacted_document_is_judged_by_its_line_once_every_index_has_the_new_revision() {
        let (entry, joining) = (Entry::default(), Joining::default());
        for index in Index::ALL {
            put(&entry, index, stamp(1, 10), 1, &joining);
            entry.lock().insert_tombstone(index, Commit(2), Revision(1));
        }
        for index in Index::ALL {
            assert!(!entry.0.lock().outline.is_plain());
            put(&entry, index, stamp(3, 30), 2, &joining);
        }
        assert!(entry.0.lock().outline.is_plain());
    }

    #[test]
    fn a_deleted_document_comes_to_fit_its_line() {
        let entry = Entry::default();
        for index in Index::ALL {
            put(&entry, index, stamp(90_000_000, 1_800_000_000_000), 40, &Joining::default());
            entry.lock().insert_tombstone(index, Commit(99_000_000), Revision(41));
            entry.lock().prune(index, &keeping_from(Commit(99_000_000)));
        }
        assert!(matches!(entry.0.lock().body, Body::Inline(_)));
    }

    #[test]
    fn a_document_that_was_edited_months_after_its_arrival_fits_its_line() {
        let (entry, joining) = (Entry::default(), Joining::default());
        for (index, lag_ms) in Index::ALL.into_iter().zip([0, 60_000, 5_000]) {
            put(&entry, index, stamp(10, 1_800_000_000_000 + lag_ms), 1, &joining);
            put(&entry, index, stamp(90_000_000, 1_810_000_000_000 + lag_ms), 40, &joining);
            entry.lock().prune(index, &keeping_from(Commit(90_000_000)));
        }
        assert!(matches!(entry.0.lock().body, Body::Inline(_)));
    }

    #[test]
    fn a_document_whose_edits_each_reached_every_index_fits_its_line() {
        let entry = Entry::default();
        for (index, lag_ms) in Index::ALL.into_iter().zip([0, 60_000, 5_000]) {
            put(&entry, index, stamp(10, 1_800_000_000_000 + lag_ms), 1, &Joining::default());
        }
        for (commit, revision) in [(30_000_000, 7), (60_000_000, 20), (90_000_000, 40)] {
            let oldest = Commits::from_fn(|_| Commit(commit - 1000));
            let joining = Joining { oldest, ..Joining::default() };
            for (index, lag_ms) in Index::ALL.into_iter().zip([0, 60_000, 5_000]) {
                let time = 1_801_000_000_000 + commit as i64 * 100 + lag_ms;
                put(&entry, index, stamp(commit, time), revision, &joining);
            }
            for index in Index::ALL {
                entry.lock().prune(index, &keeping_from(Commit(commit)));
            }
        }
        assert!(matches!(entry.0.lock().body, Body::Inline(_)));
    }

    /// After a restore, clients count each index's commits from an offset of its own.
    #[test]
    fn a_document_whose_stamps_are_far_ahead_of_its_commits_fits_its_line() {
        let entry = Entry::default();
        for (index, offset) in Index::ALL.into_iter().zip([1 << 36, 1 << 34, 1 << 37]) {
            let version = PutVersion { revision: Revision(1), stamp: PutStamp::at(Commit(offset)) };
            let at = stamp(90_000_000, 1_800_000_000_000 + 5_000 * index as i64);
            entry.lock().put(
                index,
                &at,
                Contender { version, is_move: false, dates: &[] },
                &Joining::default(),
            );
        }
        assert!(matches!(entry.0.lock().body, Body::Inline(_)));
    }
}
