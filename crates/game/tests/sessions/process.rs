//! A player in a process of its own, which a test can kill. It pays its next number five times a second.
//!
//! The process runs the test that started it, which begins with [`play_if_child`].

use std::fmt::Debug;
use std::io::{BufRead, BufReader, Write, stdin};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio, exit};
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::{Duration, Instant};
use std::{env, thread};

use murmuration::seam::Seams;
use murmuration::{
    Contact, LedgerVersion, Node, Options, OwnerKey, PeerId, Phase, Position, SettingsChange,
    Stopped, WorldFile,
};
use murmuration_core::{Peer, Shared};
use murmuration_game::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::bank::*;
use crate::support::{Player, options, patiently};

const ROLE: &str = "MURMURATION_TEST_ROLE";
const PAYS_EVERY: Duration = Duration::from_millis(200);
const FRAME: Duration = Duration::from_millis(10);

#[derive(Clone, Serialize, Deserialize)]
pub struct Role {
    /// It has the files `world`, `world.wasm`, `patch` and `owner`, and each player's folder.
    pub dir: PathBuf,
    pub name: String,
    pub contact: Option<Contact>,
    /// Whether it has the next release of the library, and both versions of the rules.
    pub is_updated: bool,
    pub first_coin: u32,
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    Activate,
    ChangeSettings,
    Ban(PeerId),
    StopPaying,
    Quit,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub contact: Option<Contact>,
    pub is_live: bool,
    pub members: usize,
    pub seats: usize,
    pub ledger_version: LedgerVersion,
    pub rollbacks: Option<u8>,
    pub is_ready: bool,
    pub is_patched: bool,
    pub position: Position,
    pub time: Duration,
    /// How many of its calls to `play` have returned.
    pub paid: u32,
    pub stopped: Option<String>,
    /// It has stopped paying, and has no move left in its outbox.
    pub settled: Option<Bank2>,
}

pub struct Process {
    pub role: Role,
    pub report: Report,
    child: Child,
    reports: Receiver<Report>,
}

impl Process {
    pub fn start(role: Role) -> Self {
        let mut child = Command::new(env::current_exe().unwrap())
            .args([thread::current().name().unwrap(), "--exact", "--nocapture", "--quiet"])
            .env(ROLE, serde_json::to_string(&role).unwrap())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let reports = read_lines(child.stdout.take().unwrap());
        Self { role, report: Report::default(), child, reports }
    }

    pub fn order(&self, order: Order) {
        let line = serde_json::to_string(&order).unwrap();
        writeln!(self.child.stdin.as_ref().unwrap(), "{line}").unwrap();
    }

    pub fn kill(&mut self) {
        self.child.kill().unwrap();
    }

    /// Takes in its reports. Gives false once it has ended and all have been read.
    pub fn listen(&mut self) -> bool {
        loop {
            match self.reports.try_recv() {
                Ok(report) => self.report = report,
                Err(error) => return error == std::sync::mpsc::TryRecvError::Empty,
            }
        }
    }

    pub fn id(&self) -> PeerId {
        self.report.contact.unwrap().id
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = (self.child.kill(), self.child.wait());
    }
}

/// The lines that are JSON. The test harness prints others.
fn read_lines<T: DeserializeOwned + Send + 'static>(
    pipe: impl std::io::Read + Send + 'static,
) -> Receiver<T> {
    let (sender, receiver) = channel();
    let lines = BufReader::new(pipe).lines().map_while(Result::ok);
    let mut values = lines.filter_map(|it| serde_json::from_str(&it).ok());
    thread::spawn(move || values.all(|it| sender.send(it).is_ok()));
    receiver
}

/// Returns at once in the test's own process, and never in a player's.
pub fn play_if_child() {
    let Ok(role) = env::var(ROLE) else { return };
    let role: Role = serde_json::from_str(&role).unwrap();
    let world = WorldFile::load(&role.dir.join("world")).unwrap();
    let options = options(&world, &role.dir, &role.name, role.contact);
    if role.is_updated {
        let pay = |state: &Patched<Bank, Bank2>, coin| match state {
            Patched::Old(_) => Patched::Old(Move::Pay(coin)),
            Patched::New(_) => Patched::New(Move::Pay(coin)),
        };
        play(&role, Player::new(updated(options)), pay, Patched::newest)
    }
    let player = Player::<Bank>::new(Node::start(options).unwrap());
    play(&role, player, |_, coin| Move::Pay(coin), |_| None)
}

/// A peer of a later release.
fn updated(options: Options) -> Node {
    let core: fn(_, _, _, _) -> _ =
        |config, log, seed, now| Peer::updated(config, Shared::default(), log, seed, now);
    let (reply, started) = channel();
    let host = async move {
        let seams = Seams { core: Some(core), ..Seams::default() };
        let node = Node::spawn_with(options, seams).await.unwrap();
        let stopped = node.stopped();
        reply.send(node).unwrap();
        stopped.await;
    };
    thread::spawn(|| murmuration::runtime().unwrap().block_on(host));
    started.recv().unwrap()
}

fn play<G: Versions>(
    role: &Role,
    mut player: Player<G>,
    pay: fn(&G, u32) -> G::Move,
    patched: fn(&G) -> Option<&Bank2>,
) -> ! {
    let (orders, node) = (read_lines(stdin()), player.node().clone());
    let (mut pay_at, mut paid, mut told) = (Some(Instant::now()), 0, Report::default());
    loop {
        match orders.recv_timeout(FRAME) {
            Ok(Order::Activate) => {
                _ = player.game.activate(&owner(&role.dir), role.dir.join("patch")).unwrap()
            }
            Ok(Order::ChangeSettings) => insist(role, &node, |node, owner| {
                let change = SettingsChange {
                    rollbacks: Some(Some(2)),
                    capacity_bytes_per_s: Some(1 << 18),
                    ..SettingsChange::default()
                };
                node.change_settings(owner, change).wait()
            }),
            Ok(Order::Ban(cheat)) => {
                insist(role, &node, move |it, owner| it.ban(owner, cheat).wait())
            }
            Ok(Order::StopPaying) => pay_at = None,
            Ok(Order::Quit) => exit(node.leave().wait().is_err().into()),
            Err(RecvTimeoutError::Disconnected) => exit(1),
            Err(RecvTimeoutError::Timeout) => {}
        }
        if let Some(due) = pay_at.filter(|it| *it <= Instant::now()) {
            pay_at = Some(due + PAYS_EVERY);
            match player.game.play(&pay(player.game.state(), role.first_coin + paid)) {
                Ok(_) => paid += 1,
                Err(error) => player.error = Some(error),
            }
        }
        player.update();
        let stopped = player.error.as_ref().map(|error| match error {
            // The world moves on without the last fifth.
            GameError::Stopped(why) if role.is_updated || matches!(why, Stopped::TooOld) => {
                why.to_string()
            }
            other => panic!("{}: {other}", role.name),
        });
        let (game, status) = (&player.game, node.status());
        let report = Report {
            contact: Some(status.contact),
            is_live: status.phase == Phase::Live,
            members: status.members,
            seats: status.council.seats,
            ledger_version: status.ledger_version,
            rollbacks: node.settings().rollbacks,
            is_ready: game.is_ready(),
            is_patched: patched(game.state()).is_some(),
            position: game.position(),
            time: game.time(),
            paid,
            stopped,
            settled: patched(game.state())
                .filter(|_| pay_at.is_none() && game.unsettled() == 0)
                .cloned(),
        };
        if report != told {
            println!("{}", serde_json::to_string(&report).unwrap());
            told = report;
        }
    }
}

fn owner(dir: &Path) -> OwnerKey {
    OwnerKey::load(&dir.join("owner")).unwrap()
}

/// Gives the owner's order while the game goes on, and again if the peer was not live, as on a busy machine.
fn insist<T, E: Debug>(
    role: &Role,
    node: &Node,
    order: impl Fn(&Node, &OwnerKey) -> Result<T, E> + Send + 'static,
) {
    let (node, owner) = (node.clone(), owner(&role.dir));
    thread::spawn(move || {
        patiently(|| order(&node, &owner).map(drop).map_err(|it| format!("{it:?}")))
    });
}
