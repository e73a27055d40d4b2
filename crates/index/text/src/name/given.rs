//! A case's name as a brief gives it, and whether a title bears it out.
//!
//! A search takes [any title that may be meant](super::Naming::may_be). A brief must have the name right. So here the
//! parties keep their order and their spelling, and a party that tells nothing does not stand for every other.

use super::{Kind, Party, PartyWord, Spoken};

/// These may stand for a state.
const SOVEREIGNS: &[&str] = &["commonwealth", "people", "state", "territory"];

/// In a shorter word, another letter makes another name: `Johnson` and `Johnston`.
const LEAST_LETTERS_FOR_A_SLIP: usize = 9;
/// Two letters are part of too many names.
const LEAST_LETTERS_OF_A_SHORT_NAME: usize = 3;

#[derive(Clone, Debug, PartialEq)]
pub struct GivenName {
    first: Side,
    /// A short name has one party, as do `In re` and the like.
    second: Option<Side>,
}

#[derive(Clone, Debug, PartialEq)]
struct Side {
    party: Party,
    /// The words that have a dot or an apostrophe.
    abbreviated: Vec<String>,
    /// Those of them that may stand for any name, unlike a person's initials or `O'Dell`.
    shortened_names: Vec<String>,
    /// Without the spaces, so that `La Rue` is `LaRue`.
    letters: String,
}

/// As `mfrs` is of `manufacturers`.
fn is_shortened(short: &str, long: &str) -> bool {
    let mut letters = long.chars();
    short.chars().next() == long.chars().next()
        && short.chars().filter(|&it| it != ' ').all(|own| letters.any(|other| other == own))
}

impl Side {
    fn of(text: &str, words: &[Spoken<'_>]) -> Self {
        let is_abbreviated =
            |word: &&Spoken<'_>| word.text.contains(' ') || text[word.place.end..].starts_with('.');
        let may_be_name = |word: &&Spoken<'_>| {
            let first_letters = word.text.split(' ').next().unwrap_or_default().len();
            !text[word.place.clone()].trim_end_matches('.').contains('.')
                && first_letters >= LEAST_LETTERS_OF_A_SHORT_NAME
        };
        let party = Party::of(&Vec::from_iter(words.iter().map(|word| &*word.text)));
        Self {
            abbreviated: words.iter().filter(is_abbreviated).map(|word| word.text.clone()).collect(),
            shortened_names: words
                .iter()
                .filter(is_abbreviated)
                .filter(may_be_name)
                .map(|word| word.text.clone())
                .collect(),
            letters: party.words.iter().flat_map(|word| word.spellings[0].split(' ')).collect(),
            party,
        }
    }

    fn shortens(&self, own: &PartyWord, other: &PartyWord, takes_initials: bool) -> bool {
        let written = &own.spellings[0];
        // An initial bears out no telling word, though a party may have nothing else: `B. & O. R. Co.`
        let may_be_short = match other.kind {
            _ if written.len() == 1 => takes_initials,
            // `St.` has a known meaning, which is not `Stewart`.
            Kind::Telling => own.kind == Kind::Telling && self.shortened_names.contains(written),
            _ => self.abbreviated.contains(written),
        };
        may_be_short && own.kind != Kind::Government && is_shortened(written, &other.spellings[0])
    }

    /// How many of these words the other side has, and how many they are.
    fn shared(&self, other: &Self, is_counted: impl Fn(&PartyWord) -> bool) -> (usize, usize) {
        let is_had = |own: &&PartyWord| {
            other.party.words.iter().any(|word| {
                let [one, two] = [own, word].map(|it| it.spellings[0].trim_end_matches('s'));
                own.spellings.iter().any(|spelling| word.spellings.contains(spelling))
                    || (one == two && own.kind != Kind::Telling)
                    || (one.len().min(two.len()) >= LEAST_LETTERS_FOR_A_SLIP
                        && strsim::levenshtein(one, two) <= 1)
                    || self.shortens(own, word, self.party.words.len() > 1)
                    || other.shortens(word, own, own.kind == Kind::Common)
            })
        };
        let counted = self.party.words.iter().filter(|word| is_counted(word));
        (counted.clone().filter(is_had).count(), counted.count())
    }

    /// Whether it is the other in fewer words.
    fn is_within(&self, other: &Self) -> bool {
        let (telling, all) =
            (self.shared(other, |word| word.kind == Kind::Telling), self.shared(other, |_| true));
        // `New York` is not the `New York Times`.
        let is_lone_government = matches!(&self.party.words[..], [only] if only.kind == Kind::Government);
        let has_initials =
            |initials: &str| other.party.words.iter().any(|word| word.spellings[0] == initials);
        match telling {
            _ if self.party.initials().is_some_and(|initials| has_initials(&initials)) => true,
            _ if is_lone_government && other.party.is_company => false,
            (_, 0) => all.0 > 0 && 3 * all.0 >= 2 * all.1,
            (shared, count) => shared == count || shared >= 2,
        }
    }

    /// A brief's `State` may be a title's `Ohio`. A title's `State` does not show which one it is.
    fn is(&self, title: &Self) -> bool {
        let is_state =
            |word: &PartyWord| word.kind == Kind::Government && !word.spellings.contains(&"us".into());
        let is_that_state = matches!((&self.party.words[..], &title.party.words[..]),
            ([own], [other]) if SOVEREIGNS.contains(&&*own.spellings[0]) && is_state(other));
        is_that_state || self.letters == title.letters || self.is_within(title) || title.is_within(self)
    }
}

impl GivenName {
    /// Nothing, if a party has no words.
    pub fn of_parties(first: &str, second: Option<&str>) -> Option<Self> {
        let side = |text| Some(Side::of(text, &Spoken::all_of(text))).filter(|it| !it.party.words.is_empty());
        let second = match second {
            Some(second) => Some(side(second)?),
            None => None,
        };
        Some(Self { first: side(first)?, second })
    }

    pub fn fits(&self, title: &str) -> bool {
        // As in `Schneider v. State (Town of Irvington)`.
        self.fits_whole(title) || title.split_once(" (").is_some_and(|(before, _)| self.fits_whole(before))
    }

    fn fits_whole(&self, title: &str) -> bool {
        let words = Spoken::all_of(title);
        let is_versus = |word: &Spoken<'_>| crate::citations::VERSUS.contains(&&*word.text);
        let sides = Vec::from_iter(words.split(is_versus).map(|words| Side::of(title, words)));
        match &self.second {
            None => sides.iter().any(|side| self.first.is(side)),
            Some(second) => sides.windows(2).any(|pair| self.first.is(&pair[0]) && second.is(&pair[1])),
        }
    }

    /// Whether parties' names are known to be shortened so, as in `Transp`.
    pub fn is_abbreviation(word: &str) -> bool {
        let party = Party::of(&[&word.to_lowercase()]);
        party.words.iter().flat_map(|it| &it.spellings).any(|spelling| spelling.len() > word.len() + 1)
    }
}
