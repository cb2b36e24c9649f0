//! The spread alone, with no `Peer`: the test plays the other members, and reads the datagrams that they are sent.

use std::sync::Arc;
use std::time::Duration;

use super::{Arrival, Received, Spread};
use crate::chain::{Header, Item, Ledger, Parcel, ParcelId, ParcelSet};
use crate::io::Output;
use crate::net::{LinkId, Net, heartbeat};
use crate::order::Replica;
use crate::schemes::Insecure;
use crate::types::bls::Signatures;
use crate::types::{Contact, Identity, PeerId, Round, Time, World};
use crate::wire::{Flags, Frame, Heartbeat};

const ROUND: Duration = Duration::from_millis(100);
/// The members besides the peer under test, which is member 0.
const LISTENER: u8 = 1;
const SOURCE: u8 = 2;
const OTHER_SOURCE: u8 = 3;
const AUTHOR: u8 = 4;

fn identity(number: u8) -> Identity {
    Identity::from_secret([number; 32])
}

/// A frame that the peer under test has sent, by the name of the first parcel in it.
#[derive(Debug, PartialEq)]
enum Sent {
    Ball(ParcelId),
    Have(ParcelId),
    Want(ParcelId),
}

struct Bench {
    spread: Spread,
    net: Net,
    replica: Replica,
}

impl Bench {
    fn new() -> Self {
        let founder = |number| {
            let (it, addr) = (identity(number), ([127, 0, 0, number], 1).into());
            (Contact { id: it.id(), addr, relay: None }, Insecure.key(it.vote_secret().unwrap()))
        };
        let founders = Vec::from_iter((0..=AUTHOR).map(founder));
        let ledger = Ledger::founded(&World::new(PeerId::default()), &founders, &[0; 32]);
        let mut net = Net::new(identity(0).id(), Time(0), ROUND, 1);
        for number in LISTENER..AUTHOR {
            let flags =
                Flags { needs_you: true, listening: number == LISTENER, ..Flags::default() };
            let it = Heartbeat { flags, ..Heartbeat::default() };
            heartbeat::receive(&mut net, identity(number).id(), it);
        }
        net.links_mut().for_each(|link| link.alive = true);
        let (replica, mut spread) =
            (Replica::new(&mut net, Arc::new(ledger), None), Spread::default());
        spread.review(&mut net, &replica);
        Self { spread, net, replica }
    }

    fn link(&self, number: u8) -> LinkId {
        self.net.find(identity(number).id()).unwrap()
    }

    /// The first parcel of [`AUTHOR`] in a round, signed by `signer`.
    fn parcel(&self, signer: u8, round: u64, payload: &str) -> Parcel {
        let (ledger, mut items) = (&self.replica.ledger, Vec::new());
        let name =
            ParcelId { slot: ledger.roster.find(identity(AUTHOR).id()).unwrap().0, index: 0 };
        Item::Event(payload.as_bytes(), None).write(&mut items);
        let header = Header { round: Round(round), name, sequence: 0, fraction: 0 };
        Parcel::sign(&ledger.generation(), &identity(signer), header, &items)
    }

    fn push(&mut self, from: u8, parcel: &Parcel) {
        let (link, from) = (Some(self.link(from)), identity(from).id());
        let ball = Received { from, link, reach: 0, bytes: &parcel.bytes };
        self.spread.on_ball(&mut self.net, &mut self.replica, ball);
    }

    fn announce(&mut self, from: u8, Header { round, name, .. }: Header) {
        let (link, names) = (self.link(from), Arrival::Announcement(round, vec![name]));
        self.spread.queue(&mut self.net, &mut self.replica, link, names);
    }

    /// Does a tick's work, lets a round pass, and returns what was sent to whom.
    fn tick(&mut self) -> Vec<(u8, Sent)> {
        let (Self { spread, net, replica }, mut sent) = (self, Vec::new());
        spread.take_arrivals(net, replica);
        spread.advance(net, replica);
        for _ in 0..10 {
            net.now = net.now + ROUND / 10;
            net.flush_due();
            while let Some(Output::Send { to, datagram, .. }) = net.poll_output() {
                let to = (0..=AUTHOR).find(|&it| identity(it).id() == to).unwrap();
                sent.extend(Frame::parse(&datagram).map(|frame| match frame.unwrap() {
                    Frame::Ball(_, bytes) => (to, Sent::Ball(Header::peek(bytes).unwrap().name)),
                    Frame::Have(_, names) => (to, Sent::Have(names[0])),
                    Frame::Want(_, names) => (to, Sent::Want(names[0])),
                    _ => panic!("the spread sends nothing else"),
                }));
            }
        }
        sent
    }

    /// Ticks until something is sent, for at most 20 rounds.
    fn next_sent(&mut self) -> Vec<(u8, Sent)> {
        (0..20).map(|_| self.tick()).find(|sent| !sent.is_empty()).unwrap_or_default()
    }

    /// How many parcels this peer would vote for in a round.
    fn votable(&self, round: u64) -> usize {
        self.replica.window.open(Round(round)).unwrap().pool.snapshot().parcels().len()
    }
}

#[test]
fn a_new_parcel_is_announced_once_to_listeners_and_served_when_they_ask() {
    let mut bench = Bench::new();
    let parcel = bench.parcel(AUTHOR, 1, "bid");
    let Header { round, name, .. } = parcel.header;
    bench.push(SOURCE, &parcel);
    assert_eq!(bench.tick(), [(LISTENER, Sent::Have(name))]);
    bench.push(OTHER_SOURCE, &parcel);
    assert_eq!(bench.tick(), []);
    let listener = bench.link(LISTENER);
    bench.spread.on_want(&mut bench.net, &bench.replica, listener, round, vec![name]);
    assert_eq!(bench.tick(), [(LISTENER, Sent::Ball(name))]);
}

#[test]
fn an_announced_parcel_is_requested_from_one_link_and_then_from_another() {
    let mut bench = Bench::new();
    let parcel = bench.parcel(AUTHOR, 1, "bid");
    let name = parcel.header.name;
    bench.announce(SOURCE, parcel.header);
    assert_eq!(bench.next_sent(), [(SOURCE, Sent::Want(name))]);
    bench.announce(OTHER_SOURCE, parcel.header);
    assert_eq!(bench.next_sent(), [(OTHER_SOURCE, Sent::Want(name))]);
    bench.push(OTHER_SOURCE, &parcel);
    assert_eq!(bench.tick(), [(LISTENER, Sent::Have(name))]);
}

#[test]
fn a_forgery_goes_no_further_and_does_not_keep_the_true_parcel_out() {
    let mut bench = Bench::new();
    bench.push(SOURCE, &bench.parcel(SOURCE, 1, "forged"));
    assert_eq!((bench.tick(), bench.votable(1)), (vec![], 0));
    bench.push(OTHER_SOURCE, &bench.parcel(AUTHOR, 1, "bid"));
    assert_eq!((bench.tick().len(), bench.votable(1)), (1, 1));
}

#[test]
fn an_equivocator_is_exposed_and_barred_and_no_set_needs_its_earlier_parcels() {
    let mut bench = Bench::new();
    let is_dispensable = |bench: &Bench| {
        bench.replica.window.open(Round(1)).unwrap().pool.is_fair(&ParcelSet::default(), false)
    };
    bench.push(SOURCE, &bench.parcel(AUTHOR, 1, "earlier"));
    bench.push(SOURCE, &bench.parcel(AUTHOR, 2, "I bid 9"));
    bench.tick();
    assert!(!is_dispensable(&bench));
    let second = bench.parcel(AUTHOR, 2, "I bid 1");
    bench.push(OTHER_SOURCE, &second);
    let evidence = (LISTENER, Sent::Ball(second.header.name));
    assert_eq!(bench.tick().iter().filter(|it| **it == evidence).count(), 2);
    assert!(is_dispensable(&bench) && bench.votable(1) == 1);
    bench.push(SOURCE, &bench.parcel(AUTHOR, 3, "later"));
    assert_eq!((bench.tick(), bench.votable(3)), (vec![], 0));
}
