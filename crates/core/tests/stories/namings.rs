//! The owner names other voters.

use murmuration_core::wire::{Change, Line};
use murmuration_core::{
    Cause, LedgerVersion, MAX_NAMED_VOTERS, Naming, OwnerCommand, Peer, PeerId, Phase, Rejected,
};

use crate::owner::{OWNER, begin_recovery, enact};
use crate::updates::pass_a_checkpoint;
use crate::village::{Village, identity};

fn ids(indices: &[usize]) -> Vec<PeerId> {
    indices.iter().map(|&it| identity(it).id()).collect()
}

/// The `named` are the first peers.
pub fn hosted(named: &[usize], size: usize) -> Village {
    hosted_with(named, size, |_| {})
}

pub fn hosted_with(named: &[usize], size: usize, prepare: impl FnOnce(&mut Village)) -> Village {
    let voters = if named.is_empty() { size } else { named.len() };
    let mut village = Village::with_settings(voters, |it| {
        it.world.voters = ids(named);
        prepare(it);
    });
    (voters..size).for_each(|_| _ = village.add(0));
    village.run(12.0);
    village.houses.iter_mut().for_each(|house| house.expired = Some(Vec::new()));
    village
}

fn signed(village: &mut Village, at: usize, signer: usize, named: &[usize]) -> Naming {
    let present = village.with(at, |peer, _| peer.voters());
    Naming::sign(&village.world, &identity(signer), &present, &ids(named))
}

pub fn name(village: &mut Village, at: usize, named: &[usize]) -> Result<(), Rejected> {
    let command = OwnerCommand::Name(signed(village, at, OWNER, named));
    enact(village, at, &command)
}

/// Has a member publish a naming that no honest peer would.
fn smuggle(village: &mut Village, at: usize, naming: &Naming) {
    village.with(at, |peer, now| peer.publish_change(now, Change::Name(Box::new(naming.clone()))));
    village.run(2.0);
}

fn seats(village: &mut Village, at: usize) -> Vec<usize> {
    let size = village.houses.len();
    village.with(at, |peer, _| {
        let ledger = peer.ledger().unwrap();
        (0..size).filter(|&it| ledger.has_seat(identity(it).id())).collect()
    })
}

fn revision(village: &mut Village) -> u32 {
    village.with(0, |peer, _| peer.voters().revision)
}

#[test]
fn the_vote_moves_to_another_server_while_a_guest_plays_and_the_first_can_then_be_lost() {
    let mut village = hosted(&[0], 3);
    name(&mut village, 2, &[1]).unwrap();
    for _ in 0..60 {
        assert!(village.accepts(2, "a trade"));
        village.run(0.3);
    }
    assert_eq!(seats(&mut village, 2), [1]);
    assert!(village.accepts(0, "as a guest") && village.accepts(1, "as the host"));
    let is_proved = |it: &Peer| {
        let trusteeship = &it.ledger().unwrap().trusteeship;
        let sitting = trusteeship.sitting().unwrap();
        trusteeship.seated_by().is_some()
            && matches!(&sitting.members[..], [it] if identity(1).id().0.starts_with(&it.id))
    };
    assert!(village.with(2, |peer, _| is_proved(peer)), "an old ticket leads to the new voter");

    pass_a_checkpoint(&mut village);
    village.cut_power(0);
    village.cut_power(1);
    village.start(1, 2);
    village.run(15.0);
    let newcomer = village.add(1);
    village.run(20.0);
    assert!(village.accepts(newcomer, "later"));
    assert_eq!(seats(&mut village, newcomer), [1]);
    village.assert_one_world(1..3);
}

#[test]
fn a_world_in_which_all_vote_can_be_given_named_voters() {
    let mut village = hosted(&[], 5);
    name(&mut village, 3, &[0, 1]).unwrap();
    village.run(25.0);
    assert_eq!(seats(&mut village, 4), [0, 1]);
    (2..5).for_each(|it| assert!(village.accepts(it, "as a guest")));
    village.assert_one_world(0..5);
}

#[test]
fn a_voter_that_is_left_out_is_dismissed_without_its_help_and_cannot_come_back() {
    let mut village = hosted(&[0, 1, 2, 3], 4);
    name(&mut village, 0, &[0, 1, 2]).unwrap();
    // While the handover lasts, no voter leaves by itself.
    village.run(20.0);
    assert_eq!(seats(&mut village, 0), [0, 1, 2]);
    village.swap_disk(3, Vec::new());
    village.start(3, 0);
    village.run(30.0);
    assert!(village.accepts(3, "as a guest"));
    assert_eq!(seats(&mut village, 0), [0, 1, 2]);
}

#[test]
fn while_two_lists_of_ten_vote_together_they_bear_a_liar_of_each() {
    let [old, new] = [0..10, 2..12].map(Vec::from_iter);
    let mut village = hosted(&old, 12);
    // So that one nominee is seated well before the other.
    village.kill(11);
    name(&mut village, 0, &new).unwrap();
    let mut seen = std::collections::BTreeSet::new();
    for step in 0..50 {
        if step == 25 {
            village.start(11, 2);
        }
        village.run(1.0);
        village.with(2, |peer, _| {
            for council in peer.ledger().unwrap().councils() {
                let sits = |index| council.seat_of(identity(index).id()).is_some();
                seen.insert((sits(0), sits(10), council.thresholds().liars));
            }
        });
    }
    // A nominee counts from its join, which comes before its seat.
    assert_eq!(
        seen,
        [(true, false, 1), (true, false, 2), (true, true, 2), (false, true, 1)].into()
    );
    assert!(seats(&mut village, 2) == new && village.accepts(0, "as a guest"));
}

#[test]
fn a_list_that_cannot_vote_leaves_the_world_to_its_present_voters() {
    let mut village = hosted_with(&[0], 3, |it| _ = it.followers.insert(1));
    let refusal = |village: &mut Village, named: &[usize]| match name(village, 0, named) {
        Err(Rejected::BadSettings(why)) => why,
        other => panic!("{named:?}: {other:?}"),
    };
    assert!(refusal(&mut village, &[]).contains("from 1 to 28"));
    assert!(refusal(&mut village, &Vec::from_iter(0..29)).contains("from 1 to 28"));
    assert!(refusal(&mut village, &[2, 9]).contains("must be members"));

    name(&mut village, 0, &[1, 2]).unwrap();
    village.run(30.0);
    assert_eq!(seats(&mut village, 0), [0, 2], "one of the two only follows");
    let longest = Vec::from_iter(100..100 + MAX_NAMED_VOTERS);
    let strangers = signed(&mut village, 0, OWNER, &longest);
    smuggle(&mut village, 0, &strangers);
    village.run(30.0);
    let voters = village.with(0, |peer, _| peer.voters());
    assert!(voters.is_handing_over && voters.named.len() == MAX_NAMED_VOTERS);
    assert!(village.accepts(1, "still"));

    name(&mut village, 0, &[0]).unwrap();
    village.run(20.0);
    assert_eq!(seats(&mut village, 0), [0]);
}

#[test]
fn a_naming_waits_for_a_dead_nominee_to_be_evicted() {
    let mut village = hosted(&[0, 1, 2, 3], 4);
    village.cut_power(3);
    village.run(2.0);
    name(&mut village, 0, &[3]).unwrap();
    village.run(40.0);
    assert!(village.accepts(1, "the dead one was not left alone"));
    village.start(3, 0);
    village.run(40.0);
    assert_eq!(seats(&mut village, 0), [3]);
}

#[test]
fn a_naming_counts_only_from_the_owner_once_in_its_own_history_and_for_a_minute() {
    let mut village = hosted(&[0], 3);
    let forged = signed(&mut village, 0, 2, &[2]);
    assert_eq!(enact(&mut village, 0, &OwnerCommand::Name(forged.clone())), Err(Rejected::Forged));
    smuggle(&mut village, 2, &forged);
    let mut edited = signed(&mut village, 0, OWNER, &[0]);
    edited.voters = ids(&[2]);
    smuggle(&mut village, 2, &edited);
    let abandoned = signed(&mut village, 0, OWNER, &[2]);
    village.run(61.0);
    smuggle(&mut village, 2, &abandoned);
    assert_eq!(revision(&mut village), 0);

    let [first, rival] = [&[0, 9, 10][..], &[2]].map(|it| signed(&mut village, 0, OWNER, it));
    smuggle(&mut village, 2, &first);
    smuggle(&mut village, 2, &rival);
    assert!(village.with(0, |peer, _| peer.check_effect(&OwnerCommand::Name(rival)).is_err()));
    name(&mut village, 0, &[0]).unwrap();
    village.run(2.0);
    smuggle(&mut village, 2, &first);
    let voters = village.with(1, |peer, _| peer.voters());
    assert_eq!((voters.revision, voters.named), (2, ids(&[0])));

    let given_up = signed(&mut village, 0, OWNER, &[2]);
    village.kill(0);
    village.run(5.0);
    begin_recovery(&mut village, 1);
    village.run(15.0);
    smuggle(&mut village, 2, &given_up);
    let voters = village.with(1, |peer, _| peer.voters());
    assert!(voters.time < given_up.expires && voters.revision == 2, "{voters:?}");
}

#[test]
fn a_former_host_whose_disk_is_from_before_the_handover_does_not_go_on_alone() {
    for rollbacks in [None, Some(1)] {
        let mut village = hosted_with(&[0], 3, |it| it.world.council.rollbacks = rollbacks);
        let backup = village.houses[0].disk.clone();
        name(&mut village, 0, &[1]).unwrap();
        village.run(30.0);
        assert!(village.accepts(2, "after the handover"));
        village.swap_disk(0, backup);
        village.start(0, 2);
        village.run(40.0);
        assert!(village.accepts(0, "as a guest"), "{rollbacks:?}");
        assert_eq!(village.story(0), ["after the handover", "as a guest"]);
        village.assert_one_world(0..3);
    }
}

#[test]
fn nor_does_one_that_never_signed_the_end_of_its_council_and_cannot_catch_up() {
    let mut village = hosted(&[0], 3);
    let backup = village.houses[0].disk.clone();
    name(&mut village, 0, &[1]).unwrap();
    while !seats(&mut village, 0).contains(&1) {
        village.run(0.001);
    }
    village.cut_power(0);
    village.start(0, 2);
    while seats(&mut village, 2) != [1] {
        village.run(0.1);
    }
    village.swap_disk(0, backup);
    village.run(5.0);
    let owes = |it: &Peer| it.ledger().unwrap().small_councils.owed_by(identity(0).id()).is_some();
    assert!(village.with(2, |peer, _| owes(peer)) && village.accepts(2, "after the handover"));
    let kept = crate::steps::pass_checkpoint(&mut village, 2).round + 1;
    village.houses[1..].iter_mut().for_each(|it| it.retains_from = kept);
    village.start(0, 2);
    village.run(40.0);
    let is_accepted = village.accepts(0, "alone");
    village.run(1.0);
    assert_eq!(is_accepted, village.story(2).contains(&"alone".into()), "two worlds go on");
}

#[test]
fn one_that_has_gone_on_alone_for_long_is_stopped_although_it_restarted_as_it_was_replaced() {
    let mut village = hosted(&[0], 3);
    let backup = village.houses[0].disk.clone();
    name(&mut village, 0, &[1]).unwrap();
    while !seats(&mut village, 0).contains(&1) {
        village.run(0.001);
    }
    village.cut_power(0);
    village.start(0, 2);
    while seats(&mut village, 2) != [1] {
        village.run(0.1);
    }
    village.swap_disk(0, backup);
    village.isolate(&[0]);
    village.start(0, 2);
    village.run(90.0);
    assert!(village.accepts(0, "alone") && village.accepts(2, "after the handover"));
    // This run would notice the true proofs of the rounds that it has sealed anew.
    village.cut_power(0);
    village.start(0, 2);
    village.run(15.0);
    village.cut.clear();
    village.run(10.0);
    assert_eq!(village.phase(0), Phase::Diverged, "two worlds go on");
    assert!(village.accepts(2, "later"));
}

#[test]
fn a_host_that_is_named_twice_in_one_round_signs_nothing_that_stops_it() {
    let mut village = hosted(&[0], 3);
    let mut present = village.with(0, |peer, _| peer.voters());
    for _ in 0..2 {
        let naming = Naming::sign(&village.world, &identity(OWNER), &present, &ids(&[0]));
        village.with(2, |peer, now| peer.publish_change(now, Change::Name(naming.into())));
        present.revision += 1;
    }
    village.run(5.0);
    assert_eq!(revision(&mut village), 2);
    village.with(2, |peer, _| {
        let councils = &peer.ledger().unwrap().small_councils;
        assert_eq!(councils.abdication(councils.sitting().unwrap(), identity(0).id()), None);
        assert_eq!((councils.ended().count(), councils.renamed_seat()), (1, None));
    });
}

#[test]
fn a_lying_guest_cannot_keep_the_new_host_holding_after_a_restart() {
    use murmuration_core::wire::{Frame, Message};
    let mut village = hosted(&[0], 3);
    name(&mut village, 0, &[1]).unwrap();
    village.run(30.0);
    let present = village.with(2, |peer, _| peer.voters().naming.unwrap());
    let namings = [present, signed(&mut village, 2, 2, &[2])];
    village.cut_power(1);
    village.forger = Some(Box::new(|from, _, frame| match frame {
        Frame::Heartbeat(it) if from == 2 => it.head = it.head + 1000,
        _ => {}
    }));
    village.start(1, 0);
    village.run(0.5);
    for naming in namings {
        crate::forgery::tell(&mut village, 2, 1, &Frame::Message(Message::Naming(naming.into())));
    }
    village.run(59.5);
    assert_eq!(village.with(1, |peer, now| peer.state(now)), (Phase::Live, Cause::Publishing));
}

/// The owner signs a naming that is never sealed. The host restarts so much later, and a guest shows it that and lies.
fn show_a_stillborn_naming(seconds: f64) {
    use murmuration_core::wire::{Frame, Message};
    let mut village = hosted(&[0], 3);
    let naming = signed(&mut village, 0, OWNER, &[1]);
    village.run(seconds);
    village.cut_power(0);
    village.forger = Some(Box::new(|from, _, frame| match frame {
        Frame::Heartbeat(it) if from == 2 => it.head = it.head + 1000,
        _ => {}
    }));
    village.start(0, 1);
    village.run(0.5);
    crate::forgery::tell(&mut village, 2, 0, &Frame::Message(Message::Naming(naming.into())));
    village.run(59.5);
    assert_eq!(village.phase(0), Phase::Live, "the host is held");
}

#[test]
fn nor_with_a_naming_that_expired_before_the_restart() {
    show_a_stillborn_naming(65.0);
}

#[test]
fn nor_with_one_that_is_still_alive_and_was_never_sealed() {
    show_a_stillborn_naming(5.0);
}

#[test]
fn a_world_of_version_2_takes_a_naming_once_it_has_moved_on() {
    let mut village = Village::founded((LedgerVersion::V2, Line::Weak), 3, 0, |_| {});
    village.run(1.0);
    let Err(Rejected::BadSettings(why)) = name(&mut village, 0, &[1]) else { panic!("taken") };
    assert!(why.contains("version 3"), "{why}");
    village.run(20.0);
    name(&mut village, 0, &[1]).unwrap();
    village.run(20.0);
    assert_eq!(seats(&mut village, 2), [1]);
}

/// Any peer may lose its power at any time, and comes back within seconds.
fn rename_under_kills(seed: u64) {
    const SIZE: usize = 5;
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut village = hosted(if rng.bool() { &[0] } else { &[] }, SIZE);
    let (mut accepted, mut down) = (0, Vec::new());
    for _ in 0..40 {
        let index = rng.usize(..SIZE);
        if let Some(place) = down.iter().position(|&it| it == index) {
            village.start(down.remove(place), (index + 1) % SIZE);
        } else if rng.u8(..4) == 0 && down.len() < 2 {
            if rng.bool() {
                village.kill(index)
            } else {
                village.cut_power(index)
            }
            down.push(index);
        } else if rng.u8(..3) == 0 {
            let named = Vec::from_iter((0..rng.usize(1..4)).map(|_| rng.usize(..SIZE)));
            _ = name(&mut village, index, &named);
        } else {
            accepted += usize::from(village.accepts(index, "a trade"));
        }
        village.run(rng.f64() * 3.0);
    }
    down.into_iter().for_each(|it| village.start(it, (it + 1) % SIZE));
    village.run(80.0);
    for index in 0..SIZE {
        let status = village.with(index, |peer, now| peer.status(now));
        assert!(village.accepts(index, "at the end"), "seed {seed}, {index}: {}", status.reason);
    }
    village.run(1.0);
    village.assert_one_world(0..SIZE);
    assert!(village.story(0).len() >= accepted + SIZE, "seed {seed}");
    let (voters, seats) = (village.with(0, |peer, _| peer.voters()), seats(&mut village, 0));
    let mut seats = ids(&seats);
    seats.sort();
    assert!(voters.named.is_empty() || voters.named == seats, "seed {seed}: {voters:?}");
}

#[test]
fn under_kills_and_namings_there_is_one_world_and_in_the_end_just_the_named_vote() {
    (0..4).for_each(rename_under_kills);
}

#[test]
#[ignore = "takes minutes"]
fn long_search_of_namings_under_kills() {
    (4..200).for_each(rename_under_kills);
}

/// While it replays, its old ledger calls it the only voter. It then ignores the senders for five minutes (journal 8700).
#[test]
#[should_panic(expected = "it takes true proofs for forgeries")]
fn known_issue_a_former_host_that_has_lost_its_log_ignores_its_successor() {
    let forgeries = |loses_its_log: bool| {
        let mut village = hosted(&[0], 3);
        let play = |village: &mut Village| {
            for index in (0..900).map(|it| it % 3) {
                _ = village.publish(index, "a trade");
                village.run(1.0 / 30.0);
            }
        };
        name(&mut village, 0, &[1]).unwrap();
        play(&mut village);
        assert_eq!(seats(&mut village, 1), [1]);
        village.far.insert(0, std::time::Duration::from_millis(100));
        village.kill(0);
        if loses_its_log {
            village.swap_disk(0, Vec::new());
        }
        village.start(0, 1);
        play(&mut village);
        village.with(0, |peer, now| peer.status(now).counters.dropped_forged)
    };
    assert_eq!(forgeries(false), 0);
    assert_eq!(forgeries(true), 0, "it takes true proofs for forgeries");
}

/// Nothing on its old disk says that the vote has moved (journal 6400).
#[test]
#[should_panic(expected = "two worlds go on")]
fn known_issue_a_former_host_with_an_old_disk_goes_on_alone_if_no_member_reaches_it() {
    let mut village = hosted(&[0], 3);
    let backup = village.houses[0].disk.clone();
    name(&mut village, 0, &[1]).unwrap();
    village.run(30.0);
    assert!(seats(&mut village, 2) == [1] && village.accepts(2, "after the handover"));
    village.swap_disk(0, backup);
    village.isolate(&[0]);
    village.start(0, 2);
    village.run(90.0);
    assert!(!village.accepts(0, "alone"), "two worlds go on");
}
