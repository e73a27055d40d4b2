//! Keeps apart the numbers that only their height or a formula's layout parts, as in `§ 1983²` and `33¹/₃`.

use std::cmp::Ordering;

use roxmltree::Node;

use super::{child, name, value};
use crate::documents::RAISED_DIGITS;

const LOWERED_DIGITS: [char; 10] = ['₀', '₁', '₂', '₃', '₄', '₅', '₆', '₇', '₈', '₉'];

/// A run's text, with raised digits written so. Lowered ones are too where they follow a number, but not in `H2O`.
pub fn at_height(height: Ordering, text: String, before: &str) -> String {
    let follows_number = before.ends_with(char::is_numeric);
    let digits = match height {
        Ordering::Equal => return text,
        _ if text.contains(char::is_alphabetic) || text.trim_matches('/').contains('/') => {
            let is_parted = follows_number && text.starts_with(char::is_numeric);
            return if is_parted { format!(" {text}") } else { text };
        }
        Ordering::Greater => RAISED_DIGITS,
        Ordering::Less
            if before.ends_with(|it: char| it.is_ascii_digit() || LOWERED_DIGITS.contains(&it)) =>
        {
            LOWERED_DIGITS
        }
        Ordering::Less => return text,
    };
    text.chars().map(|it| it.to_digit(10).map_or(it, |digit| digits[digit as usize])).collect()
}

/// A raised number before a slash is a fraction's, and calls no footnote.
pub fn append(open: &mut String, text: &str, is_number_ended: bool) {
    let whole = open.trim_end_matches(RAISED_DIGITS).len();
    if text.starts_with(['/', '⁄']) && whole < open.len() {
        let digit = |raised| RAISED_DIGITS.iter().position(|it| *it == raised).map(|it| it.to_string());
        let numerator = String::from_iter(open.split_off(whole).chars().filter_map(digit));
        append(open, &numerator, true);
    } else if is_number_ended && open.ends_with(char::is_numeric) && text.starts_with(char::is_numeric) {
        open.push(' ');
    }
    open.push_str(text);
}

pub fn is_formulas_part(node: Node) -> bool {
    ["d", "deg", "den", "e", "lim", "nary", "num", "oMath", "rad", "sub", "sup"].contains(&name(node))
}

/// What a formula's layout draws before and after one of its parts.
pub fn signs_around<'a>(part: Node<'a, '_>) -> [&'a str; 2] {
    let sign =
        |properties, key, usual| child(part, properties).and_then(|it| value(it, key)).unwrap_or(usual);
    let is_sum = || {
        let texts = part.descendants().filter(|it| name(*it) == "t").filter_map(|it| it.text());
        texts.flat_map(str::chars).skip(1).any(|it| "+-−±×*·/÷".contains(it))
    };
    match name(part) {
        _ if part.descendants().all(|it| name(it) != "t") => ["", ""],
        "num" if is_sum() => ["(", ")"],
        "den" if is_sum() => ["/(", ")"],
        "sup" if is_sum() => ["^(", ")"],
        "rad" if is_sum() => ["√(", ")"],
        "den" => ["/", ""],
        "sup" => ["^", ""],
        "sub" => ["_", ""],
        "rad" => ["√", ""],
        "nary" => [sign("naryPr", "chr", "∫"), ""],
        "d" => [sign("dPr", "begChr", "("), sign("dPr", "endChr", ")")],
        _ => ["", ""],
    }
}
