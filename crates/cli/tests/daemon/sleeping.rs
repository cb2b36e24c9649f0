//! Machines that sleep, as processes that are paused.

use crate::harness::{World, payload};
use crate::owner::accepted;

#[test]
fn two_of_three_suspend_and_sleep_in_turn_and_the_third_plays_on() {
    let world = World::new();
    let a = world.found("a");
    let [b, c] = world.join_all(["b", "c"], &a);
    let stream = a.events(0);
    for sleeper in [&a, &b] {
        assert_eq!(sleeper.call("POST /v1/suspend", &[], b"").status, 204);
        sleeper.publish(b"too late").is_error(503, "holding", "try again");
        assert_eq!(sleeper.status()["cause"], "resting");
        sleeper.process.signal("STOP");
    }
    accepted(&c, b"alone");

    a.process.signal("CONT");
    assert_eq!(a.call("POST /v1/resume", &[], b"").status, 204);
    accepted(&a, b"awake");
    assert_eq!(Vec::from_iter(stream.take(2).map(|it| payload(&it))), [b"alone", b"awake"]);
}

#[test]
fn a_peer_with_no_quorum_in_reach_says_that_it_could_not_hand_over() {
    let world = World::new();
    let a = world.found("a");
    let b = world.join("b", &a);
    b.process.signal("STOP");
    a.call("POST /v1/suspend", &[], b"").is_error(409, "holding", "may need it back");
    b.process.signal("CONT");
    a.call("POST /v1/resume", &[], b"");
    accepted(&a, b"together");
}
