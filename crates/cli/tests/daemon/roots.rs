//! Lasting contacts, host names, and giving a root to a peer that waits for one.

use crate::harness::{Peer, World, eventually};

/// A peer's contact with a host name in place of its address.
fn by_name(peer: &Peer) -> String {
    peer.contact.replace("127.0.0.1", "localhost")
}

#[test]
fn a_newcomer_needs_only_a_world_file_that_lists_a_lasting_contact_by_name() {
    let world = World::new();
    let a = world.found("a");
    let key = world.succeeds("id --data a");
    let listed = world.succeeds(&format!("world contacts --world world --add {}", by_name(&a)));
    assert!(listed.contains(&by_name(&a)), "{listed}");
    let b = world.start("b", "").live();
    b.publish(b"found it").ok();

    world.succeeds(&format!("world contacts --world world --remove {key}"));
    world.fails("run --world world --data c --listen 127.0.0.1:0 --api 127.0.0.1:0", "way in");
    world.start("c", &format!("--join {}", by_name(&a))).live();
    world.fails("world new --friends --out other --lasting-contact nobody", "KEY@HOST:PORT");
    world.succeeds(&format!("world new --friends --out other --lasting-contact {}", by_name(&a)));
    assert!(world.succeeds("world contacts --world other").contains(&by_name(&a)));
}

#[test]
fn a_peer_that_waits_for_a_root_says_so_and_takes_one_while_it_runs() {
    let world = World::new();
    let a = world.found("a");
    let gone = format!("{}@127.0.0.1:9", world.succeeds("id --data gone").trim());
    std::fs::copy(world.path("world"), world.path("newer")).unwrap();
    world.succeeds(&format!("world contacts --world newer --add {}", by_name(&a)));
    let roots = [
        ("b", by_name(&a)),
        ("c", format!("--trust {}", world.succeeds("status --data a --checkpoint"))),
        ("d", "--lasting-contacts-of newer".to_owned()),
    ];
    let flags = format!("--follow-only --join {} {gone}", a.contact);
    let peers = roots.each_ref().map(|(name, _)| world.start(name, &flags));
    for (peer, (name, root)) in peers.into_iter().zip(roots) {
        let reason = || peer.status()["reason"].as_str().unwrap().to_owned();
        eventually("it says why it waits", || reason().contains("too few").then_some(()));
        peer.call("POST /v1/roots", &[], br#"{"trust": "me"}"#).is_error(400, "bad_request", "");
        world.succeeds(&format!("roots --data {name} {root}"));
        peer.live();
    }
}

#[test]
fn a_file_from_before_the_founding_does_not_join_on_one_contacts_word() {
    let world = World::new();
    let early = std::fs::read(world.path("world")).unwrap();
    let a = world.found("a");
    let marked = std::fs::read(world.path("world")).unwrap();
    std::fs::write(world.path("world"), early).unwrap();
    let join = format!("--join {0} --join {0}", a.contact);
    let run = format!("run --world world --data b --listen 127.0.0.1:0 --api 127.0.0.1:0 {join}");
    for _ in 0..2 {
        world.fails(&run, "copy the file again from the first peer");
    }
    assert_eq!(a.status()["members"], 1);
    std::fs::write(world.path("world"), marked).unwrap();
    world.start("b", &join).live();
}

/// Release 01a52e50 saved such a file of a world that was founded from memory.
#[test]
#[should_panic(expected = "it has believed a lone contact")]
fn known_issue_a_file_that_names_its_founder_and_no_founding_joins_on_anyones_word() {
    let world = World::new();
    let a = world.found("a");
    let b = world.join("b", &a);
    drop(a);
    let marked = std::fs::read_to_string(world.path("world")).unwrap();
    std::fs::write(world.path("world"), marked.rsplit_once("founding = ").unwrap().0).unwrap();
    let c = world.start("c", &format!("--join {}", b.contact));
    let waits = crate::harness::eventually("it has judged its contact", || {
        let status = c.status();
        let waits = status["cause"] == "lone_contact";
        (waits || status["members"] != 0).then_some(waits)
    });
    assert!(waits, "it has believed a lone contact");
}
