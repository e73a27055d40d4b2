//! One client's connection: TLS, then HTTP/1.1 or HTTP/2.
//!
//! Under overload, HTTP/1.1 clients open ever more connections, and a TLS handshake costs as much as a
//! search. Handshakes therefore run on one thread of low priority, where a storm of them delays only new
//! connections, never open ones or the gateway's calls to the cluster.

use std::{
    future::pending,
    io,
    net::SocketAddr,
    pin::{Pin, pin},
    sync::Arc,
    thread,
    time::Duration,
};

use axum::{
    Router,
    extract::{ConnectInfo, Request},
    http::Method,
};
use futures::TryFutureExt;
use hyper::{
    body::Incoming,
    server::conn::{http1, http2},
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::graceful::GracefulConnection,
    service::TowerToHyperService,
};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream},
    net::TcpStream,
    runtime::{self, Handle},
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use super::{
    outflow::{LONGEST_WAIT, PIECE_BYTES},
    unsent::{Account, Unsent},
};

/// How long requests in flight get to finish when the gateway stops.
pub const STOP_GRACE: Duration = Duration::from_secs(3);
/// Also how long a connection may be idle. The usual clients' own limits are lower, so they close
/// first.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// Every connection may hold this much before any key is checked.
const HEADER_BYTES: usize = 32 << 10;
const BUFFER_BYTES: usize = 128 << 10;
/// An HTTP/2 connection that begins no request for that long is told to close. Its last answers get this long.
const LAST_ANSWERS_TIME: Duration = Duration::from_secs(600);

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// So many may wait for the thread, which is about what it finishes within the timeout while the cores are busy. More wait in the
/// kernel. One that waits for its client costs the thread nothing, and does not count.
const MAX_HANDSHAKES: usize = 1024;
/// Leaves handshakes about a quarter of a core while the others want it all.
const HANDSHAKE_NICE: i32 = 5;

/// Enough for one connection to carry a busy gateway's searches at 200 ms each.
const MAX_STREAMS: u32 = 1024;
/// Lets one upload run at 100 MB/s over a round trip of 10 ms.
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 4 << 20;
/// Each frame of a body wakes its handler, and the default of 16 KiB would cut a usual batch into ten.
const FRAME_BYTES: u32 = 256 << 10;
const PING_EVERY: Duration = Duration::from_secs(60);
/// After a write to an HTTP/2 connection, further answers gather for this long, or up to this size.
const GATHER_TIME: Duration = Duration::from_millis(1);
const GATHER_BYTES: usize = 64 << 10;

/// The thread that makes TLS handshakes. It ends when this is dropped.
pub struct Handshakes {
    acceptor: TlsAcceptor,
    thread: Handle,
    turns: Arc<Semaphore>,
    _running: oneshot::Sender<()>,
}

/// A place in the thread's queue.
pub struct Handshake {
    acceptor: TlsAcceptor,
    thread: Handle,
    turn: OwnedSemaphorePermit,
}

impl Handshakes {
    pub fn start(acceptor: &TlsAcceptor) -> io::Result<Self> {
        let mut config = (**acceptor.config()).clone();
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        let runtime = runtime::Builder::new_current_thread().enable_time().build()?;
        let (thread, (running, dropped)) = (runtime.handle().clone(), oneshot::channel());
        thread::Builder::new().name("handshakes".into()).spawn(move || {
            tidemark_env::lower_priority(HANDSHAKE_NICE);
            let _ = runtime.block_on(dropped);
        })?;
        let turns = Arc::new(Semaphore::new(MAX_HANDSHAKES));
        Ok(Self { acceptor: Arc::new(config).into(), thread, turns, _running: running })
    }

    pub async fn turn(&self) -> Handshake {
        let turn = self.turns.clone().acquire_owned().await.expect("the semaphore is never closed");
        Handshake { acceptor: self.acceptor.clone(), thread: self.thread.clone(), turn }
    }
}

/// A slow reader's kernel makes room in large steps. A stalled reader's answer is dropped sooner, by its own deadline.
fn with_timeout<S: AsyncWrite>(socket: S) -> Pin<Box<TimeoutWriter<S>>> {
    let mut socket = TimeoutWriter::new(socket);
    socket.set_timeout(Some(LONGEST_WAIT));
    Box::pin(socket)
}

pub async fn serve(
    socket: TcpStream,
    tls: Option<Handshake>,
    router: Router,
    unsent: Unsent,
    stopping: CancellationToken,
) {
    let Ok(peer) = socket.peer_addr() else { return };
    let _ = socket.set_nodelay(true);
    // Else the kernel takes megabytes, and no more until a third have gone, so that a slow reader seems to have stalled.
    let _ = SockRef::from(&socket).set_tcp_notsent_lowat(PIECE_BYTES as u32);
    if let Some(Handshake { acceptor, thread, turn }) = tls {
        let socket = with_timeout(socket);
        let handshake = thread.spawn(async move {
            drop(turn);
            timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await
        });
        let Ok(Ok(Ok(stream))) = handshake.await else { return };
        let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        converse(Box::new(stream), is_http2, peer, router, unsent, stopping).await;
    } else {
        // Without TLS, an HTTP/2 client opens with "PRI", which is no HTTP/1.1 method.
        let mut start = [0; 3];
        let peeked = stopping.run_until_cancelled(timeout(HEADER_TIMEOUT, socket.peek(&mut start))).await;
        if let Some(Ok(Ok(_))) = peeked {
            converse(with_timeout(socket), &start == b"PRI", peer, router, unsent, stopping).await;
        }
    }
}

/// Hyper drops a handler's future when its client hangs up or cancels, which stops the work.
async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    is_http2: bool,
    peer: SocketAddr,
    router: Router,
    unsent: Unsent,
    stopping: CancellationToken,
) {
    let service = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(ConnectInfo(peer));
        service.call(request)
    });
    if !is_http2 {
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            .max_header_size(HEADER_BYTES)
            .max_buf_size(BUFFER_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        return run(connection, pending(), &stopping).await;
    }
    let last_request = Arc::new(Mutex::new(None));
    let idle = until_idle(last_request.clone());
    let closed = CancellationToken::new();
    let account = Account::new(unsent, closed.clone());
    let service = service_fn(move |request: Request<Incoming>| {
        *last_request.lock() = Some(Instant::now());
        let (account, is_get) = (account.clone(), request.method() == Method::GET);
        service.call(request).map_ok(move |answer| account.count(answer, is_get))
    });
    let (reader, writer) = tokio::io::split(stream);
    let (written, gathered) = tokio::io::duplex(GATHER_BYTES);
    let connection = http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .max_concurrent_streams(MAX_STREAMS)
        // A client whose searches all time out at once cancels them all, and is not an attacker.
        .max_pending_accept_reset_streams(MAX_STREAMS as usize)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .max_send_buf_size(PIECE_BYTES)
        .keep_alive_interval(PING_EVERY)
        // A ping queues behind what a slow client has yet to read.
        .keep_alive_timeout(LONGEST_WAIT)
        .serve_connection(TokioIo::new(tokio::io::join(reader, written)), service);
    let conversation = async {
        Box::pin(run(connection, idle, &stopping)).await;
        Ok(())
    };
    closed
        .run_until_cancelled(futures::future::try_join(conversation, write_gathered(gathered, writer)))
        .await;
}

/// Ends once no request has begun for [`HEADER_TIMEOUT`], with the time that those in flight may still take.
async fn until_idle(last_request: Arc<Mutex<Option<Instant>>>) -> Duration {
    sleep(HEADER_TIMEOUT).await;
    loop {
        let Some(last) = *last_request.lock() else { return Duration::ZERO };
        if last.elapsed() >= HEADER_TIMEOUT {
            return LAST_ANSWERS_TIME;
        }
        sleep_until(last + HEADER_TIMEOUT).await;
    }
}

async fn run(
    connection: impl GracefulConnection,
    idle: impl Future<Output = Duration>,
    stopping: &CancellationToken,
) {
    let mut connection = pin!(connection);
    let grace = tokio::select! {
        _ = connection.as_mut() => return,
        () = stopping.cancelled() => STOP_GRACE,
        grace = idle => grace,
    };
    connection.as_mut().graceful_shutdown();
    tokio::select! {
        _ = timeout(grace, connection) => {}
        () = async { stopping.cancelled().await; sleep(STOP_GRACE).await } => {}
    }
}

/// Hyper writes each answer by itself. This puts those of one wave into one record and one system call.
async fn write_gathered(mut gathered: DuplexStream, mut writer: impl AsyncWrite + Unpin) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(GATHER_BYTES);
    while gathered.read_buf(&mut buffer).await? > 0 {
        writer.write_all(&buffer).await?;
        writer.flush().await?;
        if buffer.len() < GATHER_BYTES / 2 {
            sleep(GATHER_TIME).await;
        }
        buffer.clear();
    }
    writer.shutdown().await
}

#[cfg(test)]
mod tests {
    use axum::{
        body::Body,
        response::Response,
        routing::{any, get},
    };
    use hyper::client::conn::http2::SendRequest;

    use super::*;
    use crate::http::unsent::MOST_BYTES;

    fn connect() -> (DuplexStream, tokio::task::JoinHandle<()>) {
        let (client, server) = tokio::io::duplex(1 << 16);
        let router = Router::new().route("/slow", get(async || sleep(2 * HEADER_TIMEOUT).await));
        (
            client,
            tokio::spawn(async {
                converse(
                    server,
                    true,
                    ([127, 0, 0, 1], 1).into(),
                    router,
                    Unsent::default(),
                    CancellationToken::new(),
                )
                .await
            }),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn a_socket_waits_for_a_reader_that_makes_room_in_large_steps_but_not_for_ever() {
        let (mut client, socket) = tokio::io::duplex(1);
        let writing = tokio::spawn(async { with_timeout(socket).write_all(b"abc").await });
        sleep(Duration::from_secs(100)).await;
        assert!(!writing.is_finished());
        client.read_u8().await.unwrap();
        assert_eq!(writing.await.unwrap().unwrap_err().kind(), io::ErrorKind::TimedOut);
    }

    /// The timeouts count from the last piece that the socket took, so it must not take far more than its client reads.
    #[tokio::test]
    async fn the_socket_takes_little_more_of_an_answer_than_its_client_has_room_for() {
        let taken = Arc::new(Mutex::new(0));
        let counted = taken.clone();
        let answer = async move || {
            Body::from_stream(futures::stream::repeat_with(move || {
                *counted.lock() += PIECE_BYTES;
                io::Result::Ok(vec![0; PIECE_BYTES])
            }))
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = tokio::net::TcpSocket::new_v4().unwrap();
        client.set_recv_buffer_size(PIECE_BYTES as u32).unwrap();
        let mut client = client.connect(listener.local_addr().unwrap()).await.unwrap();
        let (socket, router) = (listener.accept().await.unwrap().0, Router::new().route("/", get(answer)));
        tokio::spawn(serve(socket, None, router, Unsent::default(), CancellationToken::new()));
        client.write_all(b"GET / HTTP/1.1\r\nhost: a\r\n\r\n").await.unwrap();
        client.read_u8().await.unwrap();
        sleep(Duration::from_millis(200)).await;
        assert!(*taken.lock() <= 10 * PIECE_BYTES, "{} bytes", taken.lock());
    }

    /// A new connection that has taken the heads of its answers, and has left their bodies unread. Four such fill the bound.
    async fn ask_much(
        unsent: &Unsent,
        method: Method,
    ) -> (tokio::task::JoinHandle<()>, Vec<Response<Incoming>>, SendRequest<Body>) {
        static ANSWER: [u8; PIECE_BYTES] = [0; _];
        let router = Router::new().route("/", any(async || &ANSWER[..]));
        let (client, server) = tokio::io::duplex(1 << 16);
        let peer = ([127, 0, 0, 1], 1).into();
        let served =
            tokio::spawn(converse(server, true, peer, router, unsent.clone(), CancellationToken::new()));
        let mut builder = hyper::client::conn::http2::Builder::new(TokioExecutor::new());
        let handshake = builder.initial_stream_window_size(1024).handshake(TokioIo::new(client));
        let (mut sender, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        let mut answers = Vec::new();
        for _ in 0..MOST_BYTES / (2 * PIECE_BYTES) / 4 {
            let request = Request::builder().method(&method).uri("http://localhost/");
            answers.push(sender.send_request(request.body(Body::empty()).unwrap()).await.unwrap());
        }
        (served, answers, sender)
    }

    async fn length_of(answer: Response<Incoming>) -> usize {
        axum::body::to_bytes(Body::new(answer.into_body()), usize::MAX).await.unwrap().len()
    }

    #[tokio::test(start_paused = true)]
    async fn unread_answers_past_the_bound_close_the_connections_that_have_waited_longest() {
        let (unsent, mut clients) = (Unsent::default(), Vec::new());
        for place in 0..6 {
            clients.push(ask_much(&unsent, Method::POST).await);
            // The first reads all, and so holds nothing.
            for answer in clients[place].1.extract_if(.., |_| place == 0) {
                assert_eq!(length_of(answer).await, PIECE_BYTES);
            }
        }
        sleep(Duration::from_secs(1)).await;
        let closed = Vec::from_iter(clients.iter().map(|(served, ..)| served.is_finished()));
        assert_eq!(closed, [false, true, false, false, false, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn clients_that_ask_faster_than_they_read_are_refused_and_not_cut_off() {
        let (unsent, mut clients) = (Unsent::default(), Vec::new());
        for _ in 0..5 {
            clients.push(ask_much(&unsent, Method::GET).await);
        }
        let mut served = Vec::new();
        for (_, answers, _sender) in clients {
            let (whole, refused): (Vec<_>, Vec<_>) = answers.into_iter().partition(|it| it.status() == 200);
            assert!(refused.iter().all(|it| it.status() == 429));
            served.push(whole.len());
            for answer in whole {
                assert_eq!(length_of(answer).await, PIECE_BYTES);
            }
        }
        assert_eq!(served, [512, 512, 512, 16, 16]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_http2_connection_that_never_says_more_is_closed() {
        let (mut client, served) = connect();
        client.write_all(b"PRI * HT").await.unwrap();
        timeout(HEADER_TIMEOUT + STOP_GRACE, served).await.unwrap().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_http2_connection_is_closed_after_its_last_answer() {
        let (client, served) = connect();
        let handshake = hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(client));
        let (mut sender, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        let request = Request::get("http://localhost/slow").body(Body::empty()).unwrap();
        assert_eq!(sender.send_request(request).await.unwrap().status(), 200);
        timeout(HEADER_TIMEOUT, served).await.unwrap().unwrap();
    }
}
