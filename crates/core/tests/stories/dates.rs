//! Bans and the world's date, where a clock is wrong or the world has stood still.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use murmuration_core::wire::Change;
use murmuration_core::wire::Frame;
use murmuration_core::{Amendment, Barred, Date, OwnerCommand, Peer, Phase, Rejected, Revocation};

use crate::owner::{
    NEXT_YEAR_S, OWNER, call_roll, certified, certify, enact, members, recovery_by, set_clock,
    standing,
};
use crate::updates::pass_a_checkpoint;
use crate::village::{Village, identity};

const TODAY_S: u64 = 1000;
const DAY: Duration = Duration::from_secs(24 * 3600);

fn ban(village: &Village, player: usize, issued_s: u64) -> OwnerCommand {
    let (owner, player) = (identity(OWNER), identity(player).id());
    OwnerCommand::Revoke(Revocation::sign(&village.world, &owner, player, Date(issued_s * 1000)))
}

fn require_certificates(village: &mut Village, issued_s: u64) {
    let mut settings = village.with(0, |peer, _| peer.settings());
    (settings.revision, settings.certified) = (settings.revision + 1, true);
    let signed = Amendment::sign(&village.world, &identity(OWNER), settings, Date(issued_s * 1000));
    enact(village, 0, &OwnerCommand::Amend(signed)).unwrap();
    village.run(3.0);
}

/// Three seats in a world that needs no certificates, of which the first few have them.
fn open_world(certified: usize) -> Village {
    Village::with_settings(3, |it| {
        (0..certified).for_each(|index| certify(it, index, TODAY_S, 90 * DAY))
    })
}

#[test]
fn one_wrong_clock_expires_no_certificate_as_a_world_comes_to_need_them_or_before() {
    for occasion in ["the change", "a ban", "a guest's certificate"] {
        let mut village = open_world(3);
        set_clock(&mut village, 0, NEXT_YEAR_S);
        match occasion {
            "the change" => require_certificates(&mut village, NEXT_YEAR_S),
            "a ban" => {
                let command = ban(&village, 99, NEXT_YEAR_S);
                enact(&mut village, 0, &command).unwrap();
            }
            _ => {
                certify(&mut village, 3, NEXT_YEAR_S, DAY);
                village.followers.insert(3);
                village.add(0);
                village.settle();
            }
        }
        village.run(20.0);
        set_clock(&mut village, 0, TODAY_S);
        require_certificates(&mut village, TODAY_S + 2 * DAY.as_secs() / 3);
        assert_eq!([0, 1, 2].map(|it| standing(&mut village, it)), [Ok(()); 3], "{occasion}");
        village.run(20.0);
        assert!((0..3).all(|it| village.accepts(it, "still here")), "{occasion}");
    }
}

#[test]
fn a_world_that_comes_to_need_certificates_takes_the_date_that_most_seats_have() {
    let mut village = open_world(0);
    certify(&mut village, 0, NEXT_YEAR_S, DAY);
    certify(&mut village, 9, TODAY_S, 90 * DAY);
    village.kill(0);
    village.start(0, 1);
    (0..3).for_each(|index| set_clock(&mut village, index, NEXT_YEAR_S));
    village.settle();
    require_certificates(&mut village, NEXT_YEAR_S);
    village.run(30.0);
    assert!(standing(&mut village, 9).is_err());
    assert_eq!(members(&mut village, 0), 3);
}

#[test]
fn a_break_takes_nothing_from_the_day_in_which_members_may_get_certificates() {
    let (mut village, later_s) = (open_world(1), TODAY_S + 3 * DAY.as_secs());
    require_certificates(&mut village, TODAY_S);
    pass_a_checkpoint(&mut village);
    certify(&mut village, 1, later_s, DAY);
    certify(&mut village, 9, TODAY_S, 2 * DAY);
    village.kill(1);
    village.start(1, 0);
    (0..3).for_each(|index| set_clock(&mut village, index, later_s));
    village.run(60.0);
    assert!(standing(&mut village, 9).is_err(), "the date has followed");
    assert!(village.accepts(2, "with no certificate yet"));
}

#[test]
fn a_ban_is_refused_until_it_covers_a_certificate_that_was_signed_on_a_clock_that_was_ahead() {
    for (issued_s, is_away) in
        [TODAY_S + 3600, NEXT_YEAR_S].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut village = certified(&[400 * DAY; 2]);
        certify(&mut village, 2, issued_s, DAY);
        village.add(0);
        (0..3).for_each(|index| set_clock(&mut village, index, issued_s));
        village.settle();
        (0..3).for_each(|index| set_clock(&mut village, index, TODAY_S + 60));
        if is_away {
            village.with(2, Peer::leave);
        }
        // This takes back a date that has leapt.
        require_certificates(&mut village, TODAY_S + 60);
        village.run(20.0);

        let [early, late] = [TODAY_S + 60, issued_s].map(|it| ban(&village, 2, it));
        let refusal = Rejected::CertifiedLater(Date(issued_s * 1000));
        assert_eq!(enact(&mut village, 0, &early), Err(refusal));
        assert_eq!(village.with(0, |peer, _| peer.last_certified(identity(9).id())), Date(0));
        enact(&mut village, 0, &late).unwrap();
        village.run(20.0);
        assert_eq!(
            (standing(&mut village, 2), members(&mut village, 0)),
            (Err(Barred::Revoked), 2)
        );
        assert_eq!(enact(&mut village, 0, &early), Ok(()), "it is banned by now");
        certify(&mut village, 9, TODAY_S, DAY);
        assert_eq!(standing(&mut village, 9), Ok(()), "the ban has moved the date");
    }
}

#[test]
fn so_is_one_that_is_signed_on_a_slow_clock_while_its_player_is_away() {
    let mut village = certified(&[DAY; 3]);
    village.with(2, Peer::leave);
    village.run(15.0);
    let command = ban(&village, 2, TODAY_S - 600);
    assert_eq!(
        enact(&mut village, 0, &command),
        Err(Rejected::CertifiedLater(Date(TODAY_S * 1000)))
    );
}

#[test]
fn the_only_voter_cannot_be_banned() {
    let mut village = Village::with_settings(2, |it| _ = it.followers.insert(1));
    let command = ban(&village, 0, TODAY_S);
    assert_eq!(enact(&mut village, 1, &command), Err(Rejected::LastVoter));
}

#[test]
fn nor_is_a_ban_sealed_whose_player_becomes_the_only_voter_while_it_waits() {
    let mut village = Village::with_settings(3, |it| _ = it.followers.insert(2));
    village.with(1, Peer::leave);
    village.run(1.1);
    let command = ban(&village, 0, TODAY_S);
    enact(&mut village, 2, &command).unwrap();
    village.run(40.0);
    let outcome =
        village.with(2, |peer, _| (peer.check_effect(&command), peer.has_enacted(&command)));
    assert_eq!(outcome, (Err(Rejected::LastVoter), false));
}

#[test]
fn of_two_bans_of_the_last_two_voters_the_refused_one_never_takes_effect() {
    let mut village = open_world(0);
    let (last, command) = ban_the_last_two_voters(&mut village);
    let outcome =
        village.with(last, |peer, _| (peer.check_effect(&command), peer.has_enacted(&command)));
    assert_eq!(outcome, (Err(Rejected::LastVoter), false));
    let newcomer = village.add(last);
    village.run(40.0);
    let OwnerCommand::Revoke(refused) = command else { unreachable!() };
    village.with(newcomer, |peer, now| peer.publish_change(now, Change::Revoke(refused.into())));
    village.run(40.0);
    assert!(village.accepts(last, "still here") && village.accepts(newcomer, "so am I"));
    assert_eq!(members(&mut village, newcomer), 2);

    let anew = ban(&village, last, TODAY_S + 1);
    enact(&mut village, newcomer, &anew).unwrap();
    village.run(40.0);
    assert_eq!(members(&mut village, newcomer), 1);
}

#[test]
fn in_version_1_that_ban_is_neither_refused_nor_confirmed() {
    let mut village = Village::in_version_1(3, |_| {});
    let (last, command) = ban_the_last_two_voters(&mut village);
    let outcome =
        village.with(last, |peer, _| (peer.check_effect(&command), peer.has_enacted(&command)));
    assert_eq!(outcome, (Ok(()), false));
}

/// Returns the voter that stays, and its ban.
fn ban_the_last_two_voters(village: &mut Village) -> (usize, OwnerCommand) {
    village.with(2, Peer::leave);
    village.run(20.0);
    let commands = [0, 1].map(|player| ban(village, player, TODAY_S));
    for (player, command) in commands.iter().enumerate() {
        enact(village, 1 - player, command).unwrap();
    }
    village.run(40.0);
    let last = (0..2).find(|&it| village.phase(it) == Phase::Live).unwrap();
    (last, commands[last].clone())
}

#[test]
fn a_ban_is_taken_although_64_others_have_used_later_certificates() {
    let mut village = certified(&[DAY]);
    let command = ban(&village, 99, TODAY_S + 1);
    village.followers.extend(1..=64);
    for index in 1..=64 {
        certify(&mut village, index, TODAY_S + 1 + index as u64, DAY);
        village.add(0);
        village.run(3.0);
        village.with(index, Peer::leave);
    }
    enact(&mut village, 0, &command).unwrap();
}

#[test]
fn the_last_of_voters_that_expire_together_keeps_its_links_and_can_start_again() {
    let mut village = Village::with_settings(4, |it| {
        it.world.certified = true;
        it.followers.insert(3);
        (0..4).for_each(|index| {
            certify(it, index, TODAY_S, if index < 3 { DAY / 1440 } else { DAY })
        });
    });
    village.run(90.0);
    let gate = village.with(3, |peer, _| peer.gate());
    let may_link =
        |index| gate.allows_link(identity(index).id(), Some(village.certificates[&index].validity));
    let [last] = Vec::from_iter((0..3).filter(|&it| may_link(it).is_ok()))[..] else {
        panic!("not one")
    };
    village.kill(last);
    village.start(last, 3);
    village.run(15.0);
    assert!(
        village.accepts(3, "on we go") && village.reason(last).contains("no valid certificate")
    );

    // It keeps them until it has handed the world over.
    certify(&mut village, 4, TODAY_S, DAY);
    let (newcomer, own) = (village.add(3), village.certificates[&last]);
    let may_link = |peer: &mut Peer, _| peer.gate().allows_link(own.player, Some(own.validity));
    for _ in 0..400 {
        village.run(0.1);
        let is_listed = village.with(3, |peer, _| peer.slot_of(own.player).is_some());
        assert_eq!(village.with(3, may_link).is_ok(), is_listed);
    }
    assert!(village.with(3, may_link).is_err() && village.accepts(newcomer, "mine now"));
}

#[test]
fn certificates_that_ran_out_while_none_was_needed_get_the_day_of_grace_too() {
    let later_s = TODAY_S + 100 * DAY.as_secs();
    let mut village = open_world(3);
    (0..3).for_each(|index| set_clock(&mut village, index, later_s));
    certify(&mut village, 9, TODAY_S, 90 * DAY);
    require_certificates(&mut village, later_s);
    village.run(40.0);
    assert_eq!([1, 9].map(|it| standing(&mut village, it)), [Ok(()), Err(Barred::Expired)]);
    assert!(village.reason(0).contains("no valid certificate"));
    assert_eq!(members(&mut village, 0), 3);
}

#[test]
fn a_newcomer_does_not_expire_by_a_date_that_it_replays_and_that_was_taken_back() {
    let mut village = certified(&[400 * DAY]);
    set_clock(&mut village, 0, NEXT_YEAR_S);
    let command = ban(&village, 99, NEXT_YEAR_S);
    enact(&mut village, 0, &command).unwrap();
    village.run(300.0);
    certify(&mut village, 1, TODAY_S, DAY);
    assert_eq!(standing(&mut village, 1), Err(Barred::Expired));
    set_clock(&mut village, 0, TODAY_S);
    require_certificates(&mut village, TODAY_S);
    village.run(20.0);

    let (newcomer, own) = (village.add(0), village.certificates[&1]);
    for _ in 0..15_000 {
        village.run(0.001);
        let standing = |peer: &mut Peer, _| peer.gate().standing(own.player, Some(own.validity));
        assert_eq!(village.with(newcomer, standing), Ok(()));
    }
    assert!(village.accepts(newcomer, "here"));
}

#[test]
fn a_member_that_a_wrong_date_expired_comes_back_once_that_is_taken_back() {
    let mut village = certified(&[400 * DAY]);
    certify(&mut village, 1, TODAY_S, DAY);
    village.followers.insert(1);
    village.add(0);
    village.settle();
    leap_a_year(&mut village);
    assert_eq!((standing(&mut village, 1), members(&mut village, 0)), (Err(Barred::Expired), 1));
    village.kill(1);
    set_clock(&mut village, 0, TODAY_S);
    require_certificates(&mut village, TODAY_S);
    village.run(20.0);
    village.start(1, 0);
    village.run(20.0);
    assert!(village.accepts(1, "back"), "{}", village.reason(1));
}

#[test]
fn voters_keep_their_links_if_they_show_older_certificates_than_the_roster_has() {
    for voters in [1, 3] {
        let mut village = certified(&vec![400 * DAY; voters]);
        leap_a_year(&mut village);
        certify(&mut village, 0, TODAY_S, DAY);
        let (old, gate) = (village.certificates[&0], village.with(0, |peer, _| peer.gate()));
        assert_eq!(gate.allows_link(old.player, Some(old.validity)), Ok(()));
        assert_eq!(gate.admits(old.player, Some(&old)).is_ok(), voters == 1);
    }
}

/// Every clock reads next year as the owner signs something.
fn leap_a_year(village: &mut Village) {
    (0..village.houses.len()).for_each(|index| set_clock(village, index, NEXT_YEAR_S));
    let command = ban(village, 99, NEXT_YEAR_S);
    enact(village, 0, &command).unwrap();
    village.run(40.0);
}

#[test]
#[should_panic(expected = "the world holds")]
fn known_issue_an_expiry_just_after_a_crash_stops_a_world_of_three() {
    for crash_s in (40..60).step_by(2) {
        let mut village = certified(&[DAY, DAY / 1440, DAY]);
        village.run(f64::from(crash_s));
        village.kill(2);
        village.run(60.0);
        assert!(village.phase(0) == Phase::Live, "the world holds");
    }
}

#[test]
fn a_ban_through_a_follower_waits_for_a_crashed_voter_to_which_it_had_no_link() {
    let mut village = Village::with_settings(70, |it| it.followers.extend(9..70));
    village.run(20.0);
    let talkers = Arc::new(Mutex::new(BTreeSet::new()));
    let noted = talkers.clone();
    village.forger = Some(Box::new(move |from, to, frame| {
        noted.lock().unwrap().extend(matches!(frame, Frame::Heartbeat(_)).then_some((from, to)));
    }));
    village.run(2.0);
    let mut pairs = (0..9).flat_map(|voter| (9..70).map(move |follower| (voter, follower)));
    let (crashed, follower) = pairs.find(|it| !talkers.lock().unwrap().contains(it)).unwrap();
    (0..4).for_each(|step| village.cut_power((crashed + step) % 9));
    village.run(1.5);
    let command = ban(&village, (crashed + 4) % 9, TODAY_S);
    enact(&mut village, follower, &command).unwrap();
    village.run(35.0);
    assert!(village.with(follower, |peer, _| peer.has_enacted(&command)));
    assert_eq!(village.phase((crashed + 5) % 9), Phase::Live);
}

#[test]
fn a_banned_peer_that_is_off_the_roster_takes_no_recovery() {
    let mut village = Village::of(2);
    let command = ban(&village, 1, TODAY_S);
    enact(&mut village, 0, &command).unwrap();
    village.run(30.0);
    (0..2).for_each(|index| village.kill(index));
    village.start(1, 0);
    let roll = call_roll(&mut village, 1);
    let command = recovery_by(&village, OWNER, &roll);
    assert_eq!(enact(&mut village, 1, &command), Err(Rejected::Barred(Barred::Revoked)));
}

/// A voter is banned `away_s` after its crash. The other voters then die, and it fetches their rounds from a follower.
fn banned_while_away(away_s: f64) -> Village {
    let mut village = Village::with_settings(4, |it| it.followers.extend([3]));
    village.run(20.0);
    village.kill(1);
    village.run(away_s);
    let command = ban(&village, 1, TODAY_S);
    enact(&mut village, 0, &command).unwrap();
    village.run(7.0);
    [0, 2].into_iter().for_each(|index| village.kill(index));
    village.run(3.0);
    village.start(1, 3);
    village.run(45.0);
    village
}

#[test]
fn nor_does_one_that_heard_of_its_ban_from_a_follower_and_its_status_says_so() {
    // In the first case it is still on the roster, and its driver has it leave. In the second it was evicted before.
    for (away_s, leaves) in [(0.0, true), (30.0, false)] {
        let mut village = banned_while_away(away_s);
        if leaves {
            village.with(1, |peer, now| peer.leave(now));
        }
        let roll = call_roll(&mut village, 1);
        let (reason, command) = (village.reason(1), recovery_by(&village, OWNER, &roll));
        let outcome = enact(&mut village, 1, &command);
        assert_eq!(outcome, Err(Rejected::Barred(Barred::Revoked)), "{away_s} s, {leaves}");
        assert!(reason.contains("at another peer"), "{reason}");
    }
}

#[test]
fn no_member_can_bring_back_a_ban_that_a_recovery_has_given_up() {
    let mut village = open_world(0);
    let OwnerCommand::Revoke(given_up) = ban(&village, 9, TODAY_S) else { unreachable!() };
    let standing = ban(&village, 8, TODAY_S);
    enact(&mut village, 0, &standing).unwrap();
    village.run(3.0);
    village.isolate(&[1]);
    enact(&mut village, 0, &OwnerCommand::Revoke(given_up)).unwrap();
    village.run(3.0);
    let is_banned = |peer: &mut Peer, _| peer.gate().has_revoked(&given_up);
    assert!(village.with(0, is_banned));
    [0, 2].into_iter().for_each(|it| village.cut_power(it));
    village.run(5.0);
    crate::owner::recover(&mut village, 1);
    village.with(1, |peer, now| peer.publish_change(now, Change::Revoke(given_up.into())));
    village.run(3.0);
    assert!(!village.with(1, is_banned));
    assert_eq!(village.with(1, |peer, _| peer.check_effect(&standing)), Ok(()));

    let Err(Rejected::CertifiedLater(date)) =
        enact(&mut village, 1, &OwnerCommand::Revoke(given_up))
    else {
        panic!("the owner is not told to sign again")
    };
    let anew = Revocation::sign(&village.world, &identity(OWNER), given_up.player, date);
    enact(&mut village, 1, &OwnerCommand::Revoke(anew)).unwrap();
    village.run(3.0);
    assert!(village.with(1, is_banned));
}
