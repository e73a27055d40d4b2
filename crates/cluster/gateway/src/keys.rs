//! API keys, and the file that lists them.
//!
//! A key is 256 random bits. The file holds only its hash, so reading the file grants nothing.

mod filter;

use std::{
    collections::BTreeMap,
    fmt, fs,
    io::{self, Write},
    num::NonZeroU16,
    os::unix::fs::{MetadataExt, fchown},
    path::{Path, PathBuf},
    str::FromStr,
    sync::Arc,
};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tempfile::NamedTempFile;
use tidemark_core::{Index, Timestamp};

pub use self::filter::KeyFilter;
pub(crate) use self::filter::not_null;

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
    #[error("the key {0:?} has a filter, so its only role must be search")]
    FilterOfWriter(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Key {
    /// Names the caller in the audit log.
    pub name: String,
    pub roles: Vec<Role>,
    /// Its weight under overload. The usual one is left out of the file, which earlier programs can then still read.
    #[serde(default = "usual_share", skip_serializing_if = "is_usual_share")]
    pub share: NonZeroU16,
    /// Programs that know no filters refuse a file that has one.
    #[serde(default, deserialize_with = "not_null", skip_serializing_if = "Option::is_none")]
    filter: Option<KeyFilter>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires: Option<Timestamp>,
    /// BLAKE3 of the secret, in hex.
    hash: String,
    /// It stands for a signed token, and is another caller than any key of its name.
    #[serde(skip)]
    is_token: bool,
}

fn usual_share() -> NonZeroU16 {
    NonZeroU16::MIN
}

fn is_usual_share(share: &NonZeroU16) -> bool {
    *share == usual_share()
}

impl Key {
    /// A key with the usual share, and as yet no secret.
    pub fn new(name: &str, roles: &[Role]) -> Self {
        Self {
            name: name.into(),
            roles: roles.into(),
            share: usual_share(),
            filter: None,
            expires: None,
            hash: String::new(),
            is_token: false,
        }
    }

    pub(crate) fn of_token(subject: String, expires: Timestamp, filter: Option<KeyFilter>) -> Self {
        Self {
            name: subject,
            filter,
            expires: Some(expires),
            is_token: true,
            ..Self::new("", &[Role::Search])
        }
    }

    pub fn with_filter(self, filter: Option<KeyFilter>) -> Self {
        Self { filter, ..self }
    }

    pub fn with_expiry(self, expires: Option<Timestamp>) -> Self {
        Self { expires, ..self }
    }

    pub(crate) fn filter(&self) -> Option<&KeyFilter> {
        self.filter.as_ref()
    }

    pub(crate) fn is_token(&self) -> bool {
        self.is_token
    }

    /// `key` or `token`, and its name. People may choose their own subjects, so none can pass for more of a line.
    pub(crate) fn in_logs(&self) -> (&'static str, String) {
        const ESCAPED: &AsciiSet =
            &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'@').remove(b'|').remove(b'+');
        match self.is_token {
            true => ("token", utf8_percent_encode(&self.name, ESCAPED).to_string()),
            false => ("key", self.name.clone()),
        }
    }

    /// Tokens are too many to have a label each.
    pub(crate) fn in_metrics(&self) -> &str {
        if self.is_token { "(tokens)" } else { &self.name }
    }

    /// A writer learns of filings by writing, so no wall could hold one.
    fn check(&self) -> Result<(), KeyFileError> {
        match self.filter.is_none() || self.may_only_search() {
            true => Ok(()),
            false => Err(KeyFileError::FilterOfWriter(self.name.clone())),
        }
    }

    pub fn with_share(self, share: NonZeroU16) -> Self {
        Self { share, ..self }
    }

    /// Stands for every caller of a gateway that has no keys.
    pub fn local() -> Self {
        Self::new("local", &[Role::Admin])
    }

    pub fn may_only_search(&self) -> bool {
        self.roles.iter().all(|role| *role == Role::Search)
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
        let file: KeyFile<&RawValue> =
            serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(malformed)?;
        if file.version > VERSION {
            return Err(KeyFileError::Newer { path: path.into(), version: file.version });
        }
        let keys: Vec<Arc<Key>> = serde_json::from_str(file.keys.get()).map_err(malformed)?;
        keys.iter().try_for_each(|key| key.check())?;
        Ok(Self(keys.into_iter().map(|key| (key.hash.clone(), key)).collect()))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Key> {
        self.0.values().map(|key| &**key)
    }

    /// Only hashes are compared, so the time taken says nothing about any secret.
    pub fn find(&self, secret: &str) -> Option<&Arc<Key>> {
        self.0.get(blake3::hash(secret.as_bytes()).to_hex().as_str())
    }

    /// A new file beside `path` with these keys, synced. It takes the owner and the permissions of `old`, since
    /// a gateway that can't read it would keep the keys that it had.
    fn write_beside(&self, path: &Path, old: Option<&fs::File>) -> io::Result<NamedTempFile> {
        let mut keys: Vec<_> = self.iter().collect();
        keys.sort_by_key(|key| &key.name);
        let mut file = NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        if let Some(old) = old {
            copy_access(old, file.as_file()).map_err(|error| {
                let advice = "cannot keep its owner and permissions; run this as its owner or as root";
                io::Error::new(error.kind(), format!("{advice} ({error})"))
            })?;
        }
        writeln!(file, "{}", serde_json::to_string_pretty(&KeyFile { version: VERSION, keys })?)?;
        file.as_file().sync_all()?;
        Ok(file)
    }
}

fn copy_access(from: &fs::File, to: &fs::File) -> io::Result<()> {
    /// Where Linux keeps what `setfacl` grants.
    const ACCESS_LIST: &str = "system.posix_acl_access";
    let metadata = from.metadata()?;
    fchown(to, Some(metadata.uid()), Some(metadata.gid()))?;
    to.set_permissions(metadata.permissions())?;
    let mut list = vec![0; 64 << 10];
    if let Ok(length) = rustix::fs::fgetxattr(from, ACCESS_LIST, &mut list[..]) {
        rustix::fs::fsetxattr(to, ACCESS_LIST, &list[..length], rustix::fs::XattrFlags::empty())?;
    }
    Ok(())
}

/// Opens the file that `path` leads to, and locks it against other commands. Also gives its own path, since
/// replacing a symbolic link would leave the file that gateways read as it was.
fn lock(path: &Path) -> io::Result<(fs::File, PathBuf)> {
    loop {
        let target = fs::canonicalize(path)?;
        let file = fs::File::open(&target)?;
        file.lock()?;
        // Whoever had the lock before may have replaced the file.
        if file.metadata()?.ino() == fs::metadata(&target)?.ino() {
            return Ok((file, target));
        }
    }
}

/// Replaces the file in one step, so that a running gateway never reads half of it.
fn change(path: &Path, edit: impl FnOnce(&mut Keys) -> Result<(), KeyFileError>) -> Result<(), KeyFileError> {
    let failed = |source| KeyFileError::Io { path: path.into(), source };
    let (locked, target) = lock(path).map_err(failed)?;
    let mut keys = Keys::load(&target)?;
    edit(&mut keys)?;
    let replace = || {
        keys.write_beside(&target, Some(&locked))?.persist(&target)?;
        fs::File::open(target.parent().unwrap_or(&target))?.sync_all()
    };
    replace().map_err(failed)
}

/// [`add`]s a key that has only a name and roles.
pub fn create(path: &Path, name: &str, roles: &[Role]) -> Result<String, KeyFileError> {
    add(path, Key::new(name, roles))
}

/// Adds a key to the file, making the file if need be, and returns its secret, which is kept nowhere.
pub fn add(path: &Path, key: Key) -> Result<String, KeyFileError> {
    if key.name.is_empty() || key.roles.is_empty() {
        return Err(KeyFileError::Incomplete);
    }
    key.check()?;
    if !path.exists() {
        let make = || {
            Ok(Keys::default().write_beside(&std::path::absolute(path)?, None)?.persist_noclobber(path)?)
        };
        // Another command may have made it meanwhile.
        make().map(drop).or_else(|source: io::Error| match source.kind() {
            io::ErrorKind::AlreadyExists => Ok(()),
            _ => Err(KeyFileError::Io { path: path.into(), source }),
        })?;
    }
    let secret = format!("tm_{}", URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>()));
    let hash = blake3::hash(secret.as_bytes()).to_string();
    change(path, |keys| {
        if keys.iter().any(|other| other.name == key.name) {
            return Err(KeyFileError::NameTaken(key.name));
        }
        keys.0.insert(hash.clone(), Arc::new(Key { hash, ..key }));
        Ok(())
    })?;
    Ok(secret)
}

/// Removes a key from the file. Gateways that read this file refuse it within a few seconds.
pub fn revoke(path: &Path, name: &str) -> Result<(), KeyFileError> {
    change(path, |keys| match keys.0.extract_if(.., |_, key| key.name == name).count() {
        0 => Err(KeyFileError::UnknownName(name.into())),
        _ => Ok(()),
    })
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
    fn a_filter_keeps_every_condition_and_digit_while_other_keys_change() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("keys.json");
        let json = r#"{"$not": {"matter": "M-7"}, "$not": {"client": 123456789012345678901234567891}}"#;
        let walled = |role| Key::new("ann", &[Role::Search, role]).with_filter(Some(json.parse().unwrap()));
        assert!(matches!(add(&path, walled(Role::Admin)), Err(KeyFileError::FilterOfWriter(_))));
        let secret = add(&path, walled(Role::Search)).unwrap();
        create(&path, "bob", &[Role::Search]).unwrap();

        let keys = Keys::load(&path).unwrap();
        let fields = [
            r#"{"matter": "M-7"}"#,
            r#"{"client": 123456789012345678901234567891}"#,
            r#"{"client": 123456789012345678901234567892}"#,
        ];
        let filter = keys.find(&secret).unwrap().filter().unwrap();
        assert_eq!(fields.map(|it| filter.passes(it)), [false, false, true]);

        for (roles, filter) in [("search", "null"), ("admin", "{}")] {
            let key = format!(r#"{{"name": "a", "hash": "0", "roles": ["{roles}"], "filter": {filter}}}"#);
            fs::write(&path, format!(r#"{{"version": 1, "keys": [{key}]}}"#)).unwrap();
            assert!(Keys::load(&path).is_err(), "{key}");
        }
    }

    #[test]
    fn commands_that_run_together_lose_no_change() {
        let folder = tempfile::tempdir().unwrap();
        let path = &folder.path().join("keys.json");
        std::thread::scope(|scope| {
            for thread in 0..4 {
                scope.spawn(move || {
                    for round in 0..5 {
                        create(path, &format!("gone-{thread}"), &[Role::Admin]).unwrap();
                        create(path, &format!("kept-{thread}-{round}"), &[Role::Search]).unwrap();
                        revoke(path, &format!("gone-{thread}")).unwrap();
                    }
                });
            }
        });
        let keys = Keys::load(path).unwrap();
        assert_eq!((keys.iter().count(), keys.iter().filter(|key| key.may_only_search()).count()), (20, 20));
    }

    #[test]
    fn a_change_keeps_the_files_owner_and_reaches_it_through_a_link() {
        let folder = tempfile::tempdir().unwrap();
        let (path, link) = (folder.path().join("keys.json"), folder.path().join("link.json"));
        let secret = create(&path, "analyst", &[Role::Search]).unwrap();
        std::os::unix::fs::symlink(&path, &link).unwrap();
        if std::os::unix::fs::chown(&path, Some(4321), Some(4322)).is_err() {
            eprintln!("only root can give a file away, so its owner is the tester");
        }
        let access = || fs::metadata(&path).map(|file| (file.uid(), file.gid(), file.mode())).unwrap();
        let before = access();
        revoke(&link, "analyst").unwrap();
        assert_eq!(access(), before);
        assert!(Keys::load(&path).unwrap().find(&secret).is_none());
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
