//! Runs a crowd of real clients against real daemons on this machine, and checks every client's stream.
//!
//! One more member runs in this process. Its stream is what the clients' must equal, and its latency is what theirs is
//! compared with. Each client follows one topic, drawn by Zipf's law, or else the whole stream.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use murmuration::client::{Config, Identity, Item, Reading, Start, Topics, Transports};
use murmuration::{Client, Delivery, Gap, Node, Options, Position, Post, Ticket, Topic};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep, timeout};

static START: LazyLock<Instant> = LazyLock::new(Instant::now);
const PAYLOAD_BYTES: usize = 100;
const PATIENCE: Duration = Duration::from_secs(180);

#[derive(Parser)]
struct Args {
    /// The `murmuration` program
    #[arg(long, default_value = "target/release/murmuration")]
    program: PathBuf,
    /// Daemons, each with a gateway
    #[arg(long, default_value_t = 70)]
    members: usize,
    #[arg(long, default_value_t = 3000)]
    clients: usize,
    /// How many of the clients take the whole stream
    #[arg(long, default_value_t = 30)]
    whole: usize,
    #[arg(long, default_value_t = 1000)]
    topics: u32,
    /// What the clients publish together
    #[arg(long, default_value_t = 200)]
    events_per_s: u32,
    #[arg(long, default_value_t = 100)]
    joins_per_s: u32,
    #[arg(long, default_value_t = 30)]
    seconds: u32,
    /// How many daemons to kill halfway
    #[arg(long, default_value_t = 0)]
    kill: usize,
    /// Use WebSockets in place of WebTransport
    #[arg(long)]
    websocket: bool,
}

/// An event as one reader got it.
struct Seen {
    position: Position,
    topic: Option<Topic>,
    /// Of the event, its time and its place.
    digest: u64,
    call: u64,
    latency: Duration,
}

#[derive(Clone, Default)]
struct Stream(Arc<Mutex<Vec<Seen>>>);

impl Stream {
    fn seen(&self) -> MutexGuard<'_, Vec<Seen>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    fn add(&self, Item { delivery, time, place }: Item) {
        assert!(!matches!(delivery, Delivery::Gap(Gap::Lost { .. })), "a stream has a gap");
        let (Delivery::Event(event), mut digest) = (delivery, DefaultHasher::new()) else { return };
        (event.id, &event.payload, time, place.to_string()).hash(&mut digest);
        let call = u64::from_le_bytes(*event.payload.first_chunk().expect("it is one of ours"));
        let latency = START.elapsed() - Duration::from_nanos(call);
        self.seen().push(Seen {
            position: event.position,
            topic: event.topic,
            digest: digest.finish(),
            call,
            latency,
        });
    }
}

struct Player {
    client: Client,
    topic: Option<Topic>,
    stream: Stream,
    joining: Duration,
}

/// Its payload begins with the time of the call, which also tells it from every other.
fn post(topic: Option<Topic>) -> Post {
    let mut payload = (START.elapsed().as_nanos() as u64).to_le_bytes().to_vec();
    payload.resize(PAYLOAD_BYTES, 0);
    Post { topic, payload: payload.into() }
}

fn milliseconds(all: impl IntoIterator<Item = Duration>) -> Value {
    let mut all = Vec::from_iter(all);
    all.sort_unstable();
    let at = |percent: usize| {
        all.get(all.len().saturating_sub(1) * percent / 100).map(Duration::as_millis)
    };
    json!({ "count": all.len(), "p50": at(50), "p99": at(99), "max": at(100) })
}

async fn until(what: &str, patience: Duration, condition: impl Fn() -> bool) -> Result<()> {
    let wait = async {
        while !condition() {
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(patience, wait).await.with_context(|| format!("waiting until {what}"))
}

async fn start_world(args: &Args, folder: &Path) -> Result<(Vec<Child>, Node)> {
    let daemon = |number: usize, words: &[&str]| {
        let mut command = Command::new(&args.program);
        command.args(words).args([
            "--json",
            "--gateway",
            "--log",
            "error",
            "--listen",
            "127.0.0.1:0",
            "--api",
            "127.0.0.1:0",
        ]);
        command.arg("--data").arg(folder.join(number.to_string())).stdout(Stdio::piped());
        command
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot run {}", args.program.display()))
    };
    let (mut daemons, mut line) = (vec![daemon(0, &["host"])?], String::new());
    BufReader::new(daemons[0].stdout.as_mut().expect("it is piped")).read_line(&mut line).await?;
    let ticket =
        serde_json::from_str::<Value>(&line)?["ticket"].as_str().context("no ticket")?.to_owned();
    for number in 1..args.members {
        daemons.push(daemon(number, &["join", &ticket])?);
    }
    let mut options = Options::join(&ticket.parse::<Ticket>()?, folder.join("reference"))?;
    options.listen = "127.0.0.1:0".parse()?;
    let node = Node::start(options)?;
    until("every member has a seat", PATIENCE, || node.status().council.seats > args.members)
        .await?;
    Ok((daemons, node))
}

async fn join_all(args: &Args, node: &Node) -> Result<Vec<Player>> {
    let link = node.link().context("no gateway was heard of")?;
    let transports = if args.websocket { Transports::WebSocket } else { Transports::Encrypted };
    let (mut joins, mut pace) =
        (JoinSet::new(), interval(Duration::from_secs(1) / args.joins_per_s));
    for number in 0..args.clients {
        pace.tick().await;
        let rank =
            f64::from(args.topics + 1).powf(f64::from(getrandom::u32()?) / 2f64.powi(32)) as u32;
        let topic: Option<Topic> =
            (number >= args.whole).then(|| rank.to_string().parse()).transpose()?;
        let identity = Identity::from_secret(blake3::hash(&number.to_le_bytes()).into());
        let topics = topic.clone().map(|it| Topics::new([it])).transpose()?;
        let config = Config {
            link: link.clone(),
            identity,
            start: Start::After(Position(0).into()),
            topics,
        };
        let (began, client, stream) =
            (Instant::now(), Client::spawn(config, transports), Stream::default());
        let (reader, record) = (client.clone(), stream.clone());
        tokio::spawn(async move {
            while let Ok(Reading::Item(item)) = reader.next().await {
                record.add(item);
            }
        });
        joins.spawn(async move {
            timeout(PATIENCE, client.live()).await.with_context(|| client.status().reason)??;
            Ok(Player { client, topic, stream, joining: began.elapsed() })
        });
    }
    joins.join_all().await.into_iter().collect()
}

/// How long the member's own calls take.
async fn probe(node: Node, seconds: u32) -> Vec<Duration> {
    let (mut calls, mut pace) = (JoinSet::new(), interval(Duration::from_secs(1) / 23));
    for _ in 0..23 * seconds {
        pace.tick().await;
        let (began, answer) = (Instant::now(), node.publish(post(None)));
        calls.spawn(async move { answer.await.map(|_| began.elapsed()) });
    }
    calls.join_all().await.into_iter().flatten().collect()
}

#[tokio::main]
async fn main() -> Result<()> {
    let (args, folder) = (Args::parse(), tempfile::tempdir()?);
    rlimit::increase_nofile_limit(u64::MAX)?;
    let (mut daemons, node) = start_world(&args, folder.path()).await?;
    let (reference, mut stream) = (Stream::default(), node.subscribe(Position(0)));
    let record = reference.clone();
    // On a thread of its own, so that it does not queue behind the clients.
    std::thread::spawn(move || {
        while let Ok(Some(delivery)) = stream.next_timeout(Duration::MAX) {
            record.add(Item { delivery, time: stream.time(), place: stream.bookmark() });
        }
    });
    eprintln!("The members are seated. Timing them alone...");
    let alone = probe(node.clone(), args.seconds).await;
    eprintln!("The clients are joining...");
    let players = join_all(&args, &node).await?;
    eprintln!("All are live. Publishing...");

    let (probes, total) =
        (tokio::spawn(probe(node.clone(), args.seconds)), args.events_per_s * args.seconds);
    let (mut calls, mut pace) =
        (JoinSet::new(), interval(Duration::from_secs(1) / args.events_per_s));
    let moves = || players.iter().map(|it| it.client.status().moves).sum::<u64>();
    let moves_before = moves();
    for number in 0..total {
        pace.tick().await;
        if number == total / 2 {
            daemons.drain(..args.kill);
        }
        let player = &players[getrandom::u32()? as usize % players.len()];
        calls.spawn(player.client.publish(post(player.topic.clone()), None)?);
    }
    let (answers, crowded) = (calls.join_all().await, probes.await?);
    let end = node.time() + Duration::from_secs(2);
    let behind = || players.iter().map(|it| it.client.status()).filter(|it| it.time <= end);
    let has_all =
        until("every client has every event", PATIENCE / 12, || behind().count() == 0).await;
    behind().take(3).for_each(|it| {
        eprintln!("One of {} clients that have not reached {end:?}: {it:?}", behind().count())
    });

    let (world, seen) =
        (reference.seen(), Vec::from_iter(players.iter().map(|it| it.stream.seen())));
    let wrong = players.iter().zip(&seen).filter(|(player, own)| {
        let expected = world.iter().filter(|it| player.topic.is_none() || it.topic == player.topic);
        !own.iter().map(|it| it.digest).eq(expected.map(|it| it.digest))
    });
    let (wrong, failed) = (wrong.count(), answers.iter().filter(|it| it.is_err()).count());
    let accepted: HashSet<Position> = answers.iter().flatten().map(|it| it.position).collect();
    let latency = |it: &Seen| accepted.contains(&it.position).then_some(it.latency);
    let repeated = world.len() - world.iter().map(|it| it.call).collect::<HashSet<_>>().len();
    let missing = answers.len() - failed - world.iter().filter_map(latency).count();
    let report = json!({
        "clients": players.len(),
        "wrong_streams": wrong,
        "events": { "failed": failed, "missing": missing, "repeated": repeated },
        "moves": moves() - moves_before,
        "link_to_live_ms": milliseconds(players.iter().map(|it| it.joining)),
        "final_at_the_member_ms": milliseconds(world.iter().filter_map(latency)),
        "final_at_clients_ms": milliseconds(seen.iter().flat_map(|it| it.iter().filter_map(latency))),
        "members_calls_without_clients_ms": milliseconds(alone),
        "members_calls_with_clients_ms": milliseconds(crowded),
    });
    println!("{report:#}");
    ensure!(wrong + failed + missing + repeated == 0, "a promise was broken");
    has_all
}
