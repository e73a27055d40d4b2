//! Numbers a new segment's words in the order in which they are first seen.
//!
//! In a small segment a third of all occurrences are of a new word, so a branch on that would be guessed wrong all
//! the time. Here a new word and a known one take the same steps.

use foldhash::HashMap;
use tidemark_text::Word;

use super::dictionary::Spelling;
use crate::{
    head::{head_of, length_of},
    word_key::WordKey,
};

#[derive(Clone, Copy, Default)]
struct Slot {
    key: WordKey,
    number: u32,
}

pub(super) struct Vocabulary {
    /// A power of two, of which at most half are taken.
    slots: Vec<Slot>,
    /// By number.
    keys: Vec<WordKey>,
    /// The words that are too long to be their own keys, and their places in this list.
    long_words: Vec<Box<str>>,
    long_places: HashMap<Box<str>, u32>,
}

impl Vocabulary {
    pub fn with_room_for(words: usize) -> Self {
        let slots = vec![Slot::default(); (2 * words).next_power_of_two()];
        Self {
            slots,
            keys: Vec::with_capacity(words),
            long_words: Vec::new(),
            long_places: HashMap::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// A key that no other word has in this vocabulary.
    #[inline(always)]
    pub fn key(&mut self, word: &Word<'_>) -> WordKey {
        if word.text.len() <= WordKey::EXACT_BYTES {
            WordKey::of_read(word)
        } else {
            self.long_key(word.text)
        }
    }

    /// As [`Self::key`].
    pub fn key_of_text(&mut self, word: &str) -> WordKey {
        if word.len() <= WordKey::EXACT_BYTES { WordKey::of(word.as_bytes()) } else { self.long_key(word) }
    }

    /// As [`Self::key`], for an ASCII word that its head has whole.
    #[inline(always)]
    pub fn key_of_head(&mut self, head: u128) -> WordKey {
        if length_of(head) <= WordKey::EXACT_BYTES {
            WordKey::from_bits(head)
        } else {
            self.long_key(str::from_utf8(&head.to_le_bytes()[..length_of(head)]).expect("it is ASCII"))
        }
    }

    /// Starts loading a key's slot, while further words are read.
    #[inline(always)]
    pub fn expect(&self, key: WordKey) -> WordKey {
        tidemark_segment::prefetch(&self.slots[home(&self.slots, key)]);
        key
    }

    fn long_key(&mut self, word: &str) -> WordKey {
        WordKey::standing_for(self.long_places.get(word).copied().unwrap_or_else(|| {
            let place = self.long_words.len() as u32;
            self.long_words.push(word.into());
            self.long_places.insert(word.into(), place);
            place
        }))
    }

    /// Appends each key's number.
    #[inline(never)]
    pub fn number(&mut self, keys: &[WordKey], numbers: &mut Vec<u32>) {
        // In pieces, so that room is made for words as they turn out to be new.
        for keys in keys.chunks(1024) {
            let mut known = self.keys.len();
            if 2 * (known + keys.len()) > self.slots.len() {
                self.grow(known + keys.len());
            }
            self.keys.resize(known + keys.len(), WordKey::default());
            let (slots, by_number) = (&mut self.slots[..], &mut self.keys[..]);
            numbers.extend(keys.iter().map(|&key| {
                let slot = find(slots, key);
                let is_new = slot.key.is(WordKey::default());
                *slot =
                    Slot { key, number: std::hint::select_unpredictable(is_new, known as u32, slot.number) };
                by_number[known] = key;
                known += usize::from(is_new);
                slot.number
            }));
            self.keys.truncate(known);
        }
    }

    fn grow(&mut self, words: usize) {
        self.slots = vec![Slot::default(); (2 * words).next_power_of_two()];
        for (number, &key) in (0..).zip(&self.keys) {
            *find(&mut self.slots, key) = Slot { key, number };
        }
    }

    /// The keys of these words, as bytes. In a loop of their own, the cache misses overlap.
    pub fn keys(&self, numbers: &[u32]) -> Vec<[u8; Spelling::PADDED_BYTES]> {
        numbers.iter().map(|&number| self.keys[number as usize].bits().to_le_bytes()).collect()
    }

    /// The word that has one of [those](Self::keys).
    #[inline(always)]
    pub fn spelling<'a>(&'a self, key: &'a [u8; Spelling::PADDED_BYTES]) -> Spelling<'a> {
        match WordKey::from_bits(u128::from_le_bytes(*key)).head() {
            Ok(head) => Spelling { padded: key, length: length_of(head) },
            Err(place) => {
                let word = self.long_words[place as usize].as_bytes();
                Spelling { padded: word, length: word.len() }
            }
        }
    }

    /// The words' numbers, in the order of their spellings.
    pub fn sorted(&self) -> Vec<u32> {
        // A number with as much of its word's start as fits above it: plain integers sort quickest.
        let number_mask = self.keys.len().next_power_of_two() as u64 - 1;
        // The first 16 bytes as a number, and the rest.
        let parts = |key: &WordKey| match key.head() {
            Ok(head) => (head.swap_bytes(), &[][..]),
            Err(place) => {
                let word = self.long_words[place as usize].as_bytes();
                (head_of(word).swap_bytes(), &word[word.len().min(16)..])
            }
        };
        let packed =
            (0..).zip(&self.keys).map(|(number, key)| (parts(key).0 >> 64) as u64 & !number_mask | number);
        let mut packed: Vec<u64> = packed.collect();
        packed.sort_unstable();
        for alike in packed.chunk_by_mut(|a, b| (a ^ b) <= number_mask).filter(|alike| alike.len() > 1) {
            alike.sort_unstable_by_key(|packed| parts(&self.keys[(packed & number_mask) as usize]));
        }
        packed.into_iter().map(|packed| (packed & number_mask) as u32).collect()
    }
}

#[inline(always)]
fn home(slots: &[Slot], key: WordKey) -> usize {
    (key.table_hash() >> 32) as usize & (slots.len() - 1)
}

/// The key's slot, or the free one that it would take.
#[inline(always)]
fn find(slots: &mut [Slot], key: WordKey) -> &mut Slot {
    let mut place = home(slots, key);
    while slots[place].key.keeps_out(key) {
        place = (place + 1) & (slots.len() - 1);
    }
    &mut slots[place]
}
