//! Whose each row is: its document's id and key.
//!
//! A key is a hash of the id, so a file keeps only as much of it as some reader goes through in bulk.

use std::{io, ops::Range};

use tidemark_core::DocKey;
use tidemark_segment::{
    Damaged, EarlierEnds, Format, Origin, Paged, SectionWriter, Sections, StringSections, StringWriter,
    Strings, undecodable,
};

use super::catalog::write_each;

const IDS: StringSections = StringSections {
    strings: "s.ids",
    ends: "s.id.at",
    earlier_ends: Some(EarlierEnds { name: "s.idends", width: 4, has_start: false }),
};
const KEYS: &str = "s.keys";
const MARKS: &str = "s.marks";
/// Where keys are not kept whole, this and the key come before an id that does not give it, such as the empty id of an
/// erased row. No UTF-8 has it.
const KEY_FOLLOWS: u8 = 0xff;

/// What is kept of each row's key. Every file up to 0.5.0 has whole keys.
#[derive(Clone, Copy, PartialEq)]
pub enum Keys {
    Whole,
    Marks,
    Nothing,
}

/// A format, with what the store keeps beside it.
pub trait Keyed: Format {
    const KEYS: Keys;
}

/// A key's first three bytes, which order it roughly, and its last, which says when its row moves to a new codebook.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyMark([u8; 4]);

impl KeyMark {
    #[inline]
    fn of(key: &[u8]) -> Self {
        Self([key[0], key[1], key[2], key[key.len() - 1]])
    }

    /// The lowest key that has this mark.
    #[inline]
    pub fn lowest_key(self) -> DocKey {
        let mut key = [0; 16];
        [key[0], key[1], key[2], key[15]] = self.0;
        DocKey(key)
    }
}

pub struct Identities {
    ids: Strings,
    kept: Keys,
    keys: Paged,
}

impl Keys {
    fn section(self) -> Option<&'static str> {
        match self {
            Self::Whole => Some(KEYS),
            Self::Marks => Some(MARKS),
            Self::Nothing => None,
        }
    }

    fn width(self) -> usize {
        match self {
            Self::Whole => size_of::<DocKey>(),
            Self::Marks => size_of::<KeyMark>(),
            Self::Nothing => 0,
        }
    }

    /// `keys` are whole, or already in this form.
    fn write<'a>(self, keys: impl Iterator<Item = &'a [u8]>, out: &mut SectionWriter<'_>) -> io::Result<()> {
        let Some(section) = self.section() else { return Ok(()) };
        out.begin(section)?;
        write_each(keys, out, |key, buffer| match <&[u8; 16]>::try_from(key) {
            Ok(whole) if self == Self::Whole => buffer.extend_from_slice(whole),
            _ => buffer.extend_from_slice(&KeyMark::of(key).0),
        })
    }

    fn add_id(self, key: DocKey, id: &str, writer: &mut StringWriter<'_, '_>) -> io::Result<()> {
        if self == Self::Whole || key == DocKey::of(id) {
            writer.add(&[id.as_bytes()])
        } else {
            writer.add(&[&[KEY_FOLLOWS], &key.0, id.as_bytes()])
        }
    }
}

impl Identities {
    pub fn write<'a>(
        kept: Keys,
        rows: impl ExactSizeIterator<Item = (&'a DocKey, &'a str)> + Clone,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        kept.write(rows.clone().map(|(key, _)| &key.0[..]), out)?;
        let mut writer = StringWriter::new(IDS, rows.len(), out)?;
        rows.into_iter().try_for_each(|(&key, id)| kept.add_id(key, id, &mut writer))?;
        writer.finish()
    }

    /// The `erased` rows of the first input, which ascend, lose their ids.
    pub fn merge(
        kept: Keys,
        inputs: &[&Self],
        origins: &[Origin],
        erased: &[u32],
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        if inputs.iter().any(|input| ![kept, Keys::Whole].contains(&input.kept)) {
            return Err(io::Error::other(Damaged::Malformed(KEYS)));
        }
        let source = |origin: &Origin| inputs[origin.segment as usize];
        let keys = origins.iter().enumerate().map(|(place, origin)| {
            origins.get(place + 16).inspect(|later| source(later).prefetch_key(later.row));
            source(origin).kept_of(origin.row..origin.row + 1)
        });
        kept.write(keys, out)?;
        if erased.is_empty() && inputs.iter().all(|input| input.kept == kept) {
            return Strings::merge(IDS, origins, |origin| &source(origin).ids, out);
        }
        let mut writer = StringWriter::new(IDS, origins.len(), out)?;
        for origin @ &Origin { segment, row } in origins {
            let is_erased = segment == 0 && erased.binary_search(&row).is_ok();
            let id = if is_erased { "" } else { source(origin).id(row) };
            kept.add_id(source(origin).key(row), id, &mut writer)?;
        }
        writer.finish()
    }

    pub fn open(sections: &Sections) -> Result<Self, Damaged> {
        let ids = Strings::open(IDS, sections)?;
        let found = |kept: Keys| Some((kept, sections.paged(kept.section()?).ok()?));
        let (kept, keys) = found(Keys::Whole)
            .or_else(|| found(Keys::Marks))
            .unwrap_or((Keys::Nothing, Paged::empty().clone()));
        let fits = keys.len() == ids.rows() as usize * kept.width();
        if fits { Ok(Self { ids, kept, keys }) } else { Err(Damaged::Malformed(KEYS)) }
    }

    pub fn rows(&self) -> u32 {
        self.ids.rows()
    }

    /// The mean over all rows, since ids are short and finding one's length would miss the cache.
    pub fn row_bytes(&self) -> usize {
        self.kept.width() + self.ids.end_bytes() + self.ids.string_bytes() / self.rows() as usize
    }

    #[inline]
    fn kept_of(&self, rows: Range<u32>) -> &[u8] {
        self.keys.read(rows.start as usize * self.kept.width()..rows.end as usize * self.kept.width())
    }

    #[inline]
    fn prefetch_key(&self, row: u32) {
        tidemark_segment::prefetch(
            self.keys.unnoted().as_ptr().wrapping_add(row as usize * self.kept.width()),
        );
    }

    /// It takes a hash, unless keys are kept whole.
    #[inline]
    pub fn key(&self, row: u32) -> DocKey {
        match self.kept {
            Keys::Whole => DocKey(*self.keys.entry(row as usize)),
            Keys::Marks | Keys::Nothing => match self.stored(row) {
                (Some(key), _) => key,
                (None, id) => DocKey::of(id),
            },
        }
    }

    /// Keys must be kept whole.
    pub fn keys(&self) -> &[[u8; 16]] {
        assert!(self.kept == Keys::Whole, "only keyword rows' keys are read in bulk");
        self.keys.read_all().as_chunks().0
    }

    /// Keys must be kept whole or as marks.
    pub fn marks(&self, rows: Range<u32>) -> impl Iterator<Item = KeyMark> {
        self.kept_of(rows).chunks_exact(self.kept.width()).map(KeyMark::of)
    }

    pub fn mark(&self, row: u32) -> KeyMark {
        KeyMark::of(self.kept_of(row..row + 1))
    }

    pub fn id(&self, row: u32) -> &str {
        self.stored(row).1
    }

    fn stored(&self, row: u32) -> (Option<DocKey>, &str) {
        let stored = self.ids.get(row);
        let keyed = stored.strip_prefix(&[KEY_FOLLOWS]).and_then(<[u8]>::split_first_chunk);
        let (key, id) = keyed.map_or((None, stored), |(&key, id)| (Some(DocKey(key)), id));
        (key, str::from_utf8(id).unwrap_or_else(|_| undecodable("id")))
    }

    pub fn prefetch_id_end(&self, row: u32) {
        self.ids.prefetch_end(row);
    }

    pub fn prefetch_id(&self, row: u32) {
        self.ids.prefetch(row);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn written(write: impl FnOnce(&mut SectionWriter<'_>) -> io::Result<()>) -> Identities {
        let sections = Sections::in_memory(0, |mut out| write(&mut out).and_then(|()| out.finish()));
        Identities::open(&sections.unwrap()).unwrap()
    }

    #[test]
    fn rows_keep_their_keys_through_merges_with_earlier_files_and_through_erasures() {
        let ids = Vec::from_iter((0..40).map(|number| format!("filing-{number}")));
        let keys = Vec::from_iter(ids.iter().map(|id| DocKey::of(id)));
        let origins = Vec::from_iter((0..40).map(|row| Origin { segment: row % 2, row }));
        for kept in [Keys::Whole, Keys::Marks, Keys::Nothing] {
            let rows = keys.iter().zip(ids.iter().map(String::as_str));
            let [earlier, own] =
                [Keys::Whole, kept].map(|kept| written(|out| Identities::write(kept, rows.clone(), out)));
            let erased = written(|out| Identities::merge(kept, &[&earlier, &own], &origins, &[2, 8], out));
            let merged = written(|out| Identities::merge(kept, &[&erased, &own], &origins, &[], out));
            for (row, (&key, id)) in (0..).zip(rows) {
                assert_eq!(
                    (merged.key(row), merged.id(row)),
                    (key, if row == 2 || row == 8 { "" } else { id })
                );
                if kept != Keys::Nothing {
                    let lowest = merged.mark(row).lowest_key();
                    assert!(lowest <= key && (lowest.slot(), lowest.0[15]) == (key.slot(), key.0[15]));
                }
            }
        }
    }
}
