//! Boxes that may overlap, as a negative margin or too little height lets them.
//!
//! Only a layout could tell what then lies over what. So such a box is taken only if nothing near it could hide text.

use std::rc::Rc;

use crate::source::markup::Fault;

/// The height of a small line. Each line is taken to have a text.
const LINE_PIXELS: f32 = 8.0;

/// A style that lets boxes overlap, and by how much.
#[derive(Clone)]
pub struct Loose {
    pub cause: Rc<str>,
    pub pixels: f32,
}

/// It is told of a page's parts in their order, and counts places in texts.
#[derive(Default)]
pub struct Overlaps {
    place: usize,
    /// The style that reaches furthest down the page, with the last place that it reaches.
    loose: Option<(usize, Rc<str>)>,
    /// The last element that would hide text which it overlaps, with its place.
    cover: Option<(usize, String)>,
    /// The first dark background, and whether dark text is placed, which may then lie anywhere.
    dark: Option<String>,
    has_placed_text: bool,
    pub fault: Option<Fault>,
}

impl Overlaps {
    pub fn text(&mut self, is_placed_and_dark: bool) {
        self.place += 1;
        self.has_placed_text |= is_placed_and_dark;
        self.compare_placed();
    }

    pub fn dark(&mut self, name: &str) {
        self.dark.get_or_insert_with(|| name.into());
        self.compare_placed();
    }

    fn compare_placed(&mut self) {
        if let Some(name) = self.dark.as_ref().filter(|_| self.has_placed_text) {
            self.fault.get_or_insert(Fault::Overlap { name: name.clone(), cause: "position".into() });
        }
    }

    pub fn loose(&mut self, Loose { cause, pixels }: &Loose) {
        let reach = (pixels / LINE_PIXELS).ceil() as usize;
        if let Some((_, name)) = self.cover.as_ref().filter(|(place, _)| self.place - place <= reach) {
            self.fault.get_or_insert(Fault::Overlap { name: name.clone(), cause: cause.to_string() });
        }
        self.loose = self.loose.take().max(Some((self.place + reach, cause.clone())));
    }

    pub fn cover(&mut self, name: &str) {
        if let Some((_, cause)) = self.loose.as_ref().filter(|(end, _)| self.place <= *end) {
            self.fault.get_or_insert(Fault::Overlap { name: name.into(), cause: cause.to_string() });
        }
        self.cover = Some((self.place, name.into()));
    }
}
