//! What a world goes through in years, while its players never stop. Each is a process, and most are killed.
//!
//! It prints each stage's longest stall, and sets no limit on it, since the machine may be busy.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use murmuration::{LedgerVersion, PeerId, Position};

use crate::process::*;
use crate::support::*;

/// Each process has so many numbers to pay, so a coin shows which one paid it.
const COINS_EACH: u32 = 100_000;

#[derive(Default)]
struct Town {
    players: Vec<Process>,
    started: u32,
    /// What each process that has ended had paid, and whether it was killed.
    paid: BTreeMap<PeerId, Vec<(Range<u32>, bool)>>,
    /// How far each game has come, and when, from its first being ready until it is closed.
    heads: BTreeMap<PeerId, (Position, Instant)>,
    longest_stall: Duration,
}

impl Town {
    fn step(&mut self) {
        for player in &mut self.players {
            assert!(player.listen(), "{} has ended by itself", player.role.name);
            let Report { is_ready: true, position, .. } = player.report else { continue };
            let head = self.heads.entry(player.id()).or_insert((position, Instant::now()));
            if position > head.0 {
                self.longest_stall = self.longest_stall.max(head.1.elapsed());
                *head = (position, Instant::now());
            }
        }
    }

    #[track_caller]
    fn until(&mut self, mut holds: impl FnMut(&[Process]) -> bool) {
        patiently(|| {
            self.step();
            let stops = || Vec::from_iter(self.players.iter().flat_map(|it| &it.report.stopped));
            holds(&self.players).then_some(()).ok_or_else(|| format!("{:?}", stops()))
        })
    }

    #[track_caller]
    fn until_all(&mut self, holds: impl Fn(&Report) -> bool) {
        self.until(|all| all.iter().all(|it| holds(&it.report)))
    }

    /// It becomes the last player.
    fn start(&mut self, role: Role) {
        self.players.push(Process::start(Role { first_coin: self.started * COINS_EACH, ..role }));
        self.started += 1;
        self.until_all(|it| it.contact.is_some());
    }

    /// Ends a player's process, and starts the updated program in its folder.
    fn restart(&mut self, index: usize, is_killed: bool) {
        let mut player = self.players.remove(index);
        self.heads.remove(&player.id());
        if is_killed {
            player.kill()
        } else {
            player.order(Order::Quit)
        }
        self.until(|_| !player.listen());
        self.count(&player, is_killed);
        let contact = self.players.last().unwrap().report.contact;
        let role = Role { contact, is_updated: true, ..player.role.clone() };
        drop(player);
        self.start(role);
        self.until(|all| all.last().unwrap().report.is_live);
    }

    fn count(&mut self, player: &Process, is_killed: bool) {
        let first = player.role.first_coin;
        self.paid
            .entry(player.id())
            .or_default()
            .push((first..first + player.report.paid, is_killed));
    }

    /// Gives the owner's order at one player, and kills another at that moment.
    fn order(&mut self, index: usize, order: Order) {
        self.players[index].order(order);
        self.restart(2, true);
    }

    fn note(&mut self, what: &str) {
        println!("{what}: the longest stall was {:.2?}", std::mem::take(&mut self.longest_stall));
    }
}

#[test]
fn twenty_players_lose_no_move_to_an_update_a_patch_new_settings_and_a_ban() {
    play_if_child();
    let mut world = World::new();
    world.file.world.round_ms = 100;
    let (dir, round) = (world.dir.path(), Duration::from_millis(world.file.world.round_ms.into()));
    world.file.save(&dir.join("world")).unwrap();
    world.owner.save(&dir.join("owner")).unwrap();
    std::fs::write(dir.join("world.wasm"), &*BANK).unwrap();
    std::fs::write(dir.join("patch"), &*BANK2).unwrap();
    let mut town = Town::default();
    for name in ["ann".into()].into_iter().chain((1..20).map(|it| format!("p{it}"))) {
        let contact = town.players.first().and_then(|it| it.report.contact);
        town.start(Role { dir: dir.into(), name, contact, is_updated: false, first_coin: 0 });
    }
    town.until_all(|it| it.seats >= 19);
    town.note("gathering");

    // Every fifth player quits, and the rest are killed.
    (0..20).for_each(|turn| town.restart(0, turn % 5 != 1));
    town.until_all(|it| it.ledger_version == LedgerVersion::NEXT);
    town.note("update");

    town.until(|all| all[0].report.is_ready);
    town.order(0, Order::Activate);
    town.until_all(|it| it.is_patched);
    town.note("patch");

    town.order(1, Order::ChangeSettings);
    town.until_all(|it| it.rollbacks == Some(2));
    // Councils are fixed two terms ahead.
    let then = town.players[1].report.time + 100 * round;
    town.until(|all| all[1].report.time > then);
    town.note("settings");

    let mut cheat = town.players.pop().unwrap();
    town.order(1, Order::Ban(cheat.id()));
    town.until_all(|it| it.members == 19);
    town.until(|_| cheat.listen() && cheat.report.stopped.is_some());
    town.note("ban");

    town.players.iter().for_each(|it| it.order(Order::StopPaying));
    let has_settled = |it: &Report, at| it.settled.is_some() && it.position == at;
    town.until(|all| all.iter().all(|it| has_settled(&it.report, all[0].report.position)));
    let state = town.players[0].report.settled.clone().unwrap();
    for player in std::mem::take(&mut town.players) {
        assert!(player.report.settled.as_ref() == Some(&state) && player.report.stopped.is_none());
        town.count(&player, false);
    }
    town.count(&cheat, false);
    assert!(state.taken > 0 && town.paid.len() == 20);
    for (id, lives) in town.paid {
        let coins = &state.bank().paid()[&id.to_string()];
        // A kill can fall between a move and the report of it.
        let mut owed = Vec::from_iter(lives.into_iter().flat_map(|(paid, is_killed)| {
            paid.start..paid.end + u32::from(is_killed && coins.contains(&paid.end))
        }));
        if id == cheat.id() {
            owed.truncate(coins.len());
        }
        assert_eq!(*coins, owed, "{id}");
    }
}
