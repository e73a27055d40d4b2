//! The generator's events and queries as requests.

use serde::{Deserialize, Serialize};
use tidemark_api::{Fields, Op, SearchFilter, SearchRequest, Session, Syntax, Tokens, Vector};
use tidemark_core::Index;
use tidemark_workload::{
    Block, Corpus, CorpusShape, EventKind, Query, QueryShape, Version, Wording, document_id,
};

pub const CANDIDATES: usize = SearchRequest::DEFAULT_CANDIDATES as usize;

/// An eighth of the limit, since the size of an op is only estimated.
const BATCH_BYTES: u64 = 8 << 20;
const BATCH_OPS: u64 = 5000;

/// The most ops to put in one batch.
pub fn batch_limit(shape: &CorpusShape) -> u64 {
    let words = u64::from(shape.median_words) * 5 / 4;
    let floats = shape.dense_dims as u64 + (words / 6).min(shape.max_tokens.into()) * shape.token_dims as u64;
    (BATCH_BYTES / (words * 8).max(floats * 16 / 3)).clamp(1, BATCH_OPS)
}

pub fn put(corpus: &Corpus, index: Index, version: Version) -> Op {
    let (id, revision) = (document_id(version.document), version.revision);
    match index {
        Index::Keyword => {
            let fields = Fields::from_json(corpus.fields(version).json()).expect("the generator writes JSON");
            Op::put_text(id, revision, corpus.text(version), Some(fields))
        }
        Index::Dense => Op::put_vector(id, revision, corpus.vector(version)),
        Index::Token => {
            Op::put_tokens(id, revision, Tokens::new(corpus.tokens(version), corpus.shape().token_dims))
        }
    }
}

pub fn block_ops(corpus: &Corpus, index: Index, block: Block, burst: bool) -> impl Iterator<Item = Op> {
    block.events(corpus.shape(), burst).map(move |event| match event.kind {
        EventKind::Delete => Op::delete(document_id(event.version.document), event.version.revision),
        _ => put(corpus, index, event.version),
    })
}

pub fn writer_name(index: Index, writer: u64) -> String {
    format!("bench-{index}-{writer}")
}

/// The cheapest search that every partition must answer at `session` or later.
pub fn searchable_probe(session: Session) -> SearchRequest {
    SearchRequest { text: Some("searchable".into()), session: Some(session), ..Default::default() }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// The workload's search: all three stages, ten hits.
    Pipeline,
    /// The rest ask for all the candidates of one stage.
    Keyword,
    Dense,
    DenseFiltered,
    /// Made from a document that has just been written.
    DenseFresh,
}

/// Enough to make a search again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub kind: Kind,
    pub number: u64,
    /// The document that it aims at, if it is not one of the workload's own.
    pub about: Option<Version>,
}

impl Question {
    pub fn new(kind: Kind, number: u64) -> Self {
        Self { kind, number, about: None }
    }

    pub fn query(self, corpus: &Corpus, shape: &QueryShape) -> Query {
        let numbered = |number| match self.about {
            Some(version) => corpus.query_about(shape, number, version),
            None => corpus.query(shape, number),
        };
        // Words that require nothing of the dense stage are left out. The others must be sent.
        let dense = |query: Query| {
            let wording = if query.wording.required.is_empty() { Wording::default() } else { query.wording };
            Query { wording, snippets: false, ..query }
        };
        match self.kind {
            Kind::Pipeline | Kind::Keyword => numbered(self.number),
            Kind::Dense | Kind::DenseFresh => Query { restriction: None, ..dense(numbered(self.number)) },
            Kind::DenseFiltered => {
                let mut queries = (self.number..).map(numbered);
                dense(queries.find(|query| query.restriction.is_some()).expect("a fifth have a filter"))
            }
        }
    }

    pub fn has_vector(self) -> bool {
        self.kind != Kind::Keyword
    }

    pub fn request(self, corpus: &Corpus, shape: &QueryShape) -> (Query, SearchRequest) {
        let query = self.query(corpus, shape);
        let (pipeline, text) = (self.kind == Kind::Pipeline, &query.wording.text);
        let stages = u64::from(!text.is_empty()) + u64::from(self.has_vector());
        let request = SearchRequest {
            text: (!text.is_empty()).then(|| text.clone()),
            syntax: query.wording.is_plain.then_some(Syntax::Plain),
            vector: self.has_vector().then(|| Vector(query.vector.clone())),
            tokens: pipeline.then(|| Tokens::new(query.tokens.clone(), corpus.shape().token_dims)),
            filter: query.restriction.as_ref().map(|restriction| SearchFilter(restriction.filter())),
            limit: (!pipeline).then_some(stages * CANDIDATES as u64),
            candidates: (!pipeline).then_some(CANDIDATES as u64),
            snippets: query.snippets,
            ..Default::default()
        };
        (query, request)
    }
}
