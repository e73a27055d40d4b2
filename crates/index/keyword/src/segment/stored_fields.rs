//! Each row's fields, as the very JSON that was put.
//!
//! Filings mostly have the same names in the same order. So a segment keeps each *template* once: the JSON with a hole
//! in place of each value. A row has its template's number, and then its values with a hole between each two.
//! Templates are sorted, and a merge keeps only those of its rows, so an erased filing leaves no name behind.

use std::{collections::BTreeMap, io, ops::Range};

use tidemark_segment::{
    Damaged, EarlierEnds, Origin, SectionWriter, Sections, StringSections, StringWriter, Strings, undecodable,
};

use crate::encoding::{Reader, push_varint};

const ROWS: StringSections = StringSections {
    strings: "k.fields",
    ends: "k.f.at",
    earlier_ends: Some(EarlierEnds { name: "k.f.ends", width: 5, has_start: false }),
};
const TEMPLATES: StringSections = StringSections { strings: "k.names", ends: "k.n.at", earlier_ends: None };
/// No UTF-8 has it.
const HOLE: u8 = 0xff;

pub(super) struct StoredFields {
    pub rows: Strings,
    /// Up to 0.5.0 there are none, and a row is its JSON. Such a file is rebuilt before it is used.
    templates: Option<Strings>,
}

impl StoredFields {
    pub fn write<'a>(rows: impl Iterator<Item = &'a str>, out: &mut SectionWriter<'_>) -> io::Result<()> {
        // Each template with its place in the order of first use; and for each row, that place and its values.
        let (mut places, mut cut) = (BTreeMap::<Vec<u8>, usize>::new(), Vec::new());
        let (mut template, mut values) = (Vec::new(), Vec::new());
        for json in rows {
            let start = values.len();
            template.clear();
            split(json.as_bytes(), &mut template, &mut values);
            let place = places.get(&template).copied().unwrap_or_else(|| {
                places.insert(template.clone(), places.len());
                places.len() - 1
            });
            cut.push((place, start..values.len()));
        }
        let mut numbers = vec![0; places.len()];
        places.values().enumerate().for_each(|(number, &place)| numbers[place] = number);
        Strings::write(TEMPLATES, places.keys().map(Vec::as_slice), out)?;
        let rows = cut.into_iter().map(|(place, own)| (numbers[place], &values[own]));
        write_rows(rows, out)
    }

    /// `inputs` has the rows that are kept of each, and `origins` their new order.
    pub fn merge(
        inputs: &[(&Self, &[u32])],
        origins: &[Origin],
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        let used = Vec::from_iter(inputs.iter().map(|(input, rows)| input.templates_of(rows)));
        let mut all = Vec::from_iter(used.iter().flatten().flatten().copied());
        all.sort();
        all.dedup();
        Strings::write(TEMPLATES, all.iter().copied(), out)?;
        let number = |template: &Option<&[u8]>| template.and_then(|it| all.binary_search(&it).ok());
        let numbers = Vec::from_iter(used.iter().map(|own| Vec::from_iter(own.iter().map(number))));
        let source = |origin: &Origin| &inputs[origin.segment as usize].0.rows;
        let stays = |(old, new): (usize, &Option<usize>)| new.is_none_or(|new| new == old);
        if numbers.iter().all(|own| own.iter().enumerate().all(stays)) {
            return Strings::merge(ROWS, origins, source, out);
        }
        let rows = origins.iter().enumerate().map(|(place, origin)| {
            Strings::prefetch_after(origins, place, source);
            let (old, values) = parts(source(origin).get(origin.row));
            (numbers[origin.segment as usize][old].expect("the row has the template"), values)
        });
        write_rows(rows, out)
    }

    /// Each template, if one of these rows has it.
    fn templates_of(&self, rows: &[u32]) -> Vec<Option<&[u8]>> {
        let templates = self.templates.as_ref().expect("only a file of today's rules is merged");
        let mut used = vec![None; templates.rows() as usize];
        let mut unused = used.len();
        for &row in rows {
            let (number, _) = parts(self.rows.get(row));
            if used[number].is_none() {
                used[number] = Some(templates.get(number as u32));
                unused -= 1;
                if unused == 0 {
                    break;
                }
            }
        }
        used
    }

    pub fn open(sections: &Sections, rows: u32) -> Result<Self, Damaged> {
        let has_templates = sections.paged(ROWS.ends).is_ok();
        Ok(Self {
            rows: Strings::open_with_rows(ROWS, sections, rows)?,
            templates: has_templates.then(|| Strings::open(TEMPLATES, sections)).transpose()?,
        })
    }

    pub fn has_templates(&self) -> bool {
        self.templates.is_some()
    }

    /// About how many of the segment's bytes a row's fields account for.
    pub fn row_bytes(&self, row: u32) -> usize {
        let templates = self.templates.as_ref().map_or(0, Strings::string_bytes);
        self.rows.span(row).len() + self.rows.end_bytes() + templates / self.rows.rows() as usize
    }

    pub fn json(&self, row: u32) -> String {
        let stored = self.rows.get(row);
        let json = self.templates.as_ref().map_or_else(
            || stored.to_vec(),
            |templates| {
                let (number, values) = parts(stored);
                join(templates.get(number as u32), values)
            },
        );
        String::from_utf8(json).unwrap_or_else(|_| undecodable("row of fields"))
    }
}

/// A stored row's template and values.
#[inline]
fn parts(stored: &[u8]) -> (usize, &[u8]) {
    let mut reader = Reader(stored);
    (reader.varint(), reader.0)
}

fn write_rows<'a>(
    rows: impl ExactSizeIterator<Item = (usize, &'a [u8])>,
    out: &mut SectionWriter<'_>,
) -> io::Result<()> {
    let (mut writer, mut head) = (StringWriter::new(ROWS, rows.len(), out)?, Vec::new());
    for (number, values) in rows {
        head.clear();
        push_varint(&mut head, number);
        writer.add(&[&head, values])?;
    }
    writer.finish()
}

/// Appends to both. It only shares the bytes out, so [`join`] undoes it even if they are not JSON.
fn split(json: &[u8], template: &mut Vec<u8>, values: &mut Vec<u8>) {
    let mut done = 0;
    each_value(json, |mut value| {
        if let [b'"', .., b'"'] = json[value.clone()] {
            value = value.start + 1..value.end - 1;
        }
        template.extend_from_slice(&json[done..value.start]);
        template.push(HOLE);
        values.extend((done > 0).then_some(HOLE));
        done = value.end;
        values.extend_from_slice(&json[value]);
    });
    template.extend_from_slice(&json[done..]);
}

/// Visits where each value of an object lies.
#[inline]
fn each_value(json: &[u8], mut visit: impl FnMut(Range<usize>)) {
    let (mut at, mut depth, mut start) = (0, 0_isize, None);
    while let Some(&byte) = json.get(at) {
        if let (b',' | b'}', 1) = (byte, depth) {
            start.take().into_iter().for_each(|start| visit(start..at));
        }
        at += 1;
        match byte {
            b'"' => {
                while let Some(&inner) = json.get(at).filter(|&&inner| inner != b'"') {
                    at += 1 + usize::from(inner == b'\\');
                }
                at += 1;
            }
            b':' if depth == 1 => start = Some(at),
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth -= 1,
            _ => {}
        }
    }
}

fn join(template: &[u8], values: &[u8]) -> Vec<u8> {
    let is_hole = |&byte: &u8| byte == HOLE;
    let (mut json, mut values) = (Vec::with_capacity(template.len() + values.len()), values.split(is_hole));
    for between in template.split(is_hole) {
        json.extend_from_slice(between);
        json.extend_from_slice(values.next().unwrap_or_default());
    }
    json
}

#[cfg(test)]
mod tests {
    use super::*;

    fn written(write: impl FnOnce(&mut SectionWriter<'_>) -> io::Result<()>, rows: usize) -> StoredFields {
        let sections = Sections::in_memory(0, |mut out| write(&mut out).and_then(|()| out.finish())).unwrap();
        StoredFields::open(&sections, rows as u32).unwrap()
    }

    fn stored(rows: &[String]) -> StoredFields {
        written(|out| StoredFields::write(rows.iter().map(String::as_str), out), rows.len())
    }

    #[test]
    fn any_text_of_the_signs_of_json_reads_back() {
        const SIGNS: [char; 9] = ['{', '}', '[', ']', '"', '\\', ':', ',', 'é'];
        let text = |length, number: usize| {
            String::from_iter((0..length).map(|place| SIGNS[number / SIGNS.len().pow(place) % SIGNS.len()]))
        };
        let texts = (0..=5).flat_map(|length| (0..SIGNS.len().pow(length)).map(move |it| text(length, it)));
        let rows = Vec::from_iter(texts.flat_map(|text| [format!("{{:{text}}}"), text]));
        let fields = stored(&rows);
        assert!((0..).zip(&rows).all(|(row, json)| fields.json(row) == *json));
    }

    #[test]
    fn a_row_has_only_its_values() {
        let fields = stored(&[r#"{"court":"c\"1,","year":1966,"judges":["a","b"],"note":""}"#.into()]);
        assert_eq!(fields.rows.get(0), b"\0c\\\"1,\xff1966\xff[\"a\",\"b\"]\xff");
    }

    #[test]
    fn a_merge_numbers_templates_anew_and_drops_those_of_no_row() {
        let json = |row: usize| format!(r#"{{"name{}":{row}}}"#, row % 300);
        let rows = [0..600, 250..700].map(|rows| Vec::from_iter(rows.map(json)));
        let inputs = rows.each_ref().map(|rows| stored(rows));
        let is_kept = |json: &String| !json.contains("name13\"");
        let kept = rows.each_ref().map(|rows| {
            Vec::from_iter((0..).zip(rows).filter(|(_, json)| is_kept(json)).map(|(row, _)| row))
        });
        let of = |segment: u32| kept[segment as usize].iter().map(move |&row| Origin { segment, row });
        let origins = Vec::from_iter(of(1).chain(of(0).rev()));
        let inputs = [(&inputs[0], &kept[0][..]), (&inputs[1], &kept[1][..])];
        let merged = written(|out| StoredFields::merge(&inputs, &origins, out), origins.len());
        for (row, origin) in (0..).zip(&origins) {
            assert_eq!(merged.json(row), rows[origin.segment as usize][origin.row as usize]);
        }
        assert_eq!(merged.templates.unwrap().rows(), 299);
    }
}
