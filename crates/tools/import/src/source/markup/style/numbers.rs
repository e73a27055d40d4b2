//! The numbers that a browser puts before a list's items.

use std::collections::HashMap;

use ego_tree::NodeId;
use html5gum::StartTag;
use scraper::ElementRef;

use super::css::Part;

const ROMAN: [(i32, &str); 13] = [
    (1000, "m"),
    (900, "cm"),
    (500, "d"),
    (400, "cd"),
    (100, "c"),
    (90, "xc"),
    (50, "l"),
    (40, "xl"),
    (10, "x"),
    (9, "ix"),
    (5, "v"),
    (4, "iv"),
    (1, "i"),
];

#[derive(Clone, Copy, PartialEq)]
pub enum Numerals {
    /// A bullet, or nothing.
    None,
    Digits,
    /// As in `07`.
    TwoDigits,
    Letters {
        are_capital: bool,
    },
    Roman {
        are_capital: bool,
    },
    /// Import does not know them, or rules disagree about them.
    Unknown,
}

impl Numerals {
    /// Those of `list-style` or `list-style-type`.
    pub fn named(value: &[Part]) -> Self {
        let of_word = |word: &str| {
            let are_capital = word.starts_with("upper-");
            Some(match word.trim_start_matches("upper-").trim_start_matches("lower-") {
                "circle" | "disc" | "initial" | "inside" | "none" | "outside" | "square" => return None,
                "decimal" => Self::Digits,
                "decimal-leading-zero" => Self::TwoDigits,
                "alpha" | "latin" => Self::Letters { are_capital },
                "roman" => Self::Roman { are_capital },
                word if word.contains(char::is_alphanumeric) => Self::Unknown,
                _ => return None,
            })
        };
        value
            .iter()
            .find_map(|it| if let Part::Word(word) = it { of_word(word) } else { None })
            .unwrap_or(Self::None)
    }

    /// Those that an element has without CSS, unless it inherits them.
    pub fn of_tag(name: &str, tag: &StartTag<()>) -> Option<Self> {
        Some(match (name, tag.attributes.get(b"type".as_slice()).map(|it| &it[..])) {
            ("ol" | "li", Some([letter @ (b'a' | b'A')])) => Self::Letters { are_capital: *letter == b'A' },
            ("ol" | "li", Some([letter @ (b'i' | b'I')])) => Self::Roman { are_capital: *letter == b'I' },
            ("ol", _) | ("li", Some(b"1")) => Self::Digits,
            ("ul" | "menu" | "dir", _) | ("li", Some(b"circle" | b"disc" | b"none" | b"square")) => {
                Self::None
            }
            _ => return None,
        })
    }

    pub fn written(self, number: i32) -> Option<String> {
        let (mut label, mut rest) = (String::new(), number);
        let are_capital = match self {
            Self::None | Self::Unknown => return None,
            Self::Letters { are_capital } if number > 0 => {
                while rest > 0 {
                    label.insert(0, char::from(b'a' + ((rest - 1) % 26) as u8));
                    rest = (rest - 1) / 26;
                }
                are_capital
            }
            Self::Roman { are_capital } if (1..4000).contains(&number) => {
                for (worth, signs) in ROMAN {
                    label += &signs.repeat((rest / worth) as usize);
                    rest %= worth;
                }
                are_capital
            }
            Self::TwoDigits => return Some(format!("{number:02}")),
            _ => return Some(number.to_string()),
        };
        Some(if are_capital { label.to_uppercase() } else { label })
    }
}

/// The next number of each list.
#[derive(Default)]
pub struct Items(HashMap<NodeId, i32>);

impl Items {
    /// Items must come in the page's order.
    pub fn count(&mut self, item: ElementRef) -> Option<i32> {
        let list = list_of(item)?;
        let given = |element: ElementRef, name| {
            let value = element.attr(name)?.trim_start();
            value.split(|it: char| !it.is_ascii_digit() && !"+-".contains(it)).next()?.parse::<i32>().ok()
        };
        let is_reversed = list.attr("reversed").is_some();
        let items = || {
            list.descendent_elements().filter(|it| it.value().name() == "li" && list_of(*it) == Some(list))
        };
        let first =
            || given(list, "start").unwrap_or_else(|| if is_reversed { items().count() as i32 } else { 1 });
        let next = self.0.entry(list.id()).or_insert_with(first);
        let number = given(item, "value").unwrap_or(*next);
        *next = number.saturating_add(if is_reversed { -1 } else { 1 });
        Some(number)
    }
}

fn list_of(item: ElementRef) -> Option<ElementRef> {
    item.ancestors()
        .filter_map(ElementRef::wrap)
        .find(|it| ["dir", "menu", "ol", "ul"].contains(&it.value().name()))
}
