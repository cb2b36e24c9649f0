//! Clients that come with a link or a place to a world that has gone back.

use murmuration_chain::topics::{Sections, Topics};
use murmuration_chain::types::*;
use murmuration_client::wire::Reply;
use murmuration_client::{Bookmark, Config, Ended, Link, Start};

use crate::town::{Town, identity, ore};

/// A host whose folder was moved, with events in topics, and then one in none.
fn moved_host() -> Town {
    let mut town = Town::of(1);
    town.restore(town.houses[0].log.clone());
    town.chatter(2.1, 10);
    town.run(1.0);
    town.houses[0].peer.publish(town.now, "no topic".into(), None, false).unwrap();
    town.run(2.0);
    town
}

fn assert_resumes(town: &mut Town, place: Bookmark) {
    town.chatter(1.0, 10);
    let player = town.join_for_ore(Start::After(place));
    town.run(8.0);
    assert_eq!(town.players[player].ended, None, "its own place is refused");
    let later = town.events_of_ore().into_iter().filter(|it| it.position > place.position);
    assert_eq!(town.players[player].events(), Vec::from_iter(later));
}

#[test]
fn the_first_place_of_a_client_of_topics_is_served_only_by_its_own_run() {
    let mut town = moved_host();
    let player = town.join_for_ore(Start::Recent);
    town.run(5.0);
    let place = town.players[player].items[0].1.place;
    assert_resumes(&mut town, place);
    town.restore(Town::of(1).houses.remove(0).log);
    town.chatter(4.0, 20);
    let player = town.join_for_ore(Start::After(place));
    town.run(8.0);
    assert_eq!(town.players[player].ended, Some(Ended::GivenUp(Position(0))));
}

#[test]
#[should_panic(expected = "its own place is refused")]
fn known_issue_the_place_of_a_topics_snapshot_is_refused_once_a_folder_was_trusted() {
    let mut town = moved_host();
    let sections = Sections { topics: [(ore().unwrap(), "ore".into())].into(), rest: "".into() };
    let snapshot = Snapshot { position: Position(20), bytes: sections.join() };
    town.houses[0].peer.offer_snapshots(vec![Manifest::of(&snapshot).unwrap()]);
    town.houses[0].snapshot = Some(snapshot);
    town.run(10.0);
    let player = town.join_for_ore(Start::Snapshot(Position(0)));
    town.run(5.0);
    let place = town.players[player].snapshot.as_ref().unwrap().0;
    assert_resumes(&mut town, place);
}

/// Clients come to a host that was restored to long before the trustees of their link.
fn host_behind_a_link() -> Town {
    let mut town = Town::of(1);
    let backup = town.houses[0].log.clone();
    town.run(120.0);
    (0..2).for_each(|_| town.add_member());
    town.run(30.0);
    let link = town.link(0);
    town.houses[1..].iter_mut().for_each(|it| it.is_down = true);
    town.restore(backup);
    for topics in [None, Topics::new(ore()).ok()] {
        town.join(Config { link: link.clone(), topics, ..town.config(Start::Recent) });
    }
    town
}

#[test]
fn a_link_of_a_lost_run_is_called_unknown_long_before_the_world_reaches_its_round() {
    let mut town = host_behind_a_link();
    town.run(20.0);
    assert_eq!([0, 1].map(|it| town.players[it].ended), [Some(Ended::UnknownHistory); 2]);
}

#[test]
fn a_client_waits_for_a_gateway_that_stands_or_catches_up_behind_its_link() {
    for rounds_per_beat in [0, 12] {
        let (mut town, mut head) = (host_behind_a_link(), Round(100));
        town.houses[0].lie = Some(Box::new(move |reply| {
            let Reply::Head(_) = reply else { return Some(reply) };
            head = head + rounds_per_beat;
            Some(Reply::Head(head))
        }));
        town.run(16.0);
        assert!(town.players.iter().all(|it| it.ended.is_none() && it.items.is_empty()));
    }
}

/// A recovered world gains members, and its link then leads to a copy from before those.
fn join_a_fork_of_a_recovered_world(names_history: bool) {
    let (mut town, mut fork) = (Town::of(3), Town::of(3));
    town.recover();
    fork.recover();
    (0..4).for_each(|_| town.add_member());
    town.run(30.0);
    fork.run(32.0);
    fork.chatter(1.0, 20);
    let history = names_history.then(|| town.houses[0].peer.status(town.now).history);
    let link = Link { history, ..town.link(0) };
    assert_ne!(link.mark, fork.link(0).mark);
    town.houses[0] = fork.houses.remove(0);
    town.houses[0].id = identity(99).id();
    town.houses[0].is_cut_off = true;
    let player = town.join(Config { link, ..town.config(Start::After(Bookmark::default())) });
    town.run(20.0);
    assert!(town.players[player].events().is_empty(), "the client follows a fork");
    assert_eq!(town.players[player].ended, Some(Ended::UnknownHistory));
}

#[test]
fn a_link_that_names_its_history_leads_into_no_fork_of_a_recovered_world() {
    join_a_fork_of_a_recovered_world(true);
}

#[test]
fn a_link_of_an_earlier_release_leads_into_no_fork_of_a_recovered_world() {
    join_a_fork_of_a_recovered_world(false);
}
