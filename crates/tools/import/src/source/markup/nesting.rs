//! The elements that are open at a place in a page, as a browser nests them, and what they do to text there.
//!
//! HTML lets many end tags be left out, passes over misplaced ones, and carries `<font>` and its like into the next
//! paragraph. An element that ended too soon or too late here would give text a colour that it does not have.

use super::{
    colours::Colours,
    selectors::Keys,
    styles::{Display, Effects},
    tags::Role,
};

/// How many open elements a tag can close. It keeps the cost of stray tags in step with their number.
const MAX_UNCLOSED: usize = 256;

/// These outlast the element that they began in, unless that is a part of a table.
const FORMATTING: &str = "a b big code em font i nobr s small strike strong tt u";
const HEADINGS: &str = "h1 h2 h3 h4 h5 h6";
/// These end a `p`, as headings do.
const BLOCKS: &str = "address article aside blockquote center dd details dialog dir div dl dt fieldset figcaption \
    figure footer form header hgroup hr li listing main menu nav ol p pre search section summary table ul xmp";
const SHAPES: &str = "circle ellipse image line path polygon polyline rect use";

fn is_among(name: &str, names: &str) -> bool {
    names.split(' ').any(|it| it == name)
}

/// The parts of a table, from the outermost.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Part {
    Table,
    Rows,
    Row,
    Cell,
}

impl Part {
    fn of(name: &str) -> Option<Self> {
        Some(match name {
            "table" => Self::Table,
            "tbody" | "tfoot" | "thead" => Self::Rows,
            "tr" => Self::Row,
            "caption" | "colgroup" | "td" | "th" => Self::Cell,
            _ => return None,
        })
    }
}

/// What an element passes on to all within it.
#[derive(Clone, Copy, Default)]
struct Setting {
    colours: Colours,
    is_moved: bool,
    is_drawing: bool,
    /// The place of the innermost table among the open elements.
    table: Option<usize>,
}

struct Element {
    name: String,
    keys: Keys,
    effects: Effects,
    part: Option<Part>,
    is_block: bool,
    is_formatting: bool,
    setting: Setting,
}

#[derive(Default)]
pub struct Nesting {
    open: Vec<Element>,
    has_drawn_text: bool,
    /// An element has ended without its end tag, where HTML and XML differ.
    is_repaired: bool,
}

impl Nesting {
    /// The outermost first. Nothing, if a browser may have others open.
    pub fn keys(&self) -> Option<impl ExactSizeIterator<Item = &Keys> + Clone> {
        (!self.is_repaired).then(|| self.open.iter().map(|it| &it.keys))
    }

    /// Ends the elements that need no end tag before this one.
    pub fn make_way_for(&mut self, name: &str) {
        if let (Some(part), Some(table)) = (Part::of(name), self.innermost().table) {
            let is_outer = |it: &&Element| it.part.is_some_and(|outer| outer < part);
            if part != Part::Table || self.open[table..].iter().take(4).all(|it| it.part != Some(Part::Cell))
            {
                self.reopen_from(table + self.open[table..].iter().take_while(is_outer).count(), |_| false);
            }
        }
        let holds_items = |it: &Element| it.is_block && !is_among(&it.name, "address div p");
        let sibling = match name {
            "li" => self.find("li", holds_items),
            "dd" | "dt" => self.find("dd dt", holds_items),
            "a" | "button" | "nobr" | "option" => {
                self.close(name);
                return;
            }
            _ if is_among(name, HEADINGS) => self.find(HEADINGS, |it| it.name != "p"),
            _ if is_among(name, BLOCKS) => None,
            _ => return,
        };
        let shields = |it: &Element| it.is_block || is_among(&it.name, "applet button marquee object");
        let Some(place) = sibling.or_else(|| self.find("p", shields)) else { return };
        if sibling.is_none() && name != "p" {
            // In XHTML, a paragraph may hold a block.
            self.doubt_from(place);
        } else {
            self.reopen_from(place, |it| it.is_formatting);
        }
    }

    /// Returns the role that CSS gives the element in place of its own.
    pub fn open(&mut self, name: &str, keys: Keys, mut effects: Effects) -> Option<Role> {
        let part = Part::of(name).filter(|&it| it == Part::Table || self.innermost().table.is_some());
        if part != Part::of(name) {
            // A browser passes over a row outside a table, unless the page is XML.
            effects.paint = effects.paint.unsure();
        }
        if self.open.last().is_some_and(|parent| parent.effects.display == Display::Boxes) {
            effects.display = effects.display.max(Display::Box);
        }
        let (is_block, is_formatting) =
            (is_among(name, BLOCKS) || is_among(name, HEADINGS), is_among(name, FORMATTING));
        let setting = Setting::default();
        self.has_drawn_text &= self.innermost().is_drawing;
        self.push(Element { name: name.into(), keys, effects, part, is_block, is_formatting, setting });
        effects.display.role_of(name)
    }

    /// Returns what [`Self::open`] did.
    pub fn close(&mut self, name: &str) -> Option<Role> {
        let place = match (Part::of(name), self.innermost().table) {
            (Some(_), Some(table)) => {
                table + self.open[table..].iter().take(4).position(|it| it.name == name)?
            }
            _ if is_among(name, "body html") => return None,
            _ if is_among(name, HEADINGS) => self.find(HEADINGS, |_| false)?,
            _ if name == "li" => self.find(name, |it| is_among(&it.name, "ol ul"))?,
            _ => {
                let is_weak = Role::of(name) == Some(Role::Inline) && !is_among(name, FORMATTING);
                self.find(name, |it| is_weak && it.is_block)?
            }
        };
        let closed = self.open.remove(place);
        if name == "form" || closed.part != Part::of(name) {
            // A browser leaves open what began within these.
            self.doubt_from(place);
            return None;
        }
        let keeps_all = closed.is_formatting && self.open[place..].iter().any(|it| it.is_block);
        self.reopen_from(place, |it| keeps_all || (it.is_formatting && closed.part.is_none()));
        closed.effects.display.role_of(name)
    }

    /// Whether text here may have the colour of what lies behind it.
    pub fn may_hide_text(&self) -> bool {
        self.setting_of_text().colours.may_hide_text()
    }

    /// Whether the element that has just begun may lie over some text.
    pub fn may_cover(&self) -> bool {
        self.open.last().is_some_and(|it| {
            (it.setting.is_moved && it.effects.is_opaque && !it.effects.is_behind())
                || (self.has_drawn_text && is_among(&it.name, SHAPES))
        })
    }

    /// Notes a text here, and says whether it may be a bar that lies over another.
    pub fn add_text(&mut self, text: &str) -> bool {
        let is_drawn = self.open.last().is_some_and(|it| !is_among(&it.name, "desc title"));
        self.has_drawn_text |= self.innermost().is_drawing && is_drawn && !text.trim().is_empty();
        self.innermost().is_moved && text.contains(['█', '▇', '▉', '■', '▬', '⬛'])
    }

    fn innermost(&self) -> Setting {
        self.open.last().map(|it| it.setting).unwrap_or_default()
    }

    /// What stands in a table but in no cell is shown before the table.
    fn setting_of_text(&self) -> Setting {
        let own = self.innermost();
        let is_stray = self.open.last().and_then(|it| it.part).is_some_and(|part| part < Part::Cell);
        let Some(table) = own.table.filter(|_| is_stray) else { return own };
        Setting { colours: self.open[..table].last().map(|it| it.setting.colours).unwrap_or_default(), ..own }
    }

    fn push(&mut self, mut element: Element) {
        let outer = if element.part.is_some() { self.innermost() } else { self.setting_of_text() };
        element.setting = Setting {
            colours: outer.colours.painted(element.effects.paint),
            is_moved: outer.is_moved || element.effects.moves(),
            is_drawing: outer.is_drawing || element.name == "svg",
            table: (element.part == Some(Part::Table)).then_some(self.open.len()).or(outer.table),
        };
        self.open.push(element);
    }

    /// The innermost element with one of the `names`, unless a part of a table or one that `shields` it lies within it.
    fn find(&self, names: &str, shields: impl Fn(&Element) -> bool) -> Option<usize> {
        let names = Vec::from_iter(names.split(' '));
        let is_named = |it: &Element| names.contains(&&*it.name);
        let mut inner = self.open.iter().enumerate().rev().take(MAX_UNCLOSED);
        let (place, found) = inner.find(|(_, it)| is_named(it) || it.part.is_some() || shields(it))?;
        is_named(found).then_some(place)
    }

    /// The elements from this place on may or may not have ended.
    fn doubt_from(&mut self, place: usize) {
        self.open[place..].iter_mut().for_each(|it| it.effects.paint = it.effects.paint.unsure());
        self.reopen_from(place, |_| true);
    }

    /// Ends the elements from this place on, and begins again those that `go_on`.
    fn reopen_from(&mut self, place: usize, go_on: impl Fn(&Element) -> bool) {
        self.is_repaired |= place < self.open.len();
        self.open.split_off(place).into_iter().filter(go_on).for_each(|it| self.push(it));
    }
}
