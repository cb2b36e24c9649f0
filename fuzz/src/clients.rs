//! What a gateway and its clients read from each other: real messages, edited in flight.

#[path = "../../crates/client/tests/stories/town.rs"]
#[expect(dead_code, reason = "the client's own tests use the rest")]
mod town;

use murmuration_chain::types::{Manifest, Position, Post, Snapshot, pieces};
use murmuration_client::Start;

use self::town::{Town, ore};
use crate::edit::{Edit, steps};

/// Whatever is changed, no client hands out anything but the member's events, in order and with none left out,
/// nor any module but the one that it was asked for.
pub fn messages(input: &[u8]) {
    let mut town = Town::of(1);
    town.chatter(0.6, 20);
    let snapshot = Snapshot { position: Position(3), bytes: "state".into() };
    town.houses[0].peer.offer_snapshots(Vec::from_iter(Manifest::of(&snapshot)));
    town.houses[0].snapshot = Some(snapshot);
    town.run(2.0);
    edit_in_flight(&mut town, input);
    let start = Start::Snapshot(Position(0));
    for player in [town.join(town.config(start)), town.join_for_ore(start)] {
        let post = Post { topic: ore(), payload: "bid".into() };
        town.players[player].client.publish(town.now, post, None).expect("it has room");
    }
    town.chatter(3.0, 20);
    for (player, all) in
        town.players.iter().zip([town.houses[0].events.clone(), town.events_of_ore()])
    {
        let after = player.snapshot.as_ref().map_or(Position(0), |it| it.0.position);
        let expected = Vec::from_iter(all.into_iter().filter(|it| it.position > after));
        assert!(expected.starts_with(&player.events()) && player.gaps().is_empty());
    }
    let module = Vec::from_iter((0..70_000u32).map(|it| (it % 251) as u8));
    let hash = pieces::BlobIndex::of(&module).expect("it is small").hash();
    town.houses[0].module = Some(module.clone().into());
    edit_in_flight(&mut town, input);
    for _ in 0..2 {
        let fetched = town.players[0].client.fetch_module(town.now, hash);
        assert!(fetched.is_none_or(|it| it == module));
        town.run(0.6);
    }
}

/// Edits the messages that the input names, counted from now.
fn edit_in_flight(town: &mut Town, input: &[u8]) {
    let (input, mut count) = (input.to_vec(), 0..=u8::MAX);
    town.noise = Some(Box::new(move |frame| {
        let (number, mut message) = (count.next(), frame[4..].to_vec());
        let edits = steps::<(u8, Edit)>(&input, 8).filter(|it| Some(it.0) == number);
        edits.for_each(|(_, edit)| edit.apply(&mut message));
        [&(message.len() as u32).to_le_bytes(), &message[..]].concat().into()
    }));
}
