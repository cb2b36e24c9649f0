use std::ops::RangeInclusive;

use super::*;
use crate::chain::change::Slot;
use crate::chain::parcel::{Header, Item, Parcel, ParcelId};
use crate::io::output::{Output, Read};
use crate::store::record::{Checkpoint, Record};
use crate::sync::rounds::pack_sets;
use crate::sync::transfer::Server;
use crate::types::codec::prefix;
use crate::types::{Contact, Identity, Ticket, World};
use crate::wire::Frame;

fn identity(number: usize) -> Identity {
    Identity::from_secret(blake3::hash(&number.to_le_bytes()).into())
}

fn contact(number: usize) -> Contact {
    Contact { id: identity(number).id(), addr: ([127, 0, 0, 1], 1).into(), relay: None }
}

fn world() -> World {
    World::new(identity(0).id())
}

/// A log of 200 rounds. In the `busy` ones the first founder has an event, signed by `signer`.
struct History {
    base: Arc<Ledger>,
    blocks: Vec<Record>,
}

impl History {
    fn new(founders: usize, busy: RangeInclusive<u64>, signer: usize) -> Self {
        let founders = Vec::from_iter((0..founders).map(contact));
        let base = Arc::new(Ledger::founded(&world(), &founders, &[0; 32]));
        let (name, mut items) = (ParcelId { slot: Slot(0), index: 0 }, Vec::new());
        Item::Event(b"all my gold", None).write(&mut items);
        let mut ledger = Ledger::clone(&base);
        let block = |round| {
            let header = Header { round: Round(round), name, sequence: 0, fraction: 0 };
            let sign = || Arc::new(Parcel::sign(&world().id(), &identity(signer), header, &items));
            let set = Vec::from_iter(busy.contains(&round).then(sign));
            Record::Block(Arc::new(ledger.apply(Arc::new(set.into()))))
        };
        Self { blocks: (1..=200).map(block).collect(), base }
    }

    /// What a server with this log sends for a request.
    fn answer(&self, request: Message) -> Vec<Message> {
        let (mut net, mut server) = (Net::new(Time(0), world().round(), 0), Server::default());
        match request {
            Message::AskChainHash(round) => {
                let Record::Block(block) = &self.blocks[round.0 as usize - 1] else { panic!() };
                return vec![Message::ChainHash(round, prefix(&block.chain))];
            }
            Message::Fetch(object, first, mask) => {
                server.order(&mut net, Ticket(0), contact(0).id, object, first, mask)
            }
            _ => return Vec::new(),
        }
        let records = match net.outputs.pop_front() {
            Some(Output::Read(_, Read::Blocks { from, count })) => {
                self.blocks.iter().skip(from.0 as usize - 1).take(count as usize).cloned().collect()
            }
            _ => vec![Record::Checkpoint(Arc::new(Checkpoint::bare(self.base.clone())))],
        };
        server.read(&Shared::new(), Ticket(0), &records);
        while server.is_busy() {
            server.serve(&mut net);
            net.now = net.now + Duration::from_millis(20);
        }
        sent(&mut net).map(|(_, message)| message).collect()
    }
}

fn sent(net: &mut Net) -> impl Iterator<Item = (PeerId, Message)> + use<> {
    let parse = |output| {
        let Output::Send { to, datagram, .. } = output else { return None };
        let Frame::Message(message) = Frame::parse(&datagram).next()?.ok()? else { return None };
        Some((to, message))
    };
    net.unpace();
    std::mem::take(&mut net.outputs).into_iter().filter_map(parse)
}

/// How a newcomer fared.
struct Fared {
    /// The sets that it believed, if any.
    sets: Option<Vec<Arc<ParcelSet>>>,
    /// How many times it had to wait for answers, which take 100 ms.
    round_trips: usize,
    /// Who sent it pieces of the checkpoint.
    sources: Vec<PeerId>,
}

/// Joins through the last of these servers, for up to 5 s. Those without a history are silent.
fn join(servers: &[Option<&History>]) -> Fared {
    let members = Vec::from_iter((0..servers.len()).map(contact));
    let trust = Trust::Guide { guide: members[servers.len() - 1].id, start: Position(0) };
    let panel = Panel { members: members.clone(), head: Round(200), trust };
    let mut net = Net::new(Time(0), world().round(), 0);
    let mut catchup = Catchup::new(world().id(), Shared::new());
    let mut fared = Fared { sets: None, round_trips: 0, sources: Vec::new() };
    while fared.round_trips < 50 {
        catchup.pursue(&mut net, Some(panel.clone()), None);
        if let Some(Progress::Sets { sets, .. }) = catchup.advance(&mut net, None) {
            return Fared { sets: Some(sets), ..fared };
        }
        net.unpace();
        fared.round_trips += usize::from(!net.outputs.is_empty());
        net.now = net.now + Duration::from_millis(100);
        for (to, request) in sent(&mut net) {
            let history = members.iter().position(|it| it.id == to).and_then(|it| servers[it]);
            if matches!(request, Message::Fetch(Object::Checkpoint(_, 1..), ..)) {
                fared.sources.push(to);
            }
            for answer in history.into_iter().flat_map(|it| it.answer(request.clone())) {
                catchup.on_message(&mut net, to, &answer);
            }
        }
    }
    fared
}

fn events(fared: &Fared) -> Option<usize> {
    Some(fared.sets.as_ref()?.iter().map(|set| set.parcels().len()).sum())
}

#[test]
fn a_guide_cannot_put_events_in_a_members_mouth() {
    assert_eq!(events(&join(&[Some(&History::new(1, 1..=1, 0))])), Some(1));
    assert_eq!(events(&join(&[Some(&History::new(1, 1..=1, 1))])), None);
}

#[test]
fn a_guide_is_not_believed_against_its_advisers() {
    let (truth, lie) = (History::new(1, 1..=200, 0), History::new(1, 1..=199, 0));
    assert_eq!(events(&join(&[Some(&truth), Some(&truth), Some(&lie)])), None);
}

#[test]
fn a_large_checkpoint_comes_from_many_servers_at_once() {
    let history = History::new(8000, 1..=200, 0);
    let mut fared = join(&[Some(&history); 8]);
    assert_eq!(events(&fared), Some(200));
    fared.sources.sort_unstable();
    fared.sources.dedup();
    assert!(fared.sources.len() >= 6 && fared.round_trips <= 4);
}

#[test]
fn silent_servers_and_liars_in_any_place_cost_a_few_round_trips() {
    let truth = History::new(3000, 1..=200, 0);
    // Each is a chain in itself, and one builds on another checkpoint.
    for lie in [History::new(3000, 1..=20, 0), History::new(3001, 1..=200, 0)] {
        for place in 0..8 {
            let mut servers = [Some(&truth); 9];
            (servers[place], servers[(place + 3) % 8]) = (Some(&lie), None);
            let fared = join(&servers);
            assert_eq!(events(&fared), Some(200));
            assert!(fared.round_trips <= 8, "{} with the liar at {place}", fared.round_trips);
        }
    }
}

#[test]
fn history_after_a_quiet_spell_is_fetched_from_every_server_at_once() {
    let members = Vec::from_iter((0..crate::sync::fetch::MAX_SERVERS).map(contact));
    let trust = Trust::Jury { seats: members.len(), voters: members.len() };
    let (mut net, mut crew) = (Net::new(Time(0), world().round(), 0), Crew::default());
    crew.enlist(&mut net, &Panel { members, head: Round(1000), trust });
    let mut after_quiet = Rounds::default();
    let quiet =
        pack_sets(&Shared::new(), Round(2), &History::new(1, 1..=1, 0).blocks[1..]).unwrap();
    assert!(after_quiet.take(contact(0).id, Round(2001), 200, &quiet));
    after_quiet.order(&mut net, &mut crew, Round(0), Round(1000));
    assert_eq!(crew.objects().count(), crate::sync::fetch::MAX_SERVERS);
}
