//! What a page's own CSS may do to the text of an element.
//!
//! Nothing here works out which rule wins. Every rule that may reach an element counts, so an effect is sometimes
//! supposed where a browser shows none, and never the reverse.

use std::collections::{HashMap, HashSet};

use cssparser::{ParseError, Parser, Token};
use html5gum::StartTag;

use super::{
    colours::{FAINT, Paint, Shades},
    selectors::{Keys, Reach, Selector},
    tags::Role,
};

/// Text that is moved this many pixels up or aside may lie off the page.
const FAR_PIXELS: f32 = 500.0;
const OFFSETS: [&str; 7] = ["left", "margin", "margin-left", "margin-top", "right", "text-indent", "top"];
/// A line that is this thick, or a shift that is this long, can cover letters.
const COVERING_PIXELS: f32 = 6.0;
/// Elements that hide what lies under them, with no background.
const OPAQUE: [&str; 12] = [
    "button", "canvas", "embed", "hr", "iframe", "img", "input", "object", "select", "svg", "textarea",
    "video",
];
/// The elements on which a browser heeds `bgcolor`.
const WITH_BGCOLOR: [&str; 9] = ["body", "marquee", "table", "tbody", "td", "tfoot", "th", "thead", "tr"];
/// Further rules for one key may reach any element with it. It keeps the cost of a page in step with its length.
const MAX_SELECTORS: usize = 32;

/// How CSS sets an element among its neighbours. Of several rules, the highest counts.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Display {
    #[default]
    Usual,
    Inline,
    /// A margin may part it from its neighbours, inline or not.
    Spaced,
    Box,
    /// As a large initial is, which its word goes on from.
    Floated,
    /// Each of its children is a box too.
    Boxes,
}

impl Display {
    /// Nothing, if the element keeps its own.
    pub fn role_of(self, name: &str) -> Option<Role> {
        match (self, Role::of(name)?) {
            (Self::Inline, Role::Paragraph) if name == "div" => Some(Role::Inline),
            (Self::Box | Self::Boxes, Role::Inline) => Some(Role::Cell),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Effects {
    pub hides: bool,
    pub raises: bool,
    pub strikes: bool,
    pub paint: Paint,
    pub display: Display,
    /// It hides what lies under it.
    pub is_opaque: bool,
    /// It leaves the place that the flow of text gives it.
    is_displaced: bool,
    /// So it does with both of these, which different rules may give.
    is_relative: bool,
    has_offset: bool,
    /// Whether a rule gives it a `z-index` below the text's, and whether one gives it another.
    is_lowered: bool,
    is_lifted: bool,
}

/// What a block gives one property. A function counts as a word.
#[derive(Default)]
struct Value {
    words: Vec<String>,
    /// A length is in pixels, roughly.
    numbers: Vec<f32>,
    shades: Shades,
    /// One of its declarations has a clear colour.
    may_be_clear: bool,
    /// One has only a word such as `none` or `inherit`.
    may_be_unset: bool,
}

impl Value {
    fn add(&mut self, property: &str, written: &[Token], shades: Option<Shades>) {
        self.words.extend(written.iter().filter_map(word_of));
        self.numbers.extend(written.iter().filter_map(|it| number_of(it, property)));
        self.shades = self.shades.or(shades.unwrap_or_default());
        self.may_be_clear |= shades == Some(Shades::CLEAR);
        self.may_be_unset |= shades.is_none() && !written.iter().filter_map(word_of).any(|it| it == "url(");
    }
}

impl Effects {
    fn with(self, other: Self) -> Self {
        Self {
            hides: self.hides || other.hides,
            raises: self.raises || other.raises,
            strikes: self.strikes || other.strikes,
            paint: self.paint.with(other.paint),
            display: self.display.max(other.display),
            is_opaque: self.is_opaque || other.is_opaque,
            is_displaced: self.is_displaced || other.is_displaced,
            is_relative: self.is_relative || other.is_relative,
            has_offset: self.has_offset || other.has_offset,
            is_lowered: self.is_lowered || other.is_lowered,
            is_lifted: self.is_lifted || other.is_lifted,
        }
    }

    /// The same from a rule that may not reach the element.
    fn unsure(self) -> Self {
        Self { paint: self.paint.unsure(), display: Display::Usual, is_lowered: false, ..self }
    }

    /// What a box beside the element's text, such as its `::after`, can do to that text.
    fn beside_text(self) -> Self {
        let is_opaque = self.is_opaque && !self.is_behind();
        Self { is_opaque, is_displaced: self.moves(), ..Self::default() }
    }

    pub fn moves(self) -> bool {
        self.is_displaced || (self.is_relative && self.has_offset)
    }

    pub fn is_behind(self) -> bool {
        self.is_lowered && !self.is_lifted
    }

    fn of(values: &HashMap<String, Value>) -> Self {
        let has = |property, wanted: &[&str]| {
            values
                .get(property)
                .is_some_and(|it: &Value| it.words.iter().any(|word| wanted.contains(&&**word)))
        };
        let is_at_most = |property: &str, most| {
            values.get(property).is_some_and(|it| it.numbers.iter().any(|&number| number <= most))
        };
        let any = |properties: &[&str], holds: fn(&Value) -> bool| {
            properties.iter().filter_map(|it| values.get(*it)).any(holds)
        };
        // Of a property, or of any that it is the shorthand for.
        let has_number = |shorthand: &str, fits: fn(f32) -> bool| {
            let is_of_it = |name: &str| name.starts_with(shorthand) && !name.ends_with("radius");
            values.iter().any(|(name, value)| is_of_it(name) && value.numbers.iter().copied().any(fits))
        };
        let shades = |property| values.get(property).map(|it: &Value| it.shades).unwrap_or_default();
        let grounds = ["background", "background-color", "background-image", "mso-highlight"];
        let is_cut = ["overflow", "overflow-x", "overflow-y"].iter().any(|it| values.contains_key(*it));
        let ink = shades("color").or(if has("color", &["initial"]) { Shades::BLACK } else { Shades::CLEAR });
        let ground = grounds.into_iter().map(shades).fold(Shades::CLEAR, Shades::or);
        let (is_placed, is_lowered) = (has("position", &["absolute", "fixed"]), is_at_most("z-index", -1.0));
        Self {
            hides: has("display", &["none", "var("])
                || has("visibility", &["hidden", "collapse", "var("])
                || has("content-visibility", &["hidden"])
                || has("mso-hide", &["all"])
                || has("opacity", &["var("])
                || is_at_most("opacity", FAINT)
                || ["font", "max-height", "max-width", "scale"].iter().any(|it| is_at_most(it, 0.0))
                || is_at_most("font-size", 1.0)
                || (is_cut && (is_at_most("height", 1.0) || is_at_most("width", 1.0)))
                || OFFSETS.iter().any(|it| is_at_most(it, -FAR_PIXELS))
                || has("clip", &["rect("])
                || has("clip-path", &["circle(", "inset(", "polygon("])
                || has("filter", &["blur(", "opacity("])
                || has("transform", &["scale(", "scalex(", "scaley("])
                || any(&["color", "-webkit-text-fill-color"], |it| it.may_be_clear)
                || is_lowered
                || grounds.iter().any(|it| has(it, &["currentcolor"])),
            paint: Paint::new(ink, ground).undoing(
                any(&["color"], |it| it.may_be_unset),
                any(&["background", "background-color"], |it| it.may_be_clear || it.may_be_unset),
            ),
            display: if has("display", &["flex", "grid", "inline-flex", "inline-grid"]) {
                Display::Boxes
            } else if has("float", &["left"]) {
                Display::Floated
            } else if is_placed
                || has("display", &["block", "flow-root", "list-item", "table", "table-cell", "table-row"])
            {
                Display::Box
            } else if ["margin", "padding"].iter().any(|it| has_number(it, |length| length > 0.0)) {
                Display::Spaced
            } else if has("display", &["inline"]) {
                Display::Inline
            } else {
                Display::Usual
            },
            is_opaque: ground != Shades::CLEAR
                || grounds.iter().chain(&["content"]).any(|it| has(it, &["url("]))
                || values.contains_key("backdrop-filter")
                || ["border", "box-shadow", "outline"]
                    .iter()
                    .any(|it| has_number(it, |width| width >= COVERING_PIXELS)),
            is_displaced: is_placed
                || has_number("margin", |length| length <= -COVERING_PIXELS)
                || has("transform", &["matrix(", "translate(", "translate3d(", "translatex(", "translatey("])
                || any(&["grid-area", "grid-row", "grid-row-start", "translate"], |it| {
                    !it.numbers.is_empty()
                })
                || has("box-shadow", &["inset"]),
            is_relative: has("position", &["relative"]),
            has_offset: ["bottom", "inset", "left", "right", "top"].iter().any(|it| {
                has_number(it, |length| length.abs() >= COVERING_PIXELS) || has(it, &["calc(", "var("])
            }),
            is_lowered,
            is_lifted: has_number("z-index", |level| level >= 0.0) || has("z-index", &["auto"]),
            raises: has("vertical-align", &["super"]),
            strikes: has("text-decoration", &["line-through"])
                || has("text-decoration-line", &["line-through"]),
        }
    }
}

#[derive(Default)]
pub struct Styles {
    /// By [`Selector::key`].
    rules: HashMap<String, Vec<(Selector, Effects)>>,
    /// Those of all its elements.
    keys_on_page: HashSet<String>,
    /// Whether the page has a style sheet in another file.
    pub is_incomplete: bool,
}

impl Styles {
    pub fn add_sheet(&mut self, css: &str) {
        self.read_block(&mut Parser::new(css), true);
    }

    pub fn add_element(&mut self, name: &str, tag: &StartTag<()>) {
        self.keys_on_page.extend(keys_of(name, tag));
        self.is_incomplete |= name == "link"
            && attribute(tag, "rel").is_some_and(|it| it.contains("stylesheet"))
            && attribute(tag, "media").is_none_or(|it| it != "print");
    }

    /// The `ancestors` of the element come with the outermost first, if they are sure.
    pub fn of<'a>(
        &self,
        name: &str,
        tag: &StartTag<()>,
        ancestors: Option<impl ExactSizeIterator<Item = &'a Keys> + Clone>,
    ) -> (Keys, Effects) {
        let value = |name| attribute(tag, name);
        let read = |css: String| Self::default().read_block(&mut Parser::new(&css), false);
        let mut own = value("style").map(read).unwrap_or_default();
        own.hides |= value("hidden").is_some()
            || ["datalist", "noembed", "noframes", "noscript", "template"].contains(&name)
            || (name == "dialog" && value("open").is_none());
        let shades = |name| value(name).and_then(|it| Shades::of_word(it.trim())).unwrap_or_default();
        let ink = match name {
            "body" => shades("text"),
            "font" => shades("color"),
            _ => Shades::CLEAR,
        };
        let ground = if WITH_BGCOLOR.contains(&name) { shades("bgcolor") } else { Shades::CLEAR };
        own.paint = own.paint.with(Paint::new(ink, ground));
        own.is_opaque |= ground != Shades::CLEAR || OPAQUE.contains(&name);
        if self.rules.is_empty() {
            return (Keys::new(), own);
        }
        let keys = keys_of(name, tag);
        for (selector, effects) in keys.iter().filter_map(|key| self.rules.get(key)).flatten() {
            match selector.reach(&keys, ancestors.clone(), &self.keys_on_page) {
                Reach::None => {}
                Reach::Possible => own = own.with(effects.unsure()),
                Reach::Sure => own = own.with(*effects),
            }
        }
        (keys, own)
    }

    /// Notes the block's rules, and returns the effects of its own declarations.
    fn read_block(&mut self, css: &mut Parser, is_sheet: bool) -> Effects {
        let mut shades = None;
        let (mut tokens, mut values, mut nested) = (Vec::new(), HashMap::new(), Effects::default());
        loop {
            match css.next_including_whitespace().cloned() {
                Ok(Token::CurlyBracketBlock) if is_for_print(&tokens) => tokens.clear(),
                Ok(Token::CurlyBracketBlock) => {
                    let effects =
                        css.parse_nested_block(|css| Ok::<_, ParseError<()>>(self.read_block(css, false)));
                    let effects = effects.unwrap_or_default();
                    if matches!(tokens[..], [Token::AtKeyword(_), ..]) {
                        nested = nested.with(effects.unsure());
                    } else if effects != Effects::default() {
                        for selector in tokens.split(|token| *token == Token::Comma) {
                            self.add_rule(selector, effects, is_sheet);
                        }
                    }
                    tokens.clear();
                }
                Ok(Token::SquareBracketBlock) => {
                    tokens.push(Token::SquareBracketBlock);
                    // It fails if more follows the attribute's name, which is all that is wanted.
                    let _ = css.parse_nested_block(|css| {
                        tokens.extend(css.next().cloned());
                        Ok::<_, ParseError<()>>(())
                    });
                }
                end @ (Ok(Token::Semicolon) | Err(_)) => {
                    if let [Token::Ident(property), written @ ..] = &tokens[..] {
                        let value: &mut Value = values.entry(property.to_lowercase()).or_default();
                        value.add(property, written, shades);
                    }
                    if end.is_err() {
                        return nested.with(Effects::of(&values));
                    }
                    tokens.clear();
                }
                Ok(Token::WhiteSpace(_) | Token::CDO | Token::CDC) if tokens.is_empty() => {}
                Ok(Token::Function(name)) if name.to_lowercase().starts_with("scale") => {
                    if css.parse_nested_block(|css| css.parse_comma_separated(legible_factor)).is_err() {
                        tokens.push(Token::Function(name));
                    }
                }
                Ok(token) => {
                    self.is_incomplete |=
                        matches!(&token, Token::AtKeyword(it) if it.eq_ignore_ascii_case("import"));
                    let own = Shades::of_token(&token, css);
                    shades = own.into_iter().chain(shades).reduce(Shades::or).filter(|_| !tokens.is_empty());
                    tokens.push(token);
                }
            }
        }
    }

    fn add_rule(&mut self, selector: &[Token], effects: Effects, is_unconditional: bool) {
        let Some(selector) = Selector::parse(selector) else { return };
        let effects = if selector.is_beside_text { effects.beside_text() } else { effects };
        let effects = if is_unconditional { effects } else { effects.unsure() };
        let rules = self.rules.entry(selector.key().into()).or_default();
        let selector = if rules.len() < MAX_SELECTORS { selector } else { Selector::default() };
        match rules.iter_mut().find(|(known, _)| *known == selector) {
            Some((_, known)) => *known = known.with(effects),
            None => rules.push((selector, effects)),
        }
    }
}

fn keys_of(name: &str, tag: &StartTag<()>) -> Keys {
    let mut keys = vec!["*".into(), name.into()];
    keys.extend(attribute(tag, "id").map(|id| format!("#{id}")));
    keys.extend(
        attribute(tag, "class").unwrap_or_default().split_whitespace().map(|class| format!(".{class}")),
    );
    keys.extend(tag.attributes.keys().map(|name| format!("[{}", String::from_utf8_lossy(name))));
    keys.sort_unstable();
    keys.dedup();
    keys
}

/// In lower case.
pub fn attribute(tag: &StartTag<()>, name: &str) -> Option<String> {
    Some(String::from_utf8_lossy(tag.attributes.get(name.as_bytes())?).to_lowercase())
}

/// Reads one argument of `scale()`, and fails if it may shrink text away.
fn legible_factor(css: &mut Parser) -> Result<(), ParseError<()>> {
    const LEAST: f32 = 0.5;
    match *css.next()? {
        Token::Number { value, .. } | Token::Percentage { unit_value: value, .. } if value >= LEAST => Ok(()),
        _ => Err(ParseError::custom(())),
    }
}

fn is_for_print(prelude: &[Token]) -> bool {
    matches!(prelude, [Token::AtKeyword(_), query @ ..] if query.iter().filter_map(word_of).eq(["print"]))
}

fn word_of(token: &Token) -> Option<String> {
    Some(match token {
        Token::Ident(word) => word.to_lowercase(),
        Token::Function(name) => name.to_lowercase() + "(",
        Token::UnquotedUrl(_) => "url(".into(),
        _ => return None,
    })
}

fn number_of(token: &Token, property: &str) -> Option<f32> {
    const PIXELS_IN_EM: f32 = 16.0;
    Some(match token {
        Token::Dimension { value, unit, .. } if !["px", "pt"].contains(&&*unit.to_lowercase()) => {
            value * PIXELS_IN_EM
        }
        Token::Percentage { unit_value, .. } if !property.eq_ignore_ascii_case("opacity") => {
            unit_value * PIXELS_IN_EM
        }
        Token::Number { value, .. }
        | Token::Dimension { value, .. }
        | Token::Percentage { unit_value: value, .. } => *value,
        _ => return None,
    })
}
