//! The numbers that CSS puts before an element with `counter()`, as in the lists that Google Docs saves.

use std::{
    collections::{HashMap, HashSet},
    rc::Rc,
};

use cssparser::{ParseError, Parser, Token};
use ego_tree::NodeId;
use scraper::ElementRef;

use super::{
    css::Part,
    effects::Effect,
    numbers::Numerals,
    setting::{Style, possible},
};

/// In the order in which a browser applies them.
#[derive(Clone, Copy, PartialEq)]
pub enum Change {
    Reset,
    Increment,
    Set,
}

/// The counters that one property changes, each with its number. Nothing if import can't read them.
pub type Changed = Option<Rc<[(String, i32)]>>;

/// One part of the property `content`.
#[derive(Clone, PartialEq)]
pub enum Piece {
    Text(String),
    /// With a joint, it shows the outer counters of its name too, as in `2.1`.
    Counter {
        name: String,
        joint: Option<String>,
        numerals: Numerals,
    },
    Unknown,
}

/// What follows the colon. Names and texts keep their case, which [`Part`] does not.
fn value_of(declaration: &str) -> Parser<'_> {
    let value = declaration.split_once(':').unwrap_or_default().1;
    Parser::new(
        value
            .rsplit_once('!')
            .filter(|it| it.1.trim().eq_ignore_ascii_case("important"))
            .map_or(value, |it| it.0),
    )
}

/// What a declaration does to counters, or shows of them.
pub fn effect(property: &str, declaration: &str) -> Option<Effect> {
    let change = match property {
        "counter-reset" => Change::Reset,
        "counter-increment" => Change::Increment,
        "counter-set" => Change::Set,
        "content" => return Some(Effect::Content(pieces(&mut value_of(declaration)).into())),
        _ => return None,
    };
    Some(Effect::Counts(change, changed(change, &mut value_of(declaration))))
}

fn changed(change: Change, css: &mut Parser) -> Changed {
    let mut changed = Vec::new();
    while !css.is_exhausted() {
        let name = css.expect_ident().ok()?.to_string();
        let number = css.try_parse(Parser::expect_integer).unwrap_or(i32::from(change == Change::Increment));
        match &*name.to_lowercase() {
            "inherit" => return None,
            "initial" | "none" | "revert" | "unset" => {}
            _ => changed.push((name, number)),
        }
    }
    Some(changed.into())
}

fn pieces(css: &mut Parser) -> Vec<Piece> {
    let mut pieces = Vec::new();
    while let Ok(token) = css.next().cloned() {
        pieces.push(match token {
            Token::QuotedString(text) => Piece::Text(text.to_string()),
            Token::Ident(word) if ["none", "normal"].contains(&&*word.to_lowercase()) => continue,
            Token::Function(name) if ["counter", "counters"].contains(&&*name.to_lowercase()) => {
                let read =
                    |css: &mut Parser| Ok::<_, ParseError<()>>(counter(css, name.len() > "counter".len()));
                css.parse_nested_block(read).ok().flatten().unwrap_or(Piece::Unknown)
            }
            _ => Piece::Unknown,
        });
    }
    pieces
}

fn counter(css: &mut Parser, has_joint: bool) -> Option<Piece> {
    let name = css.expect_ident().ok()?.to_string();
    let mut joint = None;
    if has_joint {
        css.expect_comma().ok()?;
        joint = Some(css.expect_string().ok()?.to_string());
    }
    let numerals = match css.expect_comma() {
        Ok(()) => Numerals::named(&[Part::Word(css.expect_ident().ok()?.to_lowercase())]),
        Err(_) => Numerals::Digits,
    };
    Some(Piece::Counter { name, joint, numerals })
}

/// Whether these styles may show a counter.
pub fn shows_counter(styles: &[Style]) -> bool {
    styles
        .iter()
        .any(|it| matches!(it.effect, Effect::Content(_)) && it.written.to_lowercase().contains("counter"))
}

/// The content that all rules agree on. It is empty if there is no box to show it.
pub fn content(styles: &[Style]) -> Option<Rc<[Piece]>> {
    possible(styles, Some([].into()), agreed, |effect| match effect {
        Effect::Content(pieces) => Some(Some(pieces.clone())),
        _ => None,
    })
}

fn agreed<T: PartialEq>(one: Option<T>, other: Option<T>) -> Option<T> {
    if one == other { one } else { None }
}

/// A counter lasts from the box that makes it to the end of that box's parent.
struct Counter {
    parent: NodeId,
    /// Its box, if it lies within another counter of its name. Browsers differ on which one the box's siblings see.
    inner: Option<NodeId>,
    value: i32,
}

/// Boxes must come in the page's order.
#[derive(Default)]
pub struct Counters {
    /// The innermost of each name comes last.
    open: HashMap<String, Vec<Counter>>,
    /// The names of those whose values can't be told.
    doubted: HashSet<String>,
    doubts_all: bool,
}

/// Where a box stands: its parent, and itself unless it is the parent's `::before`.
#[derive(Clone, Copy)]
pub struct Place<'a>(pub ElementRef<'a>, pub Option<NodeId>);

impl Place<'_> {
    fn is_within(self, node: NodeId) -> bool {
        self.1 == Some(node) || self.0.id() == node || self.0.ancestors().any(|it| it.id() == node)
    }
}

impl Counters {
    /// Takes note of styles that may or may not change counters.
    pub fn doubt(&mut self, styles: &[Style]) {
        for style in styles {
            if let Effect::Counts(_, changed) = &style.effect {
                self.doubts_all |= changed.is_none();
                self.doubted.extend(changed.iter().flat_map(|it| it.iter()).map(|(name, _)| name.clone()));
            }
        }
    }

    pub fn apply(&mut self, styles: &[Style], place: Place) {
        if !styles.iter().any(|it| matches!(it.effect, Effect::Counts(..))) {
            return;
        }
        for change in [Change::Reset, Change::Increment, Change::Set] {
            let changed = possible(styles, Some([].into()), agreed, |effect| match effect {
                Effect::Counts(kind, changed) if *kind == change => Some(changed.clone()),
                _ => None,
            });
            let Some(changed) = changed else { return self.doubt(styles) };
            for (name, number) in changed.iter() {
                let open = self.seen_from(place, name, change == Change::Reset);
                if change == Change::Reset || open.is_empty() {
                    let inner = place.1.filter(|_| !open.is_empty());
                    open.push(Counter { parent: place.0.id(), inner, value: 0 });
                }
                if let Some(Counter { value, .. }) = open.last_mut() {
                    *value =
                        if change == Change::Increment { value.saturating_add(*number) } else { *number };
                }
            }
        }
    }

    /// The counters of this name that reach a box. One that the box resets takes the place of a sibling's.
    fn seen_from(&mut self, place: Place, name: &str, resets: bool) -> &mut Vec<Counter> {
        let open = self.open.entry(name.into()).or_default();
        while open.pop_if(|it| !place.is_within(it.parent) || (resets && it.parent == place.0.id())).is_some()
        {
        }
        if open.last().and_then(|it| it.inner).is_some_and(|it| !place.is_within(it)) {
            self.doubted.insert(name.into());
        }
        open
    }

    /// What the `::before` of an element shows, if that can be told.
    pub fn label(&mut self, content: &[Piece], element: ElementRef) -> Option<String> {
        let of_piece = |piece: &Piece| match piece {
            Piece::Text(text) => Some(text.clone()),
            Piece::Counter { name, joint, numerals } => {
                let open = self.seen_from(Place(element, None), name, false);
                let mut values = Vec::from_iter(open.iter().map(|it| it.value));
                values.resize(values.len().max(1), 0);
                let shown = if joint.is_some() { &values } else { &values[values.len() - 1..] };
                // A browser counts `list-item` by itself.
                let is_known = !(self.doubts_all || self.doubted.contains(name) || name == "list-item");
                let written = Vec::from_iter(shown.iter().filter_map(|it| numerals.written(*it)));
                (is_known && *numerals != Numerals::Unknown)
                    .then(|| written.join(joint.as_deref().unwrap_or("")))
            }
            Piece::Unknown => None,
        };
        let label = content.iter().map(of_piece).collect::<Option<String>>()?;
        Some(Vec::from_iter(label.split_whitespace()).join(" "))
    }
}
