//! The content of each revision of each document.

use std::{io, path::Path};

use rand::Rng;

use crate::{
    CorpusShape, Day, Fields, Version,
    fields::COURTS,
    opinions::Opinions,
    random::{Stream, ZipfTable},
    stand_in::StandIn,
};

/// The generator.
pub struct Corpus {
    shape: CorpusShape,
    pub(crate) courts: ZipfTable,
    pub(crate) source: Source,
}

pub(crate) enum Source {
    StandIn(StandIn),
    Opinions(Opinions),
}

impl Corpus {
    /// The stand-in.
    pub fn new(shape: CorpusShape) -> Self {
        Self::of(shape, Source::StandIn(StandIn::new(shape)))
    }

    /// The real-text workload, from the folder that `benchmarks/opinions.py` makes. Without one, the stand-in.
    pub fn open(shape: CorpusShape, opinions: Option<&Path>) -> io::Result<Self> {
        let Some(folder) = opinions else { return Ok(Self::new(CorpusShape { opinions: None, ..shape })) };
        let opinions = Opinions::open(shape, folder)?;
        Ok(Self::of(CorpusShape { opinions: Some(opinions.length()), ..shape }, Source::Opinions(opinions)))
    }

    fn of(shape: CorpusShape, source: Source) -> Self {
        Self { shape, courts: ZipfTable::new(COURTS, 1.0), source }
    }

    pub fn shape(&self) -> &CorpusShape {
        &self.shape
    }

    pub fn text(&self, version: Version) -> String {
        match &self.source {
            Source::StandIn(source) => source.text(version),
            Source::Opinions(source) => source.text(version),
        }
    }

    pub fn fields(&self, version: Version) -> Fields {
        let random = &mut self.shape.random(Stream::Fields, version);
        let case = match &self.source {
            Source::StandIn(_) => None,
            Source::Opinions(source) => Some(source.case(version)),
        };
        Fields { court: self.courts.draw(random), filed: Day::at_share(random.random()), case }
    }

    /// Of unit length.
    pub fn vector(&self, version: Version) -> Vec<f32> {
        match &self.source {
            Source::StandIn(source) => source.vector(version),
            Source::Opinions(source) => source.vector(version),
        }
    }

    /// Unit vectors for the rarest words, row after row.
    pub fn tokens(&self, version: Version) -> Vec<f32> {
        match &self.source {
            Source::StandIn(source) => source.tokens(version),
            Source::Opinions(source) => source.tokens(version),
        }
    }
}
