//! Attacks on a peer that is catching up, by those whom it asks, and on those whom it would ask.

use std::collections::BTreeSet;

use murmuration_core::wire::{Frame, Message, Object, Question};
use murmuration_core::{
    CheckpointId, Gap, MAX_PAYLOAD_BYTES, Peer, Phase, Position, Record, Round,
};

use crate::steps::{begin_recovery, recover};
use crate::village::{Village, identity};

const HOST: usize = 0;
const LIAR: usize = 1;
const VICTIM: usize = 2;
/// The first of the two rounds whose proofs prove a checkpoint is this long after it.
const PROOFS_AFTER: u64 = 96;

fn tell(village: &mut Village, from: usize, to: usize, message: Message) {
    crate::forgery::tell(village, from, to, &Frame::Message(message));
}

fn newest_checkpoint(village: &mut Village) -> CheckpointId {
    village.with(HOST, |peer, now| peer.status(now).checkpoint).unwrap()
}

fn head(village: &mut Village, index: usize) -> Round {
    village.with(index, |peer, now| peer.status(now).round)
}

/// The victim follows the world, and is away for three minutes from `leaves_s`, with an event near their end. The
/// liar then claims to be far ahead, and keeps offering a true checkpoint with its true proofs, under the name
/// that `rename` gives it. Returns the seconds that the victim takes to catch up.
fn offer_a_renamed_checkpoint(leaves_s: f64, rename: fn(CheckpointId) -> CheckpointId) -> f64 {
    let mut village = Village::with_settings(3, |it| _ = it.followers.insert(VICTIM));
    village.run(leaves_s);
    village.cut_power(VICTIM);
    village.run(150.0);
    assert!(village.accepts(HOST, "do not miss this"));
    village.run(30.0);
    let real = newest_checkpoint(&mut village);
    let named = rename(CheckpointId { position: Position(0), ..real });
    let [asked, served] = [named, real].map(|it| Object::Sets(it.round + PROOFS_AFTER, 2));
    village.forger = Some(Box::new(move |from, to, frame| match ((from, to), frame) {
        ((LIAR, VICTIM), Frame::Heartbeat(it)) => it.head = it.head + 10_000,
        ((LIAR, VICTIM), Frame::Message(Message::Bootstrap(it))) => it.head = Some(Round(20_000)),
        ((VICTIM, LIAR), Frame::Message(Message::AskCheckpoint(least, _))) => *least = Round(0),
        ((LIAR, VICTIM), Frame::Message(Message::Checkpoint(_, it))) => *it = named,
        ((VICTIM, LIAR), Frame::Message(Message::Fetch(it, ..))) if *it == asked => *it = served,
        ((LIAR, VICTIM), Frame::Message(Message::Chunk(it))) if it.object == served => {
            it.object = asked
        }
        _ => {}
    }));
    // The liar is heard first, and serves nothing but the proofs.
    village.cut.insert((HOST, VICTIM));
    village.censor = Some(Box::new(move |_, to, datagram| {
        let is_other = |it| matches!(it, Frame::Message(Message::Fetch(it, ..)) if it != served);
        to == LIAR && Frame::parse(datagram).flatten().any(is_other)
    }));
    village.start(VICTIM, LIAR);
    village.run(0.5);
    village.cut.clear();
    let goal = head(&mut village, HOST);
    let tenths = (1..600).find(|_| {
        village.run(0.1);
        head(&mut village, VICTIM) >= goal
    });
    assert!(tenths.is_none() || village.story(VICTIM) == ["do not miss this"]);
    tenths.map_or(f64::INFINITY, |it| f64::from(it) / 10.0)
}

#[test]
fn a_liar_cannot_hold_up_a_replay_with_an_old_checkpoint_under_a_later_round() {
    let seconds =
        offer_a_renamed_checkpoint(430.0, |it| CheckpointId { round: it.round + 5000, ..it });
    assert!(seconds < 10.0, "{seconds} s");
}

#[test]
fn a_liar_cannot_hold_up_a_replay_with_a_true_checkpoint_under_an_earlier_position() {
    let seconds = offer_a_renamed_checkpoint(225.0, |it| it);
    assert!(seconds < 10.0, "{seconds} s");
}

/// A recovery gave up a history in which nothing more ever happened, and the liar has that one's log.
#[test]
fn a_quiet_stretch_of_a_history_that_was_given_up_is_not_skipped_to() {
    let mut village = Village::with_settings(4, |it| _ = it.followers.insert(VICTIM));
    assert!(village.accepts(HOST, "before"));
    village.run(1.0);
    village.cut_power(VICTIM);
    village.isolate(&[HOST]);
    village.run(900.0);
    [LIAR, 3].into_iter().for_each(|index| village.cut_power(index));
    recover(&mut village, HOST);
    assert!(village.accepts(HOST, "after"));
    village.run(900.0);
    village.cut = BTreeSet::from([(HOST, LIAR), (LIAR, HOST)]);
    village.censor = Some(Box::new(|_, to, datagram| {
        to == LIAR
            && Frame::parse(datagram)
                .any(|it| matches!(it, Ok(Frame::Message(Message::Recovery(_)))))
    }));
    village.start(LIAR, LIAR);
    village.more_contacts = vec![HOST];
    village.start(VICTIM, LIAR);
    village.run(60.0);
    assert_eq!(village.story(VICTIM), ["before", "after"]);
    assert_eq!(village.phase(VICTIM), Phase::Live);
    assert!(!village.houses[VICTIM].gaps.iter().any(|it| matches!(it, Gap::Lost { .. })));
}

/// A carrier learns the nonce. It asks the witnesses about rounds of its own choice, in the newcomer's name.
#[test]
fn a_carrier_cannot_steer_a_newcomer_to_a_checkpoint_that_nobody_retains() {
    let mut village = Village::of(6).listing(&[0, 1, 2]);
    village.outlive_retention(0);
    for _ in 0..4 {
        village.pass_checkpoint(0);
    }
    village.cut.extend((0..3).flat_map(|witness| [(6, witness), (witness, 6)]));
    let carriers = std::rc::Rc::new(std::cell::Cell::new(3..6));
    let lying = carriers.clone();
    village.forger = Some(Box::new(move |from, _, frame| {
        let liars = lying.take();
        if let Frame::Message(Message::AskWitness(question)) = frame
            && liars.contains(&from)
        {
            question.rounds.1 = Round(0);
        }
        lying.set(liars);
    }));
    let newcomer = village.add(5);
    village.run(10.0);
    carriers.set(0..0);
    village.run(30.0);
    assert_eq!(village.phase(newcomer), Phase::Live, "{}", village.reason(newcomer));
}

/// Each such question costs the carrier a handshake, which is 30 times its size.
#[test]
fn a_carrier_dials_only_a_few_witnesses_for_those_who_ask() {
    let mut village = Village::of(60);
    let linked = village.with(HOST, |peer, _| peer.view());
    let strangers = Vec::from_iter((1..60).filter(|&it| !linked.contains(&identity(it).id())));
    village.wiretap = Some(HOST);
    for (nonce, &witness) in (0..2000).zip(strangers.iter().cycle()) {
        let from = 1 + nonce as usize % 20;
        let (asker, witness) = (identity(from).id(), identity(witness).id());
        let question =
            Question { asker, witness, nonce, rounds: (Round(0), Round(0)), lacks: None };
        tell(&mut village, from, HOST, Message::AskWitness(question.into()));
    }
    village.run(1.0);
    let frames = village.tapped.iter().filter(|it| it.0 == HOST).flat_map(|it| Frame::parse(&it.2));
    let carried =
        frames.filter(|it| matches!(it, Ok(Frame::Message(Message::AskWitness(_))))).count();
    assert!((1..30).contains(&carried), "{carried}");
}

/// Keys cost nothing, and a server need not know whoever asks it for history.
#[test]
fn strangers_that_keep_ordering_history_cannot_keep_a_member_from_getting_its_own() {
    let mut village = Village::with_settings(2, |it| _ = it.followers.insert(1));
    village.cut_power(1);
    for _ in 0..3 {
        village.pass_checkpoint(HOST);
    }
    let strangers = Vec::from_iter((0..4).map(|_| {
        let index = village.add(HOST);
        village.cut_power(index);
        index
    }));
    let is_full = |it: &&Record| matches!(it, Record::Block(block) if !block.events().is_empty());
    let full = village.houses[HOST].disk.iter().filter(is_full).filter_map(|it| match it {
        Record::Block(block) => Some(block.round()),
        _ => None,
    });
    let full = Vec::from_iter(full.take(4 * strangers.len()));
    let goal = head(&mut village, HOST);
    let is_level = (0..200).any(|step| {
        for (&stranger, &round) in strangers.iter().cycle().zip(&full) {
            if step % 4 == 0 {
                tell(
                    &mut village,
                    stranger,
                    HOST,
                    Message::Fetch(Object::Sets(round, 64), 0, u128::MAX),
                );
            }
        }
        if step == 0 {
            village.start(1, HOST);
        }
        village.run(0.1);
        head(&mut village, 1) >= goal
    });
    assert!(is_level, "round {} of {goal}", head(&mut village, 1));
}

/// A witness's word that it lacks a peer's next round is what lets that peer skip events. The liar asks for
/// the round before it is sealed, and goes on asking, so that the server's answer stays in its cache.
#[test]
fn a_liar_cannot_have_a_server_say_that_it_lacks_a_round_that_it_has() {
    let mut village = Village::of(3);
    [LIAR, VICTIM].into_iter().for_each(|index| village.with(index, Peer::leave));
    village.run(10.0);
    let object = Object::Sets(head(&mut village, HOST) + 1, 1);
    for _ in 0..40 {
        tell(&mut village, LIAR, HOST, Message::Fetch(object, 0, 1));
        village.run(0.1);
    }
    village.wiretap = Some(HOST);
    tell(&mut village, VICTIM, HOST, Message::Fetch(object, 0, 1));
    village.run(0.2);
    let answers = village.tapped.iter().filter(|it| it.1 == VICTIM);
    let mut answers = answers.flat_map(|it| Frame::parse(&it.2).flatten());
    assert!(
        answers.any(|it| matches!(it, Frame::Message(Message::Chunk(it)) if it.object == object))
    );
}

/// The whole attack. A checkpoint passes while the victim restarts, and its lasting contact is honest.
#[test]
fn a_liar_cannot_make_a_member_skip_events_by_asking_for_its_rounds_ahead_of_time() {
    let mut village =
        Village::with_settings(3, |it| it.followers.extend([LIAR, VICTIM])).listing(&[HOST]);
    let old = village.pass_checkpoint(HOST);
    let is_nearly_due = |village: &mut Village| {
        let events = village.houses[HOST].events.iter().filter(|it| it.position > old.position);
        events.count() * MAX_PAYLOAD_BYTES >= 1 << 20
    };
    while !is_nearly_due(&mut village) {
        _ = village.publish(HOST, vec![b'x'; MAX_PAYLOAD_BYTES]);
        village.run(0.1);
    }
    village.run(1.0);
    while head(&mut village, HOST) != head(&mut village, VICTIM) {
        village.run(0.01);
    }
    let next = head(&mut village, HOST) + 1;
    [LIAR, VICTIM].into_iter().for_each(|index| village.cut_power(index));
    for tenth in 0..120 {
        for count in [1, 2] {
            tell(&mut village, LIAR, HOST, Message::Fetch(Object::Sets(next, count), 0, 1));
        }
        if tenth == 5 {
            village.publish(HOST, "do not miss this").unwrap();
        } else if tenth == 65 {
            village.start(VICTIM, HOST);
        }
        village.run(0.1);
    }
    assert!(newest_checkpoint(&mut village).round > next);
    village.settle();
    assert!(!village.houses[VICTIM].gaps.iter().any(|it| matches!(it, Gap::Lost { .. })));
    assert_eq!(village.story(VICTIM).last().unwrap(), "do not miss this");
}

/// The invitation's checkpoint is of a history that the owner gave up. The history that stands has another
/// checkpoint at the same round, or has yet to reach that round. Nobody lies.
#[test]
fn an_old_invitation_works_although_a_recovery_gave_its_checkpoint_up() {
    for quiet_s in [450.0, 10.0] {
        let mut village = Village::of(3).listing(&[HOST]);
        assert!(village.accepts(HOST, "before"));
        village.isolate(&[HOST]);
        village.run(450.0);
        let invitation = village.with(1, |peer, now| peer.status(now)).checkpoint.unwrap();
        [1, 2].into_iter().for_each(|index| village.cut_power(index));
        recover(&mut village, HOST);
        assert!(village.accepts(HOST, "after"));
        village.run(quiet_s);
        village.trusts.insert(3, invitation);
        let newcomer = village.add(HOST);
        village.run(30.0);
        assert_eq!(village.phase(newcomer), Phase::Live, "{}", village.reason(newcomer));
        assert_eq!(village.story(newcomer), ["before", "after"]);
    }
}

/// The host is the only honest source, and says that it lacks the rounds. The liar never answers.
#[test]
fn a_liar_that_claims_to_have_the_rounds_cannot_keep_a_member_from_skipping() {
    let mut village =
        Village::with_settings(3, |it| it.followers.extend([LIAR, VICTIM])).listing(&[HOST]);
    village.cut_power(VICTIM);
    village.outlive_retention(HOST);
    village.censor = Some(Box::new(|_, to, datagram| {
        let is_order = |it| matches!(it, Ok(Frame::Message(Message::Fetch(..))));
        to == LIAR && Frame::parse(datagram).any(is_order)
    }));
    village.start(VICTIM, HOST);
    village.run(90.0);
    assert_eq!(village.phase(VICTIM), Phase::Live, "{}", village.reason(VICTIM));
}

/// The liar alone retains the rounds, and gives out one in each two seconds.
#[test]
#[should_panic(expected = "it still replays")]
fn known_issue_a_server_that_drips_true_rounds_keeps_a_member_from_skipping() {
    let mut village =
        Village::with_settings(3, |it| it.followers.extend([LIAR, VICTIM])).listing(&[HOST]);
    let head = village.with(VICTIM, |peer, now| peer.status(now)).round;
    village.cut_power(VICTIM);
    village.outlive_retention(HOST);
    village.houses[LIAR].retains_from = Round(0);
    let end = village.houses[HOST].retains_from;
    village.forger = Some(Box::new(|from, _, frame| {
        if from == LIAR && matches!(frame, Frame::Message(Message::Missing(_))) {
            *frame = Frame::Message(Message::Ping(Default::default()));
        }
    }));
    village.start(VICTIM, HOST);
    for drop in 2..47 {
        village.houses[LIAR].holes.clear();
        village.houses[LIAR].holes.push(head + drop..end);
        village.run(2.0);
    }
    assert!(village.with(VICTIM, |peer, now| peer.status(now)).round > head + 20, "none came");
    assert_eq!(village.phase(VICTIM), Phase::Live, "it still replays");
}

/// The liar's first round is a true recovery, and is refused only because a later one gave it up.
#[test]
fn rounds_that_were_given_up_cannot_keep_a_member_from_skipping() {
    let mut village = Village::of(3).listing(&[HOST]);
    // The liar's history begins with a recovery at the victim's head. The host's goes on from later.
    village.cut_power(LIAR);
    let log = village.houses[LIAR].disk.clone();
    assert!(village.accepts(HOST, "later"));
    village.swap_disk(VICTIM, log);
    village.isolate(&[LIAR]);
    village.start(LIAR, LIAR);
    village.run(5.0);
    begin_recovery(&mut village, LIAR);
    village.run(20.0);
    village.cut_power(LIAR);
    recover(&mut village, HOST);
    village.outlive_retention(HOST);
    village.houses[LIAR].retains_from = Round(0);
    village.cut = BTreeSet::from([(HOST, LIAR), (LIAR, HOST)]);
    village.censor = Some(Box::new(|_, to, datagram| {
        let is_recovery = |it| matches!(it, Ok(Frame::Message(Message::Recovery(_))));
        to == LIAR && Frame::parse(datagram).any(is_recovery)
    }));

    village.start(LIAR, LIAR);
    village.more_contacts = vec![LIAR];
    village.start(VICTIM, HOST);
    village.run(90.0);
    assert_eq!(village.phase(VICTIM), Phase::Live, "{}", village.reason(VICTIM));
}
