//! A page's elements, nested as a browser nests them.
//!
//! HTML lets end tags be left out, and carries `<font>` and its like into the next paragraph, so html5ever builds the
//! tree. Its elements and texts are only the numbers of their events, by which the layout finds their styles.

use std::fmt::Write;

use ego_tree::NodeRef;
use html5ever::{parse_document, tendril::TendrilSink};
use scraper::{ElementRef, Html, HtmlTreeSink, Node};

use crate::source::markup::{
    events::{Event, attribute},
    tags::Role,
};

/// The time that a tag takes grows with the elements that are open around it.
pub const MAX_DEPTH: usize = 1000;
const NUMBER: &str = "tidemark-event";
/// The depth is looked at after this many bytes.
const STEP_BYTES: usize = 4 << 10;

/// HTML has no rule for a name that begins so, and nests it as it is written.
const AS_WRITTEN: &str = "tidemark-";

#[derive(Clone, Copy, PartialEq)]
pub enum Syntax {
    Html,
    Xhtml,
}

/// Whether the page says that it is XHTML, and its tags nest so that a browser could read it as that.
pub fn may_be_xhtml(events: &[Event]) -> bool {
    let (mut open, mut is_declared) = (Vec::new(), false);
    let nests = events.iter().all(|event| match event {
        Event::Open(name, tag) if name != "br" => {
            is_declared |= attribute(tag, "xmlns").is_some_and(|it| it.ends_with("/xhtml"));
            open.push(name);
            true
        }
        Event::Close(name) if name != "br" => open.pop() == Some(name),
        _ => true,
    });
    nests && is_declared
}

/// Nothing if its elements nest too deeply.
pub fn tree(events: &[Event], syntax: Syntax) -> Option<Html> {
    let mut parser = parse_document(HtmlTreeSink::new(Html::new_document()), Default::default());
    let mut html = String::new();
    for (number, event) in events.iter().enumerate() {
        write_event(&mut html, number, event, events[..number].last(), syntax).ok()?;
        if html.len() >= STEP_BYTES || number + 1 == events.len() {
            parser.process(html.as_str().into());
            html.clear();
            let page = parser.tokenizer.sink.sink.0.borrow();
            let mut nodes = page.tree.nodes();
            // Each paragraph repeats the unclosed elements before it, so few tags can make many nodes.
            if nodes.len() > 8 * number + MAX_DEPTH || nodes.next_back()?.ancestors().count() > MAX_DEPTH {
                return None;
            }
        }
    }
    let mut page = parser.finish();
    for node in page.tree.values_mut() {
        if let Node::Element(element) = node
            && let Some(name) = element.name.local.strip_prefix(AS_WRITTEN)
        {
            element.name.local = name.into();
        }
    }
    Some(page)
}

fn write_event(
    html: &mut String,
    number: usize,
    event: &Event,
    before: Option<&Event>,
    syntax: Syntax,
) -> std::fmt::Result {
    let prefix = |name: &str| {
        if syntax == Syntax::Xhtml && !["body", "br", "html"].contains(&name) { AS_WRITTEN } else { "" }
    };
    match event {
        Event::Open(name, tag) => {
            write!(html, "<{}{name} {NUMBER}={number}", prefix(name))?;
            for (attribute, value) in &tag.attributes {
                let (attribute, value) = (String::from_utf8_lossy(attribute), String::from_utf8_lossy(value));
                // Selectors are read in lower case too, since old pages match them so.
                let value = if attribute == "style" || attribute.starts_with("w:") {
                    value
                } else {
                    value.to_lowercase().into()
                };
                write!(html, " {attribute}=\"{}\"", value.replace('&', "&amp;").replace('"', "&quot;"))?;
            }
            write!(html, ">")
        }
        // HTML leaves `<div/>` open. XML's own elements end there.
        Event::Close(name)
            if matches!(before, Some(Event::Open(opened, tag)) if opened == name && tag.self_closing)
                && syntax == Syntax::Html
                && Role::of(name).is_some()
                && !name.contains(':')
                && name != "title" =>
        {
            Ok(())
        }
        Event::Close(name) => write!(html, "</{}{name}>", prefix(name)),
        Event::Text(text) if text.trim_matches(is_blank).is_empty() => write!(html, " "),
        Event::Text(_) | Event::CaseName(_) => write!(html, " #{number} "),
        Event::Sheet(..) => Ok(()),
    }
}

fn is_blank(character: char) -> bool {
    character.is_whitespace()
        || matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}')
}

/// Whether its parent holds nothing else.
pub fn is_alone(element: ElementRef) -> bool {
    let is_empty = |node: NodeRef<Node>| node.value().is_text() && texts_of(node).next().is_none();
    element.prev_siblings().all(is_empty) && element.next_siblings().all(is_empty)
}

/// That of its start tag, unless the browser supplied the element.
pub fn event_of(element: ElementRef) -> Option<usize> {
    element.attr(NUMBER)?.parse().ok()
}

pub fn texts_of<'a>(node: NodeRef<'a, Node>) -> impl Iterator<Item = usize> + 'a {
    let text = node.value().as_text().map_or("", |text| text);
    text.split_whitespace().filter_map(|word| word.strip_prefix('#')?.parse().ok())
}
