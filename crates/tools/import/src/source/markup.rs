//! Text that comes as HTML or XML. Stored as it is, its tags and entities would break phrases and hide values.
//!
//! A text that begins with a tag is markup, and is converted. One that only has a tag or an entity further on may be
//! prose that speaks of them, so it is refused until `--markup` says which it is.

mod events;
mod layout;
mod notes;
mod outline;
mod style;
mod tags;
mod writer;

use html5gum::{Token, Tokenizer};

pub use self::style::{Font, Numerals};
use self::tags::Tags;
use crate::{Input, error::excerpt, options::Markup};

/// The name of the longest entity has 31 letters.
const MAX_ENTITY_BYTES: usize = 33;

/// Why markup has no sure plain text.
enum Fault {
    EndlessTag,
    /// A reader may never have seen this text.
    Hidden {
        text: String,
        cause: String,
    },
    /// This element or bar may lie over some text.
    Cover(String),
    /// This style may bring some text under or onto this element.
    Overlap {
        name: String,
        cause: String,
    },
    /// The numbers of a list are not known.
    Numbering,
    /// The numbers that CSS makes with `counter()` are not known.
    Counting,
    /// Rules give this text both a font of signs and another.
    DisputedFont(String),
    /// A style sheet in another file may hide any text.
    UnreadSheet,
    /// It has too many rules to try, or elements that nest deeper than this.
    Tangled(usize),
    /// These letters stand for signs that import does not know.
    Signs(String),
    /// These letters are struck in part. They may be one word, as "unpaid" is, or an old word and its new one.
    StruckInPart(String),
}

/// The plain text that a value stands for, or nothing if it is to be kept as it is.
pub fn converted(column: &str, written: &str, input: &Input) -> Result<Option<String>, String> {
    let is_text = input.is_text(column);
    if !(written.contains('<') || written.contains('&')) || input.markup == Some(Markup::None) {
        return Ok(None);
    }
    let written = written.trim_start_matches(|it: char| it.is_whitespace() || it == '\u{feff}');
    let tags = Tags::of(written);
    let Some(sign) = tags.first().or_else(|| first_entity(written)) else { return Ok(None) };
    if input.markup.is_none() && !(is_text && tags.at(0).is_some()) {
        return Err(format!(
            "`{column}` has {}, which may be HTML. Give --markup html to convert tags and entities, or --markup none \
             if they are part of the text",
            excerpt(sign)
        ));
    }
    let text = match tags.unclosed_hider().filter(|(_, rest)| !input.keep_hidden && !rest.trim().is_empty()) {
        Some((tag, rest)) => {
            Err(Fault::Hidden { text: rest.into(), cause: format!("an unclosed {}", excerpt(tag)) })
        }
        None => layout::plain_text(&tags.with_other_brackets_escaped(), input.keep_hidden),
    };
    text.map(Some).map_err(|fault| match fault {
        Fault::EndlessTag => format!("`{column}` has a tag that never ends; mend it, or give --markup none"),
        Fault::Hidden { text, cause } => format!(
            "`{column}` has {}, which {cause} may hide; remove it, or give --keep-hidden to make it public",
            excerpt(text.trim())
        ),
        Fault::Tangled(depth) => format!(
            "`{column}` has too many style rules, or over {depth} elements within each other, to tell whether it hides \
             text; simplify it, or give --keep-hidden to make all its text public"
        ),
        Fault::Signs(text) => format!(
            "`{column}` has {} in one of WordPerfect's fonts of signs, whose names begin with WP; put in the signs that \
             it stands for",
            excerpt(text.trim())
        ),
        Fault::Cover(cover) => format!(
            "`{column}` has {}, which is placed so that it may cover text; remove it and any text under it, or give \
             --keep-hidden to make all its text public",
            excerpt(cover.trim())
        ),
        Fault::Overlap { name, cause } => format!(
            "`{column}` has `{cause}`, which may let a `<{name}>` cover text; remove one of them and any text \
             that it covers, or give --keep-hidden to make all its text public"
        ),
        Fault::Numbering => format!(
            "`{column}` has a list whose `list-style` import does not know, or whose rules disagree about it; give the \
             list one such as `decimal`, or give --keep-hidden to make all its text public without those numbers"
        ),
        Fault::Counting => format!(
            "`{column}` has numbers from CSS's `counter()` that import can't tell; write them into the text, or give \
             --keep-hidden to make all its text public without those numbers"
        ),
        Fault::DisputedFont(text) => format!(
            "`{column}` has {}, to which rules give both a font of signs, such as Symbol, and another; leave it one font",
            excerpt(text.trim())
        ),
        Fault::UnreadSheet => format!(
            "`{column}` has a style sheet in another file, which may hide some of its text; put the sheet into the page, \
             or give --keep-hidden to make all its text public"
        ),
        Fault::StruckInPart(word) => format!(
            "`{column}` has {}, of which a part is struck out; put in a space if it is two words, or remove the tags \
             if it is one",
            excerpt(&word)
        ),
    })
}

/// Such as `&sect;` or `&#8217;`, but not the `&T;` of `AT&T;`.
fn first_entity(text: &str) -> Option<&str> {
    text.match_indices('&').find_map(|(at, _)| {
        let is_of_name = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'#';
        let length = text[at + 1..].bytes().take(MAX_ENTITY_BYTES).take_while(is_of_name).count();
        let entity = text.get(at..at + length + 2).filter(|it| it.ends_with(';'))?;
        let is_decoded = |token: Token| matches!(token, Token::String(text) if !text.ends_with(b";"));
        Tokenizer::new(entity).flatten().any(is_decoded).then_some(entity)
    })
}
