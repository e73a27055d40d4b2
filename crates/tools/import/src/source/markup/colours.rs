//! Whether text may have the colour of what lies behind it.
//!
//! Only lightness counts. Where several rules may give a colour, each is taken to be possible.

use cssparser::{
    ParseError, Parser, Token,
    color::{parse_hash_color, parse_named_color},
};

const LEVELS: usize = u16::BITS as usize;
/// Ink that is no more opaque than this can't be read.
pub const FAINT: f32 = 0.1;

/// The levels of lightness that a colour may have, with black in the lowest bit. A clear colour has none.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Shades(u16);

impl Shades {
    pub const CLEAR: Self = Self(0);
    pub const BLACK: Self = Self(1);
    /// Up to a quarter of white, as `#333` is.
    const DARK: Self = Self(0b1111);
    const WHITE: Self = Self(1 << (LEVELS - 1));
    const ANY: Self = Self(u16::MAX);

    fn new(lightness: f32, alpha: f32) -> Self {
        let level = ((lightness * LEVELS as f32) as usize).min(LEVELS - 1);
        if alpha <= FAINT { Self::CLEAR } else { Self(1 << level) }
    }

    fn of_rgb([red, green, blue]: [f32; 3], alpha: f32) -> Self {
        Self::new((0.299 * red + 0.587 * green + 0.114 * blue) / 255.0, alpha)
    }

    /// A name or hexadecimal digits, in lower case.
    pub fn of_word(word: &str) -> Option<Self> {
        let (red, green, blue, alpha) = match word {
            "transparent" => return Some(Self::CLEAR),
            "windowtext" | "canvastext" => return Some(Self::BLACK),
            "window" | "canvas" => return Some(Self::WHITE),
            _ => parse_named_color(word)
                .map(|(red, green, blue)| (red, green, blue, 1.0))
                .or_else(|()| parse_hash_color(word.trim_start_matches('#').as_bytes()))
                .ok()?,
        };
        Some(Self::of_rgb([red, green, blue].map(f32::from), alpha))
    }

    /// The colours of the token that `css` has just given, if it has any.
    pub fn of_token(token: &Token, css: &mut Parser) -> Option<Self> {
        match token {
            Token::Ident(word) | Token::Hash(word) | Token::IDHash(word) => {
                Self::of_word(&word.to_lowercase())
            }
            Token::Function(name) if !name.eq_ignore_ascii_case("url") => {
                let read =
                    |css: &mut Parser| Ok::<_, ParseError<()>>(Self::of_function(&name.to_lowercase(), css));
                Some(css.parse_nested_block(read).unwrap_or(Self::ANY))
            }
            _ => None,
        }
    }

    fn of_function(name: &str, css: &mut Parser) -> Self {
        let (mut parts, mut within) = (Vec::new(), Self::CLEAR);
        while let Ok(token) = css.next().cloned() {
            let whole = match parts.len() {
                3 => 1.0,
                _ if name.starts_with("rgb") => 255.0,
                _ => 100.0,
            };
            match token {
                Token::Number { value, .. } | Token::Dimension { value, .. } => parts.push(value),
                Token::Percentage { unit_value, .. } => parts.push(unit_value * whole),
                token => within = within.or(Self::of_token(&token, css).unwrap_or_default()),
            }
        }
        let alpha = parts.get(3).copied().unwrap_or(1.0);
        within.or(match (name, &parts[..]) {
            ("rgb" | "rgba", &[red, green, blue, ..]) => Self::of_rgb([red, green, blue], alpha),
            ("hsl" | "hsla", &[_, _, lightness, ..]) => Self::new(lightness / 100.0, alpha),
            _ if name.ends_with("gradient") => Self::CLEAR,
            _ => Self::ANY,
        })
    }

    pub fn or(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    fn common(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    fn may_vanish_on(self, grounds: Self) -> bool {
        let black = if self.common(Self::DARK) == Self::CLEAR { Self::CLEAR } else { Self::BLACK };
        Self(self.0 | self.0 << 1 | self.0 >> 1).or(black).common(grounds) != Self::CLEAR
    }
}

/// The colours that some rules give an element.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Paint {
    ink: Layer,
    ground: Layer,
}

/// The colour of text, or of its background.
#[derive(Clone, Copy, Default, PartialEq)]
struct Layer {
    shades: Shades,
    /// Those of rules that do not also colour the other layer.
    unpaired: Shades,
    /// Whether one of the rules is known to reach the element, so that its parent's colour is gone.
    is_sure: bool,
    /// Whether one of them takes the colour away, as `background: none` does.
    may_be_undone: bool,
}

impl Layer {
    fn new(shades: Shades, other: Shades) -> Self {
        let unpaired = if other == Shades::CLEAR { shades } else { Shades::CLEAR };
        Self { shades, unpaired, is_sure: shades != Shades::CLEAR, may_be_undone: false }
    }

    fn with(self, other: Self) -> Self {
        Self {
            shades: self.shades.or(other.shades),
            unpaired: self.unpaired.or(other.unpaired),
            is_sure: self.is_sure || other.is_sure,
            may_be_undone: self.may_be_undone || other.may_be_undone,
        }
    }

    fn kept(self, parents: Shades) -> Shades {
        if self.is_sure && !self.may_be_undone { Shades::CLEAR } else { parents }
    }

    /// Its colours that may meet what the `other` layer inherits.
    fn alone(self, other: Self) -> Shades {
        if other.may_be_undone { self.shades } else { self.unpaired }
    }
}

impl Paint {
    pub fn new(ink: Shades, ground: Shades) -> Self {
        Self { ink: Layer::new(ink, ground), ground: Layer::new(ground, ink) }
    }

    pub fn with(self, other: Self) -> Self {
        Self { ink: self.ink.with(other.ink), ground: self.ground.with(other.ground) }
    }

    /// The same, but perhaps without its ink, or without its background.
    pub fn undoing(mut self, ink: bool, ground: bool) -> Self {
        self.ink.may_be_undone |= ink;
        self.ground.may_be_undone |= ground;
        self
    }

    /// The same from a rule that may not reach the element.
    pub fn unsure(mut self) -> Self {
        (self.ink.is_sure, self.ground.is_sure) = (false, false);
        self
    }
}

/// For each level of ink, the backgrounds that it may lie on.
#[derive(Clone, Copy, Default)]
struct Pairs([Shades; LEVELS]);

impl Pairs {
    fn iter(self) -> impl Iterator<Item = (Shades, Shades)> {
        (0..LEVELS)
            .map(|level| Shades(1 << level))
            .zip(self.0)
            .filter(|(_, grounds)| *grounds != Shades::CLEAR)
    }

    fn and(mut self, inks: Shades, grounds: Shades) -> Self {
        (0..LEVELS).filter(|level| inks.0 >> level & 1 == 1).for_each(|level| self.0[level].0 |= grounds.0);
        self
    }

    fn painted(self, Paint { ink, ground }: Paint) -> Self {
        // A black bar needs ink of its own, since an outer element's may have ended with no end tag.
        let bar = Self::default().and(ink.kept(Shades::BLACK), ground.alone(ink).common(Shades::BLACK));
        self.iter().fold(bar.and(ink.shades, ground.shades), |pairs, (old_ink, old_ground)| {
            let (old_ink, old_ground) = (ink.kept(old_ink), ground.kept(old_ground));
            pairs.and(old_ink, old_ground).and(ink.alone(ground), old_ground).and(old_ink, ground.alone(ink))
        })
    }
}

/// The colours that an element's text may have.
#[derive(Clone, Copy)]
pub struct Colours {
    pairs: Pairs,
    may_hide_text: bool,
}

impl Default for Colours {
    /// A page begins black on white.
    fn default() -> Self {
        let mut pairs = Pairs::default();
        pairs.0[0] = Shades::WHITE;
        Self { pairs, may_hide_text: false }
    }
}

impl Colours {
    pub fn painted(self, paint: Paint) -> Self {
        if paint == Paint::default() {
            return self;
        }
        let pairs = self.pairs.painted(paint);
        Self { pairs, may_hide_text: pairs.iter().any(|(ink, grounds)| ink.may_vanish_on(grounds)) }
    }

    pub fn may_hide_text(self) -> bool {
        self.may_hide_text
    }
}
