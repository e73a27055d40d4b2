//! Building and merging field sections.

use std::{
    cell::OnceCell,
    collections::BTreeMap,
    io::{self, Write},
    ops::Range,
};

use serde_json::value::RawValue;
use tidemark_core::{Filter, Scalar};
use tidemark_segment::{Origin, SectionWriter};
use zerocopy::{IntoBytes, little_endian::U32};

use crate::{
    FieldsSegment,
    segment::{DATA, FIELDS, Field, FieldEntry, Layout, NAMES, ROWS, TERM_BYTES, TERMS, TermEntry},
    term,
};

/// A field is a column only if one row in this many has it, which bounds the bytes spent on absences.
const SPARSEST_COLUMN: usize = 8;
const DROPPED: u32 = u32::MAX;

fn unreadable() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a row's fields can't be read")
}

impl FieldsSegment {
    /// Writes the sections for these rows, each a JSON object or empty. Every release's gateways have checked that. Any other row is
    /// an error, as damaged content is: with no fields, it would pass every `$not`.
    pub fn build<'a>(rows: impl IntoIterator<Item = &'a str>, out: &mut SectionWriter<'_>) -> io::Result<()> {
        let (mut gathered, mut count) = (Gathered::default(), 0);
        for json in rows {
            // A name can be borrowed unless it has an escape.
            match serde_json::from_str::<BTreeMap<&str, &RawValue>>(json) {
                Ok(fields) => fields.iter().try_for_each(|(name, value)| gathered.add(name, value, count))?,
                Err(_) if json.is_empty() => {}
                Err(_) => {
                    let fields: BTreeMap<String, &RawValue> =
                        serde_json::from_str(json).map_err(|_| unreadable())?;
                    fields.iter().try_for_each(|(name, value)| gathered.add(name, value, count))?;
                }
            }
            count += 1;
        }
        let mut writer = Writer::new(count as usize, out)?;
        for (name, values) in gathered.fields {
            let (terms, places) =
                dictionary(values.iter().map(|(term, _)| &gathered.terms[term.clone()]).collect());
            let mut values: Vec<_> = values.iter().map(|&(_, row)| row).zip(places).collect();
            values.sort_unstable();
            values.dedup();
            writer.field(name.as_bytes(), &terms, &values)?;
        }
        writer.finish()
    }

    /// Writes the sections for rows taken from `inputs`. Values that only dropped rows had leave no trace.
    pub fn merge(inputs: &[&Self], origins: &[Origin], out: &mut SectionWriter<'_>) -> io::Result<()> {
        Self::rearrange(inputs, origins.iter().copied().map(Some), |_| true, out)
    }

    /// Writes the `wanted` fields of rows taken from `inputs`, each any number of times. A row with no origin has no fields.
    pub fn rearrange(
        inputs: &[&Self],
        origins: impl ExactSizeIterator<Item = Option<Origin>>,
        wanted: impl Fn(&[u8]) -> bool,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        let (rows, mut taken) = (origins.len(), vec![Vec::new(); inputs.len()]);
        for (new_row, origin) in (0..).zip(origins) {
            origin.inspect(|origin| taken[origin.segment as usize].push((origin.row, new_row)));
        }
        let taken = Vec::from_iter(taken.into_iter().map(|rows| Taken { rows, new_rows: OnceCell::new() }));
        let mut unread: Vec<_> = (inputs.iter().zip(&taken))
            .filter(|(_, taken)| !taken.rows.is_empty())
            .map(|(input, taken)| (input.fields().filter(|field| wanted(field.name)).peekable(), taken))
            .collect();

        let mut writer = Writer::new(rows, out)?;
        while let Some(name) = unread.iter_mut().filter_map(|(fields, _)| Some(fields.peek()?.name)).min() {
            let (mut values, mut used_terms) = (Vec::new(), Vec::new());
            for (fields, taken) in &mut unread {
                let Some(field) = fields.next_if(|field| field.name == name) else { continue };
                let first = values.len();
                taken.append_values(&field, &mut values);
                let mut places = vec![DROPPED; field.term_count()];
                values[first..].iter().for_each(|&(_, term)| places[term as usize] = 0);
                for (term, place) in places.iter_mut().enumerate().filter(|(_, place)| **place != DROPPED) {
                    *place = used_terms.len() as u32;
                    used_terms.push(field.term(term));
                }
                values[first..].iter_mut().for_each(|(_, term)| *term = places[*term as usize]);
            }
            let (terms, places) = dictionary(used_terms);
            values.iter_mut().for_each(|(_, term)| *term = places[*term as usize]);
            writer.field(name, &terms, &values)?;
        }
        writer.finish()
    }
}

/// New rows' values.
#[derive(Default)]
struct Gathered {
    /// For each value of each field, where it is in `terms`, and its row.
    fields: BTreeMap<String, Vec<(Range<usize>, u32)>>,
    terms: Vec<u8>,
}

impl Gathered {
    fn add(&mut self, name: &str, value: &RawValue, row: u32) -> io::Result<()> {
        let values = match self.fields.get_mut(name) {
            Some(values) => values,
            None => self.fields.entry(name.into()).or_default(),
        };
        let mut add = |parts: [&[u8]; 2]| {
            let start = self.terms.len();
            parts.iter().for_each(|part| self.terms.extend_from_slice(part));
            values.push((start..self.terms.len(), row));
        };
        // Most values are text that stands for itself, and those need no allocation.
        match value.get().as_bytes() {
            [b'"', text @ .., b'"'] if !text.contains(&b'\\') => add([&[term::TEXT], text]),
            _ => {
                let scalars = Scalar::all_of(&Filter::read_value(value).ok_or_else(unreadable)?);
                scalars.iter().for_each(|scalar| add([&term::of_scalar(scalar), &[]]));
            }
        }
        Ok(())
    }
}

/// The rows that are taken from one input. They may be very few of its rows, and then the others cost nothing.
struct Taken {
    /// Each with its new row.
    rows: Vec<(u32, u32)>,
    /// Only a field that is stored by term needs this.
    new_rows: OnceCell<NewRows>,
}

/// Finds all the new rows of an old row.
struct NewRows {
    /// By old row, up to the last that is taken: the place of the first of its links.
    first: Vec<u32>,
    /// A new row, and the place of the next link of the same old row.
    links: Vec<(u32, u32)>,
}

impl NewRows {
    fn new(taken: &[(u32, u32)]) -> Self {
        let mut first = vec![DROPPED; taken.iter().map(|&(row, _)| row as usize + 1).max().unwrap_or(0)];
        let link = |(place, &(row, new_row)): (u32, &(u32, u32))| {
            (new_row, std::mem::replace(&mut first[row as usize], place))
        };
        let links = (0..).zip(taken).map(link).collect();
        Self { first, links }
    }

    fn of(&self, row: u32) -> impl Iterator<Item = u32> {
        let first = self.first.get(row as usize).and_then(|&place| self.links.get(place as usize));
        std::iter::successors(first, |&&(_, next)| self.links.get(next as usize)).map(|&(new_row, _)| new_row)
    }
}

impl Taken {
    /// Appends each (new row, place of its term in `field`).
    fn append_values(&self, field: &Field<'_>, values: &mut Vec<(u32, u32)>) {
        let present = |&(_, term): &(u32, u32)| (term as usize) < field.term_count();
        let rows = self.rows.iter().map(|&(row, new_row)| (row as usize, new_row));
        match field.layout {
            Layout::Narrow(codes) => {
                values.extend(rows.map(|(row, new)| (new, codes[row].into())).filter(present))
            }
            Layout::Wide(codes) => {
                values.extend(rows.map(|(row, new)| (new, codes[row].get().into())).filter(present));
            }
            Layout::Lists(lists) => {
                let new_rows = self.new_rows.get_or_init(|| NewRows::new(&self.rows));
                for term in 0..field.term_count() {
                    let listed = lists[field.span(&(term..term + 1))].iter();
                    let moved = listed.flat_map(|row| new_rows.of(row.get()));
                    values.extend(moved.map(|new| (new, term as u32)));
                }
            }
        }
    }
}

/// The distinct terms in order, and the place among them of each term given.
pub(crate) fn dictionary(terms: Vec<&[u8]>) -> (Vec<&[u8]>, Vec<u32>) {
    // Most terms differ in their first bytes, which compare as one number.
    let compare = |a: &(u128, u32), b: &(u128, u32)| {
        a.0.cmp(&b.0).then_with(|| match (terms[a.1 as usize], terms[b.1 as usize]) {
            (a, b) if a.len().max(b.len()) <= 16 => a.len().cmp(&b.len()),
            (a, b) => a.cmp(b),
        })
    };
    let mut order = Vec::from_iter((0..).zip(&terms).map(|(given, term)| (term::start(term, 0), given)));
    // The terms come in a few sorted runs, which the stable sort merges.
    order.sort_by(compare);
    let (mut distinct, mut places) = (Vec::new(), vec![0; terms.len()]);
    for alike in order.chunk_by(|a, b| compare(a, b).is_eq()) {
        alike.iter().for_each(|&(_, given)| places[given as usize] = distinct.len() as u32);
        distinct.push(terms[alike[0].1 as usize]);
    }
    (distinct, places)
}

/// Streams each field's data, and keeps the dictionaries for the end.
struct Writer<'w, 'out> {
    out: &'w mut SectionWriter<'out>,
    rows: usize,
    data_bytes: u64,
    fields: Vec<FieldEntry>,
    names: Vec<u8>,
    terms: Vec<TermEntry>,
    term_bytes: Vec<u8>,
}

impl<'w, 'out> Writer<'w, 'out> {
    fn new(rows: usize, out: &'w mut SectionWriter<'out>) -> io::Result<Self> {
        out.section(ROWS, &(rows as u32).to_le_bytes())?;
        out.begin(DATA)?;
        Ok(Self {
            out,
            rows,
            data_bytes: 0,
            fields: vec![],
            names: vec![],
            terms: vec![],
            term_bytes: vec![],
        })
    }

    /// Adds a field from its distinct (row, place in `terms`) pairs. Unused terms are left out.
    fn field(&mut self, name: &[u8], terms: &[&[u8]], values: &[(u32, u32)]) -> io::Result<()> {
        if u32::try_from(values.len()).map_err(io::Error::other)? == 0 {
            return Ok(());
        }
        let mut counts = vec![0_u32; terms.len()];
        values.iter().for_each(|&(_, term)| counts[term as usize] += 1);

        let (mut codes, mut starts) = (Vec::new(), Vec::new());
        let (mut used, mut listed) = (0, 0);
        for (term, count) in terms.iter().zip(counts) {
            codes.push(used);
            starts.push(listed);
            if count > 0 {
                used += 1;
                listed += count;
                self.term_bytes.extend_from_slice(term);
                let bytes_end = (self.term_bytes.len() as u64).into();
                self.terms.push(TermEntry { bytes_end, rows_end: listed.into() });
            }
        }

        let (width, data) = match self.column(values, &codes, used) {
            Some(column) if used <= u8::MAX.into() => (1, column.iter().map(|&code| code as u8).collect()),
            Some(column) => (2, column.iter().flat_map(|code| code.to_le_bytes()).collect()),
            None => (0, lists(values, starts)),
        };
        self.out.write_all(&data)?;
        self.data_bytes += data.len() as u64;
        self.names.extend_from_slice(name);
        self.fields.push(FieldEntry {
            name_end: (self.names.len() as u64).into(),
            terms_end: (self.terms.len() as u64).into(),
            data_end: self.data_bytes.into(),
            width,
        });
        Ok(())
    }

    /// Each row's code, unless the field is too sparse, too varied or a list.
    fn column(&self, values: &[(u32, u32)], codes: &[u32], distinct: u32) -> Option<Vec<u16>> {
        if values.len() * SPARSEST_COLUMN < self.rows || distinct > u16::MAX.into() {
            return None;
        }
        let mut column = vec![u16::MAX; self.rows];
        for &(row, term) in values {
            if std::mem::replace(&mut column[row as usize], codes[term as usize] as u16) != u16::MAX {
                return None;
            }
        }
        Some(column)
    }

    fn finish(self) -> io::Result<()> {
        self.out.section(FIELDS, self.fields.as_bytes())?;
        self.out.section(NAMES, &self.names)?;
        self.out.section(TERMS, self.terms.as_bytes())?;
        self.out.section(TERM_BYTES, &self.term_bytes)
    }
}

/// The rows of each term in turn, given where each term's list starts.
fn lists(values: &[(u32, u32)], mut next: Vec<u32>) -> Vec<u8> {
    let mut rows = vec![U32::ZERO; values.len()];
    for &(row, term) in values {
        rows[next[term as usize] as usize] = row.into();
        next[term as usize] += 1;
    }
    rows.as_bytes().to_vec()
}
