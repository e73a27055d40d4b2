//! Why a model cannot be used.

use std::{io, path::PathBuf};

#[derive(Debug, thiserror::Error)]
#[error("the model {model}: {problem}")]
pub struct Error {
    pub model: String,
    pub problem: Problem,
}

#[derive(Debug, thiserror::Error)]
pub enum Problem {
    #[error(
        "it is neither a folder nor a name on Hugging Face, such as sentence-transformers/all-MiniLM-L6-v2"
    )]
    Unknown,
    #[error(
        "cannot download {url}: {cause}. Check the name and the network, or use a folder that holds the model"
    )]
    Download { url: String, cause: Box<ureq::Error> },
    #[error("there is no folder to keep it in; set TIDEMARK_CACHE")]
    NoCache,
    #[error("cannot use {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("it has no {0}")]
    MissingFile(&'static str),
    #[error("cannot read its {file}: {cause}")]
    Json { file: &'static str, cause: serde_json::Error },
    #[error("cannot read its model.safetensors: {0}")]
    Weights(#[from] safetensors::SafeTensorError),
    #[error("its tokenizer failed: {0}")]
    Tokenizer(tokenizers::Error),
    #[error("it is not supported: {0}")]
    Unsupported(String),
    #[error(
        "the files in {} have the fingerprint {found}, but the cluster's vectors were made with {recorded}. \
         Name a folder with the original files in --model-folder",
        folder.display()
    )]
    Different { folder: PathBuf, found: String, recorded: String },
}

impl Problem {
    pub(crate) fn io(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io { path: path.into(), cause }
    }

    pub(crate) fn of(self, model: &str) -> Error {
        Error { model: model.into(), problem: self }
    }
}
