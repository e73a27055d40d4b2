//! The texts and fields of a segment of any release. All its other sections follow from them.

use bytes::Bytes;
use tidemark_core::Formats;
use tidemark_segment::{Damaged, Sections, Strings};

use super::{StoredFields, TEXTS};
use crate::content;

/// The section that says by which rules a segment's words were split and laid out. It begins with their number.
pub(super) const RULES: &str = "k.rules";

/// Whether a segment can be opened as it is. Any other must be built again from its [`StoredTexts`].
pub fn has_rules_in_force(sections: &Sections) -> bool {
    sections.get(RULES).is_ok_and(|section| section.first() == Some(&Formats::in_force().words))
}

pub struct StoredTexts {
    fields: StoredFields,
    texts: Strings,
}

impl StoredTexts {
    pub fn open(sections: &Sections) -> Result<Self, Damaged> {
        let texts = Strings::open(TEXTS, sections)?;
        Ok(Self { fields: StoredFields::open(sections, texts.rows())?, texts })
    }

    /// The [`text_bytes`](content::text_bytes) of a row.
    pub fn text_bytes(&self, row: u32) -> usize {
        self.fields.json(row).len() + content::unpacked_bytes(self.texts.get(row)).unwrap_or(0)
    }

    /// The content of a put that would make the row again.
    pub fn content(&self, row: u32) -> Bytes {
        content::assemble(content::frame_of(self.texts.get(row)), self.fields.json(row).as_bytes())
    }
}
