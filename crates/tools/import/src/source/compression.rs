//! Compressed files, which are known by the endings of their names.

use std::{
    fs::File,
    io::{self, BufReader, Read},
    os::unix::fs::FileExt,
};

use bzip2::read::MultiBzDecoder;
use flate2::read::MultiGzDecoder;
use lzma_rust2::XzReader;

/// The longest window that `zstd --long` writes, 2 GiB. Only a file that has it takes that much memory.
const ZSTD_WINDOW_LOG: u32 = 31;

struct Compression {
    name: &'static str,
    ending: &'static str,
    /// Whether a file that begins with these bytes has it.
    begins: fn(&[u8]) -> bool,
    /// Each reads every stream of a file, since a parallel compressor writes several.
    open: fn(File) -> io::Result<Box<dyn Read>>,
}

const ALL: [Compression; 4] = [
    Compression {
        name: "gzip",
        ending: ".gz",
        begins: |bytes| bytes.starts_with(b"\x1f\x8b"),
        open: |file| Ok(Box::new(MultiGzDecoder::new(file))),
    },
    Compression {
        name: "bzip2",
        ending: ".bz2",
        begins: |bytes| bytes.starts_with(b"BZh") && bytes.get(4..10) == Some(b"1AY&SY"),
        open: |file| Ok(Box::new(MultiBzDecoder::new(file))),
    },
    Compression {
        name: "xz",
        ending: ".xz",
        begins: |bytes| bytes.starts_with(b"\xfd7zXZ"),
        open: |file| Ok(Box::new(XzReader::new(BufReader::new(file), true))),
    },
    Compression {
        name: "zstd",
        ending: ".zst",
        // `pzstd` begins with a frame that is to be skipped.
        begins: |bytes| matches!(bytes, [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..]),
        open: |file| {
            check_last_frame(&file)?;
            let mut decoder = zstd::Decoder::new(file)?;
            decoder.window_log_max(ZSTD_WINDOW_LOG)?;
            Ok(Box::new(decoder))
        },
    },
];

/// `pzstd` announces each frame in one of 12 bytes, which a decoder skips even if nothing follows.
fn check_last_frame(file: &File) -> io::Result<()> {
    let (Some(start), mut header) = (file.metadata()?.len().checked_sub(12), [0; 8]) else { return Ok(()) };
    file.read_exact_at(&mut header, start)?;
    match &header {
        b"\x50\x2a\x4d\x18\x04\0\0\0" => {
            Err(io::Error::other("the file is cut short: its last frame is missing"))
        }
        _ => Ok(()),
    }
}

/// The name that a file would have if it were not compressed.
pub fn plain_name(name: &str) -> &str {
    let (stem, ending) = name.split_at(name.rfind('.').unwrap_or(name.len()));
    if ALL.iter().any(|it| it.ending.eq_ignore_ascii_case(ending)) { stem } else { name }
}

/// The contents of the file that has this name.
pub fn contents(file: File, name: &str) -> io::Result<Box<dyn Read>> {
    match ALL.iter().find(|it| name.ends_with(it.ending)) {
        Some(compression) => (compression.open)(file),
        None => Ok(Box::new(file)),
    }
}

/// Refuses bytes that are still compressed.
pub fn check_plain(bytes: &[u8]) -> Result<(), String> {
    match ALL.iter().find(|it| (it.begins)(bytes)) {
        Some(Compression { name, ending, .. }) => {
            Err(format!("it is compressed with {name}; end its name in {ending}"))
        }
        None => Ok(()),
    }
}
