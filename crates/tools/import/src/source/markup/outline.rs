//! What must be known of a whole text before any of it is laid out: its style sheets, and which of its unknown elements
//! stand within a paragraph.
//!
//! XML does not say which elements are paragraphs. One that has text beside it, anywhere, is taken to be none.

use std::collections::{HashMap, HashSet};

use super::{
    events::{EMPTY_ELEMENTS, Event, events},
    styles::Styles,
    tags::Role,
};

/// Elements whose children are parts of one paragraph, even if no text stands between them.
const RUNNING_TEXT: [&str; 14] =
    ["h1", "h2", "h3", "h4", "h5", "h6", "heading", "li", "p", "para", "paragraph", "td", "th", "w:p"];

#[derive(Default)]
pub struct Outline {
    pub styles: Styles,
    /// HTML leaves `<div/>` open, and applies a late `<body>` to all before it.
    pub has_unsure_ancestors: bool,
    within_paragraphs: HashSet<String>,
}

#[derive(Default)]
struct Element {
    name: String,
    parent: usize,
    has_text: bool,
}

impl Outline {
    /// Nothing if a tag never ends.
    pub fn of(html: &str) -> Option<Self> {
        let (mut outline, mut elements, mut current) = (Self::default(), vec![Element::default()], 0);
        let (mut open, mut has_body) = (HashMap::<String, usize>::new(), false);
        for event in events(html) {
            match event? {
                Event::Open(name, tag) => {
                    outline.styles.add_element(&name, &tag);
                    let is_late = ["body", "html"].contains(&&*name) && has_body;
                    has_body |= !["base", "head", "html", "link", "meta", "title"].contains(&&*name);
                    outline.has_unsure_ancestors |=
                        is_late || (tag.self_closing && name != "br" && !EMPTY_ELEMENTS.contains(&&*name));
                    let role = Role::of(&name);
                    elements[current].has_text |= role == Some(Role::Inline);
                    if matches!(role, None | Some(Role::Paragraph | Role::Cell)) {
                        *open.entry(name.clone()).or_default() += 1;
                        elements.push(Element {
                            has_text: RUNNING_TEXT.contains(&&*name),
                            name,
                            parent: current,
                        });
                        current = elements.len() - 1;
                    }
                }
                Event::Close(name) => {
                    let before = open.get(&name).copied().unwrap_or(0);
                    while before > 0 && open[&name] == before {
                        *open.get_mut(&elements[current].name)? -= 1;
                        current = elements[current].parent;
                    }
                }
                Event::Text(text) => elements[current].has_text |= !text.trim().is_empty(),
                Event::Sheet(css) => outline.styles.add_sheet(&css),
                Event::CaseName(_) => {}
            }
        }
        for child in 1..elements.len() {
            if elements[elements[child].parent].has_text && Role::of(&elements[child].name).is_none() {
                elements[child].has_text = true;
                outline.within_paragraphs.insert(elements[child].name.clone());
            }
        }
        Some(outline)
    }

    pub fn may_be_paragraph(&self, name: &str) -> bool {
        Role::of(name).is_none() && !self.within_paragraphs.contains(name)
    }
}
