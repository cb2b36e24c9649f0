//! Worlds with named voters, in which nearly every neighbour is a follower that lies.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use murmuration_core::wire::{Flags, Frame, Heartbeat};
use murmuration_core::{PeerId, Phase, Round, Time};

use crate::forgery::make_up;
use crate::village::{Village, identity};

/// Keys that repeat the first voter's heartbeats, and claim to be next door on fast lines. They serve nothing,
/// and pass nothing on.
pub struct Crowd {
    pub village: Village,
    keys: Vec<PeerId>,
    heard: Rc<RefCell<Heartbeat>>,
    number: u8,
}

impl Crowd {
    /// Some voters and one guest, with 60 made-up followers. Each true peer is `far_ms` from the middle.
    pub fn around(voters: usize, far_ms: u64) -> Self {
        let mut village = Village::with_settings(voters + 1, |it| {
            it.world.voters = Vec::from_iter((0..voters).map(|it| identity(it).id()));
            it.followers.extend(voters..255);
            it.far.extend((0..255).map(|it| (it, Duration::from_millis(far_ms))));
        });
        village.houses.iter_mut().for_each(|house| house.expired = Some(Vec::new()));
        let heard = Rc::new(RefCell::new(Heartbeat::default()));
        let noted = heard.clone();
        village.forger = Some(Box::new(move |from, _, frame| match frame {
            Frame::Heartbeat(it) if from == 0 => _ = noted.replace(it.clone()),
            _ => {}
        }));
        let keys = make_up(&mut village, 0, 60).iter().map(|it| it.id()).collect();
        Self { village, keys, heard, number: 0 }
    }

    /// Runs for a round, in which these peers get a heartbeat from every key.
    pub fn step(&mut self, victims: Range<usize>, lie: impl Fn(&mut Heartbeat)) {
        let (Time(now_us), true_one) = (self.village.now, self.heard.borrow().clone());
        let sent = (now_us / 250) as u16;
        self.number = self.number.wrapping_add(1);
        let mut claim = Heartbeat {
            flags: Flags { needs_you: true, serving: true, on_time: true, ..Flags::default() },
            number: self.number,
            sent,
            echo: Some(sent.wrapping_sub(4)),
            head: true_one.head,
            clock: true_one.clock
                + (u32::from(sent.wrapping_sub(true_one.sent)) * 256 / 400) as u16,
            uplink: u8::MAX,
            ..Heartbeat::default()
        };
        lie(&mut claim);
        let mut datagram = Vec::new();
        Frame::Heartbeat(claim).write(&mut datagram);
        for (to, &key) in victims.flat_map(|to| self.keys.iter().map(move |key| (to, key))) {
            self.village.with(to, |peer, now| peer.handle_datagram(now, key, &datagram));
        }
        self.village.run(0.1);
    }

    /// Has the first voter and the guest make a call every third round. Returns how many of each were accepted,
    /// leaving out the first `settling` calls.
    fn play(&mut self, settling: usize, calls: usize, lie: fn(&mut Heartbeat)) -> [usize; 2] {
        let (guest, mut tickets) = (self.village.houses.len() - 1, [Vec::new(), Vec::new()]);
        for step in 0..3 * (settling + calls) + 60 {
            for (index, tickets) in [0, guest].into_iter().zip(&mut tickets) {
                let ticket = (step % 3 == 0).then(|| self.village.publish(index, "a trade").ok());
                let counts = (settling..settling + calls).contains(&(step / 3));
                tickets.extend(ticket.flatten().filter(|_| counts));
            }
            self.step(0..guest + 1, lie);
        }
        [(0, &tickets[0]), (guest, &tickets[1])].map(|(index, tickets)| {
            let answers = &self.village.houses[index].answers;
            tickets.iter().filter(|it| matches!(answers.get(it), Some(Some(_)))).count()
        })
    }

    /// Has the guest miss 10 s of a busy world, and come back among new strangers in every round, whose
    /// heartbeats `lie` changes by its head. Returns whether it is live within 15 s.
    fn catches_up(&mut self, lie: fn(&mut Heartbeat, Round)) -> bool {
        let guest = self.village.houses.len() - 1;
        self.village.cut_power(guest);
        (0..250_u32).any(|step| {
            self.village.publish(0, "a trade").unwrap();
            if step < 100 {
                self.village.run(0.1);
                return false;
            } else if step == 100 {
                self.village.start(guest, 0);
            }
            let key = |number: u32| PeerId(blake3::hash(&number.to_be_bytes()).into());
            self.keys = (10 * step..10 * step + 50).map(key).collect();
            let head = self.village.with(guest, |peer, now| peer.status(now).round);
            self.step(guest..guest + 1, |it| lie(it, head));
            self.village.phase(guest) == Phase::Live
        })
    }
}

#[test]
fn followers_that_claim_to_be_near_cannot_make_far_voters_leave_out_parcels() {
    assert_eq!(Crowd::around(3, 80).play(30, 100, |_| {}), [100, 100]);
}

/// It trusts them again now and then, and each time loses a few calls.
#[test]
fn followers_that_claim_to_be_near_and_serve_nothing_cannot_keep_a_far_guest_from_playing() {
    let accepted = Crowd::around(1, 80).play(600, 1000, |_| {});
    assert!(accepted[0] == 1000 && accepted[1] > 950, "{accepted:?}");
}

/// They acknowledge no probe, report losses, and ask to be told of every parcel.
#[test]
fn followers_cannot_make_restarted_voters_take_their_lines_for_too_narrow_to_vote() {
    let mut crowd = Crowd::around(2, 40);
    crowd.play(30, 0, |_| {});
    for (index, via) in [(0, 1), (1, 0)] {
        crowd.village.kill(index);
        crowd.village.start(index, via);
    }
    let accepted = crowd.play(100, 200, |it| {
        (it.missed, it.sent) = (it.number.wrapping_mul(5), it.sent.wrapping_mul(3));
        (it.uplink, it.mean_uplink, it.flags.listening) = (1, 1, true);
    });
    assert!(accepted.iter().all(|&it| it > 170), "{accepted:?}");
}

#[test]
fn followers_that_report_losses_cannot_keep_a_far_guest_from_playing() {
    let mut crowd = Crowd::around(1, 80);
    let accepted = crowd.play(200, 200, |it| {
        (it.missed, it.sent) = (it.number.wrapping_mul(5), it.sent.wrapping_mul(3));
        it.head = it.head + 1000;
    });
    assert!(accepted.iter().all(|&it| it > 170), "{accepted:?}");
}

#[test]
fn strangers_that_claim_to_be_just_ahead_cannot_hold_back_a_replay() {
    assert!(Crowd::around(1, 80).catches_up(|it, head| it.head = head + 1));
}

#[test]
fn strangers_that_claim_to_be_far_ahead_cannot_keep_a_replay_from_ending() {
    assert!(Crowd::around(1, 80).catches_up(|it, _| it.head = it.head + 1000));
}

#[test]
fn strangers_cannot_stall_one_piece_after_another_where_there_is_one_voter() {
    assert!(Crowd::around(1, 80).catches_up(|_, _| {}));
}

/// The guest's contact is the only voter by now, and joined while the guest was away.
fn catches_up_from_a_new_voter(strangers: u32, old_host_lies: bool) -> bool {
    let mut village = Village::with_settings(2, |it| _ = it.followers.insert(1));
    village.cut_power(1);
    let host = village.add(0);
    village.settle();
    village.with(0, |peer, now| peer.leave(now));
    village.run(15.0);
    let mut crowd = Crowd { village, keys: Vec::new(), heard: Rc::default(), number: 0 };
    (0..400_u32).any(|step| {
        crowd.village.publish(host, "a trade").unwrap();
        if step < 100 {
            crowd.village.run(0.1);
            return false;
        } else if step == 100 {
            crowd.village.start(1, host);
        }
        let key = |number: u32| PeerId(blake3::hash(&number.to_be_bytes()).into());
        crowd.keys = (10 * step..10 * step + strangers).map(key).collect();
        crowd.keys.extend(old_host_lies.then(|| identity(0).id()));
        let head = crowd.village.with(host, |peer, now| peer.status(now).round);
        crowd.step(1..2, |it| it.head = head);
        crowd.village.phase(1) == Phase::Live
    })
}

#[test]
fn strangers_cannot_stall_the_replay_of_a_member_whose_voters_have_all_gone() {
    assert!(catches_up_from_a_new_voter(0, false));
    assert!(catches_up_from_a_new_voter(50, false), "it asks only strangers");
    assert!(catches_up_from_a_new_voter(50, true), "it asks only strangers and the old host");
}

/// The host's probes are lost, so it takes its line for 1 Mbit/s. There are more strangers than it has places for.
#[test]
fn greeting_a_crowd_of_strangers_does_not_keep_the_only_seat_from_serving_its_guest() {
    let mut village = Village::with_settings(2, |it| _ = it.followers.insert(1));
    village.cut_power(1);
    assert!(village.accepts(0, "a trade"));
    village.censor = Some(Box::new(|_, _, datagram| {
        Frame::parse(datagram).any(|it| matches!(it, Ok(Frame::Probe(..))))
    }));
    village.kill(0);
    village.start(0, 0);
    village.run(3.0);
    let (mut datagram, flags) = (Vec::new(), Flags { needs_you: true, ..Flags::default() });
    Frame::Heartbeat(Heartbeat { flags, ..Heartbeat::default() }).write(&mut datagram);
    for step in 0..1500_u32 {
        for number in 30 * step..30 * (step + 1) {
            let key = PeerId(blake3::hash(&(number % 300).to_be_bytes()).into());
            village.with(0, |peer, now| peer.handle_datagram(now, key, &datagram));
        }
        if step == 200 {
            village.start(1, 0);
        }
        village.run(0.01);
    }
    assert_eq!((village.story(1), village.phase(1)), (vec!["a trade".into()], Phase::Live));
}

/// A newcomer on a slow line asks for all that it lacks again and again.
#[test]
fn a_newcomer_that_is_over_its_limit_for_parcels_is_let_in() {
    use murmuration_core::wire::{Frame, ParcelId, Slot};

    let mut village = Village::of(1);
    let newcomer = village.add(0);
    for _ in 0..200 {
        _ = village.publish(0, vec![0; 1000]);
        village.run(0.1);
        let round = crate::forgery::round_under_way(&mut village, 0);
        for round in [round - 2, round - 1] {
            let names = vec![ParcelId { slot: Slot(0), index: 0 }; 200];
            crate::forgery::tell(&mut village, newcomer, 0, &Frame::Want(round, names));
        }
    }
    let status = village.with(0, |peer, now| peer.status(now));
    assert!(status.counters.dropped_over_limit > 100, "the story has lost its point");
    assert_eq!(status.members, 2);
}
