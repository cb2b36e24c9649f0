use murmuration_chain::types::*;
use murmuration_client::wire::Reply;
use murmuration_client::{Ended, Start};

use crate::town::{Player, Town};

#[test]
fn a_client_whose_events_all_stand_reads_on_through_a_recovery_as_does_one_with_an_old_link() {
    let mut town = Town::of(3);
    let old = town.config(Start::After(Position(0).into()));
    let (whole, of_ore) = (town.join(old.clone()), town.join_for_ore(old.start));
    town.chatter(3.0, 10);
    town.run(2.0);
    town.recover();
    let late = town.join(old);
    town.chatter(3.0, 10);
    town.run(5.0);
    assert_eq!(town.houses[0].events.len(), 60);
    assert!([whole, late].iter().all(|&it| town.players[it].events() == town.houses[0].events));
    assert_eq!(town.players[of_ore].events(), town.events_of_ore());
    let history = town.houses[0].peer.status(town.now).history;
    assert!(town.players.iter().all(|it| it.client.status().place.history == Some(history)));
}

#[test]
fn a_client_whose_events_were_given_up_gets_no_more_even_if_the_gateway_hides_that() {
    let mut town = Town::of(3);
    let players = [town.join_from_the_beginning(), town.join_for_ore(Start::Recent)];
    town.chatter(3.0, 10);
    town.run(2.0);
    town.houses[0].is_down = true;
    town.chatter(3.0, 10);
    town.run(1.0);
    let place = town.players[0].client.status().place;
    town.recover();
    town.chatter(6.0, 10);
    assert_eq!(players.map(|it| town.players[it].ended), [Some(Ended::GivenUp(Position(30))); 2]);

    town.houses[0].lie = Some(Box::new(|mut reply| {
        if let Reply::Standing(it) = &mut reply {
            it.recoveries.clear();
        }
        Some(reply)
    }));
    let start = Start::After(place);
    let misled = [town.join(town.config(start)), town.join_for_ore(start)];
    town.players[0].items.clear();
    town.players[0].client.restart(town.now, Start::Snapshot(Position(0)));
    town.run(10.0);
    assert!(misled.iter().all(|&it| town.players[it].items.is_empty()));
    assert_eq!(town.players[0].events(), town.houses[0].events);
}

#[test]
fn a_client_that_has_handed_out_nothing_starts_again_if_a_recovery_falls_during_its_join() {
    for start in [Start::Recent, Start::Snapshot(Position(0))] {
        let mut town = Town::of(3);
        town.chatter(1.0, 10);
        town.run(2.0);
        town.houses[0].is_down = true;
        town.chatter(6.0, 2000);
        town.time_per_kb = Some(std::time::Duration::from_millis(50));
        let mut config = town.config(start);
        config.link.gateways.splice(..0, town.link(1).gateways);
        let player = town.join(config);
        town.players[player].reads = false;
        town.run_until(|it| it.players[player].client.status().place.position > Position(10));
        assert_eq!(town.players[player].client.status().phase, Phase::CatchingUp);
        town.noise = Some(Box::new(|_| Default::default()));
        town.recover();
        (town.noise, town.time_per_kb) = (None, None);
        town.chatter(30.0, 10);
        town.players[player].reads = true;
        town.run(1.0);
        let Player { ended, client, .. } = &town.players[player];
        assert_eq!((*ended, client.status().phase), (None, Phase::Live));
        let events = town.players[player].events();
        assert!(!events.is_empty() && town.houses[0].events.ends_with(&events));
    }
}
