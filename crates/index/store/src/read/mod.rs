//! The requests other than a search's stages: statistics, counts, fetches, listings and exports.

mod budget;
mod cases;
mod changes;
mod collapse;
mod count;
mod documents;
mod doubts;
mod export;
mod listing;
mod long_texts;
mod missing;
mod passages;
mod prepare;
mod rows;
mod sample;
mod titles;
mod upkeep;

pub use budget::Budget;
pub use long_texts::LongTexts;
