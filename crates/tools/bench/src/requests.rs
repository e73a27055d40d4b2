//! The generator's events and queries as requests.

use serde::{Deserialize, Serialize};
use tidemark_api::{Fields, Op, SearchFilter, SearchRequest, Session, Tokens, Vector};
use tidemark_core::{Index, Revision};
use tidemark_workload::{
    Block, Corpus, CorpusShape, EventKind, Form, Query, QueryShape, Version, document_id,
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
    DenseFresh {
        document: u64,
        revision: Revision,
    },
}

/// Enough to make a search again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub kind: Kind,
    pub number: u64,
}

impl Question {
    pub fn query(self, corpus: &Corpus, shape: &QueryShape) -> Query {
        let dense = |query| Query { form: Form::AnyWord, snippets: false, ..query };
        let unfiltered = |query| Query { restriction: None, ..dense(query) };
        match self.kind {
            Kind::Pipeline | Kind::Keyword => corpus.query(shape, self.number),
            Kind::Dense => unfiltered(corpus.query(shape, self.number)),
            Kind::DenseFiltered => {
                let mut queries = (self.number..).map(|number| corpus.query(shape, number));
                dense(queries.find(|query| query.restriction.is_some()).expect("a fifth have a filter"))
            }
            Kind::DenseFresh { document, revision } => {
                unfiltered(corpus.query_about(shape, self.number, Version { document, revision }))
            }
        }
    }

    pub fn has_text(self) -> bool {
        matches!(self.kind, Kind::Pipeline | Kind::Keyword)
    }

    pub fn has_vector(self) -> bool {
        self.kind != Kind::Keyword
    }

    pub fn request(self, corpus: &Corpus, shape: &QueryShape) -> SearchRequest {
        let query = self.query(corpus, shape);
        let pipeline = self.kind == Kind::Pipeline;
        SearchRequest {
            text: self.has_text().then(|| query.text()),
            vector: self.has_vector().then_some(Vector(query.vector)),
            tokens: pipeline.then(|| Tokens::new(query.tokens, corpus.shape().token_dims)),
            filter: query.restriction.map(|restriction| SearchFilter(restriction.filter())),
            limit: (!pipeline).then_some(CANDIDATES as u64),
            snippets: query.snippets,
            ..Default::default()
        }
    }
}
