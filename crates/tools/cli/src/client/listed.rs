//! What `tidemark seals withheld` last showed this user of a cluster.
//!
//! An admin may take hours to look a filing up, and the finding holds only for the filing as it was listed. The file has
//! only hashes, so it keeps nothing from an erasure.

use std::{collections::BTreeMap, fs, io, path::PathBuf};

use anyhow::{Context, Result};
use tidemark_client::{Client, api::DoubtedFiling};

use super::{output::note, seal::patiently};
use crate::models;

/// The `digest` of each listed filing that has not been settled since, by its `key`.
pub type Listing = BTreeMap<String, String>;

pub fn of(filings: &[DoubtedFiling]) -> Listing {
    filings.iter().map(|it| (it.key.clone(), it.digest.clone())).collect()
}

pub struct ListingFile(Option<PathBuf>);

impl ListingFile {
    pub async fn of_cluster(client: &Client) -> Result<Self> {
        let mut name = patiently(async || client.status().await).await?.cluster;
        name.retain(|it| it.is_ascii_alphanumeric());
        Ok(Self(models::cache("doubts").map(|folder| folder.join(format!("{name}.json")))))
    }

    pub fn read(&self) -> Result<Listing> {
        let Some(path) = self.0.as_ref().filter(|path| path.exists()) else { return Ok(Listing::new()) };
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        read().with_context(|| format!("cannot read {}; run `tidemark seals withheld` again", path.display()))
    }

    /// An admin without a cache must still be able to list and settle, so a failure is only reported.
    pub fn keep(&self, listing: &Listing) {
        if let Err(error) = self.write(listing) {
            note(format!(
                "The listing could not be kept, so `tidemark seals settle` can't tell what has changed since: {error}. \
                 Set TIDEMARK_CACHE to a folder that you can write to."
            ));
        }
    }

    fn write(&self, listing: &Listing) -> io::Result<()> {
        if listing.is_empty() {
            return self.0.iter().filter(|path| path.exists()).try_for_each(fs::remove_file);
        }
        let path = self.0.as_ref().ok_or(io::ErrorKind::NotFound)?;
        let folder = path.parent().expect("it is in the cache");
        fs::create_dir_all(folder)?;
        let file = tempfile::NamedTempFile::new_in(folder)?;
        fs::write(&file, serde_json::to_vec(listing)?)?;
        Ok(file.persist(path).map(drop)?)
    }
}
