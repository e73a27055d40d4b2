//! Finds each place where a draft refers to an authority, whether that is a case or not. An `Id.` means the last of any kind.

use std::{ops::Range, sync::LazyLock};

use regex::Regex;
use tidemark_text::{Reference, citations_in};

use super::{
    names::{self, Name},
    prose::Prose,
    sheet::pattern,
    sources::signal_before,
};
use crate::{
    Court,
    pin::{Pin, after_at},
};

/// The grammar of citations reads a query, so it gets this much at a time.
const WINDOW_BYTES: usize = 1500;
/// No citation is longer.
const CITATION_BYTES: usize = 200;
const PARENTHESIS_BYTES: usize = 3000;
/// Before a number, these cite the record, a brief or another paged work.
const PAPERS: &[&str] = &[
    "AA",
    "AR",
    "Add.",
    "Affidavit",
    "Aff.",
    "Ans.",
    "Answer",
    "Ante",
    "App.",
    "Appendix",
    "Appx.",
    "Arg.",
    "Br.",
    "Brief",
    "Cert.",
    "Compl.",
    "Complaint",
    "CT",
    "CR",
    "Decl.",
    "Declaration",
    "Deposition",
    "Dep.",
    "Dkt.",
    "Doc.",
    "ECF",
    "ER",
    "Ex.",
    "Exh.",
    "Exhibit",
    "Hearings",
    "Infra",
    "J.A.",
    "JA",
    "Mem.",
    "Memorandum",
    "Mot.",
    "Motion",
    "Opinion",
    "Opp'n",
    "Opp’n",
    "Opposition",
    "Petition",
    "PSR",
    "RR",
    "Response",
    "SER",
    "SA",
    "Transcript",
    "Op.",
    "Opp.",
    "Order",
    "Pet.",
    "Post",
    "R.",
    "ROA",
    "RT",
    "Record",
    "Rep.",
    "Reply",
    "Resp.",
    "Tr.",
    "ante",
    "infra",
    "op.",
    "post",
];

/// `ROA.123`, `JA123` and `2-ER-45`.
static JOINED_PAPER: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"^(?:[0-9]+-?)?(?:ROA|J\.?A|S?ER|S?A|AA|AR|R|Appx?|Tr|[CR]T|CR|RR)[.-]?[0-9]"));
/// Rules and states' codes may stand between two numbers, as reporters do.
static RULES: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"Fed\.? ?R\.|R\. ?(?:Civ|Crim|Evid|App|Bankr|Ct)\.|Ct\. ?R\.|RCW|ILCS|NYCRR|ORS|MCL|C\. ?S\.|O\. ?S\.|Del\. ?C\. [0-9]",
    )
});
/// What a sentence calls a law by.
static LAW: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"§|(?-u:\b)(?:(?:[Ss]ection|Rule|Article|Title) [0-9IVX]|(?:Act|Amendment|Clause|Constitution|statute|regulation|rule) (?:\w+ly |also )?(?:provide|state|say|read|define|require|prohibit|forbid|bar|guarantee|protect)s)",
    )
});
/// What stands between two citations of one decision.
static PARALLEL: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(?:[\])]?(,)|(;)|,? ?[\[(]) ?$"));
/// An opinion's division, as Georgia cites it.
static DIVISION: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(?: ?\((?:[0-9]{1,2}|[a-z]|[IVX]+)\))+"));
/// A date with its court, and no other words.
static DATE: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"^[ \n]?[(\[](?:[^a-z()\[\] ][^()\[\] ]* |en banc,? |of ){0,8}(?:[^()\[\] ]*\.)?(1[5-9][0-9]{2}|2[0-9]{3})[)\]]",
    )
});
/// A court with no date, as in `(9th Cir.), cert. denied`.
static LONE_COURT: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"^(?:(?:[0-9]+[a-z]{1,2} )?(?:[A-Z][a-z]{0,4}\. ?){1,5}|CA[0-9]+)$"));
/// The note that has the full citation, in `supra note 3`.
static OWN_NOTE: LazyLock<Regex> = LazyLock::new(|| pattern(r"^,? (?:note |n\. ?)[0-9]+"));

#[derive(Clone, Debug, PartialEq)]
pub enum Form {
    /// `384 U.S. 436`
    Full(String),
    /// The `384 U.S.` of `384 U.S. at 444`.
    Short(String),
    Supra,
    Id,
    /// A case's name, with a docket number or a blank page.
    Unreported,
    /// A statute, a book or the record.
    Other,
}

pub struct Mention {
    /// From its name to its date.
    pub bytes: Range<usize>,
    /// Its volume, reporter and first page, or its `Id.` or `supra`.
    pub core: Range<usize>,
    pub form: Form,
    /// It is surely no case.
    pub is_recognised: bool,
    /// It is a statute or a rule, which has no pages. So is what an `Id. § 5` means.
    pub has_section: bool,
    pub name: Option<Name>,
    /// These two have their bytes too.
    pub pin: Option<(Pin, Range<usize>)>,
    pub year: Option<(i16, Range<usize>)>,
    /// It has a page that could not be read, as `at 12a` and `at *4` are.
    pub has_odd_pin: bool,
    /// Only signs part it from the citation before, so it is of the same case.
    pub is_parallel: bool,
    /// Where the parentheses after it end.
    pub tail_end: usize,
}

impl Mention {
    fn new(bytes: Range<usize>, form: Form) -> Self {
        Self {
            tail_end: bytes.end,
            core: bytes.clone(),
            bytes,
            is_recognised: form == Form::Other,
            form,
            has_section: false,
            name: None,
            pin: None,
            year: None,
            has_odd_pin: false,
            is_parallel: false,
        }
    }

    /// Something with a page or a date, which may be a case.
    fn unknown(bytes: Range<usize>) -> Self {
        Self { is_recognised: false, ..Self::new(bytes, Form::Other) }
    }

    pub fn is_reported(&self) -> bool {
        matches!(self.form, Form::Full(_) | Form::Short(_))
    }

    /// Whether its reporter has only the Supreme Court's cases.
    pub fn is_supreme(&self) -> bool {
        let (Form::Full(written) | Form::Short(written)) = &self.form else { return false };
        let letters = written.replace(|it: char| !it.is_alphabetic(), "");
        ["US", "SCt", "LEd", "LEdd"].contains(&&*letters)
    }

    /// The court that it gives, and the bytes of that, unless its reporter shows that this is the court.
    pub fn court(&self, text: &str) -> Option<(Court, Range<usize>)> {
        let dated = || {
            let year = self.year.as_ref()?.1.start;
            let floor = text.ceil_char_boundary(year.saturating_sub(CITATION_BYTES));
            let start = floor + text[floor..year].rfind(['(', '['])? + 1;
            Some((Court::read(&text[start..year])?, start..text[..year].trim_end().len()))
        };
        let alone = || {
            let inside = self.parentheses(text).find(|it| LONE_COURT.is_match(it) && !it.ends_with("J."))?;
            Some((Court::read(inside)?, self.bytes.clone()))
        };
        dated().or_else(alone).filter(|it| !(it.0.is_supreme() && self.is_supreme()))
    }

    /// What each of the parentheses after it has.
    pub fn parentheses<'t>(&self, text: &'t str) -> impl Iterator<Item = &'t str> {
        let ends = std::iter::successors(Some(self.bytes.end), |&end| parenthesis_end(text, end));
        ends.clone().zip(ends.skip(1)).take(8).map(|(start, end)| &text[start..end - 1].trim_start()[1..])
    }

    /// The page that it points to, which for the record is the first number in or after it.
    pub fn page(&self, text: &str) -> Option<u32> {
        static PAGE: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(?:[0-9]+[ -])?[^0-9¶§]*([0-9]+)"));
        let near = &text[self.core.start..text.floor_char_boundary(self.core.end + 40)];
        match &self.pin {
            None if self.form == Form::Other => PAGE.captures(near)?[1].parse().ok(),
            pin => Some(pin.as_ref()?.0.first_page()),
        }
    }
}

/// The places of the citations that the grammar knows.
fn citation_places(text: &str) -> Vec<Range<usize>> {
    let (mut places, mut start) = (Vec::new(), 0);
    while start < text.len() {
        let end = text.floor_char_boundary(start + WINDOW_BYTES);
        let sure = if end == text.len() { end } else { text.floor_char_boundary(end - CITATION_BYTES) };
        let mut next = text[sure..end].find([' ', '\n']).map_or(end, |space| sure + space);
        for citation in citations_in(&text[start..end]) {
            let at = citation.as_ptr().addr() - text.as_ptr().addr();
            if at < next {
                places.push(at..at + citation.len());
                next = next.max(at + citation.len());
            }
        }
        start = next;
    }
    places
}

/// Nothing for a docket number, or a law that a sentence only speaks of.
fn of_citation(text: &str, place: Range<usize>) -> Option<Mention> {
    let citation = &text[place.clone()];
    // The last number of `Rule 4(a)(2)` is no page.
    let is_section = text[..place.start].trim_end().ends_with('§')
        || citation.trim_end_matches(char::is_alphanumeric).ends_with(['(', '[']);
    // The grammar takes the `(2)` of `271 Ga. 339 (2)` for a subsection.
    let opened = citation.match_indices(['(', '[']).map(|(at, _)| citation[..at].trim_end());
    let mut ends = opened
        .filter(|it| it.ends_with(|last: char| last.is_ascii_digit()))
        .take(1)
        .chain((!is_section).then_some(citation));
    if let Some(own) = ends.find(|it| Reference::is_of_a_case(it))
        && !text[..place.start].trim_end().ends_with('§')
        && !RULES.is_match(own)
        && !own.split(' ').nth(1).is_some_and(|it| ["AA", "CT", "ER", "JA", "RR", "RT", "SER"].contains(&it))
    {
        return Some(Mention::new(place.start..place.start + own.len(), Form::Full(own.replace('\n', " "))));
    }
    // That of `30 Stat. 494` is no word.
    let is_word =
        |&at: &usize| !citation[..at].ends_with(char::is_alphabetic) && after_at(&citation[at..]).is_some();
    if let Some(at) = citation.rfind("at").filter(is_word) {
        let volume = citation[..at].trim_end_matches([',', ' ', '\n']);
        if Reference::is_of_a_case(&format!("{volume} 1")) {
            let form = Form::Short(volume.replace('\n', " "));
            return Some(Mention::new(place.start..place.start + volume.len(), form));
        }
    }
    let before = text[..place.start].trim_end_matches([' ', '§']);
    let after = text[place.end..].trim_start_matches([')', ' ']);
    let is_spoken_of = after.starts_with(char::is_lowercase)
        || (before.ends_with(char::is_lowercase) && !before.ends_with("ee") && !before.ends_with("also"));
    let has_section =
        citation.contains('§') || text[..place.start].trim_end().ends_with('§') || RULES.is_match(citation);
    (!is_spoken_of && !citation.starts_with("No"))
        .then(|| Mention { has_section, ..Mention::new(place, Form::Other) })
}

/// What the word at `at` refers to, if it is `Id.`, `supra` or a sign of another work.
fn of_word(text: &str, at: usize, word: &str) -> Option<Mention> {
    let bare = word.trim_end_matches([',', ';', ':', ')', ']']);
    let after = &text[at + bare.len()..];
    let form = match bare {
        "Id." | "id." | "Ibid." | "ibid." | "Ibid" | "ibid" | "Ib." | "ib." | "Idem" => Form::Id,
        "Id" | "id" if after_at(after).is_some() => Form::Id,
        "supra" | "supra." => return Some(Mention::new(at..at + "supra".len(), Form::Supra)),
        "Restatement" if after.starts_with(" (") || after.starts_with(" of ") => Form::Other,
        _ if PAPERS.contains(&bare) && leads_to_a_number(after) => {
            let start = with_author(text, at);
            return Some(Mention {
                is_recognised: is_cited_apart(&text[..at]) && !may_be_opinion(&text[start..at], bare),
                ..Mention::unknown(start..at + bare.len())
            });
        }
        _ if JOINED_PAPER.is_match(bare) => Form::Other,
        _ if is_author_and_page(&text[..at], word, after) => {
            return Some(Mention::unknown(at..at + bare.len()));
        }
        // As in `Venn at 342`. It counts only if a name leads to it.
        "at" if after.trim_start().starts_with(|it: char| it.is_ascii_digit()) => {
            return Some(Mention::new(at..at, Form::Supra));
        }
        _ if bare.starts_with('¶') => Form::Other,
        // The date of a book, as in `(2d ed. 1988)`.
        _ if word.split_once(')').is_some_and(|it| is_year(it.0)) => {
            return Some(Mention {
                is_recognised: text[..at].ends_with(" ed. "),
                ..Mention::unknown(at..at + 4)
            });
        }
        _ => return None,
    };
    Some(Mention::new(at..at + bare.len(), form))
}

/// Whether a paper's name after this text stands as a citation. That of `the Order of 1990` or `slip op. at 4` does not.
fn is_cited_apart(before: &str) -> bool {
    let is_of_name = |word: &&str| {
        (word.starts_with(char::is_uppercase) && !["See", "Slip"].contains(word))
            || ["", "to", "for", "of"].contains(word)
    };
    let mut words = before.rsplit(' ').take(8);
    words.find(|word| !is_of_name(word)).is_none_or(|word| {
        let signals = [
            "See",
            "see",
            "also",
            "accord",
            "citing",
            "quoting",
            "generally",
            "compare",
            "with",
            "(see",
            "(citing",
            "(quoting",
        ];
        word.contains(|it: char| !it.is_alphabetic()) || signals.contains(&word)
    })
}

/// As `Venn Op. 4` and `ante, at 4` may be, unlike the opinion below.
fn may_be_opinion(author: &str, paper: &str) -> bool {
    let is_below =
        author.is_empty() || ["Court ", "Judgment ", "Memorandum "].iter().any(|it| author.ends_with(it));
    match paper {
        "Op." | "op." | "Opinion" => !is_below,
        _ => ["ante", "post", "infra"].contains(&&*paper.to_lowercase()),
    }
}

/// Where the name of the paper at `at` begins, as that of `Smith Decl.` or `Pl.'s Reply` does.
fn with_author(text: &str, at: usize) -> usize {
    static AUTHOR: LazyLock<Regex> =
        LazyLock::new(|| pattern(r"(?:\p{Lu}[\p{L}.]*['’]s? |(?:Pls?|Defs?|Am)\. |\p{Lu}\p{L}+ ){1,2}$"));
    let author = AUTHOR.find_at(&text[..at], text.ceil_char_boundary(at.saturating_sub(40)));
    author.map_or(at, |it| it.start() + if it.as_str().starts_with("See ") { "See ".len() } else { 0 })
}

/// As in `See Overstreet 170;`.
fn is_author_and_page(before: &str, word: &str, after: &str) -> bool {
    let page = after.strip_prefix(' ').unwrap_or_default();
    let rest = page.trim_start_matches(|it: char| it.is_ascii_digit() || "-–".contains(it));
    word.starts_with(char::is_uppercase)
        && word.chars().all(char::is_alphabetic)
        && rest.len() < page.len()
        && rest.starts_with(['.', ';'])
        && [". ", "\" ", "” ", "; ", "See ", "see "].iter().any(|it| before.ends_with(it))
}

fn is_year(word: &str) -> bool {
    matches!(word.parse(), Ok(1500..2200))
}

/// As ` for Petitioner 12` and ` at 4` do.
fn leads_to_a_number(text: &str) -> bool {
    let near = &text[..text.floor_char_boundary(80)];
    let mut words = near.split([' ', ',']).filter(|word| !word.is_empty());
    let is_passed = |word: &str| {
        ["at", "for", "of", "to", "in", "as", "et", "al.", "p.", "pp.", "¶", "¶¶"].contains(&word)
            || word.starts_with(char::is_uppercase)
    };
    words.find(|word| !is_passed(word)).is_some_and(|word| word.starts_with(|it: char| it.is_ascii_digit()))
}

/// The end of the parenthesis that follows `at`, if one does.
fn parenthesis_end(text: &str, at: usize) -> Option<usize> {
    let rest = text[at..].trim_start_matches(' ');
    let (inside, [opening, closing]) =
        rest.strip_prefix('(').map(|it| (it, *b"()")).or(rest.strip_prefix('[').map(|it| (it, *b"[]")))?;
    let mut depth = 1;
    let close = inside.bytes().take(PARENTHESIS_BYTES).position(|byte| {
        depth += i32::from(byte == opening) - i32::from(byte == closing);
        depth == 0
    })?;
    Some(text.len() - inside.len() + close + 1)
}

impl Mention {
    /// Takes in what the pattern finds next, short of `limit`.
    fn pass(&mut self, text: &str, limit: usize, regex: &Regex) {
        self.bytes.end += regex.find(&text[self.bytes.end..limit]).map_or(0, |it| it.end());
    }

    fn read_pin(&mut self, text: &str, limit: usize, read: fn(&str) -> Option<(Pin, usize)>) {
        let rest = &text[self.bytes.end..limit];
        match read(rest) {
            Some((pin, length)) => {
                let start =
                    self.bytes.end + rest.find(|it: char| it.is_ascii_digit()).expect("a pin has a page");
                self.bytes.end += length;
                self.pin = Some((pin, start..self.bytes.end));
            }
            None => self.has_odd_pin |= after_at(rest).is_some(),
        }
    }

    /// Takes in the date at `from`, and notes where the parentheses after that end.
    fn read_date(&mut self, text: &str, from: usize, limit: usize) {
        if let Some(date) = text.get(from..limit).and_then(|it| DATE.captures(it)) {
            self.set_year(text, date.get(1).map(|it| from + it.start()..from + it.end()));
            self.bytes.end = from + date.get_match().end();
        }
        let ends = std::iter::successors(Some(self.bytes.end.max(from)), |&end| parenthesis_end(text, end));
        self.tail_end = ends.take(8).last().unwrap_or(from);
    }

    fn set_year(&mut self, text: &str, bytes: Option<Range<usize>>) {
        self.year = self.year.take().or_else(|| Some((text[bytes.clone()?].parse().ok()?, bytes?)));
    }

    /// Takes in the pin and the date that follow, short of the next citation at `limit`.
    fn read_on(&mut self, text: &str, limit: usize) {
        if self.form == Form::Id
            && text[self.bytes.end..limit].trim_start_matches([',', ' ']).starts_with('§')
        {
            self.has_section = true;
            return;
        }
        if self.form == Form::Supra {
            self.pass(text, limit, &OWN_NOTE);
            self.core.end = self.bytes.end;
        }
        self.read_pin(text, limit, if self.form == Form::Id { Pin::read_unled } else { Pin::read });
        self.pass(text, limit, &DIVISION);
        self.read_date(text, self.bytes.end, limit);
        // As in `712 U.S. 340 (2011), at 347`.
        if self.pin.is_none() && self.year.is_some() && after_at(&text[self.bytes.end..limit]).is_some() {
            self.read_pin(text, limit, Pin::read);
            self.read_date(text, self.bytes.end, self.bytes.end);
        }
    }

    /// Whether it is another report of the decision that `last` cites.
    fn is_parallel_to(&self, last: &Self, text: &str) -> bool {
        let letters = |it: &Self| text[it.core.clone()].replace(|it: char| !it.is_alphabetic(), "");
        let Some(gap) = PARALLEL.captures(&text[last.bytes.end..self.bytes.start]) else { return false };
        let is_plain = gap.get(2).is_none() && last.year.as_ref().is_none_or(|it| it.1.end < last.core.start);
        let is_other_report = matches!(
            (&last.form, &self.form),
            (Form::Full(_), Form::Full(_)) | (Form::Short(_), Form::Short(_))
        ) && letters(self) != letters(last);
        self.is_reported() && last.form != Form::Other && (is_plain || is_other_report)
    }

    /// Whether its name and page make up a citation of their own, unlike those of `He came to Boston at 5.`
    fn stands_alone(&self, prose: &Prose, earlier: &[Self]) -> bool {
        let words = |it: &Self| it.name.as_ref().map(|name| &prose.text[name.bytes.clone()]);
        let is_known = || {
            earlier
                .iter()
                .rev()
                .take(64)
                .filter_map(words)
                .any(|name| words(self).is_some_and(|own| name.contains(own)))
        };
        let (lead, _) = signal_before(&prose.text, self.bytes.start);
        let before = prose.text[..lead].trim_end();
        self.name.is_some()
            && self.pin.is_some()
            && (lead < self.bytes.start
                || is_known()
                || prose.begins_sentence(lead)
                || before.ends_with([';', '(', '.', '"', '”']))
            && !prose.text[self.bytes.end..]
                .trim_start_matches(' ')
                .starts_with(|it: char| it.is_alphanumeric() || it == ':')
    }
}

/// All that a word or the grammar shows, in order, before names and pins are read.
fn cores(text: &str) -> Vec<Mention> {
    let mut all = Vec::from_iter(citation_places(text).into_iter().filter_map(|it| of_citation(text, it)));
    for word in text.split([' ', '\n', '(', '[', '—', '\u{97}', '"', '”']) {
        all.extend(of_word(text, word.as_ptr().addr() - text.as_ptr().addr(), word));
    }
    all.sort_by_key(|mention| (mention.bytes.start, !mention.is_reported()));
    // The page of `Answer at 4` or `Id. at 4` goes with the word before it.
    let is_its_page = |next: &Mention, kept: &Mention| {
        let gap = &text[kept.bytes.end..next.bytes.start];
        next.bytes.is_empty()
            && (!gap.contains(char::is_alphabetic) && (gap.len() < 3 || !gap.contains(['.', ';']))
                || (kept.form == Form::Other
                    && gap.len() < 80
                    && !gap.starts_with(['.', ';'])
                    && !gap.contains([';', ')'])
                    && !gap.contains("See")))
    };
    // So does the date of `80 Harv. L. Rev. 1, 20 (1966)`.
    let is_its_date = |next: &Mention, kept: &Mention| {
        let gap = text[kept.bytes.end..next.bytes.start].rsplit_once('(');
        kept.form == Form::Other
            && is_year(&text[next.bytes.clone()])
            && gap.is_some_and(|(pages, lead)| {
                lead.len() < 30 && !pages.contains(char::is_uppercase) && pages.len() < 20
            })
    };
    all.dedup_by(|next, kept| {
        next.bytes.start < kept.bytes.end || is_its_page(next, kept) || is_its_date(next, kept)
    });
    all
}

/// The mentions, the places that speak of a law, and the names that no reporter's citation follows. Each is in order.
pub fn all_in(prose: &Prose) -> (Vec<Mention>, Vec<usize>, Vec<Name>) {
    let text = &prose.text;
    let cores = cores(text);
    let mut limits = vec![text.len(); cores.len()];
    for place in (1..cores.len()).rev() {
        let is_firm = cores[place].form != Form::Other && !cores[place].bytes.is_empty();
        limits[place - 1] = if is_firm { cores[place].bytes.start } else { limits[place] };
    }
    let mut all = Vec::<Mention>::new();
    for (mut mention, limit) in cores.into_iter().zip(limits) {
        let start = mention.bytes.start;
        if all.last().is_some_and(|last| start < last.bytes.end) {
            continue;
        }
        let limit = if mention.form == Form::Other { mention.bytes.end } else { limit };
        let is_bare_page = mention.bytes.is_empty();
        mention.read_on(text, limit);
        let is_joined = |last: &Mention| matches!(text[last.bytes.end..start].trim(), "," | "[" | ", [");
        // In `Miranda, supra, 384 U.S. at 444` the two are one.
        if mention.is_reported() {
            all.pop_if(|last| last.form == Form::Supra && last.pin.is_none() && is_joined(last));
        }
        if let Some(last) = all.last().filter(|last| mention.is_parallel_to(last, text)) {
            mention.is_parallel = true;
            // It stands in the other's brackets, as in `712 U.S. 340 (161 SCt 905) (2011)`.
            if start < last.tail_end && text[mention.bytes.end..].starts_with([')', ']']) {
                mention.read_date(text, mention.bytes.end + 1, limit);
            }
            mention.tail_end = mention.tail_end.max(last.tail_end);
        } else if mention.is_reported() || mention.form == Form::Supra {
            // A name may have what looked like another work, as `Local 28, R. 5 v. Smith` does.
            let firm = all.iter().rev().take(4).find(|last| last.form != Form::Other);
            mention.name = names::before(prose, firm.map_or(0, |last| last.bytes.end), start);
            mention.bytes.start = mention.name.as_ref().map_or(start, |name| name.bytes.start);
            if is_bare_page && !mention.stands_alone(prose, &all) {
                continue;
            }
            if mention.name.is_some() {
                mention.set_year(text, names::name_end(&text[..start]).1);
                while all.pop_if(|last| last.bytes.end > mention.bytes.start).is_some() {}
            }
        }
        all.push(mention);
    }
    let (all, names) = with_loose_names(prose, all);
    (all, LAW.find_iter(text).map(|it| it.start()).collect(), names)
}

/// A docket number, a blank page or the like, up to its date.
static UNREPORTED: LazyLock<Regex> = LazyLock::new(|| {
    pattern(r"^, (?:(?:[A-Z][\w.]* ){0,3}Nos?\.|[0-9_—-]|slip op)(?:[^()\n;]{0,80}\([^()]*[0-9]{4}\))?")
});

/// Adds the cases that are cited in no reporter.
fn with_loose_names(prose: &Prose, mentions: Vec<Mention>) -> (Vec<Mention>, Vec<Name>) {
    let text = &prose.text;
    let (mut all, mut loose) = (Vec::<Mention>::new(), Vec::new());
    let firm_starts =
        Vec::from_iter(mentions.iter().filter(|it| it.form != Form::Other).map(|it| it.bytes.start));
    for mention in mentions.into_iter().map(Some).chain([None]) {
        let end = mention.as_ref().map_or(text.len(), |next| next.bytes.start);
        let firm_start =
            firm_starts.get(firm_starts.partition_point(|&at| at < end)).copied().unwrap_or(text.len());
        for name in names::within(prose, all.last().map_or(0, |last| last.bytes.end)..end) {
            if all.last().is_none_or(|last| last.bytes.end <= name.bytes.start)
                && let Some(rest) = UNREPORTED.find(&text[name.bytes.end..firm_start.max(name.bytes.end)])
            {
                let tail_end = name.bytes.end + rest.end();
                all.push(Mention { tail_end, ..Mention::new(name.bytes.clone(), Form::Unreported) });
            }
            loose.push(name);
        }
        all.extend(mention);
    }
    (all, loose)
}
