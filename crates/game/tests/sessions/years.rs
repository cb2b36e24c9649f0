//! What a world goes through in years, while its players never stop.
//!
//! It prints each stage's longest stall for `docs/benchmarks.md`, and sets no limit on it, since the machine may be busy.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::time::{Duration, Instant};

use murmuration::seam::Seams;
use murmuration::{
    LedgerVersion, Node, Options, Pending, Phase, Position, SettingsChange, Stopped,
};
use murmuration_core::{Peer, Shared};
use murmuration_game::*;

use crate::bank::*;
use crate::support::*;

type Both = Patched<Bank, Bank2>;

/// A peer of a later release.
fn updated(options: Options) -> Node {
    let core: fn(_, _, _, _) -> _ =
        |config, log, seed, now| Peer::updated(config, Shared::default(), log, seed, now);
    let (reply, started) = std::sync::mpsc::channel();
    let host = async move {
        let seams = Seams { core: Some(core), ..Seams::default() };
        let node = Node::spawn_with(options, seams).await.unwrap();
        let stopped = node.stopped();
        reply.send(node).unwrap();
        stopped.await;
    };
    std::thread::spawn(|| murmuration::runtime().unwrap().block_on(host));
    started.recv().unwrap()
}

fn progress<G: Versions>(player: &Player<G>) -> Option<(String, Position)> {
    player.game.is_ready().then(|| (player.account(), player.game.position()))
}

/// Players of both releases. Each pays its next number five times a second.
#[derive(Default)]
struct Town {
    old: Vec<Player>,
    new: Vec<Player<Both>>,
    paid: BTreeMap<String, u32>,
    pay_at: Option<Instant>,
    /// How far each game has come, and when, from its first being ready until it is closed.
    heads: BTreeMap<String, (Position, Instant)>,
    longest_stall: Duration,
}

impl Town {
    fn step(&mut self) {
        if self.pay_at.take_if(|it| *it <= Instant::now()).is_some() {
            self.pay_at = Some(Instant::now() + Duration::from_millis(200));
            for player in &mut self.old {
                let coin = self.paid.entry(player.account()).or_default();
                match player.game.play(&Move::Pay(*coin)) {
                    Ok(_) => *coin += 1,
                    // The world moves on without the last fifth.
                    Err(error) => assert!(matches!(error, GameError::Stopped(Stopped::TooOld))),
                }
            }
            for player in &mut self.new {
                let coin = self.paid.entry(player.account()).or_default();
                let is_patched = player.game.state().newest().is_some();
                let version = if is_patched { Patched::New } else { Patched::Old };
                player.game.play(&version(Move::Pay(*coin))).unwrap();
                *coin += 1;
            }
        }
        self.old.iter_mut().for_each(Player::update);
        self.new.iter_mut().for_each(Player::update);
        let all = self.old.iter().map(progress).chain(self.new.iter().map(progress));
        for (account, position) in all.flatten() {
            let head = self.heads.entry(account).or_insert((position, Instant::now()));
            if position > head.0 {
                self.longest_stall = self.longest_stall.max(head.1.elapsed());
                *head = (position, Instant::now());
            }
        }
    }

    fn nodes(&self) -> impl DoubleEndedIterator<Item = &Node> {
        self.old.iter().map(Player::node).chain(self.new.iter().map(Player::node))
    }

    #[track_caller]
    fn until(&mut self, holds: impl Fn(&Self) -> bool) {
        patiently(|| {
            self.step();
            let errors = || Vec::from_iter(self.new.iter().filter_map(|it| it.error.as_ref()));
            holds(self).then_some(()).ok_or_else(|| format!("{:?}", errors()))
        })
    }

    /// Plays on during a call that blocks.
    fn during<T: Send + 'static>(&mut self, call: impl FnOnce() -> T + Send + 'static) -> T {
        let call = std::thread::spawn(call);
        self.until(|_| call.is_finished());
        call.join().unwrap()
    }

    /// Gives the owner's order at one peer, and again if that was not live, as on a busy machine.
    fn order<T: Send + 'static, E: Debug + Send + 'static>(
        &mut self,
        order: impl Fn(&Node) -> Pending<Result<T, E>>,
    ) {
        patiently(|| {
            let answer = order(self.new[1].node());
            self.during(|| answer.wait()).map(drop).map_err(|error| format!("{error:?}"))
        })
    }

    fn note(&mut self, what: &str) {
        println!("{what}: the longest stall was {:.2?}", std::mem::take(&mut self.longest_stall));
    }
}

#[test]
fn twenty_players_lose_no_move_to_an_update_a_patch_new_settings_and_a_ban() {
    let mut world = World::new();
    world.file.world.round_ms = 100;
    let round = Duration::from_millis(world.file.world.round_ms.into());
    let names =
        Vec::from_iter(["ann".into()].into_iter().chain((1..20).map(|it| format!("p{it}"))));
    let mut town = Town { pay_at: Some(Instant::now()), ..Town::default() };
    for name in &names {
        let player = world.start(name, town.nodes().next());
        town.old.push(player);
    }
    town.until(|town| town.nodes().all(|it| it.status().council.seats >= 19));
    town.note("gathering");

    // Every fifth player quits, and the rest crash.
    for (turn, name) in names.iter().enumerate() {
        let player = town.old.remove(0);
        town.heads.remove(&player.account());
        town.during(move || match turn % 5 {
            1 => drop(player.node().leave().wait()),
            _ => player.crash(),
        });
        let options = world.options(name, town.nodes().next_back());
        let node = town.during(|| updated(options));
        town.new.push(Player::new(node));
        town.until(|town| town.new[turn].node().status().phase == Phase::Live);
    }
    town.until(|town| town.nodes().all(|it| it.status().ledger_version == LedgerVersion::NEXT));
    town.note("update");

    town.until(|town| town.new[0].game.is_ready());
    town.new[0].game.activate(&world.owner).unwrap();
    town.until(|town| town.new.iter().all(|it| it.game.state().newest().is_some()));
    town.note("patch");

    let change = SettingsChange {
        rollbacks: Some(Some(2)),
        capacity_bytes_per_s: Some(1 << 18),
        ..SettingsChange::default()
    };
    town.order(|node| node.change_settings(&world.owner, change.clone()));
    town.until(|town| town.nodes().all(|it| it.settings().rollbacks == Some(2)));
    // Councils are fixed two terms ahead.
    let then = town.new[1].game.time() + 100 * round;
    town.until(|town| town.new[1].game.time() > then);
    town.note("settings");

    let mut cheat = town.new.pop().unwrap();
    town.order(|node| node.ban(&world.owner, cheat.node().id()));
    town.until(|town| town.nodes().all(|it| it.status().members == 19));
    let cheat = town.during(move || (until!(cheat => cheat.error.is_some()), cheat).1);
    assert!(matches!(cheat.error, Some(GameError::Stopped(_))), "{:?}", cheat.error);
    town.note("ban");

    town.pay_at = None;
    let has_settled = |it: &Player<Both>, at| it.game.unsettled() == 0 && it.game.position() == at;
    town.until(|town| town.new.iter().all(|it| has_settled(it, town.new[0].game.position())));
    let state = town.new[0].game.state();
    assert!(town.new.iter().all(|it| it.game.state() == state && it.error.is_none()));
    let Bank2 { bank, taken, .. } = state.newest().unwrap();
    assert!(*taken > 0);
    for (account, &paid) in &town.paid {
        let coins = &bank.paid[account];
        let count = if *account == cheat.account() { coins.len() as u32 } else { paid };
        assert!(coins.iter().copied().eq(0..count), "{account} paid {coins:?}");
    }
}
