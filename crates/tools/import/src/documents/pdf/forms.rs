//! A form's fields and typed notes. Each has a value, and should have a drawing of it, which is all that is read.

use hayro_interpret::{
    hayro_syntax::{
        object::{self, Array, Dict, Name, Stream},
        page::Page,
    },
    kurbo::{Affine, Rect, Vec2},
};

use super::{
    canvas::Letter,
    coats::{Clip, Ink},
    form_values::is_drawing_of,
};
use crate::documents::Colour;

/// An annotation's flags `Hidden` and `NoView`.
const UNSHOWN: u32 = 2 | 32;
/// A field's flags.
const PASSWORD: u32 = 1 << 13;
const PUSH_BUTTON: u32 = 1 << 16;
/// Ends a circle of fields that are each other's parents.
const MOST_ANCESTORS: usize = 32;

#[derive(Default)]
pub struct Fields {
    /// A `☒` for each ticked box, which may be drawn as a shape.
    pub ticks: Vec<Letter>,
    /// Whether a viewer would show a value that is not drawn, or would not show one that is.
    pub has_undrawn: bool,
}

impl Fields {
    /// Of the letters that the page's annotations draw, those that a viewer would replace become spaces.
    pub fn of(page: &Page, to_page: Affine, drawn: &mut [Letter]) -> Self {
        let form = page.xref().get::<Dict>(page.xref().root_id()).and_then(|it| it.get::<Dict>(b"AcroForm"));
        let is_redrawn = form.and_then(|it| it.get::<bool>(b"NeedAppearances")) == Some(true);
        let mut fields = Self::default();
        for annotation in page.raw().get::<Array>(b"Annots").unwrap_or_default().filter_iter::<Dict>() {
            let Some([x0, y0, x1, y1]) = annotation.get::<[f64; 4]>(b"Rect") else { continue };
            let place = to_page.transform_rect_bbox(Rect::new(x0, y0, x1, y1));
            let Some(value) = Value::of(&annotation).filter(|_| place.area() > 1.0) else { continue };
            let is_inside = |letter: &&mut Letter| {
                place.contains(letter.at(0.5, 0.3)) || letter.clip.is_within(place.inflate(1.0, 1.0))
            };
            let own = Vec::from_iter(drawn.iter_mut().filter(is_inside));
            let shown = String::from_iter(own.iter().map(|it| &*it.text));
            match value {
                Value::Ticked => fields.ticks.push(tick(place)),
                Value::Typed(text) if annotation.contains_key(b"AP") || !has_words(&text) => {
                    continue;
                }
                Value::Filled { text, has_format }
                    if is_drawing_of(&text, &shown, has_format) || (!is_redrawn && has_words(&shown)) =>
                {
                    continue;
                }
                _ => fields.has_undrawn = true,
            }
            own.into_iter().for_each(|letter| letter.text = " ".into());
        }
        fields
    }
}

enum Value {
    Ticked,
    /// That of a field.
    Filled {
        text: String,
        has_format: bool,
    },
    /// That of a note.
    Typed(String),
}

impl Value {
    fn of(annotation: &Dict) -> Option<Self> {
        let lineage = std::iter::successors(Some(annotation.clone()), |it| it.get::<Dict>(b"Parent"));
        let lineage = Vec::from_iter(lineage.take(MOST_ANCESTORS));
        let holder = |key: &[u8]| lineage.iter().find(|it| it.contains_key(key));
        let flags = holder(b"Ff").and_then(|it| it.get::<u32>(b"Ff")).unwrap_or(0);
        let value = || holder(b"V").and_then(|it| text(it, b"V")).unwrap_or_default();
        let has_format =
            lineage.iter().filter_map(|it| it.get::<Dict>(b"AA")).any(|scripts| scripts.contains_key(b"F"));
        match &*annotation.get::<Name>(b"Subtype")? {
            _ if annotation.get::<u32>(b"F").unwrap_or(0) & UNSHOWN != 0 => None,
            b"FreeText" => text(annotation, b"Contents").map(Self::Typed),
            b"Widget" => match &*holder(b"FT")?.get::<Name>(b"FT")? {
                b"Btn" if flags & PUSH_BUTTON == 0 => {
                    let state = annotation.get::<Name>(b"AS").or_else(|| annotation.get(b"V"))?;
                    let states = annotation.get::<Dict>(b"AP").and_then(|it| it.get::<Dict>(b"N"));
                    let is_drawn =
                        states.is_none_or(|it| it.contains_key(&*state) || it.contains_key(b"Length"));
                    (!matches!(&*state, b"Off" | b"") && is_drawn).then_some(Self::Ticked)
                }
                b"Tx" if flags & PASSWORD == 0 => Some(Self::Filled { text: value(), has_format }),
                // A choice may have a code for programs, and other words for readers.
                b"Ch" => {
                    let choices = holder(b"Opt").and_then(|it| it.get::<Array>(b"Opt")).unwrap_or_default();
                    let pairs = choices.filter_iter::<Array>().map(|pair| {
                        Vec::from_iter(pair.filter_iter::<object::String>().map(|it| decoded(it.as_bytes())))
                    });
                    let words =
                        pairs.filter(|pair| pair.first() == Some(&value())).find_map(|mut it| it.pop());
                    Some(Self::Filled { text: words.unwrap_or_else(value), has_format })
                }
                _ => None,
            },
            _ => None,
        }
    }
}

fn text(holder: &Dict, key: &[u8]) -> Option<String> {
    match holder.get::<object::String>(key) {
        Some(text) => Some(decoded(text.as_bytes())),
        None => Some(decoded(&holder.get::<Stream>(key)?.decoded_data().ok()?)),
    }
}

/// A text outside a page's content. Without a mark at its start, its letters are mostly those of Latin-1.
pub fn decoded(bytes: &[u8]) -> String {
    const FROM_128: &str = "•†‡…—–ƒ⁄‹›−‰„“”‘’‚™ﬁﬂŁŒŠŸŽıłœšž\u{fffd}€";
    let letter = |&byte: &u8| {
        byte.checked_sub(128).and_then(|it| FROM_128.chars().nth(it.into())).unwrap_or(byte.into())
    };
    match bytes {
        [0xfe, 0xff, rest @ ..] => String::from_utf16_lossy(&Vec::from_iter(
            rest.chunks_exact(2).map(|it| u16::from_be_bytes([it[0], it[1]])),
        )),
        [0xef, 0xbb, 0xbf, rest @ ..] => String::from_utf8_lossy(rest).into(),
        _ => bytes.iter().map(letter).collect(),
    }
}

fn has_words(text: &str) -> bool {
    text.contains(char::is_alphanumeric)
}

fn tick(place: Rect) -> Letter {
    let size = place.height().min(12.0);
    Letter {
        text: "☒".into(),
        origin: place.center() + Vec2::new(-0.3 * size, 0.3 * size),
        advance: Vec2::new(0.6 * size, 0.0),
        up: Vec2::new(0.0, -size),
        breadth: size,
        ink: Some(Ink::solid(Colour::BLACK)),
        clip: Clip::default(),
        coats_below: 0,
        is_typed_over: false,
    }
}
