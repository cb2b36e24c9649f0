//! Membership alone, with no `Peer`: the test plays the other members' heartbeats, and seals what they publish.

use std::sync::Arc;
use std::time::Duration;

use super::membership::Membership;
use super::neighbours::Neighbours;
use crate::chain::{Change, Header, Item, Ledger, Member, Parcel, ParcelId, Slot};
use crate::council::Fence;
use crate::io::Output;
use crate::net::{Net, heartbeat};
use crate::order::Replica;
use crate::params::WINDOW;
use crate::schemes::Insecure;
use crate::types::{Contact, Identity, PeerId, Round, Scheme, Time, World};
use crate::wire::{Flags, Frame, Heartbeat, Message};

const SCHEME: Scheme = &Insecure;
const ROUND: Duration = Duration::from_millis(100);

fn identity(number: u8) -> Identity {
    Identity::from_secret([number; 32])
}

fn contact(number: u8) -> Contact {
    Contact { id: identity(number).id(), addr: ([127, 0, 0, number], 1).into(), relay: None }
}

/// One peer's membership, in a world whose founders are numbered from zero.
struct Bench {
    membership: Membership,
    neighbours: Neighbours,
    net: Net,
    replica: Replica,
    /// The flags in each founder's heartbeats, or `None` if it is silent.
    founders: Vec<Option<Flags>>,
    /// The parcels that their rounds will seal.
    parcels: Vec<Arc<Parcel>>,
}

impl Bench {
    fn new(me: u8, founders: u8) -> Self {
        let key = |number| SCHEME.key(identity(number).vote_secret().unwrap());
        let listed = Vec::from_iter((0..founders).map(|it| (contact(it), key(it))));
        let ledger = Ledger::founded(&World::new(PeerId::default()), &listed, &[0; 32]);
        let mut net = Net::new(contact(me).id, Time(0), ROUND, 1);
        let serving = Flags { needs_you: true, serving: true, ..Flags::default() };
        Self {
            membership: Membership::new(identity(me), contact(me), Some(key(me)), 1),
            neighbours: Neighbours::new(0),
            replica: Replica::new(&mut net, Arc::new(ledger), None),
            net,
            founders: vec![Some(serving); founders.into()],
            parcels: Vec::new(),
        }
    }

    fn me(&self) -> Option<&Member> {
        self.replica.ledger.roster.find(self.net.me).map(|(_, member)| member)
    }

    /// Has the next round seal a change by the member with this number.
    fn publish(&mut self, author: u8, change: Change) {
        let (ledger, mut items) = (&self.replica.ledger, Vec::new());
        let slot = ledger.roster.find(contact(author).id).unwrap().0;
        let (name, sequence) = (ParcelId { slot, index: 0 }, ledger.account(slot).sequence);
        let header = Header { round: ledger.head + 1, name, sequence, fraction: 0 };
        Item::Change(change).write(&mut items);
        self.parcels.push(Parcel::sign(&ledger.world, &identity(author), header, &items).into());
    }

    /// Seals a round, and takes the founders' heartbeats.
    fn pass_round(&mut self) {
        let (net, mut ledger) = (&mut self.net, Ledger::clone(&self.replica.ledger));
        let head = ledger.head + 1;
        let due = Vec::from_iter(self.parcels.extract_if(.., |it| it.header.round == head));
        ledger.apply(Arc::new(due.into()), SCHEME);
        net.now = net.now + ROUND;
        net.schedule.progress = net.now;
        self.replica = Replica::new(net, Arc::new(ledger), None);
        for (number, flags) in (0..).zip(&self.founders) {
            if let Some(flags) = flags.filter(|_| contact(number).id != net.me) {
                let it = Heartbeat { flags, head, number: head.0 as u8, ..Heartbeat::default() };
                heartbeat::receive(net, contact(number).id, it);
            }
        }
        self.neighbours.review(net, &self.replica.ledger, self.membership.contact, false);
    }

    /// Passes rounds until `poll` gives something, and returns that with how many rounds it took.
    fn until<T>(&mut self, mut poll: impl FnMut(&mut Self) -> Option<T>) -> Option<(u64, T)> {
        (1..=8 * WINDOW).find_map(|rounds| {
            self.pass_round();
            Some((rounds, poll(self)?))
        })
    }

    fn application(&mut self) -> Option<Change> {
        let delivered = Some(self.replica.ledger.head);
        self.membership.apply(&mut self.net, &self.replica, (SCHEME, 0), delivered);
        let Output::Send { datagram, .. } = self.net.poll_output()? else {
            panic!("not a datagram")
        };
        match Frame::parse(&datagram).next() {
            Some(Ok(Frame::Message(Message::Apply(it)))) => Some(Change::Join(it)),
            other => panic!("it sent {other:?}"),
        }
    }

    fn own_change(&mut self) -> Option<Change> {
        if self.membership.leaving {
            self.membership.must_stay(&self.net, &self.replica.ledger, false);
        }
        self.membership.own_change(&self.net, &self.replica.ledger)
    }

    fn accusations(&mut self, is_live: bool) -> Option<Vec<Change>> {
        let changes = self.membership.accusations(&mut self.net, &self.replica.ledger, is_live);
        Some(changes).filter(|it| !it.is_empty())
    }

    fn is_free(&mut self) -> Option<()> {
        (!self.membership.must_stay(&self.net, &self.replica.ledger, false)).then_some(())
    }
}

#[test]
fn a_newcomer_applies_until_it_is_listed_and_then_says_that_it_is_ready() {
    let mut bench = Bench::new(3, 3);
    bench.until(Bench::application).expect("it applies");
    let (pause, join) = bench.until(Bench::application).expect("the first was lost");
    assert_eq!(ROUND * pause as u32, bench.net.time_to_seal());
    bench.publish(0, join);
    assert_eq!(bench.until(Bench::application), None);
    assert_eq!(bench.own_change(), Some(Change::Ready));
    bench.publish(3, Change::Ready);
    assert_eq!(bench.until(Bench::own_change), None);
    assert!(bench.me().unwrap().is_candidate());
}

#[test]
fn a_new_address_is_published_until_the_roster_has_it() {
    let (mut bench, moved) = (Bench::new(0, 3), Change::Move(contact(9).addr, None));
    bench.membership.contact.addr = contact(9).addr;
    for _ in 0..2 {
        assert_eq!(bench.until(Bench::own_change).unwrap().1, moved);
    }
    bench.publish(0, moved);
    assert_eq!(bench.until(Bench::own_change), None);
}

#[test]
fn a_silent_neighbour_is_accused_only_by_a_peer_that_has_been_live_throughout() {
    let mut bench = Bench::new(0, 5);
    bench.founders[2] = None;
    assert_eq!(bench.until(|it| it.accusations(false)), None);
    let (rounds, accusations) = bench.until(|it| it.accusations(true)).unwrap();
    assert_eq!(accusations, [Change::Accuse(Slot(2))]);
    assert!(rounds > crate::timeouts::ACCUSE_SILENT.rounds.into(), "after {rounds} rounds");
}

#[test]
fn an_accused_member_says_hello_and_stays_and_one_that_does_not_is_evicted() {
    for answers in [true, false] {
        let (mut bench, mut fence) = (Bench::new(0, 5), Fence::new(0));
        fence.lift();
        let greet = |it: &mut Bench| it.membership.greet(&mut it.net, &mut it.replica, &fence);
        assert!(bench.until(greet).is_none(), "nobody has accused it");
        (1..3).for_each(|accuser| bench.publish(accuser, Change::Accuse(Slot(0))));
        let (_, hello) = bench.until(greet).expect("it answers");
        bench.parcels.extend(answers.then_some(hello));
        let gone = bench.until(|it| it.me().is_none().then_some(()));
        assert_eq!(gone.is_none(), answers);
    }
}

#[test]
fn a_member_that_quits_runs_until_its_leave_has_taken_effect() {
    let mut bench = Bench::new(0, 5);
    bench.membership.leave(Time(0));
    let (_, leave) = bench.until(Bench::own_change).unwrap();
    assert_eq!(bench.until(Bench::is_free), None, "its leave has not been sealed");
    bench.publish(0, leave);
    bench.pass_round();
    let until: Round = bench.me().unwrap().until.expect("it is departing");
    bench.until(Bench::is_free).expect("it may stop");
    assert!(bench.replica.ledger.head >= until && bench.membership.is_off(&bench.replica.ledger));
}

#[test]
fn a_member_does_not_leave_the_others_without_a_quorum() {
    let mut bench = Bench::new(0, 3);
    bench.founders[2] = None;
    bench.membership.leave(Time(0));
    assert_eq!(bench.until(Bench::own_change), None);
    let (_, accusations) = bench.until(|it| it.accusations(true)).unwrap();
    bench.publish(0, accusations[0].clone());
    let (_, leave) = bench.until(Bench::own_change).expect("the silent seat has been evicted");
    assert!(matches!(leave, Change::Leave | Change::LeaveSoon));
}

#[test]
fn members_that_all_quit_together_keep_their_seats() {
    let mut bench = Bench::new(0, 3);
    bench.founders.iter_mut().flatten().for_each(|flags| flags.leaving = true);
    bench.membership.leave(Time(0));
    assert_eq!(bench.until(Bench::own_change), None);
    assert!(bench.is_free().is_some() && bench.me().unwrap().is_candidate());
}
