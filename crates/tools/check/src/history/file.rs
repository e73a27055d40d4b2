//! A history on disk: JSON Lines under zstd. The lines are the version, the header, and then the entries.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Write},
    path::Path,
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{Entry, Header};

const VERSION: u32 = 4;

#[derive(Serialize, Deserialize)]
struct Version {
    tidemark_history: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it is not a history written by `tidemark check`")]
    NotAHistory,
    #[error("it has format version {0}, and this program reads {VERSION}; upgrade tidemark")]
    Newer(u32),
    #[error("line {0} is damaged: {1}")]
    Damaged(u64, String),
}

pub struct Writer(BufWriter<zstd::Encoder<'static, File>>);

impl Writer {
    /// Refuses to replace a file.
    pub fn create(path: &Path, header: &Header) -> io::Result<Self> {
        let mut encoder = zstd::Encoder::new(File::create_new(path)?, 3)?;
        encoder.include_checksum(true)?;
        let mut writer = Self(BufWriter::new(encoder));
        writer.line(&Version { tidemark_history: VERSION })?;
        writer.line(header)?;
        Ok(writer)
    }

    pub fn append(&mut self, entry: &Entry) -> io::Result<()> {
        self.line(entry)
    }

    pub fn finish(self) -> io::Result<()> {
        self.0.into_inner()?.finish()?.sync_all()
    }

    fn line(&mut self, value: &impl Serialize) -> io::Result<()> {
        serde_json::to_writer(&mut self.0, value)?;
        self.0.write_all(b"\n")
    }
}

/// Yields the entries one at a time. A file that was cut short yields those that are whole.
pub struct Reader {
    input: BufReader<zstd::Decoder<'static, BufReader<File>>>,
    line: String,
    lines_read: u64,
}

impl Reader {
    pub fn open(path: &Path) -> Result<(Header, Self), FileError> {
        let input = BufReader::new(zstd::Decoder::new(File::open(path)?)?);
        let mut reader = Self { input, line: String::new(), lines_read: 0 };
        match reader.parse_line() {
            Ok(Some(Version { tidemark_history: 1..=VERSION })) => {}
            Ok(Some(Version { tidemark_history })) if tidemark_history > VERSION => {
                return Err(FileError::Newer(tidemark_history));
            }
            _ => return Err(FileError::NotAHistory),
        }
        Ok((reader.parse_line()?.ok_or(FileError::NotAHistory)?, reader))
    }

    fn parse_line<T: DeserializeOwned>(&mut self) -> Result<Option<T>, FileError> {
        self.line.clear();
        self.lines_read += 1;
        let damaged = |cause: &dyn std::error::Error| FileError::Damaged(self.lines_read, cause.to_string());
        match self.input.read_line(&mut self.line) {
            Ok(0) => Ok(None),
            Ok(_) => serde_json::from_str(&self.line).map(Some).map_err(|error| damaged(&error)),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            Err(error) => Err(damaged(&error)),
        }
    }
}

impl Iterator for Reader {
    type Item = Result<Entry, FileError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.parse_line().transpose()
    }
}
