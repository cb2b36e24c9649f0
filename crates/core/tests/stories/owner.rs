//! What the owner's key can do: certify, revoke and recover.

use std::time::Duration;

use murmuration_core::wire::{
    Application, Change, Frame, Header, Item, Message, Parcel, ParcelId, Slot,
};
use murmuration_core::{
    Amendment, Barred, Certificate, Date, MAX_DATAGRAM_BYTES, OwnerCommand, Phase, Record,
    Recovery, Rejected, Revocation, Roll, Scheme, Survivor,
};

use crate::village::{Village, identity};

pub const OWNER: usize = 255;
const HOUR: Duration = Duration::from_secs(3600);

pub fn members(village: &mut Village, index: usize) -> usize {
    village.with(index, |peer, now| peer.status(now).members)
}

pub fn certify(village: &mut Village, index: usize, issued_s: u64, life: Duration) {
    let (owner, player) = (identity(OWNER), identity(index).id());
    let certificate =
        Certificate::sign(&village.world, &owner, player, Date(issued_s * 1000), life);
    village.certificates.insert(index, certificate);
}

/// A village whose certificates were all issued at second 1,000, and last this long.
pub fn certified(lives: &[Duration]) -> Village {
    let mut village = Village::of(0);
    village.world.certified = true;
    for (index, &life) in lives.iter().enumerate() {
        certify(&mut village, index, 1000, life);
        village.add(0);
    }
    village.settle();
    village
}

pub fn standing(village: &mut Village, index: usize) -> Result<(), Barred> {
    let certificate = village.certificates[&index];
    village.with(0, |peer, _| peer.gate().admits(certificate.player, Some(&certificate)))
}

pub fn call_roll(village: &mut Village, index: usize) -> Roll {
    village.with(index, |peer, now| peer.call_roll(now)).unwrap();
    village.run(7.0);
    village.with(index, |peer, _| peer.roll().expect("it is over").clone())
}

pub fn recovery_by(village: &Village, signer: usize, roll: &Roll) -> OwnerCommand {
    let (owner, now) = (identity(signer), Date(village.now.0));
    OwnerCommand::Recovery(Recovery::sign(&village.world, &owner, roll, now))
}

pub fn enact(village: &mut Village, index: usize, command: &OwnerCommand) -> Result<(), Rejected> {
    village.with(index, |peer, now| peer.enact(now, command))
}

pub fn begin_recovery(village: &mut Village, index: usize) -> OwnerCommand {
    let roll = call_roll(village, index);
    let command = recovery_by(village, OWNER, &roll);
    enact(village, index, &command).unwrap();
    command
}

pub fn recover(village: &mut Village, index: usize) {
    let command = begin_recovery(village, index);
    village.settle();
    assert!(village.with(index, |peer, _| peer.has_enacted(&command)));
}

#[test]
fn a_revoked_player_is_dismissed_and_gets_back_in_only_with_a_new_certificate() {
    let mut village = certified(&[HOUR; 4]);
    let revoke = |village: &Village, signer| {
        let (signer, player) = (identity(signer), identity(3).id());
        OwnerCommand::Revoke(Revocation::sign(&village.world, &signer, player, Date(1_100_000)))
    };
    let [forged, command] = [1, OWNER].map(|signer| revoke(&village, signer));
    assert_eq!(enact(&mut village, 1, &forged), Err(Rejected::Forged));
    enact(&mut village, 1, &command).unwrap();
    village.run(15.0);
    assert_eq!((standing(&mut village, 3), members(&mut village, 0)), (Err(Barred::Revoked), 3));
    assert!(village.publish(3, "thrown out").is_err(), "it has been applying all this time");

    village.cut_power(3);
    certify(&mut village, 3, 1200, HOUR);
    village.start(3, 0);
    village.settle();
    assert_eq!(members(&mut village, 0), 4);
}

#[test]
fn most_members_can_expire_at_once_and_one_that_renews_stays() {
    let minute = Duration::from_secs(60);
    let mut village = certified(&[HOUR, minute, minute, minute, minute]);
    village.cut_power(1);
    certify(&mut village, 1, 1010, HOUR);
    village.start(1, 0);
    for _ in 0..40 {
        village.run(1.0);
        assert_eq!(members(&mut village, 0), 5);
    }
    for _ in 0..30 {
        village.run(1.0);
        village.publish(1, "still here").unwrap();
    }
    village.run(2.0);
    assert_eq!((standing(&mut village, 4), members(&mut village, 0)), (Err(Barred::Expired), 2));
    assert_eq!(village.story(0).len(), 30);
}

#[test]
fn a_recovery_goes_on_from_the_longest_surviving_history() {
    let mut village = Village::of(30);
    village.cut_power(0);
    village.publish(1, "only one survivor has this").unwrap();
    village.run(2.0);
    (2..30).for_each(|index| village.cut_power(index));
    village.start(0, 0);
    village.run(20.0);
    // One survivor's proof is enough, so they are level even though the world holds.
    assert_eq!((village.phase(0), village.story(0).len()), (Phase::Holding, 1));

    recover(&mut village, 0);
    village.publish(0, "again").unwrap();
    village.run(2.0);
    village.cut_power(1);
    village.start(1, 1);
    village.start(2, 2);
    let newcomer = village.add(0);
    village.settle();
    for index in [0, 1, 2, newcomer] {
        assert_eq!(village.story(index), ["only one survivor has this", "again"], "peer {index}");
    }
    assert_eq!(members(&mut village, 0), 4);
}

#[test]
fn a_call_that_was_open_while_the_world_held_is_delivered_once_after_the_recovery() {
    let mut village = Village::of(3);
    (1..3).for_each(|index| village.cut_power(index));
    village.publish(0, "open").unwrap();
    village.run(5.0);
    recover(&mut village, 0);
    assert_eq!(village.story(0), ["open"]);
}

#[test]
fn a_peer_that_returns_with_a_longer_history_says_so_and_stops() {
    let mut village = Village::of(5);
    village.isolate(&[0, 1]);
    village.publish(2, "lost with the majority").unwrap();
    village.run(3.0);
    (2..5).for_each(|index| village.cut_power(index));
    village.cut.clear();
    recover(&mut village, 0);
    village.publish(1, "instead").unwrap();

    (2..5).for_each(|index| village.start(index, index));
    village.run(10.0);
    assert!((2..5).all(|index| village.phase(index) == Phase::Diverged));
    assert_eq!((village.phase(0), village.story(0)), (Phase::Live, vec!["instead".into()]));
}

/// The recovered side may have accepted events, so no peer can take its recovery to have expired.
#[test]
#[should_panic(expected = "the majority is stopped")]
fn known_issue_a_recovery_that_the_owner_has_thought_better_of_stops_the_majority() {
    let mut village = Village::of(5);
    village.isolate(&[0, 1]);
    village.run(3.0);
    recover(&mut village, 0);
    (0..2).for_each(|index| village.cut_power(index));
    village.cut.clear();
    village.run(60.0);
    assert!(village.accepts(2, "on we go"));
    village.start(1, 2);
    village.run(10.0);
    assert_ne!(village.phase(2), Phase::Diverged, "the majority is stopped");
}

/// Its driver can then cut the log unasked, as the daemon does.
#[test]
fn a_peer_that_sealed_only_empty_rounds_past_a_recovery_says_that_all_its_events_stand() {
    let mut village = Village::of(3);
    village.isolate(&[0]);
    village.run(3.0);
    (1..3).for_each(|index| village.cut_power(index));
    village.cut.clear();
    recover(&mut village, 0);
    village.start(1, 0);
    village.run(20.0);
    assert_eq!(village.story(1), village.story(0));
    let status = village.with(1, |peer, now| peer.status(now));
    assert_eq!((status.phase, status.stands_through), (Phase::Diverged, Some(status.position)));
}

#[test]
fn a_status_says_diverged_only_once_the_log_has_the_recovery() {
    let mut village = Village::of(3);
    village.isolate(&[0]);
    village.run(3.0);
    (1..3).for_each(|index| village.cut_power(index));
    village.cut.clear();
    recover(&mut village, 0);
    village.start(1, 0);
    village.houses[1].is_frozen = true;
    village.run(20.0);
    assert!(village.with(1, |peer, _| peer.given_up()).is_some());
    assert_eq!(village.phase(1), Phase::Holding);
    village.houses[1].is_frozen = false;
    village.run(1.0);
    assert_eq!(village.phase(1), Phase::Diverged);
}

#[test]
fn a_ban_is_confirmed_only_once_the_peers_own_log_has_it() {
    let mut village = Village::with_settings(3, |it| it.followers.extend([1, 2]));
    let ban = Revocation::sign(&village.world, &identity(OWNER), identity(2).id(), Date(1));
    let command = OwnerCommand::Revoke(ban);
    village.with(1, |peer, now| peer.enact(now, &command)).unwrap();
    village.houses[1].is_frozen = true;
    village.run(1.0);
    assert!(village.with(1, |peer, _| peer.gate().has_revoked(&ban)));
    assert!(!village.with(1, |peer, _| peer.has_enacted(&command)));
    village.houses[1].is_frozen = false;
    village.run(0.5);
    assert!(village.with(1, |peer, _| peer.has_enacted(&command)));
}

/// Which of a newcomer and so many `returning` lasting contacts get in, after a recovery that left out all three.
fn who_joins_after_a_recovery(returning: usize, lose_logs: bool) -> Vec<bool> {
    let mut village = Village::of(4).listing(&[1, 2, 3]);
    let founding = village.houses[0].disk[0].founding().unwrap();
    (1..4).for_each(|index| village.cut_power(index));
    (1..4).filter(|_| lose_logs).for_each(|index| village.swap_disk(index, Vec::new()));
    recover(&mut village, 0);
    village.houses[0].retains_from = village.pass_checkpoint(0).round + 1;
    (1..=returning).for_each(|index| village.start(index, 0));
    let all = Vec::from_iter((1..=returning).chain([village.add(0)]));
    for &index in &all {
        village.with(index, |peer, _| peer.expect_founding(founding, Some(identity(0).id())));
    }
    village.run(60.0);
    all.into_iter().map(|index| village.phase(index) == Phase::Live).collect()
}

#[test]
fn all_get_in_after_a_recovery_that_left_out_the_lasting_contacts_once_most_of_those_say_so() {
    for lose_logs in [true, false] {
        assert_eq!(who_joins_after_a_recovery(3, lose_logs), [true; 4]);
        assert_eq!(who_joins_after_a_recovery(2, lose_logs), [true; 3]);
    }
}

#[test]
fn a_recovered_peer_does_not_stand_in_for_lasting_contacts_that_are_only_silent() {
    assert_eq!(who_joins_after_a_recovery(1, true), [false; 2]);
}

#[test]
fn a_world_too_large_for_everyone_to_be_linked_recovers_too_and_can_do_so_again() {
    let mut village = Village::of(110);
    for (left, event) in [(55, "first"), (3, "second")] {
        (left..110).for_each(|index| village.cut_power(index));
        village.run(5.0);
        recover(&mut village, 2);
        village.publish(0, event).unwrap();
        village.run(2.0);
        assert_eq!(members(&mut village, 0), left);
        assert!((0..left).all(|index| village.story(index).last().unwrap() == event));
    }
}

#[test]
fn only_the_owner_recovers_and_only_a_holding_world() {
    let mut village = Village::of(3);
    let roll = call_roll(&mut village, 0);
    let early = recovery_by(&village, OWNER, &roll);
    assert_eq!(enact(&mut village, 0, &early), Err(Rejected::NotHolding));
    village.cut_power(1);
    village.cut_power(2);
    let roll = call_roll(&mut village, 0);
    assert_eq!((roll.missing.len(), roll.survivors.len()), (2, 0));
    let forged = recovery_by(&village, 1, &roll);
    assert_eq!(enact(&mut village, 0, &forged), Err(Rejected::Forged));
    assert_eq!(enact(&mut village, 0, &early), Err(Rejected::NotHolding));
}

#[test]
fn a_recovery_from_a_history_that_nobody_has_does_no_harm() {
    let mut village = Village::of(5);
    (2..5).for_each(|index| village.cut_power(index));
    let mut roll = call_roll(&mut village, 0);
    (roll.head, roll.chain) = (roll.head + 10, [7; 16]);
    let hopeless = recovery_by(&village, OWNER, &roll);
    assert_eq!(enact(&mut village, 0, &hopeless), Err(Rejected::NotHolding));
    village.run(5.0);
    recover(&mut village, 1);
    assert_eq!([village.phase(0), village.phase(1)], [Phase::Live; 2]);
}

#[test]
fn a_founder_that_knows_its_disk_is_old_waits_for_the_owner_if_the_rest_is_lost() {
    let mut village = Village::of(1);
    let old_disk = village.houses[0].disk.clone();
    village.add(0);
    village.run(20.0);
    village.cut_power(0);
    village.houses[0].disk = old_disk;
    village.start(0, 0);
    village.run(1.5);
    village.cut_power(1);
    village.run(30.0);
    assert_eq!(village.phase(0), Phase::Holding);
    recover(&mut village, 0);
}

#[test]
fn a_recovery_that_was_signed_and_abandoned_is_of_no_use_to_a_liar() {
    let mut village = Village::of(4);
    (2..4).for_each(|index| village.cut_power(index));
    let roll = call_roll(&mut village, 0);
    let abandoned = recovery_by(&village, OWNER, &roll);
    assert_eq!(enact(&mut village, 1, &abandoned), Err(Rejected::NotHolding));

    // The liar countersigns it itself, in its own name or in that of the peer that it is for.
    let OwnerCommand::Recovery(terms) = &abandoned else { unreachable!() };
    let (world, liar) = (village.world.id(), identity(1));
    let forgeries = [1, 0].map(|named| {
        let contact = village.with(named, |peer, now| peer.status(now).contact);
        let application =
            Application::new((&world, Scheme::Insecure), &liar, contact, roll.head, 0);
        let (mut items, mut datagram) = (Vec::new(), Vec::new());
        Item::Change(Change::Recovery(Box::new(terms.clone()))).write(&mut items);
        Item::Change(Change::Join(Box::new(application))).write(&mut items);
        let name = ParcelId { slot: Slot(u32::MAX), index: 0 };
        let header = Header { round: roll.head + 1, name, sequence: 0, fraction: 0 };
        let parcel = Parcel::sign(&world, &liar, header, &items);
        Frame::Message(Message::Recovery(parcel.bytes)).write(&mut datagram);
        datagram
    });
    let show = |village: &mut Village| {
        for datagram in &forgeries {
            village.with(0, |peer, now| peer.handle_datagram(now, liar.id(), datagram));
        }
    };
    show(&mut village);
    (2..4).for_each(|index| village.start(index, index));
    village.settle();
    show(&mut village);
    assert_eq!(village.with(0, |peer, now| peer.status(now).counters.dropped_forged), 4);
    assert_eq!(enact(&mut village, 0, &abandoned), Err(Rejected::NotHolding));
    assert!(village.accepts(0, "as before"));
    assert_eq!(members(&mut village, 0), 4);
}

/// Three friends who each published once, and then quit in turn.
fn quit_in_turn() -> Village {
    let mut village = Village::of(3);
    for (index, event) in ["first", "second", "third"].into_iter().enumerate() {
        assert!(village.accepts(index, event));
        village.with(index, |peer, now| peer.leave(now));
        village.run(12.0);
        assert!(village.houses[index].left);
    }
    village
}

#[test]
fn the_owner_recovers_from_the_folder_of_one_who_left_and_erased_its_vote_key() {
    let mut village = quit_in_turn();
    village.start(0, 0);
    let roll = call_roll(&mut village, 0);
    assert_eq!((roll.is_member, roll.position.0, roll.missing.len()), (false, 1, 2));
    recover(&mut village, 0);
    let newcomer = village.add(0);
    village.settle();
    assert!(village.accepts(newcomer, "instead"));
    assert_eq!(village.story(newcomer), ["first", "instead"]);
    assert_eq!(members(&mut village, 0), 2);
}

#[test]
fn those_who_left_pool_their_histories_and_each_learns_of_the_others_recovery() {
    for owner in [0, 1] {
        let mut village = quit_in_turn();
        (0..2).for_each(|index| village.start(index, index));
        // The survivor must find out for itself.
        village.censor = Some(Box::new(|_, _, datagram| {
            Frame::parse(datagram).all(|it| matches!(it, Ok(Frame::Message(Message::Recovery(_)))))
        }));
        recover(&mut village, owner);
        assert!(village.accepts(1 - owner, "instead"));
        assert_eq!(village.story(1 - owner), ["first", "second", "instead"]);

        // The last one out is a quorum by itself, but hears of the recovery before it goes on alone.
        village.start(2, 2);
        village.run(1.0);
        assert_eq!(village.phase(2), Phase::Diverged);
    }
}

#[test]
fn the_owner_recovers_when_every_survivor_has_lost_its_log_or_its_vote_key() {
    for (blank, rekeyed, owner) in [(1..3, 0..0, 1), (0..0, 1..3, 2), (1..2, 1..3, 1)] {
        let mut village = Village::of(5);
        assert!(village.accepts(0, "kept"));
        village.run(1.0);
        (1..5).for_each(|index| village.cut_power(index));
        blank.for_each(|index| village.swap_disk(index, Vec::new()));
        village.rekeyed.extend(rekeyed);
        (1..3).for_each(|index| village.start(index, 0));
        village.run(10.0);
        village.cut_power(0);
        recover(&mut village, owner);
        assert!(village.accepts(3 - owner, "again"));
        assert_eq!(village.story(3 - owner), ["kept", "again"]);
        assert_eq!(village.with(owner, |peer, now| peer.status(now).council.seats), 2);
    }
}

#[test]
fn when_only_followers_survive_one_of_them_takes_a_vote_key_to_recover() {
    let mut village = Village::with_settings(3, |it| it.followers.extend([1, 2]));
    village.cut_power(0);
    let roll = call_roll(&mut village, 1);
    let command = recovery_by(&village, OWNER, &roll);
    assert_eq!(enact(&mut village, 1, &command), Err(Rejected::FollowsOnly));
    village.cut_power(1);
    village.followers.remove(&1);
    village.start(1, 1);
    recover(&mut village, 1);
    assert!(village.accepts(2, "again"));
    assert_eq!(members(&mut village, 1), 2);
}

#[test]
fn the_largest_recovery_fits_a_datagram() {
    let mut village = certified(&[HOUR; 2]);
    village.cut_power(1);
    let far = "[ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff]:65535".parse().unwrap();
    village.with(0, |peer, now| peer.set_address(now, far, Some(far)));
    let mut roll = call_roll(&mut village, 0);
    let survivor = |slot| Survivor { id: roll.caller, position: roll.position, slot: Some(slot) };
    roll.survivors = (2..10_000).map(survivor).collect();
    let command = recovery_by(&village, OWNER, &roll);
    enact(&mut village, 0, &command).unwrap();
    village.run(1.0);
    let blocks = village.houses[0].disk.iter().filter(|it| matches!(it, Record::Block(_)));
    let size = |record: &Record| {
        let mut bytes = Vec::new();
        record.encode(&mut bytes);
        bytes.len()
    };
    // The record has 100 bytes besides the parcel, and an old world's numbers take 20 more.
    assert!((1000..MAX_DATAGRAM_BYTES + 60).contains(&blocks.map(size).max().unwrap()));
    village.start(1, 1);
    village.settle();
}

#[test]
fn seats_whose_certificates_have_run_out_can_restart_and_vote_until_they_are_off_the_council() {
    let life = Duration::from_secs(40);
    let mut village = certified(&[HOUR, life, life]);
    while members(&mut village, 0) == 3 {
        village.run(0.1);
    }
    village.run(0.1);
    (1..3).for_each(|index| village.cut_power(index));
    village.run(10.0);
    assert_eq!(village.phase(0), Phase::Holding);
    (1..3).for_each(|index| village.start(index, 0));
    village.run(30.0);
    assert!(village.accepts(0, "alone"));
}

#[test]
fn a_certificate_that_was_signed_on_a_clock_far_ahead_expires_no_others() {
    let mut village = certified(&[HOUR, HOUR]);
    certify(&mut village, 2, 1000 + 365 * 24 * 3600, HOUR);
    village.add(0);
    village.run(5.0);
    assert_eq!(standing(&mut village, 1), Ok(()));
}

pub const NEXT_YEAR_S: u64 = 1000 + 365 * 24 * 3600;

#[test]
fn nor_does_such_a_renewal_revocation_or_recovery() {
    let mut village = certified(&[HOUR; 3]);
    village.cut_power(2);
    certify(&mut village, 2, NEXT_YEAR_S, HOUR);
    village.start(2, 0);
    village.run(10.0);
    assert!(village.accepts(2, "with its old certificate"));
    assert_eq!(standing(&mut village, 1), Ok(()));
    assert!(village.reason(2).contains("over a day ahead"));

    let (player, issued) = (identity(2).id(), Date(NEXT_YEAR_S * 1000));
    let revocation = Revocation::sign(&village.world, &identity(OWNER), player, issued);
    let refusal = Err(Rejected::DatedAhead);
    assert_eq!(enact(&mut village, 0, &OwnerCommand::Revoke(revocation)), refusal);

    (0..2).for_each(|index| village.cut_power(index));
    let roll = call_roll(&mut village, 2);
    let recovery = recovery_by(&village, OWNER, &roll);
    assert_eq!(enact(&mut village, 2, &recovery), refusal);
}

/// The world has stood still for three days, and so have the members' clocks.
#[test]
fn a_newcomer_is_told_that_the_clocks_of_its_sponsors_may_be_behind() {
    const TODAY_S: u64 = 1000 + 3 * 24 * 3600;
    let mut village = certified(&[24 * 7 * HOUR; 2]);
    let set_clock = |village: &mut Village, index| {
        village.with(index, |peer, _| peer.set_date(Date(TODAY_S * 1000)));
    };
    certify(&mut village, 2, TODAY_S, HOUR);
    village.add(0);
    set_clock(&mut village, 2);
    village.run(20.0);
    assert_eq!(village.phase(2), Phase::Joining);
    assert!(village.reason(2).contains("check the members' clocks"), "{}", village.reason(2));

    set_clock(&mut village, 1);
    village.settle();
    assert!(!village.reason(2).contains("clock"));
}

#[test]
fn a_newcomer_whose_certificate_is_hours_ahead_of_the_world_is_told_nothing_of_clocks() {
    let mut village = certified(&[24 * HOUR; 2]);
    certify(&mut village, 2, 1000 + 23 * 3600, HOUR);
    village.add(0);
    for _ in 0..100 {
        village.run(0.1);
        assert!(!village.reason(2).contains("clock"));
    }
    assert_eq!(village.phase(2), Phase::Live);
}

pub fn set_clock(village: &mut Village, index: usize, today_s: u64) {
    village.with(index, |peer, _| peer.set_date(Date(today_s * 1000)));
}

/// Restarts peer 0 with a clock and a certificate of next year.
fn renew_next_year(village: &mut Village) {
    village.cut_power(0);
    certify(village, 0, NEXT_YEAR_S, HOUR);
    village.start(0, 1);
    set_clock(village, 0, NEXT_YEAR_S);
    village.run(30.0);
}

#[test]
fn a_member_that_shares_the_owners_wrong_clock_expires_no_certificate() {
    let mut village = certified(&[HOUR, HOUR]);
    renew_next_year(&mut village);
    assert_eq!(standing(&mut village, 1), Ok(()));
    assert!(village.accepts(0, "one") && village.accepts(1, "and the other"));
}

/// It cannot tell this from a world that has stood still for a year, and a clock that has since gone wrong.
#[test]
#[should_panic(expected = "Expired")]
fn known_issue_a_lone_voter_that_shares_the_owners_wrong_clock_expires_all_certificates() {
    let mut village = certified(&[HOUR]);
    village.cut_power(0);
    certify(&mut village, 0, NEXT_YEAR_S, HOUR);
    village.start(0, 0);
    for today_s in [NEXT_YEAR_S, 1100] {
        set_clock(&mut village, 0, today_s);
        village.run(30.0);
    }
    certify(&mut village, 1, 1000, HOUR);
    assert_eq!(standing(&mut village, 1), Ok(()));
}

#[test]
fn certificates_expire_in_a_world_that_has_stood_still_once_most_seats_say_so() {
    let mut village = certified(&[HOUR; 3]);
    renew_next_year(&mut village);
    // A peer that starts from a checkpoint must know what has been said so far.
    crate::updates::pass_a_checkpoint(&mut village);
    village.cut_power(2);
    village.start(2, 0);
    village.settle();
    assert_eq!(standing(&mut village, 2), Ok(()));
    set_clock(&mut village, 2, NEXT_YEAR_S);
    village.run(10.0);
    assert_eq!(standing(&mut village, 2), Err(Barred::Expired));
}

#[test]
fn the_clocks_of_all_seats_move_the_date_neither_way_without_the_owner() {
    let mut village = certified(&[HOUR, HOUR, Duration::from_secs(40)]);
    (0..3).for_each(|index| set_clock(&mut village, index, NEXT_YEAR_S));
    village.run(60.0);
    assert_eq!(standing(&mut village, 1), Ok(()));
    renew_next_year(&mut village);
    set_clock(&mut village, 0, 1000);
    village.run(30.0);
    assert_eq!(standing(&mut village, 1), Err(Barred::Expired));
}

#[test]
fn a_date_that_wrong_clocks_have_moved_goes_back_and_revives_no_revoked_certificate() {
    let mut village = certified(&[HOUR; 3]);
    let (owner, today) = (identity(OWNER), Date(1_100_000));
    let ban = Revocation::sign(&village.world, &owner, identity(2).id(), today);
    enact(&mut village, 0, &OwnerCommand::Revoke(ban)).unwrap();
    village.run(20.0);
    set_clock(&mut village, 1, NEXT_YEAR_S);
    renew_next_year(&mut village);
    assert_eq!((standing(&mut village, 1), members(&mut village, 0)), (Err(Barred::Expired), 1));

    (0..2).for_each(|index| set_clock(&mut village, index, 1100));
    let mut settings = village.with(0, |peer, _| peer.settings());
    settings.revision += 1;
    let amendment = Amendment::sign(&village.world, &owner, settings, today);
    enact(&mut village, 0, &OwnerCommand::Amend(amendment)).unwrap();
    village.run(40.0);
    assert!(village.accepts(1, "back"));
    assert_eq!(standing(&mut village, 2), Err(Barred::Revoked));
}
