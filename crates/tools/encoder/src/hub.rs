//! Downloads a model from Hugging Face, once for each revision.

use std::{
    env, fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use serde::Deserialize;
use ureq::{
    Agent, BodyReader,
    config::RedirectAuthHeaders,
    tls::{RootCerts, TlsConfig},
};

use crate::{Problem, files};

const ANSWER_PATIENCE: Duration = Duration::from_secs(300);
/// Enough for half a gigabyte on a slow line.
const DOWNLOAD_PATIENCE: Duration = Duration::from_secs(3600);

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

/// The folder in `cache` that holds a commit's files. It appears whole or not at all.
pub fn fetch(name: &str, commit: &str, cache: Option<&Path>) -> Result<PathBuf, Problem> {
    check(name, commit)?;
    let parent = cache.ok_or(Problem::NoCache)?.join(name);
    let folder = parent.join(commit);
    if folder.is_dir() {
        return Ok(folder);
    }
    eprintln!("Downloading the model {name} into {}...", folder.display());
    fs::create_dir_all(&parent).map_err(Problem::io(&parent))?;
    let draft = tempfile::tempdir_in(&parent).map_err(Problem::io(&parent))?;
    for file in files::ALL {
        match get(&format!("{name}/resolve/{commit}/{file}"))? {
            Some(mut content) => {
                save(&mut content, &draft.path().join(file)).map_err(Problem::io(folder.join(file)))?
            }
            None if files::ALL[..3].contains(&file) => return Err(Problem::MissingFile(file)),
            None => {}
        }
    }
    match fs::rename(draft.path(), &folder) {
        // Another process may have been quicker.
        Err(error) if !folder.is_dir() => Err(Problem::io(folder)(error)),
        _ => Ok(folder),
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
