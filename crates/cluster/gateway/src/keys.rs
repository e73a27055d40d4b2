//! API keys, and the file that lists them.
//!
//! A key is 256 random bits. The file holds only its hash, so reading the file grants nothing.

use std::{
    collections::BTreeMap,
    fmt, fs,
    io::{self, Write},
    path::{Path, PathBuf},
    str::FromStr,
    sync::Arc,
};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use serde::{Deserialize, Serialize};
use tidemark_core::Index;

const VERSION: u32 = 1;

/// What a key may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Role {
    /// Search, read, and place, list and end its own holds.
    Search,
    /// Put into and delete from one index, list what it lacks, and remove its writers.
    Write(Index),
    /// Everything.
    Admin,
}

#[derive(Debug, thiserror::Error)]
#[error("there is no role {0:?}; use search, write:keyword, write:dense, write:token or admin")]
pub struct UnknownRole(String);

impl FromStr for Role {
    type Err = UnknownRole;

    fn from_str(name: &str) -> Result<Self, UnknownRole> {
        let mut roles = [Self::Search, Self::Admin].into_iter().chain(Index::ALL.map(Self::Write));
        roles.find(|role| role.to_string() == name).ok_or_else(|| UnknownRole(name.into()))
    }
}

impl TryFrom<String> for Role {
    type Error = UnknownRole;

    fn try_from(name: String) -> Result<Self, UnknownRole> {
        name.parse()
    }
}

impl From<Role> for String {
    fn from(role: Role) -> Self {
        role.to_string()
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Search => f.write_str("search"),
            Self::Write(index) => write!(f, "write:{index}"),
            Self::Admin => f.write_str("admin"),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum KeyFileError {
    #[error("cannot use the key file {}: {source}", path.display())]
    Io { path: PathBuf, source: io::Error },
    #[error("{} is not a file of API keys: {source}", path.display())]
    Malformed { path: PathBuf, source: serde_json::Error },
    #[error("{} has version {version}, but this Tidemark reads only version {VERSION}; upgrade it", path.display())]
    Newer { path: PathBuf, version: u32 },
    #[error("there is already a key named {0:?}; choose another name, or revoke that key first")]
    NameTaken(String),
    #[error("there is no key named {0:?}")]
    UnknownName(String),
    #[error("a key needs a name and at least one role")]
    Incomplete,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Key {
    /// Names the caller in the audit log.
    pub name: String,
    pub roles: Vec<Role>,
    /// BLAKE3 of the secret, in hex.
    hash: String,
}

impl Key {
    /// Stands for every caller of a gateway that has no keys.
    pub fn local() -> Self {
        Self { name: "local".into(), roles: vec![Role::Admin], hash: String::new() }
    }

    pub fn has_any(&self, roles: &[Role]) -> bool {
        self.roles.iter().any(|role| *role == Role::Admin || roles.contains(role))
    }
}

#[derive(Serialize, Deserialize)]
struct KeyFile<T> {
    version: u32,
    keys: T,
}

/// The keys of one file.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Keys(BTreeMap<String, Arc<Key>>);

impl Keys {
    pub fn load(path: &Path) -> Result<Self, KeyFileError> {
        let text =
            fs::read_to_string(path).map_err(|source| KeyFileError::Io { path: path.into(), source })?;
        let malformed = |source| KeyFileError::Malformed { path: path.into(), source };
        let file: KeyFile<serde_json::Value> =
            serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(malformed)?;
        if file.version > VERSION {
            return Err(KeyFileError::Newer { path: path.into(), version: file.version });
        }
        let keys: Vec<Arc<Key>> = serde_json::from_value(file.keys).map_err(malformed)?;
        Ok(Self(keys.into_iter().map(|key| (key.hash.clone(), key)).collect()))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Key> {
        self.0.values().map(|key| &**key)
    }

    /// Only hashes are compared, so the time taken says nothing about any secret.
    pub fn find(&self, secret: &str) -> Option<&Arc<Key>> {
        self.0.get(blake3::hash(secret.as_bytes()).to_hex().as_str())
    }

    /// Replaces the file in one step, so that a running gateway never reads half of it.
    fn save(&self, path: &Path) -> Result<(), KeyFileError> {
        let mut keys: Vec<_> = self.iter().collect();
        keys.sort_by_key(|key| &key.name);
        let write = || -> io::Result<()> {
            let whole = std::path::absolute(path)?;
            let folder = whole.parent().unwrap_or(&whole);
            let mut file = tempfile::NamedTempFile::new_in(folder)?;
            if let Ok(old) = fs::metadata(path) {
                file.as_file().set_permissions(old.permissions())?;
            }
            writeln!(file, "{}", serde_json::to_string_pretty(&KeyFile { version: VERSION, keys })?)?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            fs::File::open(folder)?.sync_all()
        };
        write().map_err(|source| KeyFileError::Io { path: path.into(), source })
    }
}

/// Adds a key to the file, making the file if need be, and returns its secret, which is kept nowhere.
pub fn create(path: &Path, name: &str, roles: &[Role]) -> Result<String, KeyFileError> {
    if name.is_empty() || roles.is_empty() {
        return Err(KeyFileError::Incomplete);
    }
    let mut keys = match Keys::load(path) {
        Err(KeyFileError::Io { source, .. }) if source.kind() == io::ErrorKind::NotFound => Keys::default(),
        loaded => loaded?,
    };
    if keys.iter().any(|key| key.name == name) {
        return Err(KeyFileError::NameTaken(name.into()));
    }
    let secret = format!("tm_{}", URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>()));
    let hash = blake3::hash(secret.as_bytes()).to_string();
    keys.0.insert(hash.clone(), Arc::new(Key { name: name.into(), roles: roles.into(), hash }));
    keys.save(path)?;
    Ok(secret)
}

/// Removes a key from the file. Gateways that read this file refuse it within a few seconds.
pub fn revoke(path: &Path, name: &str) -> Result<(), KeyFileError> {
    let mut keys = Keys::load(path)?;
    if keys.0.extract_if(.., |_, key| key.name == name).count() == 0 {
        return Err(KeyFileError::UnknownName(name.into()));
    }
    keys.save(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_has_its_roles_until_it_is_revoked() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("keys.json");
        let writer = create(&path, "fleet", &["write:dense".parse().unwrap()]).unwrap();
        let admin = create(&path, "operator", &[Role::Admin]).unwrap();
        assert!(matches!(create(&path, "fleet", &[Role::Search]), Err(KeyFileError::NameTaken(_))));
        assert!(!fs::read_to_string(&path).unwrap().contains(&writer));

        let keys = Keys::load(&path).unwrap();
        assert!(keys.find(&writer).unwrap().has_any(&[Role::Write(Index::Dense)]));
        assert!(!keys.find(&writer).unwrap().has_any(&[Role::Write(Index::Token), Role::Search]));
        assert!(keys.find(&admin).unwrap().has_any(&[Role::Search]));
        assert!(keys.find("").is_none());

        revoke(&path, "fleet").unwrap();
        let keys = Keys::load(&path).unwrap();
        assert!(keys.find(&writer).is_none() && keys.find(&admin).is_some());
    }

    #[test]
    fn a_newer_or_foreign_file_is_refused_and_left_alone() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (text, cause) in
            [(r#"{"version": 2, "keys": {}}"#, "upgrade"), ("hello", "not a file of API keys")]
        {
            fs::write(file.path(), text).unwrap();
            assert!(create(file.path(), "a", &[Role::Search]).unwrap_err().to_string().contains(cause));
            assert_eq!(fs::read_to_string(file.path()).unwrap(), text);
        }
    }
}
