//! `host` and `join`, on loopback. `scripts/friends` tries them behind routers.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::harness::{Peer, Process, World, eventually, payload};
use crate::openapi;

const HOST: &str = "host --json --round-ms 20 --listen 127.0.0.1:0 --api 127.0.0.1:0";

#[test]
fn a_friend_needs_only_what_the_host_printed_and_is_told_when_the_host_is_gone() {
    let world = World::new();
    let mut command = world.command(HOST);
    command.stdout(File::create(world.path("printed")).unwrap());
    let host = world.start_with("murmuration-host", command).live();
    let printed: Value = serde_json::from_slice(&fs::read(world.path("printed")).unwrap()).unwrap();
    assert_eq!(printed["reach"], "this_machine");
    host.publish(b"welcome").ok();

    let ticket = printed["ticket"].as_str().unwrap();
    world.fails(&format!("join {}", &ticket[..100]), "copy the whole of it");
    let id = fs::read_to_string(world.path("murmuration-host/world-id")).unwrap();
    let data = format!("murmuration-{}", &id[..8]);
    let join = |how: &str| world.command(&format!("join {how} --listen 127.0.0.1:0"));
    let mut guest = world.start_with(&data, join(ticket)).seated();
    assert_eq!(payload(&guest.events(0).next().unwrap()), b"welcome");
    assert!(guest.get("/v1/ticket").ok()["ticket"].as_str().unwrap().starts_with("murm1"));
    let fresh = world.succeeds("status --ticket --data murmuration-host");
    world.succeeds(&format!("roots --data {data} --ticket {fresh}"));
    let cut =
        world.run(&format!("roots --data {data} --ticket {}", &fresh[..100]), b"").unwrap_err();
    assert!(cut.contains("copy the whole of it") && !cut.contains(&fresh[..100]), "{cut}");
    let other = world.start_with("other", world.command(&format!("{HOST} --data other"))).live();
    let foreign = world.succeeds("status --ticket --data other");
    world.fails(&format!("roots --data {data} --ticket {foreign}"), "for another world");
    drop(other);
    let error = world.run(HOST, b"").unwrap_err();
    assert!(error.contains(r#""error":"directory_in_use""#), "{error}");

    guest.process.signal("TERM");
    assert!(guest.process.wait().success());
    let guest = world.start_with(&data, join(&format!("--data {data}"))).seated();
    let mut lines = guest.lines("after=1", &[]).map(|line| openapi::parse("Item", &line));
    drop(host);
    eventually("the stream says why", || lines.next().filter(|it| it["cause"] == "outnumbered"));
}

#[test]
fn roots_refuses_the_ticket_and_the_file_of_another_founding() {
    let [ours, theirs] = [World::new(), World::new()];
    fs::copy(ours.path("world"), theirs.path("world")).unwrap();
    let _founders = [ours.found("host"), theirs.found("host")];
    let (ticket, file) = (theirs.succeeds("status --ticket --data host"), theirs.path("world"));
    for given in [format!("--ticket {ticket}"), format!("--lasting-contacts-of {}", file.display())]
    {
        ours.fails(&format!("roots --data host {given}"), "for another world");
    }
    ours.succeeds("roots --data host --lasting-contacts-of world");
}

#[test]
fn a_ticket_may_have_a_long_letter_after_it() {
    let world = World::new();
    let _host = world.found("host");
    let ticket = world.succeeds("status --ticket --data host");
    let letter = ticket.clone() + &"Come and play with us. ".repeat(1000);
    assert_eq!(letter.parse::<murmuration::Ticket>().unwrap().to_string(), ticket.trim());
}

/// That is how `roots --ticket` sends it. With no mark, the ticket would be of no use once its issuer has gone.
#[test]
fn the_roots_of_a_ticket_keep_its_mark_as_json() {
    let world = World::new();
    let _ann = world.found("ann");
    let ticket: murmuration::Ticket = world.succeeds("status --ticket --data ann").parse().unwrap();
    let sent = serde_json::to_string(&ticket.roots()).unwrap();
    let got: murmuration::NewRoots = serde_json::from_str(&sent).unwrap();
    assert_eq!(got.mark, Some(ticket.mark.unwrap()));
}

#[test]
fn a_seat_whose_world_holds_stops_cleanly() {
    let world = World::new();
    let mut ann = world.found("ann");
    drop(world.join("bob", &ann));
    ann.process.signal("TERM");
    assert!(ann.process.wait().success());
    assert!(world.path("ann/vote-key").exists());
}

/// With its only segment moved away, a lone host would have no history at all.
#[test]
fn a_host_whose_only_segment_is_damaged_gets_advice_that_it_can_follow() {
    follow_the_advice_after_damage(false);
}

/// A trusted start begins a segment, and writes no checkpoint.
#[test]
fn so_does_a_host_that_was_moved_and_whose_first_segment_is_damaged() {
    follow_the_advice_after_damage(true);
}

fn follow_the_advice_after_damage(was_moved: bool) {
    let world = World::new();
    let trusting = || world.command(&format!("{HOST} --trust-folder"));
    let host = world.start_with("murmuration-host", world.command(HOST)).live();
    for event in ["kept", "this one rots", "lost"] {
        host.publish(event.as_bytes()).ok();
    }
    drop(host);
    if was_moved {
        world.start_with("murmuration-host", trusting()).live();
    }
    let segment = world.path("murmuration-host/log/0000000001.seg");
    let mut bytes = fs::read(&segment).unwrap();
    let rotten = bytes.windows(13).position(|it| it == b"this one rots").unwrap();
    bytes[rotten] ^= 1;
    fs::write(&segment, &bytes).unwrap();

    let error = world.run(HOST, b"").unwrap_err();
    assert!(error.contains("cut the file off at that byte"), "{error}");
    if was_moved {
        assert!(error.contains("as with the first segment"), "{error}");
        fs::remove_file(world.path("murmuration-host/log/0000000002.seg")).unwrap();
    }
    // `host` has no --join.
    assert!(error.contains("`murmuration join TICKET`"), "{error}");
    let offset = error.split("at byte ").nth(1).and_then(|it| it.split(' ').next()).unwrap();
    fs::write(&segment, &bytes[..offset.parse().unwrap()]).unwrap();
    let host = world.start_with("murmuration-host", trusting()).live();
    assert_eq!(payload(&host.events(0).next().unwrap()), b"kept");
    host.publish(b"next").ok();
}

#[test]
fn host_and_join_pass_over_no_setting() {
    let world = World::new();
    drop(world.start_with("murmuration-host", world.command(HOST)).live());
    world.fails(&format!("{HOST} --certified"), "`certified` is false, not true");
    fs::write(world.path("peer.toml"), "world = 'world'").unwrap();
    world.fails(&format!("{HOST} --config peer.toml"), "does not follow the setting `world`");
    world.fails("join --data guest --trust 1", "does not follow the setting `trust`");
    world.fails("run --world world --data new --found --relay-mbit-s 5", "add --relay");
    world.start_with("own", world.command(&format!("{HOST} --certified --data own"))).live();
}

#[test]
fn the_commands_that_a_host_prints_work_whatever_its_folder_is_called() {
    let world = World::new();
    let programs = Path::new(env!("CARGO_BIN_EXE_murmuration")).parent().unwrap();
    let names: [&[u8]; 3] = [b"Ann's \"saved\" $games", b"-x", b"caf\xe9's"];
    // Other systems take only Unicode names.
    for name in names.into_iter().take(if cfg!(target_os = "linux") { 3 } else { 2 }) {
        let mut command = world.command(&HOST.replace("--json", ""));
        command.arg(OsStr::from_bytes(&[b"--data=", name].concat()));
        command.stdout(File::create(world.path("printed")).unwrap());
        let _host = Process(command.spawn().unwrap());
        let publish = eventually("the host prints its advice", || {
            let printed = fs::read_to_string(world.path("printed")).unwrap();
            printed.lines().find(|it| it.ends_with(" hello")).map(str::to_owned)
        });
        let mut shell = Command::new("bash");
        shell.current_dir(world.path("")).args(["-c", &format!("PATH={programs:?}; {publish}")]);
        eventually("that publishes", || shell.status().unwrap().success().then_some(()));
    }
}

/// The system and the shell each send a hang-up, and the second must not cut the leave short.
#[test]
fn a_friend_whose_terminal_closes_leaves_the_world_unless_it_runs_under_nohup() {
    let world = World::new();
    let with_hang_ups = |handler, name, flags: &str| {
        let run = format!(
            "run --world world --data {name} --listen 127.0.0.1:0 --api 127.0.0.1:0 {flags}"
        );
        let mut command = world.command(&run);
        #[expect(unsafe_code, reason = "the tests themselves may run under nohup")]
        // SAFETY: `signal` may be called between a fork and an exec.
        unsafe {
            command.pre_exec(move || {
                libc::signal(libc::SIGHUP, handler);
                Ok(())
            });
        }
        world.start_with(name, command).seated()
    };
    let ann = with_hang_ups(libc::SIG_IGN, "ann", "--found");
    let mut bob = with_hang_ups(libc::SIG_DFL, "bob", &format!("--join {}", ann.contact));
    ann.process.signal("HUP");
    bob.process.signal("HUP");
    eventually("it leaves", || {
        fs::read_to_string(&bob.log).unwrap().contains("leaving").then_some(())
    });
    bob.process.signal("HUP");
    assert!(bob.process.wait().success());
    eventually("the host plays on", || (ann.publish(b"alone").status == 200).then_some(()));
}

#[test]
fn the_doctor_finds_no_fault_with_a_peer_inside_a_game() {
    let world = World::new();
    let mut options = murmuration::Options::host(world.path("game"), |_, _| {}).unwrap();
    options.listen = "127.0.0.1:0".parse().unwrap();
    let _game = murmuration::Node::start(options).unwrap();
    assert!(world.succeeds("doctor --data game").contains("inside a game"));
    world.fails("status --data game", "inside a game");
    assert!(world.succeeds("--version").contains("link protocol murmuration/"));
}

#[test]
fn the_doctor_finds_what_keeps_a_host_from_starting() {
    let world = World::new();
    let host = "host --data host --api 127.0.0.1:0 --listen 127.0.0.1:0 --no-port-mapping --search-lan false";
    let mut peer = world.start_with("host", world.command(host)).live();
    peer.process.signal("TERM");
    assert!(peer.process.wait().success());
    world.succeeds("doctor --data host");
    for name in ["identity", "world.toml", "cursors.json"] {
        let path = world.path(&format!("host/{name}"));
        let sound = fs::read(&path).unwrap_or_default();
        for is_lost in [false, true].into_iter().filter(|&it| !it || name != "cursors.json") {
            if is_lost { fs::remove_file(&path) } else { fs::write(&path, "damage") }.unwrap();
            let finds_it = world.run("doctor --data host", b"").is_err();
            assert!(world.run(host, b"").is_err());
            assert!(finds_it, "the doctor finds no problem with {name}");
            fs::write(&path, &sound).unwrap();
        }
    }
}

/// The steps of the guide to operations. Only root can take them.
#[test]
#[cfg(target_os = "linux")]
fn a_service_starts_in_a_folder_that_root_has_founded_or_tried() {
    const SERVICE: u32 = 61_234;
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let world = World::new();
    let stop = |mut peer: Peer| {
        eventually("it publishes", || (peer.publish(b"hello").status == 200).then_some(()));
        peer.process.signal("TERM");
        assert!(peer.process.wait().success());
    };
    stop(world.found("state"));
    fs::copy(env!("CARGO_BIN_EXE_murmuration"), world.path("program")).unwrap();
    assert!(
        Command::new("chown")
            .args(["-R", &SERVICE.to_string()])
            .arg(world.path(""))
            .status()
            .unwrap()
            .success()
    );
    let mut service = Command::new(world.path("program"));
    service.uid(SERVICE).gid(SERVICE).current_dir(world.path(""));
    service
        .args("run --world world --data state --listen 127.0.0.1:0 --api 127.0.0.1:0".split(' '));
    stop(world.start_with("state", service));
}

/// Only root can run it.
#[test]
#[cfg(target_os = "linux")]
fn the_service_takes_back_the_files_of_a_run_as_root() {
    use std::os::unix::fs::MetadataExt;

    const SERVICE: u32 = 61_234;
    if !rustix::process::geteuid().is_root() {
        return eprintln!("Skipped: this needs root.");
    }
    let world = World::new();
    drop(world.found("state"));
    let mut chown = Command::new("chown");
    chown.args(["-R", &SERVICE.to_string()]).arg(world.path("state"));
    assert!(chown.status().unwrap().success());
    let peer = world.start("state", "--trust-folder").live();
    eventually("it publishes", || (peer.publish(b"hello").status == 200).then_some(()));
    drop(peer);
    let is_shut = || {
        let files = ["state", "state/log"].map(|it| fs::read_dir(world.path(it)).unwrap());
        files.into_iter().flatten().any(|it| it.unwrap().metadata().unwrap().uid() != SERVICE)
    };
    assert!(is_shut());
    let unit = include_str!("../../../../deploy/murmuration.service");
    let step = unit.lines().find_map(|it| it.strip_prefix("ExecStartPre=+")).unwrap();
    let mut shell = Command::new("sh");
    shell.args(["-c", &step.replace("murmuration:", &SERVICE.to_string())]);
    assert!(shell.env("STATE_DIRECTORY", world.path("state")).status().unwrap().success());
    assert!(!is_shut(), "the service cannot open root's files");
}
