//! JSON Lines from standard input.
//!
//! An input is read several times, so the lines are first put in a file that has no name. A stream may never end, and so is cut
//! into parts, each of which is imported as a file would be.

use std::{
    fs::File,
    io::{self, Read, Write},
    os::unix::fs::FileExt,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use super::MAX_ROW_BYTES;

/// A part ends when no more has come for this long,
const PAUSE: Duration = Duration::from_millis(500);
/// or once it has been this long in coming, unless it comes as fast as a file does.
const LONGEST_TRICKLE: Duration = Duration::from_secs(2);
const FILE_BYTES_PER_SECOND: f64 = 1e6;
/// It bounds the disk that a long stream takes.
const MAX_PART_BYTES: u64 = 1 << 30;
const CHUNK_BYTES: usize = 256 << 10;
/// The sender waits once this many are unread.
const CHUNKS_AHEAD: usize = 256;

/// Some whole lines of the stream.
#[derive(Clone, Debug)]
pub struct Part {
    file: Arc<File>,
    bytes: u64,
    pub lines_before: u64,
    pub last_line: u64,
    /// Whether an earlier part had any filings.
    pub follows_filings: bool,
}

impl Part {
    pub(super) fn reader(&self) -> impl Read + use<> {
        FromStart(self.file.clone(), 0).take(self.bytes)
    }
}

/// Several may read one file at once.
struct FromStart(Arc<File>, u64);

impl Read for FromStart {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.read_at(into, self.1).inspect(|&bytes| self.1 += bytes as u64)
    }
}

pub struct Parts {
    chunks: mpsc::Receiver<io::Result<Vec<u8>>>,
    /// The start of the next line.
    unended: Vec<u8>,
    lines: u64,
    has_filings: bool,
}

impl Parts {
    pub fn of(mut stream: impl Read + Send + 'static) -> Self {
        let (sender, chunks) = mpsc::sync_channel(CHUNKS_AHEAD);
        std::thread::spawn(move || {
            let mut buffer = vec![0; CHUNK_BYTES];
            loop {
                let read = match stream.read(&mut buffer) {
                    Ok(0) => return,
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                    read => read.map(|bytes| buffer[..bytes].to_vec()),
                };
                let has_failed = read.is_err();
                if sender.send(read).is_err() || has_failed {
                    return;
                }
            }
        });
        Self { chunks, unended: Vec::new(), lines: 0, has_filings: false }
    }

    /// Waits for the next part that is not blank.
    pub fn next_part(&mut self) -> io::Result<Option<Part>> {
        let (mut file, mut bytes, lines_before) = (tempfile::tempfile()?, 0, self.lines);
        let mut began = None::<Instant>;
        loop {
            let chunk = match began {
                Some(_) => self.chunks.recv_timeout(PAUSE),
                None => self.chunks.recv().map_err(Into::into),
            };
            let has_ended = matches!(chunk, Err(mpsc::RecvTimeoutError::Disconnected));
            let is_paused = chunk.is_err();
            let chunk = chunk.ok().transpose()?.unwrap_or_default();
            let last_end =
                chunk.iter().rposition(|&byte| byte == b'\n').map(|at| self.unended.len() + at + 1);
            self.unended.extend(chunk);
            // A line that is too long goes as it is, and is refused.
            let is_endless = self.unended.len() as u64 > MAX_ROW_BYTES;
            let whole = if has_ended {
                self.unended.len()
            } else {
                last_end.unwrap_or(usize::from(is_endless) * self.unended.len())
            };
            let lines = &self.unended[..whole];
            let ends_line = lines.last().is_none_or(|&byte| byte == b'\n');
            file.write_all(lines)?;
            bytes += whole as u64;
            self.lines += lines.iter().filter(|&&byte| byte == b'\n').count() as u64;
            if !lines.trim_ascii().is_empty() {
                began.get_or_insert_with(Instant::now);
            }
            self.unended.drain(..whole);

            let took = began.map_or(Duration::ZERO, |began| began.elapsed());
            let is_trickle =
                took > LONGEST_TRICKLE && (bytes as f64) < FILE_BYTES_PER_SECOND * took.as_secs_f64();
            if began.is_some()
                && (is_paused || is_trickle || bytes >= MAX_PART_BYTES || (is_endless && last_end.is_none()))
            {
                let follows_filings = std::mem::replace(&mut self.has_filings, true);
                let last_line = self.lines + u64::from(has_ended && !ends_line);
                return Ok(Some(Part {
                    file: Arc::new(file),
                    bytes,
                    lines_before,
                    last_line,
                    follows_filings,
                }));
            } else if has_ended {
                return Ok(None);
            }
        }
    }
}
