//! One side of a case's name, as words that each have their spellings and tell more or less.
//!
//! How much a word tells comes from a fixed table, never from how many filings have it. So no seal shows in what
//! a name matches, and a saved search matches tomorrow what it does today.

use std::sync::LazyLock;

use foldhash::HashMap;

pub(crate) const COMPANY_ENDINGS: &[&str] = &["co", "company", "corp", "corporation", "inc", "ltd", "llc"];
/// `National Association for the Advancement of Colored People`.
const MOST_WORDS_IN_A_SPELLING: usize = 8;
/// In a shorter word, another letter makes another name: `Roe` and `Doe`.
const LEAST_LETTERS_FOR_A_SLIP: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    /// As `of` and `City` are. Texts add and drop them at will.
    Link,
    /// As `Inc.` and `et al.` are.
    Ending,
    /// As `National` and `Railroad` are. Only several of them tell a party.
    Common,
    /// A state, or the United States.
    Government,
    Telling,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct PartyWord {
    pub kind: Kind,
    /// Folded words with spaces between them. The written one is first.
    pub spellings: Vec<String>,
}

struct Table {
    entries: Vec<(Kind, Vec<&'static str>)>,
    /// The places in `entries` of each spelling. `ins` has two.
    places: HashMap<&'static str, Vec<usize>>,
}

static TABLE: LazyLock<Table> = LazyLock::new(|| {
    let (mut entries, mut section) = (Vec::new(), "");
    for line in include_str!("words.txt").lines().filter(|line| !line.starts_with('#')) {
        let spellings = Vec::from_iter(line.split(" | "));
        match section {
            _ if line.starts_with('[') => section = line,
            "[links]" => entries.push((Kind::Link, spellings)),
            "[endings]" => entries.push((Kind::Ending, spellings)),
            "[governments]" => entries.push((Kind::Government, spellings)),
            "[bodies]" => entries.push((Kind::Telling, spellings)),
            "[common]" => entries.push((Kind::Common, spellings)),
            "[common words]" => entries.extend(line.split(' ').map(|word| (Kind::Common, vec![word]))),
            _ => unreachable!("the table has no section {section}"),
        }
    }
    let mut places = HashMap::<_, Vec<_>>::default();
    for (place, (_, spellings)) in entries.iter().enumerate() {
        spellings.iter().for_each(|&spelling| places.entry(spelling).or_default().push(place));
    }
    Table { entries, places }
});

/// Every spelling of every word of these kinds.
pub(crate) fn spellings_of(kinds: &[Kind]) -> Vec<&'static str> {
    let entries = TABLE.entries.iter().filter(|(kind, _)| kinds.contains(kind));
    entries.flat_map(|(_, spellings)| spellings.iter().copied()).collect()
}

impl PartyWord {
    /// `is_alone` says that it is the whole party, as `INS` is and the `Ins.` of an insurer is not.
    fn listed(written: &str, is_alone: bool) -> Option<Self> {
        let places = TABLE.places.get(written)?;
        let (kind, spellings) = &TABLE.entries[if is_alone { places[0] } else { places[places.len() - 1] }];
        let others = spellings.iter().copied().filter(|&other| other != written);
        Some(Self { kind: *kind, spellings: [written].into_iter().chain(others).map(String::from).collect() })
    }

    fn unlisted(written: &str) -> Self {
        let is_initial = written.chars().count() == 1 || written.chars().all(char::is_numeric);
        let joined = written.contains(' ').then(|| written.replace(' ', ""));
        let spellings = [written.to_owned()].into_iter().chain(joined).collect();
        Self { kind: if is_initial { Kind::Common } else { Kind::Telling }, spellings }
    }

    /// Whether one may be the other, abbreviated or misspelt.
    fn resembles(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|word| word.spellings[0].replace(' ', ""));
        let [short, long] = if own.len() <= others.len() { [&own, &others] } else { [&others, &own] };
        let may_slip = self.kind == Kind::Telling || other.kind == Kind::Telling;
        self.spellings.iter().any(|spelling| other.spellings.contains(spelling))
            || (may_slip && short.len() >= 4 && (long.starts_with(&**short) || long.ends_with(&**short)))
            || (may_slip
                && long.len() >= LEAST_LETTERS_FOR_A_SLIP
                && strsim::damerau_levenshtein(short, long) <= 1 + usize::from(short.len() >= 8))
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Party {
    /// Without links and endings, unless it has no others.
    pub words: Vec<PartyWord>,
    pub is_company: bool,
}

impl Party {
    /// `words` are folded. One with an apostrophe has a space there.
    pub fn of(words: &[&str]) -> Self {
        let (mut all, mut rest) = (Vec::new(), words);
        while let Some(first) = rest.first() {
            let mut lengths = (1..=rest.len().min(MOST_WORDS_IN_A_SPELLING)).rev();
            let listed = lengths.find_map(|length| {
                Some((length, PartyWord::listed(&rest[..length].join(" "), length == words.len())?))
            });
            let (length, word) = listed.unwrap_or_else(|| (1, PartyWord::unlisted(first)));
            all.push(word);
            rest = &rest[length..];
        }
        // An ending that begins a party is part of its name, as in `Corporation Commission`.
        if let [first, _, ..] = &mut all[..]
            && COMPANY_ENDINGS.contains(&&*first.spellings[0])
            && super::reads_whole_names()
        {
            first.kind = Kind::Common;
        }
        // `State` and `People` are whole parties too.
        if all.iter().any(|word| !matches!(word.kind, Kind::Link | Kind::Ending)) {
            all.retain(|word| !matches!(word.kind, Kind::Link | Kind::Ending));
        } else {
            all.retain(|word| word.spellings[0] != "the");
        }
        Self { words: all, is_company: words.iter().any(|word| COMPANY_ENDINGS.contains(word)) }
    }

    pub fn has(&self, kind: Kind) -> bool {
        self.words.iter().any(|word| word.kind == kind)
    }

    /// As `nra` is of `National Rifle Association`.
    pub fn initials(&self) -> Option<String> {
        let words = self.words.iter().flat_map(|word| word.spellings[0].split(' ').filter(|it| it.len() > 1));
        Some(String::from_iter(words.filter_map(|word| word.chars().next()))).filter(|it| it.len() >= 3)
    }

    /// Whether the two may be one, as `Erie R. Co.` and `Railroad Co.` may.
    pub fn may_be(&self, other: &Self) -> bool {
        self.is_within(other) || other.is_within(self)
    }

    fn is_within(&self, other: &Self) -> bool {
        let words = self.words.iter().filter(|word| matches!(word.kind, Kind::Telling | Kind::Government));
        let telling = Vec::from_iter(words.cloned());
        let is_had = |own: &PartyWord| other.words.iter().any(|word| own.resembles(word));
        let letters = self.words.iter().filter(|word| word.spellings[0].len() <= 2).count();
        // Nothing tells who `B. & O. R. Co.` or `Same` is.
        let is_unknown = letters > 1 || (telling.is_empty() && self.words.len() <= 1);
        is_unknown
            || if telling.is_empty() { self.words.iter().all(is_had) } else { telling.iter().any(is_had) }
            || self.initials().is_some_and(|initials| is_had(&PartyWord::unlisted(&initials)))
    }
}
