//! A case's name as a brief gives it, and whether a title bears it out.
//!
//! A search takes [any title that may be meant](super::Naming::may_be). A brief must have the name right. So here the
//! parties keep their order and their spelling, and a party that tells nothing does not stand for every other.
//! A name may leave out words of the title. One that has a word which the title lacks is at best in doubt.

use super::{Kind, Party, PartyWord, Spoken};

/// These may stand for a state.
const SOVEREIGNS: &[&str] = &["commonwealth", "people", "state", "territory"];

/// Texts add and drop these, but the `City of Erie` is not `Erie County`.
const PLACES: &[&[&str]] = &[&["city"], &["county", "cty", "cnty"], &["town"], &["village"], &["state"]];

/// A party may be called by its office alone.
const OFFICES: &[&str] = &["superintendent", "trustee", "warden"];

/// Before another word of a name, these tell no party: `John Wiley & Sons` is not `John`.
const FIRST_NAMES: &str = "albert alexander alfred alice andrew ann anna anne anthony arthur barbara benjamin betty carl charles \
    daniel david donald dorothy edward eli elizabeth frank fred frederick george harold harry helen henry howard jack jacob james \
    jane jean joe john johns jose joseph juan linda louis margaret maria mark martin mary michael patricia paul peter philip ralph \
    raymond richard robert ruth samuel sarah stephen susan thomas walter william";
/// After one of these, a title names a further party.
const PARTY_LEADS: &[&str] =
    &["and", "rel", "dba", "aka", "alias", "in", "ex", "matter", "re", "parte", "estate", "use"];

/// In a shorter word, another letter surely makes another name: `Roe` and `Doe`.
const LEAST_LETTERS_FOR_A_SLIP: usize = 5;
/// Two letters are part of too many names.
const LEAST_LETTERS_OF_A_SHORT_NAME: usize = 3;

/// How well a title bears out a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fit {
    No,
    /// A party is like the title's, and may be another: `Southern Pacific` for `Northern Pacific`.
    Doubtful,
    Yes,
}

#[derive(Clone, Debug, PartialEq)]
pub struct GivenName {
    first: Side,
    /// A short name has one party, as do `In re` and the like.
    second: Option<Side>,
    is_matter: bool,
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
    /// Which of [`PLACES`] it has.
    places: Vec<usize>,
    /// All of them, with links and endings.
    written: Vec<String>,
    /// Each party that it names. What follows a comma is an office or a place.
    members: Vec<Member>,
}

/// One of the parties of a side.
#[derive(Clone, Debug, PartialEq)]
struct Member {
    /// The words that it goes by: a person's surname, a company's first name, or another body's first or last.
    heads: Vec<PartyWord>,
    /// Those of a person's name before the surname.
    forenames: Vec<PartyWord>,
}

fn is_first_name(word: &PartyWord) -> bool {
    FIRST_NAMES.split_whitespace().any(|it| it == word.spellings[0])
}

impl Member {
    fn of(words: &[Spoken<'_>], is_company: bool) -> Self {
        let mut own = Party::of(&Vec::from_iter(words.iter().map(|word| &*word.text))).words;
        own.pop_if(|word| ["ii", "iii", "iv"].contains(&&*word.spellings[0]));
        let is_initial = |word: &PartyWord| word.spellings[0].len() <= 2;
        let is_person = !is_company
            && !words.iter().skip(1).any(|word| ["of", "for", "to", "the"].contains(&&*word.text))
            && own.iter().all(|word| word.kind == Kind::Telling || is_initial(word))
            && own.last().is_some_and(|word| !is_initial(word));
        if is_person {
            return Self { heads: Vec::from_iter(own.pop()), forenames: own };
        }
        own.retain(|word| word.kind == Kind::Telling && !is_initial(word));
        let first = own.iter().find(|word| !is_first_name(word)).or(own.first());
        Self {
            heads: first.into_iter().chain(own.last().filter(|_| !is_company)).cloned().collect(),
            forenames: Vec::new(),
        }
    }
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
        let is_lead = |word: &Spoken<'_>| PARTY_LEADS.contains(&&*word.text);
        let goes_on = |one: &Spoken<'_>, next: &Spoken<'_>| {
            next.text != "no"
                && text.get(one.place.end..next.place.start).is_none_or(|gap| !gap.contains([',', '&', '(']))
        };
        let members = words.split(is_lead).filter_map(|words| words.chunk_by(goes_on).next());
        Self {
            members: members.map(|words| Member::of(words, party.is_company)).collect(),
            abbreviated: words.iter().filter(is_abbreviated).map(|word| word.text.clone()).collect(),
            shortened_names: words
                .iter()
                .filter(is_abbreviated)
                .filter(may_be_name)
                .map(|word| word.text.clone())
                .collect(),
            letters: party.words.iter().flat_map(|word| word.spellings[0].split(' ')).collect(),
            party,
            written: words.iter().map(|word| word.text.clone()).collect(),
            places: (0..PLACES.len())
                .filter(|&it| words.iter().any(|own| PLACES[it].contains(&&*own.text)))
                .collect(),
        }
    }

    /// The dot that ends a title's party may be a full stop, so `MARTIN v. COLE.` bears out no `Coleman`.
    fn end_with_stop(&mut self) {
        let before_docket = self.written.iter().take_while(|it| !["no", "nos"].contains(&it.as_str()));
        let last =
            before_docket.last().filter(|it| it.len() >= LEAST_LETTERS_OF_A_SHORT_NAME && !it.contains(' '));
        self.abbreviated.retain(|it| Some(it) != last);
        self.shortened_names.retain(|it| Some(it) != last);
    }

    fn shortens(&self, own: &PartyWord, other: &PartyWord, takes_initials: bool) -> bool {
        let written = &own.spellings[0];
        // An initial bears out no telling word, though a party may have nothing else: `B. & O. R. Co.`
        let may_be_short = match other.kind {
            _ if written.len() == 1 => takes_initials,
            // `St.` has a known meaning, which is not `Stewart`.
            Kind::Telling => own.kind == Kind::Telling && self.shortened_names.contains(written),
            Kind::Government => own.kind == Kind::Telling && self.abbreviated.contains(written),
            _ => self.abbreviated.contains(written),
        };
        may_be_short && own.kind != Kind::Government && is_shortened(written, &other.spellings[0])
    }

    /// The `R.` of `John R. Miller` is no `Railroad`, unlike that of `Erie R. Co.`
    fn may_be_initial(&self, at: usize) -> bool {
        let words = &self.party.words;
        words[at].spellings[0].len() == 1
            && words[at + 1..].iter().any(|it| it.kind == Kind::Telling)
            && !(self.party.is_company && words[at + 1..].iter().any(|it| it.kind == Kind::Common))
    }

    /// Whether one of these words is the other side's too, in some spelling.
    fn is_had(&self, own: &PartyWord, other: &Self) -> bool {
        other.party.words.iter().enumerate().any(|(at, word)| {
            let [one, two] = [own, word].map(|it| it.spellings[0].trim_end_matches('s'));
            if other.may_be_initial(at) && own.spellings[0].len() > 1 {
                return false;
            }
            own.spellings.iter().any(|spelling| word.spellings.contains(spelling))
                || (one == two && own.kind != Kind::Telling)
                || self.shortens(own, word, self.party.words.len() > 1)
                || other.shortens(word, own, own.kind == Kind::Common && !other.party.has(Kind::Telling))
        })
    }

    /// As `NRA` is of `National Rifle Association`.
    fn is_initials_of(&self, other: &Self) -> bool {
        other.party.initials().is_some_and(|initials| initials == self.letters)
    }

    fn is_lone(&self, kind: Kind) -> bool {
        matches!(&self.party.words[..], [only] if only.kind == kind)
    }

    /// Whether a word of each differs from the other's as a slip or a plural does.
    fn has_slip(&self, other: &Self) -> bool {
        let mut pairs =
            self.party.words.iter().flat_map(|own| other.party.words.iter().map(move |it| [own, it]));
        pairs.any(|pair| {
            let [one, two] = pair.map(|it| &it.spellings[0]);
            one.len().min(two.len()) >= LEAST_LETTERS_FOR_A_SLIP && strsim::damerau_levenshtein(one, two) == 1
        })
    }

    /// Whether it makes a place of a name, as `Venn County` does of `Venn`. `City of Erie` and `State of Ohio` do not.
    fn adds_a_place(&self, title: &Self) -> bool {
        let is_in_title = |word: &str| {
            title.written.iter().any(|it| it == word)
                || title.places.iter().any(|&it| PLACES[it].contains(&word))
        };
        let adds = |(at, word): (usize, &String)| {
            let is_sovereign = SOVEREIGNS.contains(&&**word);
            let is_lead = self.written.get(at + 1).is_some_and(|next| next == "of")
                && (!is_sovereign || self.party.has(Kind::Government));
            (is_sovereign || PLACES.iter().any(|it| it.contains(&&**word))) && !is_lead && !is_in_title(word)
        };
        !SOVEREIGNS.contains(&&*self.letters) && self.written.iter().enumerate().any(adds)
    }

    /// Whether it has only lesser words of the title, as `John` does of `John Smith`, and `Tube` of `Youngstown Sheet & Tube Co.`
    ///
    /// Several words tell a body, and so does any one in a name that `is_short`, such as `Overton Park` or `Hopkins`.
    fn is_lesser(&self, title: &Self, is_short: bool) -> bool {
        let words = Vec::from_iter(self.party.words.iter().filter(|word| word.spellings[0].len() > 1));
        let is_forename = |own: &PartyWord| {
            let mut all = title.members.iter().flat_map(|it| &it.forenames);
            is_first_name(own) || all.any(|it| it.spellings[0] == own.spellings[0])
        };
        let is_telling = |own: &PartyWord| !is_forename(own) && !PARTY_LEADS.contains(&&*own.spellings[0]);
        let tells_a_body = (is_short || words.len() > 1) && words.iter().any(|it| is_telling(it));
        title.members.first().is_some_and(|it| !it.heads.is_empty())
            && !tells_a_body
            && self.letters != title.letters
            && words.iter().all(|own| self.is_had(own, title))
            && !(OFFICES.contains(&&*self.letters) || self.is_lone(Kind::Government))
            && !title.members.iter().flat_map(|it| &it.heads).any(|head| title.is_had(head, self))
    }

    /// As `MCFL` may be of `Massachusetts Citizens for Life`, and `UJO` of `United Jewish Organizations of Williamsburgh`.
    fn may_be_initials_of(&self, title: &Self) -> bool {
        let initials = String::from_iter(title.written.iter().filter_map(|it| it.chars().next()));
        self.party.words.len() == 1
            && self.letters.len() >= LEAST_LETTERS_OF_A_SHORT_NAME
            && is_shortened(&self.letters, &initials)
    }

    /// A brief's `State` may be a title's `Ohio`. A title's `State` does not show which one it is.
    fn fit(&self, title: &Self, is_short: bool) -> Fit {
        let is_sovereign = |side: &Self| SOVEREIGNS.contains(&&*side.letters);
        let is_state = |side: &Self| {
            side.is_lone(Kind::Government) && !side.party.words[0].spellings.contains(&"us".into())
        };
        let (had, added): (Vec<&PartyWord>, Vec<_>) =
            self.party.words.iter().partition(|own| self.is_had(own, title));
        // A person's initials add nothing, unless the title has others.
        let is_initial = |word: &&PartyWord| {
            word.spellings[0].len() == 1 && word.spellings[0].starts_with(char::is_alphabetic)
        };
        let adds_initials = added.iter().all(is_initial)
            && had.iter().any(|word| word.kind == Kind::Telling)
            && title.party.words.iter().all(|word| title.is_had(word, self));
        let is_the_same = self.letters == title.letters
            || (is_sovereign(self) && is_state(title))
            || self.is_initials_of(title)
            || added.is_empty()
            || (OFFICES.contains(&&*self.letters) && title.written.contains(&self.letters))
            || adds_initials;
        let is_other_place = !self.places.is_empty()
            && !title.places.is_empty()
            && !self.places.iter().any(|it| title.places.contains(it));
        let is_made_a_company = self.party.is_company && !title.party.is_company;
        let adds_a_title = self.written.iter().any(|it| {
            (OFFICES.contains(&&**it) || it == "limited")
                && !title.written.contains(it)
                && !title.party.is_company
        });
        match is_the_same {
            // `New York` is not the `New York Times`, though it is `New York ex rel. Cohn`.
            true if self.is_lone(Kind::Government)
                && title.party.words.len() > 1
                && !title.written.iter().any(|it| it == "rel") =>
            {
                if title.party.is_company {
                    Fit::No
                } else {
                    Fit::Doubtful
                }
            }
            // `Bank` does not tell which.
            true if self.is_lone(Kind::Common)
                && (title.party.has(Kind::Telling) || title.party.words.len() > 2) =>
            {
                Fit::Doubtful
            }
            true if is_other_place || is_made_a_company || adds_a_title || self.adds_a_place(title) => {
                Fit::Doubtful
            }
            true if self.is_lesser(title, is_short) => Fit::Doubtful,
            true => Fit::Yes,
            // Titles shorten a party to a word such as `Commission`.
            false if title.is_lone(Kind::Common) => Fit::Doubtful,
            // Many names have the same initials.
            false if title.is_initials_of(self) || (is_short && self.may_be_initials_of(title)) => {
                Fit::Doubtful
            }
            false if !had.iter().all(is_initial) || self.has_slip(title) => Fit::Doubtful,
            false if (is_sovereign(title) && is_state(self)) || title.letters == "same" => Fit::Doubtful,
            false => Fit::No,
        }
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
        Some(Self { first: side(first)?, second, is_matter: false })
    }

    /// Of what follows `In re`, `Ex parte` or the like.
    pub fn of_matter(party: &str) -> Option<Self> {
        Some(Self { is_matter: true, ..Self::of_parties(party, None)? })
    }

    /// With its parties on each other's sides, as they may be on appeal.
    pub fn reversed(&self) -> Option<Self> {
        Some(Self { first: self.second.clone()?, second: Some(self.first.clone()), is_matter: false })
    }

    pub fn fit(&self, title: &str) -> Fit {
        // As in `Schneider v. State (Town of Irvington)`.
        let before_remark = title.split_once(" (").map_or(Fit::No, |(before, _)| self.fit_of_whole(before));
        self.fit_of_whole(title).max(before_remark)
    }

    fn fit_of_whole(&self, title: &str) -> Fit {
        let words = Spoken::all_of(title);
        let is_versus = |word: &Spoken<'_>| crate::citations::VERSUS.contains(&&*word.text);
        let mut sides = Vec::from_iter(words.split(is_versus).map(|words| Side::of(title, words)));
        sides.iter_mut().for_each(Side::end_with_stop);
        // In a title of several cases, nothing shows where one's second party ends and the next one's first begins.
        sides.iter_mut().skip(1).rev().skip(1).for_each(|side| side.members.clear());
        let best = match &self.second {
            None => sides.iter().map(|side| self.first.fit(side, !self.is_matter)).max(),
            Some(second) => sides
                .windows(2)
                .map(|pair| self.first.fit(&pair[0], false).min(second.fit(&pair[1], false)))
                .max(),
        };
        let most = if self.is_matter && sides.len() > 1 { Fit::Doubtful } else { Fit::Yes };
        best.unwrap_or(Fit::No).min(most)
    }

    /// Whether parties' names are known to be shortened so, as in `Transp`.
    pub fn is_abbreviation(word: &str) -> bool {
        let party = Party::of(&[&word.to_lowercase()]);
        party.words.iter().flat_map(|it| &it.spellings).any(|spelling| spelling.len() > word.len() + 1)
    }
}
