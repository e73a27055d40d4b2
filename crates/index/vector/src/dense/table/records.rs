//! Lists of **records**, which say whose an entry is. Each takes no more bytes than its list's largest numbers need.
//!
//! A cell has every record three times. With 10 million documents and a week's commits, a row's id takes six bytes, not ten.

use super::{Entry, RowId};

/// Enough for any record.
pub const WORD_BYTES: usize = size_of::<u128>();

/// A record has its row's document, that row's birth and perhaps its sketch's factor, in this order and little-endian.
#[derive(Clone, Copy, Default)]
pub struct Packing {
    document_bytes: u8,
    /// With the birth.
    id_bytes: u8,
}

impl Packing {
    /// Suits any row.
    pub const WIDEST: Self = Self { document_bytes: 4, id_bytes: 10 };

    pub fn narrowest(entries: &[Entry<'_>]) -> Self {
        let bytes_for = |number: fn(RowId) -> u64| {
            entries.iter().fold(1, |all, entry| all | number(entry.id)).ilog2() as u8 / 8 + 1
        };
        let document_bytes = bytes_for(|id| id.document.into());
        Self { document_bytes, id_bytes: document_bytes + bytes_for(|id| id.born) }
    }

    /// Of a record that has no factor.
    #[inline(always)]
    pub const fn id_bytes(self) -> usize {
        self.id_bytes as usize
    }

    #[inline(always)]
    pub const fn bytes_with_factor(self) -> usize {
        self.id_bytes() + size_of::<u16>()
    }

    /// An entry's record with its factor, and then zeros.
    #[inline(always)]
    pub fn word(self, entry: &Entry<'_>) -> [u8; WORD_BYTES] {
        let id = u128::from(entry.id.document) | u128::from(entry.id.born) << (8 * self.document_bytes);
        (id | u128::from(entry.factor_bits()) << (8 * self.id_bytes)).to_le_bytes()
    }
}

/// Its bytes must reach at least eight past the start of its last record.
#[derive(Clone, Copy)]
pub struct Records<'a> {
    bytes: &'a [u8],
    packing: Packing,
    record_bytes: u8,
}

impl<'a> Records<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a [u8], packing: Packing, record_bytes: usize) -> Self {
        Self { bytes, packing, record_bytes: record_bytes as u8 }
    }

    #[inline(always)]
    fn start(&self, place: u32) -> usize {
        place as usize * usize::from(self.record_bytes)
    }

    #[inline(always)]
    pub fn address(&self, place: u32) -> *const u8 {
        self.bytes.as_ptr().wrapping_add(self.start(place))
    }

    #[inline(always)]
    pub fn id(&self, place: u32) -> RowId {
        let Packing { document_bytes, id_bytes } = self.packing;
        let word = |start: usize| {
            u64::from_le_bytes(
                *self.bytes[self.start(place) + start..].first_chunk().expect("a word is there"),
            )
        };
        let low = |word: u64, bytes: u8| word & ((1 << (8 * bytes)) - 1);
        // The birth is read from the first word that has all of it.
        let skipped = id_bytes.saturating_sub(8);
        let born = word(skipped.into()) >> (8 * (document_bytes - skipped));
        RowId { document: low(word(0), document_bytes) as u32, born: low(born, id_bytes - document_bytes) }
    }

    #[inline(always)]
    pub fn has_factors(&self) -> bool {
        self.record_bytes > self.packing.id_bytes
    }

    #[inline(always)]
    pub fn document(&self, place: u32) -> u32 {
        let bytes = self.bytes[self.start(place)..].first_chunk().expect("a word is there");
        u32::from_le_bytes(*bytes) & u32::MAX >> (32 - 8 * self.packing.document_bytes)
    }

    /// The records must have factors.
    #[inline(always)]
    pub fn factor_bits(&self, place: u32) -> u16 {
        let factor = self.bytes[self.start(place) + self.packing.id_bytes()..].first_chunk();
        u16::from_le_bytes(*factor.expect("the record has one"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_of_every_length_read_back_from_the_fewest_bytes_that_hold_them() {
        for (document_bits, born_bits) in
            (1..=32).flat_map(|first| (1..=48).map(move |second| (first, second)))
        {
            let largest = RowId { document: u32::MAX >> (32 - document_bits), born: (1 << born_bits) - 1 };
            let ids = [largest, RowId { document: 0, ..largest }, RowId { born: 0, ..largest }, largest];
            let entries = ids.map(|id| Entry { sketch: &[7, 0xcd, 0xab], id, tags: [0; 2] });
            let narrowest = Packing::narrowest(&entries);
            assert_eq!(
                narrowest.id_bytes(),
                usize::div_ceil(document_bits, 8) + usize::div_ceil(born_bits, 8)
            );
            for packing in [narrowest, Packing::WIDEST] {
                for record_bytes in [packing.id_bytes(), packing.bytes_with_factor()] {
                    let mut bytes =
                        entries.map(|entry| packing.word(&entry)[..record_bytes].to_vec()).concat();
                    bytes.extend(vec![0xff; 8usize.saturating_sub(record_bytes)]);
                    let records = Records::new(&bytes, packing, record_bytes);
                    assert_eq!([0, 1, 2, 3].map(|place| records.id(place)), ids);
                    assert_eq!([0, 1, 2, 3].map(|place| records.document(place)), ids.map(|id| id.document));
                    assert!(record_bytes == packing.id_bytes() || records.factor_bits(3) == 0xabcd);
                }
            }
        }
    }
}
