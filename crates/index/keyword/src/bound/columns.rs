//! The inner loops over a *column*: a term's tf in each of a run of rows, as a byte that stops at 255.

use zerocopy::little_endian::U64;

/// The tfs of the 64 rows that one word of bits stands for.
pub(crate) type Line = [u8; 64];

/// Which instructions to use. All give the same bytes.
#[derive(Clone, Copy)]
pub(crate) struct Columns(Level);

/// Made only after its features have been found.
#[derive(Clone, Copy)]
enum Level {
    Plain,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

macro_rules! quickest {
    ($self:ident.$name:ident($($argument:expr),*)) => {
        match $self.0 {
            // SAFETY: the features are present.
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => return unsafe { avx512::$name($($argument),*) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => return unsafe { avx2::$name($($argument),*) },
            Level::Plain => {}
        }
    };
}

impl Columns {
    /// All that this processor can run, the quickest first.
    fn available() -> impl Iterator<Item = Self> {
        #[cfg(target_arch = "x86_64")]
        let has_avx2 = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt");
        let levels = [
            #[cfg(target_arch = "x86_64")]
            (has_avx2 && is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512vbmi2"))
                .then_some(Level::Avx512),
            #[cfg(target_arch = "x86_64")]
            has_avx2.then_some(Level::Avx2),
            Some(Level::Plain),
        ];
        levels.into_iter().flatten().map(Self)
    }

    pub fn best() -> Self {
        Self::available().next().expect("the plain loops run anywhere")
    }

    /// With more than one row in this many wanted, going through a column is quicker than looking each up.
    pub fn crowded_one_in(self) -> usize {
        match self.0 {
            Level::Plain => 4,
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => 32,
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => 64,
        }
    }

    /// Adds a dense list's tfs, which run on for a line past its last. Returns how many it took.
    pub fn add(self, column: &mut [Line], words: &[U64], tfs: &[u8]) -> usize {
        quickest!(self.add(column, words, tfs));
        let mut taken = 0;
        for (line, word) in column.iter_mut().zip(words) {
            for row in crate::encoding::ones(word.get()) {
                line[row as usize] = line[row as usize].saturating_add(tfs[taken]);
                taken += 1;
            }
        }
        taken
    }

    /// Sets the bits of the rows that have the term, and clears the others. Returns whether every tf is under 255.
    pub fn mark(self, column: &[Line], bits: &mut [usize]) -> bool {
        quickest!(self.mark(column, bits));
        for (line, word) in column.iter().zip(bits) {
            *word = (0..64).fold(0, |word, row| word | usize::from(line[row] != 0) << row);
        }
        !column.as_flattened().contains(&u8::MAX)
    }

    /// Moves the tfs of some rows to the start of `tfs`, which has a line to spare, and clears the column.
    pub fn take(self, column: &mut [Line], rows: &[usize], tfs: &mut [u8]) {
        quickest!(self.take(column, rows, tfs));
        let own = column
            .iter()
            .zip(rows)
            .flat_map(|(line, &word)| crate::encoding::ones(word as u64).map(|row| line[row as usize]));
        tfs.iter_mut().zip(own).for_each(|(tf, own)| *tf = own);
        column.fill([0; 64]);
    }
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use zerocopy::{transmute, transmute_ref};

    use super::{Line, U64};
    use crate::shuffles::{pack, spread_half};

    #[target_feature(enable = "avx2,popcnt")]
    pub fn add(column: &mut [Line], words: &[U64], tfs: &[u8]) -> usize {
        let mut taken = 0;
        for (line, word) in column.iter_mut().zip(words) {
            let own: &Line = tfs[taken..].first_chunk().expect("they run on");
            let [low_bits, high_bits]: &[[u8; 4]; 2] = transmute_ref!(word);
            let later = &own[u32::from_le_bytes(*low_bits).count_ones() as usize..];
            let [low, high]: [__m256i; 2] = transmute!(*line);
            *line = transmute!([
                _mm256_adds_epu8(low, spread_half(low_bits, own)),
                _mm256_adds_epu8(high, spread_half(high_bits, later)),
            ]);
            taken += word.get().count_ones() as usize;
        }
        taken
    }

    #[target_feature(enable = "avx2,popcnt")]
    pub fn mark(column: &[Line], bits: &mut [usize]) -> bool {
        let zero = _mm256_setzero_si256();
        let mut most = zero;
        for (&line, word) in column.iter().zip(bits) {
            let [low, high]: [__m256i; 2] = transmute!(line);
            let absent: usize = transmute!([
                _mm256_movemask_epi8(_mm256_cmpeq_epi8(low, zero)),
                _mm256_movemask_epi8(_mm256_cmpeq_epi8(high, zero)),
            ]);
            *word = !absent;
            most = _mm256_max_epu8(most, _mm256_max_epu8(low, high));
        }
        _mm256_movemask_epi8(_mm256_cmpeq_epi8(most, _mm256_set1_epi8(-1))) == 0
    }

    #[target_feature(enable = "avx2,popcnt")]
    pub fn take(column: &mut [Line], rows: &[usize], tfs: &mut [u8]) {
        let mut taken = 0;
        for (line, &word) in column.iter_mut().zip(rows) {
            pack(word as u64, line, tfs[taken..].first_chunk_mut().expect("there is a line to spare"));
            *line = [0; 64];
            taken += word.count_ones() as usize;
        }
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::{asm, x86_64::*};

    use zerocopy::transmute;

    use super::{Line, U64};

    #[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
    pub fn add(column: &mut [Line], words: &[U64], tfs: &[u8]) -> usize {
        let mut taken = 0;
        for (line, word) in column.iter_mut().zip(words) {
            let own: &Line = tfs[taken..].first_chunk().expect("they run on");
            let mut own: __m512i = transmute!(*own);
            // The instruction waits for its destination, which the compiler would not make the source.
            // SAFETY: it changes only the register that it names.
            unsafe {
                asm!("vpexpandb {0}{{{1}}}{{z}}, {0}", inout(zmm_reg) own, in(kreg) word.get(), options(pure, nomem, nostack));
            }
            *line = transmute!(_mm512_adds_epu8(transmute!(*line), own));
            taken += word.get().count_ones() as usize;
        }
        taken
    }

    #[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
    pub fn mark(column: &[Line], bits: &mut [usize]) -> bool {
        let mut most = _mm512_setzero_si512();
        for (&line, word) in column.iter().zip(bits) {
            *word = _mm512_test_epi8_mask(transmute!(line), transmute!(line)) as usize;
            most = _mm512_max_epu8(most, transmute!(line));
        }
        _mm512_cmpeq_epu8_mask(most, _mm512_set1_epi8(-1)) == 0
    }

    #[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
    pub fn take(column: &mut [Line], rows: &[usize], tfs: &mut [u8]) {
        let mut taken = 0;
        for (line, &word) in column.iter_mut().zip(rows) {
            let own: __m512i = transmute!(std::mem::replace(line, [0; 64]));
            let to: &mut Line = tfs[taken..].first_chunk_mut().expect("there is a line to spare");
            *to = transmute!(_mm512_mask_compress_epi8(own, word as u64, own));
            taken += word.count_ones() as usize;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn all_instructions_give_the_same_bytes() {
        for most_tf in [3, 200] {
            let run = |columns: Columns| {
                let (random, mut column) = (&mut StdRng::seed_from_u64(1), [[0; 64]; 9]);
                let taken = [(); 2].map(|()| {
                    let tfs = Vec::from_iter((0..640).map(|_| random.random_range(1..most_tf)));
                    columns.add(&mut column, &random.random::<[u64; 9]>().map(U64::new), &tfs)
                });
                let (mut bits, mut tfs) = ([0; 9], [0; 640]);
                let fits = columns.mark(&column, &mut bits);
                let rows = random.random::<[u64; 9]>().map(|word| word as usize);
                columns.take(&mut column, &rows, &mut tfs);
                assert_eq!((column, fits), ([[0; 64]; 9], most_tf == 3));
                (taken, bits, tfs[..rows.iter().map(|word| word.count_ones() as usize).sum()].to_vec())
            };
            Columns::available().for_each(|columns| assert_eq!(run(columns), run(Columns(Level::Plain))));
        }
    }
}
