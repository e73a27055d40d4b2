//! Whose words a draft says that it cites: the court's, unless it speaks of a separate opinion.

use std::sync::LazyLock;

use regex::Regex;
use tidemark_text::Part;

fn pattern(written: &str) -> Regex {
    Regex::new(written).expect("the pattern is valid")
}

/// A parenthesis such as `(Stahl, J., dissenting)`, with no other within it.
static REMARK: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"(?i)^(?:[^()]{0,120}JJ?\.,? |[^()]{0,120}Justice[^()]{0,20}, |opinion |joint |separate )?(?:dissent|concurr)[^()]{0,80}$",
    )
});
/// It says that the opinion is one judge's, and not which kind that is.
static UNNAMED_KIND: LazyLock<Regex> = LazyLock::new(|| {
    pattern(r"(?i)(?:opinion|statement) of [^()]{0,60}J\.|writing separately|separate opinion")
});
/// It says that the words are the court's.
static OWN_KIND: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"(?i)^(?:majority|plurality|per curiam|opinion of the court)"));
/// The first name in a parenthesis. A title's words are none.
static JUDGE: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"^(?:(?i:dissenting|concurring|dissent|concurrence|joint|separate|opinion|statement|of|by|mr\.|chief|justices?|judges?) )*",
        r"(?:\p{L}['’])?(\p{L}{3,})",
    ))
});
/// A sentence speaks of an opinion, and not of `concurrent sentences` or `dissenting shareholders`.
static KIND: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"(?i)(?-u:\b)(dissent|concur)(?:(?:s|r?ed|ers?|rences?)?(?-u:\b)",
        r"|r?ing(?:\s*(?:[^\w\s]|$)|\s+(?:opinion|justice|judge|member|colleague|view|vote|statement|(?:in|from|with|and|on)(?-u:\b))))",
    ))
});
/// The court is who speaks, whatever else the sentence names.
static SPEAKER: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"(?:^|[,;:.] )\s*(?:[Tt]he|This) (?:\p{Lu}\w+ )?(?:Court|court|majority|panel)(?:, [^,]{1,40},)? (?:has |also |then |\w+ly )*",
        r"(?:\w+ed|said|says|wrote|writes|found|went on)(?: that)?(?:[^\w]*$| [^\w])",
    ))
});
/// What follows these in a heading names those who only join.
static JOINING: LazyLock<Regex> = LazyLock::new(|| pattern(r"with whom|joined by|in which"));
static HOLDING: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"(?-u:\b)(?:(?:[Cc]ourt|majority|panel|Circuit|[Ww]e)(?:, [^,]{1,40},)? (?:has |have |also |then |\w+ly )*",
        r"(?:held|holds?|ruled|decided|concluded)|[Cc]ourt['’]s holding|for the (?:[Cc]ourt|majority))(?-u:\b)",
    ))
});

/// Of opinions other than the court's.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Kinds {
    dissent: bool,
    concurrence: bool,
}

impl Kinds {
    const NONE: Self = Self { dissent: false, concurrence: false };
    const EITHER: Self = Self { dissent: true, concurrence: true };

    /// Those that a parenthesis or a sentence speaks of.
    fn named_in(text: &str) -> Self {
        let text = text.replace('\u{ad}', "");
        let has = |kind: &str| KIND.captures_iter(&text).any(|it| it[1].eq_ignore_ascii_case(kind));
        Self { dissent: has("dissent"), concurrence: has("concur") }
    }

    /// Those of the opinion that has this heading, and that part if it is known.
    fn of(part: Option<Part>, heading: &str) -> Self {
        match part {
            Some(part) => Self { dissent: part == Part::Dissent, concurrence: part == Part::Concurrence },
            // An opinion that tells how `Judge Venn dissented` below goes on as the court's.
            None => {
                let heading = heading.to_lowercase();
                let has = |words: [&str; 2]| words.iter().any(|it| heading.contains(it));
                let is_separate = heading.contains("separate opinion");
                Self {
                    dissent: is_separate || has(["dissenting", "dissent by"]),
                    concurrence: is_separate || has(["concurring", "concurrence by"]),
                }
            }
        }
    }

    fn or(self, other: Self) -> Self {
        Self { dissent: self.dissent || other.dissent, concurrence: self.concurrence || other.concurrence }
    }

    fn meet(self, other: Self) -> bool {
        (self.dissent && other.dissent) || (self.concurrence && other.concurrence)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Voice {
    /// The surname in the citation's own parentheses, in lower case.
    judge: Option<String>,
    /// What those say that it is.
    asserted: Kinds,
    /// What it may be, by those that only name a judge, and by the words around it.
    allowed: Kinds,
}

impl Voice {
    /// Of a citation that these `parentheses` follow and these `words` lead to. An `Id.` has an `earlier` one.
    pub(crate) fn of<'a>(
        parentheses: impl Iterator<Item = &'a str>,
        words: &str,
        earlier: Option<&Self>,
    ) -> Self {
        let inherited = earlier.map_or(Kinds::NONE, |it| it.asserted.or(it.allowed));
        let mut voice = Self { allowed: inherited, ..Self::default() }.beside(words);
        if HOLDING.is_match(words) && !Kinds::named_in(words).meet(Kinds::EITHER) {
            voice.allowed = Kinds::NONE;
        }
        let judge = |inside: &str| {
            let has_title = ["J.", "Justice", "JUSTICE", "Judge"].iter().any(|it| inside.contains(it));
            JUDGE.captures(inside).filter(|_| has_title).map(|it| it[1].to_lowercase())
        };
        for inside in parentheses.filter(|it| !it.contains('(')) {
            let inside = &inside.replace("\u{ad}\n", "").replace('\u{ad}', "").replace('\n', " ");
            if REMARK.is_match(inside) && Kinds::named_in(inside) != Kinds::NONE {
                (voice.asserted, voice.judge) = (voice.asserted.or(Kinds::named_in(inside)), judge(inside));
            } else if UNNAMED_KIND.is_match(inside) {
                (voice.allowed, voice.judge) = (Kinds::EITHER, judge(inside));
            } else if OWN_KIND.is_match(inside) {
                voice.allowed = Kinds::NONE;
            }
        }
        voice
    }

    fn beside(self, words: &str) -> Self {
        Self { allowed: self.allowed.or(Kinds::named_in(words)), ..self }
    }

    /// Of a quotation under this citation, with the other words of its sentence.
    pub(crate) fn quoting(self, [before, after]: [&str; 2]) -> Self {
        match [before, after].join(" ") {
            words if HOLDING.is_match(&words) => Self::default(),
            _ if SPEAKER.is_match(before) => Self { allowed: Kinds::NONE, ..self },
            words => self.beside(&words),
        }
    }

    /// Whether it says that it is of a separate opinion.
    pub fn is_separate(&self) -> bool {
        self.asserted != Kinds::NONE
    }

    /// Whether it may be said of the opinion with this heading, which is of that part if that is known.
    pub(crate) fn fits(&self, part: Option<Part>, heading: &str) -> bool {
        let (kinds, heading) = (Kinds::of(part, heading), heading.to_lowercase().replace('\u{ad}', ""));
        let authors = JOINING.split(&heading).next().unwrap_or_default();
        let is_judge = |judge: &String| authors.split(|it: char| !it.is_alphabetic()).any(|it| it == judge);
        let is_own = self.judge.as_ref().is_none_or(is_judge);
        match self.is_separate() {
            true => self.asserted.meet(kinds) && is_own,
            false => kinds == Kinds::NONE || (self.allowed.meet(kinds) && is_own),
        }
    }
}
