//! Finds whatever in a draft looks like a citation, a case's name, a page, a year or a quotation, and was not read as one.
//!
//! It looks at the raw draft, and shares no code with the [parser](crate::draft). So a form that the parser does not know, or
//! takes for something else, is listed and does not pass in silence.

use std::{ops::Range, sync::LazyLock};

use foldhash::HashSet;
use regex::Regex;

use crate::court::is_state;

/// What the parser made of one code point.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cover {
    /// It is no part of the prose, as a line's number or a link's address is not.
    Layout,
    Unread,
    /// Of a name that is tested or listed.
    Name,
    /// Of a case's citation, page or year that is tested.
    Case,
    /// Of a quotation, or of something that is listed or known to be no case.
    Settled,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shape {
    /// A citation, a name or an `Id.`
    Authority,
    /// A page or a year after a citation.
    Number,
    Quotation,
}

/// Of the words beside a lone quotation mark that are listed.
const MOST_QUOTED_POINTS: usize = 1000;

/// `~` stands for a space or a mark of emphasis.
fn pattern(written: &str) -> Regex {
    Regex::new(&written.replace('~', r"[\s*_]")).expect("the pattern is valid")
}

/// A volume, abbreviations, and a page or a blank.
static CITATION: LazyLock<Regex> = LazyLock::new(|| {
    let word =
        r"(?:[A-Z][A-Za-z'’]{0,9}\.|[A-Z][a-z]?[A-Z][A-Za-z]{0,4}|[0-9](?:d|nd|rd|th)|Ct|Ed|App|Supp|So)";
    let name = format!(r"(?:[A-Z][a-z]{{0,12}}~+(?:&~+)?)?{word}(?:~*(?:&~*)?{word}){{0,5}}");
    pattern(&format!(
        r"(?-u:\b)([0-9]{{1,4}})\]?~*({name})(?:~*\([^()]{{1,20}}\))?(?:,?~+at)?[\s*]*([0-9]+|__+|--+|—)"
    ))
});
/// Abbreviations of what reports no cases.
static NO_REPORTER: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"U\.?~*S\.?~*C(?:\.|A|S|$)|C\.?~*F\.?~*R|Stat|Rev\.|Cong|Reg\.|Rec\.|Code|Const|L\.~*[JQ]\.|(?:^|[a-z]\.~*)J\.|R\.~*(?:Civ|Crim|Evid|App|Bankr)",
        r"|Sess\.|C\.~*S\.|O\.~*S\.|Del\.~*C\.$|Doc|Nos?\.|ECF|Dkt|Exh?\.|Tr\.|Pub\.|Art\.|Sec\.|RCW|ILCS|NYCRR|Jur\.|C\.~*J\.~*S|Comp\.|Ann\.|Laws|Acts|Vol\.",
        r"|^(?:App\.|Appx\.|R\.|J\.~*A\.|JA|ROA\.?|S?ER|AA|[CR]T|RR|CR|FR|[AP]\.?M\.?|Id\.|Ibid\.|Pp?\.|St\.|Ave\.)$",
        r"|^(?:Jan|Feb|Mar|Apr|Aug|Sept?|Oct|Nov|Dec)\.$",
    ))
});
/// `2019-Ohio-1234`, `slip op.`, a docket number after a name, and a court with a year in parentheses.
static OTHER_CITATION: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"(?:19|20)[0-9]{2}-[A-Z][A-Za-z]{1,5}-([0-9]+)|[Ss]lip~+(op)|\p{Lu}\p{Ll}+~*,~+(?:Case~+)?(No)\.~*[0-9:]+-[\w-]+",
        r"|\((?:[A-Z0-9][^()]{0,20})?(?:Cir\.|[NSEWMC]\.~?D\.|D\.~?[A-Z]|Ct\.|\.~?App\.|Dept|Ch\.|U\.~?S\.)[^()a-z]?[^()]{0,30}~((?:18|19|20)[0-9]{2})\)",
    ))
});
static NAME: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"(\S+)~+(v\.?|vs\.?|versus|VS\.)~+(?:\p{Lu}|[0-9$]|de |van )\S*|(\p{Lu}\S*)~+(v\.)~*\S+|\p{Ll}\.?,?~+(\p{Lu}{2}\S*)~+(?:\p{Lu}\S*~+){0,6}(V\.)~+\p{Lu}{2}\S*",
        r"|()((?:[Ii]n~+[Rr]e:?|IN~+RE:?|Ex~+[Pp]arte|EX~+PARTE|Matter~+of))~+(?:the~+)?\p{Lu}\S*",
    ))
});
/// These stand before the `v.` of the draft's own caption.
static ROLE: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"(?i)(?:plaintiff|petitioner|appellant|appellee|respondent|defendant|movant|applicant)[s()]*[,.;*_]*$|^[):|]+$",
    )
});
static PROCEEDING: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"(?i)parte~+(?:application|communication|hearing|motion|order|relief)"));
static SHORT_FORM: LazyLock<Regex> = LazyLock::new(|| pattern(r"(?:^|[^\p{L}])([Ii]d\.|[Ii]bid|supra)"));
/// One more page, note or year, and what leads to it.
static FURTHER_NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"^(?:[ ,;&*_¶\u{a0}\-–—]|\r?\n|and|at|to|et seq\.|f?nn?\.|pp?\.|pages?|notes?|slip op\.|\([a-z][a-z ]{0,20}\)|\[\^?[0-9]{1,3}\]|[AB]\b)*",
        r"(?:([0-9]+)|[(\[](?:[A-Z0-9][^()\[\]]{0,40}[ .,]|decided |en banc,? )?(1[6-9][0-9]{2}|2[0-9]{3})(?:[ ,;][^()\[\]]{0,30})?[)\]])",
    ))
});
static MARK: LazyLock<Regex> = LazyLock::new(|| {
    pattern(r#"["“”„‟«»‹›「」＂]|‘‘|’’|``|''|(?:^|[\s(—:])(['‘’`])(?:[\p{L}\[.…$]{2}|[\p{L}.] )"#)
});
static ITEM: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"^[>\s*_]*(?:\(?(?:[0-9]{1,3}|[A-Za-z]|[ivxIVX]+)[.)]|[-•*+])\s"));

/// A name with only a year or a page: `Varghese (2019)`, `Harlow, 905.` or `Harlow at *905`.
static BARE_NAME: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"(?<name>\p{Lu}[\p{L}'’-]+\.?(?:[*_]* [IVX]+)?)[*_]*(?:,?\s+[(\[](?<year>(?:[A-Z][a-z]{0,4}\.\s?){0,4}(?:1[7-9]|20)[0-9]{2}",
        r"|\w+\.? Cir\.|[NSEWMC]\.\s?D\.[A-Za-z. ]{2,8})[)\]]",
        r"|(?<lead>,?\s+\(?(?:(?:at\s+)?(?:pp?\.\s*|pages?\s+|¶+\s*|\*{1,2})|at\s+)|,\s+|\s+)(?<page>[0-9]{1,4})(?:[-–]\*?[0-9]+)?",
        r"(?:,?\s*nn?\.\s*[0-9]+)?(?:[.;)](?:[^0-9]|$)|\s*\(|,\s|\s*$))",
    ))
});
/// What has a year or a number, and is no case.
static NO_CASE: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"^(?:Act|Amendments?|Code|Constitution|Convention|Dictionary|Laws?|Manual|Reports?|Rules?|Statutes|Treaty|Sess|Supp|Ed|Ann|Stat",
        r"|Affidavit|Aff|Answer|Ante|App|Appendix|Appx|Arg|Br|Brief|Cert|Compl|Complaint|Decl|Declaration|Dep|Deposition|Dkt|Doc|Exh?|Exhibit",
        r"|Hearings?|Ibid|Id|Infra|Mem|Memorandum|Mot|Motion|Op|Opinion|Opp|Opp['’]n|Order|Pet|Petition|Petitioners?|Post|Record|Rep|Reply",
        r"|Resp|Respondents?|Response|Supra|Tr|Transcript|See|\p{Lu}{2,4}|Term|States?|United|The",
        r"|(?:Jan|Febr?)(?:uary)?|March|April|May|June|July|August|(?:Sept?|Nov|Dec)(?:ember)?|Oct(?:ober)?)\.?$",
    ))
});
/// A name by which a sentence calls a case: `the Varghese court`, or `In Varghese, the Court held`.
static SPOKEN_NAME: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"(?-u:\b)(?:[Tt]he~+(\p{Lu}\p{L}+)~+(?:[Cc]ourt|majority|panel)~+(?:\w+ly~+|also~+)?",
        r"|[Ii]n~+(\p{Lu}\p{L}+)[*_]*,~+th(?:e|is)~+(?:\p{Lu}\p{L}+~+)?(?:[Cc]ourt|Circuit)~+(?:\w+ly~+|also~+)?)",
        r"(?:held|ruled|said|wrote|explained|concluded|reasoned|decided|recognized|rejected)(?-u:\b)",
    ))
});
/// These tell which court, or under which Chief Justice, and not which case.
const KINDS_OF_COURTS: &str = "Appeals Appellate Bankruptcy Chancery Circuit Claims Commonwealth County Criminal District Family \
    Federal High Immigration Juvenile Municipal Probate Superior Supreme Tax Trial Veterans Burger Rehnquist Roberts Warren";
/// What stands before a citation that is a sentence or a clause of its own.
static CITING: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r#"(?:^|[.;(”"]|(?-u:\b)(?i:see|also|cf\.|accord|e\.g\.,|citing|quoting|compare|contra|generally))[\s*_,]*(?:\p{Lu}\p{L}+ ){0,2}$"#,
    )
});
/// Ends a sentence that introduces somebody's words.
static SAYING: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"(?-u:\b)(?:sa(?:id|ys|ying)|wr(?:ote|ites|iting|itten)|stat(?:e[ds]|ing)|h(?:eld|olds|olding)|explain(?:ed|s|ing)|observ(?:e[ds]|ing)",
        r"|not(?:ed|es|ing)|reason(?:ed|ing)|conclud(?:e[ds]|ing)|declar(?:e[ds]|ing)|ruled|continue[ds]|went on|add(?:ed|s|ing)|puts? it|words",
        r"|warn(?:ed|s)|emphasi[sz]e[ds]|stresse[ds]|caution(?:ed|s)|instruct(?:ed|s)|teaches|announced|remarked|opined|language|passage",
        r"|reads|view|clear|plain|explicit|emphatic|unequivocal)",
        r"(?-u:\b)(?:[^.:;]{0,60}:|[^.:;]{0,20}as follows\.)[*_]*\s",
    ))
});
static COURT: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"(?-u:\b)(?:[Cc]ourts?|Circuit|Justices?|Judge|majority|plurality|dissent|concurrence|panel|opinion|decision)(?-u:\b)",
    )
});

struct Detector<'a> {
    draft: &'a str,
    cover: &'a [Cover],
    /// The byte at which each code point begins.
    starts: Vec<usize>,
    /// The capitalised words of the names that the draft cites.
    parties: HashSet<&'a str>,
    found: Vec<(Range<u32>, Shape)>,
}

/// In code points. `cover` has one entry for each.
pub fn unread(draft: &str, cover: &[Cover]) -> Vec<(Range<u32>, Shape)> {
    let starts = draft.char_indices().map(|(at, _)| at).collect();
    let mut detector = Detector { draft, cover, starts, parties: HashSet::default(), found: Vec::new() };
    let is_party = |word: &&str| {
        word.starts_with(char::is_uppercase)
            && detector.cover_at(word.as_ptr().addr() - draft.as_ptr().addr()) == Cover::Name
            && !NO_CASE.is_match(word)
    };
    detector.parties = draft.split(|it: char| !it.is_alphabetic()).filter(is_party).collect();
    detector.citations();
    detector.names();
    detector.bare_names();
    detector.spoken_names();
    detector.short_forms();
    detector.marks();
    detector.blocks();
    detector.introduced_words();
    detector.found
}

fn lower_case_words(text: &str) -> usize {
    text.split_whitespace().filter(|word| word.starts_with(char::is_lowercase)).count()
}

impl<'a> Detector<'a> {
    fn point(&self, byte: usize) -> usize {
        self.starts.partition_point(|&start| start < byte)
    }

    fn cover_at(&self, byte: usize) -> Cover {
        self.cover[self.point(byte)]
    }

    fn list(&mut self, bytes: Range<usize>, shape: Shape) {
        self.found.push((self.point(bytes.start) as u32..self.point(bytes.end) as u32, shape));
    }

    fn citations(&mut self) {
        let mut from = 0;
        while let Some(found) = CITATION.captures_at(self.draft, from) {
            let [volume, reporter, page] = [1, 2, 3].map(|it| found.get(it).expect("each must match"));
            // One citation's page may be taken for the volume of the next.
            from = page.start();
            let is_section = self.draft[..volume.start()].trim_end().ends_with(['§', '¶', '$'])
                || (volume.end() == reporter.start()
                    && (reporter.len() == 2 || reporter.as_str().starts_with(char::is_numeric)));
            match [volume, reporter, page].map(|it| self.cover_at(it.start())) {
                [_, Cover::Case, _] => self.further_numbers(reporter.end()),
                [Cover::Layout | Cover::Case, ..] | [_, Cover::Settled, _] => {}
                _ if is_section || NO_REPORTER.is_match(reporter.as_str()) => {}
                _ => self.list(volume.start()..page.end(), Shape::Authority),
            }
        }
        for found in OTHER_CITATION.captures_iter(self.draft) {
            let number = found.iter().skip(1).flatten().next().expect("one must match");
            if self.cover_at(number.start()) == Cover::Unread {
                self.list(found.get_match().range(), Shape::Authority);
            }
        }
    }

    /// The pages and years that follow a case's citation.
    fn further_numbers(&mut self, mut at: usize) {
        const MOST: usize = 40;
        for _ in 0..MOST {
            let near = &self.draft[at..self.draft.floor_char_boundary(at + 200)];
            let Some(found) = FURTHER_NUMBER.captures(near) else { return };
            let number = found.get(1).or(found.get(2)).expect("one must match");
            let after = &near[number.end()..];
            let word = after.trim_start().split(|it: char| !it.is_alphabetic()).next().unwrap_or_default();
            // It is the next volume, or counts something, as in `5 Justices`.
            let is_other = found.get(1).is_some()
                && after.starts_with(char::is_whitespace)
                && word.starts_with(char::is_uppercase);
            let lead = &near[..number.start()];
            if lead.matches('\n').count() > 1
                || (is_other && !lead.contains("at") && self.cover_at(at + number.start()) != Cover::Layout)
            {
                return;
            }
            // A page mark stands anywhere, and a starred page where a citation's pages do.
            let is_starred = lead.ends_with('*')
                && (lead.contains([',', '-', '–']) || lead.contains("at"))
                && after.trim_start_matches(['*', ' ']).starts_with(['.', ';', '(', ')', ',', '-', '–']);
            if is_starred || matches!(self.cover_at(at + number.start()), Cover::Unread | Cover::Name) {
                self.list(at + number.start()..at + number.end(), Shape::Number);
            }
            at += found.get_match().end();
        }
    }

    fn names(&mut self) {
        let mut from = 0;
        while let Some(found) = NAME.captures_at(self.draft, from) {
            let mut parts = found.iter().skip(1).flatten();
            let [party, sign] = [(); 2].map(|()| parts.next().expect("each form has both"));
            from = sign.end();
            let is_prose = !sign.as_str().ends_with('.') && party.as_str().starts_with(char::is_lowercase);
            if self.cover_at(sign.start()) == Cover::Unread
                && !is_prose
                && !PROCEEDING.is_match(found.get_match().as_str())
                && !ROLE.is_match(party.as_str())
            {
                self.list(found.get_match().range(), Shape::Authority);
            }
        }
    }

    /// The text that leads up to a byte, as far as a clause may reach.
    fn before(&self, at: usize) -> &'a str {
        &self.draft[self.draft.ceil_char_boundary(at.saturating_sub(200))..at]
    }

    fn bare_names(&mut self) {
        for found in BARE_NAME.captures_iter(self.draft) {
            let name = found.name("name").expect("it must match");
            let number = found.name("year").or(found.name("page")).expect("one must match");
            let lead = found.name("lead").map(|it| it.as_str().trim());
            let word = name.as_str().split([' ', '*', '_', '.']).next().unwrap_or_default();
            let is_party = self.parties.contains(word);
            let is_cited = || CITING.is_match(self.before(name.start()));
            let may_cite = match lead {
                None => {
                    !number.as_str().split('.').next().is_some_and(|it| it.len() > 2 && NO_CASE.is_match(it))
                }
                Some(lead) if lead.contains('¶') => is_party,
                Some(lead) if lead.contains(['*', 'p']) => {
                    lead.len() > 1 && (is_party || is_cited() || lead.contains("at"))
                }
                Some("") => is_party && is_cited(),
                Some(_) => (is_party || is_cited()) && !found.get_match().as_str().trim_end().ends_with(','),
            };
            let is_unread = matches!(self.cover_at(name.start()), Cover::Unread | Cover::Name)
                && !matches!(self.cover_at(number.start()), Cover::Case | Cover::Settled | Cover::Name);
            if may_cite
                && is_unread
                && !NO_CASE.is_match(word)
                && (is_party || !name.as_str().ends_with('.') || ["Co", "Corp", "Inc", "Ltd"].contains(&word))
            {
                self.list(name.start()..number.end(), Shape::Authority);
            }
        }
    }

    /// Those that are of no case which the draft cites or names in full.
    fn spoken_names(&mut self) {
        for name in SPOKEN_NAME.captures_iter(self.draft).filter_map(|it| it.get(1).or(it.get(2))) {
            let word = name.as_str();
            let is_other = self.parties.contains(word)
                || NO_CASE.is_match(word)
                || KINDS_OF_COURTS.split_whitespace().any(|it| it == word)
                || is_state(word.to_lowercase().as_bytes());
            if !is_other && self.cover_at(name.start()) == Cover::Unread {
                self.list(name.range(), Shape::Authority);
            }
        }
    }

    /// What follows `The Court said:`, if it has no marks and is not set off.
    fn introduced_words(&mut self) {
        for lead in SAYING.find_iter(self.draft) {
            let before = self.before(lead.start());
            let starts = before.rmatch_indices(['.', '\n']).map(|it| it.0 + 1);
            let is_start = |&at: &usize| {
                before[..at].ends_with("\n\n")
                    || before[..at].rsplit(' ').next().is_some_and(|it| it.len() > 5 && it.ends_with('.'))
            };
            let start = lead.start() - before.len() + starts.into_iter().find(is_start).unwrap_or(0);
            let sentence = &self.draft[start..lead.end()];
            let is_of_case = COURT.is_match(sentence)
                || sentence.split(|it: char| !it.is_alphabetic()).any(|word| self.parties.contains(word));
            let rest =
                &self.draft[lead.end()..self.draft.floor_char_boundary(lead.end() + MOST_QUOTED_POINTS)];
            let rest = rest.trim_start_matches(|it: char| it.is_whitespace() || ">*_".contains(it));
            let rest = ITEM.find(rest).map_or(rest, |label| &rest[label.end()..]);
            let first = rest.as_ptr().addr() - self.draft.as_ptr().addr();
            let is_unread =
                |&(at, _): &(usize, char)| matches!(self.cover_at(first + at), Cover::Unread | Cover::Layout);
            let line = rest.lines().next().unwrap_or_default();
            let length =
                line.char_indices().take_while(is_unread).last().map_or(0, |(at, it)| at + it.len_utf8());
            let is_below = lead.as_str().ends_with('\n') || self.draft[lead.end()..first].contains('\n');
            if is_of_case
                && self.cover_at(lead.start()) == Cover::Unread
                && (line.starts_with(|it: char| it.is_uppercase() || "[.…".contains(it))
                    || (is_below && length > 0))
                && line[..length].split_whitespace().nth(2).is_some()
                && self.cover_at(first) == Cover::Unread
            {
                self.list(first..first + line[..length].trim_end().len(), Shape::Quotation);
            }
        }
    }

    fn short_forms(&mut self) {
        for word in SHORT_FORM.captures_iter(self.draft).filter_map(|it| it.get(1)) {
            match self.cover_at(word.start()) {
                Cover::Case => self.further_numbers(word.end()),
                Cover::Unread | Cover::Layout if word.as_str() != "supra" => {
                    self.list(word.range(), Shape::Authority)
                }
                _ => {}
            }
        }
    }

    fn marks(&mut self) {
        let mut listed_to = 0;
        for found in MARK.captures_iter(self.draft) {
            let mark = found.get(1).unwrap_or(found.get_match());
            let (before, after) = (&self.draft[..mark.start()], &self.draft[mark.end()..]);
            let is_inches = mark.as_str() == "\""
                && before.ends_with(|it: char| it.is_ascii_digit())
                && after.starts_with(' ');
            if self.cover_at(mark.start()) != Cover::Unread
                || is_inches
                || mark.start() <= listed_to && listed_to > 0
            {
                continue;
            }
            let opens = !before.ends_with(|it: char| !it.is_whitespace() && !"([—:*_".contains(it))
                && !after.starts_with(char::is_whitespace);
            let is_free = |&point: &usize| {
                let rest = &self.draft[self.starts[point]..];
                matches!(self.cover[point], Cover::Unread | Cover::Layout)
                    && !rest.starts_with(['"', '“', '”', '«', '»'])
                    && !rest.starts_with("\n\n")
            };
            let own = self.point(mark.start())..self.point(mark.end());
            let later = (own.end..self.cover.len()).take(MOST_QUOTED_POINTS).take_while(is_free).count();
            let earlier = (0..own.start).rev().take(MOST_QUOTED_POINTS).take_while(is_free).count();
            let points = if opens { own.end..own.end + later } else { own.start - earlier..own.start };
            let byte = |point: usize| self.starts.get(point).copied().unwrap_or(self.draft.len());
            let (start, words) = (byte(points.start), &self.draft[byte(points.start)..byte(points.end)]);
            listed_to = start + words.len();
            let bytes = start + words.len() - words.trim_start().len()..start + words.trim_end().len();
            self.list(if bytes.is_empty() { mark.range() } else { bytes }, Shape::Quotation);
        }
    }

    /// Words whose lines are all marked with `>`, and prose that stands further in than most paragraphs do.
    fn blocks(&mut self) {
        let draft = self.draft;
        let lines = Vec::from_iter(draft.split_inclusive('\n'));
        let is_marked = |line: &str| line.trim_start().starts_with('>');
        let goes_on = |above: &&str, line: &&str| {
            !line.trim().is_empty()
                && !above.trim().is_empty()
                && !above.trim_end().ends_with(':')
                && is_marked(above) == is_marked(line)
        };
        let indent = |lines: &[&str]| {
            let width = |it: char| if it == '\t' { 4 } else { 1 };
            let each = lines
                .iter()
                .map(|line| line.chars().take_while(|it| matches!(it, ' ' | '\t')).map(width).sum());
            each.min().unwrap_or(0_usize)
        };
        let is_prose = |lines: &&[&str]| lines.iter().map(|it| lower_case_words(it)).sum::<usize>() >= 6;
        let mut indents = Vec::from_iter(lines.chunk_by(goes_on).filter(is_prose).map(indent));
        indents.sort_unstable();
        let usual = indents.get(indents.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        for lines in lines.chunk_by(goes_on) {
            let start = lines[0].as_ptr().addr() - draft.as_ptr().addr();
            let own = draft[start..start + lines.iter().map(|it| it.len()).sum::<usize>()].trim_end();
            let label = ITEM.find(own).map(|it| it.end());
            let Some(first) = own[label.unwrap_or(0)..].find(char::is_alphabetic) else { continue };
            let first = start + label.unwrap_or(0) + first;
            let is_set_off =
                is_marked(own) || (is_prose(&lines) && indent(lines) >= usual + 2 && label.is_none());
            if is_set_off && self.cover_at(first) == Cover::Unread {
                self.list(first..start + own.len(), Shape::Quotation);
            }
        }
    }
}
