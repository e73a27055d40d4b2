//! Early reports are also cited by their reporters' own names and volumes, in parentheses before the page:
//! `5 U.S. (1 Cranch) 137`, `80 Va. (5 Hans.) 131`, `4 Wheat. (17 U.S.) 316`.

/// The reporters of the first volumes of the United States Reports, each in short, in full, and with its last volume there.
pub(crate) const EARLY_REPORTERS: &[(&str, &str, u32)] = &[
    ("dall", "dallas", 4),
    ("cranch", "cranch", 13),
    ("wheat", "wheaton", 25),
    ("pet", "peters", 41),
    ("how", "howard", 65),
    ("black", "black", 67),
    ("wall", "wallace", 90),
];
/// Names that stand without a volume. Any other, such as `(N.S.)`, may name another series.
const WITHOUT_VOLUME: &[&str] = &[
    "Busb.",
    "Busb. Eq.",
    "Cam. & Nor.",
    "Cooke",
    "Gilmer",
    "Hard.",
    "Hughes",
    "Mart.",
    "Mart. & Yer.",
    "Meigs",
    "Peck",
    "Phil.",
    "Phil. Eq.",
    "Sneed",
    "Tay.",
    "Taylor",
    "U. S.",
    "U.S.",
    "Win.",
];
/// The longest names, with their volume, take fewer bytes.
const NEARBY_BYTES: usize = 32;

fn is_name(word: &str) -> bool {
    let bare = word.trim_end_matches('.');
    word == "&"
        || (word.starts_with(|first: char| first.is_ascii_uppercase()) && !word.contains([',', ';', ':']))
        || matches!(bare, "us" | "u.s")
        || EARLY_REPORTERS.iter().any(|&(early, ..)| early == bare)
}

fn is_volume(word: &str) -> bool {
    (1..=3).contains(&word.len()) && word.bytes().all(|byte| byte.is_ascii_digit())
}

/// The place of the `)` that ends such a name, if the `(` at `open` begins one.
pub(crate) fn nominative_end(text: &str, open: usize) -> Option<usize> {
    // Most parentheses hold prose, a subsection or a year.
    if matches!(
        text.as_bytes()[open + 1..],
        [b'a'..=b'z', ..] | [_, b')', ..] | [_, _, b'0'..=b'9', b'0'..=b'9', ..]
    ) {
        return None;
    }
    let close = open + text[open..].bytes().take(NEARBY_BYTES).position(|byte| byte == b')')?;
    let after = text[close + 1..].strip_prefix(',').unwrap_or(&text[close + 1..]);
    if !after.trim_start().starts_with(|first: char| first.is_ascii_digit()) {
        return None;
    }
    let inside = &text[open + 1..close];
    let is_named = inside.split_once(char::is_whitespace).is_some_and(|(volume, name)| {
        is_volume(volume) && name.contains(char::is_alphabetic) && name.split_whitespace().all(is_name)
    });
    let before = &text[text.floor_char_boundary(open.saturating_sub(NEARBY_BYTES))..open];
    let mut before =
        before.split_whitespace().rev().map(|word| word.trim_start_matches(['(', '[', '"', '“']));
    let is_cited =
        before.next().is_some_and(is_name) && before.find(|word| !is_name(word)).is_some_and(is_volume);
    ((is_named || WITHOUT_VOLUME.contains(&inside)) && is_cited).then_some(close)
}
