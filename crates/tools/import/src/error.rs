//! What stops an import, and where in the input.

use std::{fmt, path::Path, sync::Arc};

use tidemark_core::Index;

#[derive(Clone, Debug)]
pub struct Place {
    pub file: Arc<Path>,
    /// Such as line 7.
    pub within: Option<(&'static str, u64)>,
}

impl Place {
    pub fn file(path: &Path) -> Self {
        Self { file: path.into(), within: None }
    }

    pub fn at(&self, unit: &'static str, number: u64) -> Self {
        Self { file: self.file.clone(), within: Some((unit, number)) }
    }

    pub fn bad(&self, cause: impl fmt::Display) -> BadInput {
        BadInput { place: self.clone(), cause: cause.to_string() }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.file.display().fmt(f)?;
        self.within.iter().try_for_each(|(unit, number)| write!(f, ", {unit} {number}"))
    }
}

#[derive(Clone, Debug)]
pub struct BadInput {
    pub place: Place,
    pub cause: String,
}

/// On one line, and with nothing from the input that could act on a terminal.
impl fmt::Display for BadInput {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{}: {}", self.place, self.cause).replace(char::is_control, " "))
    }
}

impl std::error::Error for BadInput {}

/// The start of a piece of the input, for a message.
pub fn excerpt(text: &str) -> String {
    const MOST_BYTES: usize = 80;
    let shown = &text[..text.floor_char_boundary(MOST_BYTES)];
    format!("{shown:?}{}", if shown.len() < text.len() { "…" } else { "" })
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("nothing was imported, because of:{}", .0.iter().map(|bad| format!("\n  {bad}")).collect::<String>())]
    Rejected(Vec<BadInput>),
    #[error("nothing was imported: the input holds no filings")]
    Empty,
    #[error("{0}. What came before is saved; run the same command again to resume")]
    Stopped(#[from] BadInput),
    #[error("the input changed during the import; run it again")]
    Changed,
    #[error(
        "the {index} index did not confirm the filings from {from} on: {cause}. Run the same command again to resume"
    )]
    Unsaved { index: Index, from: Place, cause: Box<tidemark_client::Error> },
    #[error(
        "nothing was imported, because the input could not be compared with what the cluster holds: {0}. Text files \
         and --redact need a key that also has the role search"
    )]
    Uncompared(Box<tidemark_client::Error>),
    #[error(
        "another writer changed {id} after the input was compared with the cluster, so the import stopped. What came \
         before {from} is saved, and some later filings may be too. Run the same command again to compare anew"
    )]
    Overtaken { id: String, from: Place },
    #[error(
        "the import stopped at {from}, because the {index} index could not be read: {cause}. Text files, --redact and \
         --blank-vectors need a key that also has the role search. Run the same command again to resume"
    )]
    Unread { index: Index, from: Place, cause: Box<tidemark_client::Error> },
    #[error(
        "the redaction is saved, apart from the vectors of these filings, whose old ones are not sealed:{}",
        .0.iter().map(|bad| format!("\n  {bad}")).collect::<String>()
    )]
    VectorsLeft(Vec<BadInput>),
    #[error(
        "the redaction is unfinished, because its filings' vectors could not be checked: {0}. Run the same command again"
    )]
    VectorsUnchecked(Box<tidemark_client::Error>),
    #[error(
        "import's cache can't be written ({0}). Without it, resuming could undo later corrections; set TIDEMARK_CACHE to \
         a folder that can be written and that outlasts this run"
    )]
    NoCache(String),
    #[error(
        "every filing was sent, but the cluster did not confirm that it still has them: {0}. Run the same command again to resume"
    )]
    Unconfirmed(Box<tidemark_client::Error>),
    #[error(transparent)]
    Cluster(#[from] tidemark_client::Error),
}
