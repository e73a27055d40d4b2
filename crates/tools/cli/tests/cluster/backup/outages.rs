//! A store that fails for a while, or that two backups race for.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use axum::{
    Router,
    body::Bytes,
    http::{Method, StatusCode, Uri},
};
use tokio::net::TcpListener;

use super::{
    Place,
    refusals::{backed_up, refused},
};

#[derive(Default)]
struct Bucket {
    objects: HashMap<String, Bytes>,
    /// How many writes of the manifest are still to fail.
    failures: usize,
    /// Makes the manifest appear only after the next read of it.
    hides_manifest: bool,
}

impl Bucket {
    fn answer(&mut self, method: &Method, path: &str, body: Bytes) -> Result<Bytes, StatusCode> {
        let is_manifest = path.ends_with("/manifest");
        if method == Method::GET {
            let is_hidden = is_manifest && std::mem::take(&mut self.hides_manifest);
            return self.objects.get(path).filter(|_| !is_hidden).cloned().ok_or(StatusCode::NOT_FOUND);
        }
        if is_manifest && self.failures > 0 {
            self.failures -= 1;
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
        self.objects.insert(path.into(), body);
        Ok(Bytes::new())
    }
}

#[tokio::test]
async fn a_backup_sits_out_an_outage_and_never_replaces_another() {
    // More than the S3 client retries by default.
    let bucket = Arc::new(Mutex::new(Bucket { failures: 12, ..Bucket::default() }));
    let served = bucket.clone();
    let router = Router::new().fallback(async move |method: Method, uri: Uri, body: Bytes| {
        ([("etag", "\"0\"")], served.lock().unwrap().answer(&method, uri.path(), body))
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let place = Place::s3(&listener.local_addr().unwrap().to_string());
    tokio::spawn(axum::serve(listener, router).into_future());

    let source = backed_up(&place).await;
    assert_eq!(bucket.lock().unwrap().failures, 0);
    let first = place.run("backup verify", None).await.unwrap();

    bucket.lock().unwrap().hides_manifest = true;
    refused(place.run("backup create", Some(&source)).await, "already holds a backup");
    assert_eq!(place.run("backup verify", None).await.unwrap().lines().next(), first.lines().next());
}
