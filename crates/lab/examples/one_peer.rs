//! What one peer of a big world costs its machine. Linux only.
//!
//! ```text
//! murmuration-lab record scenarios/skyreach.toml --seconds 60 --out skyreach.inputs
//! cargo run --release -p murmuration-lab --example one_peer -- skyreach.inputs
//! ```
//!
//! The recording is played to the shipped core at its real pace, with nothing memoised. Every datagram
//! on it also comes in over a real link from a child process, every datagram of the core's goes out
//! over one, and every record is synced to a real log. The core takes its inputs from the recording
//! rather than from those, so that it keeps to the course that its 9,999 peers answered.
//!
//! This is an example rather than a command of the lab so that it has the players' allocator.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io::Write;
use std::iter::Peekable;
use std::path::Path;
use std::pin::pin;
use std::process::{Command, Stdio};
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use murmuration::lab::{self, LogThread};
use murmuration::seam::Transport;
use murmuration::{Bytes, Contact, Options, World};
use murmuration_core::{Config, Identity, Output, Peer, Ticket, Time};
use murmuration_hooks::{Hooks, Insecure, keyed, signing_with};
use murmuration_lab::recording::{self, Input};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

const REPORT_EVERY: Duration = Duration::from_secs(10);
/// A busy core's tick. The driver lets the transport rest in between.
const TICK: Duration = Duration::from_millis(6);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [path] => measure(path.as_ref()).await,
        [path, _child] => speak_for_the_world(path.as_ref()).await,
        _ => bail!("usage: one_peer RECORDING"),
    }
}

fn options(world: &World, data_dir: &Path) -> Options {
    let mut options = Options::new(lab::world_file(world.clone(), [0; 32]), data_dir);
    options.listen = ([127, 0, 0, 1], 0).into();
    options
}

struct Player {
    peer: Peer,
    transport: Box<dyn Transport>,
    log: LogThread,
    events: u64,
}

impl Player {
    fn give(&mut self, now: Time, input: Input) -> Result<()> {
        let peer = &mut self.peer;
        match input {
            Input::Start { .. } => bail!("the recording starts twice"),
            Input::Broadcast { payload, key } => {
                _ = peer.broadcast(now, payload, key.as_ref().and_then(keyed))
            }
            Input::Datagram { from, bytes, .. } => peer.handle_datagram(now, from, &bytes),
            Input::Timeout => peer.handle_timeout(now),
            Input::Synced(through) => peer.handle_synced(now, through),
            Input::Read { ticket, records } => peer.handle_read(now, Ticket(ticket), records),
            Input::Landmark { position, bytes_sent } => {
                let status = peer.status(now);
                let on_course =
                    (status.position, status.counters.bytes_sent) == (position, bytes_sent);
                ensure!(
                    on_course,
                    "the core has changed since this recording was made; make another"
                );
            }
        }
        let mut appends = Vec::new();
        while let Some(output) = peer.poll_output() {
            match output {
                // The routes are to simulated addresses, so the child does all the dialling.
                Output::Send { to, datagram, .. } => self.transport.send(to, None, datagram),
                Output::Append(record) => appends.push(record),
                Output::Deliver(block) => self.events += block.events().len() as u64,
                _ => {}
            }
        }
        if !appends.is_empty() {
            self.log.append(appends);
        }
        Ok(())
    }

    /// Plays the recording up to `until`. Returns the log's totals, unless the recording ends first.
    async fn play(
        &mut self,
        recording: &mut Peekable<impl Iterator<Item = (Time, Input)>>,
        instant_of: impl Fn(Time) -> Instant,
        until: Instant,
    ) -> Result<Option<murmuration::LogStats>> {
        let mut alarm = pin!(sleep(Duration::ZERO));
        poll_fn(|cx| {
            let now = Instant::now();
            while let Some((time, input)) = recording.next_if(|&(time, _)| instant_of(time) <= now)
            {
                self.give(time, input)?;
            }
            self.transport.rest(true);
            while self.transport.poll(cx).is_ready() {}
            let log = self.log.poll(cx)?;
            if recording.peek().is_none() || until <= now {
                return Poll::Ready(Ok(recording.peek().map(|_| log)));
            }
            while alarm.as_mut().poll(cx).is_ready() {
                alarm.as_mut().reset(Instant::now() + TICK);
            }
            Poll::Pending
        })
        .await
    }

    /// Running totals, in the order of the report's columns.
    fn totals(&self, log: murmuration::LogStats) -> Result<[f64; 7]> {
        let (wire, stat) = (self.transport.stats(), procfs::process::Process::myself()?.stat()?);
        let cpu_s = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
        Ok([
            self.events as f64,
            100.0 * cpu_s,
            wire.packets_received as f64,
            wire.packets_sent as f64,
            wire.bytes_sent as f64 * 8e-6,
            log.syncs as f64,
            log.bytes_written as f64 / 1e6,
        ])
    }
}

async fn measure(path: &Path) -> Result<()> {
    let mut recording = recording::play(path)?.peekable();
    let Some((start, Input::Start { world, secret, contact, recovered, seed })) = recording.next()
    else {
        bail!("this is not a recording");
    };
    let dir = tempfile::tempdir()?;
    let options = options(&world, dir.path());
    let (here, transport) = lab::transport(&options, secret)?;
    let mut child = Command::new(std::env::current_exe()?);
    let mut child = child.arg(path).arg("child").stdin(Stdio::piped()).spawn()?;
    let (Contact { addr, relay, .. }, identity) = (contact, Identity::from_secret(secret));
    let config = Config {
        shared: signing_with(&Insecure),
        never_ran: false,
        speaks: murmuration_core::params::VERSION,
        world,
        identity,
        addr,
        relay,
        roots: Default::default(),
        found: false,
    };
    let mut peer = Peer::new(config, recovered, seed, start)?;
    peer.assume_first_run();
    let mut player = Player { peer, transport, log: LogThread::open(&options)?, events: 0 };

    sleep(Duration::from_secs(1)).await;
    writeln!(child.stdin.as_mut().context("it is piped")?, "{here}")?;
    let began = Instant::now();
    println!("second  members     MiB  events/s   CPU %    in/s   out/s  Mbit/s syncs/s disk MB/s");
    let (mut until, mut before) = (began + REPORT_EVERY, player.totals(Default::default())?);
    while let Some(log) =
        player.play(&mut recording, |time| began + time.since(start), until).await?
    {
        let pages = procfs::process::Process::myself()?.statm()?.resident;
        let mib = (pages * procfs::page_size()) as f64 / f64::from(1 << 20);
        let members = player.peer.status(start + (until - began)).members;
        print!("{:6} {members:8} {mib:7.1}  ", (until - began).as_secs());
        let after = player.totals(log)?;
        for (after, before) in after.iter().zip(before) {
            print!("{:8.1}", (after - before) / REPORT_EVERY.as_secs_f64());
        }
        println!();
        (until, before) = (until + REPORT_EVERY, after);
    }
    child.wait()?;
    Ok(())
}

/// Sends each of the recording's datagrams from a socket with its sender's key.
async fn speak_for_the_world(path: &Path) -> Result<()> {
    let mut recording = recording::play(path)?;
    let Some((start, Input::Start { world, .. })) = recording.next() else {
        bail!("this is not a recording")
    };
    let options = options(&world, Path::new(""));
    let to: Contact = std::io::stdin().lines().next().context("no contact")??.parse()?;
    let (began, mut speakers) = (Instant::now(), HashMap::new());
    for (time, input) in recording {
        let Input::Datagram { from, secret, bytes } = input else { continue };
        if began + time.since(start) > Instant::now() {
            sleep_until(began + time.since(start)).await;
        }
        if speakers.get(&from).is_none_or(mpsc::UnboundedSender::is_closed) {
            let (sender, datagrams) = mpsc::unbounded_channel();
            tokio::spawn(speak(lab::transport(&options, secret)?.1, to, datagrams));
            speakers.insert(from, sender);
        }
        speakers[&from].send(bytes)?;
    }
    Ok(())
}

/// One far end, until its connection has closed for want of use.
async fn speak(
    mut transport: Box<dyn Transport>,
    to: Contact,
    mut datagrams: mpsc::UnboundedReceiver<Bytes>,
) {
    let mut was_open = false;
    poll_fn(|cx| {
        while let Poll::Ready(Some(datagram)) = datagrams.poll_recv(cx) {
            transport.send(to.id, Some(to), datagram);
        }
        while transport.poll(cx).is_ready() {}
        let is_open = transport.stats().connections > 0;
        if std::mem::replace(&mut was_open, is_open) && !is_open {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    })
    .await;
}
