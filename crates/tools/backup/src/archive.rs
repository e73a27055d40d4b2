//! The place where a backup's files lie. Each file is written whole, with a version, its name and a checksum.

use std::{
    fmt,
    fs::{DirBuilder, File},
    io,
    os::unix::fs::DirBuilderExt,
    path::Path as FolderPath,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use object_store::{
    ClientConfigKey, ObjectStore, ObjectStoreExt, PutPayload, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use serde::{Serialize, de::DeserializeOwned};
use tidemark_env::state_file::{self, StateFileError};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    contents::FILES_AT_ONCE,
    error::{Error, Result},
};

/// Also covers the encoding of the puts' contents.
const FORMAT_VERSION: u32 = 2;

/// With none of these, the S3 client would spend minutes asking a metadata address that may not exist.
const CREDENTIAL_SOURCES: [AmazonS3ConfigKey; 5] = [
    AmazonS3ConfigKey::AccessKeyId,
    AmazonS3ConfigKey::WebIdentityTokenFile,
    AmazonS3ConfigKey::ContainerCredentialsRelativeUri,
    AmazonS3ConfigKey::ContainerCredentialsFullUri,
    AmazonS3ConfigKey::MetadataEndpoint,
];

/// The S3 client's own retries end within seconds, and never renew a request's credentials. So it gets few, and
/// an outage is sat out here.
const CLIENT_RETRIES: usize = 2;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// For a request, apart from its bytes.
const REQUEST_TIME: Duration = Duration::from_secs(30);
/// The slowest link that is waited for, in bytes a second. All the files on their way share it.
const SLOWEST_LINK: u64 = 50_000;

pub struct Archive {
    location: String,
    store: Box<dyn ObjectStore>,
    patience: Duration,
    /// Until then, a failure more likely means a wrong setting than an outage, and is reported at once.
    has_answered: AtomicBool,
}

impl Archive {
    /// `location` is a folder or `s3://BUCKET/PREFIX`. S3 is set up by the usual `AWS_` variables, and may be
    /// out of service for as long as `patience`.
    pub fn open(location: &str, patience: Duration) -> Result<Self> {
        let store: Box<dyn ObjectStore> = match location.split_once("://") {
            None if !FolderPath::new(location).is_dir() => return Err(Error::Location(location.into())),
            None => Box::new(LocalFileSystem::new_with_prefix(location)?.with_fsync(true)),
            Some(("s3", rest)) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let prefix = Path::parse(prefix).ok().filter(|_| !bucket.is_empty());
                let prefix = prefix.ok_or_else(|| Error::Location(location.into()))?;
                let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
                // The client has one time limit for all requests, whatever their size. `transfer_time` takes its place.
                let builder =
                    builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1day");
                if CREDENTIAL_SOURCES.iter().all(|source| builder.get_config_value(source).is_none()) {
                    return Err(Error::NoCredentials);
                }
                let retries = RetryConfig { max_retries: CLIENT_RETRIES, ..RetryConfig::default() };
                Box::new(PrefixStore::new(builder.with_retry(retries).build()?, prefix))
            }
            Some(_) => return Err(Error::Location(location.into())),
        };
        let patience = if location.contains("://") { patience } else { Duration::ZERO };
        Ok(Self {
            location: location.trim_end_matches('/').into(),
            store,
            patience,
            has_answered: false.into(),
        })
    }

    /// Like [`Self::open`], but makes a missing folder, which only its owner can read.
    pub fn create(location: &str, patience: Duration) -> Result<Self> {
        if !location.contains("://") {
            make_folder(FolderPath::new(location)).map_err(|error| Error::Folder(location.into(), error))?;
        }
        Self::open(location, patience)
    }

    /// Replaces the file in one step, durably.
    pub(crate) async fn write<T: Serialize>(&self, name: &str, value: &T) -> Result<()> {
        let bytes = PutPayload::from(state_file::encode(FORMAT_VERSION, &(name, value)));
        let time = transfer_time(bytes.content_length() as u64);
        self.patiently(async || within(time, self.store.put(&name.into(), bytes.clone())).await).await?;
        Ok(())
    }

    pub(crate) async fn read<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        self.decode(name, FORMAT_VERSION, &self.fetch(name).await?)
    }

    /// Reads a file whose contents were an `Old` in format 1.
    pub(crate) async fn read_either<Old: DeserializeOwned + Into<T>, T: DeserializeOwned>(
        &self,
        name: &str,
    ) -> Result<T> {
        let bytes = self.fetch(name).await?;
        match self.decode::<Old>(name, 1, &bytes) {
            Err(Error::Unreadable(StateFileError::Newer { .. })) => self.decode(name, FORMAT_VERSION, &bytes),
            old => old.map(Into::into),
        }
    }

    fn decode<T: DeserializeOwned>(&self, name: &str, version: u32, bytes: &[u8]) -> Result<T> {
        let shown = format!("{self}/{name}");
        let (written_as, value): (String, T) =
            state_file::decode(&shown, version, bytes).map_err(Error::Unreadable)?;
        if written_as == name { Ok(value) } else { Err(Error::Misplaced(shown)) }
    }

    async fn fetch(&self, name: &str) -> Result<Vec<u8>> {
        let get = async || {
            let found = within(transfer_time(0), self.store.get(&name.into())).await?;
            within(transfer_time(found.meta.size), found.bytes()).await
        };
        match self.patiently(get).await {
            Err(object_store::Error::NotFound { .. }) => Err(Error::Missing(format!("{self}/{name}"))),
            found => Ok(found?.into()),
        }
    }

    async fn patiently<T>(&self, call: impl AsyncFn() -> object_store::Result<T>) -> object_store::Result<T> {
        // One slow attempt may outlast the patience, so that counts from the first failure.
        let mut failing_since = None;
        loop {
            match call().await {
                Err(object_store::Error::Generic { .. })
                    if self.has_answered.load(Relaxed)
                        && failing_since.get_or_insert_with(Instant::now).elapsed() < self.patience => {}
                outcome => {
                    self.has_answered.store(true, Relaxed);
                    return outcome;
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// How long a file may take before the attempt counts as stuck.
fn transfer_time(bytes: u64) -> Duration {
    REQUEST_TIME + Duration::from_secs(bytes * FILES_AT_ONCE as u64 / SLOWEST_LINK)
}

async fn within<T>(
    time: Duration,
    call: impl Future<Output = object_store::Result<T>>,
) -> object_store::Result<T> {
    let late =
        || object_store::Error::Generic { store: "backup", source: format!("no answer in {time:?}").into() };
    timeout(time, call).await.unwrap_or_else(|_| Err(late()))
}

/// The store syncs what lies below the folder, but not the names that lead to it.
fn make_folder(folder: &FolderPath) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing = folder.ancestors().take_while(|path| !path.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    folder.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}

impl fmt::Display for Archive {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.location)
    }
}

#[cfg(test)]
mod tests {
    use object_store::{
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_large_file_gets_the_time_that_a_slow_link_needs_and_a_small_one_does_not_hang() {
        // 4 MiB, on a twelfth of 500 kB/s.
        let config =
            ThrottleConfig { wait_put_per_call: Duration::from_secs(101), ..ThrottleConfig::default() };
        let archive = Archive {
            location: "slow".into(),
            store: Box::new(ThrottledStore::new(InMemory::new(), config)),
            patience: Duration::from_secs(60),
            has_answered: true.into(),
        };
        let large = "x".repeat(4 << 20);
        archive.write("large", &large).await.unwrap();
        assert!(archive.read::<String>("large").await.unwrap() == large);
        let stuck = archive.write("small", &"x").await.unwrap_err();
        assert!(stuck.to_string().contains("no answer in 30s"), "{stuck}");
    }
}
