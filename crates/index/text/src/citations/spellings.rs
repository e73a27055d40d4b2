//! The other ways in which filings write the parts of a citation. Each spelling is folded words with spaces between them.

use super::{docket::split_docket, names, title::Title};
use crate::{
    words::EARLY_REPORTERS,
    written::{Written, joined},
};

/// Courts pad a docket's number with zeros to at most this many digits.
const DOCKET_DIGITS: usize = 6;
/// These end a name, but follow its series: `U.S.P.Q.2d (BNA)`.
const PUBLISHERS: &[&str] = &["bna", "cch", "mb", "ria", "west"];
const APPENDIX: &[&str] = &["app", "appendix", "appx"];
/// The longest entry among the words of names is `District of Columbia`.
const MAX_ENTRY_WORDS: usize = 3;

/// The spellings of a volume and its name, if it is one of the first of the United States Reports, which have two.
/// The last two spellings are under the reporter's own name.
pub(crate) fn of_early_volume(volume: &Written<'_>, name: &[Written<'_>]) -> Option<Vec<String>> {
    let written: u32 = volume.text.parse().ok()?;
    let name = name.first().filter(|_| name.get(1).is_none_or(|own_name| own_name.gap.contains('(')))?;
    let befores = [0].into_iter().chain(EARLY_REPORTERS.iter().map(|&(_, _, last)| last));
    EARLY_REPORTERS.iter().zip(befores).find_map(|(&(short, full, last), before)| {
        let is_own = name.is_one_of(&[short, full]);
        let official = if is_own { before + written } else { written };
        let is_early = (is_own || name.is_one_of(&["us"])) && (before + 1..=last).contains(&official);
        is_early.then(|| {
            let own = official - before;
            let forms = ["us", "u s", &format!("us {own} {short}")].map(|name| format!("{official} {name}"));
            forms.into_iter().chain([short, full].map(|name| format!("{own} {name}"))).collect()
        })
    })
}

/// Whether the table has the name's spellings. Those of any other code are found [word by word](of_name_word).
pub(crate) fn is_listed(name: &[Written<'_>]) -> bool {
    Title::of(name).listed.is_some()
}

/// The first spelling that the table has for the name, or nothing.
fn listed_as(name: &[Written<'_>]) -> &'static str {
    Title::of(name).listed.map_or("", |listed| &listed.spellings[0])
}

/// Whether the name is that of an appendix to the United States Code: `U.S.C. App.` or `App. U.S.C.`
pub(crate) fn is_appendix(name: &[Written<'_>]) -> bool {
    let sides = [name.split_first(), name.split_last()];
    sides.into_iter().flatten().any(|(word, code)| word.is_one_of(APPENDIX) && listed_as(code) == "usc")
}

/// Whether the name is that of a federal code which is cited by its titles.
pub(crate) fn is_federal_code(name: &[Written<'_>]) -> bool {
    matches!(listed_as(name), "usc" | "cfr") || is_appendix(name)
}

pub(crate) fn is_regulations(name: &[Written<'_>]) -> bool {
    listed_as(name) == "cfr"
}

/// The spellings of a reporter's or a code's name, each with the usual forms of its series: `3d`, `3rd` and `F3d`.
pub(crate) fn of_name(name: &[Written<'_>]) -> Vec<String> {
    let Title { base, series, listed } = Title::of(name);
    let mut bases = listed.map_or_else(Vec::new, |listed| listed.spellings.clone());
    if is_appendix(name) {
        let codes = &names::name("usc").expect("the table has it").spellings;
        let orders =
            |code| APPENDIX.iter().flat_map(move |it| [format!("{code} {it}"), format!("{it} {code}")]);
        bases = codes.iter().flat_map(orders).collect();
    }
    if !bases.contains(&base) {
        bases.push(base.clone());
    }
    let (short, long) = match series.as_str() {
        "" => return bases,
        "2d" | "2nd" => ("2d", "2nd"),
        "3d" | "3rd" => ("3d", "3rd"),
        other => (other, other),
    };
    let mut spellings = Vec::new();
    for (place, other) in bases.iter().enumerate() {
        spellings.extend([short, long].map(|series| [other, " ", series].concat()));
        if let Some((name, last)) = other.rsplit_once(' ')
            && (PUBLISHERS.contains(&last) || other.ends_with("app supp"))
        {
            spellings.extend([format!("{name} {short} {last}"), format!("{name}{short} {last}")]);
        }
        // Each fused form is one more word to look up, and nobody prints `Fed. Rep3d`.
        if place == 0 || *other == base || !other.contains(' ') {
            spellings.push([other, short].concat());
        }
    }
    spellings
}

/// If `words` begin with a word of codes' names, such as `Calif.` or `art.`, its length and its spellings.
pub(crate) fn of_name_word(words: &[Written<'_>]) -> Option<(usize, Vec<String>)> {
    (1..=words.len().min(MAX_ENTRY_WORDS))
        .rev()
        .find_map(|length| Some((length, names::name_word(&joined(&words[..length]))?.spellings.clone())))
}

pub(crate) fn of_docket(parts: &[Written<'_>]) -> Vec<String> {
    let fused = joined(parts).replace(' ', "");
    let Some([year, kind, number]) = split_docket(&fused) else { return Vec::new() };
    let number = number.trim_start_matches('0');
    let zeros = usize::from(number.is_empty())..=DOCKET_DIGITS.saturating_sub(number.len());
    let padded = zeros.map(|zeros| "0".repeat(zeros) + number);
    padded.flat_map(|number| [format!("{year} {kind} {number}"), format!("{year}{kind}{number}")]).collect()
}
