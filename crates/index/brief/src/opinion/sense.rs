//! Tells whether brackets or an ellipsis may have changed what a quotation says.
//!
//! No list of words can show that the sense is kept. So brackets pass only in the uses that are known to be harmless, such as a
//! name for a pronoun, and a quotation with any other is left to the reader.

use std::sync::LazyLock;

use foldhash::HashSet;

use crate::court::is_state;

const NEGATIONS: &str = "barely cannot hardly neither never no nobody none nor not nothing nowhere rarely scarcely seldom without";
/// These say whether, when, how often or how many.
const WEIGHTY: &str = "absent after against all almost always alone before billion can could dozen eight eighteen eighty eleven every \
    except excluding fail failed fails false falsely few fewer fifteen fifty five forty four fourteen generally half hundred if least less \
    little may might million more most must nine nineteen ninety normally often only ordinarily perhaps seven seventeen seventy shall \
    should six sixteen sixty solely some sometimes ten thirteen thirty thousand three twelve twenty twice two unless until usually whether";
/// These begin the name of a person or a thing.
const DETERMINERS: &str = "a an her his its my one our said such that the their these this those your";
/// These stand for a person or a thing that only the rest of the case shows, so brackets may say which.
const STAND_INS: &str = "appellant appellants appellee appellees he her here herself him himself his i it its itself me my one our \
    petitioner petitioners respondent respondents she so such that their them themselves there these they this those us we what \
    which who whom whose you your";
/// These say nothing of their own, so they may stand for a noun with its article and an adjective.
const PRONOUNS: &str = "he her him his it its she their them they";
/// A writer adds, drops and swaps these to fit a sentence to a new one.
const LIGHT: &str = "a also am an are be been being did do does had has have however is said supra the then therefore thus was were \
    will would";
/// These join words. One may be added or dropped, but `or` is not `and`.
const JOINING: &str = "and as at but by for from in of on or to upon with";
/// These stand for a party's name, but not for each other.
const ROLES: &str = "accused claimant defendant plaintiff";
/// Each is the forms of one word.
const IRREGULAR: &str = "arise/arose bear/bore begin/began bring/brought can/could choose/chose come/came draw/drew fall/fell \
    find/found forbid/forbade give/gave go/went hold/held keep/kept know/knew lead/led leave/left lie/lay lose/lost make/made \
    may/might mean/meant meet/met pay/paid run/ran say/said see/saw seek/sought speak/spoke stand/stood take/took teach/taught \
    tell/told think/thought uphold/upheld withdraw/withdrew write/wrote";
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

fn without_possessive(word: &[u8]) -> &[u8] {
    word.strip_suffix(b"'s").or(word.strip_suffix(b"'")).unwrap_or(word)
}

fn is_stand_in(word: &[u8]) -> bool {
    is_one_of!(without_possessive(word), STAND_INS)
}

fn is_light(word: &[u8]) -> bool {
    is_one_of!(word, LIGHT) || is_stand_in(word)
}

fn is_role(word: &[u8]) -> bool {
    let bare = without_possessive(word);
    is_one_of!(bare.strip_suffix(b"s").unwrap_or(bare), ROLES)
}

/// Whether more words must follow it.
pub fn is_determiner(word: &[u8]) -> bool {
    is_one_of!(word, DETERMINERS)
}

/// Whether it says nothing by itself.
pub fn is_filler(word: &[u8]) -> bool {
    is_light(word) || is_negation(word) || is_one_of!(word, JOINING)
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

/// Whether the `given` words in brackets surely say what the `hidden` ones do. Those have whether they are of a proper name.
///
/// `[the officer]` may stand for `he`, but not for `the judge`. Words that replace none must be among the `earlier` ones.
pub fn may_stand_for(
    given: &[&[u8]],
    gives_a_name: bool,
    hidden: &[(&[u8], bool)],
    earlier: &[&[u8]],
) -> bool {
    let is_given = |word: &[u8]| given.iter().any(|own| is_same_word(own, word));
    let keeps_weight =
        given.iter().all(|word| !is_weighty(word) || hidden.iter().any(|it| is_same_word(it.0, word)))
            && hidden.iter().all(|it| !is_weighty(it.0) || is_given(it.0));
    let added = Vec::from_iter(given.iter().filter(|&&own| !hidden.iter().any(|it| is_same_word(it.0, own))));
    let lost = Vec::from_iter(hidden.iter().filter(|it| !is_given(it.0)));
    let swaps_a_link =
        added.iter().any(|it| is_one_of!(**it, JOINING)) && lost.iter().any(|it| is_one_of!(it.0, JOINING));
    let added = Vec::from_iter(added.into_iter().filter(|it| !is_filler(it)));
    let lost = Vec::from_iter(lost.into_iter().filter(|it| !is_filler(it.0)));
    let is_fair = match (&added[..], &lost[..]) {
        (_, []) if hidden.iter().any(|it| is_stand_in(it.0)) => {
            !added.iter().any(|it| it.ends_with(b"ly") && !earlier.contains(it))
        }
        (_, []) => added.iter().all(|own| earlier.iter().any(|it| is_same_word(it, own))),
        _ if matches!(given, [only] if is_one_of!(*only, PRONOUNS)) => {
            matches!(hidden, [first, rest @ ..] if is_determiner(first.0)
                && rest.len() <= 2
                && !rest.iter().any(|it| is_filler(it.0)))
        }
        ([only], _)
            if without_possessive(only) == b"state"
                && is_state(
                    &lost.iter().flat_map(|it| without_possessive(it.0)).copied().collect::<Vec<_>>(),
                ) =>
        {
            true
        }
        // A party's name and its role may stand for each other, and a pronoun may stand for a name.
        (_, [only]) if is_role(only.0) && gives_a_name => !added.iter().any(|it| is_role(it)),
        _ => {
            lost.iter().all(|it| it.1)
                && added.iter().all(|it| is_role(it))
                && given.iter().any(|it| is_role(it) || is_stand_in(it))
        }
    };
    keeps_weight && !swaps_a_link && is_fair
}
