//! Which of a text's unknown elements stand within a paragraph.
//!
//! XML does not say which elements are paragraphs. One that has text beside it, anywhere, is taken to be none.

use std::collections::{HashMap, HashSet};

use super::{events::Event, tags::Role};

/// Elements whose children are parts of one paragraph, even if no text stands between them.
const RUNNING_TEXT: [&str; 14] =
    ["h1", "h2", "h3", "h4", "h5", "h6", "heading", "li", "p", "para", "paragraph", "td", "th", "w:p"];

#[derive(Default)]
pub struct Outline {
    within_paragraphs: HashSet<String>,
}

#[derive(Default)]
struct Element<'a> {
    name: &'a str,
    parent: usize,
    has_text: bool,
}

impl Outline {
    pub fn of(events: &[Event]) -> Self {
        let (mut outline, mut elements, mut current) = (Self::default(), vec![Element::default()], 0);
        let mut open = HashMap::<&str, usize>::new();
        for event in events {
            match event {
                Event::Open(name, _) => {
                    let role = Role::of(name);
                    elements[current].has_text |= role == Some(Role::Inline);
                    if matches!(role, None | Some(Role::Paragraph | Role::Cell)) {
                        *open.entry(name).or_default() += 1;
                        elements.push(Element {
                            has_text: RUNNING_TEXT.contains(&&**name),
                            name,
                            parent: current,
                        });
                        current = elements.len() - 1;
                    }
                }
                Event::Close(name) => {
                    let before = open.get(&**name).copied().unwrap_or(0);
                    while before > 0 && open[&**name] == before {
                        open.entry(elements[current].name).and_modify(|count| *count -= 1);
                        current = elements[current].parent;
                    }
                }
                Event::Text(text) => elements[current].has_text |= !text.trim().is_empty(),
                Event::Sheet(..) | Event::CaseName(_) => {}
            }
        }
        for child in 1..elements.len() {
            if elements[elements[child].parent].has_text && Role::of(elements[child].name).is_none() {
                elements[child].has_text = true;
                outline.within_paragraphs.insert(elements[child].name.into());
            }
        }
        outline
    }

    pub fn may_be_paragraph(&self, name: &str) -> bool {
        Role::of(name).is_none() && !self.within_paragraphs.contains(name)
    }
}
