//! What `tidemark seals withheld` last showed this user of a cluster, and what they have decided since.
//!
//! An admin may take hours to look a filing up, and the finding holds only for the filing as it was listed. A job that is run
//! again holds only for the filing that its first run met. The files have only hashes, so they keep nothing from an erasure.

use std::{collections::BTreeMap, fs, io, path::PathBuf};

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};
use tidemark_client::{Client, api::DoubtedFiling};

use super::{output::note, seal::patiently};
use crate::models;

const LISTED: &str = "json";
const DECIDED: &str = "decided.json";

/// Filings' `digest`s, by their `key`.
type Digests = BTreeMap<String, String>;

#[derive(Default)]
pub struct Seen {
    /// `None` if this user has never listed them. An empty listing says that nothing was withheld.
    listed: Option<Digests>,
    /// The filings that each decision has met since.
    decided: BTreeMap<String, Digests>,
}

impl Seen {
    /// Whether the decision would cover something other than what was listed, or than what it met when it was first made.
    pub fn has_changed(&self, filing: &DoubtedFiling, decision: &str) -> bool {
        let differs = |digest: &String| *digest != filing.digest;
        if let Some(met) = self.decided.get(decision).and_then(|met| met.get(&filing.key)) {
            return differs(met);
        }
        let Some(listed) = &self.listed else { return false };
        // No listing has the drafts of a filing that is shown, as after this user's own release.
        let is_decided = self.decided.values().any(|met| met.contains_key(&filing.key));
        match listed.get(&filing.key) {
            Some(digest) if !is_decided => differs(digest),
            digest => !filing.only_drafts && digest.is_none_or(differs),
        }
    }
}

fn digests(filings: &[DoubtedFiling]) -> Digests {
    filings.iter().map(|it| (it.key.clone(), it.digest.clone())).collect()
}

/// Their path, less its ending.
pub struct SeenFiles(Option<PathBuf>);

impl SeenFiles {
    pub async fn of_cluster(client: &Client) -> Result<Self> {
        let mut name = patiently(async || client.status().await).await?.cluster;
        name.retain(|it| it.is_ascii_alphanumeric());
        Ok(Self(models::cache("doubts").map(|folder| folder.join(name))))
    }

    pub fn read(&self) -> Result<Seen> {
        Ok(Seen { listed: self.read_file(LISTED)?, decided: self.read_file(DECIDED)?.unwrap_or_default() })
    }

    pub fn keep_listing(&self, filings: &[DoubtedFiling]) {
        self.keep(LISTED, &digests(filings));
        self.keep(DECIDED, &Seen::default().decided);
    }

    /// Call it before the decision is sent, since the command may not live to hear the answer.
    pub fn keep_decision(&self, mut seen: Seen, decision: &str, filings: &[DoubtedFiling]) {
        seen.decided.entry(decision.into()).or_default().extend(digests(filings));
        self.keep(DECIDED, &seen.decided);
    }

    fn read_file<T: DeserializeOwned>(&self, ending: &str) -> Result<Option<T>> {
        let path = self.0.as_ref().map(|it| it.with_extension(ending));
        let Some(path) = path.filter(|path| path.exists()) else { return Ok(None) };
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}; run `tidemark seals withheld` again", path.display()))
    }

    /// An admin without a cache must still be able to list and settle, so a failure is only reported.
    fn keep(&self, ending: &str, value: &impl Serialize) {
        if let Err(error) = self.write(ending, value) {
            note(format!(
                "The listing could not be kept, so `tidemark seals settle` can't tell what has changed since: {error}. \
                 Set TIDEMARK_CACHE to a folder that you can write to."
            ));
        }
    }

    fn write(&self, ending: &str, value: &impl Serialize) -> io::Result<()> {
        let path = self.0.as_ref().ok_or(io::ErrorKind::NotFound)?.with_extension(ending);
        let folder = path.parent().expect("it is in the cache");
        fs::create_dir_all(folder)?;
        let file = tempfile::NamedTempFile::new_in(folder)?;
        fs::write(&file, serde_json::to_vec(value)?)?;
        Ok(file.persist(path).map(drop)?)
    }
}
