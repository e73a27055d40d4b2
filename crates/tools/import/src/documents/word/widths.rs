//! How wide letters are. A file names its fonts and does not have them, so each is measured as Times or Helvetica, scaled.

/// In hundredths of the size, for the characters from the space to `~`.
const TIMES: [u8; 95] = [
    25, 33, 41, 50, 50, 83, 78, 18, 33, 33, 50, 56, 25, 33, 25, 28, 50, 50, 50, 50, 50, 50, 50, 50, 50, 50,
    28, 28, 56, 56, 56, 44, 92, 72, 67, 67, 72, 61, 56, 72, 72, 33, 39, 72, 61, 89, 72, 72, 56, 72, 67, 56,
    61, 72, 72, 94, 72, 72, 61, 33, 28, 33, 47, 50, 33, 44, 50, 44, 50, 44, 33, 50, 50, 28, 28, 50, 28, 78,
    50, 50, 50, 50, 33, 39, 28, 50, 50, 72, 50, 50, 44, 48, 20, 48, 54,
];
const HELVETICA: [u8; 95] = [
    28, 28, 36, 56, 56, 89, 67, 19, 33, 33, 39, 58, 28, 33, 28, 28, 56, 56, 56, 56, 56, 56, 56, 56, 56, 56,
    28, 28, 58, 58, 58, 56, 102, 67, 67, 72, 72, 67, 61, 78, 72, 28, 50, 67, 56, 83, 72, 78, 67, 78, 72, 67,
    61, 72, 67, 94, 67, 67, 61, 28, 28, 28, 47, 56, 33, 56, 56, 50, 56, 56, 28, 56, 56, 22, 22, 50, 22, 83,
    56, 56, 56, 56, 33, 50, 28, 56, 50, 72, 50, 50, 50, 33, 26, 33, 58,
];
const TYPEWRITER: [u8; 95] = [60; 95];
const TYPEWRITERS: [&str; 4] = ["courier", "consol", "mono", "typewriter"];
/// Part of a font's name, the letters that it is like, and how much wider it is. The first that fits counts.
const FONTS: [(&str, &[u8; 95], f32); 18] = [
    ("narrow", &HELVETICA, 0.82),
    ("condensed", &HELVETICA, 0.85),
    ("black", &HELVETICA, 1.2),
    ("times", &TIMES, 1.0),
    ("liberation serif", &TIMES, 1.0),
    ("garamond", &TIMES, 0.97),
    ("cambria", &TIMES, 1.08),
    ("georgia", &TIMES, 1.1),
    ("palatino", &TIMES, 1.1),
    ("antiqua", &TIMES, 1.1),
    ("gothic", &HELVETICA, 1.08),
    ("century", &TIMES, 1.15),
    ("bookman", &TIMES, 1.24),
    ("calibri", &HELVETICA, 0.91),
    ("carlito", &HELVETICA, 0.91),
    ("verdana", &HELVETICA, 1.14),
    ("dejavu", &HELVETICA, 1.16),
    ("lucida", &HELVETICA, 1.12),
];
const BOLD: f32 = 1.1;
/// Chinese, Japanese and Korean letters begin here, and are square.
const FIRST_SQUARE: char = '\u{2e80}';

#[derive(Clone, Copy)]
pub struct Widths {
    letters: &'static [u8; 95],
    scale: f32,
}

impl Widths {
    /// Word's own, for a file that names no font.
    pub const USUAL: Self = Self { letters: &TIMES, scale: 1.0 };

    /// `font` is in lower case.
    pub fn of(font: &str, is_bold: bool) -> Self {
        if font.split(' ').any(|word| word != "monotype" && TYPEWRITERS.iter().any(|it| word.starts_with(it)))
        {
            return Self { letters: &TYPEWRITER, scale: 1.0 };
        }
        let (letters, scale) =
            FONTS.iter().find(|it| font.contains(it.0)).map_or((&HELVETICA, 1.0), |it| (it.1, it.2));
        Self { letters, scale: if is_bold { BOLD * scale } else { scale } }
    }

    /// In shares of the font's size.
    pub fn of_letter(self, letter: char) -> f32 {
        let like = match letter {
            ' '..='~' => letter,
            '—' | '…' | '\u{2003}' | FIRST_SQUARE.. => return 1.0,
            '‘' | '’' => ',',
            '“' | '”' => '"',
            _ if letter.is_uppercase() => 'N',
            _ if letter.is_whitespace() && letter != '\u{2002}' => ' ',
            '\u{ad}' | '\u{300}'..='\u{36f}' | '\u{200b}'..='\u{200f}' => return 0.0,
            _ => 'n',
        };
        self.scale * f32::from(self.letters[like as usize - ' ' as usize]) / 100.0
    }
}
