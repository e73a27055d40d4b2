//! Why a backup or a restore stopped.

use std::io;

use tidemark_env::state_file::StateFileError;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0} is neither a folder nor s3://BUCKET/PREFIX")]
    Location(String),
    #[error("cannot make the folder {0}: {1}")]
    Folder(String, io::Error),
    #[error("the backup is no longer in {0}: was its volume unmounted, or was it moved or removed?")]
    Away(String),
    #[error("cannot write {0}: {1}")]
    Unwritable(String, io::Error),
    #[error(
        "S3 needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT to \
         use the machine's role"
    )]
    NoCredentials,
    #[error("{given} needs {needed} too")]
    HalfCredentials { given: String, needed: String },
    #[error("{name} {fault}")]
    Variable { name: String, fault: &'static str },
    #[error("{advice}. The backup's store failed: {cause}")]
    Setting { advice: &'static str, cause: object_store::Error },
    #[error("the backup's store failed: {0}")]
    Store(object_store::Error),
    #[error(
        "a backup needs conditional writes, or a late write could take seals out of it, and this store ignores {0}; use \
         a folder or another store"
    )]
    IgnoresCondition(&'static str),
    #[error("{0} holds no whole backup: it has no manifest, which is written last")]
    NoManifest(String),
    #[error("{0} already holds a backup; choose another place")]
    AlreadyExists(String),
    #[error("the backup is incomplete: {0} is missing")]
    Missing(String),
    #[error("the backup is damaged: {0} holds another file's contents")]
    Misplaced(String),
    #[error("the backup cannot be used: {0}")]
    Unreadable(StateFileError),
    #[error(
        "the backup is of a later level than this cluster's, which is {0}; upgrade the cluster and finish that first"
    )]
    LaterLevel(tidemark_core::Level),
    #[error("cannot {task}: {cause}")]
    Cluster { task: String, cause: String },
    #[error("this is not the cluster that the backup was made from; make a new backup of it")]
    OtherCluster,
    #[error(
        "the backup has {backup} and the cluster has {cluster}; create a cluster that matches the backup"
    )]
    OtherVectors { backup: String, cluster: String },
    #[error("the cluster already holds documents; restore into a new one")]
    NotEmpty,
    #[error(
        "the cluster already holds documents: this backup has been restored into it in full, so nothing was done. To go \
         back to the backup, restore into a new cluster"
    )]
    AlreadyRestored,
    #[error("the cluster holds part of backup {0}; finish that restore, or use a new cluster")]
    OtherRestore(String),
    #[error(
        "the old cluster's last seals could not be read, so the restore is unfinished; run it again: {0}"
    )]
    LastSeals(Box<Error>),
    #[error("another follower keeps changing the backup in {0}; stop that one, and try again")]
    OtherFollower(String),
    #[error("no follower has that id; `tidemark backup followers` lists them")]
    NoSuchFollower,
}

/// Not a source, because its own message already has the whole chain.
impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Self {
        match crate::s3::advice(&error) {
            Some(advice) => Self::Setting { advice, cause: error },
            None => Self::Store(error),
        }
    }
}
