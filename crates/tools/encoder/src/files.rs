//! The files that make up a model.

use std::{collections::BTreeMap, fs, io, path::Path};

use serde::de::DeserializeOwned;

use crate::Problem;

pub const CONFIG: &str = "config.json";
pub const TOKENIZER: &str = "tokenizer.json";
pub const WEIGHTS: &str = "model.safetensors";
pub const MODULES: &str = "modules.json";
pub const SENTENCE_CONFIG: &str = "sentence_bert_config.json";
pub const POOLING: &str = "1_Pooling/config.json";
/// Read only if the pooling has one `pooling_mode`, as sentence-transformers saves it from version 5.4 on. Such a
/// model keeps its window here. Other models' fingerprints do not cover the file.
pub const TOKENIZER_CONFIG: &str = "tokenizer_config.json";
/// All that are read, apart from the weights. Only the first two are needed.
pub const SETTINGS: [&str; 6] = [CONFIG, TOKENIZER, MODULES, SENTENCE_CONFIG, POOLING, TOKENIZER_CONFIG];

/// Part of each fingerprint. A change to any bit of the vectors needs a new version, so that the clusters
/// that hold the old ones refuse it.
const RECIPE: &str = "tidemark encoder, version 1";

pub struct Files(BTreeMap<&'static str, Vec<u8>>);

impl Files {
    pub fn read(folder: &Path) -> Result<Self, Problem> {
        Self::read_named(folder, SETTINGS.into_iter().chain([WEIGHTS]))
    }

    pub fn read_settings(folder: &Path) -> Result<Self, Problem> {
        Self::read_named(folder, SETTINGS)
    }

    fn read_named(folder: &Path, names: impl IntoIterator<Item = &'static str>) -> Result<Self, Problem> {
        fs::read_dir(folder).map_err(Problem::io(folder))?;
        let mut files = BTreeMap::new();
        for name in names {
            match fs::read(folder.join(name)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                read => drop(files.insert(name, read.map_err(Problem::io(folder.join(name)))?)),
            }
        }
        let mut files = Self(files);
        if files.pooling_mode().is_none() {
            files.0.remove(TOKENIZER_CONFIG);
        }
        Ok(files)
    }

    /// The pooling, if one key names it in place of a flag for each mode.
    pub fn pooling_mode(&self) -> Option<serde_json::Value> {
        let mut settings: serde_json::Map<_, _> = self.json(POOLING).ok()?;
        let has_flags = settings.keys().any(|key| key.starts_with("pooling_mode_"));
        settings.remove("pooling_mode").filter(|_| !has_flags)
    }

    pub fn fingerprint(&self) -> String {
        let mut hasher = blake3::Hasher::new_derive_key(RECIPE);
        for (name, bytes) in &self.0 {
            hasher.update(name.as_bytes()).update(blake3::hash(bytes).as_bytes());
        }
        hasher.finalize().to_hex()[..32].into()
    }

    pub fn bytes(&self, name: &'static str) -> Result<&[u8], Problem> {
        self.0.get(name).map(Vec::as_slice).ok_or(Problem::MissingFile(name))
    }

    pub fn json<T: DeserializeOwned>(&self, file: &'static str) -> Result<T, Problem> {
        serde_json::from_slice(self.bytes(file)?).map_err(|cause| Problem::Json { file, cause })
    }

    pub fn optional_json<T: DeserializeOwned>(&self, file: &'static str) -> Result<Option<T>, Problem> {
        self.0.contains_key(file).then(|| self.json(file)).transpose()
    }
}
