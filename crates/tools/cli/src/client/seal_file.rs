//! The file of `tidemark seals export`: JSON Lines, with a version first and the totals last.
//!
//! A seal that went missing would show a filing, so a file is used only if it is whole.

use std::{
    env,
    fs::File,
    io::{BufRead, BufReader, BufWriter, Seek, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tidemark_client::api::{Seal, SearchFilter, json_problem};
use tidemark_core::Timestamp;
use tidemark_seals::Fact;

/// Each version has added kinds of fact, which an earlier program would refuse or misread. Version 8 has releases.
const VERSION: u32 = tidemark_core::Level::NEWEST.formats().seals_file as u32;

/// One line.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    TidemarkSeals(u32),
    /// Only versions 1 and 2 have it.
    Rule(SearchFilter),
    /// Only version 3 has it.
    DatedRule {
        filter: SearchFilter,
        created: Timestamp,
    },
    Seal(Seal),
    /// A standing order. This and the next four are words of [`Fact`].
    Order(String),
    /// An ended order.
    PastSeal(String),
    /// Only versions 4 to 7 have it.
    Veil(String),
    Doubt(String),
    Settlement(String),
    End(Totals),
}

impl Entry {
    pub fn of_fact(word: String) -> Result<Self> {
        Ok(match word.parse::<Fact>().context("a seal can't be read; run a newer Tidemark")? {
            Fact::Standing(_) => Self::Order(word),
            Fact::Ended(_) => Self::PastSeal(word),
            Fact::Veil(_) | Fact::ExportedVeil(_) => Self::Veil(word),
            Fact::Doubt(_) => Self::Doubt(word),
            Fact::FoundPublic(_) | Fact::Note(_) => Self::Settlement(word),
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub seals: u64,
    pub rules: u64,
    #[serde(default)]
    pub past_seals: u64,
    #[serde(default)]
    pub veils: u64,
    #[serde(default)]
    pub doubts: u64,
    /// A CRC-32 of those entries as they are written, without their line ends.
    checksum: u32,
}

impl Totals {
    /// Returns the entry as JSON.
    pub fn add(&mut self, entry: &Entry) -> String {
        let json = serde_json::to_string(entry).expect("an entry is plain data");
        match entry {
            Entry::Rule(_) | Entry::DatedRule { .. } | Entry::Order(_) => self.rules += 1,
            Entry::Veil(_) => self.veils += 1,
            Entry::Doubt(_) => self.doubts += 1,
            Entry::Settlement(_) => {}
            Entry::Seal(_) => self.seals += 1,
            Entry::PastSeal(_) => self.past_seals += 1,
            Entry::TidemarkSeals(_) | Entry::End(_) => return json,
        }
        let mut checksum = crc32fast::Hasher::new_with_initial(self.checksum);
        checksum.update(json.as_bytes());
        self.checksum = checksum.finalize();
        json
    }
}

/// The file appears whole or not at all, and only its owner can read it.
pub struct Writer {
    path: PathBuf,
    file: BufWriter<NamedTempFile>,
    totals: Totals,
}

impl Writer {
    pub fn create(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        ensure!(!path.exists(), "{} already exists; choose another name", path.display());
        let file = NamedTempFile::new_in(path.parent().unwrap_or(&path));
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        let mut writer = Self { path, file: BufWriter::new(file), totals: Totals::default() };
        writer.add(Entry::TidemarkSeals(VERSION))?;
        Ok(writer)
    }

    pub fn add(&mut self, entry: Entry) -> Result<()> {
        Ok(writeln!(self.file, "{}", self.totals.add(&entry))?)
    }

    pub fn finish(mut self) -> Result<Totals> {
        self.add(Entry::End(self.totals))?;
        let file = self.file.into_inner()?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&self.path)?;
        File::open(self.path.parent().unwrap_or(&self.path))?.sync_all()?;
        Ok(self.totals)
    }
}

fn entries(file: File, path: &Path) -> impl Iterator<Item = Result<Entry>> {
    let lines = BufReader::new(file).lines().zip(1..);
    lines.filter(|(line, _)| !line.as_ref().is_ok_and(|line| line.trim().is_empty())).map(
        move |(line, number): (_, u64)| {
            let parse = |line: String| {
                let json = line.trim_start_matches('\u{feff}');
                serde_json::from_str(json).map_err(|error| anyhow!(json_problem(&error)))
            };
            line.map_err(Into::into).and_then(parse).with_context(|| {
                format!("line {number} of {} is not as `tidemark seals export` writes it", path.display())
            })
        },
    )
}

/// Reads the whole file, and fails unless it is as it was written. It may be a pipe, or change, so it is read once,
/// and the entries come from a copy that has no name.
pub fn read(path: &Path) -> Result<impl Iterator<Item = Result<Entry>>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut copy = BufWriter::new(tempfile::tempfile().with_context(no_copy)?);
    check(file, path, &mut copy)?;
    copy.rewind().with_context(no_copy)?;
    Ok(entries(copy.into_inner()?, path))
}

fn no_copy() -> String {
    format!("cannot keep a copy of the seals in {}; set TMPDIR to another folder", env::temp_dir().display())
}

fn check(file: File, path: &Path, copy: &mut impl Write) -> Result<()> {
    let (mut entries, mut found, name) = (entries(file, path), Totals::default(), path.display());
    match entries.next().transpose()? {
        Some(Entry::TidemarkSeals(1..=VERSION)) => {}
        Some(Entry::TidemarkSeals(other)) => bail!("{name} has format {other}; run a newer Tidemark"),
        _ => bail!("{name} does not begin as the file of `tidemark seals export` does"),
    }
    while let Some(entry) = entries.next().transpose()? {
        if let Entry::End(written) = entry {
            ensure!(written == found, "{name} was changed or damaged after it was exported");
            ensure!(entries.next().is_none(), "{name} goes on after its end; import joined files one by one");
            return Ok(());
        }
        writeln!(copy, "{}", found.add(&entry)).with_context(no_copy)?;
    }
    bail!("{name} was cut short: it lacks its last line")
}
