//! Writes the standard workload to flat files, for programs that cannot call the generator.
//!
//!     dump FOLDER DOCUMENTS CHANGES SEARCHES
//!
//! `FOLDER/documents` holds the load and then the changes, and `FOLDER/searches` the searches, drawn by
//! popularity. Each has one file a column, in little-endian numbers. A row of `rows.i64` is:
//!
//! | Place | Document | Search |
//! | --- | --- | --- |
//! | 0 | its number | its number |
//! | 1 | 1 for a delete | 0 |
//! | 2 | court | the court wanted, or -1 |
//! | 3, 4 | day filed, twice | the first and last day wanted, or -1 |
//! | 5, 6, 7 | where it ends in `text.utf8`, `words.u32` and `tokens.f32` | the same |

use std::{
    collections::HashMap,
    error::Error,
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::Path,
};

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidemark_workload::{Block, Corpus, CorpusShape, EventKind, Query, QueryShape, Restriction, Version};

const FORMAT_VERSION: u32 = 1;
const ANY: i64 = -1;

/// A file of values that are `WIDTH` bytes each.
struct Column<const WIDTH: usize> {
    file: BufWriter<File>,
    length: i64,
}

impl<const WIDTH: usize> Column<WIDTH> {
    fn create(folder: &Path, name: &str) -> io::Result<Self> {
        Ok(Self { file: BufWriter::new(File::create(folder.join(name))?), length: 0 })
    }

    /// Returns the new length.
    fn extend<T: Copy>(&mut self, values: &[T], bytes: fn(T) -> [u8; WIDTH]) -> io::Result<i64> {
        values.iter().try_for_each(|&value| self.file.write_all(&bytes(value)))?;
        self.length += values.len() as i64;
        Ok(self.length)
    }
}

struct Table<'a> {
    /// Each word's number, which both tables share.
    numbers: &'a mut HashMap<String, u32>,
    rows: Column<8>,
    text: Column<1>,
    words: Column<4>,
    vectors: Column<4>,
    tokens: Column<4>,
}

impl<'a> Table<'a> {
    fn create(folder: &Path, numbers: &'a mut HashMap<String, u32>) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        Ok(Self {
            numbers,
            rows: Column::create(folder, "rows.i64")?,
            text: Column::create(folder, "text.utf8")?,
            words: Column::create(folder, "words.u32")?,
            vectors: Column::create(folder, "vectors.f32")?,
            tokens: Column::create(folder, "tokens.f32")?,
        })
    }

    fn push(&mut self, head: [i64; 5], text: &str, vector: &[f32], tokens: &[f32]) -> io::Result<()> {
        let number = |word| {
            let next = self.numbers.len() as u32;
            *self.numbers.entry(word).or_insert(next)
        };
        let words: Vec<u32> = tidemark_text::words(text).into_iter().map(number).collect();
        let ends = [
            self.text.extend(text.as_bytes(), u8::to_le_bytes)?,
            self.words.extend(&words, u32::to_le_bytes)?,
            self.tokens.extend(tokens, f32::to_le_bytes)?,
        ];
        self.vectors.extend(vector, f32::to_le_bytes)?;
        self.rows.extend(&[&head[..], &ends].concat(), i64::to_le_bytes).map(drop)
    }

    fn finish(self) -> io::Result<()> {
        [self.rows.file, self.text.file, self.words.file, self.vectors.file, self.tokens.file]
            .iter_mut()
            .try_for_each(Write::flush)
    }
}

fn dump_documents(mut table: Table, corpus: &Corpus, changes: usize) -> io::Result<()> {
    let load = (0..corpus.shape().documents).map(|document| (Version::loaded(document), false));
    let events = (0..).flat_map(|block| Block(block).events(corpus.shape(), false)).take(changes);
    for (version, deleted) in load.chain(events.map(|event| (event.version, event.kind == EventKind::Delete)))
    {
        let fields = corpus.fields(version);
        let day = fields.filed.0.into();
        let head = [version.document as i64, deleted.into(), fields.court.into(), day, day];
        table.push(head, &corpus.text(version), &corpus.vector(version), &corpus.tokens(version))?;
    }
    table.finish()
}

fn dump_searches(mut table: Table, corpus: &Corpus, searches: usize) -> io::Result<()> {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(corpus.shape().seed);
    for _ in 0..searches {
        let number = Query::draw_number(random);
        let query = corpus.query(&QueryShape::default(), number);
        let Restriction { courts, filed, .. } = query.restriction.unwrap_or_default();
        let court = courts.first().map_or(ANY, |&court| court.into());
        let (first, last) = filed.map_or((ANY, ANY), |(first, last)| (first.0.into(), last.0.into()));
        table.push(
            [number as i64, 0, court, first, last],
            &query.wording.text,
            &query.vector,
            &query.tokens,
        )?;
    }
    table.finish()
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [folder, documents, changes, searches] = &arguments[..] else {
        return Err("usage: dump FOLDER DOCUMENTS CHANGES SEARCHES".into());
    };
    let (folder, shape) =
        (Path::new(folder), CorpusShape { documents: documents.parse()?, ..Default::default() });
    let (corpus, numbers) = (Corpus::new(shape), &mut HashMap::new());
    dump_documents(Table::create(&folder.join("documents"), numbers)?, &corpus, changes.parse()?)?;
    dump_searches(Table::create(&folder.join("searches"), numbers)?, &corpus, searches.parse()?)?;
    let description = format!(r#"{{"version": {FORMAT_VERSION}, "documents": {}}}"#, shape.documents);
    Ok(fs::write(folder.join("dump.json"), description)?)
}
