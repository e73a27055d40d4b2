//! The sections of a segment that have its rows' versions. Only opening, merging and erasure read them.
//!
//! Rows are taken a block at a time. A block has [`columns`] of their revisions, births, times and stamps, and one that
//! says which rows continue a run. Two more have the first revision and time of just those rows.

use std::io::{self, Write};

use tidemark_core::PutStamp;
use tidemark_segment::{Damaged, Paged, SectionWriter, Sections, prefetch_all};
use zerocopy::{FromBytes, IntoBytes, little_endian::U64};

use super::columns;
use crate::table::{FixedVersion, Version};

const BLOCKS: &str = "s.vcols";
/// In postcard, the row and [`Version::between`] of the few versions that have any. A file of version 1 lacks it.
const BETWEEN: &str = "s.revs";
/// Earlier files have these two in place of [`BLOCKS`], in zstd. A file from before version 5 lacks the stamps.
const OLD_FIXED: &str = "s.vers";
const OLD_STAMPS: &str = "s.stamps";

const BLOCK_ROWS: usize = 256;

enum Stored {
    Blocks(Paged),
    Compressed { fixed: Paged, stamps: Option<Paged> },
}

pub struct VersionSections {
    stored: Stored,
    between: Option<Paged>,
}

impl VersionSections {
    pub fn write<'a>(
        versions: impl Iterator<Item = &'a Version>,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        out.begin(BLOCKS)?;
        let mut rows = (0_u32..).zip(versions).peekable();
        let mut block: [Vec<u64>; 7] = std::array::from_fn(|_| Vec::with_capacity(BLOCK_ROWS));
        let mut packed = Vec::new();
        let mut between = Vec::new();
        while rows.peek().is_some() {
            let [revisions, births, times, stamps, continues, first_revisions, first_times] = &mut block;
            // A merge takes them from all over its inputs.
            let own = Vec::from_iter(rows.by_ref().take(BLOCK_ROWS));
            prefetch_all(own.iter().map(|&(_, version)| std::ptr::from_ref(version)));
            for (row, version) in own {
                let [revision, born, time, first_revision, first_time] = version.fixed.to_numbers();
                let continues_a_run = (first_revision, first_time) != (revision, time);
                revisions.push(revision);
                births.push(born);
                times.push(time);
                stamps.push(version.stamp.0);
                continues.push(continues_a_run.into());
                if continues_a_run {
                    first_revisions.push(first_revision);
                    first_times.push(first_time);
                }
                if !version.between.is_empty() {
                    // A length and then the bytes, as postcard would write them one by one.
                    between = postcard::to_extend(&(row, version.between.len()), between)
                        .expect("writing to memory cannot fail");
                    between.extend_from_slice(&version.between);
                }
            }
            for column in &mut block {
                columns::pack(column, &mut packed);
                column.clear();
            }
            out.write_all(&packed)?;
            packed.clear();
        }
        out.section(BETWEEN, &between)
    }

    pub fn open(sections: &Sections) -> Result<Self, Damaged> {
        let stored = match sections.paged(BLOCKS) {
            Ok(blocks) => Stored::Blocks(blocks),
            Err(_) => Stored::Compressed {
                fixed: sections.paged(OLD_FIXED)?,
                stamps: sections.paged(OLD_STAMPS).ok(),
            },
        };
        Ok(Self { stored, between: sections.paged(BETWEEN).ok() })
    }

    pub fn bytes(&self) -> usize {
        let stored = match &self.stored {
            Stored::Blocks(blocks) => blocks.len(),
            Stored::Compressed { fixed, stamps } => fixed.len() + stamps.as_ref().map_or(0, Paged::len),
        };
        stored + self.between.as_ref().map_or(0, Paged::len)
    }

    /// The version of each of the segment's rows.
    pub fn read(&self, rows: usize) -> Result<Vec<Version>, Damaged> {
        let mut versions = match &self.stored {
            Stored::Blocks(blocks) => {
                read_blocks(blocks.read_all(), rows).ok_or(Damaged::Malformed(BLOCKS))?
            }
            Stored::Compressed { fixed, stamps } => self.read_compressed(fixed, stamps.as_ref(), rows)?,
        };
        let mut rest = self.between.as_ref().map_or(&[][..], Paged::read_all);
        while !rest.is_empty() {
            let (row, between): (u32, &[u8]);
            ((row, between), rest) =
                postcard::take_from_bytes(rest).map_err(|_| Damaged::Malformed(BETWEEN))?;
            versions.get_mut(row as usize).ok_or(Damaged::Malformed(BETWEEN))?.between = between.into();
        }
        Ok(versions)
    }

    fn read_compressed(
        &self,
        fixed: &Paged,
        stamps: Option<&Paged>,
        rows: usize,
    ) -> Result<Vec<Version>, Damaged> {
        let stamps = stamps.map(|section| decompress::<U64>(OLD_STAMPS, section, rows)).transpose()?;
        let version = |(row, fixed): (usize, FixedVersion)| {
            let version = match self.between {
                Some(_) => Version { fixed, ..Version::default() },
                None => Version::with_unknown_between(fixed),
            };
            let stamp = match &stamps {
                Some(stamps) => PutStamp(stamps[row].get()),
                // A replica that reads the same put from an old batch of the log gives it the same stamp.
                None => PutStamp::before(version.born()),
            };
            Version { stamp, ..version }
        };
        Ok(decompress(OLD_FIXED, fixed, rows)?.into_iter().enumerate().map(version).collect())
    }
}

fn read_blocks(mut bytes: &[u8], rows: usize) -> Option<Vec<Version>> {
    let mut versions = Vec::with_capacity(rows);
    let mut own = [[0; BLOCK_ROWS]; 5];
    let mut first = [[0; BLOCK_ROWS]; 2];
    while versions.len() < rows {
        let count = BLOCK_ROWS.min(rows - versions.len());
        own.iter_mut().try_for_each(|column| columns::unpack(&mut bytes, &mut column[..count]))?;
        let [revisions, births, times, stamps, continues] = &own;
        let continuing = continues[..count].iter().filter(|&&flag| flag != 0).count();
        first.iter_mut().try_for_each(|column| columns::unpack(&mut bytes, &mut column[..continuing]))?;
        let mut firsts = first[0].iter().copied().zip(first[1]);
        for row in 0..count {
            let (first_revision, first_time) =
                if continues[row] == 0 { (revisions[row], times[row]) } else { firsts.next()? };
            let fixed = FixedVersion::from_numbers([
                revisions[row],
                births[row],
                times[row],
                first_revision,
                first_time,
            ])?;
            versions.push(Version { fixed, stamp: PutStamp(stamps[row]), between: Box::default() });
        }
    }
    bytes.is_empty().then_some(versions)
}

fn decompress<T: FromBytes + IntoBytes + Default + Clone>(
    name: &'static str,
    section: &Paged,
    count: usize,
) -> Result<Vec<T>, Damaged> {
    let mut items = vec![T::default(); count];
    let bytes = zstd::bulk::decompress_to_buffer(section.read_all(), items.as_mut_bytes());
    if bytes.ok() == Some(count * size_of::<T>()) { Ok(items) } else { Err(Damaged::Malformed(name)) }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn random_version(random: &mut StdRng) -> Version {
        let mut number = |most_bits: u32| random.random::<u64>() >> random.random_range(64 - most_bits..64);
        let mut numbers = [56, 48, 48, 56, 48].map(&mut number);
        let stamp = PutStamp(number(64));
        for (first, own) in [(3, 0), (4, 2)] {
            numbers[first] = numbers[if random.random() { first } else { own }];
        }
        let between = (0..[0, 0, 3, 200][random.random_range(0..4)]).map(|_| random.random()).collect();
        Version { fixed: FixedVersion::from_numbers(numbers).unwrap(), stamp, between }
    }

    fn read_back(rows: usize, write: impl FnOnce(&mut SectionWriter<'_>)) -> Result<String, Damaged> {
        let mut bytes = Vec::new();
        let mut out = SectionWriter::new(&mut bytes);
        write(&mut out);
        out.finish().unwrap();
        Ok(format!("{:?}", VersionSections::open(&Sections::open(bytes.into())?)?.read(rows)?))
    }

    #[test]
    fn versions_read_back_from_blocks_and_from_the_sections_of_earlier_files() {
        let random = &mut StdRng::seed_from_u64(1);
        for rows in [0, 1, BLOCK_ROWS - 1, BLOCK_ROWS, BLOCK_ROWS + 1, 1000] {
            let versions = Vec::from_iter((0..rows).map(|_| random_version(random)));
            let write = |out: &mut SectionWriter<'_>| VersionSections::write(versions.iter(), out).unwrap();
            assert_eq!(read_back(rows, write), Ok(format!("{versions:?}")));
            assert!(read_back(rows + BLOCK_ROWS, write).is_err());

            let write_as_before = |out: &mut SectionWriter<'_>| {
                let fixed = Vec::from_iter(versions.iter().map(|version| version.fixed));
                let stamps = Vec::from_iter(versions.iter().map(|version| U64::new(version.stamp.0)));
                out.section(OLD_FIXED, &zstd::bulk::compress(fixed.as_bytes(), 1).unwrap()).unwrap();
                out.section(OLD_STAMPS, &zstd::bulk::compress(stamps.as_bytes(), 1).unwrap()).unwrap();
                out.begin(BETWEEN).unwrap();
                for (row, version) in (0_u32..).zip(&versions).filter(|(_, it)| !it.between.is_empty()) {
                    postcard::to_io(&(row, &version.between), &mut *out).unwrap();
                }
            };
            assert_eq!(read_back(rows, write_as_before), Ok(format!("{versions:?}")));
        }
    }
}
