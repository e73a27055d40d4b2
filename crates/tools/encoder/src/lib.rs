//! Turns text into a dense vector and token vectors, with BERT sentence models and ColBERT.
//!
//! A [`Library`] finds and checks the models, and gives an [`Encoder`]. The same text gives the same bits on
//! every machine, with any number of threads.

mod bert;
mod error;
mod files;
mod hub;
mod library;
mod model;
mod pool;

use std::sync::Arc;

pub use error::{Error, Problem};
pub use library::Library;
use model::{LoadedModel, Window};
use pool::Pool;
use rayon::prelude::*;
use tidemark_core::{Index, Models};

/// So many windows of one filing run side by side. It bounds the memory that a long filing takes.
const WINDOWS_AT_ONCE: usize = 64;

/// Every vector has length 1.
#[derive(Clone, Debug, PartialEq)]
pub struct Encoded {
    pub vector: Vec<f32>,
    /// Row after row.
    pub tokens: Vec<f32>,
}

#[derive(Clone)]
pub struct Encoder {
    dense: Arc<LoadedModel>,
    token: Arc<LoadedModel>,
}

impl Encoder {
    pub fn models(&self) -> Models {
        Models { dense: self.dense.identity.clone(), token: self.token.identity.clone() }
    }

    /// One that runs only this index's model. Its other kind of vector is not the cluster's.
    pub fn only_for(&self, index: Index) -> Self {
        let model = if index == Index::Token { &self.token } else { &self.dense };
        Self { dense: model.clone(), token: model.clone() }
    }

    pub fn dense_dims(&self) -> usize {
        self.dense.bert.dims()
    }

    pub fn token_dims(&self) -> usize {
        self.token.token_dims()
    }

    /// Runs on the calling thread alone.
    pub fn query(&self, text: &str) -> Result<Encoded, Error> {
        self.with_each_model(|model| {
            let mut pool = Pool::for_query(model);
            pool.add(model.query(text)?);
            Ok(pool.finish())
        })
    }

    /// Reads the whole text, on the threads of the current rayon pool.
    pub fn filing(&self, text: &str) -> Result<Encoded, Error> {
        self.with_each_model(|model| {
            let inputs = model.inputs(text)?;
            let mut pool = Pool::for_filing(model, &inputs);
            for inputs in inputs.chunks(WINDOWS_AT_ONCE) {
                let run = |pieces: &Vec<u32>| Window {
                    rows: model.bert.run(pieces, pieces.len()),
                    pieces: pieces.clone(),
                };
                inputs
                    .par_iter()
                    .map(run)
                    .collect::<Vec<_>>()
                    .into_iter()
                    .for_each(|window| pool.add(window));
            }
            Ok(pool.finish())
        })
    }

    fn with_each_model(
        &self,
        encode: impl Fn(&LoadedModel) -> Result<Encoded, Problem>,
    ) -> Result<Encoded, Error> {
        let encode = |model: &LoadedModel| encode(model).map_err(|problem| problem.of(&model.identity.name));
        let mut encoded = encode(&self.dense)?;
        if !Arc::ptr_eq(&self.dense, &self.token) {
            encoded.tokens = encode(&self.token)?.tokens;
        }
        Ok(encoded)
    }
}
