//! The numbers that Word puts before paragraphs, by which a complaint or a contract is cited.

use std::collections::{HashMap, HashSet};

use roxmltree::Node;

use super::{attribute, child, name, styles::Styles, value};
use crate::source::markup::Numerals;

const LEVELS: usize = 9;

pub struct Numbering<'a, 'i> {
    /// The lists that paragraphs name, and the schemes that those share.
    lists: HashMap<&'a str, Node<'a, 'i>>,
    schemes: HashMap<&'a str, Node<'a, 'i>>,
    /// Each scheme's last number at each level.
    counts: HashMap<&'a str, [Option<i32>; LEVELS]>,
    /// A list starts a level anew only at its first paragraph there.
    begun: HashSet<(&'a str, usize)>,
}

impl<'a, 'i> Numbering<'a, 'i> {
    pub fn of(root: Node<'a, 'i>) -> Self {
        let by = |key| root.children().filter_map(|node| Some((attribute(node, key)?, node))).collect();
        Self {
            lists: by("numId"),
            schemes: by("abstractNumId"),
            counts: HashMap::new(),
            begun: HashSet::new(),
        }
    }

    /// Counts a paragraph. A bullet is no label.
    pub fn label(&mut self, paragraph: Node<'a, 'i>, styles: &Styles<'a, 'i>) -> Option<String> {
        let setting =
            |key| styles.paragraph_properties(paragraph).find_map(|it| value(child(it, "numPr")?, key));
        let list_id = setting("numId")?;
        let list = *self.lists.get(list_id)?;
        let mut scheme = *self.schemes.get(value(list, "abstractNumId")?)?;
        if let Some(style) = value(scheme, "numStyleLink") {
            scheme = scheme.parent()?.children().find(|it| value(*it, "styleLink") == Some(style))?;
        }
        let own = setting("ilvl").and_then(|it| it.parse().ok()).unwrap_or(0).min(LEVELS - 1);
        let changed = |level| at_level(list, "lvlOverride", level);
        let rule =
            |level| changed(level).and_then(|it| child(it, "lvl")).or_else(|| at_level(scheme, "lvl", level));
        let new_start = |level| value(changed(level)?, "startOverride")?.parse().ok();
        let start =
            |level| new_start(level).or_else(|| value(rule(level)?, "start")?.parse().ok()).unwrap_or(0);

        let counts = self.counts.entry(attribute(scheme, "abstractNumId")?).or_default();
        let starts_anew = self.begun.insert((list_id, own)) && new_start(own).is_some();
        counts[own] =
            Some(counts[own].filter(|_| !starts_anew).map_or(start(own), |last: i32| last.saturating_add(1)));
        for (level, count) in counts.iter_mut().enumerate() {
            if level < own {
                count.get_or_insert(start(level));
            } else if level > own && rule(level).and_then(|it| value(it, "lvlRestart")) != Some("0") {
                *count = None;
            }
        }
        let format =
            |level| if child(rule(own)?, "isLgl").is_some() { None } else { value(rule(level)?, "numFmt") };
        let mut label = value(rule(own).filter(|_| format(own) != Some("bullet"))?, "lvlText")?.to_owned();
        for (level, count) in counts.iter().enumerate().take(own + 1) {
            label = label.replace(&format!("%{}", level + 1), &written(format(level), (*count)?));
        }
        Some(label)
    }
}

fn at_level<'a, 'i>(node: Node<'a, 'i>, wanted: &str, level: usize) -> Option<Node<'a, 'i>> {
    node.children().find(|it| {
        name(*it) == wanted && attribute(*it, "ilvl").and_then(|it| it.parse().ok()) == Some(level)
    })
}

/// A format that is not known is written in digits.
pub fn written(format: Option<&str>, number: i32) -> String {
    let are_capital = format.is_some_and(|it| it.starts_with("upper"));
    let written = match format {
        Some("none") => return String::new(),
        // After `z` come `aa` and `bb`.
        Some("lowerLetter" | "upperLetter") if (1..1000).contains(&number) => {
            Numerals::Letters { are_capital }
                .written((number - 1) % 26 + 1)
                .map(|it| it.repeat((number as usize).div_ceil(26)))
        }
        Some("lowerRoman" | "upperRoman") => Numerals::Roman { are_capital }.written(number),
        Some("decimalZero") => Numerals::TwoDigits.written(number),
        Some("cardinalText") => spelled(number),
        Some("ordinalText") => spelled(number).map(ordinal),
        Some("ordinal") => Some(match (number % 100 / 10, number % 10) {
            (1, _) | (_, ..=0 | 4..) => format!("{number}th"),
            (_, last) => format!("{number}{}", ["st", "nd", "rd"][last as usize - 1]),
        }),
        _ => None,
    };
    written.unwrap_or_else(|| number.to_string())
}

/// As in `Twenty-one`, up to 999.
fn spelled(number: i32) -> Option<String> {
    const UNITS: &str = "Zero One Two Three Four Five Six Seven Eight Nine Ten Eleven Twelve Thirteen Fourteen Fifteen \
        Sixteen Seventeen Eighteen Nineteen";
    const TENS: &str = "Twenty Thirty Forty Fifty Sixty Seventy Eighty Ninety";
    let word = |words: &str, place: i32| words.split(' ').nth(place as usize).map(String::from);
    let (start, joint, rest) = match number {
        0..20 => return word(UNITS, number),
        20..100 => (word(TENS, number / 10 - 2)?, "-", number % 10),
        100..1000 => (word(UNITS, number / 100)? + " hundred", " ", number % 100),
        _ => return None,
    };
    Some(if rest == 0 { start } else { start + joint + &spelled(rest)?.to_lowercase() })
}

/// Makes `Twenty-first` of `Twenty-one`.
fn ordinal(cardinal: String) -> String {
    const ENDINGS: [(&str, &str); 10] = [
        ("One", "First"),
        ("one", "first"),
        ("Two", "Second"),
        ("two", "second"),
        ("hree", "hird"),
        ("ve", "fth"),
        ("ight", "ighth"),
        ("ine", "inth"),
        ("y", "ieth"),
        ("", "th"),
    ];
    ENDINGS
        .iter()
        .find_map(|(old, new)| Some(cardinal.strip_suffix(old)?.to_owned() + new))
        .unwrap_or(cardinal)
}
