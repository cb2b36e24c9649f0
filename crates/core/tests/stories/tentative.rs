//! The tentative stream: early guesses, each of which is confirmed or withdrawn.

use std::collections::BTreeMap;
use std::time::Duration;

use murmuration_core::{MAX_PAYLOAD_BYTES, Tentative};

use crate::village::Village;

fn watch(village: &mut Village, index: usize) {
    village.with(index, |peer, _| peer.want_tentative(true));
}

/// The payload of each guess as it is settled, with its lead if it was confirmed. It checks that all are
/// settled once, and confirmed only when the real stream has them.
fn outcomes(village: &Village, index: usize) -> Vec<(String, Option<Duration>)> {
    let (house, mut open, mut outcomes) = (&village.houses[index], BTreeMap::new(), Vec::new());
    for (item, now, delivered) in &house.tentative {
        let (id, position) = match item {
            Tentative::Likely { id, payload } => {
                assert!(open.insert(id, (payload, *now)).is_none());
                continue;
            }
            Tentative::Confirmed { id, position } => (id, Some(position)),
            Tentative::Withdrawn { id } => (id, None),
        };
        let (payload, shown) = open.remove(id).expect("it was guessed");
        let event = house.events[..*delivered].iter().find(|it| it.id == *id);
        assert_eq!(event.map(|it| (&it.position, &it.payload)), position.map(|it| (it, payload)));
        outcomes
            .push((String::from_utf8_lossy(payload).into(), position.map(|_| now.since(shown))));
    }
    assert!(open.is_empty(), "{open:?}");
    outcomes
}

#[test]
fn two_friends_see_each_event_two_trips_early_and_send_nothing_more_for_it() {
    let play = |is_watched: bool| {
        let mut village = Village::of(2);
        (0..2).filter(|_| is_watched).for_each(|index| watch(&mut village, index));
        village.publish(0, vec![b'x'; MAX_PAYLOAD_BYTES]).unwrap();
        for number in 0..40 {
            village.publish(number % 2, format!("bid {number}")).unwrap();
            village.run(0.03);
        }
        village.run(2.0);
        village
    };
    let (watched, unwatched) = (play(true), play(false));
    for index in 0..2 {
        let (payloads, leads): (Vec<_>, Vec<_>) = outcomes(&watched, index).into_iter().unzip();
        assert_eq!((payloads.len(), &payloads), (41, &watched.story(index)));
        assert!(leads.iter().all(|&lead| lead >= Some(Duration::from_millis(40))), "{leads:?}");
        assert_eq!(watched.houses[index].bytes_sent, unwatched.houses[index].bytes_sent);
        assert!(unwatched.houses[index].tentative.is_empty());
    }
}

#[test]
fn a_guess_is_withdrawn_when_its_event_misses_the_round() {
    let mut village = Village::of(5);
    (0..5).for_each(|index| watch(&mut village, index));
    village.isolate(&[4]);
    village.publish(4, "late").unwrap();
    assert!(village.accepts(0, "in time"));
    village.cut.clear();
    village.run(5.0);
    assert_eq!(village.story(4), ["in time", "late"]);
    assert_eq!(outcomes(&village, 4).iter().find(|it| it.0 == "late").unwrap().1, None);
    for index in 0..4 {
        assert!(outcomes(&village, index).iter().any(|it| it.0 == "in time" && it.1.is_some()));
    }
}

#[test]
fn followers_of_a_world_with_hubs_guess_too() {
    let mut village = Village::on_strong_lines(120, 1, |it| it.world.council.seats = 80);
    village.run(8.0);
    let is_follower = |&index: &usize| {
        !village.houses[index].peer.as_ref().unwrap().status(village.now).council.seated
    };
    let followers = Vec::from_iter((0..120).filter(is_follower));
    followers.iter().for_each(|&index| watch(&mut village, index));
    for number in 0..20 {
        village.publish(number, format!("bid {number}")).unwrap();
        village.run(0.05);
    }
    village.run(2.0);
    assert_eq!(followers.len(), 40);
    let leads = followers.iter().flat_map(|&index| outcomes(&village, index));
    let mut leads = Vec::from_iter(leads.map(|(_, lead)| lead.expect("it was confirmed")));
    leads.sort_unstable();
    // A parcel that misses a peer's tree is fetched only just before its round is delivered. That may
    // befall one in a hundred, since the lead is promised at the 99th percentile.
    assert_eq!(leads.len(), 800);
    assert!(leads[8] >= Duration::from_millis(100), "{leads:?}");
}
