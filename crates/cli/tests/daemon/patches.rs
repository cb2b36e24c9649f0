//! What `game activate` gives a peer, and what it prints.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::{fs, thread};

use serde_json::json;

use crate::harness::World;
use crate::rules::MARKET;

/// Passes connections on to an address, and keeps all that their callers send.
fn relay(to: SocketAddr) -> (SocketAddr, Arc<Mutex<Vec<u8>>>) {
    let (listener, seen) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<Vec<u8>>>::default());
    let answer = (listener.local_addr().unwrap(), seen.clone());
    thread::spawn(move || {
        for mut caller in listener.incoming().flatten() {
            let (mut peer, seen) = (TcpStream::connect(to).unwrap(), seen.clone());
            let [mut from, mut back] = [&peer, &caller].map(|it| it.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut back));
            thread::spawn(move || {
                let mut bytes = [0; 1 << 16];
                while let Ok(count @ 1..) = caller.read(&mut bytes) {
                    seen.lock().unwrap().extend(&bytes[..count]);
                    _ = peer.write_all(&bytes[..count]);
                }
                peer.shutdown(Shutdown::Both)
            });
        }
    });
    answer
}

#[test]
fn the_owner_patches_through_a_guest_that_never_sees_its_key_and_cannot_write_to_its_terminal() {
    let world = World::with_market("--friends");
    let host = world.found("host").playing();
    let guest = world.join("guest", &host).playing();
    guest.play(json!(["count"]));
    let second = |migration: &str| {
        let members = format!("turns = 0; static version = 2; migrate(ctx, old) {{ {migration} }}");
        MARKET.replace("turns = 0;", &members)
    };
    world.build("loud", &second(r"throw new Error('a\x1b[2J\u009b\u202e\nb')"));
    world.build("second", &second("this.land = old.land;"));
    let (api, seen) = relay(guest.api.parse().unwrap());
    let activate = |words: &str| format!("game activate {words} --data guest --api {api}");

    world.fails(&activate("loud.wasm"), r"a\u{1b}[2J\u{9b}\u{202e} b");
    world.fails(&activate("loud.wasm --json"), r"a\u001b[2J\u009b\u202e b");
    world.fails(&activate("second.wasm"), "`--accept turns`");
    world.succeeds(&activate("second.wasm --accept turns"));
    assert_eq!(guest.state("path=turns").ok()["value"], 0);

    let key = fs::read_to_string(world.path("world.owner-key")).unwrap();
    let seen = String::from_utf8_lossy(&seen.lock().unwrap()).into_owned();
    assert!(
        seen.contains("/v1/activations") && !seen.contains(key.split_whitespace().last().unwrap())
    );
}
