//! Downloads a model from Hugging Face, once for each revision.

use std::{
    env, fs,
    io::{self, Read},
    path::{Path, PathBuf},
    time::Duration,
};

use serde::Deserialize;
use tempfile::TempDir;
use ureq::{
    Agent, BodyReader,
    config::RedirectAuthHeaders,
    tls::{RootCerts, TlsConfig},
};

use crate::{Problem, files};

const ANSWER_PATIENCE: Duration = Duration::from_secs(300);
/// Enough for half a gigabyte on a slow line.
const DOWNLOAD_PATIENCE: Duration = Duration::from_secs(3600);
/// The list of tensors at the start of a BERT model's weights is far shorter.
const HEADER_BYTES: u64 = 1 << 20;

/// Each part also becomes a folder's name, so none may lead out of the cache.
fn is_part(text: &str) -> bool {
    !text.is_empty()
        && !text.starts_with('.')
        && text.chars().all(|character| character.is_ascii_alphanumeric() || "._-".contains(character))
}

fn check(name: &str, revision: &str) -> Result<(), Problem> {
    let is_name = name.split_once('/').is_some_and(|(owner, model)| is_part(owner) && is_part(model));
    if is_name && is_part(revision) { Ok(()) } else { Err(Problem::Unknown) }
}

/// The commit that a branch or tag names now.
pub fn commit(name: &str, revision: &str) -> Result<String, Problem> {
    #[derive(Deserialize)]
    struct Revision {
        sha: String,
    }
    check(name, revision)?;
    if revision.len() == 40 && revision.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return Ok(revision.into());
    }
    let answer = get(&format!("api/models/{name}/revision/{revision}"))?.ok_or(Problem::Unknown)?;
    let found: Revision = serde_json::from_reader(io::BufReader::new(answer))
        .map_err(|cause| Problem::Json { file: "description on Hugging Face", cause })?;
    Ok(found.sha)
}

/// A commit's files on their way into the cache. Their folder there appears whole or not at all.
pub struct Download {
    name: String,
    pub commit: String,
    destination: PathBuf,
    /// Nothing if the cache has the files already.
    draft: Option<TempDir>,
}

impl Download {
    /// Fetches all but the weights.
    pub fn begin(name: &str, commit: &str, cache: Option<&Path>) -> Result<Self, Problem> {
        check(name, commit)?;
        let parent = cache.ok_or(Problem::NoCache)?.join(name);
        let mut download =
            Self { name: name.into(), commit: commit.into(), destination: parent.join(commit), draft: None };
        if download.destination.is_dir() {
            return Ok(download);
        }
        fs::create_dir_all(&parent).map_err(Problem::io(&parent))?;
        download.draft = Some(tempfile::tempdir_in(&parent).map_err(Problem::io(&parent))?);
        for file in files::SETTINGS {
            if let Some(content) = download.get(file)? {
                download.save(file, content)?;
            }
        }
        Ok(download)
    }

    pub fn is_cached(&self) -> bool {
        self.draft.is_none()
    }

    /// Where the files are so far.
    pub fn folder(&self) -> &Path {
        self.draft.as_ref().map_or(&self.destination, TempDir::path)
    }

    /// Fetches the weights, and gives the folder that holds all the files.
    pub fn finish(self) -> Result<PathBuf, Problem> {
        let Some(draft) = &self.draft else { return Ok(self.destination) };
        if let Some(file) =
            [files::CONFIG, files::TOKENIZER].into_iter().find(|it| !draft.path().join(it).exists())
        {
            return Err(Problem::MissingFile(file));
        }
        let mut weights = self.get(files::WEIGHTS)?.ok_or(Problem::MissingFile(files::WEIGHTS))?;
        let mut start = Vec::new();
        weights
            .by_ref()
            .take(HEADER_BYTES)
            .read_to_end(&mut start)
            .map_err(Problem::io(&self.destination))?;
        check_precision(&start)?;
        eprintln!("Downloading the model {} into {}...", self.name, self.destination.display());
        self.save(files::WEIGHTS, start.chain(weights))?;
        match fs::rename(draft.path(), &self.destination) {
            // Another process may have been quicker.
            Err(error) if !self.destination.is_dir() => Err(Problem::io(self.destination)(error)),
            _ => Ok(self.destination),
        }
    }

    fn get(&self, file: &str) -> Result<Option<BodyReader<'static>>, Problem> {
        get(&format!("{}/resolve/{}/{file}", self.name, self.commit))
    }

    fn save(&self, file: &str, mut content: impl Read) -> Result<(), Problem> {
        save(&mut content, &self.folder().join(file)).map_err(Problem::io(self.destination.join(file)))
    }
}

/// Takes a damaged folder out of the cache. The first such is kept, since another cluster may have recorded just these files.
pub fn set_aside(folder: &Path) -> Result<(), Problem> {
    let aside = folder.with_added_extension("damaged");
    eprintln!("The model in {} is damaged, so it is downloaded again.", folder.display());
    match if aside.exists() { fs::remove_dir_all(folder) } else { fs::rename(folder, aside) } {
        // Another process may have been quicker.
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(Problem::io(folder)(error)),
        _ => Ok(()),
    }
}

/// Refuses weights that are not float32, by the JSON that follows the file's first eight bytes. A list that can't be
/// read here is left to the loader, which checks the whole file.
fn check_precision(start: &[u8]) -> Result<(), Problem> {
    let mut json = serde_json::Deserializer::from_slice(start.get(8..).unwrap_or_default());
    let tensors = serde_json::Map::deserialize(&mut json).unwrap_or_default();
    let embeddings = tensors.iter().find(|(name, _)| name.ends_with("word_embeddings.weight"));
    match embeddings.map(|(_, tensor)| &tensor["dtype"]).filter(|kind| *kind != "F32") {
        Some(kind) => Err(Problem::Unsupported(format!("its weights are {kind}, where F32 is needed"))),
        None => Ok(()),
    }
}

fn save(content: &mut impl io::Read, path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let mut file = fs::File::create(path)?;
    io::copy(content, &mut file)?;
    file.sync_all()
}

/// Nothing, if there is no such file.
fn get(path: &str) -> Result<Option<BodyReader<'static>>, Problem> {
    let endpoint = env::var("HF_ENDPOINT").unwrap_or_else(|_| "https://huggingface.co".into());
    let url = format!("{}/{path}", endpoint.trim_end_matches('/'));
    download(url, env::var("HF_TOKEN").ok())
}

fn download(url: String, token: Option<String>) -> Result<Option<BodyReader<'static>>, Problem> {
    let config = Agent::config_builder()
        .tls_config(TlsConfig::builder().root_certs(RootCerts::PlatformVerifier).build())
        // The hub redirects to its own cache, which needs the token, and to other hosts, which must not get it.
        .redirect_auth_headers(RedirectAuthHeaders::SameHost)
        .timeout_connect(Some(Duration::from_secs(30)))
        .timeout_recv_response(Some(ANSWER_PATIENCE))
        .timeout_recv_body(Some(DOWNLOAD_PATIENCE));
    let mut request = config.build().new_agent().get(&url);
    if let Some(token) = token {
        request = request.header("Authorization", format!("Bearer {token}"));
    }
    match request.call() {
        Ok(response) => Ok(Some(response.into_body().into_reader())),
        Err(ureq::Error::StatusCode(404)) => Ok(None),
        Err(cause) => Err(Problem::Download { url, cause: cause.into() }),
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Write},
        net::TcpListener,
    };

    #[test]
    fn the_token_follows_a_redirect_only_within_its_host() {
        for (host, is_kept) in [("127.0.0.1", true), ("localhost", false)] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let port = listener.local_addr().unwrap().port();
            let hub = std::thread::spawn(move || {
                [format!("307 Moved\r\nlocation: http://{host}:{port}/cached"), "200 OK".into()].map(
                    |answer| {
                        let mut stream = listener.accept().unwrap().0;
                        let lines = BufReader::new(&stream).lines().map(Result::unwrap);
                        let head: String = lines.take_while(|line| !line.is_empty()).collect();
                        write!(stream, "HTTP/1.1 {answer}\r\nconnection: close\r\ncontent-length: 0\r\n\r\n")
                            .unwrap();
                        head.contains("Bearer secret")
                    },
                )
            });
            super::download(format!("http://127.0.0.1:{port}/file"), Some("secret".into())).unwrap();
            assert_eq!(hub.join().unwrap(), [true, is_kept]);
        }
    }
}
