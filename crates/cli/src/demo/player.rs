//! One of the demo's peers: the usual daemon, which runs Skyreach's module, with a bot in the same process.

use std::collections::VecDeque;
use std::io::Write;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use murmuration::{Node, PeerId, Phase, Position};
use murmuration_cli::{Daemon, RunArgs, init_logging};
use murmuration_game::{self as game, Outcome, View, Wait};
use serde::{Deserialize, Serialize};
use skyreach::{Action, Bot, Economy, Island, MOVES_PER_DAY, Tally};
use tokio::io::AsyncReadExt;
use tokio::time::{MissedTickBehavior, interval};

const REPORT_EVERY: Duration = Duration::from_millis(200);
const MOVES_SHOWN: usize = 5;

/// The flags that the demo gives each of its peers.
#[derive(clap::Args)]
pub struct PlayerArgs {
    #[command(flatten)]
    run: RunArgs,
    #[arg(long)]
    moves_per_s: u32,
}

/// What a player tells the demo, as one line of JSON on its standard output.
#[derive(Serialize, Deserialize)]
pub struct Report {
    id: PeerId,
    pub listening: SocketAddr,
    pub state: Phase,
    /// Whether it sits on the council, and has the game's rules.
    pub seated: bool,
    reason: String,
    /// With this a page joins as a client.
    link: Option<String>,
    note: Option<String>,
    position: Position,
    day: u64,
    /// The world hash at the end of each day since the last report.
    pub days: Vec<(u64, String)>,
    islands: Vec<Island>,
    tally: Tally,
    /// Illegal moves that this process has seen.
    rejected: u64,
    moves: VecDeque<Move>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Move {
    position: Position,
    player: PeerId,
    action: Option<Action>,
    rejected: bool,
}

/// The latest state, and what has happened that the economy does not remember.
#[derive(Default)]
struct News {
    view: View,
    is_ready: bool,
    rejected: u64,
    note: Option<String>,
    days: Vec<(u64, String)>,
    moves: VecDeque<Move>,
}

/// Plays from when its standard input closes until it is killed, or until nobody reads its reports
/// because the demo has gone.
pub async fn play(args: PlayerArgs) -> Result<()> {
    init_logging(&args.run.peer)?;
    let news = Arc::new(Mutex::default());
    let screen = news.clone();
    let daemon = Daemon::bind(&args.run.peer).await?;
    let daemon = daemon.with_screen(move |next, view| lock(&screen).add(next, view));
    let node = Node::spawn(args.run.options()?).await?;
    tokio::select! {
        served = daemon.serve(node.clone(), axum::Router::new()) => served,
        played = play_and_report(node, &news, args.moves_per_s) => played,
    }
}

fn lock(news: &Mutex<News>) -> MutexGuard<'_, News> {
    news.lock().expect("nothing panics under this lock")
}

fn economy(view: &View) -> Economy {
    view.typed().expect("the demo's world plays by its own module")
}

async fn play_and_report(node: Node, news: &Mutex<News>, moves_per_s: u32) -> Result<()> {
    let mut bot = Bot::new(murmuration_rules::PeerId(node.id().0), getrandom::u64()?);
    let mut moves = interval(Duration::from_secs(1) / moves_per_s);
    let mut reports = interval(REPORT_EVERY);
    moves.set_missed_tick_behavior(MissedTickBehavior::Delay);
    reports.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut starting_gate, mut playing) = (tokio::io::stdin(), false);
    loop {
        tokio::select! {
            _ = starting_gate.read_u8(), if !playing => playing = true,
            _ = moves.tick(), if playing && lock(news).is_ready => {
                let view = lock(news).view.clone();
                drop(node.publish(serde_json::to_vec(&bot.choose(&economy(&view)))?));
            }
            _ = reports.tick() => {
                let line = serde_json::to_string(&lock(news).report(&node))?;
                writeln!(std::io::stdout(), "{line}")?;
            }
        }
    }
}

impl News {
    fn add(&mut self, news: &game::News, view: &View) {
        self.view = view.clone();
        match news {
            &game::News::Move { position, event, ref json, ref outcome, .. } => {
                let (player, action) = (event.broadcaster, serde_json::from_slice(json).ok());
                let rejected = *outcome != Outcome::Taken;
                self.rejected += u64::from(rejected);
                self.moves.push_front(Move { position, player, action, rejected });
                self.moves.truncate(MOVES_SHOWN);
                let economy = economy(view);
                if !rejected && economy.tally().moves.is_multiple_of(MOVES_PER_DAY) {
                    self.days.push((economy.day(), hex::encode(view.state().root())));
                }
            }
            game::News::Ready => self.is_ready = true,
            game::News::Waiting(why, _) => {
                self.is_ready = false;
                if matches!(why, Wait::Gap | Wait::Desync) {
                    self.note = Some("needs a snapshot".to_owned());
                }
            }
            game::News::Loaded(Position(1..)) => self.note = Some("from a snapshot".to_owned()),
            _ => {}
        }
    }

    fn report(&mut self, node: &Node) -> Report {
        let (status, economy) = (node.status(), economy(&self.view));
        Report {
            id: node.id(),
            listening: node.local_addr(),
            state: status.phase,
            seated: status.council.seated && self.view.module().is_some(),
            reason: status.reason,
            link: node.link().map(|it| it.to_string()),
            note: self.note.clone(),
            position: self.view.position(),
            day: economy.day(),
            days: std::mem::take(&mut self.days),
            islands: economy.islands().values().cloned().collect(),
            tally: economy.tally(),
            rejected: self.rejected,
            moves: self.moves.clone(),
        }
    }
}
