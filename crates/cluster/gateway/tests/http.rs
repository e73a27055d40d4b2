//! The HTTP layer on a real socket, in front of a gateway that has no cluster. A request that gets as far
//! as the service is answered 503.

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use axum::body::{Body, to_bytes};
use hyper::{Request, client::conn::http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::Value;
use tidemark_core::Index;
use tidemark_env::Testbed;
use tidemark_gateway::{
    Gateway,
    http::{Config, Server, ServerError, Tls},
    keys::{self, Role},
};
use tidemark_map::MapClient;
use tidemark_rpc::{Router, Rpc, tls::self_signed};
use tidemark_wire::map::{self, Identity};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::{
    TlsConnector,
    rustls::{
        ClientConfig, RootCertStore,
        crypto::aws_lc_rs::default_provider,
        pki_types::{CertificateDer, pem::PemObject},
    },
};

async fn serve(keys: Option<PathBuf>, tls: Option<Tls>) -> SocketAddr {
    serve_until(keys, tls, std::future::pending()).await
}

async fn serve_until(
    keys: Option<PathBuf>,
    tls: Option<Tls>,
    stop: impl Future<Output = ()> + Send + 'static,
) -> SocketAddr {
    let server =
        Server::bind(Config { address: "127.0.0.1:0".into(), keys, tokens: None, tls, plain_http: false })
            .await
            .unwrap();
    let env = Testbed::new(1).env("gateway:1");
    let rpc = Rpc::new(env.clone());
    let me = Identity { address: "gateway:1".into(), role: map::Role::Gateway, zone: None, spare: false };
    let map = MapClient::join(env.clone(), rpc.clone(), vec!["log:1".into()], me).await.unwrap();
    let address = server.local_addr();
    tokio::spawn(server.serve(Gateway::start(env, rpc, &Router::new(), map), stop, Duration::from_secs(60)));
    address
}

/// Sends everything before reading, as simple clients do. Returns the status and the body.
async fn exchange(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    line: &str,
    headers: &str,
    body: &[u8],
) -> (u16, String) {
    let head =
        format!("{line} HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n{headers}\r\n", body.len());
    stream.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.into())
}

async fn send(address: SocketAddr, line: &str, headers: &str, body: &[u8]) -> (u16, String) {
    exchange(TcpStream::connect(address).await.unwrap(), line, headers, body).await
}

#[tokio::test]
async fn every_error_has_the_same_shape() {
    let address = serve(None, None).await;
    let huge = vec![b' '; (64 << 20) + 1];
    let cases: [(_, _, &[u8], _, _); _] = [
        ("GET /v2/search", "", b"", 404, "not_found"),
        ("POST /v1/indexes/sparse/write", "", b"{}", 404, "not_found"),
        ("GET /v1/search", "", b"", 405, "invalid_request"),
        ("GET /v1/documents/a?sesion=1.1.1", "", b"", 400, "invalid_request"),
        ("GET /v1/documents/%ff", "", b"", 400, "invalid_request"),
        ("POST /v1/search", "", b"{\"txet\": 1}", 400, "invalid_request"),
        ("POST /v1/indexes/dense/write", "", &huge, 413, "too_large"),
        ("POST /v1/search", "origin: https://example.test\r\n", b"{}", 403, "forbidden"),
        ("GET /v1/status", "host: example.test\r\n", b"", 403, "forbidden"),
        ("POST /v1/search", "", b"{\"text\": \"no content type\"}", 503, "unavailable"),
        ("GET /v1/documents/ca1/2019/7", "", b"", 503, "unavailable"),
        ("GET /readyz", "", b"", 503, "unavailable"),
    ];
    for (line, headers, body, status, code) in cases {
        let (found, body) = send(address, line, headers, body).await;
        let error = &serde_json::from_str::<Value>(&body).unwrap()["error"];
        assert_eq!((found, error["code"].as_str()), (status, Some(code)), "{line}: {body}");
        assert!(error["message"].as_str().unwrap().len() > 10, "{line}: {body}");
    }
    let metrics = send(address, "GET /metrics", "", b"").await.1;
    assert!(metrics.contains(r#"tidemark_errors_total{route="/v1/search",code="forbidden"} 1"#), "{metrics}");
}

#[tokio::test]
async fn each_route_in_the_schema_takes_only_its_roles() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("keys.json");
    let roles = [Role::Search, Role::Write(Index::Dense), Role::Write(Index::Token), Role::Admin];
    let secrets = roles.map(|role| keys::create(&path, &role.to_string(), &[role]).unwrap());
    let address = serve(Some(path), None).await;

    let text = send(address, "GET /openapi.json", "", b"").await.1;
    let schema: Value = serde_json::from_str(&text).unwrap();
    for reference in text.split("\"$ref\": \"#").skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(schema.pointer(pointer).is_some(), "{pointer}");
    }
    let mut routes = 0;
    for (path, methods) in schema["paths"].as_object().unwrap().iter().filter(|(path, _)| *path != "/readyz")
    {
        for (method, operation) in methods.as_object().unwrap() {
            let allowed = match operation["operationId"].as_str().unwrap() {
                "search" | "document" | "read" | "list" | "holds" | "place_hold" | "release_hold"
                | "open_receipt" | "field_roles" | "check" | "changes" => [true, false, false, true],
                "write" | "stamp" | "remove_writer" => [false, true, false, true],
                "missing" => [true, true, false, true],
                "status" | "metrics" | "merge_sessions" | "me" => [true; 4],
                _ => [false, false, false, true],
            };
            let line = format!(
                "{} {}",
                method.to_uppercase(),
                path.replace("{index}", "dense").replace(['{', '}'], "")
            );
            for headers in ["", "authorization: Bearer tm_wrong\r\n"] {
                assert_eq!(send(address, &line, headers, b"").await.0, 401, "{line}");
            }
            for (secret, allowed) in secrets.iter().zip(allowed) {
                let status =
                    send(address, &line, &format!("authorization: Bearer {secret}\r\n"), b"").await.0;
                assert!(
                    if allowed { [200, 400, 503].contains(&status) } else { status == 403 },
                    "{line}: {status}"
                );
            }
            routes += 1;
        }
    }
    assert_eq!(routes, 42);
}

#[tokio::test]
async fn a_revoked_key_stops_working_without_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("keys.json");
    let header = format!("authorization: Bearer {}\r\n", keys::create(&path, "a", &[Role::Search]).unwrap());
    let address = serve(Some(path.clone()), None).await;
    assert_eq!(send(address, "GET /metrics", &header, b"").await.0, 200);
    keys::revoke(&path, "a").unwrap();
    let refused = async {
        while send(address, "GET /metrics", &header, b"").await.0 != 401 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), refused).await.unwrap();
}

#[tokio::test]
async fn beyond_loopback_it_needs_keys_and_a_certificate_or_a_flag() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("keys.json");
    keys::create(&path, "analyst", &[Role::Search]).unwrap();
    let bind = async |keys, plain_http| {
        Server::bind(Config { address: "0.0.0.0:0".into(), keys, tokens: None, tls: None, plain_http })
            .await
            .err()
    };
    assert!(matches!(bind(None, true).await, Some(ServerError::NeedsKeys(_))));
    assert!(matches!(bind(Some(path.clone()), false).await, Some(ServerError::NeedsTls(_))));
    assert!(bind(Some(path), true).await.is_none());
}

#[tokio::test]
async fn a_body_that_is_announced_too_large_is_never_asked_for() {
    let mut stream = TcpStream::connect(serve(None, None).await).await.unwrap();
    let head =
        "POST /v1/indexes/dense/write HTTP/1.1\r\ncontent-length: 73400320\r\nexpect: 100-continue\r\n\r\n";
    stream.write_all(head.as_bytes()).await.unwrap();
    let mut answer = [0; 12];
    stream.read_exact(&mut answer).await.unwrap();
    assert_eq!(&answer, b"HTTP/1.1 413");
}

#[tokio::test]
async fn https_is_served_with_either_version_of_http() {
    let (certificate, key) = self_signed(&["localhost"]).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, format!("{certificate}{key}")).unwrap();
    let address = serve(None, Some(Tls { certificate: file.path().into(), key: file.path().into() })).await;

    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(certificate.as_bytes()).unwrap()).unwrap();
    let config =
        ClientConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions();
    let config = config.unwrap().with_root_certificates(roots).with_no_client_auth();
    let connect = async |protocol: &str| {
        let mut config = config.clone();
        config.alpn_protocols = vec![protocol.into()];
        let socket = TcpStream::connect(address).await.unwrap();
        TlsConnector::from(Arc::new(config)).connect("localhost".try_into().unwrap(), socket).await.unwrap()
    };
    let _stalled = TcpStream::connect(address).await.unwrap();
    assert_eq!(exchange(connect("http/1.1").await, "GET /", "", b"").await.0, 200);
    check_http2(connect("h2").await).await;
}

#[tokio::test]
async fn http2_is_served_without_tls_too() {
    check_http2(TcpStream::connect(serve(None, None).await).await.unwrap()).await;
}

/// Many requests at once, with bodies larger than any window or buffer.
async fn check_http2(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) {
    let (sender, connection) = http2::handshake(TokioExecutor::new(), TokioIo::new(stream)).await.unwrap();
    tokio::spawn(connection);
    let send = async |method: &str, address: &str, body: Vec<u8>| {
        let request = Request::builder().method(method).uri(address).body(Body::from(body)).unwrap();
        let (head, body) = sender.clone().send_request(request).await.unwrap().into_parts();
        let body = to_bytes(Body::new(body), usize::MAX).await.unwrap();
        assert!(serde_json::from_slice::<Value>(&body).unwrap().is_object());
        head.status.as_u16()
    };
    let schemas = (0..200).map(|_| send("GET", "https://localhost/openapi.json", Vec::new()));
    assert_eq!(futures::future::join_all(schemas).await, [200; 200]);
    assert_eq!(send("POST", "https://localhost/v1/indexes/dense/write", vec![b' '; 20 << 20]).await, 503);
    assert_eq!(send("GET", "https://example.test/v1/status", Vec::new()).await, 403);
}

#[tokio::test]
async fn a_gateway_that_is_told_to_stop_fails_readyz_and_goes_on_answering() {
    let address = serve_until(None, None, std::future::ready(())).await;
    let (status, body) = send(address, "GET /readyz", "", b"").await;
    assert!(status == 503 && body.contains("stopping"), "{status} {body}");
    assert_eq!(send(address, "GET /openapi.json", "", b"").await.0, 200);
}
