//! `murmuration publish`.

use std::io::{self, BufRead, Read};
use std::time::Duration;

use anyhow::Context;
use murmuration::{Bytes, MAX_PAYLOAD_BYTES, Post, Topic};
use murmuration_cli::{Accepted, Answer, Client, ClientError, Payload, Publication};
use tokio::sync::mpsc;

use super::{Output, Peer};

/// This many of the largest payloads, in base64, fit in one batch.
const LINES_AT_ONCE: usize = 128;
/// One byte over the limit is enough for the peer to refuse, however long the input is.
const READ_BYTES: u64 = MAX_PAYLOAD_BYTES as u64 + 1;

#[derive(clap::Args)]
pub struct Args {
    /// The payload; without it, standard input is read
    payload: Option<String>,

    /// Publish each line of standard input as an event, in order, waiting when the world is busy
    #[arg(long, conflicts_with_all = ["payload", "key"])]
    lines: bool,

    /// An idempotency key: the same command can then be repeated, and delivers once
    #[arg(long, visible_alias = "idempotency-key")]
    key: Option<String>,

    /// For a retry: a position from before the key's first use, so that even a late one makes no second event
    #[arg(long, value_name = "POSITION", requires = "key")]
    after: Option<u64>,

    /// The topic to publish in
    #[arg(long, value_name = "NAME")]
    topic: Option<Topic>,

    #[command(flatten)]
    peer: Peer,
}

impl Args {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let client = self.peer.client()?;
        if self.lines {
            return publish_lines(&client, self.topic, output).await;
        }
        let mut payload = Vec::new();
        match self.payload {
            Some(text) => payload = text.into_bytes(),
            None => _ = io::stdin().take(READ_BYTES).read_to_end(&mut payload)?,
        }
        let post = Post { topic: self.topic, payload: payload.into() };
        Ok(print(&client.publish_again(post, self.key.as_deref(), self.after).await?, output)?)
    }
}

fn print(accepted: &Accepted, output: Output) -> io::Result<()> {
    output.print(
        accepted,
        format_args!("accepted at position {} as {}", accepted.position, accepted.id),
    )
}

async fn publish_lines(
    client: &Client,
    topic: Option<Topic>,
    output: Output,
) -> anyhow::Result<()> {
    let (sender, mut lines) = mpsc::channel(LINES_AT_ONCE);
    let reader = std::thread::spawn(move || read_lines(&sender, topic));
    let (mut waiting, mut done) = (Vec::new(), 0);
    while !waiting.is_empty() || lines.recv_many(&mut waiting, LINES_AT_ONCE).await > 0 {
        let last = done + waiting.len();
        let in_doubt = |done| {
            format!("lines {} to {last} may have been published, and no later one was", done + 1)
        };
        for outcome in client.publish_batch(waiting.clone()).await.context(in_doubt(done))? {
            match outcome.answer {
                Answer::Accepted(accepted) => print(&accepted, output)?,
                Answer::Problem(problem) if outcome.status == 429 => {
                    tokio::time::sleep(Duration::from_millis(problem.retry_after_ms.unwrap_or(0)))
                        .await;
                    break;
                }
                Answer::Problem(problem) => {
                    let error = ClientError::Api { status: outcome.status, problem };
                    return Err(error).context(match outcome.status {
                        504 => in_doubt(done),
                        _ => format!("line {}", done + 1),
                    });
                }
            }
            waiting.remove(0);
            done += 1;
        }
    }
    reader.join().expect("reading lines does not panic").context("cannot read standard input")
}

fn read_lines(lines: &mpsc::Sender<Publication>, topic: Option<Topic>) -> io::Result<()> {
    loop {
        let mut line = Vec::new();
        if io::stdin().lock().take(READ_BYTES).read_until(b'\n', &mut line)? == 0 {
            return Ok(());
        }
        line.pop_if(|last| *last == b'\n');
        let event = Publication {
            payload: Payload(Bytes::from(line)),
            topic: topic.clone(),
            idempotency_key: None,
            after: None,
        };
        if lines.blocking_send(event).is_err() {
            return Ok(());
        }
    }
}
