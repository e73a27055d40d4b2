//! Checks a file's schema against the name and type that each chunk of a column repeats. No checksum covers either.
//!
//! The Parquet library skips those copies, so they are read here from the footer, which is in Thrift's compact form.

use std::{fs::File, os::unix::fs::FileExt};

use parquet::schema::types::SchemaDescriptor;

/// The footer's length and `PAR1`.
const TAIL_BYTES: u64 = 8;
/// Parquet's own structures nest far less.
const MAX_DEPTH: usize = 32;
/// The ids of the fields that lead to a chunk's `ColumnMetaData`: `row_groups`, `columns` and `meta_data`.
const CHUNK: [u64; 3] = [4, 1, 3];
const TYPE: u64 = 1;
const PATH_IN_SCHEMA: u64 = 3;

#[derive(Default)]
struct Chunk<'a> {
    physical_type: Option<u64>,
    /// A writer may leave it out.
    path: Vec<&'a [u8]>,
}

pub fn check(file: &File, schema: &SchemaDescriptor) -> Result<(), String> {
    let unreadable = "its footer can't be read";
    let footer = read(file).ok_or(unreadable)?;
    let mut reader = Reader { rest: &footer, fields: Vec::new(), chunks: Vec::new() };
    reader.structure(0).ok_or(unreadable)?;
    for (chunk, column) in reader.chunks.iter().zip(schema.columns().iter().cycle()) {
        let name = column.path().string();
        if chunk.physical_type.is_some_and(|it| it != column.physical_type() as u64)
            || !(chunk.path.is_empty() || chunk.path.join(&b'.') == name.as_bytes())
        {
            return Err(format!("its schema and its data differ on the name or type of `{name}`"));
        }
    }
    Ok(())
}

fn read(file: &File) -> Option<Vec<u8>> {
    let (end, mut length) = (file.metadata().ok()?.len().checked_sub(TAIL_BYTES)?, [0; 4]);
    file.read_exact_at(&mut length, end).ok()?;
    let start = end.checked_sub(u32::from_le_bytes(length).into())?;
    let mut footer = vec![0; (end - start) as usize];
    file.read_exact_at(&mut footer, start).ok().map(|()| footer)
}

struct Reader<'a> {
    rest: &'a [u8],
    /// The ids of the fields that lead to the value being read.
    fields: Vec<u64>,
    chunks: Vec<Chunk<'a>>,
}

impl<'a> Reader<'a> {
    fn byte(&mut self) -> Option<u8> {
        self.rest.split_off_first().copied()
    }

    fn bytes(&mut self, count: u64) -> Option<&'a [u8]> {
        self.rest.split_off(..usize::try_from(count).ok()?)
    }

    fn unsigned(&mut self) -> Option<u64> {
        let length = self.rest.iter().take(10).position(|byte| byte & 0x80 == 0)? + 1;
        Some(self.bytes(length as u64)?.iter().rfold(0, |sum, byte| sum << 7 | u64::from(byte & 0x7f)))
    }

    /// Without its sign, which is the lowest bit.
    fn integer(&mut self) -> Option<u64> {
        Some(self.unsigned()? >> 1)
    }

    fn structure(&mut self, depth: usize) -> Option<()> {
        if self.fields == CHUNK {
            self.chunks.push(Chunk::default());
        }
        let mut id = 0;
        while let head @ 1.. = self.byte()? {
            id = if head >> 4 == 0 { self.integer()? } else { id + u64::from(head >> 4) };
            self.fields.push(id);
            match Kind::of(head)? {
                // The head has its value.
                Kind::Truth => {}
                kind => self.value(kind, depth + 1)?,
            }
            self.fields.pop();
        }
        Some(())
    }

    /// The last chunk, if this field of it is being read.
    fn chunk_at(&mut self, field: u64) -> Option<&mut Chunk<'a>> {
        self.chunks.last_mut().filter(|_| self.fields.strip_prefix(&CHUNK) == Some(&[field]))
    }

    fn value(&mut self, kind: Kind, depth: usize) -> Option<()> {
        match kind {
            _ if depth > MAX_DEPTH => return None,
            Kind::Truth => _ = self.byte()?,
            Kind::Fixed(length) => _ = self.bytes(length)?,
            Kind::Integer => {
                let number = self.integer()?;
                if let Some(chunk) = self.chunk_at(TYPE) {
                    chunk.physical_type = Some(number);
                }
            }
            Kind::Bytes => {
                let bytes = self.unsigned().and_then(|length| self.bytes(length))?;
                if let Some(chunk) = self.chunk_at(PATH_IN_SCHEMA) {
                    chunk.path.push(bytes);
                }
            }
            Kind::List => {
                let head = self.byte()?;
                let count = if head >> 4 == 15 { self.unsigned()? } else { (head >> 4).into() };
                (0..count).try_for_each(|_| self.value(Kind::of(head)?, depth + 1))?;
            }
            Kind::Structure => self.structure(depth)?,
        }
        Some(())
    }
}

/// Thrift's types, apart from maps, which Parquet does not use.
enum Kind {
    Truth,
    /// Of this many bytes.
    Fixed(u64),
    Integer,
    Bytes,
    List,
    Structure,
}

impl Kind {
    fn of(head: u8) -> Option<Self> {
        Some(match head & 15 {
            1 | 2 => Self::Truth,
            3 => Self::Fixed(1),
            4..=6 => Self::Integer,
            7 => Self::Fixed(8),
            8 => Self::Bytes,
            9 | 10 => Self::List,
            12 => Self::Structure,
            13 => Self::Fixed(16),
            _ => return None,
        })
    }
}
