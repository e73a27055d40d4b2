//! The short form in which an [entry](super::entry) keeps its versions.
//!
//! A version is written as its differences from a *like* one, such as the same put in another index. Most of those
//! differences are zero or small, so a usual version takes four or five bytes.

use std::slice;

use tidemark_core::{Commit, PutStamp};

use super::version::Version;

/// The most bytes that one number takes.
pub const MAX_NUMBER_BYTES: usize = 9;
/// The most numbers that one version takes.
pub const MAX_VERSION_NUMBERS: usize = 6;

/// The two low bits of a version's time say which further numbers follow it.
const HAS_OWN_REVISIONS: i64 = 1;
const HAS_OWN_FIRST_TIME: i64 = 2;

/// The two low bits of a stamp's commit say where the stamp lies between that commit and the next.
const ZERO_STAMP: i64 = 0;
const AT_COMMIT: i64 = 1;
const BEFORE_NEXT_COMMIT: i64 = 2;
const STEP_FOLLOWS: i64 = 3;

/// The commit that the stamp of a version is expected to name. A stamp counts commits as clients do, which can be far
/// ahead of the store's own count.
fn expected_commit(born: Commit, like: Option<&Version>) -> i64 {
    let like = like.filter(|like| like.stamp != PutStamp::ZERO);
    born.0 as i64 + like.map_or(0, |like| like.stamp.commit().0 as i64 - like.born().0 as i64)
}

/// Writes varints, as postcard does, into a buffer that must have room for them.
pub struct Packer<'a> {
    pub buffer: &'a mut [u8],
    pub length: usize,
}

impl Packer<'_> {
    #[inline]
    pub fn write<const N: usize>(&mut self, numbers: [i64; N]) {
        numbers.into_iter().for_each(|number| self.write_unsigned((number << 1 ^ number >> 63) as u64));
    }

    #[inline]
    pub fn write_unsigned(&mut self, mut rest: u64) {
        while rest >= 0x80 {
            self.buffer[self.length] = rest as u8 | 0x80;
            self.length += 1;
            rest >>= 7;
        }
        self.buffer[self.length] = rest as u8;
        self.length += 1;
    }

    /// Writes all of a version but its birth and the arrivals between.
    pub fn write_version(&mut self, version: &Version, like: Option<&Version>) {
        let own = version.numbers();
        // With no like version, the first put is like the put itself.
        let base = like.map_or([0, 0, own[0], own[1]], Version::numbers);
        let [revision, time, first_revision, first_time] =
            std::array::from_fn(|place| own[place] - base[place]);
        let has_revisions = revision != 0 || first_revision != 0;
        let has_first_time = own[3] != own[1];
        let flags =
            i64::from(has_revisions) * HAS_OWN_REVISIONS + i64::from(has_first_time) * HAS_OWN_FIRST_TIME;
        self.write([time << 2 | flags]);
        if has_revisions {
            self.write([revision, first_revision]);
        }
        if has_first_time {
            self.write([first_time]);
        }
        self.write_stamp(version.stamp, expected_commit(version.born(), like));
    }

    fn write_stamp(&mut self, stamp: PutStamp, expected: i64) {
        let commit = stamp.commit();
        let later = (commit.0 as i64 - expected) << 2;
        if stamp == PutStamp::ZERO {
            self.write([ZERO_STAMP]);
        } else if stamp == PutStamp::at(commit) {
            self.write([later | AT_COMMIT]);
        } else if stamp == PutStamp::before(commit.next()) {
            self.write([later | BEFORE_NEXT_COMMIT]);
        } else {
            self.write([later | STEP_FOLLOWS, (stamp.0 - PutStamp::at(commit).0) as i64]);
        }
    }
}

/// The next numbers that a [`Packer`] wrote. A general decoder took a fifth of the time of applying.
#[inline]
pub fn read<const N: usize>(bytes: &mut slice::Iter<'_, u8>) -> [i64; N] {
    let mut numbers = [0; N];
    for number in &mut numbers {
        let value = read_unsigned(bytes);
        *number = (value >> 1) as i64 ^ -((value & 1) as i64);
    }
    numbers
}

#[inline]
pub fn read_unsigned(bytes: &mut slice::Iter<'_, u8>) -> u64 {
    let (mut value, mut shift) = (0, 0);
    for &byte in bytes.by_ref() {
        value |= u64::from(byte & 0x7f).wrapping_shl(shift);
        shift += 7;
        if byte < 0x80 {
            break;
        }
    }
    value
}

/// Reads what [`Packer::write_version`] wrote.
pub fn read_version(bytes: &mut slice::Iter<'_, u8>, born: Commit, like: Option<&Version>) -> Version {
    let [flagged_time] = read(bytes);
    let [revision, first_revision] = if flagged_time & HAS_OWN_REVISIONS == 0 { [0, 0] } else { read(bytes) };
    let later = flagged_time >> 2;
    let base = like.map_or([0, 0, revision, later], Version::numbers);
    let time = base[1] + later;
    let first_time =
        if flagged_time & HAS_OWN_FIRST_TIME == 0 { time } else { base[3] + read::<1>(bytes)[0] };
    let mut version =
        Version::from_numbers(born, [base[0] + revision, time, base[2] + first_revision, first_time]);
    version.stamp = read_stamp(bytes, expected_commit(born, like));
    version
}

fn read_stamp(bytes: &mut slice::Iter<'_, u8>, expected: i64) -> PutStamp {
    let [flagged] = read(bytes);
    let commit = Commit((expected + (flagged >> 2)) as u64);
    match flagged & 3 {
        ZERO_STAMP => PutStamp::ZERO,
        AT_COMMIT => PutStamp::at(commit),
        BEFORE_NEXT_COMMIT => PutStamp::before(commit.next()),
        _ => PutStamp(PutStamp::at(commit).0 + read::<1>(bytes)[0] as u64),
    }
}
