//! The place where a backup's files lie. Each file is written whole, with a version, its name and a checksum.

use std::{fmt, fs::DirBuilder, os::unix::fs::DirBuilderExt, path::Path as FolderPath};

use object_store::{
    ObjectStore, ObjectStoreExt,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use serde::{Serialize, de::DeserializeOwned};
use tidemark_env::state_file;

use crate::error::{Error, Result};

/// Also covers the encoding of the puts' contents.
const FORMAT_VERSION: u32 = 1;

/// With none of these, the S3 client would spend minutes asking a metadata address that may not exist.
const CREDENTIAL_SOURCES: [AmazonS3ConfigKey; 5] = [
    AmazonS3ConfigKey::AccessKeyId,
    AmazonS3ConfigKey::WebIdentityTokenFile,
    AmazonS3ConfigKey::ContainerCredentialsRelativeUri,
    AmazonS3ConfigKey::ContainerCredentialsFullUri,
    AmazonS3ConfigKey::MetadataEndpoint,
];

pub struct Archive {
    location: String,
    store: Box<dyn ObjectStore>,
}

impl Archive {
    /// `location` is a folder or `s3://BUCKET/PREFIX`. S3 is set up by the usual `AWS_` variables.
    pub fn open(location: &str) -> Result<Self> {
        let store: Box<dyn ObjectStore> = match location.split_once("://") {
            None if !FolderPath::new(location).is_dir() => return Err(Error::Location(location.into())),
            None => Box::new(LocalFileSystem::new_with_prefix(location)?.with_fsync(true)),
            Some(("s3", rest)) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let prefix = Path::parse(prefix).ok().filter(|_| !bucket.is_empty());
                let prefix = prefix.ok_or_else(|| Error::Location(location.into()))?;
                let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
                if CREDENTIAL_SOURCES.iter().all(|source| builder.get_config_value(source).is_none()) {
                    return Err(Error::NoCredentials);
                }
                Box::new(PrefixStore::new(builder.build()?, prefix))
            }
            Some(_) => return Err(Error::Location(location.into())),
        };
        Ok(Self { location: location.trim_end_matches('/').into(), store })
    }

    /// Like [`Self::open`], but makes a missing folder, which only its owner can read.
    pub fn create(location: &str) -> Result<Self> {
        if !location.contains("://") {
            let made = DirBuilder::new().recursive(true).mode(0o700).create(location);
            made.map_err(|error| Error::Folder(location.into(), error))?;
        }
        Self::open(location)
    }

    /// Replaces the file in one step, durably.
    pub(crate) async fn write<T: Serialize>(&self, name: &str, value: &T) -> Result<()> {
        self.store.put(&name.into(), state_file::encode(FORMAT_VERSION, &(name, value)).into()).await?;
        Ok(())
    }

    pub(crate) async fn read<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let shown = format!("{self}/{name}");
        let bytes = match self.store.get(&name.into()).await {
            Err(object_store::Error::NotFound { .. }) => return Err(Error::Missing(shown)),
            found => found?.bytes().await?,
        };
        let (written_as, value): (String, T) =
            state_file::decode(&shown, FORMAT_VERSION, &bytes).map_err(Error::Unreadable)?;
        if written_as == name { Ok(value) } else { Err(Error::Misplaced(shown)) }
    }
}

impl fmt::Display for Archive {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.location)
    }
}
