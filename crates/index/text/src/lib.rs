//! Words, the query language and snippets.
//!
//! Everything here works on text alone. The keyword index answers the same questions from its postings, by
//! giving [`Condition::holds`] its own [`Places`].

mod citations;
mod footers;
mod inflection;
mod matching;
mod name;
mod phrase;
mod query;
mod reach;
mod scan;
mod snippet;
mod spans;
mod statistics;
mod words;
mod written;

pub use footers::running_footers;
pub use matching::Places;
pub use name::{CaseName, Fit, GivenName, Likeness, NameWord, Naming, Sameness};
pub use phrase::MAX_PHRASE_STEP;
pub use query::{
    Ampersand, Authorities, Citing, Condition, Connector, Demand, FieldName, FieldQuery, Fielded, Manner,
    Meaning, Pattern, Problem, Query, QueryError, Reach, Reference, Slot, Syntax, Term, TermId, Tester,
    citations_in, unclear_ampersand,
};
pub use snippet::{Layout, Part, Passage, Snippet, Snippets, snippet};
pub use statistics::Statistics;
pub use words::{List, Mark, Marks, Unit, Word, Words, for_each_word, query_words, words};
