//! Reads that the device or its file system could not carry out. Most disks report decay so, and not as wrong bytes.

use std::io;

use rustix::io::Errno;

/// What Linux gives for a bad sector, and for a checksum of the device or the file system that has failed.
const SIGNS: [Errno; 4] = [Errno::IO, Errno::NODATA, Errno::BADMSG, Errno::ILSEQ];

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Unreadable(String);

/// Whether the disk could not give back what it had stored. That may be for good, or pass as a volume's outage does.
pub fn is_unreadable(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<Unreadable>())
}

pub(super) fn is_sign(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|number| SIGNS.contains(&number))
}

pub(super) fn error(message: String) -> io::Error {
    io::Error::other(Unreadable(message))
}
