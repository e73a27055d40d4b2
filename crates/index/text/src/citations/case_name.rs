//! Finds case names, and where they begin and end.
//!
//! A party is a run of capitalised words. So the name in `privacy NOT Brown v. Board of Education busing` ends before
//! `busing`. In lower case nothing shows where a party ends, so there it must be one word or a state.

use std::ops::Range;

use super::{
    Compound, Kind, Piece, Role,
    items::{LEADS, parenthesis_length},
    locator::{LARGE_DIVISIONS, is_year},
    names,
    pieces::Doubt,
    provision,
};

pub(crate) const VERSUS: &[&str] = &["v", "vs", "versus"];
/// Words that introduce a name and are no part of it, though they may have a capital.
const SIGNALS: &[&str] = &[
    "accord",
    "after",
    "also",
    "applying",
    "before",
    "but",
    "cf",
    "citing",
    "compare",
    "contra",
    "did",
    "discussing",
    "distinguishing",
    "does",
    "eg",
    "following",
    "generally",
    "how",
    "however",
    "in",
    "is",
    "like",
    "overruling",
    "quoting",
    "see",
    "since",
    "the",
    "under",
    "unlike",
    "was",
    "what",
    "when",
    "why",
];
/// Words in lower case that are part of a party's name, between two of its capitalised words.
const PARTICLES: &[&str] = &[
    "al", "d", "de", "del", "der", "du", "et", "ex", "for", "la", "of", "rel", "the", "ux", "van", "von", "y",
];
/// Between two capitalised words, these may be part of a name or may end it.
const PREPOSITIONS: &[&str] = &["against", "as", "at", "in", "on", "to"];
/// The endings of a party's name, which may follow a comma.
pub(super) const SUFFIXES: &[&str] = &[
    "al", "co", "corp", "etc", "inc", "jr", "llc", "llp", "lp", "ltd", "na", "pa", "pc", "plc", "sa", "sr",
    "ux",
];
/// A party that ends in one of these or in a suffix is a body, whose name may have commas and an `&`.
pub(super) const BODIES: &[&str] = &[
    "administration",
    "assn",
    "association",
    "bank",
    "board",
    "bros",
    "comm",
    "commission",
    "company",
    "corporation",
    "railroad",
    "railway",
    "rr",
    "ry",
    "service",
    "services",
    "servs",
    "son",
    "sons",
    "union",
];
/// A party with one of these has an office or a role after its name, as `Cain, Warden` does, and so may have commas too.
const OFFICES: &[&str] = &[
    "administrator",
    "appellant",
    "appellants",
    "attorney",
    "commissioner",
    "director",
    "executor",
    "governor",
    "mayor",
    "petitioner",
    "petitioners",
    "secretary",
    "sheriff",
    "superintendent",
    "trustee",
    "warden",
];
/// Words that have a capital in legal subjects, such as `Commerce Clause`, and that few parties have.
const SUBJECTS: &[&str] = &[
    "act",
    "amendment",
    "amendments",
    "clause",
    "concurrence",
    "dissent",
    "doctrine",
    "rule",
    "test",
    "warning",
    "warnings",
];
/// These end a party's name unless a particle follows. So another name begins in `Acme Inc. Antitrust` or `Justice Black`.
const LAST_WORDS: &[&str] = &["corp", "court", "inc", "justice", "llc"];
/// After these, a `V` is a Roman numeral.
const NUMBERED: &[&str] = &["appendix", "class", "count", "exhibit", "phase", "rule", "schedule", "section"];

/// Some pieces, and how sure their ends are.
struct Stretch {
    pieces: Range<usize>,
    doubt: Doubt,
}

struct Reader<'a, 'q> {
    pieces: &'a [Piece<'q>],
    /// The end of the last name that was found.
    floor: usize,
}

/// Each name, and the signal before it. A name that has its citation after it only leads to that citation.
pub(super) fn find(pieces: &[Piece<'_>]) -> Vec<Compound> {
    let mut reader = Reader { pieces, floor: 0 };
    let mut found = Vec::new();
    for at in 0..pieces.len() {
        if at < reader.floor {
            continue;
        }
        let (name, is_cited) = if let Some(name) =
            reader.of_two_parties(at).or_else(|| reader.of_one_party(at))
        {
            // California's style has the year first: `People v. Arden (1990) 50 Cal.3d 1`.
            let end = name.pieces.end + parenthesis_length(&pieces[name.pieces.end..]).unwrap_or(0);
            match reader.has_citation_at(end) {
                true => (Stretch { pieces: name.pieces.start..end, ..name }, true),
                false if reader.has_subject(&name.pieces) => (Stretch { doubt: Doubt::Ends, ..name }, false),
                false => (name, false),
            }
        } else if let Some(name) = reader.short_name(at) {
            (name, !pieces[at].is_loose())
        } else {
            continue;
        };
        let Range { start, end } = name.pieces;
        let is_signal = |&at: &usize| pieces[at].is(SIGNALS) && pieces[at + 1].follows_only(".,");
        if let Some(signal) = (reader.floor..start).rev().take_while(is_signal).last() {
            found.push(Compound::of(&pieces[signal..start], Role::Lead, Doubt::None));
        }
        let role = if is_cited { Role::Lead } else { Role::Citation(Kind::CaseName) };
        found.push(Compound::of(&pieces[start..end], role, name.doubt));
        reader.floor = end;
    }
    found
}

fn is_conjunction(piece: &Piece<'_>) -> bool {
    piece.role == Role::Ampersand || piece.is(&["and"])
}

impl Reader<'_, '_> {
    fn is_versus(&self, at: usize) -> bool {
        let piece = &self.pieces[at];
        let is_numeral = || {
            let before = &self.pieces[at - 1];
            piece.word == "v"
                && (before.is(LARGE_DIVISIONS) || before.is(NUMBERED))
                && !(piece.text == "v" && piece.is_dotted())
        };
        // A name may lack its space, as `Roe v.Wade` does.
        let is_written = piece.is(VERSUS)
            || (piece.is_loose() && VERSUS.contains(&piece.word) && piece.text.contains('.'));
        at > 0 && is_written && !is_numeral()
    }

    /// Whether the citation of a case begins at `at`, perhaps after `No.` or the like.
    fn has_citation_at(&self, at: usize) -> bool {
        let mut rest = self.pieces[at..].iter().take_while(|piece| piece.follows_only(".,"));
        let first = rest.find(|piece| !piece.is(LEADS));
        first.is_some_and(|piece| matches!(piece.role, Role::Citation(Kind::Report | Kind::Docket)))
    }

    /// Whether the name seems to have run into other capitalised words, as in `Miranda v. Arizona Fifth Amendment`.
    /// As one phrase, those would be in no filing.
    fn has_subject(&self, name: &Range<usize>) -> bool {
        let pieces = &self.pieces[name.clone()];
        let has_lower_case = |piece: &Piece<'_>| piece.text.contains(char::is_lowercase);
        // Shorter initials, such as `USA`, often end a company's name.
        let is_acronym =
            |piece: &Piece<'_>| piece.text.len() > 3 && piece.text.bytes().all(|it| it.is_ascii_uppercase());
        let is_seam = |pair: &[Piece<'_>]| {
            let [one, next] = pair else { return false };
            let goes_on =
                next.has_capital() && next.follows_only(".") && !next.is(SUFFIXES) && !next.is(PARTICLES);
            let has_subject = pair.iter().any(|piece| piece.is(SUBJECTS)) || provision::is_division(pair);
            !pair.iter().any(|piece| piece.is(VERSUS)) && (has_subject || (one.is(LAST_WORDS) && goes_on))
        };
        let ends_in_acronym = matches!(pieces, [.., before, last]
            if is_acronym(last) && last.follows_only("") && before.has_capital() && has_lower_case(before));
        let has_prefix = ["post-", "pre-"].iter().any(|prefix| pieces[0].text.starts_with(prefix));
        has_prefix || ends_in_acronym || pieces.windows(2).any(is_seam)
    }

    /// `Roe v. Wade`, whose `v.` is at `versus`.
    fn of_two_parties(&self, versus: usize) -> Option<Stretch> {
        let sign = &self.pieces[versus];
        if !self.is_versus(versus) {
            return None;
        }
        // An operator would take only part of `"Roe" v. Wade` or `(Terry OR Mapp) v. Ohio`.
        let is_apart = |at: usize, parenthesis| {
            self.pieces.get(at).is_some_and(|piece| piece.is_quoted() || piece.role == parenthesis)
        };
        if matches!(sign.text, "v" | "vs")
            && sign.is_dotted()
            && (is_apart(versus - 1, Role::Close) || is_apart(versus + 1, Role::Open))
        {
            return Some(Stretch { pieces: versus..versus + 1, doubt: Doubt::Conjunction });
        }
        if !sign.follows_only(".,-'’") {
            return None;
        }
        let first = self.party_before(versus);
        let second = match sign.is(VERSUS) {
            true => self.party_from(versus + 1),
            false => Some(
                self.party_from(versus).unwrap_or(Stretch { pieces: versus..versus + 1, doubt: Doubt::None }),
            ),
        };
        // Prose compares things with `versus`, and a capital `V` is mostly a numeral or an initial.
        if (sign.word == "versus" || sign.text == "V") && (first.is_none() || second.is_none()) {
            return None;
        }
        let first = first.or_else(|| self.lower_case_party((self.floor..versus).rev()))?;
        let second = second.or_else(|| self.lower_case_party(versus + 1..self.pieces.len()))?;
        Some(Stretch { pieces: first.pieces.start..second.pieces.end, doubt: first.doubt.max(second.doubt) })
    }

    /// `In re Gault`, `Ex parte Young` or `Matter of Acosta`, which begins at `start`.
    fn of_one_party(&self, start: usize) -> Option<Stretch> {
        let [first, second, ..] = &self.pieces[start..] else { return None };
        let is_in_re = first.is(&["in"]) && second.is(&["re"]);
        let is_ex_parte = first.is(&["ex"]) && second.is(&["parte"]);
        if !(is_in_re || is_ex_parte || (first.is(&["matter"]) && second.is(&["of"]))) {
            return None;
        }
        let party = self.party_from(start + 2).or_else(|| {
            // `ex parte contact with jurors` and `matter of law` are prose.
            let party = self.lower_case_party(start + 2..self.pieces.len())?;
            (is_in_re || (is_ex_parte && party.doubt == Doubt::None)).then_some(party)
        })?;
        Some(Stretch { pieces: start..party.pieces.end, ..party })
    }

    /// The name before the comma of `Roe, 410 U.S. at 153`, `Roe, supra` or `Clean Air Act, 42 U.S.C. § 7401`.
    fn short_name(&self, end: usize) -> Option<Stretch> {
        let next = self.pieces.get(end).filter(|next| next.gap.contains(',') && next.follows_only(".,"))?;
        let before = &self.pieces[self.floor..end];
        let words_end = match (next.role, before) {
            (Role::Citation(Kind::Report), _) => end,
            (Role::Citation(Kind::Law), [.., act]) if act.is(&["act"]) => end,
            (Role::Citation(Kind::Law), [.., act, of, year])
                if act.is(&["act"]) && of.is(&["of"]) && is_year(year.word) =>
            {
                end - 2
            }
            _ if next.is(&["supra"]) => end,
            _ => return None,
        };
        let name = self.party_before(words_end).filter(|_| self.pieces[words_end - 1].has_capital())?;
        Some(Stretch { pieces: name.pieces.start..end, ..name })
    }

    /// Whether the piece is surely a word of a party's name, if the piece beside it is.
    fn is_name_word(&self, at: usize) -> bool {
        let piece = &self.pieces[at];
        // A name may have a number, as `Local 28` and `School Dist. No. 1` do.
        let is_number = (piece.is_loose() && piece.starts_with_digit() && !is_year(piece.word))
            || (piece.role == Role::Citation(Kind::Docket) && piece.word == "no");
        piece.has_capital() || piece.is(SUFFIXES) || (is_number && !piece.gap.contains(','))
    }

    /// Whether the piece may stand inside a party's name.
    fn may_be_in_party(&self, at: usize) -> bool {
        let piece = &self.pieces[at];
        self.is_name_word(at) || piece.is(PARTICLES) || piece.is(PREPOSITIONS) || is_conjunction(piece)
    }

    /// Whether nothing parts the piece from the one before but what a name may have.
    fn is_joined(&self, at: usize) -> bool {
        self.pieces[at].follows_only(".,-'’$")
    }

    fn ends_as_a_body(&self, party: &Range<usize>) -> bool {
        let last = self.pieces[party.end - 1].word;
        SUFFIXES.contains(&last) || BODIES.contains(&last)
    }

    /// The places inside a run of capitalised words where a party's name may as well end, each with what it leaves in doubt.
    fn breaks(&self, run: &Range<usize>) -> Vec<(usize, Doubt)> {
        let is_body = self.ends_as_a_body(run);
        let has_office = self.pieces[run.start + 1..run.end].iter().any(|piece| piece.is(OFFICES));
        let doubt = |at: usize| {
            let piece = &self.pieces[at];
            if is_conjunction(piece) {
                let [before, after] = [at - 1, at + 1].map(|at| self.pieces.get(at).unwrap_or(piece));
                // `Johnson & Johnson` and `Atchison, T. & S. F.` are plainly one name each.
                let is_one = before.word == after.word || (before.is_dotted() && after.is_dotted());
                (before.is(SUFFIXES) || !(is_body || is_one)).then_some(Doubt::Conjunction)
            } else if piece.is(PREPOSITIONS) && !piece.has_capital() {
                Some(Doubt::Ends)
            } else {
                let is_ending = piece.is(SUFFIXES)
                    || piece.is(&["et"])
                    || names::is_state(piece.word)
                    || piece.is_dotted();
                (piece.gap.contains(',') && !is_body && !has_office && !is_ending).then_some(Doubt::Ends)
            }
        };
        (run.start + 1..run.end).filter_map(|at| Some((at, doubt(at)?))).collect()
    }

    /// The capitalised party that ends at `end`.
    fn party_before(&self, end: usize) -> Option<Stretch> {
        let is_signal = |at: usize| {
            let piece = &self.pieces[at];
            at + 1 < end && piece.is(SIGNALS) && piece.has_capital()
        };
        let belongs = |&at: &usize| self.may_be_in_party(at) && self.is_joined(at + 1) && !is_signal(at);
        let first_word = |from: usize| (from..end).find(|&at| self.is_name_word(at));
        let start = first_word((self.floor..end).rev().take_while(belongs).last()?)?;
        if !self.is_name_word(end - 1) || !self.pieces[start..end].iter().any(Piece::has_capital) {
            return None;
        }
        Some(match self.breaks(&(start..end)).pop() {
            Some((at, doubt)) => Stretch { pieces: first_word(at)?..end, doubt },
            // In `Credit Suisse (USA) LLC v. Billing`, the name begins before the parenthesis.
            None if start > 0
                && self.pieces[start - 1].role == Role::Close
                && self.pieces[start].is(SUFFIXES) =>
            {
                Stretch { pieces: start..end, doubt: Doubt::Ends }
            }
            None => Stretch { pieces: start..end, doubt: Doubt::None },
        })
    }

    /// The capitalised party that begins at `start`.
    fn party_from(&self, start: usize) -> Option<Stretch> {
        let belongs = |&at: &usize| {
            let begins_another = at > start
                && (self.is_versus(at)
                    || (self.pieces[at].gap.contains(',') && self.has_citation_at(at))
                    || self.begins_one_party(at));
            self.may_be_in_party(at) && self.is_joined(at) && !begins_another
        };
        let run_end = start + (start..self.pieces.len()).take_while(belongs).count();
        let words_end = |end: usize| (start..end).rfind(|&at| self.is_name_word(at)).map(|last| last + 1);
        let party = start..words_end(run_end)?;
        if !self.is_name_word(start) && !self.pieces[start].is(PARTICLES) {
            return None;
        }
        if run_end < self.pieces.len() && self.is_versus(run_end) {
            // The run has the next case's first party too, as in `Roe v. Wade & Doe v. Bolton`.
            let conjunctions = Vec::from_iter(party.clone().filter(|&at| is_conjunction(&self.pieces[at])));
            return Some(match conjunctions[..] {
                [only] => Stretch { pieces: start..words_end(only)?, doubt: Doubt::None },
                _ => Stretch { pieces: start..start + 1, doubt: Doubt::Ends },
            });
        }
        if self.has_citation_at(party.end) {
            return Some(Stretch { pieces: party, doubt: Doubt::None });
        }
        if let Some(&(at, doubt)) = self.breaks(&party).first() {
            return Some(Stretch { pieces: start..words_end(at)?, doubt });
        }
        // `Brown v. Board of education` may go on in lower case.
        let goes_on = party.end < run_end && self.pieces[party.end].is(&["of"]);
        Some(Stretch { pieces: party, doubt: if goes_on { Doubt::Ends } else { Doubt::None } })
    }

    /// The party in lower case that takes the first of these places, and perhaps more of them.
    fn lower_case_party(&self, places: impl Iterator<Item = usize>) -> Option<Stretch> {
        let mut run: Vec<usize> = Vec::new();
        for at in places {
            let piece = &self.pieces[at];
            let is_joined = run.last().is_none_or(|&last| self.pieces[last.max(at)].follows_only(".'’"));
            if !piece.is_loose()
                || piece.is(&["and", "or", "not", "but"])
                || is_year(piece.word)
                || !is_joined
            {
                break;
            }
            run.push(at);
        }
        let pieces = *run.iter().min()?..run.iter().max()? + 1;
        let words = Vec::from_iter(self.pieces[pieces.clone()].iter().map(|piece| piece.word));
        let is_clear =
            words.len() == 1 || names::is_state(&words.join(" ")) || self.has_citation_at(pieces.end);
        Some(Stretch { pieces, doubt: if is_clear { Doubt::None } else { Doubt::Ends } })
    }

    fn begins_one_party(&self, at: usize) -> bool {
        matches!(&self.pieces[at..], [first, second, ..]
            if matches!([first.word, second.word], ["in", "re"] | ["ex", "parte"] | ["matter", "of"]))
    }
}
