//! The syntax of CSS: a sheet's rules, and the declarations of a rule or a `style` attribute.

use cssparser::{
    ParseError, Parser, Token,
    color::{parse_hash_color, parse_named_color},
};
use scraper::Selector;

/// Addresses of sheets that only define fonts. Google Docs names one in each page that it saves.
const FONT_SHEETS: [&str; 2] =
    ["https://themes.googleusercontent.com/fonts/css?", "https://fonts.googleapis.com/css"];
/// States that a page at rest is not in.
const PASSING_STATES: [&str; 6] = ["active", "focus", "focus-visible", "focus-within", "hover", "target"];

/// One part of a declaration's value.
#[derive(Clone, PartialEq)]
pub enum Part {
    /// A name or a string, in lower case.
    Word(String),
    Number(f32),
    Pixels(f32),
    Ems(f32),
    /// A percentage, with 1 for the whole.
    Share(f32),
    /// From 0 for black to 1 for white, and how opaque it is.
    Colour {
        lightness: f32,
        alpha: f32,
    },
    Function(String, Vec<Part>),
    Sign(char),
    Unknown,
}

impl Part {
    fn of(token: &Token, css: &mut Parser) -> Self {
        match token {
            Token::Ident(word) | Token::QuotedString(word) => Self::Word(word.to_lowercase()),
            Token::Number { value, .. } => Self::Number(*value),
            Token::Percentage { unit_value, .. } => Self::Share(*unit_value),
            Token::Dimension { value, unit, .. } => Self::length(*value, &unit.to_lowercase()),
            Token::Hash(digits) | Token::IDHash(digits) => parse_hash_color(digits.as_bytes())
                .map_or(Self::Unknown, |(red, green, blue, alpha)| {
                    Self::rgb([red, green, blue].map(f32::from), alpha)
                }),
            Token::Function(name) => {
                let arguments = css.parse_nested_block(|css| Ok::<_, ParseError<()>>(parts(css)));
                Self::function(name.to_lowercase(), arguments.unwrap_or_default())
            }
            Token::UnquotedUrl(address) => {
                Self::Function("url".into(), vec![Self::Word(address.to_string())])
            }
            Token::Comma => Self::Sign(','),
            Token::Delim(sign) => Self::Sign(*sign),
            _ => Self::Unknown,
        }
    }

    fn length(value: f32, unit: &str) -> Self {
        match unit {
            "px" => Self::Pixels(value),
            "pt" => Self::Pixels(value * 96.0 / 72.0),
            "pc" | "rem" => Self::Pixels(value * 16.0),
            "in" => Self::Pixels(value * 96.0),
            "cm" => Self::Pixels(value * 96.0 / 2.54),
            "mm" => Self::Pixels(value * 96.0 / 25.4),
            "em" => Self::Ems(value),
            "ex" | "ch" => Self::Ems(value / 2.0),
            _ => Self::Unknown,
        }
    }

    fn function(name: String, mut arguments: Vec<Self>) -> Self {
        arguments.retain(|it| !matches!(it, Self::Sign(_)));
        let number = |place: usize, whole: f32| match arguments.get(place) {
            Some(Self::Number(number)) => Some(*number),
            Some(Self::Share(share)) => Some(share * whole),
            None if place == 3 => Some(whole),
            _ => None,
        };
        match (&*name, [0, 1, 2].map(|place| number(place, 255.0)), number(3, 1.0)) {
            ("rgb" | "rgba", [Some(red), Some(green), Some(blue)], Some(alpha)) => {
                Self::rgb([red, green, blue], alpha)
            }
            _ => Self::Function(name, arguments),
        }
    }

    fn rgb(channels: [f32; 3], alpha: f32) -> Self {
        let [red, green, blue] = channels.map(|it| it.clamp(0.0, 255.0) / 255.0);
        Self::Colour { lightness: 0.299 * red + 0.587 * green + 0.114 * blue, alpha: alpha.clamp(0.0, 1.0) }
    }

    /// Its lightness and how opaque it is, if it is a colour or the name of one.
    pub fn colour(&self) -> Option<(f32, f32)> {
        match self {
            Self::Colour { lightness, alpha } => Some((*lightness, *alpha)),
            Self::Word(name) => match &**name {
                "transparent" => Some((0.0, 0.0)),
                "windowtext" | "canvastext" => Some((0.0, 1.0)),
                "window" | "canvas" => Some((1.0, 1.0)),
                name => {
                    let (red, green, blue) = parse_named_color(name).ok()?;
                    Self::rgb([red, green, blue].map(f32::from), 1.0).colour()
                }
            },
            _ => None,
        }
    }
}

fn parts(css: &mut Parser) -> Vec<Part> {
    let mut parts = Vec::new();
    while let Ok(token) = css.next().cloned() {
        parts.push(Part::of(&token, css));
    }
    parts
}

pub struct Declaration {
    /// In lower case.
    pub property: String,
    pub value: Vec<Part>,
    pub is_important: bool,
    pub written: String,
}

impl Declaration {
    /// Nothing for what a browser passes over, such as a property with no value.
    fn parse(written: &str) -> Option<Self> {
        let mut css = Parser::new(written);
        let property = css.expect_ident().ok()?.to_lowercase();
        css.expect_colon().ok()?;
        let mut value = parts(&mut css);
        let is_important = value.ends_with(&[Part::Sign('!'), Part::Word("important".into())]);
        value.truncate(value.len() - 2 * usize::from(is_important));
        (!value.is_empty()).then(|| Self { property, value, is_important, written: written.trim().into() })
    }
}

pub fn declarations(block: &str) -> Vec<Declaration> {
    statements(block).into_iter().filter_map(|(written, _)| Declaration::parse(written)).collect()
}

/// What stands before each `;` or `{…}`, with the contents of the braces.
fn statements(text: &str) -> Vec<(&str, Option<&str>)> {
    let (mut css, mut statements) = (Parser::new(text), Vec::new());
    let mut start = css.position();
    loop {
        css.skip_whitespace();
        let before = css.slice_from(start);
        match css.next().cloned() {
            Ok(Token::CDO | Token::CDC) => {}
            Ok(Token::Semicolon) => statements.push((before, None)),
            Ok(Token::CurlyBracketBlock) => {
                let contents = css.parse_nested_block(|css| {
                    let start = css.position();
                    while css.next().is_ok() {}
                    Ok::<_, ParseError<()>>(css.slice_from(start))
                });
                statements.push((before, contents.ok()));
            }
            Ok(_) => continue,
            Err(_) => {
                statements.push((before, None));
                return statements;
            }
        }
        start = css.position();
    }
}

/// The elements that one selector styles.
pub struct Target {
    /// Nothing if it can't be read, and so may select any element.
    pub selector: Option<Selector>,
    /// It has no condition but the selector.
    pub is_sure: bool,
    /// It styles a box beside the element's text, as `::after` does.
    pub is_beside_text: bool,
    /// That box is `::before`.
    pub is_before: bool,
}

impl Target {
    const ANY: Self = Self { selector: None, is_sure: false, is_beside_text: false, is_before: false };

    /// Those of a list of selectors, less the ones for passing states.
    fn all(list: &str, is_sure: bool) -> Vec<Self> {
        let (mut css, mut starts) = (Parser::new(list), vec![0]);
        while let Ok(token) = css.next() {
            if *token == Token::Comma {
                starts.push(css.position().byte_index());
            }
        }
        let ends = starts[1..].iter().map(|start| start - 1).chain([list.len()]);
        starts.iter().zip(ends).filter_map(|(&start, end)| Self::of(&list[start..end], is_sure)).collect()
    }

    fn of(written: &str, is_sure: bool) -> Option<Self> {
        let (mut target, mut selector) = (Self { is_sure, ..Self::ANY }, written.to_lowercase());
        let mut css = Parser::new(written);
        while let Ok(token) = css.next() {
            if *token != Token::Colon {
                continue;
            }
            let colons = if css.try_parse(Parser::expect_colon).is_ok() { "::" } else { ":" };
            let Ok(name) = css.expect_ident().map(|it| it.to_lowercase()) else { continue };
            match &*name {
                name if PASSING_STATES.contains(&name) => return None,
                "link" | "any-link" => {}
                "visited" | "first-letter" | "first-line" => target.is_sure = false,
                name if colons == "::" || ["after", "before"].contains(&name) => target.is_beside_text = true,
                _ => continue,
            }
            target.is_before |= name == "before";
            selector = selector.replacen(&format!("{colons}{name}"), ":is(*)", 1);
        }
        // Selectors are read in lower case, and the attribute `style` is not.
        target.selector = Selector::parse(&selector).ok().filter(|_| !selector.contains("[style"));
        target.is_sure &= target.selector.is_some();
        Some(target)
    }
}

#[derive(Default)]
pub struct Sheets {
    pub rules: Vec<(Vec<Target>, Vec<Declaration>)>,
    /// The page has a style sheet in another file.
    pub is_incomplete: bool,
}

impl Sheets {
    /// Rules within rules are read this deep.
    const MAX_DEPTH: usize = 8;

    pub fn add(&mut self, sheet: &str, media: &str) {
        self.add_for(media, sheet, 0, false);
    }

    pub fn link(&mut self, address: &str, media: &str) {
        self.is_incomplete |= media != "print" && !FONT_SHEETS.iter().any(|it| address.starts_with(it));
    }

    fn add_for(&mut self, media: &str, block: &str, depth: usize, is_conditional: bool) {
        if media.trim() == "print" {
            return;
        } else if depth > Self::MAX_DEPTH {
            return self.is_incomplete = true;
        }
        let is_conditional = is_conditional || !["", "all", "screen"].contains(&media.trim());
        for (prelude, contents) in statements(block) {
            let mut css = Parser::new(prelude);
            match (css.next().cloned(), contents) {
                (Ok(Token::AtKeyword(name)), _) if name.eq_ignore_ascii_case("import") => {
                    self.link(&css.expect_url_or_string().unwrap_or_default(), "");
                }
                (Ok(Token::AtKeyword(name)), Some(contents)) => match &*name.to_lowercase() {
                    "font-face" | "list" | "page" => {}
                    name if name.ends_with("keyframes") => {}
                    "media" => {
                        let media = prelude[css.position().byte_index()..].to_lowercase();
                        self.add_for(&media, contents, depth + 1, is_conditional);
                    }
                    name => self.add_for(name, contents, depth + 1, true),
                },
                (_, Some(contents)) => {
                    self.rules.push((Target::all(prelude, !is_conditional), declarations(contents)));
                    self.add_nested(contents, depth + 1);
                }
                (_, None) => {}
            }
        }
    }

    /// A rule within another is taken to reach any element.
    fn add_nested(&mut self, block: &str, depth: usize) {
        for contents in statements(block).into_iter().filter_map(|(_, contents)| contents) {
            self.rules.push((vec![Target::ANY], declarations(contents)));
            self.is_incomplete |= depth > Self::MAX_DEPTH;
            if depth <= Self::MAX_DEPTH {
                self.add_nested(contents, depth + 1);
            }
        }
    }
}
