//! Tells whether brackets or an ellipsis may have changed what a quotation says.
//!
//! No list of words can show that the sense is kept. So brackets pass only in the uses that are known to be harmless, such as a
//! name for a pronoun, and a quotation with any other is left to the reader.

use std::sync::LazyLock;

use foldhash::HashSet;

const NEGATIONS: &str = "barely cannot hardly neither never no nobody none nor not nothing nowhere rarely scarcely seldom without";
/// These say whether, when, how often or how many.
const WEIGHTY: &str = "absent after against all almost always alone before billion can could dozen eight eighteen eighty eleven every \
    except excluding fail failed fails false falsely few fewer fifteen fifty five forty four fourteen generally half hundred if least less \
    little may might million more most must nine nineteen ninety normally often only ordinarily perhaps seven seventeen seventy shall \
    should six sixteen sixty solely some sometimes ten thirteen thirty thousand three twelve twenty twice two unless until usually whether";
/// These begin the name of a person or a thing.
const DETERMINERS: &str = "a an any her his its my one our said such that the their these this those your";
const PRONOUNS: &str = "he her him his it its she their them they";
/// A writer swaps these to fit a sentence to a new one.
const LIGHT: &str = "a accused act also am an and appellant appellee are as at be been being but by claimant court defendant did do does \
    for from government had has have he her here herself him himself his however i in is it its itself man me my of on one our person \
    petitioner plaintiff respondent said section she so state statute such supra that the their them themselves then there therefore these they this those \
    thus to upon us was we were what which who whom whose will with would you your";
/// These lead to the name of a person or a thing, or follow it.
const LINKS: &str =
    "and are as at by for from had has have in into is of on or that to upon was were which who with";
/// Each is the forms of one word.
const IRREGULAR: &str = "arise/arose bear/bore begin/began bring/brought can/could choose/chose come/came draw/drew fall/fell \
    find/found forbid/forbade give/gave go/went hold/held keep/kept know/knew lead/led leave/left lie/lay lose/lost make/made \
    may/might mean/meant meet/met pay/paid run/ran say/said see/saw seek/sought speak/spoke stand/stood take/took teach/taught \
    tell/told think/thought write/wrote";
const INFLECTIONS: &str = "' 's al ance ation d e ed en ence es ied ies ing ion ly ment n s s' t y";

pub const NEGATING_PREFIXES: &[&[u8]] = &[b"un", b"in", b"im", b"il", b"ir", b"non", b"dis"];

fn set(words: &'static str) -> HashSet<&'static [u8]> {
    words.split_whitespace().map(str::as_bytes).collect()
}

macro_rules! is_one_of {
    ($word:expr, $list:expr) => {{
        static SET: LazyLock<HashSet<&[u8]>> = LazyLock::new(|| set($list));
        SET.contains($word)
    }};
}

pub fn is_negation(word: &[u8]) -> bool {
    word.ends_with(b"n't") || is_one_of!(word, NEGATIONS)
}

/// Whether it is a number, a sign, or a word such as `must`. Negations are counted apart.
pub fn is_weighty(word: &[u8]) -> bool {
    is_one_of!(word, WEIGHTY) || word.iter().any(|it| it.is_ascii_digit() || b"$%<>=+".contains(it))
}

fn is_light(word: &[u8]) -> bool {
    let bare = [&b"'s"[..], b"s"].into_iter().find_map(|ending| word.strip_suffix(ending));
    is_one_of!(word, LIGHT) || bare.is_some_and(|it| is_one_of!(it, LIGHT))
}

/// Whether it only changes a word's tense or number. A consonant may be doubled before it.
fn is_inflection(ending: &[u8]) -> bool {
    ending.is_empty() || is_one_of!(ending, INFLECTIONS) || matches!(&ending[1..], b"ed" | b"ing")
}

fn differ_in_ending(one: &[u8], other: &[u8]) -> bool {
    let stem = one.iter().zip(other).take_while(|(own, other)| own == other).count();
    (stem.saturating_sub(2).max(2)..=stem).any(|at| is_inflection(&one[at..]) && is_inflection(&other[at..]))
}

/// Whether the two are forms of one word, as `apply` and `applied` are.
pub fn is_same_word(one: &[u8], other: &[u8]) -> bool {
    let is_irregular = |(present, past): (&str, &str)| {
        [[one, other], [other, one]]
            .iter()
            .any(|it| it[0] == past.as_bytes() && differ_in_ending(it[1], present.as_bytes()))
    };
    one == other
        || (is_weighty(one) == is_weighty(other)
            && !one.iter().any(u8::is_ascii_digit)
            && differ_in_ending(one, other))
        || (is_light(one) && is_light(other))
        || IRREGULAR.split_whitespace().filter_map(|it| it.split_once('/')).any(is_irregular)
}

/// Whether what stands between these words names a person or a thing, as in `the … of`. Nothing follows at a clause's end.
pub fn is_place_of_a_name(before: &[u8], after: Option<&[u8]>) -> bool {
    (is_one_of!(before, DETERMINERS) || matches!(before, b"of" | b"by" | b"for" | b"from" | b"with"))
        && before != b"that"
        && after.is_none_or(|it| is_one_of!(it, LINKS))
}

/// As `the officer` and `she` do.
pub fn names_a_thing(words: &[&[u8]]) -> bool {
    match words {
        [only] => is_one_of!(*only, PRONOUNS),
        [first, ..] => is_one_of!(*first, DETERMINERS),
        [] => false,
    }
}

/// Whether the `given` words in brackets surely say what the `hidden` ones do. Those have whether they begin with a capital.
pub fn may_stand_for(given: &[&[u8]], hidden: &[(&[u8], bool)], is_a_name: bool) -> bool {
    let is_given = |word: &[u8]| given.iter().any(|own| is_same_word(own, word));
    let keeps_weight =
        given.iter().all(|word| !is_weighty(word) || hidden.iter().any(|it| is_same_word(it.0, word)))
            && hidden.iter().all(|it| !is_weighty(it.0) || is_given(it.0));
    let is_a_thing = |first: Option<&[u8]>| first.is_some_and(|it| is_one_of!(it, DETERMINERS));
    let is_a_name = is_a_name
        || (names_a_thing(given)
            && hidden.first().is_some_and(|it| is_a_thing(Some(it.0)) || it.0.ends_with(b"'s")));
    let adds_adverb =
        given.iter().any(|word| word.ends_with(b"ly") && !hidden.iter().any(|it| is_same_word(it.0, word)));
    // As `lawful` is of `unlawful`.
    let is_opposite = |&(word, _): &(&[u8], bool)| {
        given
            .iter()
            .flat_map(|&own| [word.strip_suffix(own), own.strip_suffix(word)])
            .flatten()
            .any(|it| NEGATING_PREFIXES.contains(&it))
    };
    let is_kept = |&(word, has_capital): &(&[u8], bool)| {
        has_capital || is_light(word) || is_negation(word) || is_given(word)
    };
    keeps_weight
        && !adds_adverb
        && !hidden.iter().any(is_opposite)
        && ((is_a_name && !given.is_empty()) || hidden.iter().all(is_kept))
}
