//! What html5gum reads from HTML, with an end for each empty element, and without scripts, comments and other data for programs.

use std::iter;

use html5gum::{Error, StartTag, State, Token, Tokenizer};

use super::tags::Role;

const EMPTY_ELEMENTS: [&str; 6] = ["col", "hr", "img", "input", "link", "meta"];
/// What EDGAR's pages and word processors' XML hold for programs: the header of inline XBRL, field codes, settings,
/// pictures and their places.
const DATA: &[&str] = &[
    "ix:header",
    "office:binary-data",
    "office:change-info",
    "office:meta",
    "office:settings",
    "pkg:binarydata",
    "w:bindata",
    "w:flddata",
    "w:instrtext",
    "wp:positionh",
    "wp:positionv",
    "wp14:sizerelh",
    "wp14:sizerelv",
];

pub enum Event {
    Open(String, StartTag<()>),
    Close(String),
    Text(String),
    Sheet(String, StartTag<()>),
    /// In a court's XML, the `style` is the name of the case. It is markup.
    CaseName(String),
}

/// Gives nothing in place of a tag that never ends, since that would hide the rest of the text.
pub fn events(html: &str) -> impl Iterator<Item = Option<Event>> {
    let (mut tokens, mut empty) = (Tokenizer::new(html), None);
    let string = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    iter::from_fn(move || {
        if let Some(name) = empty.take() {
            return Some(Some(Event::Close(name)));
        }
        loop {
            let Ok(token) = tokens.next()?;
            return Some(match token {
                Token::StartTag(tag) => {
                    let name = string(&tag.name);
                    if !tag.self_closing && DATA.contains(&&*name) {
                        let is_end =
                            |token: &Token| matches!(token, Token::EndTag(end) if end.name == tag.name);
                        if tokens.by_ref().flatten().any(|token| is_end(&token)) {
                            continue;
                        }
                        return Some(None);
                    } else if tag.self_closing || Role::of(&name) != Some(Role::Hidden) {
                        let is_empty = (tag.self_closing && name != "br") || EMPTY_ELEMENTS.contains(&&*name);
                        empty = is_empty.then(|| name.clone());
                        return Some(Some(Event::Open(name, tag)));
                    }
                    tokens.set_state(State::RawText);
                    match raw_text(tokens.by_ref().flatten()) {
                        Some(_) if name != "style" => continue,
                        Some(css) if ["{", "@", "/*"].iter().any(|sign| css.contains(sign)) => {
                            Some(Event::Sheet(css, tag))
                        }
                        content => content.map(Event::CaseName),
                    }
                }
                Token::EndTag(tag) => Some(Event::Close(string(&tag.name))),
                Token::String(text) => Some(Event::Text(string(&text))),
                Token::Error(error) if *error == Error::EofInTag => None,
                _ => continue,
            });
        }
    })
}

/// In lower case.
pub fn attribute(tag: &StartTag<()>, name: &str) -> Option<String> {
    Some(String::from_utf8_lossy(tag.attributes.get(name.as_bytes())?).to_lowercase())
}

/// All up to the next end tag, if there is one.
fn raw_text(tokens: impl Iterator<Item = Token>) -> Option<String> {
    let mut text = String::new();
    for token in tokens {
        match token {
            Token::String(part) => text.push_str(&String::from_utf8_lossy(&part)),
            Token::EndTag(_) => return Some(text),
            _ => {}
        }
    }
    None
}
