//! The owner changes a running world's settings, and bans from one that needs no certificates.

use murmuration_core::wire::{Change, Line};
use murmuration_core::{
    Amendment, Barred, CERTIFICATE_GRACE, Date, LedgerVersion, MAX_PAYLOAD_BYTES, OwnerCommand,
    Phase, Rejected, Revocation, Settings,
};

use crate::owner::{OWNER, certify, enact, members};
use crate::updates::pass_a_checkpoint;
use crate::village::{Village, identity};

const NOW: Date = Date(1_000_000);

fn signed(village: &mut Village, signer: usize, edit: impl FnOnce(&mut Settings)) -> Amendment {
    let mut settings = village.with(0, |peer, _| peer.settings());
    settings.revision += 1;
    edit(&mut settings);
    Amendment::sign(&village.world, &identity(signer), settings, NOW)
}

/// Events are accepted all the while.
fn amend(village: &mut Village, edit: impl FnOnce(&mut Settings)) -> Amendment {
    let amendment = signed(village, OWNER, edit);
    enact(village, 0, &OwnerCommand::Amend(amendment.clone())).unwrap();
    for _ in 0..30 {
        assert!(village.accepts(1, "a trade"));
        village.run(0.4);
    }
    assert_eq!(village.with(1, |peer, _| peer.settings()), amendment.settings);
    amendment
}

fn seats_and_liars(village: &mut Village, index: usize) -> (usize, usize) {
    let council = village.with(index, |peer, now| peer.status(now).council);
    (council.seats, council.liars)
}

#[test]
fn the_council_follows_each_change_of_its_settings_and_so_does_a_peer_that_starts_from_a_checkpoint()
 {
    let mut village = Village::of(9);
    assert_eq!(seats_and_liars(&mut village, 2), (9, 0));
    amend(&mut village, |it| it.liars_percent = 25);
    assert_eq!(seats_and_liars(&mut village, 2), (9, 2));
    amend(&mut village, |it| (it.seats, it.liars_percent) = (5, 0));
    pass_a_checkpoint(&mut village);
    village.kill(2);
    village.start(2, 0);
    village.settle();
    assert_eq!(seats_and_liars(&mut village, 2), (5, 0));
    amend(&mut village, |it| it.seats = 100);
    assert_eq!(seats_and_liars(&mut village, 2), (9, 0));
    village.assert_one_world(0..9);
}

#[test]
fn a_member_cannot_forge_an_amendment_or_seal_an_old_one_again() {
    let mut village = Village::of(3);
    let first = amend(&mut village, |it| it.epoch_rounds = 100);
    let second = amend(&mut village, |it| it.epoch_rounds = 200);
    let forged = signed(&mut village, 2, |it| it.seats = 1);
    let unfit = signed(&mut village, OWNER, |it| it.seats = 0);
    for amendment in [first, forged, unfit] {
        assert!(enact(&mut village, 0, &OwnerCommand::Amend(amendment.clone())).is_err());
        village.with(2, |peer, now| peer.publish_change(now, Change::Amend(amendment.into())));
        village.run(1.0);
    }
    assert_eq!(village.with(0, |peer, _| peer.settings()), second.settings);
}

#[test]
fn a_publishers_limit_falls_and_rises_under_full_load_and_no_call_is_left_open() {
    let mut village = Village::of(3);
    village.houses[1].expired = Some(Vec::new());
    let [low, high] = [64 << 10, 512 << 10].map(|bytes_per_s| {
        let amendment = signed(&mut village, OWNER, |it| it.publisher_bytes_per_s = bytes_per_s);
        let mut before = 0;
        for step in 0..600 {
            match step {
                100 => enact(&mut village, 0, &OwnerCommand::Amend(amendment.clone())).unwrap(),
                400 => before = village.houses[2].events.len(),
                _ => {}
            }
            _ = village.publish(1, vec![b'x'; MAX_PAYLOAD_BYTES]);
            village.run(0.05);
        }
        (village.houses[2].events.len() - before) * MAX_PAYLOAD_BYTES / 10
    });
    assert!(
        (32 << 10..70 << 10).contains(&low) && high > 2 * low,
        "{low} and {high} bytes a second"
    );
    village.run(5.0);
    assert!(village.houses[1].answers.values().all(Option::is_some));
    assert_eq!(village.houses[1].answers.len(), village.houses[2].events.len());
}

#[test]
fn an_open_world_comes_to_need_certificates_and_its_members_have_a_day_to_get_them() {
    let (mut village, long) = (Village::of(4), 3 * CERTIFICATE_GRACE);
    let early = OwnerCommand::Amend(signed(&mut village, OWNER, |it| it.certified = true));
    assert!(matches!(enact(&mut village, 0, &early), Err(Rejected::BadSettings(_))));
    let start_certified = |village: &mut Village, index, issued_s| {
        certify(village, index, issued_s, long);
        village.kill(index);
        village.start(index, 0);
        village.with(index, |peer, _| peer.set_date(Date(issued_s * 1000)));
        village.run(15.0);
    };
    start_certified(&mut village, 0, 1000);
    amend(&mut village, |it| it.certified = true);
    let stranger = village.add(0);
    pass_a_checkpoint(&mut village);
    start_certified(&mut village, 1, 1000);
    village.kill(3);
    village.start(3, 0);
    village.run(10.0);
    assert_eq!([3, stranger].map(|it| village.phase(it)), [Phase::Live, Phase::Joining]);
    village.cut_power(stranger);

    // The world has stood still for a day, and this certificate lets its date follow.
    let tomorrow = Date(1_200_000) + CERTIFICATE_GRACE;
    (0..4).for_each(|index| village.with(index, |peer, _| peer.set_date(tomorrow)));
    start_certified(&mut village, 2, 1200 + CERTIFICATE_GRACE.as_secs());
    village.run(10.0);
    assert!((0..4).all(|it| village.accepts(it, "within a day of world time")));
}

/// Rounds of ten seconds make that day quick to play.
#[test]
fn a_member_that_has_no_certificate_after_that_day_is_dismissed() {
    let mut village = Village::founded((LedgerVersion::NEWEST, Line::Weak), 4, 0, |it| {
        it.world.round_ms = 10_000;
        certify(it, 0, 1000, 3 * CERTIFICATE_GRACE);
    });
    village.run(600.0);
    let change = OwnerCommand::Amend(signed(&mut village, OWNER, |it| it.certified = true));
    enact(&mut village, 0, &change).unwrap();
    for index in 1..4 {
        village.run(3600.0);
        if index < 3 {
            certify(&mut village, index, 1000, 3 * CERTIFICATE_GRACE);
        }
        village.kill(index);
        village.start(index, 0);
    }
    village.run(CERTIFICATE_GRACE.as_secs_f64() - 3.0 * 3600.0 - 60.0);
    assert_eq!(members(&mut village, 0), 4);
    village.run(1600.0);
    assert_eq!(members(&mut village, 0), 3);
    let gate = village.with(1, |peer, _| peer.gate());
    assert_eq!(gate.allows_link(identity(3).id(), None), Err(Barred::Uncertified));
    let tickets = [0, 1, 2].map(|it| village.publish(it, "certified").unwrap());
    village.run(60.0);
    assert!((0..3).all(|it| village.houses[it].answers[&tickets[it]].is_some()));
    assert_eq!(village.story(0), ["certified"; 3]);
}

#[test]
fn a_ban_in_an_open_world_holds_until_the_owner_certifies_the_player() {
    let mut village = Village::of(4);
    let ban = Revocation::sign(&village.world, &identity(OWNER), identity(3).id(), NOW);
    enact(&mut village, 1, &OwnerCommand::Revoke(ban)).unwrap();
    village.run(20.0);
    let gate = village.with(0, |peer, _| peer.gate());
    assert_eq!(
        (gate.allows_link(ban.player, None), members(&mut village, 0)),
        (Err(Barred::Revoked), 3)
    );
    assert!(village.publish(3, "banned").is_err(), "it has been applying all this time");

    village.cut_power(3);
    certify(&mut village, 3, 1200, CERTIFICATE_GRACE);
    village.start(3, 0);
    village.add(0);
    village.settle();
    assert!(village.accepts(3, "back") && village.accepts(4, "new"));
}

/// Five of seven bear one old disk, which is less than the world asked for either before or after.
#[test]
fn seats_doubt_their_logs_until_a_council_bears_the_rollbacks_that_the_owner_has_set() {
    let mut village = Village::of(7);
    let amendment = signed(&mut village, OWNER, |it| it.rollbacks = Some(2));
    enact(&mut village, 0, &OwnerCommand::Amend(amendment)).unwrap();
    village.run(0.5);
    let heads = (0..7).map(|index| village.with(index, |peer, now| peer.status(now).round));
    let cut_at = heads.max().unwrap();
    (0..7).for_each(|index| village.cut_power(index));
    (0..5).for_each(|index| village.start(index, 0));
    village.run(20.0);
    assert_eq!(village.phase(0), Phase::Holding);
    let stood_at = village.with(0, |peer, now| peer.status(now).round);
    assert!(stood_at <= cut_at, "five seats sealed {cut_at} to {stood_at}");
    (5..7).for_each(|index| village.start(index, 0));
    village.settle();
    assert!(village.accepts(0, "all are back"));
}
