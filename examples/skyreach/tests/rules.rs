//! The economy's rules, and the determinism that lets peers share it.

use std::collections::VecDeque;

use murmuration::PeerId;
use murmuration_game::{Script, check_determinism};
use skyreach::{Action, Bot, Economy, Good, MOVES_PER_DAY, Rejected, STARTING_COINS};

const ANN: PeerId = PeerId([1; 32]);
const BOB: PeerId = PeerId([2; 32]);
const CAT: PeerId = PeerId([3; 32]);
/// Makes the moves by which days pass.
const DAN: PeerId = PeerId([4; 32]);

fn play(economy: &mut Economy, who: PeerId, action: Action) -> Result<(), Rejected> {
    let before = economy.clone();
    economy.play(who, action).inspect_err(|_| assert_eq!(*economy, before))
}

fn pass_days(economy: &mut Economy, days: u64) {
    for _ in 0..days * MOVES_PER_DAY {
        economy.play(DAN, Action::Offer { good: Good::Ore, price: 1 }).unwrap();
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
    assert!(economy.players().keys().eq([&DAN]) && economy.is_sound());
}

#[test]
fn bots_keep_every_market_busy_and_every_coin_accounted_for() {
    let moves = bot_moves(20_000);
    let half = replay(Economy::default(), &moves[..10_000]);
    let (before, after) = (half.tally(), replay(half, &moves[10_000..]).tally());
    assert!(after.claims > before.claims && after.moves < before.moves + 10_000);
    assert!(after.trades > before.trades + 1000 && after.auctions > before.auctions + 50);
}

#[test]
fn a_restored_snapshot_has_the_same_future() {
    let moves = bot_moves(3000);
    let script = moves.iter().fold(Script::default(), |script, (who, it)| script.play(*who, it));
    let checked = check_determinism::<Economy>(&script).unwrap();
    assert_eq!(checked.state.hash(), replay(Economy::default(), &moves).hash());
}

#[test]
fn a_snapshot_that_is_cut_short_or_has_made_up_coins_is_refused() {
    let economy = replay(Economy::default(), &bot_moves(1234));
    let (snapshot, restore) =
        (postcard::to_stdvec(&economy).unwrap(), postcard::from_bytes::<Economy>);
    assert_eq!(restore(&snapshot).as_ref(), Ok(&economy));
    assert!(restore(&snapshot[..snapshot.len() - 1]).is_err());
    let richer = (economy.players(), economy.islands(), 1_000_000_u64, economy.tally());
    assert!(postcard::from_bytes::<Economy>(&postcard::to_stdvec(&richer).unwrap()).is_err());
}

/// On a 32-bit machine this number is no `usize`, so there the payload is malformed, like any noise.
#[test]
fn a_move_has_the_same_effect_on_machines_of_either_word_size() {
    let read = |island: u64| {
        serde_json::from_str::<Action>(&format!(r#"{{"do": "claim", "island": {island}}}"#))
    };
    assert!(read(u32::MAX.into()).is_ok() && read(1 << 32).is_err());
}
