//! One example of each frame, and its bytes in `frames.txt`.
//!
//! If a frame is meant to change, raise the link version, and write the file again with
//! `UPDATE=1 cargo test -p murmuration-core --test pinned`.

use std::sync::Arc;

use bytes::Bytes;
use murmuration_core::vote::{Digest, Memory, Step};
use murmuration_core::wire::*;
use murmuration_core::{
    CheckpointId, Contact, Date, HistoryId, Identity, PeerId, Position, Round, Scheme, Signature,
};

const ROUND: Round = Round(300);
const NAME: ParcelId = ParcelId { slot: Slot(9), index: 2 };
const SIGNATURE: Signature = Signature([[3; 32], [4; 32]]);
const PEERS: [PeerId; 2] = [PeerId([1; 32]), PeerId([2; 32])];

fn contact() -> Contact {
    let (addr, relay) = (([127, 0, 0, 1], 7000).into(), Some(([127, 0, 0, 2], 7001).into()));
    Contact { id: PEERS[0], addr, relay }
}

fn sum() -> Arc<Sum> {
    let anchor = Anchor { chain: [5; 16], recovered: Some(Date(1000)) };
    let (step, digest) = (Step::Precommit, Digest([6; 32]));
    let statement = Statement { round: ROUND, span: Span::ONE, attempt: 2, step, digest, anchor };
    let signer = |seat| Signer { memory: Memory::Restarted, times: 1, seat };
    let signers = Signers::pack([1, 4, 90].map(signer).into_iter()).unwrap();
    Arc::new(Sum { statement, signers, signature: VoteSignature([[7; 16]; 3]) })
}

fn of_the_vote() -> Vec<Message> {
    let (digest, entries) = (Digest([6; 32]), vec![(NAME, [1, 2, 3, 4])]);
    let list = ListPart { round: ROUND, digest, salt: 77, part: 1, parts: 3, entries };
    vec![
        Message::Vote { vote: sum(), again: true },
        Message::Sum { sum: sum(), is_checked: true },
        Message::Certificate(sum()),
        Message::Proof(sum()),
        Message::AskProofs(ROUND, 0b101),
        Message::Ping(Ping { nonce: 9, subscribes: true, seeks_ms: Some(40) }),
        Message::Pong(Pong {
            nonce: 9,
            uplink: 167,
            subscribers: 12,
            slowness_ms: 5,
            referrals: [[1, 2]; 6],
        }),
        Message::AskList(ROUND, digest, 77),
        Message::List(list),
        Message::Submit((1, 5), Bytes::from_static(b"parcel")),
        Message::Admitted(Report::of(ROUND, vec![(NAME, [8; 32])])),
        Message::CheckSums,
        Message::Split(ROUND, 1),
        Message::Redraft(DraftPart { round: ROUND, digest, count: 1, names: vec![NAME] }, true),
        Message::Surge(170),
        Message::Gateway("a.example:1".into()),
        Message::Draft(DraftPart { round: ROUND, digest, count: 300, names: vec![NAME] }),
        Message::Resealed(ROUND, vec![(1, 70_000)]),
        Message::Rival(sum()),
        Message::Hold(true),
        Message::Dissent(sum()),
    ]
}

fn of_catching_up() -> Vec<Message> {
    let ([asker, witness], history) = (PEERS, HistoryId(7));
    let id = CheckpointId { round: ROUND, position: Position(41), hash: [8; 32] };
    let (object, bytes) = (Object::Sets(ROUND, 4), Bytes::from_static(b"chunk"));
    let lacks = Some(Object::NextCheckpoint(ROUND));
    let asked = Question { asker, witness, nonce: 9, rounds: (ROUND, ROUND + 1), lacks };
    let question = MarkQuestion { asker, witness, nonce: 9, round: ROUND, from: Some(Round(2)) };
    let (mark, settled) = (Mark { round: ROUND, hash: [8; 32] }, Some(Round(32)));
    vec![
        Message::AskBootstrap(contact()),
        Message::Bootstrap(BootstrapInfo { head: Some(ROUND), history, peers: vec![contact()] }),
        Message::AskCheckpoint(ROUND, ROUND + 1),
        Message::Checkpoint(Round(2), id),
        Message::Fetch(Object::Checkpoint(ROUND, 1), 2, 0b11),
        Message::Chunk(Chunk { object, version: [1, 2, 3, 4], index: 5, count: 6, bytes }),
        Message::Missing(Object::Snapshot([8; 8], 1)),
        Message::Missing(Object::Blob([8; 16], 1)),
        Message::AskWitness(Box::new(asked)),
        Message::Testimony(Box::new((asked, id, SIGNATURE))),
        Message::Missing(Object::Handovers(ROUND)),
        Message::AskMark(Box::new(question)),
        Message::Mark(Box::new(MarkAnswer {
            question,
            mark,
            settled,
            history,
            signature: SIGNATURE,
        })),
    ]
}

fn of_the_roster() -> Vec<Message> {
    let (identity, history) = (Identity::from_secret([1; 32]), HistoryId(7));
    let application = Application::new((&[2; 32], Scheme::Bls), &identity, contact(), ROUND, 9);
    let (position, memory) = (Position(41), Some(Memory::Doubtful));
    // Their fields are private, so they are read from a name, a round and a signature.
    let word = [&[5; 16][..], &[100], &[3; 64]].concat();
    vec![
        Message::Apply(Box::new(application)),
        Message::CallRoll,
        Message::Present(Presence { history, head: ROUND, position, memory, can_stay: true }),
        Message::Recovery(Bytes::from_static(b"parcel")),
        Message::AskRecovery(history),
        Message::AddressHints(vec![contact()]),
        Message::AskNeighbours,
        Message::Neighbours(PEERS.to_vec()),
        Message::Abdication(postcard::from_bytes(&word).unwrap()),
        Message::Sitting(postcard::from_bytes(&word).unwrap()),
    ]
}

fn of_topics() -> Vec<Message> {
    // A round's end, a tip, no snapshot, and the round of the trustees.
    let end = [9, 41, 8, 8, 8, 8, 7, 1];
    let head = [&end[..], &end, &[6; 24], &[0, 2]].concat();
    let signed = |by: &[u8]| [&head, by, &[7; 48]].concat();
    vec![
        Message::HeadVote(postcard::from_bytes(&signed(&[5])).unwrap()),
        Message::SignedHead(postcard::from_bytes(&signed(&[1, 0b101])).unwrap()),
    ]
}

fn of_blobs() -> Vec<Message> {
    use murmuration_core::{BlobOffer, Identity, World};
    let offer =
        BlobOffer::sign(&World::new(PeerId([1; 32])), &Identity::from_secret([2; 32]), [8; 32]);
    vec![Message::OfferBlob(Box::new(offer)), Message::HoldsBlob([8; 32]), Message::AskParents]
}

fn of_leaps() -> Vec<Message> {
    // From the second piece, the first chunk of one piece.
    let patch = postcard::from_bytes(&[1, 1, 1, 0, 0, 0, 0, 0, 0, 0]).unwrap();
    vec![
        Message::AskLeap(ROUND, ROUND + 64),
        Message::FetchPast(Object::Sets(ROUND, 4), 0, 3),
        Message::FetchPatch([8; 8], Box::new(patch), 0, 3),
        Message::Missing(Object::Sketch([8; 8], 16)),
        Message::Missing(Object::Patch([8; 8], [9; 8])),
    ]
}

fn of_the_list() -> Vec<Message> {
    let profile = postcard::from_bytes(&[2, 7, 8, 9, 0, 1, 0, 3, 1, 2, 1, 4, 6]).unwrap();
    let naming = postcard::from_bytes(&[&[0, 1, 2, 3][..], &[7; 64]].concat()).unwrap();
    vec![Message::AskProfile, Message::Profile(profile), Message::Naming(naming)]
}

fn of_a_lone_voter() -> Vec<Message> {
    let tender = Tender { parcel: Bytes::from_static(b"parcel"), later: vec![(2, SIGNATURE)] };
    vec![Message::Tender(tender), Message::AskPatience, Message::Patient(20)]
}

fn of_a_return() -> Vec<Message> {
    let (rules, identity) = ((&[2; 32], Scheme::Bls), Identity::from_secret([1; 32]));
    vec![Message::Return(Application::new(rules, &identity, contact(), ROUND, 9).into())]
}

fn packed_by_hand() -> Vec<Frame<'static>> {
    let heartbeat = Heartbeat {
        flags: Flags { needs_you: true, busy: true, leaving: true, ..Flags::default() },
        number: 1,
        missed: 2,
        sent: 0x1234,
        echo: Some(0x5678),
        head: ROUND,
        history: HistoryId(7),
        clock: 0x0680,
        uplink: 167,
        mean_uplink: 174,
        lag: 3,
        least_claim: 150,
        delay: 9,
        early: 0,
        skips: 1,
    };
    vec![
        Frame::Heartbeat(heartbeat),
        Frame::Ball(200, b"parcel"),
        Frame::Have(ROUND, vec![NAME]),
        Frame::Want(ROUND, vec![NAME]),
        Frame::Batch(300),
        Frame::Resend(300),
        Frame::Probe(1, 4),
        Frame::ProbeAck(1, 0x1234),
    ]
}

#[test]
fn each_frame_has_the_bytes_that_are_listed_for_it() {
    let messages = [
        of_the_vote(),
        of_catching_up(),
        of_the_roster(),
        of_topics(),
        of_blobs(),
        of_leaps(),
        of_the_list(),
        of_a_lone_voter(),
        of_a_return(),
    ]
    .concat();
    let mut listing = String::new();
    for frame in packed_by_hand().into_iter().chain(messages.into_iter().map(Frame::Message)) {
        let mut bytes = Vec::new();
        frame.write(&mut bytes);
        assert_eq!(Vec::from_iter(Frame::parse(&bytes)), [Ok(frame.clone())]);
        let text = format!("{frame:?}").replacen("Message(", "", 1);
        let name = text.split(|it: char| !it.is_alphabetic()).next().unwrap();
        listing += &format!("{name} {}\n", hex::encode(bytes));
    }
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/pinned/frames.txt");
    if std::env::var_os("UPDATE").is_some() {
        std::fs::write(path, &listing).unwrap();
    }
    let listed = std::fs::read_to_string(path).unwrap();
    listing.lines().zip(listed.lines()).for_each(|(ours, listed)| assert_eq!(ours, listed));
    assert_eq!(listing.lines().count(), listed.lines().count());
}
