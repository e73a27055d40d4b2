//! Chooses the filings that a citation means, among those that a look-up lists.

use tidemark_text::{Fit, GivenName, Query, Syntax, citations_in};

use crate::{Citation, Target, draft::split_citation};

/// No opinion has more pages.
const MOST_PAGES: u32 = 400;
/// Of the filings that are read for one citation. A case has one for each opinion at most.
pub const MOST_FILINGS: usize = 16;

/// A filing that a look-up lists.
pub struct Listed<'a> {
    pub titles: &'a [String],
    pub citations: &'a [String],
}

/// What the filings that are looked up together have in common.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shelf {
    Citation(String),
    Volume(String),
}

/// The filings of a shelf, each with the citation that puts it there.
pub struct Shelved<'a>(Vec<(Listed<'a>, Option<String>)>);

#[derive(Debug, PartialEq)]
pub enum Resolved {
    /// Places on the shelf. Several filings can be one case, and hundreds of orders can share a page.
    Named(Vec<usize>),
    /// The draft gives it no name to test.
    Unnamed(Vec<usize>),
    /// The name may be another case's, unless a filing's caption bears it out.
    Doubtful(Vec<usize>),
    /// No name vouches for it, so it is the case only if its text has the page.
    IfPaged(usize),
    Misnamed(usize),
    Unknown,
}

impl Target {
    pub fn shelf(&self) -> Option<Shelf> {
        match self {
            Self::Cited(citation) => Some(Shelf::Citation(citation.clone())),
            Self::Page { volume, .. } => Some(Shelf::Volume(volume.clone())),
            Self::Unknown => None,
        }
    }
}

impl Shelf {
    /// Finds those among the values of a field for citations.
    pub fn query(&self) -> Option<Query> {
        match self {
            Self::Citation(citation) => Query::of_citations(&[citation]),
            Self::Volume(volume) => Query::parse(&format!("\"{volume}\""), Syntax::Legal).ok(),
        }
    }

    pub fn with<'a>(&self, filings: impl Iterator<Item = Listed<'a>>) -> Shelved<'a> {
        let query = self.query();
        let own = |filing: &Listed<'a>| match self {
            Self::Citation(citation) => Some(citation.clone()),
            Self::Volume(volume) => {
                let is_in_volume = |citation: &&str| {
                    let number = |text: &str| text.split(' ').next().map(String::from);
                    number(citation) == number(volume)
                        && query.as_ref().is_some_and(|it| it.matches(citation))
                };
                filing
                    .citations
                    .iter()
                    .flat_map(|value| citations_in(value))
                    .find(is_in_volume)
                    .map(String::from)
            }
        };
        Shelved(filings.map(|filing| (own(&filing), filing)).map(|(own, filing)| (filing, own)).collect())
    }
}

impl Citation {
    /// How well one of these titles bears out its names. A filing with no title can't.
    pub fn fit(&self, titles: &[String]) -> Fit {
        let of = |name: &GivenName| titles.iter().map(|it| name.fit(it)).max().unwrap_or(Fit::No);
        let hinted = || self.hints.iter().map(of).fold(Fit::Doubtful, Fit::max);
        self.names.iter().map(of).min().unwrap_or_else(hinted)
    }
}

impl Shelved<'_> {
    /// The citation that the filing at `place` is listed for.
    pub fn citation(&self, place: usize) -> &str {
        self.0[place].1.as_deref().unwrap_or_default()
    }

    pub fn resolve(&self, citation: &Citation) -> Resolved {
        let mut places = Vec::from_iter(0..self.0.len());
        if let Target::Page { page, .. } = citation.target {
            let distance = |&place: &usize| page.checked_sub(split_citation(self.citation(place))?.1);
            let least = places.iter().filter_map(distance).min().filter(|&pages| pages <= MOST_PAGES);
            places.retain(|place| least.is_some() && distance(place) == least);
        }
        let Some(&first) = places.first() else { return Resolved::Unknown };
        if citation.names.is_empty() && citation.hints.is_empty() {
            places.truncate(MOST_FILINGS);
            let is_by_page = matches!(citation.target, Target::Page { .. });
            return if is_by_page { Resolved::IfPaged(first) } else { Resolved::Unnamed(places) };
        }
        let fits = Vec::from_iter(places.iter().map(|&place| citation.fit(self.0[place].0.titles)));
        let best = fits.iter().copied().max().unwrap_or(Fit::No);
        let named = places.into_iter().zip(fits).filter(|it| it.1 == best).map(|it| it.0).take(MOST_FILINGS);
        match best {
            Fit::Yes => Resolved::Named(named.collect()),
            Fit::Doubtful => Resolved::Doubtful(named.collect()),
            Fit::No => Resolved::Misnamed(first),
        }
    }
}
