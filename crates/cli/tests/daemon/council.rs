//! The council, as an owner sets it up and an operator sees it.

use std::fs;

use crate::harness::{World, eventually};

#[test]
fn the_councils_settings_reach_the_world_file_unless_it_could_not_work() {
    let world = World::with("--liars-percent 0 --seats 64 --rollbacks 2 --epoch-rounds 128");
    let file = fs::read_to_string(world.path("world")).unwrap();
    for line in ["liars_percent = 0", "seats = 64", "rollbacks = 2", "epoch_rounds = 128"] {
        assert!(file.contains(line), "{file}");
    }
    world.fails("world new --friends --out other --seats 64", "it takes");
    world.fails("world new --friends --out other --liars-percent 26", "0..=25");
    world.fails("world new --friends --out other --liars-percent 25 --rollbacks 200", "bear fewer");
    world.fails("world new --friends --out other --epoch-rounds 5", "at least");
    assert!(!world.path("other").exists());
    fs::write(world.path("edited"), file.replace("seats = 64", "seats = 2")).unwrap();
    let (Ok(advice) | Err(advice)) = world.run("doctor --data a --world edited", b"");
    assert!(advice.contains("lose its quorum too easily"), "{advice}");
}

#[test]
fn a_follower_joins_from_the_checkpoint_that_it_trusts_and_from_no_other() {
    let (world, elsewhere) = (World::new(), World::new());
    let (a, _stranger) = (world.found("a"), elsewhere.found("a"));
    let [true_one, false_one] =
        [&world, &elsewhere].map(|world| world.succeeds("status --data a --checkpoint"));
    let misled = world.start("b", &format!("--join {} --trust {false_one}", a.contact));
    let flags = format!("--join {} --trust {true_one} --follow-only", a.contact);
    let follower = world.start("c", &flags).live();
    follower.publish(b"from a follower").ok();
    let reason = || misled.status()["reason"].as_str().unwrap().to_owned();
    eventually("it says why it waits", || reason().contains("given to trust").then_some(()));
    assert!(misled.status()["checkpoint"].is_null());

    let council = "seats 1, quorum 1, liars borne 0; this peer";
    assert!(world.succeeds("status --data a").contains(&format!("{council} sits")));
    assert!(world.succeeds("status --data c").contains(&format!("{council} follows")));
    world.fails("run --world world --data d --trust everyone", "checkpoint");
    let founder = "--found --follow-only --listen 127.0.0.1:0 --api 127.0.0.1:0";
    world.fails(&format!("run --world world --data d {founder}"), "only follows");
}

#[test]
fn evictions_do_not_lower_the_liars_that_a_council_bears() {
    let world = World::with("--round-ms 50 --liars-percent 19");
    let a = world.found("a");
    let [b, c, _d, _e, _f, _g] = world.join_all(["b", "c", "d", "e", "f", "g"], &a);
    eventually("all sit", || (a.status()["council"]["seats"] == 7).then_some(()));
    drop((b, c));
    eventually("two are evicted", || (a.status()["council"]["seats"] == 5).then_some(()));
    let metrics = String::from_utf8(a.get("/metrics").body).unwrap();
    assert!(metrics.contains("\nmurmuration_council_liars 1\n"), "{metrics}");
    assert!(world.succeeds("status --data a").contains("seats 5, quorum 4, liars borne 1"));
}

#[test]
fn a_new_world_must_say_who_may_vote() {
    let world = World::new();
    for flag in ["--friends", "--certified", "--voters"] {
        world.fails("world new --out other", flag);
    }
    assert!(!world.path("other").exists() && !world.path("other.owner-key").exists());
    world.succeeds(&format!("world new --out other --voters {}", world.succeeds("id --data a")));
}
