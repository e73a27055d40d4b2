//! Finding a model's files, and making sure that they are the ones that a cluster records.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use tidemark_core::{Model, Models};

use crate::{Encoder, Error, Problem, files::Files, hub, model::LoadedModel};

/// What `default` stands for. One pass of it gives both kinds of vector.
const DEFAULT_MODEL: &str = "sentence-transformers/all-MiniLM-L6-v2@1110a243fdf4706b3f48f1d95db1a4f5529b4d41";

/// Where this machine keeps models.
#[derive(Clone, Debug, Default)]
pub struct Library {
    /// For downloads.
    pub cache: Option<PathBuf>,
    /// Copies of models, which are preferred to downloading and to the folders that a cluster records.
    pub folders: Vec<PathBuf>,
}

impl Library {
    /// Loads models for a new cluster. Each is `default`, a folder, or `OWNER/NAME[@REVISION]` on Hugging Face.
    pub fn choose(&self, dense: &str, token: &str) -> Result<Encoder, Error> {
        let load =
            |wanted: &str| self.load_wanted(wanted).map(Arc::new).map_err(|problem| problem.of(wanted));
        let first = load(dense)?;
        Encoder::new(first.clone(), if token == dense { first } else { load(token)? })
    }

    /// Loads exactly the models that a cluster records.
    pub fn open(&self, Models { dense, token }: &Models) -> Result<Encoder, Error> {
        let load = |model: &Model| {
            self.load_recorded(model).map(Arc::new).map_err(|problem| problem.of(&model.name))
        };
        let first = load(dense)?;
        Encoder::new(first.clone(), if token == dense { first } else { load(token)? })
    }

    fn load_wanted(&self, wanted: &str) -> Result<LoadedModel, Problem> {
        let wanted = if wanted == "default" { DEFAULT_MODEL } else { wanted };
        let (name, revision, folder) = if Path::new(wanted).is_dir() {
            let folder = Path::new(wanted).canonicalize().map_err(Problem::io(wanted))?;
            (folder.display().to_string(), None, folder)
        } else {
            let (name, revision) = wanted.split_once('@').unwrap_or((wanted, "main"));
            let commit = hub::commit(name, revision)?;
            let folder = hub::fetch(name, &commit, self.cache.as_deref())?;
            (name.into(), Some(commit), folder)
        };
        let files = Files::read(&folder)?;
        LoadedModel::new(Model { name, revision, fingerprint: files.fingerprint() }, &files)
    }

    fn load_recorded(&self, model: &Model) -> Result<LoadedModel, Problem> {
        for folder in &self.folders {
            let files = Files::read(folder)?;
            if files.fingerprint() == model.fingerprint {
                return LoadedModel::new(model.clone(), &files);
            }
        }
        let folder = match &model.revision {
            Some(commit) => hub::fetch(&model.name, commit, self.cache.as_deref())?,
            None => model.name.clone().into(),
        };
        let files = Files::read(&folder)?;
        match files.fingerprint() {
            found if found == model.fingerprint => LoadedModel::new(model.clone(), &files),
            found => Err(Problem::Different { folder, found, recorded: model.fingerprint.clone() }),
        }
    }
}
