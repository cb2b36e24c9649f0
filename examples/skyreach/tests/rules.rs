//! The economy's rules, and the determinism that lets peers share it.

use std::collections::VecDeque;

use murmuration::{Event, EventId, PeerId, Presence, Revealed, Timestamp};
use skyreach::{AUCTION_DAYS, Action, Bot, Economy, Good, Rejected, STARTING_COINS};

const ANN: PeerId = PeerId([1; 32]);
const BOB: PeerId = PeerId([2; 32]);
const CAT: PeerId = PeerId([3; 32]);

const MOVES_PER_DAY: u64 = 50;

fn greet(economy: &mut Economy, peer: PeerId, joined: bool) {
    let position = economy.position() + 1;
    economy.greet(&Presence { position, timestamp: Timestamp(0), peer, joined });
}

fn world_of(players: impl IntoIterator<Item = PeerId>) -> Economy {
    let mut economy = Economy::default();
    players.into_iter().for_each(|player| greet(&mut economy, player, true));
    economy
}

/// A roll of the dice that picks `island`.
fn dice(island: u8, withheld: &[PeerId]) -> Revealed {
    let seed = Some(std::array::from_fn(|index| if index == 31 { island } else { 0 }));
    Revealed { values: [].into(), withheld: withheld.iter().copied().collect(), seed }
}

fn send(economy: &mut Economy, broadcaster: PeerId, payload: Vec<u8>) -> Result<Action, Rejected> {
    let position = economy.position() + 1;
    let id = EventId { timestamp: Timestamp(position.0), broadcaster, sequence: 0 };
    economy.apply(&Event { position, id, payload: payload.into() }).unwrap()
}

fn play(economy: &mut Economy, who: PeerId, action: Action) -> Result<(), Rejected> {
    send(economy, who, action.encode()).map(drop)
}

fn pass_days(economy: &mut Economy, days: u64) {
    (0..days).for_each(|_| economy.dawn());
}

/// Plays a bot's move, and ends the day after every few.
fn take_turn(economy: &mut Economy, (who, action): (PeerId, Action)) {
    let _ = play(economy, who, action);
    if economy.position().0.is_multiple_of(MOVES_PER_DAY) {
        economy.dawn();
    }
    if economy.storm().is_some_and(|storm| storm.is_due(economy.day())) {
        economy.strike(&dice(economy.hash().as_bytes()[0], &[]));
    }
}

fn bot_ids() -> impl Iterator<Item = PeerId> {
    (1..=8).map(|n| PeerId([n * 29; 32]))
}

/// Moves of eight bots that each act on a state 40 events old, as they would over a network.
fn bot_moves(count: usize) -> Vec<(PeerId, Action)> {
    let mut bots: Vec<_> = bot_ids().map(|id| (id, Bot::new(id, id.0[0].into()))).collect();
    let (mut economy, mut in_flight, mut moves) =
        (world_of(bot_ids()), VecDeque::new(), Vec::new());
    for turn in 0..count {
        let (id, bot) = &mut bots[turn % 8];
        moves.push((*id, bot.choose(&economy)));
        in_flight.push_back(moves[turn]);
        if in_flight.len() > 40 {
            take_turn(&mut economy, in_flight.pop_front().unwrap());
        }
    }
    moves
}

fn replay(mut economy: Economy, moves: &[(PeerId, Action)]) -> Economy {
    for &(who, action) in moves {
        take_turn(&mut economy, (who, action));
        assert!(economy.is_sound(), "unsound after {action:?}");
    }
    economy
}

#[test]
fn the_order_settles_a_race_for_an_island_and_the_hash_shows_it() {
    let [first, second] = [[ANN, BOB], [BOB, ANN]].map(|[early, late]| {
        let mut economy = world_of([ANN, BOB, CAT]);
        assert_eq!(play(&mut economy, early, Action::Claim { island: 7 }), Ok(()));
        assert_eq!(play(&mut economy, late, Action::Claim { island: 7 }), Err(Rejected::Taken));
        assert_eq!(economy.islands()[7].owner, Some(early));
        economy.hash()
    });
    assert_ne!(first, second);
}

#[test]
fn goods_are_sold_only_once() {
    let mut economy = world_of([ANN, BOB, CAT]);
    let buy = Action::Buy { seller: ANN, good: Good::Ore, amount: 8, limit: 5 };
    play(&mut economy, ANN, Action::Offer { good: Good::Ore, price: 5 }).unwrap();
    assert_eq!(play(&mut economy, BOB, buy), Ok(()));
    assert_eq!(play(&mut economy, CAT, buy), Err(Rejected::NotForSale));
    assert_eq!(economy.players()[&ANN].coins, STARTING_COINS + 40);
    assert_eq!(economy.players()[&BOB].stock[Good::Ore as usize], 18);
}

#[test]
fn the_earliest_highest_bid_wins_and_the_beaten_are_repaid() {
    let mut economy = world_of([ANN, BOB, CAT]);
    let bid = |coins| Action::Bid { island: 0, coins };
    play(&mut economy, ANN, Action::Claim { island: 0 }).unwrap();
    play(&mut economy, ANN, Action::Auction { island: 0, reserve: 20 }).unwrap();
    assert_eq!(play(&mut economy, BOB, bid(19)), Err(Rejected::Outbid));
    assert_eq!(play(&mut economy, BOB, bid(20)), Ok(()));
    assert_eq!(play(&mut economy, CAT, bid(30)), Ok(()));
    assert_eq!(play(&mut economy, BOB, bid(30)), Err(Rejected::Outbid));
    assert_eq!(play(&mut economy, BOB, bid(u32::MAX)), Err(Rejected::TooPoor));
    assert_eq!(economy.players()[&BOB].coins, STARTING_COINS);
    pass_days(&mut economy, AUCTION_DAYS - 1);
    assert_eq!(economy.islands()[0].owner, Some(ANN));
    pass_days(&mut economy, 1);
    assert_eq!(economy.islands()[0].owner, Some(CAT));
    assert_eq!(economy.players()[&BOB].coins - economy.players()[&CAT].coins, 30);
}

#[test]
fn neglected_islands_fall_free_and_absent_players_retire() {
    let mut economy = world_of([ANN, BOB, CAT]);
    play(&mut economy, BOB, Action::Claim { island: 0 }).unwrap();
    pass_days(&mut economy, 13);
    assert_eq!(economy.islands()[0].owner, Some(BOB));
    pass_days(&mut economy, 1);
    assert_eq!(economy.islands()[0].owner, None);
    [ANN, BOB].into_iter().for_each(|player| greet(&mut economy, player, false));
    pass_days(&mut economy, 1001);
    assert!(economy.players().keys().eq([&CAT]) && economy.is_sound());
}

#[test]
fn only_those_who_are_here_play_and_a_player_that_comes_back_has_its_coins() {
    let mut economy = world_of([ANN, BOB]);
    let buy = Action::Buy { seller: ANN, good: Good::Ore, amount: 1, limit: 5 };
    assert_eq!(send(&mut economy, ANN, b"noise".to_vec()), Err(Rejected::Malformed));
    assert_eq!(play(&mut economy, CAT, Action::Claim { island: 0 }), Err(Rejected::NotHere));
    play(&mut economy, ANN, Action::Offer { good: Good::Ore, price: 5 }).unwrap();
    assert_eq!(play(&mut economy, BOB, buy), Ok(()));
    greet(&mut economy, ANN, false);
    assert_eq!(play(&mut economy, BOB, buy), Err(Rejected::NotForSale));
    greet(&mut economy, ANN, true);
    assert_eq!(economy.players()[&ANN].coins, STARTING_COINS + 5);
}

#[test]
fn a_storm_frees_the_island_that_was_rolled_and_one_of_a_lookout_who_withheld() {
    let mut economy = world_of([ANN, BOB, CAT]);
    for (island, player) in [ANN, BOB, CAT].into_iter().enumerate() {
        play(&mut economy, player, Action::Claim { island }).unwrap();
    }
    greet(&mut economy, CAT, false);
    economy.dawn();
    assert_eq!(economy.storm().unwrap().showdown().players, [ANN, BOB].into());
    assert_eq!(economy.strike(&dice(2, &[ANN])), [0, 2]);
    assert!(economy.islands()[..3].iter().map(|it| it.owner).eq([None, Some(BOB), None]));
}

#[test]
fn bots_keep_every_market_busy_and_every_coin_accounted_for() {
    let moves = bot_moves(20_000);
    let half = replay(world_of(bot_ids()), &moves[..10_000]);
    let (before, after) = (half.tally(), replay(half, &moves[10_000..]).tally());
    assert!(after.claims > before.claims && after.rejected > before.rejected);
    assert!(after.trades > before.trades + 1000 && after.auctions > before.auctions + 50);
}

#[test]
fn a_restored_snapshot_has_the_same_future() {
    let moves = bot_moves(3000);
    let snapshot = replay(world_of(bot_ids()), &moves[..1234]).snapshot();
    let newcomer = replay(Economy::restore(&snapshot).unwrap(), &moves[1234..]);
    assert_eq!(newcomer.hash(), replay(world_of(bot_ids()), &moves).hash());
    assert!(Economy::restore(&snapshot[..snapshot.len() - 1]).is_err());
}
