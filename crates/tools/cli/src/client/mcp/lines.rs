//! The protocol's messages, one on each line of standard input and output.
//!
//! The library's own transport drops a line that it can't parse, so that its caller waits for ever. It also rounds long numbers.

use std::{io, pin::Pin, sync::Arc};

use futures::{Sink, StreamExt, sink, stream, stream::BoxStream};
use rmcp::model::{ClientJsonRpcMessage, ServerJsonRpcMessage};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json, value::RawValue};
use tidemark_client::api::json_problem;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Stdout},
    sync::Mutex,
};

const INVALID_REQUEST: i32 = -32600;

/// What can be read of a message whose other parts may not be.
#[derive(Deserialize)]
struct Head {
    id: Option<Value>,
    method: Option<Box<RawValue>>,
}

/// The way to `params.arguments.filter`.
#[derive(Deserialize)]
struct ToFilter<'a> {
    #[serde(borrow)]
    params: Option<Box<Self>>,
    #[serde(borrow)]
    arguments: Option<Box<Self>>,
    #[serde(borrow)]
    filter: Option<&'a RawValue>,
}

type Output = Arc<Mutex<Stdout>>;
type Sender = Pin<Box<dyn Sink<ServerJsonRpcMessage, Error = io::Error> + Send>>;

pub fn transport() -> (Sender, BoxStream<'static, ClientJsonRpcMessage>) {
    let output = Arc::new(Mutex::new(tokio::io::stdout()));
    let sender = sink::unfold(output.clone(), |output, message: ServerJsonRpcMessage| async move {
        send(&output, message).await.map(|()| output)
    });
    let lines = BufReader::new(tokio::io::stdin()).split(b'\n');
    let messages = stream::unfold((lines, output), |(mut lines, output)| async move {
        loop {
            let line = lines.next_segment().await.ok()??;
            let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line);
            match parse(line).map_err(|error| refusal(line, &error)) {
                Ok(message) => return Some((message, (lines, output))),
                Err(Some(refusal)) => {
                    // In a task, since the server may stop asking for messages while it waits to send one.
                    let output = output.clone();
                    tokio::spawn(async move { send(&output, refusal).await }).await.ok()?.ok()?;
                }
                Err(None) => {}
            }
        }
    });
    (Box::pin(sender), messages.boxed())
}

async fn send(output: &Output, message: impl Serialize) -> io::Result<()> {
    let line = serde_json::to_string(&message)? + "\n";
    let mut output = output.lock().await;
    output.write_all(line.as_bytes()).await?;
    output.flush().await
}

/// A tool gets its `filter` as the JSON text that was sent, for the API's own parser.
fn parse(line: &[u8]) -> serde_json::Result<ClientJsonRpcMessage> {
    let mut message: Value = serde_json::from_slice(line)?;
    if let Some(filter) = message.pointer_mut("/params/arguments/filter") {
        let way: ToFilter = serde_json::from_slice(line)?;
        *filter = way.params.and_then(|it| it.arguments?.filter).map(RawValue::get).into();
    }
    serde_json::from_value(message)
}

/// Only a request gets an answer.
fn refusal(line: &[u8], error: &serde_json::Error) -> Option<Value> {
    let Head { id, method } = serde_json::from_str(&String::from_utf8_lossy(line)).ok()?;
    let message = format!("the request can't be read: {}", json_problem(error));
    Some(
        json!({"jsonrpc": "2.0", "id": method.and(id)?, "error": {"code": INVALID_REQUEST, "message": message}}),
    )
}
