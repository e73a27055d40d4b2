//! Fonts that draw other signs than the letters that the page has. WordPerfect writes `“so”` as `Aso@` in one.

/// What the page has, and what the font draws for each.
type Signs = [&'static str; 2];

const WORDPERFECT: Signs = ["$&'23=>@ABC", "•¶§½¼’‘”“–—"];
const SYMBOL: Signs = [
    "ABCDEFGHIKLMNOPQRSTUWXYZabcdefghiklmnopqrstuwxyz£°±³´·¸¹¾ÒÓÔâãä",
    "ΑΒΧΔΕΦΓΗΙΚΛΜΝΟΠΘΡΣΤΥΩΞΨΖαβχδεφγηικλμνοπθρστυωξψζ≤°±≥×•÷≠—®©™®©™",
];
/// Its boxes and bullets.
const WINGDINGS: Signs = ["lnopqruvxyØü§¨ýþ", "●■☐☐☐☐◆❖☒☒➢✓▪☐☒☑"];

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Font {
    #[default]
    Usual,
    Symbol,
    Wingdings,
    WordPerfect,
    /// One of WordPerfect's other fonts of signs and foreign letters.
    Unknown,
    /// Rules disagree about which signs it draws.
    Disputed,
}

impl Font {
    /// The name is in lower case.
    pub fn named(name: &str) -> Self {
        match name {
            "symbol" => Self::Symbol,
            "wingdings" => Self::Wingdings,
            "wp typographicsymbols" => Self::WordPerfect,
            _ if name.starts_with("wp ") => Self::Unknown,
            _ => Self::Usual,
        }
    }

    /// What a reader sees, or nothing if a letter stands for a sign that is not known.
    pub fn drawn(self, text: &str) -> Option<String> {
        let [written, drawn] = match self {
            Self::Usual => return Some(text.into()),
            Self::Symbol => SYMBOL,
            Self::Wingdings => WINGDINGS,
            Self::WordPerfect => WORDPERFECT,
            Self::Unknown | Self::Disputed => ["", ""],
        };
        let is_strict = matches!(self, Self::WordPerfect | Self::Unknown | Self::Disputed);
        let sign = |character: char| {
            // Word moves such a font's letters into a private range of Unicode.
            let code = u32::from(character);
            let letter = if code >> 8 == 0xf0 { char::from(code as u8) } else { character };
            let known =
                written.chars().zip(drawn.chars()).find(|(it, _)| *it == letter).map(|(_, sign)| sign);
            known.or((!is_strict || letter.is_whitespace() || letter > '\u{ff}').then_some(character))
        };
        text.chars().map(sign).collect()
    }
}
