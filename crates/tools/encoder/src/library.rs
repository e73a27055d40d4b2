//! Finding a model's files, and making sure that they are the ones that a cluster records.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use tidemark_core::{Model, Models};

use crate::{
    Encoder, Error, Problem,
    files::Files,
    hub::{self, Download},
    model::{Kind, LoadedModel, Settings},
};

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

/// A model whose settings are sound, and whose weights may have yet to be downloaded.
struct Candidate {
    name: String,
    settings: Settings,
    /// Nothing for a folder on this machine, whose name is its path.
    download: Option<Download>,
}

impl Candidate {
    fn load(self) -> Result<Arc<LoadedModel>, Problem> {
        let Self { name, settings, download } = self;
        let revision = download.as_ref().map(|download| download.commit.clone());
        let files = Files::read(&download.map_or_else(|| Ok(name.clone().into()), Download::finish)?)?;
        LoadedModel::new(Model { name, revision, fingerprint: files.fingerprint() }, settings, &files)
            .map(Arc::new)
    }
}

impl Library {
    /// Loads models for a new cluster. Each is `default`, a folder, or `OWNER/NAME[@REVISION]` on Hugging Face.
    pub fn choose(&self, dense: &str, token: &str) -> Result<Encoder, Error> {
        let examine = |wanted| self.examine(wanted).map_err(|problem| problem.of(wanted));
        let first = examine(dense)?;
        if let Kind::Colbert { .. } = first.settings.kind {
            let cause = "ColBERT makes no dense vector; name a sentence model first, as in default,COLBERT";
            return Err(Problem::Unsupported(cause.into()).of(dense));
        }
        let second = (token != dense).then(|| examine(token)).transpose()?;
        let dense = first.load().map_err(|problem| problem.of(dense))?;
        let second = second.map(Candidate::load).transpose().map_err(|problem| problem.of(token))?;
        Ok(Encoder { token: second.unwrap_or_else(|| dense.clone()), dense })
    }

    /// Loads exactly the models that a cluster records.
    pub fn open(&self, Models { dense, token }: &Models) -> Result<Encoder, Error> {
        let load = |model: &Model| {
            self.load_recorded(model).map(Arc::new).map_err(|problem| problem.of(&model.name))
        };
        let first = load(dense)?;
        Ok(Encoder { dense: first.clone(), token: if token == dense { first } else { load(token)? } })
    }

    fn examine(&self, wanted: &str) -> Result<Candidate, Problem> {
        let wanted = if wanted == "default" { DEFAULT_MODEL } else { wanted };
        let settings = |folder: &Path| Settings::read(&Files::read_settings(folder)?);
        if Path::new(wanted).is_dir() {
            let folder = Path::new(wanted).canonicalize().map_err(Problem::io(wanted))?;
            return Ok(Candidate {
                name: folder.display().to_string(),
                settings: settings(&folder)?,
                download: None,
            });
        }
        let (name, revision) = wanted.split_once('@').unwrap_or((wanted, "main"));
        let download = Download::begin(name, &hub::commit(name, revision)?, self.cache.as_deref())?;
        Ok(Candidate { name: name.into(), settings: settings(download.folder())?, download: Some(download) })
    }

    fn load_recorded(&self, model: &Model) -> Result<LoadedModel, Problem> {
        for folder in &self.folders {
            let files = Files::read(folder)?;
            if files.fingerprint() == model.fingerprint {
                return LoadedModel::new(model.clone(), Settings::read(&files)?, &files);
            }
        }
        let files = match &model.revision {
            Some(commit) => self.download(model, commit)?,
            None => recorded_files(model, model.name.clone().into())?,
        };
        LoadedModel::new(model.clone(), Settings::read(&files)?, &files)
    }

    /// Takes the cache's copy, unless that is damaged.
    fn download(&self, model: &Model, commit: &str) -> Result<Files, Problem> {
        let begin = || Download::begin(&model.name, commit, self.cache.as_deref());
        let mut download = begin()?;
        if download.is_cached() {
            if let Ok(files) = recorded_files(model, download.folder().into()) {
                return Ok(files);
            }
            hub::set_aside(download.folder())?;
            download = begin()?;
        }
        recorded_files(model, download.finish()?)
    }
}

fn recorded_files(model: &Model, folder: PathBuf) -> Result<Files, Problem> {
    let files = Files::read(&folder)?;
    match files.fingerprint() {
        found if found == model.fingerprint => Ok(files),
        found => Err(Problem::Different { folder, found, recorded: model.fingerprint.clone() }),
    }
}
