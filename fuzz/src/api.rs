//! The HTTP API of a live daemon, over a real socket: a real request, edited.

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use clap::Parser;
use murmuration::{Node, WorldFile};
use murmuration_cli::{Addresses, Daemon, RunArgs};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::time::timeout;

use crate::edit::{Edit, steps};

const PUBLICATION: &str = r#"{"type":"publish","ref":1,"payload":"aGk=","idempotency_key":"k"}"#;
const UPGRADE: &str = "Connection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
    Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n";

/// A request line, headers and a body for each thing that the API reads.
const REQUESTS: &[[&str; 3]] = &[
    ["POST /v1/events", "Idempotency-Key: k\r\n", "payload"],
    [
        "POST /v1/batch",
        "",
        r#"{"events":[{"payload":"aGk=","idempotency_key":"k"},{"payload":""}]}"#,
    ],
    ["GET /v1/events?after=1&cursor=c", "", ""],
    ["GET /v1/events?access_token=t", "Accept: text/event-stream\r\nLast-Event-ID: 1\r\n", ""],
    ["GET /v1/socket?after=1", UPGRADE, PUBLICATION],
    ["PUT /v1/cursors/c", "", r#"{"position":0,"generation":0}"#],
    ["GET /v1/cursors/c", "", ""],
    ["DELETE /v1/cursors/c", "", ""],
    ["PUT /v1/snapshots/1", "", "state"],
    ["GET /v1/snapshot?at_least=1", "", ""],
    ["GET /v1/status", "Origin: http://localhost:1\r\n", ""],
    ["GET /v1/history?after=1", "", ""],
    ["POST /v1/commands", "", "murmuration-command-1:00"],
    ["GET /metrics", "", ""],
];

/// The daemon runs only while an input does, so all coverage is that input's.
static DAEMON: LazyLock<(Runtime, SocketAddr, String, Node)> = LazyLock::new(|| {
    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        run: RunArgs,
    }
    let dir = tempfile::tempdir().unwrap();
    let [world, data] = ["world", "data"].map(|name| dir.path().join(name).display().to_string());
    WorldFile::create(world.as_ref(), |world| world.round_ms = 10).unwrap();
    let paths = ["run", "--world", &world, "--data", &data, "--retention-mib=1", "--found"];
    let args =
        Flags::parse_from(paths.into_iter().chain(["--listen=127.0.0.1:0", "--api=127.0.0.1:0"]))
            .run;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let node = runtime.block_on(async {
        let daemon = Daemon::bind(&args.peer).await.unwrap();
        let node = Node::spawn(args.options().unwrap()).await.unwrap();
        tokio::spawn(daemon.serve(node.clone(), axum::Router::new()));
        node.live().await.unwrap();
        node.publish("first").await.unwrap();
        node
    });
    let token = std::fs::read_to_string(dir.keep().join("data/api-token")).unwrap();
    (runtime, Addresses::read(&args.peer.data).unwrap().api, token.trim().to_owned(), node)
});

pub fn requests(input: &[u8]) {
    let (runtime, address, token, node) = &*DAEMON;
    let Some((&which, edits)) = input.split_first() else { return };
    let [line, headers, body] = REQUESTS[usize::from(which) % REQUESTS.len()];
    let is_socket = headers == UPGRADE;
    let headers = format!("Host: 127.0.0.1\r\nAuthorization: Bearer {token}\r\n{headers}");
    let mut parts = [line, &headers, body].map(|part| part.as_bytes().to_vec());
    for (part, edit) in steps::<(u8, Edit)>(edits, 16) {
        edit.apply(&mut parts[usize::from(part % 3)]);
    }
    let [line, headers, body] = parts;
    let (length, body) = match is_socket {
        // A text frame with a 16-bit length, and a mask of zeros.
        true => {
            (0, [&[0x81, 0xfe][..], &(body.len() as u16).to_be_bytes(), &[0; 4], &body].concat())
        }
        false => (body.len(), body),
    };
    let length = format!("Content-Length: {length}\r\n\r\n");
    let request = [&line, &b" HTTP/1.1\r\n"[..], &headers, length.as_bytes(), &body].concat();

    runtime.block_on(async {
        let mut stream = TcpStream::connect(address).await.expect("the daemon still listens");
        // Closing with a reset keeps millions of inputs from using up the ports.
        stream.set_zero_linger().unwrap();
        // An error means that the daemon hung up, as it may.
        let _ = stream.write_all(&request).await;
        for _ in 0..=u8::from(is_socket) {
            let _ = timeout(Duration::from_millis(20), stream.read(&mut [0; 4096])).await;
        }
    });
    assert!(node.stopped().try_take().is_none(), "a request stopped the peer");
}
