//! Games that disagree with no hash to seal, and worlds whose seats run no game.

use std::ops::Range;

use murmuration_core::wire::Change;
use murmuration_core::{Manifest, Peer, Position, Snapshot};

use crate::steps::status;
use crate::village::{Village, identity};

/// A world in which only the first peers vote.
fn with_voters(voters: usize, guests: usize) -> Village {
    Village::with_settings(voters + guests, |it| {
        it.world.voters = (0..voters).map(|index| identity(index).id()).collect();
        it.followers.extend(voters..255);
    })
}

/// The same, where those are declared to run no game.
fn with_servers(voters: usize, guests: usize) -> Village {
    declaring(0..voters, with_voters(voters, guests))
}

fn declaring(servers: Range<usize>, mut village: Village) -> Village {
    village.servers.extend(servers.clone());
    servers.for_each(|index| village.with(index, |peer, _| peer.declare_no_game()));
    village
}

fn snapshot(position: u64, letter: char) -> Snapshot {
    Snapshot { position: Position(position), bytes: vec![letter as u8].into() }
}

/// The world goes on to `position`. There each peer's game stores the state that its letter names, unless that is `-`.
fn play(village: &mut Village, position: u64, games: &str) {
    while (village.houses[0].events.len() as u64) < position {
        assert!(village.accepts(0, "a move"));
    }
    for (index, letter) in games.chars().enumerate().filter(|(_, letter)| *letter != '-') {
        let snapshot = snapshot(position, letter);
        village.houses[index].snapshot = snapshot.bytes.clone();
        village.with(index, |peer, _| peer.offer_snapshots(vec![Manifest::of(&snapshot).unwrap()]));
    }
}

/// For each peer, `!` if it is told of a split, `x` if a sealed hash shows its game to be wrong, and else `.`.
fn told(village: &mut Village, peers: Range<usize>) -> String {
    let letter = |index| match status(village, index).desync {
        Some(desync) if desync.is_settled => 'x',
        Some(_) => '!',
        None => '.',
    };
    peers.map(letter).collect()
}

fn sealed(village: &mut Village) -> Option<(u64, char)> {
    let offer = status(village, 0).sealed_snapshot?;
    let is_it =
        |&it: &char| Manifest::of(&snapshot(offer.position.0, it)).unwrap().offer() == offer;
    Some((offer.position.0, ('a'..='z').find(is_it).unwrap()))
}

fn fetch(village: &mut Village, index: usize, at_least: u64) -> Option<Snapshot> {
    village.with(index, |peer, now| peer.fetch_snapshot(now, Position(at_least)));
    village.run(3.0);
    village.houses[index].fetched.pop().expect("it is answered")
}

/// A world whose voters are declared once to run no game: no restart repeats that.
fn declared_once(voters: usize, guests: usize) -> Village {
    let mut village = with_voters(voters, guests);
    (0..voters).for_each(|index| assert_eq!(fetch(&mut village, index, u64::MAX), None));
    village
}

#[test]
fn every_game_that_is_not_ahead_is_told_of_a_split_and_none_is_given_the_others_state() {
    for (voters, games, expected) in [
        (2, "ab", "!!"),
        (3, "abc", "!!!"),
        (4, "aabb", "!!!!"),
        (4, "aabc", "..!!"),
        (5, "-aabb", ".!!!!"),
        (2, "abab", "!!!!"),
        (1, "-ab", ".!!"),
        (1, "-aabb", ".!!!!"),
        (3, "---aabb", "...!!!!"),
    ] {
        let mut village = with_voters(voters, games.len() - voters);
        play(&mut village, 1, games);
        for seconds in [25.0, 90.0] {
            village.run(seconds);
            assert_eq!(told(&mut village, 0..games.len()), expected, "{games}, {voters} voters");
            assert_eq!(fetch(&mut village, 1, 1), None, "{games}, {voters} voters");
        }
    }
}

#[test]
fn a_split_is_told_although_games_snapshot_faster_than_they_are_compared() {
    for (voters, games) in [(5, "-aabb"), (1, "-aabb")] {
        let (mut village, mut held) = (with_voters(voters, 5 - voters), vec![Vec::new(); 5]);
        for position in 1..=60 {
            assert!(village.accepts(0, "a move"));
            for (index, letter) in games.chars().enumerate().skip(1) {
                let held: &mut Vec<Manifest> = &mut held[index];
                let needed = village.with(index, |peer, _| peer.needed_snapshots());
                if held.len() == 4 {
                    held.remove(held.iter().position(|it| !needed.contains(&it.offer())).unwrap());
                }
                held.push(Manifest::of(&snapshot(position, letter)).unwrap());
                village.with(index, |peer, _| peer.offer_snapshots(held.clone()));
            }
            village.run(0.3);
        }
        assert_eq!(told(&mut village, 0..5), ".!!!!", "{voters} voters");
    }
}

#[test]
fn a_split_ends_when_one_side_leaves_or_all_agree_again() {
    for (voters, side_leaves) in [(5, true), (5, false), (1, true), (1, false)] {
        let mut village = declaring(0..usize::from(voters == 1), with_voters(voters, 5 - voters));
        play(&mut village, 1, "-aabb");
        village.run(25.0);
        assert_eq!(told(&mut village, 0..5), ".!!!!");
        if side_leaves {
            for index in 3..5 {
                village.with(index, Peer::leave);
                village.run(15.0);
            }
        } else {
            play(&mut village, 2, "-aaaa");
        }
        village.run(15.0);
        assert_eq!(told(&mut village, 0..if side_leaves { 3 } else { 5 }).trim_matches('.'), "");
        assert_eq!(sealed(&mut village), Some((if side_leaves { 1 } else { 2 }, 'a')));
    }
}

#[test]
fn a_split_ends_with_its_rival_even_where_nothing_can_be_sealed() {
    for mut village in [with_voters(1, 4), with_servers(1, 4)] {
        play(&mut village, 1, "-a--b");
        village.run(25.0);
        assert_eq!(told(&mut village, 0..5), ".!..!");
        village.with(4, Peer::leave);
        village.run(40.0);
        assert_eq!((told(&mut village, 0..4), sealed(&mut village)), ("....".into(), None));
    }
}

#[test]
fn a_split_outlasts_a_restart() {
    for voters in [5, 1] {
        let mut village = with_voters(voters, 5 - voters);
        play(&mut village, 1, "-aabb");
        village.run(25.0);
        village.cut_power(1);
        village.start(1, 0);
        play(&mut village, 1, "-a");
        for _ in 0..60 {
            assert_eq!(told(&mut village, 1..2), "!", "{voters} voters");
            village.run(1.0);
        }
    }
}

#[test]
fn one_game_against_two_gives_way_although_the_seats_are_too_many_for_two_to_seal() {
    let mut village = Village::of(4);
    play(&mut village, 1, "aab-");
    village.run(25.0);
    assert_eq!(told(&mut village, 0..4), "..!.");
    // The others play on, and the seat with no game says so after a minute.
    play(&mut village, 2, "aa--");
    village.run(80.0);
    assert_eq!(told(&mut village, 0..4), "..x.");
    assert_eq!(fetch(&mut village, 2, 1), Some(snapshot(2, 'a')));
}

#[test]
fn a_game_that_is_some_seconds_late_makes_no_split() {
    for voters in [4, 1] {
        let mut village = declaring(0..usize::from(voters == 1), with_voters(voters, 4 - voters));
        play(&mut village, 1, "-ab-");
        village.run(8.0);
        assert_eq!(told(&mut village, 0..4), "....");
        play(&mut village, 1, if voters == 1 { "---a" } else { "a--a" });
        village.run(10.0);
        assert_eq!(told(&mut village, 0..4), "..x.");
    }
}

#[test]
fn as_many_seats_as_may_lie_make_no_split() {
    let mut village = Village::of(20);
    play(&mut village, 1, "abb");
    village.run(40.0);
    assert_eq!(told(&mut village, 0..1), ".");
    play(&mut village, 1, "---b");
    village.run(15.0);
    assert_eq!(told(&mut village, 0..4), "!...");
}

#[test]
fn where_no_seat_runs_a_game_the_hash_of_most_other_members_is_sealed() {
    for (voters, guests) in [(1, "a"), (1, "aab"), (1, "aa-"), (3, "aab"), (10, "aab")] {
        let mut village = with_servers(voters, guests.len());
        let games = "-".repeat(voters) + guests;
        for position in 1..=2 {
            play(&mut village, position, &games);
            village.run(15.0);
            assert_eq!(sealed(&mut village), Some((position, 'a')), "{games}");
            let expected = games.replace(['-', 'a'], ".").replace('b', "x");
            assert_eq!(told(&mut village, 0..games.len()), expected);
        }
        let newcomer = village.add(0);
        village.settle();
        assert_eq!(fetch(&mut village, newcomer, 1), Some(snapshot(2, 'a')), "{games}");
    }
}

#[test]
fn members_that_wait_for_a_snapshot_do_not_count_against_it() {
    let mut village = with_servers(1, 3);
    play(&mut village, 1, "-a--");
    village.run(15.0);
    assert_eq!(sealed(&mut village), None);
    (2..4).for_each(|index| _ = fetch(&mut village, index, 1));
    village.run(5.0);
    assert_eq!(fetch(&mut village, 2, 1), Some(snapshot(1, 'a')));
}

#[test]
fn a_seat_that_restarts_hears_the_other_members_again() {
    let mut village = with_servers(1, 3);
    play(&mut village, 1, "-a--");
    // A checkpoint passes, so that nothing is left to replay.
    village.run(450.0);
    village.cut_power(0);
    village.start(0, 1);
    village.settle();
    play(&mut village, 1, "--a-");
    village.run(25.0);
    assert_eq!(sealed(&mut village), Some((1, 'a')));
}

#[test]
fn half_of_the_members_without_a_seat_seal_nothing_even_if_the_rest_are_silent() {
    let mut village = with_servers(1, 4);
    play(&mut village, 1, "-bb--");
    village.run(150.0);
    assert_eq!(sealed(&mut village), None);
}

/// The seat cannot tell the two that run no game from honest games that liars try to get ahead of.
#[test]
#[should_panic(expected = "nothing is sealed")]
fn known_issue_no_snapshot_is_sealed_if_no_seat_and_only_half_of_the_rest_run_the_game() {
    let mut village = with_servers(1, 4);
    play(&mut village, 1, "-aa--");
    village.run(150.0);
    assert!(sealed(&mut village).is_some(), "nothing is sealed");
}

#[test]
fn members_without_a_seat_have_no_say_beside_a_seats_game() {
    // The host's game has only asked for a snapshot, as at its start, or else it takes one at every tenth event.
    for (voters, has_snapshot) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut village = with_voters(voters, 4);
        assert_eq!(fetch(&mut village, 0, 0), None);
        let honest = "a".to_owned() + &"-".repeat(voters - 1) + "a";
        play(&mut village, 10, if has_snapshot { &honest } else { "" });
        play(&mut village, 11, "");
        village.run(70.0);
        let lie = Change::Snapshot(Some(Manifest::of(&snapshot(11, 'b')).unwrap().offer()));
        for _ in 0..15 {
            for liar in voters + 1..voters + 4 {
                village.with(liar, |peer, now| peer.publish_change(now, lie.clone()));
            }
            village.run(10.0);
        }
        assert_eq!(sealed(&mut village), has_snapshot.then_some((10, 'a')));
        // They do not stop an honest guest whose game is ahead of the host's.
        play(&mut village, 20, &("-".repeat(voters) + "abbb"));
        village.run(30.0);
        assert_eq!(told(&mut village, 0..voters + 1).trim_matches('.'), "");
    }
}

/// Has some members report a state that no game has computed, again and again for 100 s.
fn insist(village: &mut Village, liars: Range<usize>, position: u64) {
    let lie = Change::Snapshot(Some(Manifest::of(&snapshot(position, 'b')).unwrap().offer()));
    for _ in 0..50 {
        for liar in liars.clone() {
            village.with(liar, |peer, now| peer.publish_change(now, lie.clone()));
        }
        village.run(2.0);
    }
}

#[test]
fn guests_lose_their_say_when_a_game_starts_at_a_declared_seat() {
    let mut village = declared_once(2, 4);
    assert_eq!(fetch(&mut village, 0, 0), None);
    play(&mut village, 11, "");
    village.run(70.0);
    insist(&mut village, 3..6, 11);
    assert_eq!(sealed(&mut village), None, "guests have sealed a state");
}

#[test]
fn so_they_do_when_a_seat_is_started_again_without_its_declaration() {
    let mut village = with_servers(2, 4);
    play(&mut village, 1, "--aa--");
    village.run(30.0);
    village.servers.remove(&0);
    village.kill(0);
    village.start(0, 1);
    village.settle();
    play(&mut village, 11, "");
    insist(&mut village, 3..6, 11);
    assert_eq!(sealed(&mut village), None);
}

#[test]
fn one_lying_seat_and_a_guest_do_not_pass_running_games_off_as_waiting() {
    let mut village = with_voters(10, 1);
    play(&mut village, 10, "aaaaaaaaa");
    village.run(10.0);
    // The games' next snapshot is not due, so none has one where the last seat says that it has.
    play(&mut village, 11, "---------bb");
    village.run(100.0);
    assert_eq!(sealed(&mut village), Some((10, 'a')));
}

#[test]
fn no_guest_overrules_a_seats_game_however_long_that_takes_no_snapshot() {
    let mut village = declared_once(1, 1);
    play(&mut village, 1, "a");
    village.run(5.0);
    play(&mut village, 2, "");
    insist(&mut village, 1..2, 2);
    assert_eq!(sealed(&mut village), Some((1, 'a')));
}

#[test]
fn nor_does_one_guest_overrule_most_where_the_seat_has_no_game() {
    let mut village = with_servers(1, 3);
    play(&mut village, 1, "-aa");
    village.run(15.0);
    play(&mut village, 2, "");
    insist(&mut village, 3..4, 2);
    assert_eq!(sealed(&mut village), Some((1, 'a')));
}

/// Ends the first peer's run and starts another, with a checkpoint before that or without.
fn restart_host(village: &mut Village, after_a_checkpoint: bool) {
    village.run(if after_a_checkpoint { 450.0 } else { 1.0 });
    village.kill(0);
    village.start(0, 1);
    village.settle();
}

/// Its game, which has stored nothing yet, only opens its stream again.
#[test]
fn a_seat_that_restarts_remembers_that_a_game_has_asked_it_for_a_snapshot() {
    for after_a_checkpoint in [false, true] {
        let mut village = declared_once(1, 1);
        assert_eq!(fetch(&mut village, 0, 0), None);
        play(&mut village, 1, "-b");
        restart_host(&mut village, after_a_checkpoint);
        village.run(100.0);
        assert_eq!(sealed(&mut village), None);

        // Its operator takes that back, by asking for a snapshot that no game will reach.
        assert_eq!(fetch(&mut village, 0, u64::MAX), None);
        restart_host(&mut village, after_a_checkpoint);
        village.run(30.0);
        assert_eq!(sealed(&mut village), Some((1, 'b')));
    }
}

#[test]
fn a_game_that_starts_late_at_a_seat_overrules_what_that_has_only_repeated() {
    for after_a_checkpoint in [false, true] {
        let mut village = with_servers(1, 1);
        play(&mut village, 1, "-b");
        village.run(15.0);
        assert_eq!(sealed(&mut village), Some((1, 'b')));
        restart_host(&mut village, after_a_checkpoint);

        assert_eq!(fetch(&mut village, 0, 0), None);
        play(&mut village, 1, "a");
        village.run(5.0);
        assert_eq!(told(&mut village, 0..1), ".");
        play(&mut village, 2, "ab");
        village.run(5.0);
        assert_eq!((sealed(&mut village), told(&mut village, 0..2)), (Some((2, 'a')), ".x".into()));
    }
}

#[test]
fn a_game_that_starts_at_a_seat_past_retention_gets_the_other_members_state() {
    let mut village = with_servers(1, 1);
    play(&mut village, 1, "-a");
    village.run(15.0);
    assert_eq!(fetch(&mut village, 0, 0), None);
    assert_eq!(fetch(&mut village, 0, 1), Some(snapshot(1, 'a')));
}

#[test]
fn where_anyone_may_vote_those_who_do_not_must_be_as_many_as_the_seats() {
    for (seats, games, expected) in [(3, "---bb", None), (1, "-a", Some((1, 'a')))] {
        let village = Village::with_settings(games.len(), |it| it.followers.extend(seats..255));
        let mut village = declaring(0..seats, village);
        play(&mut village, 1, games);
        village.run(90.0);
        assert_eq!(sealed(&mut village), expected);
    }
}

#[test]
fn members_without_a_seat_report_nothing_where_seats_do_and_fall_silent_in_a_split() {
    let reports = |village: &mut Village| status(village, 2).counters.snapshot_reports;
    let mut village = with_voters(1, 2);
    play(&mut village, 1, "aaa");
    village.run(60.0);
    assert_eq!(reports(&mut village), 0);

    let mut village = with_voters(1, 2);
    play(&mut village, 1, "-ab");
    village.run(60.0);
    let before = reports(&mut village);
    village.run(120.0);
    assert_eq!((before > 0, reports(&mut village)), (true, before));
}

#[test]
fn guests_seal_nothing_unless_a_voter_is_declared_to_run_no_game() {
    // The voter's game has yet to ask for a snapshot, or it waits for one.
    for waits in [false, true] {
        let mut village = with_voters(1, 1);
        play(&mut village, 1, "-b");
        if waits {
            assert_eq!(fetch(&mut village, 0, 1), None);
        }
        insist(&mut village, 1..2, 1);
        assert_eq!(sealed(&mut village), None);
        play(&mut village, 1, "a");
        village.run(5.0);
        assert_eq!((sealed(&mut village), told(&mut village, 0..2)), (Some((1, 'a')), ".x".into()));
    }
}

#[test]
fn one_voter_that_runs_no_game_does_not_speak_for_another_that_has_yet_to_show_its_game() {
    let mut village = with_voters(2, 1);
    assert_eq!(fetch(&mut village, 0, u64::MAX), None);
    play(&mut village, 1, "--b");
    insist(&mut village, 2..3, 1);
    assert_eq!(sealed(&mut village), None);
    play(&mut village, 1, "-a");
    village.run(10.0);
    assert_eq!(sealed(&mut village), Some((1, 'a')));
}

#[test]
fn seats_that_have_shown_no_game_do_not_count_as_games() {
    let mut village = with_voters(4, 1);
    play(&mut village, 1, "----a");
    village.run(15.0);
    play(&mut village, 2, "aa--a");
    village.run(10.0);
    assert_eq!(sealed(&mut village), Some((2, 'a')));
}

#[test]
fn a_seat_that_has_withdrawn_its_declaration_is_no_third_game_to_wait_for() {
    assert_eq!(seal_beside_a_withdrawn_declaration(declared_once(4, 2)), Some((2, 'a')));
}

#[test]
#[should_panic(expected = "two games seal nothing")]
fn known_issue_in_version_1_it_is_waited_for() {
    let mut village = Village::in_version_1(4, |it| {
        it.world.voters = (0..4).map(|index| identity(index).id()).collect();
        it.followers.extend(4..255);
    });
    (0..2).for_each(|_| _ = village.add(0));
    village.settle();
    (0..4).for_each(|index| assert_eq!(fetch(&mut village, index, u64::MAX), None));
    assert!(seal_beside_a_withdrawn_declaration(village).is_some(), "two games seal nothing");
}

/// One of four declared seats withdraws, and two others then store a snapshot. Returns what is sealed 15 s later.
fn seal_beside_a_withdrawn_declaration(mut village: Village) -> Option<(u64, char)> {
    play(&mut village, 1, "----a");
    village.run(15.0);
    assert_eq!(fetch(&mut village, 2, 0), None);
    play(&mut village, 2, "aa");
    village.run(15.0);
    sealed(&mut village)
}
