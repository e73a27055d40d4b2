//! The place where a backup's files lie. Each file is written whole, with a version, its name and a checksum.

use std::{
    fmt, io,
    path::{Path as FolderPath, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use object_store::{
    ObjectStore, ObjectStoreExt, PutMode, PutPayload, local::LocalFileSystem, path::Path, prefix::PrefixStore,
};
use serde::{Serialize, de::DeserializeOwned};
use tidemark_core::DocKey;
use tidemark_env::state_file::{self, StateFileError, Version};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};

use crate::{
    contents::{FILES_AT_ONCE, MANIFEST},
    error::{Error, Result},
    folder::{self, Folder},
    s3,
};

/// Also covers the encoding of the puts' contents, and the kinds of fact among the seals.
const FORMAT_VERSION: Version = Version::ByLevel(|it| it.backup);

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// For a request, apart from its bytes.
const REQUEST_TIME: Duration = Duration::from_secs(30);
/// The slowest link that is waited for, in bytes a second. All the files on their way share it.
const SLOWEST_LINK: u64 = 50_000;

#[derive(Clone)]
pub struct Archive {
    location: String,
    /// Eight digits that tell this place from others.
    mark: String,
    store: Arc<dyn ObjectStore>,
    /// Writes to a folder go here, since the store would make a missing one anew.
    folder: Option<Folder>,
    patience: Duration,
    /// For a folder, that is once it has taken a write. Until then, a failure more likely means a wrong setting than an outage, and is reported at once.
    has_answered: Arc<AtomicBool>,
    /// Some stores make a bucket at its first write, so a new backup's bucket need not exist when it is read.
    is_new: bool,
    /// Of the files that have been read.
    newest_format: Arc<AtomicU32>,
}

impl Archive {
    /// `location` is a folder or `s3://BUCKET/PREFIX`. S3 is set up by the usual `AWS_` variables. Either may be
    /// out of service for as long as `patience`.
    pub fn open(location: &str, patience: Duration) -> Result<Self> {
        let (store, identity): (Arc<dyn ObjectStore>, _) = match location.split_once("://") {
            None if !FolderPath::new(location).is_dir() => return Err(Error::Location(location.into())),
            None => (
                Arc::new(LocalFileSystem::new_with_prefix(location)?),
                folder::identity(FolderPath::new(location)).map_err(|_| Error::Location(location.into()))?,
            ),
            Some(("s3", rest)) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let is_name = bucket.chars().all(|it| it.is_ascii_alphanumeric() || ".-_:".contains(it));
                let prefix = Path::parse(prefix).ok().filter(|_| is_name && !bucket.is_empty());
                let prefix = prefix.ok_or_else(|| Error::Location(location.into()))?;
                let (client, endpoint) = s3::client(bucket)?;
                let identity = format!("{} {bucket} {prefix}", endpoint.trim_end_matches('/'));
                (Arc::new(PrefixStore::new(client, prefix)), identity)
            }
            Some(_) => return Err(Error::Location(location.into())),
        };
        let location = location.trim_end_matches('/').into();
        let mark = DocKey::of(&identity).0[..4].iter().map(|byte| format!("{byte:02x}")).collect();
        let (has_answered, newest_format) = Default::default();
        Ok(Self { location, mark, store, folder: None, patience, has_answered, is_new: false, newest_format })
    }

    /// Like [`Self::open`], but makes a missing folder, which only its owner can read.
    pub fn create(location: &str, patience: Duration) -> Result<Self> {
        if !location.contains("://") {
            folder::make_root(FolderPath::new(location))
                .map_err(|error| Error::Folder(location.into(), error))?;
        }
        Ok(Self { is_new: true, ..Self::open(location, patience)? })
    }

    pub(crate) fn mark(&self) -> &str {
        &self.mark
    }

    pub(crate) fn patience(&self) -> Duration {
        self.patience
    }

    /// Fails if a file that has been read is of a later level, and so may hold what the nodes of this one can't read.
    pub(crate) fn check_level(&self, cluster: tidemark_core::Level) -> Result<()> {
        let fits = self.newest_format.load(Relaxed) <= cluster.formats().backup.into();
        if fits { Ok(()) } else { Err(Error::LaterLevel(cluster)) }
    }

    /// Precedes the writes of a new backup.
    pub(crate) fn begin_backup(&mut self, id: &str) -> Result<()> {
        self.folder = self.folder_of(id, id);
        let Some(Folder { home, .. }) = &self.folder else { return Ok(()) };
        folder::make_subfolder(home).map_err(|error| Error::Folder(home.display().to_string(), error))
    }

    /// Fails unless the store carries out the conditional writes that should succeed, and refuses those that should not.
    /// Some stores answer 200 whatever a condition says. `name` must be unused.
    pub(crate) async fn prove_conditions(&self, name: &str) -> Result<()> {
        if self.is_folder() {
            return Ok(());
        }
        let path = name.into();
        self.write_once(name, &"first").await?;
        let read = async || within(REQUEST_TIME, s3::read_to_replace(&*self.store, &path)).await;
        let (first, outdated) = self.patiently(read).await?;
        self.replace(name, &mut first.into(), &"second").await?;
        for (mode, condition) in [(outdated, "If-Match"), (PutMode::Create, "If-None-Match")] {
            if self.write_if(mode, name, &"late").await? || self.read::<String>(name).await? != "second" {
                return Err(Error::IgnoresCondition(condition));
            }
        }
        Ok(())
    }

    /// Precedes the writes to a backup that has its manifest.
    pub(crate) fn continue_backup(&mut self, id: &str) {
        self.folder = self.folder_of(id, MANIFEST);
    }

    fn folder_of(&self, id: &str, witness: &str) -> Option<Folder> {
        let root = self.is_folder().then(|| PathBuf::from(format!("{}/", self.location)))?;
        Some(Folder { home: root.join(id), witness: root.join(witness), root })
    }

    fn is_folder(&self) -> bool {
        !self.location.contains("://")
    }

    /// Replaces the file in one step, durably.
    pub(crate) async fn write<T: Serialize>(&self, name: &str, value: &T) -> Result<()> {
        let bytes = state_file::encode(FORMAT_VERSION, &(name, value));
        if let Some(folder) = &self.folder {
            return self.write_to_folder(folder, name, bytes.into(), None).await.map(drop);
        }
        let (time, bytes) = (transfer_time(bytes.len() as u64), PutPayload::from(bytes));
        self.patiently(async || within(time, self.store.put(&name.into(), bytes.clone())).await).await?;
        Ok(())
    }

    /// As [`Self::write`], if the file still holds `stored`, which then becomes the new bytes. Returns false if another
    /// writer has changed it. So no write undoes a later one, however long it is held up.
    pub(crate) async fn replace<T: Serialize>(
        &self,
        name: &str,
        stored: &mut Arc<[u8]>,
        value: &T,
    ) -> Result<bool> {
        let bytes = Arc::from(state_file::encode(FORMAT_VERSION, &(name, value)));
        let is_saved = if let Some(folder) = &self.folder {
            self.write_to_folder(folder, name, Arc::clone(&bytes), Some(stored.clone())).await?
        } else {
            let (path, time) = (name.into(), transfer_time((stored.len() + bytes.len()) as u64));
            match self
                .patiently(async || within(time, s3::replace(&*self.store, &path, stored, &bytes)).await)
                .await
            {
                Err(object_store::Error::NotFound { .. }) => return Err(Error::Away(self.to_string())),
                outcome => outcome?,
            }
        };
        if is_saved {
            *stored = bytes;
        }
        Ok(is_saved)
    }

    /// As [`Self::write`], but on S3 it leaves a file that exists, however late the request lands.
    pub(crate) async fn write_once<T: Serialize>(&self, name: &str, value: &T) -> Result<()> {
        match self.is_folder() {
            true => self.write(name, value).await,
            false => self.write_if(PutMode::Create, name, value).await.map(drop),
        }
    }

    /// Returns false if the store says that the condition does not hold.
    async fn write_if<T: Serialize>(&self, mode: PutMode, name: &str, value: &T) -> Result<bool> {
        let path = name.into();
        let bytes = PutPayload::from(state_file::encode(FORMAT_VERSION, &(name, value)));
        let put = || s3::put_if(&*self.store, &path, &bytes, mode.clone());
        let time = transfer_time(bytes.content_length() as u64);
        Ok(self.patiently(async || within(time, put()).await).await?)
    }

    /// Waits for a folder that is away, full or failing.
    async fn write_to_folder(
        &self,
        folder: &Folder,
        name: &str,
        bytes: Arc<[u8]>,
        expected: Option<Arc<[u8]>>,
    ) -> Result<bool> {
        let (began, unwritable) =
            (Instant::now(), |error| Error::Unwritable(format!("{self}/{name}"), error));
        loop {
            // A write that hangs is not made again, since it could still replace a later one's file.
            let (time, file) = (transfer_time(bytes.len() as u64).max(self.patience), name.to_owned());
            let (folder, bytes, expected) = (folder.clone(), bytes.clone(), expected.clone());
            let write =
                timeout(time, spawn_blocking(move || folder.write(&file, &bytes, expected.as_deref()))).await;
            let error =
                match write.map_err(io::Error::from).and_then(|ended| Ok(ended?)).map_err(unwritable)? {
                    Ok(is_saved) => {
                        self.has_answered.store(true, Relaxed);
                        return Ok(is_saved);
                    }
                    Err(error) => error,
                };
            let is_away = error.kind() == io::ErrorKind::NotFound;
            if began.elapsed() >= self.patience || !(is_away || self.has_answered.load(Relaxed)) {
                return Err(if is_away { Error::Away(self.to_string()) } else { unwritable(error) });
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    pub(crate) async fn read<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        self.decode(name, FORMAT_VERSION, &self.fetch(name).await?)
    }

    /// Reads a file whose contents were an `Old` up to the format `last_old`.
    pub(crate) async fn read_either<Old: DeserializeOwned, T: DeserializeOwned>(
        &self,
        name: &str,
        last_old: u32,
        upgrade: impl FnOnce(Old) -> T,
    ) -> Result<T> {
        self.decode_either(name, &self.fetch(name).await?, last_old, upgrade)
    }

    pub(crate) fn decode_either<Old: DeserializeOwned, T: DeserializeOwned>(
        &self,
        name: &str,
        bytes: &[u8],
        last_old: u32,
        upgrade: impl FnOnce(Old) -> T,
    ) -> Result<T> {
        match self.decode::<Old>(name, last_old, bytes) {
            Err(Error::Unreadable(StateFileError::Newer { .. })) => self.decode(name, FORMAT_VERSION, bytes),
            old => old.map(upgrade),
        }
    }

    fn decode<T: DeserializeOwned>(
        &self,
        name: &str,
        version: impl Into<Version>,
        bytes: &[u8],
    ) -> Result<T> {
        let shown = format!("{self}/{name}");
        let (written_as, value): (String, T) =
            state_file::decode(&shown, version, bytes).map_err(Error::Unreadable)?;
        self.newest_format.fetch_max(state_file::version_of(bytes).unwrap_or(0), Relaxed);
        if written_as == name { Ok(value) } else { Err(Error::Misplaced(shown)) }
    }

    /// Waits for a folder that is away. A file is missing only if the backup was there before and after the attempt.
    pub(crate) async fn fetch(&self, name: &str) -> Result<Vec<u8>> {
        let Some(folder) = &self.folder else { return self.fetch_now(name).await };
        let is_away = async || matches!(tokio::fs::try_exists(&folder.witness).await, Ok(false));
        let began = Instant::now();
        loop {
            let was_away = is_away().await;
            match self.fetch_now(name).await {
                Err(Error::Missing(_)) if was_away || is_away().await => {}
                outcome => return outcome,
            }
            if began.elapsed() >= self.patience {
                return Err(Error::Away(self.to_string()));
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn fetch_now(&self, name: &str) -> Result<Vec<u8>> {
        let get = async || {
            let found = within(transfer_time(0), self.store.get(&name.into())).await?;
            within(transfer_time(found.meta.size), found.bytes()).await
        };
        match self.patiently(get).await {
            Err(error) if s3::lacks_bucket(&error) && !self.is_new => Err(error.into()),
            Err(object_store::Error::NotFound { .. }) => Err(Error::Missing(format!("{self}/{name}"))),
            found => Ok(found?.into()),
        }
    }

    async fn patiently<T>(&self, call: impl AsyncFn() -> object_store::Result<T>) -> object_store::Result<T> {
        // One slow attempt may outlast the patience, so that counts from the first failure.
        let mut failing_since = None;
        loop {
            let outcome = call().await;
            // S3 also refuses for passing causes, such as a conflicting write or a request that was signed too long ago.
            let may_pass = match &outcome {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => false,
                Err(error) if s3::is_not_implemented(error) => false,
                Err(_) => self.has_answered.load(Relaxed),
            };
            if !may_pass || failing_since.get_or_insert_with(Instant::now).elapsed() >= self.patience {
                self.has_answered.fetch_or(!self.is_folder(), Relaxed);
                return outcome;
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
            newest_format: Arc::default(),
            location: "s3://slow".into(),
            mark: String::new(),
            folder: None,
            store: Arc::new(ThrottledStore::new(InMemory::new(), config)),
            patience: Duration::from_secs(60),
            has_answered: Arc::new(true.into()),
            is_new: false,
        };
        let large = "x".repeat(4 << 20);
        archive.write("large", &large).await.unwrap();
        assert!(archive.read::<String>("large").await.unwrap() == large);
        let stuck = archive.write("small", &"x").await.unwrap_err();
        assert!(stuck.to_string().contains("no answer in 30s"), "{stuck}");
    }

    #[tokio::test]
    async fn a_folder_that_has_taken_a_write_may_fail_for_a_while() {
        let root = tempfile::tempdir().unwrap();
        let mut archive = Archive::create(root.path().to_str().unwrap(), Duration::from_secs(600)).unwrap();
        archive.begin_backup("id").unwrap();
        let obstacle = root.path().join("id/seals");
        std::fs::create_dir(&obstacle).unwrap();
        archive.write("id/seals", &1).await.expect_err("at first, a failure is more likely a wrong setting");
        archive.write("id/other", &1).await.unwrap();
        let mend = async {
            sleep(RETRY_PAUSE / 2).await;
            std::fs::remove_dir(&obstacle).unwrap();
        };
        tokio::join!(archive.write("id/seals", &2), mend).0.unwrap();
        assert_eq!(archive.read::<i32>("id/seals").await.unwrap(), 2);
    }

    #[tokio::test]
    async fn of_several_writers_that_went_on_from_one_file_in_a_folder_only_one_replaces_it() {
        let root = tempfile::tempdir().unwrap();
        let mut archive = Archive::create(root.path().to_str().unwrap(), Duration::from_secs(600)).unwrap();
        archive.begin_backup("id").unwrap();
        archive.write("id/seals", &0).await.unwrap();
        let first = Arc::from(archive.fetch("id/seals").await.unwrap());
        let save = async |writer| {
            archive.replace("id/seals", &mut Arc::clone(&first), &writer).await.unwrap().then_some(writer)
        };
        let saved = Vec::from_iter(futures::future::join_all((1..9).map(save)).await.into_iter().flatten());
        assert_eq!(saved, [archive.read::<i32>("id/seals").await.unwrap()]);
    }
}
