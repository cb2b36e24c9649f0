//! The decoders that need no running peer.

use std::str::FromStr;
use std::time::Duration;

use murmuration::{Contact, EventId, PeerId, World, WorldFile};
use murmuration_core::wire::{Frame, Parcel};
use murmuration_core::{Certificate, Date, Identity, OwnerCommand, Record, Revocation};
use skyreach::{Bot, Economy};

use crate::edit::{Blob, Edit, steps};

/// A datagram, a parcel or a log record. What is read must be written back readably.
pub fn frames(input: &[u8]) {
    for frame in Frame::parse(input).flatten() {
        let mut written = Vec::new();
        frame.write(&mut written);
        assert!(matches!(Frame::parse(&written).collect::<Vec<_>>()[..], [Ok(_)]));
    }
    if let Ok(parcel) = Parcel::parse(PeerId([0; 32]), input.to_vec().into()) {
        assert!(parcel.items().count() <= input.len());
    }
    if let Ok(record) = Record::decode(input) {
        let mut written = Vec::new();
        record.encode(&mut written);
        Record::decode(&written).expect("what was written can be read");
    }
}

/// What people paste: world files, contacts, event IDs, certificates and the owner's commands. Each is a real one, edited.
pub fn text(input: &[u8]) {
    let id = PeerId([7; 32]);
    let world = murmuration::lab::world_file(World::new(id), [9; 32]).to_text();
    let contact = format!("{id}@127.0.0.1:7700~[::1]:7700");
    let (settings, owner) = (World::new(id), Identity::from_secret([8; 32]));
    let certificate = Certificate::sign(&settings, &owner, id, Date(1), Duration::MAX).to_string();
    let command =
        OwnerCommand::Revoke(Revocation::sign(&settings, &owner, id, Date(1))).to_string();
    let texts = [world, contact, format!("12-{id}-3"), certificate, command];
    let [world, contact, event, certificate, command] = texts.map(|text| {
        let mut bytes = text.into_bytes();
        steps::<Edit>(input, 16).for_each(|edit| edit.apply(&mut bytes));
        String::from_utf8_lossy(&bytes).into_owned()
    });
    if let Ok(file) = WorldFile::from_text(&world) {
        assert_eq!(WorldFile::from_text(&file.to_text()).map(|it| it.world), Ok(file.world));
    }
    round_trip::<Contact>(&contact);
    round_trip::<EventId>(&event);
    round_trip::<Certificate>(&certificate);
    round_trip::<OwnerCommand>(&command);
}

fn round_trip<T: FromStr + ToString>(text: &str) {
    if let Ok(written) = text.parse::<T>().map(|value| value.to_string()) {
        assert_eq!(written.parse::<T>().ok().map(|value| value.to_string()), Some(written));
    }
}

#[derive(arbitrary::Arbitrary)]
enum Turn<'a> {
    Payload(u8, Blob<'a>),
    Bots(u8),
    EditedMove(u8, Edit<'a>),
    EditedSnapshot(Edit<'a>),
}

/// The example game's moves and snapshots. Whatever it takes in, it must stay sound.
pub fn skyreach(input: &[u8]) {
    let player = |number: u8| murmuration_rules::PeerId([number % 4; 32]);
    let bot_move = |economy: &Economy, who: u8| {
        let action = Bot::new(player(who), economy.tally().moves + u64::from(who)).choose(economy);
        serde_json::to_vec(&action).expect("a move has JSON")
    };
    let play = |economy: &mut Economy, who: u8, payload: Vec<u8>| {
        _ = serde_json::from_slice(&payload).map(|action| economy.play(player(who), action));
    };
    let mut economy = Economy::default();
    for turn in steps(input, 32) {
        match turn {
            Turn::Payload(who, Blob(payload)) => play(&mut economy, who, payload.to_vec()),
            Turn::Bots(turns) => (0..turns).for_each(|who| {
                let payload = bot_move(&economy, who);
                play(&mut economy, who, payload);
            }),
            Turn::EditedMove(who, edit) => {
                let mut payload = bot_move(&economy, who);
                edit.apply(&mut payload);
                play(&mut economy, who, payload);
            }
            Turn::EditedSnapshot(edit) => {
                let mut snapshot = postcard::to_stdvec(&economy).expect("plain data encodes");
                edit.apply(&mut snapshot);
                economy = postcard::from_bytes(&snapshot)
                    .ok()
                    .filter(Economy::is_sound)
                    .filter(Economy::is_sound)
                    .unwrap_or(economy);
            }
        }
        assert!(economy.is_sound());
    }
}
