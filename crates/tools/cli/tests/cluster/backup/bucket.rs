//! Stands in for S3, and can refuse or hold up a request, which stops a command at a chosen step.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use axum::{
    Router,
    body::Bytes,
    http::{HeaderMap, HeaderValue, Method, StatusCode, Uri},
};
use tokio::{net::TcpListener, time::sleep};

use super::Place;
use crate::harness::eventually;

#[derive(Default)]
pub struct State {
    pub objects: HashMap<String, Bytes>,
    /// The answers to the next writes of a file whose name ends so.
    pub refusals: Vec<(&'static str, StatusCode)>,
    /// The answer to every request, with S3's name for it.
    pub fault: Option<(StatusCode, &'static str)>,
    /// Refuses conditional writes, as some stores do.
    pub lacks_conditions: bool,
    /// Carries out a write whatever this header says, as other stores do.
    pub ignores: Option<&'static str>,
    /// Makes the manifest appear only after the next read of it.
    pub hides_manifest: bool,
    gate: Option<Gate>,
    /// Every write that has been carried out.
    pub writes: Vec<Write>,
}

#[derive(Clone)]
pub struct Write {
    pub path: String,
    pub if_match: Option<HeaderValue>,
    if_absent: bool,
    body: Bytes,
}

struct Gate {
    method: Method,
    ending: &'static str,
    passes: usize,
    is_reached: bool,
}

impl State {
    fn must_wait(&mut self, method: &Method, path: &str) -> bool {
        let is_meant = |gate: &&mut Gate| gate.method == method && path.ends_with(gate.ending);
        let Some(gate) = self.gate.as_mut().filter(is_meant) else { return false };
        gate.is_reached = gate.passes == 0;
        gate.passes = gate.passes.saturating_sub(1);
        gate.is_reached
    }

    /// Leaves out the file's own checksum, with which every file would have the same.
    fn etag(&self, path: &str) -> String {
        format!("\"{}\"", self.objects.get(path).map_or(0, |body| crc32fast::hash(&body[..body.len() - 4])))
    }

    pub fn answer(&mut self, method: &Method, request: Write) -> Result<Bytes, StatusCode> {
        let path = &*request.path;
        if let Some((status, _)) = self.fault {
            return Err(status);
        }
        if method == Method::GET {
            let is_hidden = path.ends_with("/manifest") && std::mem::take(&mut self.hides_manifest);
            return self.objects.get(path).filter(|_| !is_hidden).cloned().ok_or(StatusCode::NOT_FOUND);
        }
        if let Some((_, status)) = self.refusals.pop_if(|(ending, _)| path.ends_with(*ending)) {
            return Err(status);
        }
        if self.lacks_conditions && (request.if_absent || request.if_match.is_some()) {
            return Err(StatusCode::NOT_IMPLEMENTED);
        }
        let has_changed = request.if_match.as_ref().is_some_and(|wanted| *wanted != self.etag(path));
        let exists = request.if_absent && self.objects.contains_key(path);
        let fails = |(header, is_false)| is_false && self.ignores != Some(header);
        if [("If-Match", has_changed), ("If-None-Match", exists)].into_iter().any(fails) {
            return Err(StatusCode::PRECONDITION_FAILED);
        }
        self.objects.insert(path.into(), request.body.clone());
        self.writes.push(request);
        Ok(Bytes::new())
    }
}

pub struct Bucket {
    pub place: Place,
    state: Arc<Mutex<State>>,
}

impl Bucket {
    pub async fn start() -> Self {
        let state = Arc::new(Mutex::new(State::default()));
        let served = state.clone();
        let router =
            Router::new().fallback(async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
                while served.lock().unwrap().must_wait(&method, uri.path()) {
                    sleep(Duration::from_millis(10)).await;
                }
                let request = Write {
                    path: uri.path().into(),
                    if_match: headers.get("if-match").cloned(),
                    if_absent: headers.contains_key("if-none-match"),
                    body,
                };
                let mut state = served.lock().unwrap();
                let answer = state.answer(&method, request).map_err(|status| {
                    let code = state.fault.map_or(status.canonical_reason().unwrap(), |(_, code)| code);
                    (status, format!("<Error><Code>{}</Code></Error>", code.replace(' ', "")))
                });
                ([("etag", state.etag(uri.path()))], answer)
            });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let place = Place::s3(&listener.local_addr().unwrap().to_string());
        tokio::spawn(axum::serve(listener, router).into_future());
        Self { place, state }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Lets `passes` such requests through, and holds up the others until [`Self::open_gate`].
    pub fn close_gate(&self, method: Method, ending: &'static str, passes: usize) {
        self.state().gate = Some(Gate { method, ending, passes, is_reached: false });
    }

    pub async fn wait_at_gate(&self) {
        let is_reached = async || self.state().gate.as_ref().unwrap().is_reached.then_some(());
        eventually("the command reaches the gate", is_reached).await;
    }

    pub fn open_gate(&self) {
        self.state().gate = None;
    }
}
