//! One of the demo's peers: the usual daemon, with Skyreach and a bot in the same process.

use std::collections::VecDeque;
use std::io::Write;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use murmuration::{Node, PeerId, Phase, Position};
use murmuration_cli::{Daemon, RunArgs, init_logging};
use serde::{Deserialize, Serialize};
use skyreach::{Action, Bot, Game, Island, Step, Tally};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::{MissedTickBehavior, interval};

use super::bid::{Bid, Bidder};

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

/// What the demo tells a player, as one line of JSON on its standard input.
#[derive(Serialize, Deserialize)]
pub enum Instruction {
    /// From now on the bot plays.
    StartBot,
    /// The visitor bids.
    Bid(Action),
}

/// What a player tells the demo, as one line of JSON on its standard output.
#[derive(Serialize, Deserialize)]
pub struct Report {
    id: PeerId,
    pub listening: SocketAddr,
    pub state: Phase,
    /// Whether it sits on the council.
    pub seated: bool,
    seats: usize,
    quorum: usize,
    reason: String,
    note: Option<String>,
    position: Position,
    day: u64,
    /// The world hash at the dawn of each day since the last report.
    pub days: Vec<(u64, String)>,
    islands: Vec<Island>,
    tally: Tally,
    moves: VecDeque<Move>,
    coins: u64,
    /// The islands that the last storm freed.
    struck: Vec<usize>,
    bid: Option<Bid>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Move {
    position: Position,
    player: PeerId,
    action: Option<Action>,
    rejected: bool,
    /// In place of an action: whether the player joined or left.
    joined: Option<bool>,
}

/// What has happened that the economy does not remember.
#[derive(Default)]
struct News {
    note: Option<String>,
    days: Vec<(u64, String)>,
    moves: VecDeque<Move>,
    struck: Vec<usize>,
}

/// Plays until it is killed, or until nobody reads its reports because the demo has gone.
pub async fn play(args: PlayerArgs) -> Result<()> {
    init_logging(&args.run.peer)?;
    let daemon = Daemon::bind(&args.run.peer).await?;
    let node = Node::spawn(args.run.options()?).await?;
    tokio::select! {
        served = daemon.serve(node.clone(), axum::Router::new()) => served,
        played = play_and_report(node, args.moves_per_s) => played,
    }
}

async fn play_and_report(node: Node, moves_per_s: u32) -> Result<()> {
    let (mut game, mut news) = (Game::new(node.clone()), News::default());
    let mut bot = Bot::new(node.id(), getrandom::u64()?);
    let mut moves = interval(Duration::from_secs(1) / moves_per_s);
    let mut reports = interval(REPORT_EVERY);
    moves.set_missed_tick_behavior(MissedTickBehavior::Delay);
    reports.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut instructions, mut playing) = (BufReader::new(tokio::io::stdin()).lines(), false);
    let mut bidder = Bidder::new(node.clone());
    loop {
        tokio::select! {
            Ok(Some(line)) = instructions.next_line() => match serde_json::from_str(&line)? {
                Instruction::StartBot => playing = true,
                Instruction::Bid(action) => bidder.place(action),
            },
            step = game.advance() => {
                let step = step?;
                if bidder.hear(&step) {
                    reports.reset_immediately();
                }
                news.add(step, &game);
            }
            () = bidder.changed() => reports.reset_immediately(),
            // A refused move is simply not made. An accepted one comes back in the stream.
            _ = moves.tick(), if playing => drop(game.act(bot.choose(game.economy()))),
            _ = reports.tick() => {
                let line = serde_json::to_string(&news.report(&node, &game, bidder.bid()))?;
                writeln!(std::io::stdout(), "{line}")?;
            }
        }
    }
}

impl News {
    fn add(&mut self, step: Step, game: &Game) {
        let (economy, position) = (game.economy(), game.economy().position());
        match step {
            Step::Applied { event, outcome } => {
                let (player, action) = (event.id.broadcaster, Action::decode(&event.payload));
                self.show(Move {
                    position,
                    player,
                    action,
                    rejected: outcome.is_err(),
                    joined: None,
                });
            }
            Step::Greeted(presence) => {
                let (player, joined) = (presence.peer, Some(presence.joined));
                self.show(Move { position, player, action: None, rejected: false, joined });
            }
            Step::Dawned => self.days.push((economy.day(), economy.hash().to_string())),
            Step::Stormed(islands) => self.struck = islands,
            Step::Behind | Step::Desynced(_) => self.note = Some("needs a snapshot".to_owned()),
            Step::Restored => self.note = Some("from a snapshot".to_owned()),
            Step::Skipped => {}
        }
    }

    fn show(&mut self, latest: Move) {
        self.moves.push_front(latest);
        self.moves.truncate(MOVES_SHOWN);
    }

    fn report(&mut self, node: &Node, game: &Game, bid: Option<Bid>) -> Report {
        let (status, economy) = (node.status(), game.economy());
        Report {
            id: node.id(),
            listening: node.local_addr(),
            state: status.phase,
            seated: status.council.seated,
            seats: status.council.seats,
            quorum: status.council.quorum,
            reason: status.reason,
            note: self.note.clone(),
            position: economy.position(),
            day: economy.day(),
            days: std::mem::take(&mut self.days),
            coins: economy.players().get(&node.id()).map_or(0, |me| me.coins),
            struck: self.struck.clone(),
            bid,
            islands: economy.islands().to_vec(),
            tally: economy.tally(),
            moves: self.moves.clone(),
        }
    }
}
