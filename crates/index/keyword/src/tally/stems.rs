//! The *stems*: the commonest beginnings of words, whose documents are counted as writes arrive.
//!
//! A root's frequency is not the sum of its words', because a document may have several of them. Counting it from the
//! postings takes a third of a search with connectors, and nearly all of that is for roots that are stems.

use std::{cmp::Reverse, hint::select_unpredictable, sync::Arc};

use foldhash::HashMap;

use crate::{
    KeywordSegment,
    content::code_book::BOOK,
    head::{first_bytes, head_of, length_of},
};

/// A stem's place among all, in the order of their spellings. 0 is none.
pub(super) type StemId = u16;

/// A root has two bytes at least. A longer one than this has few words, and leaves no room for its id in a slot.
const LENGTHS: std::ops::RangeInclusive<usize> = 2..=14;
/// A rarer root is counted from its postings in some tens of microseconds.
const STEM_ONE_IN: u64 = 1024;
const MOST_STEMS: usize = 1 << 15;
const ID_SHIFT: usize = 8 * *LENGTHS.end();

/// Every beginning of a stem is a stem too, its *parent* if it is one byte shorter.
pub(super) struct Stems {
    /// A hash table of spellings, each with its id above it. At most half are taken.
    slots: Box<[u128]>,
    /// By id.
    spellings: Vec<u128>,
    parents: Vec<StemId>,
    /// The longest stem of each word in the book of codes.
    of_book: Vec<StemId>,
    /// A root with this many documents would have been chosen.
    pub certain_documents: u64,
}

impl Stems {
    /// Goes by the postings of each beginning's words, so it reads only the dictionaries.
    pub fn choose(segments: &[&KeywordSegment]) -> Self {
        let mut postings = HashMap::<u128, u64>::default();
        for segment in segments {
            let least = u64::from(segment.rows()) / (2 * STEM_ONE_IN);
            // For each beginning of the last word, by length: the postings so far.
            let (mut last, mut sums) = (0, [0; *LENGTHS.end() + 1]);
            let words = segment.heads().map(|(head, list)| (head, list.count() as u64));
            for (head, count) in words.chain([(0, 0)]) {
                let shared = (head ^ last).trailing_zeros() as usize / 8;
                for length in LENGTHS.filter(|&length| length > shared && length <= length_of(last)) {
                    let sum = std::mem::take(&mut sums[length]);
                    if sum > least {
                        *postings.entry(first_bytes(last, length)).or_default() += sum;
                    }
                }
                sums.iter_mut().take(length_of(head) + 1).for_each(|sum| *sum += count);
                last = head;
            }
        }
        let least = segments.iter().map(|segment| u64::from(segment.rows())).sum::<u64>() / STEM_ONE_IN;
        let mut chosen = Vec::from_iter(postings.into_iter().filter(|&(_, sum)| sum > least));
        // A parent has no fewer postings than its child, and is the lesser number.
        chosen.sort_unstable_by_key(|&(spelling, sum)| (Reverse(sum), spelling));
        let left_out = chosen.get(MOST_STEMS - 1).map_or(least, |&(_, sum)| sum);
        chosen.truncate(MOST_STEMS - 1);

        let mut spellings = Vec::from_iter([0].into_iter().chain(chosen.iter().map(|it| it.0)));
        spellings.sort_unstable_by_key(|spelling| spelling.swap_bytes());
        let id =
            |spelling: u128| spellings.partition_point(|other| other.swap_bytes() < spelling.swap_bytes());
        let parent = |&own: &u128| match length_of(own) {
            length if length > *LENGTHS.start() => id(first_bytes(own, length - 1)) as StemId,
            _ => 0,
        };
        let mut stems = Self {
            slots: vec![0; (2 * chosen.len() + 2).next_power_of_two()].into(),
            parents: spellings.iter().map(parent).collect(),
            spellings: Vec::new(),
            of_book: Vec::new(),
            certain_documents: 2 * left_out + 1,
        };
        // The commonest get the first slots that they try.
        for (spelling, _) in chosen {
            let slot = stems.slot(spelling);
            stems.slots[slot] = (id(spelling) as u128) << ID_SHIFT | spelling;
        }
        let longest = |number| {
            let word = BOOK.words.get(number as u16);
            (0..=length_of(word))
                .rev()
                .find_map(|length| stems.find(&word.to_le_bytes()[..length]))
                .unwrap_or(0)
        };
        let of_book = (0..BOOK.words.len()).map(longest).collect();
        Self { spellings, of_book, ..stems }
    }

    /// One more than the last id.
    pub fn len(&self) -> usize {
        self.spellings.len()
    }

    pub fn spelling(&self, id: StemId) -> Vec<u8> {
        let spelling = self.spellings[usize::from(id)];
        spelling.to_le_bytes()[..length_of(spelling)].to_vec()
    }

    pub fn could_have(root: &[u8]) -> bool {
        LENGTHS.contains(&root.len())
    }

    pub fn find(&self, root: &[u8]) -> Option<StemId> {
        let id = Self::could_have(root).then(|| (self.slots[self.slot(head_of(root))] >> ID_SHIFT) as StemId);
        id.filter(|&id| id != 0)
    }

    #[inline(always)]
    fn home(&self, spelling: u128) -> usize {
        let mixed =
            (spelling as u64 ^ ((spelling >> 64) as u64).rotate_left(29)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed >> (self.slots.len().leading_zeros() + 1)) as usize
    }

    /// The spelling's slot, or the free one that it would take.
    #[inline(always)]
    fn slot(&self, spelling: u128) -> usize {
        let mut slot = self.home(spelling);
        while self.slots[slot] != 0 && first_bytes(self.slots[slot], *LENGTHS.end()) != spelling {
            slot = (slot + 1) & (self.slots.len() - 1);
        }
        slot
    }

    /// The longest stem that a word begins with, for words that come in order. `passed` starts at 0.
    #[inline(always)]
    fn longest_in_next(&self, head: u128, passed: &mut usize) -> StemId {
        let later = self.spellings[*passed + 1..].iter();
        *passed += later.take_while(|own| own.swap_bytes() <= head.swap_bytes()).count();
        let shared = (self.spellings[*passed] ^ head).trailing_zeros() as usize / 8;
        let mut id = *passed;
        while length_of(self.spellings[id]) > shared {
            id = self.parents[id].into();
        }
        id as StemId
    }

    /// Adds the longest stem that each of some words begins with, if any. Each word comes with its first slot.
    ///
    /// For most of a text's words that is the word itself. The others wait for the next pass, with the next slot or
    /// without their last byte, so that no branch depends on a single word.
    fn add_longest(&self, mut words: &mut [(u128, usize)], ids: &mut Vec<StemId>) {
        let mut end = ids.len();
        ids.resize(end + words.len() + 1, 0);
        while !words.is_empty() {
            let mut kept = 0;
            for place in 0..words.len() {
                let (word, slot) = words[place];
                let is_found = first_bytes(self.slots[slot], *LENGTHS.end()) == word;
                ids[end] = (self.slots[slot] >> ID_SHIFT) as StemId;
                words[kept] = (word, slot);
                (end, kept) = (end + usize::from(is_found), kept + usize::from(!is_found));
            }
            (words, kept) = (&mut words[..kept], 0);
            for place in 0..words.len() {
                let (word, slot) = words[place];
                let shorter = first_bytes(word, length_of(word).saturating_sub(1));
                let next = (word, (slot + 1) & (self.slots.len() - 1));
                let next = select_unpredictable(self.slots[slot] == 0, (shorter, self.home(shorter)), next);
                tidemark_segment::prefetch(&self.slots[next.1]);
                words[kept] = next;
                kept += usize::from(length_of(next.0) >= *LENGTHS.start());
            }
            words = &mut words[..kept];
        }
        ids.truncate(end);
    }
}

/// The documents that some stems gain. The ids ascend.
#[derive(Clone)]
pub(super) struct Gains {
    pub ids: Box<[StemId]>,
    pub documents: Box<[i32]>,
}

/// What one commit does to some stems.
#[derive(Clone)]
pub(super) struct StemChange {
    pub stems: Arc<Stems>,
    pub gains: Vec<Gains>,
}

impl StemChange {
    /// As [`super::Change::of_births`].
    pub fn of_births(
        stems: &Arc<Stems>,
        segment: &KeywordSegment,
        commits: usize,
        commit_of: impl Fn(u32) -> usize,
    ) -> Vec<Self> {
        // Each row's words, as their longest stems. A row has room for as many as it is long.
        let mut starts = vec![0];
        (0..segment.rows()).for_each(|row| starts.push(starts[row as usize] + segment.length(row) as usize));
        let (mut ids, mut ends) = (vec![0; segment.lengths.total() as usize], starts.clone());
        let mut passed = 0;
        for (head, list) in segment.heads() {
            let id = stems.longest_in_next(head, &mut passed);
            list.for_each(|_, row| {
                ids[ends[row as usize]] = id;
                ends[row as usize] += 1;
            });
        }
        let mut rows = vec![Vec::new(); commits];
        (0..segment.rows()).for_each(|row| rows[commit_of(row)].push(row as usize));
        let mut counter = StemCounter::new(stems);
        let of_commit = |rows: Vec<usize>| {
            for &row in &rows {
                counter.waiting.extend_from_slice(&ids[starts[row]..ends[row]]);
                counter.end_row(1);
            }
            Self {
                stems: stems.clone(),
                gains: Vec::from_iter((!rows.is_empty()).then(|| counter.take_gains())),
            }
        };
        rows.into_iter().map(of_commit).collect()
    }
}

#[derive(Clone, Copy)]
struct Count {
    parent: StemId,
    /// The row that last counted.
    row: u16,
    documents: i32,
}

/// Counts each stem once for each row that has it.
pub(super) struct StemCounter {
    stems: Arc<Stems>,
    counts: Vec<Count>,
    row: u16,
    /// The present row's words, and the stems that are yet to be counted for it.
    words: Vec<(u128, usize)>,
    waiting: Vec<StemId>,
}

impl StemCounter {
    pub fn new(stems: &Arc<Stems>) -> Self {
        let counts = stems.parents.iter().map(|&parent| Count { parent, row: 0, documents: 0 }).collect();
        Self { stems: stems.clone(), counts, row: 0, words: Vec::new(), waiting: Vec::new() }
    }

    /// Takes a word's [head](tidemark_text::Word::head).
    #[inline(always)]
    pub fn add_word(&mut self, head: u128) {
        let head = first_bytes(head, *LENGTHS.end());
        let slot = self.stems.home(head);
        tidemark_segment::prefetch(&self.stems.slots[slot]);
        self.words.push((head, slot));
    }

    /// Takes words' numbers in the book of codes.
    #[inline(always)]
    pub fn add_coded(&mut self, words: &[u16]) {
        self.waiting.extend(words.iter().map(|&word| self.stems.of_book[usize::from(word)]));
    }

    /// Counts a row of the words added since the last, as so many documents.
    pub fn end_row(&mut self, documents: i32) {
        if self.row == u16::MAX {
            self.counts.iter_mut().for_each(|count| count.row = 0);
            self.row = 0;
        }
        self.row += 1;
        self.stems.add_longest(&mut self.words, &mut self.waiting);
        self.words.clear();
        // Each pass leaves the parents of the stems that were new to the row, and takes no branch on that.
        let (mut waiting, counts, row) = (&mut self.waiting[..], &mut self.counts[..], self.row);
        counts[0].row = row;
        while !waiting.is_empty() {
            let mut kept = 0;
            for place in 0..waiting.len() {
                let count = &mut counts[usize::from(waiting[place])];
                let is_new = std::mem::replace(&mut count.row, row) != row;
                count.documents += documents * i32::from(is_new);
                waiting[kept] = count.parent;
                kept += usize::from(is_new);
            }
            waiting = &mut waiting[..kept];
        }
        self.waiting.clear();
    }

    pub fn take_gains(&mut self) -> Gains {
        let (mut ids, mut documents, mut kept) = (vec![0; self.counts.len()], vec![0; self.counts.len()], 0);
        for (id, count) in (0..).zip(&mut self.counts) {
            (ids[kept], documents[kept]) = (id, count.documents);
            kept += usize::from(std::mem::take(&mut count.documents) != 0);
        }
        Gains { ids: ids[..kept].into(), documents: documents[..kept].into() }
    }
}
