//! The economy's rules, natively and as a module.

use std::collections::VecDeque;
use std::time::Duration;

use murmuration_game::{Outcome, Script, player};
use murmuration_rules::PeerId;
use serde::Deserialize;
use skyreach::{Action, Bot, Economy, Good, MODULE, MOVES_PER_DAY, Rejected, STARTING_COINS};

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
fn the_order_settles_a_race_for_an_island() {
    let [first, second] = [[ANN, BOB], [BOB, ANN]].map(|[early, late]| {
        let mut economy = Economy::default();
        assert_eq!(play(&mut economy, early, Action::Claim { island: 7 }), Ok(()));
        assert_eq!(play(&mut economy, late, Action::Claim { island: 7 }), Err(Rejected::Taken));
        assert_eq!(economy.islands()[&7].owner, Some(early));
        economy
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
    assert_eq!(economy.coins(ANN), STARTING_COINS + 40);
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
    assert_eq!(economy.coins(BOB), STARTING_COINS);
    pass_days(&mut economy, 3);
    assert_eq!(economy.islands()[&0].owner, Some(CAT));
    assert_eq!(economy.coins(BOB) - economy.coins(CAT), 30);
}

#[test]
fn neglected_islands_fall_free_and_silent_players_retire() {
    let mut economy = Economy::default();
    play(&mut economy, BOB, Action::Claim { island: 0 }).unwrap();
    pass_days(&mut economy, 13);
    assert_eq!(economy.islands()[&0].owner, Some(BOB));
    pass_days(&mut economy, 1);
    assert_eq!(economy.islands()[&0].owner, None);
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

/// After a change of the rules, run `murmuration game build . --out skyreach.wasm` in this crate's folder.
#[test]
fn the_module_plays_as_the_source_does() {
    let moves = bot_moves(20_000);
    // At 2,000 moves a second, for longer than the allowances' burst lasts.
    let script = moves
        .iter()
        .zip([0, 1].into_iter().cycle())
        .fold(Script::default(), |script, ((who, it), ms)| {
            script.play(*who, it).wait(Duration::from_millis(ms))
        });
    let (checked, mut economy) = (script.run(MODULE).unwrap(), Economy::default());
    let outcomes = moves.iter().map(|&(who, action)| match economy.play(who, action) {
        Ok(()) => Outcome::Taken,
        Err(why) => Outcome::Illegal(why.to_string()),
    });
    outcomes
        .zip(&checked.outcomes)
        .enumerate()
        .for_each(|(at, it)| assert_eq!(it.0, *it.1, "{at}"));
    assert_eq!(economy, checked.state);
}

#[test]
fn chests_hold_every_good_in_every_amount_and_make_no_coins() {
    let buy =
        |script: Script<Economy>, it: u32| script.play(player(&it.to_string()), &Action::Chest);
    let state = (0..300).fold(Script::default(), buy).run(MODULE).unwrap().state;
    let stocks = std::collections::BTreeSet::from_iter(state.players().values().map(|it| it.stock));
    assert!(state.is_sound() && stocks.len() == 3 * 6 && !stocks.contains(&[10; 3]), "{stocks:?}");
}

#[test]
fn the_check_of_the_coins_catches_made_up_ones() {
    let mut json = serde_json::json!(replay(Economy::default(), &bot_moves(1234)));
    let is_sound = |json: &serde_json::Value| Economy::deserialize(json).unwrap().is_sound();
    assert!(is_sound(&json));
    json["treasury"] = 1_000_000.into();
    assert!(!is_sound(&json));
}

#[test]
fn a_day_ends_within_a_rules_limits_however_many_play() {
    let offer = Action::Offer { good: Good::Ore, price: 1 };
    let script = (0..10_000).fold(Script::<Economy>::default(), |script, number: u32| {
        script.play(player(&number.to_string()), &offer).wait(Duration::from_millis(1))
    });
    let checked = script.run(MODULE).unwrap();
    assert_eq!((checked.state.day(), checked.state.players().len()), (200, 10_000));
    assert!(checked.state.is_sound());
}
