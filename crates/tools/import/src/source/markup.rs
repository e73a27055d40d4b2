//! Text that comes as HTML or XML. Stored as it is, its tags and entities would break phrases and hide values.
//!
//! A text that begins with a tag is markup, and is converted. One that only has a tag or an entity further on may be
//! prose that speaks of them, so it is refused until `--markup` says which it is.

mod colours;
mod events;
mod layout;
mod nesting;
mod outline;
mod selectors;
mod styles;
mod tags;
mod writer;

use html5gum::{Token, Tokenizer};

use self::{layout::Fault, tags::Tags};
use crate::{Input, error::excerpt, options::Markup};

/// The name of the longest entity has 31 letters.
const MAX_ENTITY_BYTES: usize = 33;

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
    let text = layout::plain_text(&tags.with_other_brackets_escaped(), input.keep_hidden);
    text.map(Some).map_err(|fault| match fault {
        Fault::EndlessTag => format!("`{column}` has a tag that never ends; mend it, or give --markup none"),
        Fault::Hidden(text) => format!(
            "`{column}` has {}, which a browser may hide; remove it, or give --keep-hidden to make it public",
            excerpt(text.trim())
        ),
        Fault::Cover(cover) => format!(
            "`{column}` has {}, which is placed so that it may cover text; remove it and any text under it, or give \
             --keep-hidden to make all its text public",
            excerpt(cover.trim())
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
