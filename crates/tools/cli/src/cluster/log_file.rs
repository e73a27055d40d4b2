//! A node's log as a file that the node itself rotates, so that no line is lost between two files.
//!
//! A full `gateway-1.log` is renamed to `gateway-1.20270108T100000.000Z.log`, and then compressed to that name with `.zst`. So
//! `gateway-1.*log*` lists them in order. None is ever removed, since they have the only record of who sealed what.
//! If someone else moves the live file away, the next line begins a new one.
//!
//! A gateway ends each file with an event that the next one's first repeats, so a reader can tell that a log goes on. It also
//! names each file that it writes by its [`identity`], so a reader can tell that file from a copy, which may have been made early.

use std::{
    fs::{self, File},
    io::{self, Write},
    mem::ManuallyDrop,
    os::{
        fd::{AsFd, AsRawFd, FromRawFd, OwnedFd},
        unix::fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, JoinHandle},
    time::SystemTime,
};

use rustix::{
    fs::{FallocateFlags, fallocate, fstat},
    io::Errno,
};
use serde_json::value::RawValue;
use tidemark_core::short_hash;
use tidemark_gateway::audit::READ;

use super::{log_keeper, log_syncs::Syncs};

/// About two minutes of deletes, if one gateway takes all of a busy cluster's.
pub const FULL_BYTES: u64 = 64 << 20;

/// Room past the file's end, in which about 500,000 deletes go on after another program has filled the disk.
const RESERVE_BYTES: u64 = 8 << 20;

pub const LEAVE_FILE: &str = "go on in another file";
pub const CONTINUE_FILE: &str = "go on from another file";
/// Its subject is a [`Gateway::in_file`].
pub const WRITE_FILE: &str = "write this log";

/// One start of a gateway, as the writer of a log.
pub struct Gateway {
    pub run: u64,
    pub address: String,
    pub format: Format,
}

impl Gateway {
    /// Its run, the identity of its log or a dash, and its address.
    pub fn in_file(&self, log: impl AsFd) -> String {
        format!("{:x} {} {}", self.run, identity(log).as_deref().unwrap_or("-"), self.address)
    }
}

/// Differs for any copy of the file. A copy of its whole disk keeps the file's numbers, so it has the machine's boot too.
pub fn identity(log: impl AsFd) -> Option<String> {
    let file =
        File::from(log.as_fd().try_clone_to_owned().ok()?).metadata().ok().filter(|it| it.is_file())?;
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{:016x}", short_hash(&(boot, file.dev(), file.ino(), file.created().ok()))))
}

#[derive(Clone, Copy)]
pub enum Format {
    Text,
    Json,
}

impl Format {
    /// An audit event, as the logger would write it. The logger can't choose the file.
    fn event(self, time: &str, message: &str, subject: &str) -> String {
        match self {
            Self::Text => format!("{time}  INFO audit: {message} subject={subject}\n"),
            Self::Json => {
                let fields = format!(r#"{{"message":"{message}","subject":{}}}"#, serde_json::json!(subject));
                format!(r#"{{"timestamp":"{time}","level":"INFO","fields":{fields},"target":"audit"}}"#)
                    + "\n"
            }
        }
    }

    /// The event of a read, within its caller's span. In JSON the subject's quotes are escaped, so its ids are listed again, as
    /// a search of the file would look for them.
    pub fn add_read(self, lines: &mut String, time: &str, (field, name): &(&str, String), subject: &str) {
        let quoted = |text: &str| serde_json::to_string(text).expect("text is plain data");
        match self {
            Self::Text => {
                lines.extend([time, "  INFO caller{", field, "=", name, "}: audit: ", READ]);
                lines.extend([" subject=", subject, "\n"]);
            }
            Self::Json => {
                let listed = subject.split_once(':').map_or("", |(_, ids)| ids);
                let ids = serde_json::Deserializer::from_str(listed).into_iter::<&RawValue>().flatten();
                let ids = Vec::from_iter(ids.map(RawValue::get)).join(",");
                lines.extend([r#"{"timestamp":""#, time, r#"","level":"INFO","fields":{"message":""#, READ]);
                lines.extend([r#"","subject":"#, &quoted(subject), r#","ids":["#, &ids]);
                lines.extend([r#"]},"target":"audit","span":{""#, field]);
                lines.extend([r#"":"#, &quoted(name), r#","name":"caller"}}"#, "\n"]);
            }
        }
    }
}

pub struct LogFile {
    path: PathBuf,
    file: File,
    /// What may still be written before it is rotated.
    room: u64,
    full_bytes: u64,
    is_within_a_line: bool,
    /// Is given each new file.
    on_open: fn(&File) -> io::Result<()>,
    compressing: Option<JoinHandle<()>>,
    /// Only a gateway's files are joined by events.
    gateway: Option<Arc<Gateway>>,
    pub syncs: Arc<Syncs>,
}

/// Sends panics and the program's last error to the file too.
pub fn replace_stderr(file: &File) -> io::Result<()> {
    // SAFETY: standard error is open for as long as the process runs, and this never closes it.
    let mut stderr = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(2) });
    Ok(rustix::io::dup2(file, &mut stderr)?)
}

/// Fails only for lack of room. The reserve moves in whole steps, so most calls find it there.
pub fn reserve(log: impl AsFd, size: u64) -> io::Result<()> {
    let start = size / RESERVE_BYTES * RESERVE_BYTES;
    // Asking again would go through all its pages, or change the inode and so make the next sync dearer.
    if fstat(&log).is_ok_and(|it| it.st_blocks as u64 * 512 >= start + 2 * RESERVE_BYTES) {
        return Ok(());
    }
    match fallocate(log, FallocateFlags::KEEP_SIZE, start, 2 * RESERVE_BYTES) {
        Err(error @ (Errno::NOSPC | Errno::DQUOT)) => Err(error.into()),
        _ => Ok(()),
    }
}

/// Ends a last line that a power cut has torn, so that the next event has a line of its own. A log that can't be read may be torn.
/// If this fails the node starts anyway: it must start on a full disk, and an import of the log notices the missing event.
pub fn end_last_line(log: impl AsFd) -> io::Result<()> {
    let mut log = File::from(log.as_fd().try_clone_to_owned()?);
    let Some(last) = Some(log.metadata()?).filter(|it| it.is_file()).and_then(|it| it.len().checked_sub(1))
    else {
        return Ok(());
    };
    let mut byte = [0];
    let read = File::open(format!("/proc/self/fd/{}", log.as_raw_fd()))
        .and_then(|it| it.read_exact_at(&mut byte, last));
    if read.is_ok() && byte == *b"\n" { Ok(()) } else { log.write_all(b"\n") }
}

/// Returns the file, whose name is durable, with its path behind any links.
fn open(path: &Path) -> io::Result<(File, PathBuf)> {
    let file = File::options().create(true).append(true).open(path)?;
    if !file.metadata()?.is_file() {
        return Ok((file, path.into()));
    }
    _ = end_last_line(&file);
    let path = path.canonicalize()?;
    File::open(folder(&path))?.sync_all()?;
    Ok((file, path))
}

fn folder(log: &Path) -> &Path {
    log.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn stem(path: &Path) -> String {
    path.file_stem().unwrap_or_default().to_string_lossy().into()
}

/// Whether a file beside the log is one that it has filled, and that is not compressed yet.
fn awaits_compression(log: &Path, name: &str) -> bool {
    let time = name.strip_prefix(&format!("{}.", stem(log))).and_then(|rest| rest.strip_suffix("Z.log"));
    time.is_some_and(|time| time.chars().all(|it| it.is_ascii_digit() || "T.".contains(it)))
}

/// The plain file stays until the compressed one is durable. This also finishes what a crash or a full disk has left.
fn compress_full_files(log: &Path) -> io::Result<()> {
    let folder = folder(log);
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name();
        let Some(name) = name.to_str().filter(|name| awaits_compression(log, name)) else { continue };
        let draft = folder.join(format!(".{name}.draft"));
        let compress = || {
            let mut out = zstd::Encoder::new(File::create(&draft)?, 0)?;
            out.include_checksum(true)?;
            io::copy(&mut File::open(folder.join(name))?, &mut out)?;
            out.finish()?.sync_all()
        };
        compress().inspect_err(|_| drop(fs::remove_file(&draft)))?;
        fs::rename(&draft, folder.join(format!("{name}.zst")))?;
        File::open(folder)?.sync_all()?;
        fs::remove_file(folder.join(name))?;
    }
    Ok(())
}

impl LogFile {
    pub fn open(path: PathBuf, full_bytes: u64, on_open: fn(&File) -> io::Result<()>) -> io::Result<Self> {
        let (file, path) = open(&path)?;
        on_open(&file)?;
        let room = full_bytes.saturating_sub(file.metadata()?.len());
        let mut log = Self {
            path,
            file,
            room,
            full_bytes,
            is_within_a_line: false,
            on_open,
            compressing: None,
            gateway: None,
            syncs: Arc::default(),
        };
        log.start_compressing();
        Ok(log)
    }

    pub fn of(self, gateway: Option<Arc<Gateway>>) -> Self {
        Self { gateway, ..self }
    }

    fn rotate(&mut self) -> io::Result<()> {
        let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string().replace(['-', ':'], "");
        let name = format!("{}.{time}.log", stem(&self.path));
        let full = self.path.with_file_name(&name);
        // The clock may have gone back.
        if full.exists() || self.path.with_file_name(name + ".zst").exists() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        // The old file's reserve serves until a new file can have its own.
        let next = self.path.with_file_name(format!(".{}.next", stem(&self.path)));
        reserve(File::create(&next)?, 0).inspect_err(|_| drop(fs::remove_file(&next)))?;
        fs::rename(&self.path, &full)?;
        let replaced = fs::rename(&next, &self.path).and_then(|()| self.reopen());
        replaced.inspect_err(|_| drop(fs::rename(&full, &self.path)))?;
        self.start_compressing();
        Ok(())
    }

    /// Later syncs reach only the new file, so this syncs the old one.
    fn reopen(&mut self) -> io::Result<()> {
        let is_file = self.file.metadata()?.is_file();
        if is_file {
            self.syncs.run(|| self.file.sync_data())?;
        }
        let (file, _) = open(&self.path)?;
        if let Some(gateway @ Gateway { format, .. }) = self.gateway.as_deref().filter(|_| is_file) {
            let time = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
            let joint = format!("{time}/{:08x}", rand::random::<u32>());
            (&file).write_all(format.event(&time, CONTINUE_FILE, &joint).as_bytes())?;
            (&file).write_all(format.event(&time, WRITE_FILE, &gateway.in_file(&file)).as_bytes())?;
            log_keeper::sync(&file)?;
            // A run whose first line fills the file must still show there that the run before it is over.
            let writer = format.event(&time, WRITE_FILE, &gateway.in_file(&self.file));
            self.file.write_all(writer.as_bytes())?;
            self.file.write_all(format.event(&time, LEAVE_FILE, &joint).as_bytes())?;
            self.syncs.run(|| self.file.sync_data())?;
        }
        let room = self.full_bytes.saturating_sub(file.metadata()?.len());
        (self.on_open)(&file)?;
        (self.file, self.room) = (file, room);
        Ok(())
    }

    fn is_in_place(&self) -> bool {
        let identity = |found: io::Result<fs::Metadata>| found.ok().map(|it| (it.dev(), it.ino()));
        identity(fs::metadata(&self.path)) == identity(self.file.metadata())
    }

    /// Files that are left over wait for the next call.
    fn start_compressing(&mut self) {
        if self.compressing.as_ref().is_none_or(JoinHandle::is_finished) {
            let path = self.path.clone();
            let compress = move || {
                if let Err(error) = compress_full_files(&path) {
                    tracing::warn!(%error, "a full log file could not be compressed, and stays as it is");
                }
            };
            self.compressing = thread::Builder::new().name("log-zstd".into()).spawn(compress).ok();
        }
    }
}

impl Write for LogFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if !self.is_within_a_line && !self.is_in_place() {
            self.reopen()?;
        }
        if self.room == 0 && !self.is_within_a_line {
            // If it fails, the line goes to the full file, and the next one tries again.
            _ = self.rotate();
        }
        let written = self.file.write(bytes)?;
        self.room = self.room.saturating_sub(written as u64);
        self.is_within_a_line = bytes[..written].last().map_or(self.is_within_a_line, |&last| last != b'\n');
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_linked_log_is_rotated_where_the_link_leads() {
        let [here, there] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [link, target] = [&here, &there].map(|folder| folder.path().join("gateway-1.log"));
        std::os::unix::fs::symlink(&target, &link).unwrap();
        let mut log = LogFile::open(link, 4, |_| Ok(())).unwrap();
        ["first\n", "second\n"].iter().for_each(|line| log.write_all(line.as_bytes()).unwrap());
        assert_eq!(fs::read_to_string(target).unwrap(), "second\n");
        assert_eq!(fs::read_dir(&here).unwrap().count(), 1);
    }

    #[test]
    fn the_files_in_the_order_of_their_names_have_every_line_whole_and_once() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("gateway-1.log");
        let other = folder.path().join("gateway-1.notes.log");
        fs::write(&other, "").unwrap();
        let lines = Vec::from_iter((0..3000).map(|number| format!("about to delete \"ca1-{number}\"@1\n")));
        for part in [&lines[..1000], &lines[1000..], &[]] {
            let mut log = LogFile::open(path.clone(), 10_000, |_| Ok(())).unwrap();
            for line in part {
                line.as_bytes().chunks(20).for_each(|piece| log.write_all(piece).unwrap());
            }
            log.compressing.take().unwrap().join().unwrap();
        }
        fs::remove_file(other).unwrap();

        let mut paths = Vec::from_iter(fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap().path()));
        paths.sort();
        assert_eq!(paths.pop().as_ref(), Some(&path));
        let mut texts =
            Vec::from_iter(paths.iter().map(|it| zstd::decode_all(File::open(it).unwrap()).unwrap()));
        texts.push(fs::read(path).unwrap());
        assert!(texts.len() > 2 && texts.iter().all(|text| text.ends_with(b"\n")));
        assert_eq!(texts.concat(), lines.concat().as_bytes());
    }

    #[test]
    fn a_torn_last_line_is_ended_before_the_next_begins() {
        for (found, expected) in [("", "next\n"), ("whole\n", "whole\nnext\n"), ("tor", "tor\nnext\n")] {
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(&file, found).unwrap();
            LogFile::open(file.path().into(), 100, |_| Ok(())).unwrap().write_all(b"next\n").unwrap();
            assert_eq!(fs::read_to_string(&file).unwrap(), expected);
        }
    }

    #[test]
    fn a_search_for_a_quoted_id_finds_its_read_in_either_format() {
        for format in [Format::Text, Format::Json] {
            let mut line = String::new();
            format.add_read(
                &mut line,
                "now",
                &("key", "ann".into()),
                r#"search at 1.2.3: "a: b" "107252" "\"c""#,
            );
            assert!([r#""107252""#, r#""a: b""#, r#""\"c""#].iter().all(|id| line.contains(id)), "{line}");
            assert!(matches!(format, Format::Text) || line.parse::<serde_json::Value>().is_ok(), "{line}");
        }
    }
}
