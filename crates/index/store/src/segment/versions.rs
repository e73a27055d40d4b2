//! The sections of a segment that have its rows' versions. Only opening, merging and erasure read them.
//!
//! Rows are taken a block at a time. A block has [`columns`] of their revisions, births, times and stamps, and one that
//! says which rows continue a run. Two more have the first revision and time of just those rows.

use std::{
    hint::select_unpredictable,
    io::{self, Write},
};

use tidemark_core::PutStamp;
use tidemark_segment::{Damaged, Origin, Paged, SectionWriter, Sections, prefetch};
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

/// A version as these sections have it.
#[derive(Clone, Copy)]
struct StoredVersion<'a> {
    /// As [`FixedVersion::to_numbers`].
    numbers: [u64; 5],
    stamp: u64,
    between: &'a [u8],
}

impl<'a> From<&'a Version> for StoredVersion<'a> {
    fn from(version: &'a Version) -> Self {
        Self { numbers: version.fixed.to_numbers(), stamp: version.stamp.0, between: &version.between }
    }
}

/// Takes the versions of a segment's rows, in order.
struct VersionWriter<'a, 'b> {
    rows: u32,
    block: [Vec<u64>; 7],
    packed: Vec<u8>,
    between: Vec<u8>,
    out: &'a mut SectionWriter<'b>,
}

impl<'a, 'b> VersionWriter<'a, 'b> {
    fn new(out: &'a mut SectionWriter<'b>) -> io::Result<Self> {
        out.begin(BLOCKS)?;
        let block = std::array::from_fn(|_| Vec::with_capacity(BLOCK_ROWS));
        Ok(Self { rows: 0, block, packed: Vec::new(), between: Vec::new(), out })
    }

    #[inline]
    fn add(&mut self, StoredVersion { numbers, stamp, between }: StoredVersion<'_>) -> io::Result<()> {
        let [revisions, births, times, stamps, continues, first_revisions, first_times] = &mut self.block;
        let [revision, born, time, first_revision, first_time] = numbers;
        let continues_a_run = (first_revision, first_time) != (revision, time);
        revisions.push(revision);
        births.push(born);
        times.push(time);
        stamps.push(stamp);
        continues.push(continues_a_run.into());
        // It can't be foreseen, so no branch depends on it.
        for (column, value) in [(first_revisions, first_revision), (first_times, first_time)] {
            column.push(value);
            column.truncate(column.len() - usize::from(!continues_a_run));
        }
        if !between.is_empty() {
            // A length and then the bytes, as postcard would write them one by one.
            self.between =
                postcard::to_extend(&(self.rows, between.len()), std::mem::take(&mut self.between))
                    .expect("writing to memory cannot fail");
            self.between.extend_from_slice(between);
        }
        self.rows += 1;
        if revisions.len() == BLOCK_ROWS { self.end_block() } else { Ok(()) }
    }

    fn end_block(&mut self) -> io::Result<()> {
        self.packed.clear();
        for column in &mut self.block {
            columns::pack(column, &mut self.packed);
            column.clear();
        }
        self.out.write_all(&self.packed)
    }

    fn finish(mut self) -> io::Result<()> {
        self.end_block()?;
        self.out.section(BETWEEN, &self.between)
    }
}

/// Unpacks a segment's versions as far as they are asked for.
struct VersionReader<'a> {
    /// What is yet to be unpacked of both sections, and how many rows that is.
    blocks: &'a [u8],
    between: &'a [u8],
    rows_left: usize,
    /// Those of the rows from `first` on. If rows are asked for in order, that is one block.
    unpacked: Vec<StoredVersion<'a>>,
    first: usize,
    is_in_order: bool,
}

impl<'a> VersionReader<'a> {
    #[inline]
    fn get(&mut self, row: usize) -> Result<StoredVersion<'a>, Damaged> {
        while row >= self.first + self.unpacked.len() {
            self.unpack_block().ok_or(Damaged::Malformed(BLOCKS))?;
        }
        Ok(self.unpacked[row - self.first])
    }

    fn unpack_block(&mut self) -> Option<()> {
        if self.is_in_order {
            self.first += self.unpacked.len();
            self.unpacked.clear();
        }
        let count = Some(BLOCK_ROWS.min(self.rows_left)).filter(|&count| count > 0)?;
        let (mut own, mut first) = ([[0; BLOCK_ROWS]; 5], [[0; BLOCK_ROWS]; 2]);
        own.iter_mut().try_for_each(|column| columns::unpack(&mut self.blocks, &mut column[..count]))?;
        let [revisions, births, times, stamps, continues] = &own;
        let continuing = continues[..count].iter().filter(|&&flag| flag != 0).count();
        first
            .iter_mut()
            .try_for_each(|column| columns::unpack(&mut self.blocks, &mut column[..continuing]))?;
        let mut next = 0;
        self.unpacked.extend((0..count).map(|row| {
            let (own, runs_on) = ((revisions[row], times[row]), continues[row] != 0);
            let (first_revision, first_time) =
                select_unpredictable(runs_on, (first[0][next], first[1][next]), own);
            next += usize::from(runs_on);
            let numbers = [own.0, births[row], own.1, first_revision, first_time];
            StoredVersion { numbers, stamp: stamps[row], between: &[] }
        }));
        self.rows_left -= count;
        while !self.between.is_empty() {
            let ((row, between), rest) = postcard::take_from_bytes::<(u32, &[u8])>(self.between).ok()?;
            let Some(version) = self.unpacked.get_mut((row as usize).checked_sub(self.first)?) else { break };
            (version.between, self.between) = (between, rest);
        }
        (self.rows_left > 0 || self.blocks.is_empty() && self.between.is_empty()).then_some(())
    }
}

impl VersionSections {
    pub fn write<'a>(
        versions: impl Iterator<Item = &'a Version>,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        let mut writer = VersionWriter::new(out)?;
        versions.into_iter().try_for_each(|version| writer.add(version.into()))?;
        writer.finish()
    }

    /// Each input comes with its number of rows.
    pub fn merge(inputs: &[(&Self, u32)], origins: &[Origin], out: &mut SectionWriter<'_>) -> io::Result<()> {
        const AHEAD: usize = 16;
        let mut last_rows = vec![0; inputs.len()];
        let is_in_order =
            origins.iter().all(|it| std::mem::replace(&mut last_rows[it.segment as usize], it.row) <= it.row);
        let earlier = inputs.iter().map(|&(input, rows)| match input.stored {
            Stored::Blocks(_) => Ok(Vec::new()),
            Stored::Compressed { .. } => input.read(rows as usize),
        });
        let earlier: Vec<_> = earlier.collect::<Result<_, _>>().map_err(io::Error::other)?;
        let mut readers = Vec::from_iter(inputs.iter().zip(&earlier).map(|(&(input, rows), earlier)| {
            let mut reader = input.reader(rows as usize, is_in_order);
            reader.unpacked.extend(earlier.iter().map(StoredVersion::from));
            reader
        }));
        let mut writer = VersionWriter::new(out)?;
        for (place, origin) in origins.iter().enumerate() {
            if let Some(later) = origins.get(place + AHEAD).filter(|_| !is_in_order) {
                prefetch(readers[later.segment as usize].unpacked.as_ptr().wrapping_add(later.row as usize));
            }
            writer
                .add(readers[origin.segment as usize].get(origin.row as usize).map_err(io::Error::other)?)?;
        }
        writer.finish()
    }

    fn reader(&self, rows: usize, is_in_order: bool) -> VersionReader<'_> {
        let (blocks, between) = match &self.stored {
            Stored::Blocks(blocks) => {
                (blocks.read_all(), self.between.as_ref().map_or(&[][..], Paged::read_all))
            }
            Stored::Compressed { .. } => Default::default(),
        };
        let unpacked = Vec::with_capacity(if is_in_order { BLOCK_ROWS } else { rows });
        VersionReader { blocks, between, rows_left: rows, unpacked, first: 0, is_in_order }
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
        let Stored::Compressed { fixed, stamps } = &self.stored else {
            let (mut reader, mut versions) = (self.reader(rows, true), Vec::with_capacity(rows));
            for row in 0..rows {
                let StoredVersion { numbers, stamp, between } = reader.get(row)?;
                let fixed = FixedVersion::from_numbers(numbers).ok_or(Damaged::Malformed(BLOCKS))?;
                versions.push(Version { fixed, stamp: PutStamp(stamp), between: between.into() });
            }
            return Ok(versions);
        };
        let mut versions = self.read_compressed(fixed, stamps.as_ref(), rows)?;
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
        let bytes = Vec::from_iter((0..[0, 0, 3, 200][random.random_range(0..4)]).map(|_| random.random()));
        let between = bytes[..].into();
        Version { fixed: FixedVersion::from_numbers(numbers).unwrap(), stamp, between }
    }

    fn opened(write: impl FnOnce(&mut SectionWriter<'_>)) -> VersionSections {
        let mut bytes = Vec::new();
        let mut out = SectionWriter::new(&mut bytes);
        write(&mut out);
        out.finish().unwrap();
        VersionSections::open(&Sections::open(bytes.into()).unwrap()).unwrap()
    }

    fn read_back(rows: usize, write: impl FnOnce(&mut SectionWriter<'_>)) -> Result<String, Damaged> {
        Ok(format!("{:?}", opened(write).read(rows)?))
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
                    postcard::to_io(&(row, &version.between[..]), &mut *out).unwrap();
                }
            };
            assert_eq!(read_back(rows, write_as_before), Ok(format!("{versions:?}")));

            let both = [opened(write), opened(write_as_before)];
            let kept = (0..rows as u32).filter(|row| row % 5 != 1 && !(200..600).contains(row));
            let mut origins = Vec::from_iter(kept.map(|row| Origin { segment: row % 2, row }));
            for _ in ["in order", "out of it"] {
                let inputs = both.each_ref().map(|input| (input, rows as u32));
                let merged =
                    read_back(origins.len(), |out| VersionSections::merge(&inputs, &origins, out).unwrap());
                let wanted = Vec::from_iter(origins.iter().map(|origin| &versions[origin.row as usize]));
                assert_eq!(merged, Ok(format!("{wanted:?}")));
                origins.reverse();
            }
        }
    }
}
