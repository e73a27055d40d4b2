//! The text of PDF and Word files, as a reader of their pages sees it.
//!
//! Text that lies under a box may be a failed redaction, so it refuses its file. Other text that nobody sees is left out.

mod apart;
mod pdf;
mod word;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::apart::{Documents, READER_COMMAND, Reader, serve_reader};

/// How strictly a file is read.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Leniency {
    /// Leave out covered text, and pages with no text to read
    #[arg(long)]
    pub allow_gaps: bool,
    /// Read a Word file as if its tracked changes were accepted, whatever shapes lie over it
    #[arg(long)]
    pub accept_changes: bool,
    /// Read it for a check of its quotations: begin the lines of indented blocks with `> `, and set footnotes apart
    #[arg(long)]
    pub as_draft: bool,
}

/// Begins each line of an indented block of a draft, as in Markdown.
const BLOCK_MARK: &str = "> ";

#[derive(Debug, Serialize, Deserialize)]
pub struct Document {
    pub text: String,
    /// What the text lacks of the file.
    pub left_out: Vec<String>,
    /// Whether it was read only because gaps are allowed.
    pub has_gaps: bool,
}

/// Why a file has no sure text. It never quotes the file, whose hidden words must not reach a log.
#[derive(Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Fault {
    #[error(
        "{0}: text lies under a box, as after a failed redaction. Have it removed, or give --allow-gaps to leave it out"
    )]
    Covered(Places),
    #[error(
        "{0}: text is typed over, as after a failed redaction. Have it removed, or give --allow-gaps to leave it out"
    )]
    TypedOver(Places),
    #[error(
        "{0}: text is squeezed together, or may be cut off by its line, row or box. Give it room, or give --allow-gaps to leave it out"
    )]
    Cramped(Places),
    #[error(
        "{0}: text has a pattern or an effect that may hide it. Clear its formatting, or give --allow-gaps to leave it out"
    )]
    Styled(Places),
    #[error(
        "{0}: scanned or a picture, with no text to read. Run OCR on the file, or give --allow-gaps to do without"
    )]
    Scanned(Places),
    #[error(
        "{0}: the fonts do not say which letters they draw. Run OCR on the file, or give --allow-gaps to do without"
    )]
    Unspelled(Places),
    #[error(
        "{0}: a form's field or a typed note has a value that the file does not draw. Print it to a new PDF file, or give --allow-gaps to do without"
    )]
    Undrawn(Places),
    #[error("it has no text. If it is a scan, run OCR on it")]
    Empty,
    #[error("it has tracked changes. Accept or reject them, and save it again")]
    TrackedChanges,
    #[error("it needs a password. Save a copy without one")]
    Locked,
    #[error("it has a password, or is in Word's old format. Save it as .docx, without one")]
    LockedOrOld,
    #[error("it is neither a PDF file nor a .docx file")]
    Unknown,
    #[error("{0}")]
    Unsupported(String),
    #[error("the file is damaged or cut short: {0}")]
    Damaged(String),
}

/// Pages or paragraphs, by their numbers.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Places {
    unit: String,
    numbers: Vec<usize>,
}

impl Places {
    fn of(unit: &str, mut numbers: Vec<usize>) -> Option<Self> {
        numbers.dedup();
        (!numbers.is_empty()).then(|| Self { unit: unit.into(), numbers })
    }
}

impl fmt::Display for Places {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MOST_NAMED: usize = 8;
        let named = self.numbers.iter().take(MOST_NAMED).map(|number| format!("{} {number}", self.unit));
        f.write_str(&Vec::from_iter(named).join(", "))?;
        match self.numbers.len().saturating_sub(MOST_NAMED) {
            0 => Ok(()),
            more => write!(f, " and {more} more"),
        }
    }
}

/// Whether a file that begins so is one for [`read`].
pub fn is_document(start: &[u8]) -> bool {
    [PDF_START, ZIP_START, OLE_START].iter().any(|sign| start.starts_with(sign))
}

const RAISED_DIGITS: [char; 10] = ['⁰', '¹', '²', '³', '⁴', '⁵', '⁶', '⁷', '⁸', '⁹'];
const PDF_START: &[u8] = b"%PDF-";
const ZIP_START: &[u8] = b"PK\x03\x04";
/// Word's old format, and the wrapper of an encrypted file.
const OLE_START: &[u8] = b"\xd0\xcf\x11\xe0";

/// A bad file may make this panic, or take any time and memory. [`Reader`] runs it in a process of its own.
pub fn read(bytes: Vec<u8>, leniency: Leniency) -> Result<Document, Fault> {
    let document = match &bytes[..] {
        _ if bytes.starts_with(ZIP_START) => word::read(&bytes, leniency)?,
        _ if bytes.starts_with(OLE_START) => return Err(Fault::LockedOrOld),
        // Viewers allow for some bytes before the header.
        all if has(&all[..all.len().min(1024)], PDF_START) => pdf::read(bytes, leniency)?,
        _ => return Err(Fault::Unknown),
    };
    if document.text.contains(char::is_alphanumeric) { Ok(document) } else { Err(Fault::Empty) }
}

fn has(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}

/// Whether covered letters may tell anything, unlike one stray letter, or what a redaction puts in place of the words.
fn is_telling(covered: &str) -> bool {
    let letters = covered.to_lowercase().replace(|sign: char| !sign.is_alphanumeric(), "");
    ["redacted", "redaction", "privileged", "privilege", "x"]
        .iter()
        .fold(letters, |rest, filler| rest.replace(filler, ""))
        .chars()
        .count()
        > 1
}

/// Red, green and blue, from 0 to 1.
#[derive(Clone, Copy, PartialEq)]
struct Colour([f32; 3]);

impl Colour {
    const BLACK: Self = Self([0.0; 3]);
    const WHITE: Self = Self([1.0; 3]);

    /// Whether text in one colour can't be read on the other. A printer's black is not a screen's.
    fn is_like(self, other: Self) -> bool {
        self.0.iter().zip(other.0).all(|(own, other)| (own - other).abs() < 0.12)
            || (self.is_dark() && other.is_dark())
    }

    /// The eye makes little of blue, so navy is dark too.
    fn is_dark(self) -> bool {
        let [red, green, blue] = self.0;
        red.max(green).max(blue) < 0.35 || (red.max(green) < 0.15 && blue < 0.55)
    }
}
