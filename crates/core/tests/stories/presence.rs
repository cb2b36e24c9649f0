//! Joins and leaves, at their places in the order.

use std::collections::BTreeSet;

use murmuration_core::{PeerId, Position, Record};

use crate::village::{Village, identity};

/// What a peer's log says, as `+N`, `-N` or an event's payload. It checks that positions have no holes,
/// that joins and leaves alternate, that only those present publish, and that they are the peer's players.
fn story(village: &mut Village, index: usize) -> Vec<String> {
    let name = |id| (0..village.houses.len()).find(|&it| identity(it).id() == id).unwrap();
    let (mut story, mut present) = (Vec::new(), BTreeSet::<PeerId>::new());
    for record in &village.houses[index].disk {
        let mut bytes = Vec::new();
        record.encode(&mut bytes);
        let Ok(Record::Block(block)) = Record::decode(&bytes) else { continue };
        assert_eq!(block.after(), Position(story.len() as u64));
        for &(id, joined) in block.presence() {
            assert!(if joined { present.insert(id) } else { present.remove(&id) });
            story.push(format!("{}{}", if joined { '+' } else { '-' }, name(id)));
        }
        for event in block.events() {
            story.push(String::from_utf8_lossy(&event.payload).into());
            assert_eq!(event.position, Position(story.len() as u64));
            assert!(present.contains(&event.id.broadcaster));
        }
    }
    let (position, players) = village.with(index, |peer, _| peer.players()).unwrap();
    assert_eq!(
        (position.0, BTreeSet::from_iter(players.iter().map(|it| it.id))),
        (story.len() as u64, present)
    );
    story
}

fn village_with_presence(size: usize) -> Village {
    Village::with_settings(size, |village| village.world.presence = true)
}

#[test]
fn joins_leaves_and_evictions_have_one_place_in_the_order() {
    let mut village = village_with_presence(1);
    for _ in 1..5 {
        village.add(0);
        village.settle();
    }
    assert!(village.accepts(4, "hello"));
    village.with(4, |peer, now| peer.leave(now));
    village.run(10.0);
    // A restart that is over before anyone is evicted leaves no trace.
    village.cut_power(1);
    village.start(1, 0);
    village.settle();
    village.cut_power(3);
    village.run(25.0);
    village.start(3, 0);
    village.settle();
    assert!(village.accepts(3, "back"));
    village.run(2.0);
    for index in 0..4 {
        let expected = ["+0", "+1", "+2", "+3", "+4", "hello", "-4", "-3", "+3", "back"];
        assert_eq!(story(&mut village, index), expected);
    }
}

#[test]
fn a_member_that_returns_at_any_stage_of_its_eviction_publishes_only_while_present() {
    let mut lengths = BTreeSet::new();
    for away in 8..22 {
        let mut village = village_with_presence(5);
        village.isolate(&[4]);
        for tenth in 0..400 {
            if tenth == away * 10 {
                village.cut.clear();
            }
            village.houses.iter_mut().for_each(|house| house.expired = Some(Vec::new()));
            let _ = village.publish(if tenth % 2 == 0 { 4 } else { 0 }, "");
            village.run(0.1);
        }
        village.run(3.0);
        let mut story_of_4 = story(&mut village, 4);
        assert_eq!(story(&mut village, 0), story_of_4);
        story_of_4.retain(|item| item.ends_with('4'));
        lengths.insert(story_of_4.len());
    }
    // Some came back in time, and some had to join again.
    assert_eq!(Vec::from_iter(lengths), [1, 3]);
}
