//! How files are read.

use std::{iter, path::PathBuf, str::FromStr, sync::Arc};

use jiff::{fmt::temporal::DateTimeParser, tz::TimeZone};
use tidemark_core::{limits::MAX_REVISION, spelling::is_digits};

use crate::{documents::Documents, picking, source::Part};

#[derive(Clone, Debug, clap::Args)]
pub struct Input {
    /// JSON Lines, CSV, Parquet, PDF, Word, text or HTML files, plain or ending in .gz, .bz2, .xz or .zst, and folders of the last four. - is JSON Lines from standard input
    #[arg(value_name = "FILE", required = true)]
    pub files: Vec<PathBuf>,
    /// The files' format [default: by each name's ending]
    #[arg(long)]
    pub format: Option<Format>,
    /// The column or key that holds the id [default: id, or _id]
    #[arg(long, value_name = "COLUMN", value_parser = column)]
    pub id_column: Option<String>,
    /// The column or key that holds the text. Several are joined as paragraphs. Of 'html|plain_text', the first that is filled counts, and casebody.opinions.text is a nested key
    #[arg(long, value_name = "COLUMN,…", value_parser = column, value_delimiter = ',', default_value = "text")]
    pub text_column: Vec<String>,
    /// Keep only these fields, each from its own column or from another, such as court,filed=decision_date,citation=citations.cite
    #[arg(long, value_name = "NAME[=COLUMN],…", value_delimiter = ',')]
    pub fields: Vec<PickedField>,
    /// Columns or keys to leave out
    #[arg(long, value_name = "COLUMN,…", value_parser = column, value_delimiter = ',')]
    pub ignore: Vec<String>,
    /// How to read a column: text, number, list (parted by semicolons), plain-list (whose items may stand in brackets), bracketed-list (as in {a,b}), or a date format such as %m/%d/%Y
    #[arg(long = "type", value_name = "COLUMN=TYPE")]
    pub types: Vec<ColumnType>,
    /// Values that mean "no value", such as n/a
    #[arg(long, value_name = "TEXT,…", value_delimiter = ',', allow_hyphen_values = true)]
    pub null: Vec<String>,
    /// How a CSV file writes quotes [default: double, and a file that could be read otherwise is refused]
    #[arg(long)]
    pub quotes: Option<Quotes>,
    /// What a backslash means in a CSV file [default: plain, and a file with anything that could be an escape is refused]
    #[arg(long)]
    pub backslashes: Option<Backslashes>,
    /// What tags and entities mean [default: a text that begins with a tag is converted, and any other that has one is refused]
    #[arg(long)]
    pub markup: Option<Markup>,
    /// Store text that HTML or its CSS may hide from a reader [default: it is refused]
    #[arg(long)]
    pub keep_hidden: bool,
    /// Import a PDF or Word file without its scanned pages and the text that a box covers [default: such a file fails]
    #[arg(long)]
    pub allow_gaps: bool,
    /// The Parquet files are an export of a table's current rows [default: those that may be a Delta table's own are refused]
    #[arg(long)]
    pub exported: bool,
    /// The zone, such as America/New_York or UTC, that gives the day of a Parquet instant whose file records none
    #[arg(long, value_name = "ZONE", value_parser = time_zone, allow_hyphen_values = true)]
    pub time_zone: Option<TimeZone>,
    /// Put this before the id of each text file
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    pub id_prefix: String,
    /// Let a text file replace a different filing that has its name as id
    #[arg(long)]
    pub replace: bool,
    /// Seal each filing's lower revisions in the batch that puts it, so that no hold shows them. It can't be undone
    #[arg(long)]
    pub redact: bool,
    /// The revision of filings that have none of their own
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=MAX_REVISION))]
    pub revision: u64,
    /// The texts of the PDF and Word files. One that it lacks is passed over.
    #[arg(skip)]
    pub documents: Arc<Documents>,
    /// What the only file stands for, if that is standard input.
    #[arg(skip)]
    pub piped: Option<Part>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Jsonl,
    Csv,
    Parquet,
    Text,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Quotes {
    /// Quotes enclose cells, and one inside is written twice
    Double,
    /// Quotes enclose cells, and one inside follows a backslash
    Backslash,
    /// Quotes are plain text
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Backslashes {
    /// \n is a line break, \t a tab and \\ a backslash, as in a database's dump. Quotes are then plain text, unless --quotes is given
    Escape,
    /// A backslash is plain text, as in a Windows path
    Plain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Markup {
    /// Texts and fields that have tags or entities are HTML or XML, and become plain text. Folders are read for HTML files too
    Html,
    /// Tags and entities are part of the text
    None,
}

#[derive(Clone, Debug)]
pub struct PickedField {
    pub name: String,
    /// A column, a path of keys, or several of those with `|` between them.
    pub source: String,
}

impl PickedField {
    /// Whether the column is one of those that it is read from.
    fn is_from(&self, column: &str) -> bool {
        self.source == column || self.source.split('|').any(|path| is_path_of(path, column))
    }
}

/// A member of `fields` counts as a column.
fn is_path_of(path: &str, column: &str) -> bool {
    path == column || path.strip_prefix("fields.") == Some(column)
}

impl FromStr for PickedField {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, source) = text.split_once('=').unwrap_or((text, text));
        Ok(Self { name: column(name)?, source: column(source)? })
    }
}

#[derive(Clone, Debug)]
pub struct ColumnType {
    pub column: String,
    pub kind: CellKind,
}

#[derive(Clone, Debug)]
pub enum CellKind {
    Text,
    Number,
    List(ListSyntax),
    /// In this `strftime` format.
    Date(String),
}

#[derive(Clone, Copy, Debug)]
pub enum ListSyntax {
    /// `a; b`, or a JSON array. Any other cell in brackets is refused.
    Usual,
    /// `a; b`, where brackets are part of the items.
    Plain,
    /// `[a, b]`, `{a,b}` or `c("a", "b")`.
    Bracketed,
}

impl FromStr for ColumnType {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, kind) = text.split_once('=').ok_or("write it as COLUMN=TYPE, such as docket=text")?;
        let kind = match kind {
            "text" => CellKind::Text,
            "number" => CellKind::Number,
            "list" => CellKind::List(ListSyntax::Usual),
            "plain-list" => CellKind::List(ListSyntax::Plain),
            "bracketed-list" => CellKind::List(ListSyntax::Bracketed),
            format if ["%y", "%-y", "%D", "%g"].iter().any(|short| format.contains(short)) => {
                return Err(
                    "a year of two digits does not say its century; save the dates with four, and give %Y",
                );
            }
            format if format.contains('%') => CellKind::Date(format.into()),
            _ => {
                return Err(
                    "the type is text, number, list, plain-list, bracketed-list, or a date format such as %m/%d/%Y",
                );
            }
        };
        Ok(Self { column: column_name(name), kind })
    }
}

/// Letter case and surrounding space make no difference to a column's name.
pub fn column_name(written: &str) -> String {
    written.trim().to_lowercase()
}

fn column(written: &str) -> Result<String, &'static str> {
    Some(column_name(written)).filter(|name| !name.is_empty()).ok_or("a column's name is empty")
}

pub fn time_zone(name: &str) -> Result<TimeZone, jiff::Error> {
    DateTimeParser::new().parse_time_zone(name)
}

impl Input {
    pub fn is_id(&self, column: &str) -> bool {
        self.id_column.as_ref().map_or(["id", "_id"].contains(&column), |name| name == column)
    }

    /// How quotes are written, if an option says so. A database that escapes its cells puts no quotes around them.
    pub fn stated_quotes(&self) -> Option<Quotes> {
        self.quotes.or((self.backslashes == Some(Backslashes::Escape)).then_some(Quotes::None))
    }

    pub fn is_text(&self, column: &str) -> bool {
        self.text_column.iter().any(|source| source == column || source.split('|').any(|path| path == column))
    }

    /// Whether import reads the column as something other than a field.
    pub fn has_role(&self, column: &str) -> bool {
        self.is_id(column)
            || self.text_column.iter().any(|name| name == column)
            || ["revision", "vector", "tokens", "op"].contains(&column)
    }

    /// Whether one of `--fields` is taken from the column, or from inside it.
    pub fn is_picked(&self, column: &str) -> bool {
        self.fields.iter().any(|field| picking::reads(&field.source, column))
    }

    /// Whether a field holds free text, which may happen to look like a date or a number.
    pub fn is_prose(&self, column: &str) -> bool {
        self.is_text(column) || column == "title"
    }

    /// A column's name, and those of the fields that it is picked for. Any of them may say what it holds.
    pub fn names_of<'a>(&'a self, column: &'a str) -> impl Iterator<Item = &'a str> {
        let fields = self.fields.iter().filter(move |field| field.is_from(&column_name(column)));
        iter::once(column).chain(fields.map(|field| field.name.as_str()))
    }

    fn given_kind(&self, path: &str) -> Option<&CellKind> {
        let is_meant =
            |given: &&ColumnType| is_path_of(path, &given.column) || is_path_of(&given.column, path);
        self.types.iter().rfind(is_meant).map(|given| &given.kind)
    }

    /// The type that the user gave a column, or else a field that it is picked for. An id has only its own.
    pub fn kind(&self, column: &str) -> Option<&CellKind> {
        let column = column_name(column);
        let mut fields = self.fields.iter().filter(|field| field.is_from(&column) && !self.is_id(&column));
        self.given_kind(&column).or_else(|| fields.find_map(|field| self.given_kind(&field.name)))
    }

    /// The type in which a field reads one of its paths. Of several, each may have its own.
    pub fn kind_at(&self, field: &PickedField, path: &str) -> Option<&CellKind> {
        let (of_field, of_path) = (self.given_kind(&field.name), self.given_kind(path));
        if path == field.source { of_field.or(of_path) } else { of_path.or(of_field) }
    }

    /// Whether every value of a stored field was read in a type that the user gave.
    pub fn is_typed(&self, name: &str) -> bool {
        let Some(field) = self.fields.iter().find(|field| field.name == name) else {
            return self.kind(name).is_some();
        };
        let has_kind = |path| self.kind_at(field, path).is_some();
        has_kind(&field.source) || field.source.split('|').all(has_kind)
    }

    /// The columns that the input must have somewhere, each with the option that names it.
    pub fn named_columns(&self) -> impl Iterator<Item = (&'static str, &str)> {
        // Input that brings only vectors has no `text`.
        let texts = self.text_column.iter().filter(|_| self.text_column != ["text"]);
        (texts.flat_map(|source| source.split('|')).map(|path| ("--text-column", path)))
            .chain(
                self.fields.iter().flat_map(|field| field.source.split('|')).map(|path| ("--fields", path)),
            )
            .chain(self.types.iter().map(|given| ("--type", given.column.as_str())))
            .chain(self.ignore.iter().map(|name| ("--ignore", name.as_str())))
    }

    /// Whether `--null` names the value. A data frame writes -999 as -999.0.
    pub fn is_null(&self, written: &str) -> bool {
        let whole = written.strip_suffix(".0").filter(|whole| is_digits(whole.trim_start_matches('-')));
        self.null.iter().any(|it| it == written || Some(it.as_str()) == whole)
    }

    pub fn is_member_ignored(&self, member: &str) -> bool {
        self.ignore.iter().any(|path| is_path_of(path, member))
    }

    pub fn is_ignored(&self, column: &str) -> bool {
        let is_wanted = || {
            self.has_role(column)
                || column == "fields"
                || self.is_picked(column)
                || self.text_column.iter().any(|source| picking::reads(source, column))
        };
        self.is_left_unread(column) || !(self.fields.is_empty() || is_wanted())
    }

    /// Whether `--ignore` names the column, and no field takes it under another name.
    pub fn is_left_unread(&self, column: &str) -> bool {
        self.ignore.iter().any(|name| name == column)
            && !self.fields.iter().any(|field| field.source == column && field.name != column)
    }
}
