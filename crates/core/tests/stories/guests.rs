//! What one member with no vote can do. The bound on liars does not count such members, so a world must
//! bear any number of them.

use std::sync::Arc;
use std::time::Duration;

use murmuration_core::wire::{Application, Change, Flags, Frame, Heartbeat, Message, Slot};
use murmuration_core::{
    Cause, Certificate, Contact, Date, Identity, OwnerCommand, Peer, PeerId, Phase, Revocation,
    Round, Scheme, Status,
};

use crate::village::{Village, identity};

const HOST: usize = 0;
const OWNER: usize = 255;
const HOUR: Duration = Duration::from_secs(3600);

/// A world in which the owner has named the first peers as the only voters.
fn hosted(voters: usize, guests: usize, prepare: impl FnOnce(&mut Village)) -> Village {
    let mut village = Village::with_settings(voters + guests, |it| {
        it.world.voters = (0..voters).map(|index| identity(index).id()).collect();
        it.followers.extend(voters..voters + guests);
        prepare(it);
    });
    village.houses.iter_mut().for_each(|house| house.expired = Some(Vec::new()));
    village
}

fn certify(village: &mut Village, index: usize, life: Duration) {
    let (owner, player) = (identity(OWNER), identity(index).id());
    let certificate = Certificate::sign(&village.world, &owner, player, Date(1000), life);
    village.certificates.insert(index, certificate);
}

fn status(village: &mut Village, index: usize) -> Status {
    village.with(index, |peer, now| peer.status(now))
}

fn slot(village: &mut Village, index: usize) -> Option<Slot> {
    village.with(HOST, |peer, _| peer.slot_of(identity(index).id()))
}

/// Has a guest, if it is live, say that it can vote and that it is leaving. Its peer then joins again.
fn hurry(village: &mut Village, guest: usize, first: &[Change]) {
    if village.phase(guest) == Phase::Live {
        for change in first.iter().chain(&[Change::Ready, Change::LeaveSoon]) {
            village.with(guest, |peer, now| peer.publish_change(now, change.clone()));
        }
    }
}

/// Restarts the only seat, and sends it one heartbeat from a peer that is on no roster, and is never
/// heard from again.
fn restart_despite_one_heartbeat(village: &mut Village, via: usize) {
    village.cut_power(HOST);
    village.start(HOST, via);
    village.run(1.0);
    let (mut datagram, flags) = (Vec::new(), Flags { needs_you: true, ..Flags::default() });
    Frame::Heartbeat(Heartbeat { flags, head: Round(1 << 40), ..Heartbeat::default() })
        .write(&mut datagram);
    let sender = village.add(HOST);
    village.cut_power(sender);
    village.inject(sender, HOST, &datagram);
    village.run(600.0);
    let Status { phase, cause, .. } = status(village, HOST);
    assert_eq!(phase, Phase::Live, "after ten minutes: {cause:?}");
    assert!(village.accepts(via, "tonight"));
}

#[test]
fn one_heartbeat_cannot_keep_a_restarted_host_holding() {
    restart_despite_one_heartbeat(&mut hosted(1, 4, |_| {}), 1);
}

/// The same with default settings, for the last friend out or a founder that is alone.
#[test]
fn one_heartbeat_cannot_keep_the_last_friend_from_reopening_the_world() {
    restart_despite_one_heartbeat(&mut Village::of(1), HOST);
}

#[test]
fn a_guest_that_stays_and_keeps_lying_cannot_keep_a_restarted_host_holding() {
    let mut village = hosted(1, 2, |_| {});
    village.cut_power(HOST);
    village.forger = Some(Box::new(|from, _, frame| match frame {
        Frame::Heartbeat(it) if from == 2 => it.head = it.head + 1000,
        Frame::Message(Message::Bootstrap(it)) if from == 2 => it.head = Some(Round(5000)),
        _ => {}
    }));
    village.start(HOST, 1);
    village.run(60.0);
    let Status { phase, cause, .. } = status(&mut village, HOST);
    assert_eq!(phase, Phase::Live, "after a minute: {cause:?}");
    assert!(village.accepts(1, "tonight"));
}

#[test]
fn a_host_with_an_old_disk_still_catches_up_from_a_guest() {
    let mut village = hosted(1, 1, |it| it.world.council.rollbacks = Some(1));
    let backup = village.houses[HOST].disk.clone();
    village.run(10.0);
    assert!(village.accepts(1, "after the backup"));
    village.run(30.0);
    village.swap_disk(HOST, backup);
    village.start(HOST, 1);
    village.run(30.0);
    assert!(village.accepts(HOST, "tonight"));
    assert_eq!(village.story(HOST), ["after the backup", "tonight"]);
}

/// It cannot know that the guest has all that it lost.
#[test]
fn by_default_it_catches_up_and_then_holds_until_it_is_told_to_trust_its_folder() {
    let mut village = hosted(1, 1, |_| {});
    let backup = village.houses[HOST].disk.clone();
    village.run(10.0);
    assert!(village.accepts(1, "after the backup"));
    village.run(30.0);
    village.swap_disk(HOST, backup);
    village.start(HOST, 1);
    village.run(30.0);
    assert_eq!(village.story(HOST), ["after the backup"]);
    assert_eq!(status(&mut village, HOST).cause, Cause::FolderIsCopy);
    village.cut_power(HOST);
    village.houses[HOST].disk.push(murmuration_core::Record::copied(false));
    village.start(HOST, 1);
    village.run(30.0);
    assert!(village.accepts(HOST, "tonight"));
}

/// A friend that is truly ahead, in a council that the founder has never heard of, can say no more.
#[test]
#[should_panic(expected = "a claim with no proof holds it")]
fn known_issue_a_peer_that_keeps_lying_about_its_head_keeps_the_last_friend_holding() {
    let mut village = Village::with_settings(2, |it| _ = it.followers.insert(1));
    village.cut_power(HOST);
    village.forger = Some(Box::new(|from, _, frame| match frame {
        Frame::Heartbeat(it) if from == 1 => it.head = it.head + 1000,
        _ => {}
    }));
    village.start(HOST, 1);
    village.run(180.0);
    assert!(status(&mut village, HOST).phase == Phase::Live, "a claim with no proof holds it");
}

/// Restarts the only seat, and has a peer claim to be ahead, with a made-up proof, and go. Returns whether
/// the seat then goes on.
fn outlasts_a_made_up_proof(stop: fn(&mut Village, usize)) -> bool {
    let mut village = Village::with_settings(2, |it| _ = it.followers.insert(1));
    stop(&mut village, HOST);
    village.forger = Some(Box::new(|from, _, frame| match frame {
        Frame::Heartbeat(it) if from == 1 => it.head = it.head + 1000,
        Frame::Message(Message::AskProofs(round, _)) if round.0 > 1000 => round.0 -= 1000,
        Frame::Message(Message::Proof(it)) if from == 1 => {
            let statement = &mut Arc::make_mut(it).statement;
            statement.round = statement.round + 1024;
        }
        _ => {}
    }));
    village.start(HOST, 1);
    village.run(5.0);
    village.cut_power(1);
    village.run(120.0);
    village.accepts(HOST, "tonight")
}

#[test]
fn a_made_up_proof_cannot_keep_a_last_friend_holding_that_was_only_killed() {
    assert!(outlasts_a_made_up_proof(Village::kill));
}

#[test]
#[should_panic(expected = "it holds until its folder is trusted")]
fn known_issue_a_made_up_proof_keeps_a_rebooted_last_friend_holding() {
    assert!(outlasts_a_made_up_proof(Village::cut_power), "it holds until its folder is trusted");
}

#[test]
fn the_last_friend_holds_for_good_once_it_is_shown_its_own_later_vote() {
    let mut village = Village::with_settings(2, |it| _ = it.followers.insert(1));
    let backup = village.houses[HOST].disk.clone();
    village.run(10.0);
    village.houses[1].retains_from = Round(u64::MAX);
    village.swap_disk(HOST, backup);
    village.start(HOST, 1);
    village.run(5.0);
    (0..2).for_each(|index| village.cut_power(index));
    village.start(HOST, 1);
    village.run(180.0);
    assert_eq!(status(&mut village, HOST).cause, Cause::FolderIsCopy);
}

#[test]
fn a_guest_cannot_keep_a_roll_call_open_by_saying_that_it_is_ahead() {
    let mut village = hosted(1, 2, |_| {});
    village.forger = Some(Box::new(|from, _, frame| match frame {
        Frame::Message(Message::Present(it)) if from == 2 => it.head = Round(1 << 40),
        _ => {}
    }));
    assert_eq!(crate::owner::call_roll(&mut village, HOST).survivors.len(), 2);
}

#[test]
fn a_host_with_an_old_disk_still_holds_for_a_guest_that_is_truly_ahead() {
    let mut village = hosted(1, 1, |_| {});
    let backup = village.houses[HOST].disk.clone();
    assert!(village.accepts(1, "after the backup"));
    village.run(10.0);
    village.houses[1].retains_from = Round(u64::MAX);
    village.swap_disk(HOST, backup);
    village.start(HOST, 1);
    village.run(120.0);
    assert_eq!(status(&mut village, HOST).cause, Cause::FolderIsBehind);
}

/// Has the last of the guests change its heartbeats for a minute. Returns how many of the first guest's
/// 20 calls were accepted.
fn accepted_despite(guests: usize, lie: fn(&mut Heartbeat)) -> (usize, Status) {
    let mut village = hosted(1, guests, |_| {});
    village.forger = Some(Box::new(move |from, _, frame| match frame {
        Frame::Heartbeat(heartbeat) if from == guests => lie(heartbeat),
        _ => {}
    }));
    village.run(5.0);
    for _ in 0..20 {
        _ = village.publish(1, "move");
        village.run(3.0);
    }
    (village.houses[1].answers.values().flatten().count(), status(&mut village, HOST))
}

#[test]
fn one_of_two_guests_cannot_stop_the_game_by_saying_that_it_is_ahead() {
    assert_eq!(accepted_despite(2, |_| {}).0, 20);
    let (accepted, host) = accepted_despite(2, |it| it.head = it.head + 1000);
    assert_eq!(accepted, 20, "the host is {:?}: {:?}", host.phase, host.cause);
}

#[test]
fn one_of_three_guests_cannot_stop_the_game_by_saying_that_it_is_behind() {
    let (accepted, host) = accepted_despite(3, |it| it.head = Round(0));
    assert_eq!(accepted, 20, "the host is {:?}: {:?}", host.phase, host.cause);
}

#[test]
fn one_of_two_guests_cannot_keep_the_other_from_coming_back() {
    let mut village = hosted(1, 2, |_| {});
    village.cut_power(1);
    village.forger = Some(Box::new(|from, to, frame| match frame {
        Frame::Heartbeat(it) if (from, to) == (2, 1) => it.head = it.head + 1000,
        _ => {}
    }));
    village.start(1, HOST);
    village.run(120.0);
    assert_eq!(status(&mut village, 1).cause, Cause::Publishing, "after two minutes");
}

#[test]
fn one_of_two_guests_cannot_make_the_worlds_time_race_by_lying_about_its_clock() {
    let honest = accepted_despite(2, |_| {}).1.round.0;
    let (accepted, host) = accepted_despite(2, |it| it.clock = u16::MAX);
    assert!(
        accepted == 20 && host.round.0 < honest + 50,
        "{accepted} calls of 20 accepted, and the world is at round {} in place of {honest}",
        host.round.0
    );
}

#[test]
fn a_guest_that_says_that_it_is_ahead_can_be_revoked() {
    let mut village = hosted(1, 2, |it| {
        it.world.certified = true;
        (0..3).for_each(|index| certify(it, index, HOUR));
    });
    village.forger = Some(Box::new(|from, _, frame| match frame {
        Frame::Heartbeat(it) if from == 2 => it.head = it.head + 1000,
        _ => {}
    }));
    let revocation =
        Revocation::sign(&village.world, &identity(OWNER), identity(2).id(), Date(2000));
    let (command, mut answers) = (OwnerCommand::Revoke(revocation), Vec::new());
    for through in [0, 1].repeat(6) {
        village.run(5.0);
        answers.push(village.with(through, |peer, now| peer.enact(now, &command)));
    }
    assert!(village.with(HOST, |peer, _| peer.has_enacted(&command)), "{answers:?}");
}

#[test]
fn a_guest_cannot_have_a_running_voter_evicted() {
    const GUEST: usize = 3;
    let mut village = hosted(3, 1, |_| {});
    let (mut fewest, mut evicted) = (3, [false; 3]);
    for _ in 0..240 {
        let voters = Vec::from_iter((0..3).filter_map(|it| slot(&mut village, it)));
        hurry(&mut village, GUEST, &Vec::from_iter(voters.into_iter().map(Change::Accuse)));
        for _ in 0..10 {
            village.run(0.05);
            fewest = fewest.min(status(&mut village, HOST).council.seats);
            (0..3).for_each(|it| evicted[it] |= village.with(it, |peer, _| peer.is_evicted()));
        }
    }
    assert_eq!((evicted, fewest), ([false; 3], 3), "who was evicted, and the fewest seats");
}

#[test]
fn a_guest_cannot_make_certificates_expire_early() {
    const GUEST: usize = 3;
    let mut village = hosted(1, 3, |it| {
        it.world.certified = true;
        (0..4).for_each(|index| certify(it, index, if index == 1 { HOUR / 6 } else { HOUR }));
    });
    let (certificate, start) =
        (village.certificates[&1], (village.now, status(&mut village, HOST).round));
    let is_honoured =
        |peer: &mut Peer, _| peer.gate().admits(certificate.player, Some(&certificate)).is_ok();
    while village.with(HOST, is_honoured) {
        hurry(&mut village, GUEST, &[]);
        village.run(0.25);
    }
    let rounds = status(&mut village, HOST).round.since(start.1);
    println!("{rounds} rounds in {:?}", village.now.since(start.0));
    let age = Duration::from_micros(village.now.0);
    assert!(age > HOUR / 6 * 9 / 10, "a certificate for ten minutes expired after {age:?}");
}

#[test]
fn a_guest_cannot_make_a_retry_deliver_twice_within_ten_minutes() {
    const GUEST: usize = 3;
    let mut village = hosted(1, 3, |_| {});
    let call = |village: &mut Village, key: String| {
        _ = village.with(1, |it, now| it.broadcast(now, key.clone().into(), Some(key.as_ref())));
    };
    call(&mut village, "buy the island".into());
    let first = village.now;
    // A peer keeps its last 1,024 keys however old they are.
    for number in 0..1100 {
        call(&mut village, format!("move {number}"));
        village.run(0.02);
    }
    while village.now.since(first) < HOUR / 10 {
        hurry(&mut village, GUEST, &[]);
        village.run(0.25);
    }
    village.run(15.0);
    call(&mut village, "buy the island".into());
    village.run(3.0);
    let times = village.story(HOST).iter().filter(|it| *it == "buy the island").count();
    assert_eq!(times, 1, "retried after {:?}", village.now.since(first));
}

#[test]
fn revoking_a_player_again_does_not_let_it_back_in() {
    let mut village = Village::with_settings(3, |it| {
        it.world.certified = true;
        (0..3).for_each(|index| certify(it, index, HOUR));
    });
    let Certificate { player, validity, .. } = village.certificates[&2];
    let revoke = |village: &mut Village| {
        let date = Date(1000 + village.now.0 / 1000);
        let revocation = Revocation::sign(&village.world, &identity(OWNER), player, date);
        village.with(HOST, |it, now| it.enact(now, &OwnerCommand::Revoke(revocation))).unwrap();
    };
    let may_link = |peer: &mut Peer, _| peer.gate().allows_link(player, Some(validity)).is_ok();
    revoke(&mut village);
    village.run(60.0);
    assert!(!village.with(HOST, may_link));
    revoke(&mut village);
    let open = (0..300).filter(|_| {
        village.run(0.1);
        village.with(HOST, may_link)
    });
    assert_eq!(open.count(), 0, "tenths of a second in which every peer takes its connections");
}

/// Has a guest bring made-up members with no vote to a sponsor, which may be itself, and then go for good.
fn sponsor_and_go(village: &mut Village, guest: usize, sponsor: usize, count: u16) {
    for number in 0..count {
        let mut secret = [200; 32];
        secret[..2].copy_from_slice(&number.to_le_bytes());
        let ghost = Identity::from_secret(secret).with_vote_secret(None);
        let (world, contact) = (village.world.id(), Contact::unresolved(ghost.id()));
        village.with(sponsor, |peer, now| {
            let from = peer.bearings(now).expect("it is a member").head;
            let application =
                Application::new((&world, Scheme::Insecure), &ghost, contact, from, 0);
            peer.publish_change(now, Change::Join(application.into()));
        });
        village.run(if number % 20 == 19 { 0.1 } else { 0.0 });
    }
    village.run(2.0);
    village.cut_power(guest);
}

#[test]
fn a_guest_that_has_gone_cannot_keep_newcomers_out_for_good() {
    let newcomers_after = |sponsor, ghosts| {
        let mut village = hosted(1, 3, |_| {});
        sponsor_and_go(&mut village, 3, sponsor, ghosts);
        village.run(600.0);
        village.followers.extend(4..9);
        (4..9).for_each(|_| _ = village.add(HOST));
        village.run(300.0);
        let live = (4..9).filter(|&it| village.phase(it) == Phase::Live).count();
        (live, status(&mut village, HOST).members)
    };
    assert_eq!(newcomers_after(HOST, 0), (5, 8));
    for sponsor in [3, HOST] {
        let (live, members) = newcomers_after(sponsor, 3000);
        assert_eq!(live, 5, "newcomers that are live after five minutes, among {members} members");
    }
}

/// A stranger to the roster needs only heartbeats, from as many keys as a peer has places for guests.
#[test]
fn one_holder_of_the_invite_cannot_take_every_place_for_newcomers() {
    let mut village = hosted(1, 1, |_| {});
    let key =
        |number| Identity::from_secret(std::array::from_fn(|at| [number, 201][at.min(1)])).id();
    let keys = Vec::from_iter((0..128).map(key));
    for number in 1..=240 {
        let (mut datagram, flags) = (Vec::new(), Flags { needs_you: true, ..Flags::default() });
        Frame::Heartbeat(Heartbeat { flags, number, ..Heartbeat::default() }).write(&mut datagram);
        for (to, &key) in (0..2).flat_map(|to| keys.iter().map(move |key| (to, key))) {
            village.with(to, |peer, now| peer.handle_datagram(now, key, &datagram));
        }
        if number == 4 {
            village.followers.insert(2);
            village.add(HOST);
        }
        village.run(0.5);
    }
    assert_eq!(status(&mut village, 2).cause, Cause::Publishing, "after two minutes");
}

/// A follower says that it is ready and then that it leaves, which makes the clocks jump.
#[test]
fn a_guest_cannot_hurry_the_rounds_in_which_the_voters_that_it_accuses_must_answer() {
    let fewest_seats = Vec::from_iter((0..8).map(|moment| {
        let mut village = Village::with_settings(4, |village| {
            village.world.voters = Vec::from_iter((0..3).map(|it| identity(it).id()));
            village.followers.insert(3);
        });
        village.run(0.43 * f64::from(moment));
        let slots = (0..3).map(|it| village.with(3, |peer, _| peer.slot_of(identity(it).id())));
        let accusations = Vec::from_iter(slots.flatten().map(Change::Accuse));
        for change in accusations.into_iter().chain([Change::Ready, Change::LeaveSoon]) {
            village.with(3, |peer, now| peer.publish_change(now, change));
        }
        let seats = (0..1000).map(|_| {
            village.run(0.01);
            village.with(0, |peer, now| peer.status(now).council.seats)
        });
        seats.min().unwrap()
    }));
    assert_eq!(fewest_seats, [3; 8]);
}

#[test]
fn friends_that_quit_do_not_make_certificates_expire_early() {
    let mut village = Village::with_settings(8, |it| {
        it.world.certified = true;
        (0..8).for_each(|index| certify(it, index, HOUR));
    });
    let (owner, player) = (identity(OWNER), identity(99).id());
    let certificate = Certificate::sign(&village.world, &owner, player, Date(1000), HOUR / 30);
    for friend in 1..8 {
        village.with(friend, |peer, now| peer.leave(now));
        village.run(4.0);
    }
    while village.with(HOST, |peer, _| peer.gate().admits(player, Some(&certificate)).is_ok()) {
        village.run(0.1);
    }
    let age = Duration::from_micros(village.now.0);
    assert!(age > HOUR / 30 - Duration::from_secs(1), "two minutes were up after {age:?}");
}

/// The made-up followers all ask one member to sponsor them. A revocation would wait as its leave does.
#[test]
fn a_flood_of_applications_does_not_hold_up_a_members_own_changes() {
    let mut village = hosted(1, 2, |_| {});
    let (world, from) = (village.world.id(), status(&mut village, HOST).round);
    for number in 0..400_u16 {
        let secret = blake3::hash(&number.to_le_bytes()).into();
        let ghost = Identity::from_secret(secret).with_vote_secret(None);
        let contact = Contact::unresolved(ghost.id());
        let application = Application::new((&world, Scheme::Insecure), &ghost, contact, from, 0);
        let mut datagram = Vec::new();
        Frame::Message(Message::Apply(application.into())).write(&mut datagram);
        village.with(1, |peer, now| peer.handle_datagram(now, ghost.id(), &datagram));
    }
    village.with(1, |peer, now| peer.publish_change(now, Change::Leave));
    let has_gone = (0..150).any(|_| {
        village.run(0.1);
        slot(&mut village, 1).is_none()
    });
    assert!(has_gone);
}

/// Each round ten new keys say that they are ahead, near and on fast lines. None of them serves anything.
#[test]
fn strangers_that_claim_to_have_history_cannot_keep_a_member_from_catching_up() {
    let mut village = Village::of(4);
    village.cut_power(3);
    for _ in 0..100 {
        village.publish(HOST, "a trade").unwrap();
        village.run(0.1);
    }
    village.start(3, HOST);
    let flags = Flags { needs_you: true, serving: true, ..Flags::default() };
    for step in 0..600_u32 {
        let (mut datagram, head) = (Vec::new(), status(&mut village, HOST).round);
        let (sent, number) = ((village.now.0 / 250) as u16, step as u8);
        let (echo, uplink) = (Some(sent.wrapping_sub(4)), u8::MAX);
        let claim = Heartbeat { flags, number, sent, echo, head, uplink, ..Heartbeat::default() };
        Frame::Heartbeat(claim).write(&mut datagram);
        for number in 10 * step..10 * step + 50 {
            let key = PeerId(blake3::hash(&number.to_le_bytes()).into());
            village.with(3, |peer, now| peer.handle_datagram(now, key, &datagram));
        }
        village.run(0.1);
    }
    assert!(village.phase(3) == Phase::Live, "for a minute it has asked only strangers");
}
