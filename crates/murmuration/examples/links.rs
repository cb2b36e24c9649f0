//! What the transport costs one peer with 32 links. Linux only.
//!
//! ```text
//! cargo run --release -p murmuration-peer --features lab --example links -- busy|idle ROUND_TRIP_MS LOSS
//! ```
//!
//! `busy` sends two datagrams each way on every link every 50 ms, and `idle` a small one every
//! 500 ms. The 32 far ends, and a proxy that delays and drops real packets, run in a child process,
//! so the figures are the one peer's alone.

use std::future::poll_fn;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use murmuration::seam::{Incoming, Transport};
use murmuration::{Bytes, Contact, Options, PeerId, World, lab};
use murmuration_core::Identity;
use tokio::net::UdpSocket;
use tokio::time::{Instant, interval, sleep, timeout};

const LINKS: u8 = 32;
const WARM_UP: Duration = Duration::from_secs(5);
const RUN: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
struct Load {
    period: Duration,
    sizes: &'static [usize],
    round_trip: Duration,
    loss: f64,
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [kind, round_trip_ms, loss, far @ ..] = &args[..] else {
        return eprintln!("usage: links busy|idle ROUND_TRIP_MS LOSS");
    };
    let (period_ms, sizes) = if kind == "idle" { (500, &[30][..]) } else { (50, &[700, 100][..]) };
    let load = Load {
        period: Duration::from_millis(period_ms),
        sizes,
        round_trip: Duration::from_millis(round_trip_ms.parse().expect("whole milliseconds")),
        loss: loss.parse().expect("a share such as 0.01"),
    };
    if far.is_empty() { measure(load, &args).await } else { far_ends(load).await }
}

fn open(index: u8, ip: [u8; 4]) -> (Contact, Box<dyn Transport>) {
    let mut options = Options::new(lab::world_file(World::new(PeerId([0; 32])), [0; 32]), "");
    options.listen = (ip, 0).into();
    lab::transport(&options, [index; 32]).expect("a loopback socket")
}

/// Sends to each peer in turn, once a period, and counts the bytes sent and received.
async fn exchange(
    transport: &mut dyn Transport,
    peers: &[(PeerId, Option<Contact>)],
    load: Load,
    span: Duration,
) -> (usize, usize) {
    // A peer flushes a quarter of its links at a time.
    let groups = peers.chunks(peers.len().div_ceil(4));
    let mut ticks = interval(load.period / groups.len() as u32);
    let mut groups = groups.cycle();
    let (mut sent, mut received) = (0, 0);
    let work = poll_fn(|cx| {
        while ticks.poll_tick(cx).is_ready() {
            for &(to, route) in groups.next().into_iter().flatten() {
                for &size in load.sizes {
                    transport.send(to, route, Bytes::from(vec![0; size]));
                    sent += size;
                }
            }
        }
        while let Poll::Ready(incoming) = transport.poll(cx) {
            if let Incoming::Datagram { bytes, .. } = incoming {
                received += bytes.len();
            }
        }
        Poll::<()>::Pending
    });
    let _ = timeout(span, work).await;
    (sent, received)
}

async fn far_ends(load: Load) {
    let near = Identity::from_secret([0; 32]).id();
    for index in 1..=LINKS {
        let (contact, mut transport) = open(index, [127, 0, 0, 3]);
        let socket = UdpSocket::bind("127.0.0.4:0").await.expect("a loopback socket");
        println!("{}", Contact { addr: socket.local_addr().expect("it is bound"), ..contact });
        tokio::spawn(proxy(Arc::new(socket), contact.addr, load));
        tokio::spawn(async move {
            sleep(load.period * u32::from(index) / u32::from(LINKS)).await;
            exchange(&mut *transport, &[(near, None)], load, 2 * RUN).await
        });
    }
    sleep(2 * RUN).await;
}

async fn proxy(socket: Arc<UdpSocket>, far: SocketAddr, load: Load) {
    let (mut near, mut buffer) = (far, [0; 2048]);
    while let Ok((length, from)) = socket.recv_from(&mut buffer).await {
        let to = if from == far { near } else { far };
        near = if from == far { near } else { from };
        let (socket, packet) = (socket.clone(), buffer[..length].to_vec());
        if f64::from(getrandom::u32().expect("random bytes")) >= load.loss * f64::from(u32::MAX) {
            tokio::spawn(async move {
                sleep(load.round_trip / 2).await;
                socket.send_to(&packet, to).await
            });
        }
    }
}

async fn measure(load: Load, args: &[String]) {
    let mut far = Command::new(std::env::current_exe().expect("this program's path"));
    let mut far = far.args(args).arg("far").stdout(Stdio::piped()).spawn().expect("a child");
    let lines = BufReader::new(far.stdout.take().expect("it is piped")).lines().take(LINKS.into());
    let contacts = lines.map(|line| line.expect("text").parse::<Contact>().expect("a contact"));
    let peers: Vec<_> = contacts.map(|contact| (contact.id, Some(contact))).collect();

    let (_, mut transport) = open(0, [127, 0, 0, 2]);
    exchange(&mut *transport, &peers, load, WARM_UP).await;
    let (before, cpu_before, start) = (transport.stats(), cpu_seconds(), Instant::now());
    let (sent, received) = exchange(&mut *transport, &peers, load, RUN).await;
    let (after, seconds) = (transport.stats(), start.elapsed().as_secs_f64());
    let wire = (after.bytes_sent - before.bytes_sent) as f64;
    println!(
        "cpu {:.2}%  rss {:.1} MiB  packets {:.0}/s  wire {:.0} kbit/s ({:.3} of the datagrams)  \
         arrived {:.1}%  dials {}",
        100.0 * (cpu_seconds() - cpu_before) / seconds,
        proc_number("status", "VmRSS:") / 1024.0,
        (after.packets_sent - before.packets_sent) as f64 / seconds,
        wire * 8e-3 / seconds,
        wire / sent as f64,
        100.0 * received as f64 / sent as f64,
        after.dials,
    );
    far.kill().and_then(|()| far.wait()).expect("the child is ours");
}

/// The main thread does all the work.
fn cpu_seconds() -> f64 {
    proc_number("schedstat", "") / 1e9
}

fn proc_number(file: &str, key: &str) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).expect("Linux's /proc");
    let word = text.split_once(key).and_then(|(_, rest)| rest.split_whitespace().next());
    word.and_then(|word| word.parse().ok()).expect("a number")
}
