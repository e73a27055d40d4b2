//! What a page's own CSS may do to the text of an element.
//!
//! Nothing here works out which rule wins. A rule is taken to reach every element with the id, class, name or attribute
//! that its selector ends in, so an effect is sometimes supposed where a browser shows none, and never the reverse.

use std::collections::HashMap;

use cssparser::{ParseError, Parser, Token};
use html5gum::StartTag;

use super::colours::{FAINT, Paint, Shades};

/// Text that is moved this many pixels up or aside may lie off the page.
const FAR_PIXELS: f32 = 500.0;
const OFFSETS: [&str; 7] = ["left", "margin", "margin-left", "margin-top", "right", "text-indent", "top"];

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Effects {
    pub hides: bool,
    pub raises: bool,
    pub strikes: bool,
    pub paint: Paint,
}

/// What a block gives one property. A function counts as a word.
#[derive(Default)]
struct Value {
    words: Vec<String>,
    /// A length is in pixels, roughly.
    numbers: Vec<f32>,
    shades: Option<Shades>,
}

impl Effects {
    fn with(self, other: Self) -> Self {
        Self {
            hides: self.hides || other.hides,
            raises: self.raises || other.raises,
            strikes: self.strikes || other.strikes,
            paint: self.paint.with(other.paint),
        }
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
        let shades = |property| values.get(property).and_then(|it: &Value| it.shades);
        let grounds = ["background", "background-color", "background-image", "mso-highlight"];
        let is_cut = ["overflow", "overflow-x", "overflow-y"].iter().any(|it| values.contains_key(*it));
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
                || ["color", "-webkit-text-fill-color"].map(shades).contains(&Some(Shades::CLEAR))
                || grounds.iter().any(|it| has(it, &["currentcolor"])),
            paint: Paint::new(
                shades("color").unwrap_or_default(),
                grounds.into_iter().filter_map(shades).fold(Shades::CLEAR, Shades::or),
            ),
            raises: has("vertical-align", &["super"]),
            strikes: has("text-decoration", &["line-through"])
                || has("text-decoration-line", &["line-through"]),
        }
    }
}

#[derive(Default)]
pub struct Styles {
    /// By `#id`, `.class`, `name`, `[attribute` or `*`, in lower case.
    rules: HashMap<String, Effects>,
    /// Whether the page has a style sheet in another file.
    pub is_incomplete: bool,
}

impl Styles {
    pub fn add_sheet(&mut self, css: &str) {
        self.read_block(&mut Parser::new(css), true);
    }

    pub fn add_link(&mut self, tag: &StartTag<()>) {
        self.is_incomplete |= attribute(tag, "rel").is_some_and(|it| it.contains("stylesheet"))
            && attribute(tag, "media").is_none_or(|it| it != "print");
    }

    pub fn of(&self, name: &str, tag: &StartTag<()>) -> Effects {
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
        own.paint = own.paint.with(Paint::new(ink, shades("bgcolor")));
        if self.rules.is_empty() {
            return own;
        }
        let mut keys = vec!["*".into(), name.into()];
        keys.extend(value("id").map(|id| format!("#{id}")));
        keys.extend(value("class").unwrap_or_default().split_whitespace().map(|class| format!(".{class}")));
        keys.extend(tag.attributes.keys().map(|name| format!("[{}", String::from_utf8_lossy(name))));
        keys.iter().filter_map(|key| self.rules.get(key).copied()).fold(own, Effects::with)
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
                    let mut effects = effects.unwrap_or_default();
                    if matches!(tokens[..], [Token::AtKeyword(_), ..]) {
                        effects.paint = effects.paint.unsure();
                        nested = nested.with(effects);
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
                        value.words.extend(written.iter().filter_map(word_of));
                        value.numbers.extend(written.iter().filter_map(|it| number_of(it, property)));
                        value.shades =
                            shades.map(|it: Shades| it.or(value.shades.unwrap_or_default())).or(value.shades);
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

    fn add_rule(&mut self, selector: &[Token], mut effects: Effects, is_unconditional: bool) {
        let Some(key) = key_of(selector) else { return };
        let parts = selector.iter().filter(|it| !matches!(it, Token::WhiteSpace(_) | Token::Delim('.')));
        if !is_unconditional || parts.count() > 1 {
            effects.paint = effects.paint.unsure();
        }
        self.rules.entry(key).and_modify(|it| *it = it.with(effects)).or_insert(effects);
    }
}

fn attribute(tag: &StartTag<()>, name: &str) -> Option<String> {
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

/// The rarest thing that an element must have for the selector to reach it. Nothing if it reaches no text of the page.
fn key_of(selector: &[Token]) -> Option<String> {
    let is_combinator = |token: &Token| matches!(token, Token::WhiteSpace(_) | Token::Delim('>' | '+' | '~'));
    let subject = selector.rsplit(is_combinator).find(|compound| !compound.is_empty())?;
    let mut keys = vec![(0, "*".into())];
    for end in 1..=subject.len() {
        keys.push(match &subject[..end] {
            [.., Token::Colon, Token::Colon] => return None,
            [.., Token::Colon, Token::Ident(part)] if ["before", "after"].contains(&&**part) => return None,
            [.., Token::SquareBracketBlock, Token::Ident(attribute)] => (1, format!("[{attribute}")),
            [Token::Ident(name)] => (2, name.to_string()),
            [.., Token::Delim('.'), Token::Ident(class)] => (3, format!(".{class}")),
            [.., Token::IDHash(id)] => (4, format!("#{id}")),
            _ => continue,
        });
    }
    keys.into_iter().max().map(|(_, key)| key.to_lowercase())
}
