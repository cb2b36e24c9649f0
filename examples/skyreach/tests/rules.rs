//! The economy's rules, and the determinism that lets peers share it.

use std::collections::VecDeque;

use murmuration::{Event, EventId, PeerId, Timestamp};
use skyreach::{Action, Bot, EVENTS_PER_DAY, Economy, Good, Rejected, STARTING_COINS};

const ANN: PeerId = PeerId([1; 32]);
const BOB: PeerId = PeerId([2; 32]);
const CAT: PeerId = PeerId([3; 32]);

fn send(economy: &mut Economy, broadcaster: PeerId, payload: Vec<u8>) -> Result<Action, Rejected> {
    let position = economy.position() + 1;
    let id = EventId { timestamp: Timestamp(position.0), broadcaster, sequence: 0 };
    economy.apply(&Event { position, id, payload: payload.into() })
}

fn play(economy: &mut Economy, who: PeerId, action: Action) -> Result<(), Rejected> {
    send(economy, who, action.encode()).map(drop)
}

fn pass_days(economy: &mut Economy, days: u64) {
    for _ in 0..days * EVENTS_PER_DAY {
        assert_eq!(send(economy, ANN, b"noise".to_vec()), Err(Rejected::Malformed));
    }
}

/// Moves of eight bots that each act on a state 40 events old, as they would over a network.
fn bot_moves(count: usize) -> Vec<(PeerId, Action)> {
    let mut bots: Vec<_> = (1..=8)
        .map(|n| PeerId([n * 29; 32]))
        .map(|id| (id, Bot::new(id, id.0[0].into())))
        .collect();
    let (mut economy, mut in_flight, mut moves) = (Economy::default(), VecDeque::new(), Vec::new());
    for turn in 0..count {
        let (id, bot) = &mut bots[turn % 8];
        moves.push((*id, bot.choose(&economy)));
        in_flight.push_back(moves[turn]);
        if in_flight.len() > 40 {
            let (who, action) = in_flight.pop_front().unwrap();
            let _ = play(&mut economy, who, action);
        }
    }
    moves
}

fn replay(mut economy: Economy, moves: &[(PeerId, Action)]) -> Economy {
    for &(who, action) in moves {
        let _ = play(&mut economy, who, action);
        assert!(economy.is_sound(), "unsound after {action:?}");
    }
    economy
}

#[test]
fn the_order_settles_a_race_for_an_island_and_the_hash_shows_it() {
    let [first, second] = [[ANN, BOB], [BOB, ANN]].map(|[early, late]| {
        let mut economy = Economy::default();
        assert_eq!(play(&mut economy, early, Action::Claim { island: 7 }), Ok(()));
        assert_eq!(play(&mut economy, late, Action::Claim { island: 7 }), Err(Rejected::Taken));
        assert_eq!(economy.islands()[7].owner, Some(early));
        economy.hash()
    });
    assert_ne!(first, second);
}

#[test]
fn goods_are_sold_only_once() {
    let mut economy = Economy::default();
    let buy = Action::Buy { seller: ANN, good: Good::Ore, amount: 8, limit: 5 };
    play(&mut economy, ANN, Action::Offer { good: Good::Ore, price: 5 }).unwrap();
    assert_eq!(play(&mut economy, BOB, buy), Ok(()));
    assert_eq!(play(&mut economy, CAT, buy), Err(Rejected::NotForSale));
    assert_eq!(economy.players()[&ANN].coins, STARTING_COINS + 40);
    assert_eq!(economy.players()[&BOB].stock[Good::Ore as usize], 18);
}

#[test]
fn the_earliest_highest_bid_wins_and_the_beaten_are_repaid() {
    let mut economy = Economy::default();
    let bid = |coins| Action::Bid { island: 0, coins };
    play(&mut economy, ANN, Action::Claim { island: 0 }).unwrap();
    play(&mut economy, ANN, Action::Auction { island: 0, reserve: 20 }).unwrap();
    assert_eq!(play(&mut economy, BOB, bid(19)), Err(Rejected::Outbid));
    assert_eq!(play(&mut economy, BOB, bid(20)), Ok(()));
    assert_eq!(play(&mut economy, CAT, bid(30)), Ok(()));
    assert_eq!(play(&mut economy, BOB, bid(30)), Err(Rejected::Outbid));
    assert_eq!(play(&mut economy, BOB, bid(u32::MAX)), Err(Rejected::TooPoor));
    assert_eq!(economy.players()[&BOB].coins, STARTING_COINS);
    pass_days(&mut economy, 3);
    assert_eq!(economy.islands()[0].owner, Some(CAT));
    assert_eq!(economy.players()[&BOB].coins - economy.players()[&CAT].coins, 30);
}

#[test]
fn neglected_islands_fall_free_and_silent_players_retire() {
    let mut economy = Economy::default();
    play(&mut economy, BOB, Action::Claim { island: 0 }).unwrap();
    pass_days(&mut economy, 13);
    assert_eq!(economy.islands()[0].owner, Some(BOB));
    pass_days(&mut economy, 1);
    assert_eq!(economy.islands()[0].owner, None);
    pass_days(&mut economy, 1000);
    assert!(economy.players().is_empty() && economy.is_sound());
}

#[test]
fn bots_keep_every_market_busy_and_every_coin_accounted_for() {
    let moves = bot_moves(20_000);
    let half = replay(Economy::default(), &moves[..10_000]);
    let (before, after) = (half.tally(), replay(half, &moves[10_000..]).tally());
    assert!(after.claims > before.claims && after.rejected > before.rejected);
    assert!(after.trades > before.trades + 1000 && after.auctions > before.auctions + 50);
}

#[test]
fn a_restored_snapshot_has_the_same_future() {
    let moves = bot_moves(3000);
    let snapshot = replay(Economy::default(), &moves[..1234]).snapshot();
    let newcomer = replay(Economy::restore(&snapshot).unwrap(), &moves[1234..]);
    assert_eq!(newcomer.hash(), replay(Economy::default(), &moves).hash());
    assert!(Economy::restore(&snapshot[..snapshot.len() - 1]).is_err());
}

/// On a 32-bit machine this number is no `usize`, so there the payload is `Malformed`, like any noise.
#[test]
fn a_move_has_the_same_effect_on_machines_of_either_word_size() {
    let after = |payload: &'static str| {
        let id = EventId { timestamp: Timestamp(1), broadcaster: PeerId([1; 32]), sequence: 0 };
        let mut economy = Economy::default();
        _ = economy.apply(&Event { position: economy.position() + 1, id, payload: payload.into() });
        economy.tally()
    };
    assert_eq!(after(r#"{"do": "claim", "island": 4294967296}"#), after("noise"));
}
