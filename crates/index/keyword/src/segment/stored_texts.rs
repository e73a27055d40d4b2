//! The texts and fields of a segment, which every release has stored alike. All its other sections follow from them.

use bytes::Bytes;
use tidemark_core::Formats;
use tidemark_segment::{Damaged, Sections};

use super::{Column, FIELDS, TEXTS};
use crate::content;

/// The section that says by which rules a segment's words were split and laid out. It begins with their number.
pub(super) const RULES: &str = "k.rules";

/// Whether a segment can be opened as it is. Any other must be built again from its [`StoredTexts`].
pub fn has_rules_in_force(sections: &Sections) -> bool {
    sections.get(RULES).is_ok_and(|section| section.first() == Some(&Formats::in_force().words))
}

pub struct StoredTexts {
    fields: Column,
    texts: Column,
}

impl StoredTexts {
    pub fn open(sections: &Sections) -> Result<Self, Damaged> {
        let rows = Column::rows(TEXTS, sections)?;
        Ok(Self {
            fields: Column::open(FIELDS, sections, rows)?,
            texts: Column::open(TEXTS, sections, rows)?,
        })
    }

    /// The [`text_bytes`](content::text_bytes) of a row.
    pub fn text_bytes(&self, row: u32) -> usize {
        self.fields.span(row).len() + content::unpacked_bytes(self.texts.get(row)).unwrap_or(0)
    }

    /// The content of a put that would make the row again.
    pub fn content(&self, row: u32) -> Bytes {
        content::assemble(content::frame_of(self.texts.get(row)), self.fields.get(row))
    }
}
