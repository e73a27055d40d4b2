//! Reads the line with which a judge's opinion begins, such as `JUSTICE THOMAS, with whom JUSTICE ALITO joins, dissenting.`
//!
//! Opinions also speak of each other, as in `JUSTICE THOMAS, dissenting, says so` and `(THOMAS, J., dissenting)`. So a
//! heading counts only if it is a whole sentence, and all its words are names or are in the lists below.

use super::Part;
use crate::words::page_mark_end;

/// A heading that lists eight judges, and the parts that each joins, is shorter.
const MOST_BYTES: usize = 600;
/// A longer line is taken for prose, unless it has a known form.
const MOST_UNKNOWN_BYTES: usize = 120;
/// `Frank M. JOHNSON, Jr., Senior Circuit Judge` has its title within so many words.
const WORDS_TO_TITLE: usize = 7;

const TITLES: &[&str] = &["justice", "justices", "judge", "judges", "j", "jj", "cj", "pj"];
/// These end in a dot that ends no sentence.
const ABBREVIATIONS: &[&str] = &["mr", "mrs", "ms", "messrs", "ch", "jj", "jr", "sr", "no", "nos", "st"];
/// These say who joins, and in what.
const JOINING: &[&str] = &[
    "agree",
    "agrees",
    "all",
    "also",
    "and",
    "as",
    "but",
    "by",
    "de",
    "except",
    "for",
    "in",
    "join",
    "joined",
    "joining",
    "joins",
    "of",
    "part",
    "parts",
    "respectfully",
    "separately",
    "specially",
    "the",
    "to",
    "van",
    "whom",
    "with",
];
/// These may follow `concurring` or `dissenting`.
const EXTENTS: &[&str] = &[
    "banc",
    "certiorari",
    "concur",
    "concurred",
    "concurring",
    "concurs",
    "court",
    "court's",
    "denial",
    "dissenting",
    "dubitante",
    "en",
    "from",
    "judgment",
    "judgments",
    "only",
    "opinion",
    "rehearing",
    "result",
    "results",
];
/// These may follow `delivered the opinion of the Court`. Any other may take some of it back, as `except` does.
const AFTER_DELIVERY: &[&str] = &["as", "follows", "viz", "he", "after", "and", "having"];
/// With one of these, a judge who writes no opinion ends the one before.
const VOTES: &[&str] = &[
    "concur",
    "concurred",
    "concurs",
    "dissent",
    "dissented",
    "dissents",
    "took",
    "did",
    "announced",
    "filed",
];
const WISHES: &[&str] = &["affirm", "deny", "dismiss", "grant", "note", "reverse", "vacate"];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Heading {
    Of(Part),
    /// As `SELYA, Circuit Judge.` does, it names the judge who speaks for a panel, unless another has spoken.
    Author,
    /// What follows is no longer the opinion before. It may be a plurality's, or concur and dissent at once.
    Other,
}

/// A sentence's words, without their signs, page marks and footnote calls.
struct Sentence<'a> {
    words: Vec<&'a str>,
    /// Nothing follows it on its line.
    ends_line: bool,
}

fn is(word: &str, list: &[&str]) -> bool {
    list.iter().any(|it| it.eq_ignore_ascii_case(word))
}

fn is_name(word: &str) -> bool {
    let is_possessive = word.trim_end_matches(['s', 'S']).ends_with(['\'', '’']);
    word.starts_with(|first: char| !first.is_lowercase()) && !is_possessive && !is(word, &["v"])
}

/// Whether a heading may begin here. Nearly every sentence fails this at its second word.
fn may_begin(text: &str) -> bool {
    let mut words = text.split(|it: char| it.is_whitespace() || it == ',').filter(|it| !it.is_empty());
    let Some(first) = words.next() else { return false };
    text[first.len()..].starts_with(',')
        || words.next().is_none_or(|second| !second.starts_with(char::is_lowercase))
        || ["dissent", "concur", "opinion", "per", "by", "separate", "statement", "memorandum", "appendix"]
            .iter()
            .any(|it| first.get(..it.len()).is_some_and(|start| start.eq_ignore_ascii_case(it)))
        || text[first.len()..].trim_start_matches(' ').starts_with(['\r', '\n'])
}

/// The sentence that `text` begins with. Nothing, if it is long or closes a parenthesis that it did not open.
fn sentence(text: &str) -> Option<Sentence<'_>> {
    let (mut words, mut at, mut depth) = (Vec::new(), 0, 0_usize);
    loop {
        let rest = &text[at..];
        let gap = &rest[..rest.len() - rest.trim_start().len()];
        at += gap.len();
        if at == text.len() || gap.matches('\n').count() > 1 {
            return Some(Sentence { words, ends_line: true });
        }
        if at > MOST_BYTES {
            return None;
        }
        if let Some(end) = page_mark_end(text, at) {
            at = end;
            continue;
        }
        let rest = &text[at..text.floor_char_boundary(MOST_BYTES + 1).max(at)];
        let raw = rest.split_whitespace().next()?;
        at += raw.len();
        depth = (depth + raw.matches('(').count()).checked_sub(raw.matches(')').count())?;
        let raw = raw.split('[').next().unwrap_or_default().trim_end_matches(['*', '†', ')']);
        let raw =
            raw.trim_end_matches(char::is_numeric).strip_suffix(".").map_or(raw, |it| &raw[..=it.len()]);
        let word = raw.trim_matches(|sign: char| !sign.is_alphanumeric() && !"'’".contains(sign));
        // `C.J.` is a title, and `J.` an initial or a title.
        let word = word.rsplit('.').next().unwrap_or_default();
        words.extend(Some(word).filter(|it| !it.is_empty()));
        let ends_line =
            text[at..].trim_start_matches([' ', '\t', '\r']).lines().next().is_none_or(str::is_empty);
        let is_abbreviated = word.chars().count() == 1 || is(word, ABBREVIATIONS);
        let is_last = raw.ends_with(':')
            || (raw.ends_with('.') && (!is_abbreviated || (ends_line && is(word, &["j"]))))
            || (ends_line && (is_whole_line(&words) || is(word, &["dissenting"]) && !raw.ends_with(',')));
        if is_last {
            return (depth == 0).then_some(Sentence { words, ends_line });
        }
    }
}

fn is_whole_line(words: &[&str]) -> bool {
    words.len() <= 4 && without_judge(words).is_some()
}

/// `is_apart` says that `text` begins a paragraph. Within one, only a heading that leaves no doubt counts.
pub(super) fn heading(text: &str, is_apart: bool) -> Option<Heading> {
    let text = if is_apart { after_paragraph_number(text) } else { text };
    known_heading(text, is_apart)
        .or_else(|| (is_apart && may_head_separate_opinion(text)).then_some(Heading::Other))
}

/// Some courts number a heading too, as in `{¶ 45} PFEIFER, J., dissenting.`
fn after_paragraph_number(text: &str) -> &str {
    let number = text.strip_prefix(['{', '[']).unwrap_or(text).strip_prefix('¶');
    number.map_or(text, |it| {
        it.trim_start_matches(|sign: char| sign.is_ascii_digit() || " \u{a0}}].".contains(sign))
    })
}

/// Courts have more forms of heading than any list. One that is not known must not pass for more of the opinion before.
fn may_head_separate_opinion(text: &str) -> bool {
    let near = &text[..text.floor_char_boundary(MOST_UNKNOWN_BYTES)];
    let Some(end) = near.find(['\n', '—']) else { return false };
    let line = &near[..end];
    // A citation has numbers.
    if line.contains(char::is_numeric) {
        return false;
    }
    let words = Vec::from_iter(line.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty()));
    let is_in_capitals = |word: &&str| word.len() > 2 && !word.contains(char::is_lowercase);
    match words[..] {
        [kind, next, ..] if is(kind, &["dissent", "dissenting", "concurrence", "concurring"]) => {
            kind.starts_with(char::is_uppercase) && is(next, &["by", "opinion"])
        }
        [.., last] if words.iter().take(3).any(is_in_capitals) => {
            (is(last, &["dissenting", "concurring"]) && !line.contains(['(', ')']))
                || ["—I dissent", "—I concur"].iter().any(|it| near[end..].starts_with(it))
        }
        _ => false,
    }
}

fn known_heading(text: &str, is_apart: bool) -> Option<Heading> {
    if !text.starts_with(char::is_uppercase) || !may_begin(text) {
        return None;
    }
    let Sentence { words, ends_line } = sentence(text)?;
    if let Some(heading) = without_judge(&words) {
        let is_per_curiam = is(words[0], &["per"]) && (is_apart || text.starts_with("PER"));
        return ((is_apart && ends_line) || is_per_curiam).then_some(heading);
    }
    if !is_apart {
        return with_judge(&words, false, false).filter(|_| !is(words[0], &["see", "cf", "in", "as"]));
    }
    with_judge(&words, true, ends_line)
        .or_else(|| ends_an_opinion(&words, ends_line).then_some(Heading::Other))
}

fn without_judge(words: &[&str]) -> Option<Heading> {
    Some(match &*words.join(" ").to_lowercase() {
        "per curiam" | "opinion of the court" | "by the court" | "majority opinion" => {
            Heading::Of(Part::Majority)
        }
        "dissent" | "dissenting" | "dissenting opinion" => Heading::Of(Part::Dissent),
        "concurrence" | "concurring" | "concurring opinion" => Heading::Of(Part::Concurrence),
        "syllabus" | "appendix" | "note" | "separate opinion" => Heading::Other,
        _ => return None,
    })
}

/// The number of words that name the judges, and those who join them.
fn judges(words: &[&str]) -> Option<usize> {
    let title = words.iter().take(WORDS_TO_TITLE).position(|word| is(word, TITLES))?;
    let mut is_joining = false;
    let length = words.iter().position(|word| {
        is_joining |= is(word, &["whom"]);
        let is_verb = is(word, &["concurring", "dissenting", "delivered"]) || is(word, VOTES);
        let joins = is_joining && is(word, &["concur", "concurs", "concurred", "are", "is", "was", "were"]);
        !joins && (is_verb || !(is_name(word) || is(word, JOINING)))
    });
    let is_named = words[..title].iter().all(|word| is_name(word));
    Some(length.unwrap_or(words.len())).filter(|&length| is_named && length > title)
}

fn with_judge(words: &[&str], is_apart: bool, ends_line: bool) -> Option<Heading> {
    // As in `Dissenting opinion by Judge Venn`.
    if let [kind, opinion, by, rest @ ..] = words
        && is(opinion, &["opinion"])
        && is(by, &["by", "of"])
        && (ends_line && judges(rest) == Some(rest.len()))
    {
        return without_judge(&[kind]).or(Some(Heading::Other));
    }
    let (named, rest) = words.split_at(judges(words)?);
    match rest {
        // Some courts go on in the same line.
        [] if !(ends_line || (is_apart && is(named[named.len() - 1], &["judge"]))) => None,
        [] if is(named[0], &["before", "present"]) => None,
        [] if named.iter().any(|it| is(it, &["district", "magistrate", "bankruptcy", "whom", "and"])) => {
            Some(Heading::Other)
        }
        [] if is(named[named.len() - 1], &["judge"]) => Some(Heading::Author),
        [] => Some(Heading::Other),
        [verb, ..] if is(verb, &["concurring", "dissenting"]) => separate_opinion(rest, ends_line),
        _ => delivery(rest),
    }
}

/// `words` begin with `concurring` or `dissenting`.
fn separate_opinion(words: &[&str], ends_line: bool) -> Option<Heading> {
    let is_known = |word: &&str| is(word, EXTENTS) || is(word, JOINING) || is_name(word);
    if !words.iter().all(is_known) {
        let is_quoting =
            words.iter().any(|word| is(word, &["said", "says", "wrote", "stated", "observed", "v"]));
        return (ends_line && !is_quoting).then_some(Heading::Other);
    }
    let has = |word: &str| words.iter().any(|it| it.eq_ignore_ascii_case(word));
    let is_in_part = words.windows(2).any(|pair| is(pair[0], &["in"]) && is(pair[1], &["part"]));
    Some(match (has("concurring"), has("dissenting")) {
        (true, false) => Heading::Of(Part::Concurrence),
        (false, true) if !is_in_part => Heading::Of(Part::Dissent),
        _ => Heading::Other,
    })
}

/// Reads `delivered the opinion of the Court`, perhaps after `after stating the case`.
fn delivery(words: &[&str]) -> Option<Heading> {
    let verb = words.iter().position(|word| is(word, &["delivered"]))?;
    if verb > 0 && !is(words[0], &["after", "having", "stated", "now"]) {
        return None;
    }
    let said = Vec::from_iter(
        words[verb + 1..].iter().filter(|it| !is(it, &["the", "a", "following", "unanimous"])),
    );
    match said[..] {
        [opinion, of, court, ref rest @ ..]
            if is(opinion, &["opinion"]) && is(of, &["of"]) && is(court, &["court"]) =>
        {
            match rest {
                _ if rest.iter().any(|it| is(it, &["said", "saying", "says", "held"])) => None,
                [as_, to, ..] if is(as_, &["as"]) && is(to, &["to"]) => Some(Heading::Other),
                [next, ..] if !is(next, AFTER_DELIVERY) => Some(Heading::Other),
                _ => Some(Heading::Of(Part::Majority)),
            }
        }
        [kind, opinion] if is(opinion, &["opinion"]) => without_judge(&[kind]).or(Some(Heading::Other)),
        _ => Some(Heading::Other),
    }
}

/// Whether a paragraph that begins so is a judge's vote, or the heading of something that is not the opinion before.
fn ends_an_opinion(words: &[&str], ends_line: bool) -> bool {
    let is_titled = words
        .first()
        .is_some_and(|it| is(it, &["opinion", "statement", "memorandum", "separate", "dissenting"]))
        && words.iter().any(|word| is(word, TITLES));
    if (is_titled && ends_line) || words.first() == Some(&"APPENDIX") {
        return true;
    }
    let Some(length) = judges(words) else { return false };
    let said = &words[length..];
    match said {
        [would, wish, ..] if is(would, &["would"]) => is(wish, WISHES),
        [be, next, ..] if is(be, &["is", "are"]) => is(next, &["of", "unable"]),
        _ if words[..length].iter().any(|word| is(word, &["join", "joins", "agrees"])) && ends_line => true,
        [verb, ..] => is(verb, VOTES) || (is(verb, &["concurring", "dissenting"]) && said.len() < 4),
        [] => false,
    }
}
