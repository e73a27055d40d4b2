//! Some XML has each footnote in the sentence that calls it. There it would cut that sentence in two.

use std::mem;

use html5gum::StartTag;

use super::events::{Event, attribute};

/// Those of Akoma Ntoso, OpenDocument, JATS and DocBook. TEI's and USLM's `note` is one if an attribute says so.
const NOTES: [&str; 4] = ["authorialnote", "text:note", "fn", "footnote"];
const PARAGRAPHS: [&str; 9] =
    ["block", "chapeau", "content", "heading", "p", "para", "text:h", "text:p", "title"];

/// Moves each footnote that stands within a paragraph to that paragraph's end, and leaves its number in its place.
pub fn with_notes_after_paragraphs(events: Vec<Event>) -> Vec<Event> {
    let (mut moved, mut notes) = (Vec::with_capacity(events.len()), Vec::new());
    let (mut events, mut has_text) = (events.into_iter(), false);
    while let Some(event) = events.next() {
        match &event {
            Event::Open(name, tag) if has_text && is_note(name, tag) => {
                let number = ["marker", "label", "n"].into_iter().find_map(|it| attribute(tag, it));
                moved.extend(number.into_iter().flat_map(|number| within("sup", [Event::Text(number)])));
                let (end, contents) = (Event::Close(name.clone()), contents(name, &mut events));
                notes.extend(within("p", [event].into_iter().chain(contents).chain([end])));
                continue;
            }
            Event::Text(text) => has_text |= !text.trim().is_empty(),
            Event::Close(name) if PARAGRAPHS.contains(&&**name) => {
                moved.push(event);
                moved.extend(mem::take(&mut notes));
                has_text = false;
                continue;
            }
            _ => {}
        }
        moved.push(event);
    }
    moved.extend(notes);
    moved
}

fn is_note(name: &str, tag: &StartTag<()>) -> bool {
    let is_said =
        |it| attribute(tag, it).is_some_and(|value| ["bottom", "end", "foot", "footnote"].contains(&&*value));
    NOTES.contains(&name) || (name == "note" && ["place", "type"].into_iter().any(is_said))
}

/// All up to the end of the element that has just begun.
fn contents(element: &str, events: impl Iterator<Item = Event>) -> Vec<Event> {
    let mut depth = 1;
    let is_inside = |event: &Event| {
        match event {
            Event::Open(name, _) if name == element => depth += 1,
            Event::Close(name) if name == element => depth -= 1,
            _ => {}
        }
        depth > 0
    };
    events.take_while(is_inside).collect()
}

fn within(name: &str, contents: impl IntoIterator<Item = Event>) -> impl Iterator<Item = Event> {
    [Event::Open(name.into(), StartTag::default())]
        .into_iter()
        .chain(contents)
        .chain([Event::Close(name.into())])
}
