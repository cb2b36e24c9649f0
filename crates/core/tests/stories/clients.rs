//! Clients publish through members, and read topics on the trustees' word.

use std::time::Duration;

use murmuration_core::client_event::{self, Key, LIFE_ROUNDS, Terms};
use murmuration_core::topics::{Index, Tip, TopicReader, Topics};
use murmuration_core::{
    Amendment, Barred, Certificate, ClientEvent, Date, Event, Identity, MAX_PAYLOAD_BYTES,
    OwnerCommand, Post, Receipt, Record, Refused, Revocation, Scheme, Settings, Ticket, Topic,
    Void,
};

use crate::owner::{OWNER, certify, enact};
use crate::updates::pass_a_checkpoint;
use crate::village::{Village, identity};

const CLIENT: usize = 200;
const NOW: Date = Date(1_000_000);

fn sign(
    village: &mut Village,
    client: &Identity,
    (key, follows): (Key, Option<Key>),
    post: impl Into<Post>,
) -> ClientEvent {
    let (status, founding) = village.with(0, |peer, now| (peer.status(now), peer.founding()));
    let (history, from) = (status.history, status.round);
    let terms = Terms { history, key, follows, from, until: from + LIFE_ROUNDS };
    let scope = client_event::scope(&village.world.id(), founding.unwrap());
    ClientEvent::sign(&scope, client, terms, post.into())
}

fn signed(village: &mut Village, key: Key, post: impl Into<Post>) -> ClientEvent {
    sign(village, &identity(CLIENT), (key, None), post)
}

fn hand(village: &mut Village, gateway: usize, event: &ClientEvent) -> Result<Ticket, Refused> {
    let event = ClientEvent::parse(event.bytes.clone()).unwrap();
    village.with(gateway, |peer, now| peer.carry(now, event))
}

/// The receipt, or none if the call ends as unknown.
fn carry(
    village: &mut Village,
    gateway: usize,
    event: &ClientEvent,
) -> Result<Option<Receipt>, Refused> {
    let ticket = hand(village, gateway, event)?;
    village.run(1.0);
    Ok(village.houses[gateway].answers[&ticket])
}

fn amend(village: &mut Village, edit: impl FnOnce(&mut Settings)) {
    let mut settings = village.with(0, |peer, _| peer.settings());
    settings.revision += 1;
    edit(&mut settings);
    let amendment = Amendment::sign(&village.world, &identity(OWNER), settings, NOW);
    enact(village, 0, &OwnerCommand::Amend(amendment)).unwrap();
    village.run(2.0);
}

#[test]
fn a_clients_event_is_delivered_once_under_its_key_through_any_number_of_gateways() {
    let mut village = Village::of(4);
    let event = signed(&mut village, Key::Chosen(1), "a bid");
    let tickets = [0, 1, 2].map(|gateway| hand(&mut village, gateway, &event).unwrap());
    village.run(1.0);
    let [Event { id, position, .. }] = village.houses[3].events[..] else {
        panic!("not one event")
    };
    let receipt = Some(Receipt { id, position });
    assert_eq!(id.broadcaster, identity(CLIENT).id());
    assert_eq!([0, 1, 2].map(|it| village.houses[it].answers[&tickets[it]]), [receipt; 3]);

    // The client has lost all but its key, and its gateway has only a checkpoint.
    (0..2).for_each(|_| pass_a_checkpoint(&mut village));
    village.kill(3);
    village.start(3, 0);
    village.settle();
    let [again, other] = ["a bid", "another"].map(|it| signed(&mut village, Key::Chosen(1), it));
    assert_eq!(carry(&mut village, 3, &again), Ok(receipt));
    assert_eq!(carry(&mut village, 3, &other), Err(Refused::KeyReused));
    village.assert_one_world(0..4);
}

#[test]
fn a_clients_events_keep_their_order_when_a_gateway_drops_the_first() {
    let mut village = Village::of(3);
    village.houses[0].expired = Some(Vec::new());
    let first = signed(&mut village, Key::Fresh(9), "first");
    let second =
        sign(&mut village, &identity(CLIENT), (Key::Fresh(2), Some(Key::Fresh(9))), "second");
    let alone = hand(&mut village, 0, &second).unwrap();
    village.run(1.0);
    assert_eq!((village.story(2).len(), &village.houses[0].expired), (0, &Some(vec![alone])));
    hand(&mut village, 1, &first).and_then(|_| carry(&mut village, 1, &second)).unwrap();
    assert_eq!(village.story(2), ["first", "second"]);
}

#[test]
fn events_of_every_size_keep_their_topics_in_the_log() {
    let (mut village, mut posts) = (Village::of(2), Vec::new());
    let topic: Topic = "é".repeat(32).parse().unwrap();
    for size in [0, 860, 984, 985, 986, 1052, 1053, 2100, MAX_PAYLOAD_BYTES] {
        let post = Post::new(&topic, vec![size as u8; size]);
        village.with(0, |peer, now| peer.publish(now, post.clone(), None, false)).unwrap();
        assert!(village.accepts(0, "plain"));
        let event = signed(&mut village, Key::Fresh(size as u64), post.clone());
        assert!(carry(&mut village, 1, &event).unwrap().is_some());
        posts.extend([post.clone(), "plain".into(), post]);
    }
    let reread = village.houses[1].disk.iter().flat_map(|record| {
        let (mut whole, mut abridged) = (Vec::new(), Vec::new());
        record.encode(&mut whole);
        let Ok(Record::Block(block)) = Record::decode(&whole) else { return Vec::new() };
        let note = murmuration_core::Note::holding(&block);
        note.abridge(&block, &mut abridged);
        note.restore(&abridged).unwrap().events().to_vec()
    });
    assert!(reread.map(|Event { topic, payload, .. }| Post { topic, payload }).eq(posts));
}

#[test]
fn the_owner_bans_a_client_makes_all_read_only_or_asks_for_certificates() {
    let mut village =
        Village::with_settings(2, |it| certify(it, 0, 1000, Duration::from_secs(3600)));
    let mut keys = (0..).map(Key::Fresh);
    let mut publish = |village: &mut Village, client: &Identity| {
        let event = sign(village, client, (keys.next().unwrap(), None), "a bid");
        carry(village, 1, &event).map(|it| it.is_some())
    };
    let (client, other, owner) = (identity(CLIENT), identity(CLIENT + 1), identity(OWNER));
    assert_eq!(publish(&mut village, &identity(0)), Err(Void::Member.into()));
    let reserved = signed(&mut village, Key::Chosen(1), b"\xffmembers only".to_vec());
    assert_eq!(hand(&mut village, 1, &reserved), Err(Void::Reserved.into()));

    // The gateway takes this one before the ban is sealed, and the ledger voids it.
    village.houses[1].expired = Some(Vec::new());
    let ban = Revocation::sign(&village.world, &owner, client.id(), NOW);
    enact(&mut village, 0, &OwnerCommand::Revoke(ban)).unwrap();
    village.run_into_vote();
    let late = signed(&mut village, Key::Chosen(0), "too late");
    hand(&mut village, 1, &late).unwrap();
    village.run(1.0);
    assert_eq!(publish(&mut village, &client), Err(Void::Barred(Barred::Revoked).into()));

    amend(&mut village, |it| it.clients_read_only = true);
    assert_eq!(publish(&mut village, &other), Err(Void::ReadOnly.into()));
    amend(&mut village, |it| (it.clients_read_only, it.certified) = (false, true));
    assert_eq!(publish(&mut village, &other), Err(Void::Barred(Barred::Uncertified).into()));
    let [forged, real] = [&other, &owner].map(|signer| {
        let life = Duration::from_secs(60);
        other.clone().with_certificate(Some(Certificate::sign(
            &village.world,
            signer,
            other.id(),
            NOW,
            life,
        )))
    });
    assert_eq!(publish(&mut village, &forged), Err(Void::Forged.into()));
    assert_eq!(publish(&mut village, &real), Ok(true));
    village.run(60.0);
    assert_eq!(publish(&mut village, &real), Err(Void::Barred(Barred::Expired).into()));
    assert_eq!(village.story(0), ["a bid"]);
}

#[test]
fn a_clients_new_certificate_moves_the_date_of_a_world_that_has_stood_still() {
    let day = Duration::from_secs(24 * 3600);
    let mut village = crate::owner::certified(&[90 * day]);
    let publish = |village: &mut Village, index, issued| {
        let (client, owner) = (identity(index), identity(OWNER));
        let certificate = Certificate::sign(&village.world, &owner, client.id(), issued, day);
        let key = (Key::Fresh(village.now.0), None);
        let event = sign(village, &client.with_certificate(Some(certificate)), key, "a bid");
        carry(village, 0, &event).map(|it| it.is_some())
    };
    assert_eq!(publish(&mut village, CLIENT, NOW), Ok(true));
    village.with(0, |peer, _| peer.set_date(NOW + 10 * day));
    assert_eq!(publish(&mut village, CLIENT + 1, NOW + 10 * day), Ok(true));
    village.run(15.0);
    assert_eq!(publish(&mut village, CLIENT, NOW), Err(Void::Barred(Barred::Expired).into()));
}

#[test]
fn a_client_that_floods_its_gateway_takes_nothing_from_a_light_one_or_from_the_gateways_game() {
    let mut village = Village::with_settings(3, |it| it.world.publisher_bytes_per_s = 64 << 10);
    let (mut keys, mut taken) = ((0..).map(Key::Fresh), 0);
    for _ in 0..100 {
        for key in keys.by_ref().take(20) {
            let event = signed(&mut village, key, vec![0; 900]);
            taken += hand(&mut village, 1, &event).map_or(0, |_| event.bytes.len());
        }
        let light =
            sign(&mut village, &identity(CLIENT + 1), (keys.next().unwrap(), None), "light");
        hand(&mut village, 1, &light).and_then(|_| village.publish(1, "light")).unwrap();
        village.run(0.1);
    }
    village.run(1.0);
    assert_eq!(village.story(2).iter().filter(|it| *it == "light").count(), 200);
    assert!((250_000..500_000).contains(&taken), "{taken}");
}

/// What a client of one topic would be given by a peer that has had clients from the start.
fn read_topic(village: &Village, gateway: usize, topic: &Topic) -> Vec<Event> {
    let (house, topics) = (&village.houses[gateway], Topics::new([topic.clone()]).unwrap());
    let Record::Checkpoint(first) = &house.disk[0] else { panic!("a log begins with one") };
    let (world, trustees) = (
        village.world.id(),
        murmuration_core::Peer::ledger_of(first).trusteeship.sitting().unwrap().clone(),
    );
    let mut reader = TopicReader::new(
        world,
        Scheme::Insecure,
        trustees,
        topics.clone(),
        Tip::default(),
        Default::default(),
    )
    .unwrap();
    for record in &house.disk {
        if let Record::Block(block) = record
            && let Some(index) = Index::of(block)
        {
            reader.take_slice(&index.slice(&topics)).unwrap();
        }
    }
    let rounds = house.heads.iter().flat_map(|head| reader.take_head(head).unwrap());
    rounds.flat_map(|it| it.events).map(|it| it.0).collect()
}

#[test]
fn trustees_sign_heads_only_when_asked_and_go_on_with_a_fifth_of_the_world_dead() {
    for size in [1, 5, 70] {
        let mut village = Village::on_strong_lines(size, 1, |_| {});
        let topics = ["ore", "grain"].map(|it| it.parse::<Topic>().unwrap());
        let trade = |village: &mut Village| {
            for topic in topics.iter().cycle().take(10) {
                village
                    .with(0, |peer, now| peer.publish(now, Post::new(topic, "sold"), None, false))
                    .unwrap();
                village.run(0.15);
            }
            village.run(2.5);
        };
        village.run(4.0);
        trade(&mut village);
        assert!(village.houses[0].heads.is_empty());
        village.with(0, |peer, now| peer.want_signed_heads(now, true));
        village.run(1.5);
        assert_eq!(read_topic(&village, 0, &topics[0]).len(), 5, "{size}");

        (4..size).step_by(5).for_each(|index| village.cut_power(index));
        trade(&mut village);
        let mut expected = village.houses[0].events.clone();
        expected.retain(|it| it.topic.as_ref() == Some(&topics[0]));
        assert_eq!((expected.len(), read_topic(&village, 0, &topics[0])), (10, expected), "{size}");
    }
}
