//! Clients whose links are from before the owner named other voters.

use murmuration_chain::recovery::OwnerCommand;
use murmuration_chain::topics::Topics;
use murmuration_chain::types::*;
use murmuration_client::{Bookmark, Config, Link, Start};
use murmuration_core::{Naming, Record};

use crate::town::{Town, identity, ore, owner};

/// Four members, of which the first so many are the named voters, and a link to the last one's gateway.
fn hosted(voters: usize) -> (Town, Link) {
    let mut town = Town::of(0);
    town.world.voters = Vec::from_iter((0..voters).map(|it| identity(it).id()));
    town.world.voters.sort();
    (0..4).for_each(|_| town.add_member());
    town.run(15.0);
    let link = town.link(3);
    (town, link)
}

fn name(town: &mut Town, voters: &[usize]) {
    let (peer, ids) = (&mut town.houses[3].peer, voters.iter().map(|&it| identity(it).id()));
    let naming = Naming::sign(&town.world, &owner(), &peer.voters(), &Vec::from_iter(ids));
    peer.enact(town.now, &OwnerCommand::Name(naming)).unwrap();
}

/// The last member publishes whenever it can.
fn chatter(town: &mut Town, seconds: usize) {
    for _ in 0..seconds * 4 {
        let post = Post { topic: ore(), payload: town.now.0.to_string().into() };
        _ = town.houses[3].peer.publish(town.now, post, None, false);
        town.run(0.25);
    }
}

/// One client reads all events from the beginning, one all from now on, and one a topic.
fn join_three(town: &mut Town, link: &Link) {
    let beginning = Start::After(Bookmark::default());
    for (start, topic) in [(beginning, None), (Start::Recent, None), (Start::Recent, ore())] {
        let topics = topic.and_then(|it| Topics::new([it]).ok());
        town.join(Config { link: link.clone(), topics, ..town.config(start) });
    }
}

fn assert_all_follow(town: &mut Town, case: &str) {
    chatter(town, 10);
    town.run(3.0);
    for (index, player) in town.players.iter().enumerate() {
        let (events, status) = (player.events(), player.client.status());
        assert!(!events.is_empty(), "{case}: client {index} has read nothing: {status:?}");
        assert!(town.houses[3].events.ends_with(&events), "{case}: client {index}: {status:?}");
        assert!(index % 3 > 0 || events == town.houses[3].events, "{case}: client {index}");
    }
}

#[test]
fn clients_follow_a_change_of_the_voters_whether_they_came_before_it_or_after_the_old_ones_went() {
    for (old, new) in [(1, &[1][..]), (1, &[1, 2, 3]), (2, &[2]), (3, &[3]), (0, &[2])] {
        let (mut town, link) = hosted(old);
        join_three(&mut town, &link);
        chatter(&mut town, 3);
        name(&mut town, new);
        chatter(&mut town, 35);
        let ledger = town.houses[3].peer.ledger().unwrap();
        assert_eq!(Vec::from_iter((0..4).filter(|&it| ledger.has_seat(identity(it).id()))), new);
        (0..3).for_each(|it| town.houses[it].is_down = !new.contains(&it));
        join_three(&mut town, &link);
        assert_all_follow(&mut town, &format!("from {old} voters to {new:?}"));
    }
}

/// Moves the vote from the first house to the second, and has the gateway drop all history of that time.
/// The first may restart just as the next council is fixed, and then signs no handover.
fn assert_old_link_works(restarts: bool) {
    let (mut town, link) = hosted(1);
    name(&mut town, &[1]);
    if restarts {
        town.run_until(|it| it.houses[0].peer.ledger().unwrap().has_seat(identity(1).id()));
        town.restart(0);
    }
    chatter(&mut town, 35);
    town.houses[0].is_down = true;
    while town.houses[3].oldest == Round(0) {
        town.chatter(5.0, 16_000);
        let rounds = town.houses[3].log.iter().filter_map(|it| match it {
            Record::Checkpoint(it) => Some(it.round()),
            _ => None,
        });
        let oldest = rounds.max().unwrap();
        town.houses.iter_mut().for_each(|it| it.oldest = oldest);
    }
    let checkpoint = town.houses[3].peer.newcomers_checkpoint(town.houses[3].oldest);
    let [fresh, old] = [Link { checkpoint, ..town.link(3) }, link]
        .map(|link| town.join(Config { link, ..town.config(Start::Recent) }));
    chatter(&mut town, 30);
    town.run(3.0);
    let [fresh, old] = [fresh, old].map(|it| town.players[it].events());
    assert!(
        !fresh.is_empty() && [&fresh, &old].iter().all(|it| town.houses[3].events.ends_with(it))
    );
    assert!(!old.is_empty(), "the old link leads nowhere");
}

#[test]
fn an_old_link_leads_to_the_new_voters_once_the_history_between_is_gone() {
    assert_old_link_works(false);
}

#[test]
#[should_panic(expected = "the old link leads nowhere")]
fn known_issue_an_old_link_is_useless_if_the_host_restarted_as_it_handed_the_vote_over() {
    assert_old_link_works(true);
}
