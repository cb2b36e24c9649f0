use crate::check::judge;
use crate::report::Figures;
use crate::scenario::{Scenario, Scope};
use crate::sim::tests::simulate;

/// Twelve peers: two relays, and ten behind the routers that `nat` describes.
fn world(nat: &str, more: &str) -> Scenario {
    let text = format!(
        "peers = 12\nseconds = 16\nload.rate = 50\nchurn.per_minute = 0\n\
        network.nat = {{ relays = 2, {nat} }}\n{more}"
    );
    Scenario::parse(&text).unwrap()
}

const KEEPING: &str = "port_keeping = 1, random_port = 0, mapping_s = 30, relay_mbit_s = 25";
const RANDOM: &str = "port_keeping = 0, random_port = 1, mapping_s = 30, relay_mbit_s = 25";
const WAVE: &str = "[[fault]]\nname = 'wave'\nat_s = 0\ndo.join = 4";

fn figures(scenario: &Scenario, from_s: f64) -> Figures {
    judge(&simulate(scenario, 1).0, &Scope { from_s: Some(from_s), ..Scope::default() }).figures
}

fn works(figures: &Figures) -> bool {
    figures.owed_pairs > 0
        && figures.violations + figures.misses == 0
        && figures.accepted_share == 1.0
}

/// A newcomer dials before it is dialled, so its links begin on a relay and have to be punched.
#[test]
fn links_between_routers_that_keep_ports_leave_the_relay() {
    let (history, _) = simulate(&world(KEEPING, WAVE), 1);
    let between =
        |from_s, to_s| judge(&history, &Scope { from_s, to_s, ..Scope::default() }).figures;
    assert!(between(None, Some(2.0)).relays.mbit_s > 0.0);
    let figures = between(Some(10.0), None);
    assert!(works(&figures) && figures.relays.share_of_bytes == 0.0, "{figures:?}");
}

/// A relay sends again what a client has sent, so its share of all bytes is below a half.
#[test]
fn links_between_routers_with_random_ports_stay_on_the_relay() {
    let figures = figures(&world(RANDOM, ""), 0.0);
    assert!(works(&figures) && (0.25..0.5).contains(&figures.relays.share_of_bytes), "{figures:?}");
}

#[test]
fn a_relay_keeps_to_its_budget() {
    // With any less, a quarter of it would not hold one handshake.
    let relays = figures(&world(&RANDOM.replace("25", "0.4"), ""), 0.0).relays;
    // The load's 16 s can touch 65 of the budget's periods.
    assert!(
        (0.2..=0.4 * 65.0 / 64.0).contains(&relays.busiest_mbit_s) && relays.refused_share > 0.2,
        "{relays:?}"
    );
}

#[test]
fn links_move_to_the_other_relay_when_one_dies() {
    let crash = "[[fault]]\nname = 'x'\nat_s = 1\non.first_contacts = 1\ndo.stop.how = 'crash'";
    let figures = figures(&world(RANDOM, crash), 10.0);
    assert!(works(&figures) && figures.relays.mbit_s > 0.0, "{figures:?}");
    assert_eq!(figures.relays.mbit_s, figures.relays.busiest_mbit_s);
}

#[test]
fn a_pause_that_outlasts_the_mappings_costs_new_dials_and_nothing_more() {
    let dials = |mapping_s| {
        let pause = "[[fault]]\nname = 'x'\nat_s = 1\nfor_s = 2\ndo = 'pause'";
        let (history, totals) = simulate(&world(&RANDOM.replace("30", mapping_s), pause), 1);
        assert!(works(&judge(&history, &Scope { from_s: Some(13.0), ..Scope::default() }).figures));
        totals.0["dials"]
    };
    assert!(dials("1.5") > dials("30") + 20);
}

#[test]
fn newcomers_behind_routers_join_through_their_one_live_contact() {
    let mut scenario = world(RANDOM, WAVE);
    (scenario.churn.stale_contacts, scenario.seconds) = (2, 30.0);
    let (history, _) = simulate(&scenario, 1);
    let (group, from_s) = (Some("newcomers".into()), Some(20.0));
    let figures = judge(&history, &Scope { group, from_s, ..Scope::default() }).figures;
    assert!(works(&figures), "{figures:?}");
}

#[test]
fn routers_and_relays_give_one_run_on_any_number_of_threads() {
    let nat = "port_keeping = 0.5, random_port = 0.3, mapping_s = 2, relay_mbit_s = 2";
    let mut scenario = Scenario { peers: 40, seconds: 4.0, calm_s: 1.0, ..world(nat, "") };
    (scenario.churn.per_minute, scenario.churn.stale_contacts) = (2.0, 3);
    assert!(simulate(&scenario, 1) == simulate(&scenario, 3));
}
