//! What the owner's key can do: certify, revoke and restart.

use std::time::Duration;

use murmuration_core::{
    Barred, Certificate, Date, OwnerCommand, Phase, Recovery, Rejected, Revocation, Roll, Round,
};

use crate::village::{Village, identity};

const OWNER: usize = 255;
const HOUR: Duration = Duration::from_secs(3600);

fn members(village: &mut Village, index: usize) -> usize {
    village.with(index, |peer, now| peer.status(now).members)
}

fn certify(village: &mut Village, index: usize, issued_s: u64, life: Duration) {
    let (owner, player) = (identity(OWNER), identity(index).id());
    let certificate =
        Certificate::sign(&village.world, &owner, player, Date(issued_s * 1000), life);
    village.certificates.insert(index, certificate);
}

/// A village whose certificates were all issued at second 1,000, and last this long.
fn certified(lives: &[Duration]) -> Village {
    let mut village = Village::of(0);
    village.world.certified = true;
    for (index, &life) in lives.iter().enumerate() {
        certify(&mut village, index, 1000, life);
        village.add(0);
    }
    village.settle();
    village
}

fn standing(village: &mut Village, index: usize) -> Result<(), Barred> {
    let certificate = village.certificates[&index];
    village.with(0, |peer, _| peer.gate().admits(certificate.player, Some(&certificate)))
}

fn call_roll(village: &mut Village, index: usize) -> Roll {
    village.with(index, |peer, now| peer.call_roll(now));
    village.run(7.0);
    village.with(index, |peer, _| peer.roll().expect("it is over").clone())
}

fn recovery_by(village: &Village, signer: usize, roll: &Roll) -> OwnerCommand {
    let longest = roll.survivors.iter().max_by_key(|survivor| survivor.head).unwrap();
    let (owner, now) = (identity(signer), Date(village.now.0));
    OwnerCommand::Recovery(Recovery::sign(&village.world, &owner, longest, &roll.survivors, now))
}

fn enact(village: &mut Village, index: usize, command: &OwnerCommand) -> Result<(), Rejected> {
    village.with(index, |peer, now| peer.enact(now, command))
}

fn restart(village: &mut Village, index: usize) {
    let roll = call_roll(village, index);
    let command = recovery_by(village, OWNER, &roll);
    enact(village, index, &command).unwrap();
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
fn a_restart_goes_on_from_the_longest_surviving_history() {
    let mut village = Village::of(30);
    village.cut_power(0);
    village.publish(1, "only one survivor has this").unwrap();
    village.run(2.0);
    (2..30).for_each(|index| village.cut_power(index));
    village.start(0, 0);
    village.run(20.0);
    // One survivor's proof is enough, so they are level even though the world holds.
    assert_eq!((village.phase(0), village.story(0).len()), (Phase::Holding, 1));

    restart(&mut village, 0);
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
fn a_call_that_was_open_while_the_world_held_is_delivered_once_after_the_restart() {
    let mut village = Village::of(3);
    (1..3).for_each(|index| village.cut_power(index));
    village.publish(0, "open").unwrap();
    village.run(5.0);
    restart(&mut village, 0);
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
    restart(&mut village, 0);
    village.publish(1, "instead").unwrap();

    (2..5).for_each(|index| village.start(index, index));
    village.run(10.0);
    assert!((2..5).all(|index| village.phase(index) == Phase::Diverged));
    assert_eq!((village.phase(0), village.story(0)), (Phase::Live, vec!["instead".into()]));
}

#[test]
fn a_world_too_large_for_everyone_to_be_linked_restarts_too_and_can_restart_again() {
    let mut village = Village::of(110);
    for (left, event) in [(55, "first"), (3, "second")] {
        (left..110).for_each(|index| village.cut_power(index));
        village.run(5.0);
        restart(&mut village, 2);
        village.publish(0, event).unwrap();
        village.run(2.0);
        assert_eq!(members(&mut village, 0), left);
        assert!((0..left).all(|index| village.story(index).last().unwrap() == event));
    }
}

#[test]
fn only_the_owner_restarts_and_only_a_holding_world() {
    let mut village = Village::of(3);
    let roll = call_roll(&mut village, 0);
    let early = recovery_by(&village, OWNER, &roll);
    assert_eq!(enact(&mut village, 0, &early), Err(Rejected::NotHolding));
    village.cut_power(1);
    village.cut_power(2);
    let roll = call_roll(&mut village, 0);
    assert_eq!((roll.members, roll.survivors.len()), (3, 1));
    let forged = recovery_by(&village, 1, &roll);
    assert_eq!(enact(&mut village, 0, &forged), Err(Rejected::Forged));
    assert_eq!(enact(&mut village, 0, &early), Err(Rejected::NotHolding));
}

#[test]
fn a_restart_from_a_history_that_nobody_has_does_no_harm() {
    let mut village = Village::of(5);
    (2..5).for_each(|index| village.cut_power(index));
    let mut roll = call_roll(&mut village, 0);
    let liar = roll.survivors.iter_mut().find(|survivor| survivor.id != identity(0).id()).unwrap();
    (liar.head, liar.chain) = (Round(liar.head.0 + 10), [7; 16]);
    let hopeless = recovery_by(&village, OWNER, &roll);
    enact(&mut village, 0, &hopeless).unwrap();
    village.run(5.0);
    restart(&mut village, 1);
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
    restart(&mut village, 0);
}
