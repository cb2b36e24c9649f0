//! History outlasts damage, and an archive gets every stretch that any running peer has.

use std::fs;
use std::path::{Path, PathBuf};

use murmuration::*;

use crate::leaps::{add_stretch, aged_world, backfilled, events, read};
use crate::support::*;

const ARCHIVE_BYTES: u64 = 1 << 40;

/// The files in a folder that end so, in order.
fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let all = fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
    let mut files =
        Vec::from_iter(all.filter(|it| it.extension().is_some_and(|it| it == extension)));
    files.sort();
    files
}

fn flip(file: &Path, at: impl FnOnce(usize) -> usize) {
    let mut bytes = fs::read(file).unwrap();
    let at = at(bytes.len());
    bytes[at] ^= 1;
    fs::write(file, bytes).unwrap();
}

fn all_events(node: &Node, through: Position) -> Vec<Event> {
    events(node, Bookmark::default(), through)
}

#[test]
fn a_lone_host_loses_only_the_damaged_stretches_whether_a_start_or_a_read_finds_them() {
    let game = fast_world(10);
    let (mut ann, _) = aged_world(&game);
    // Readers get the last MiB from memory.
    (0..2).for_each(|_| pass_checkpoint(&ann));
    let (options, end) = (ann.options().clone(), ann.status().position);
    let (log, mut known) = (options.data_dir.join("log"), all_events(&ann, end));
    let segments = files(&log, "seg");
    for (damaged, is_running) in [(3, true), (1, false)] {
        flip(&segments[damaged], |length| length / 2);
        if !is_running {
            ann.stop().wait();
            ann = game.run(options.clone());
        }
        let left = all_events(&ann, end);
        assert!(left.len() < known.len() && left[..5000] == known[..5000]);
        known = left;
    }
    assert_eq!(files(&log, "aside"), [1, 3].map(|it| segments[it].with_extension("seg.aside")));
    ann.stop().wait();
    assert_eq!(verify_log(&options.data_dir).unwrap().gaps, 2);
    assert!(all_events(&game.run(options), end) == known);
}

#[test]
fn damage_to_the_record_of_a_hole_costs_none_of_what_was_fetched_for_it() {
    let game = fast_world(10);
    let (ann, options) = backfilled(&game);
    let bob = game.run(options.clone());
    add_stretch(&ann);
    until(|| bob.status().checkpoint == ann.status().checkpoint);
    let end = ann.status().position;
    let all = all_events(&bob, end);
    [ann, bob].iter().for_each(|it| it.stop().wait());

    let past = options.data_dir.join("log/past");
    let (fetched, segments) = (files(&past, "seg"), files(&options.data_dir.join("log"), "seg"));
    segments[..2].iter().for_each(|it| flip(it, |_| 200));
    let left = all_events(&game.run(options), end);
    assert!(left[..15_000] == all[..15_000] && files(&past, "seg") == fetched);
}

/// Bob and Cat have damage in any of their logs, though never in the same stretch, and the host is gone.
#[test]
fn an_archive_gets_every_stretch_that_any_running_peer_has_whatever_bytes_are_flipped() {
    let mut game = fast_world(10);
    let (ann, _) = aged_world(&game);
    game.retention_bytes = ARCHIVE_BYTES;
    let join =
        |ticket: &Ticket, name: &str| Options::join(ticket, game.dir.path().join(name)).unwrap();
    let bob = game.run(join(&ann.ticket(), "bob"));
    answer(bob.live()).unwrap();
    (0..4).for_each(|_| pass_checkpoint(&ann));
    let end = ann.status().checkpoint.unwrap().position;
    let all = all_events(&ann, end);
    assert!(all_events(&bob, end) == all);
    let mut folders = [ann, bob].map(|node| {
        until(|| node.status().position >= end);
        node.stop().wait();
        node.options().clone()
    });
    let mut rng = fastrand::Rng::with_seed(1);
    for trial in 0..4 {
        // One has lost some of its stretches, and the other has them all.
        folders.reverse();
        let log = folders[0].data_dir.join("log");
        let mut segments = files(&log, "seg");
        let last = segments.iter().rposition(|it| fs::metadata(it).unwrap().len() > 1 << 20);
        segments.truncate(last.unwrap_or_default());
        for layer in ["past", "past/1", "past/2"] {
            segments.extend(files(&log.join(layer), "seg"));
        }
        for segment in rng.choose_multiple(segments, 3) {
            match rng.u8(..4) {
                0 => fs::remove_file(segment).unwrap(),
                _ => flip(&segment, |length| rng.usize(..length)),
            }
        }
        let mut nodes = folders.clone().map(|mut it| {
            it.join.clear();
            game.run(it)
        });
        nodes.sort_by_key(|it| it.options().data_dir.clone());
        let [ann, bob] = &nodes;
        bob.set_roots(NewRoots {
            join: Some(vec![ann.status().contact.into()]),
            ..Default::default()
        });
        answer(bob.live()).unwrap();
        let cat = game.run(join(&ann.ticket(), &format!("cat {trial}")));
        for node in [ann, bob, &cat] {
            // No reader has asked yet.
            until(|| {
                node.status().position >= end && node.stats().log.retained_after == Position(0)
            });
            assert!(all_events(node, end) == all, "trial {trial}");
        }
        [ann, bob, &cat].iter().for_each(|it| it.stop().wait());
    }
}

#[test]
fn an_archive_that_returns_replays_what_it_has_missed() {
    let mut game = fast_world(10);
    let (ann, _) = aged_world(&game);
    game.retention_bytes = ARCHIVE_BYTES;
    let options = Options::join(&ann.ticket(), game.dir.path().join("bob")).unwrap();
    let bob = game.run(options.clone());
    answer(bob.live()).unwrap();
    let place = bob.place();
    bob.stop().wait();
    (0..3).for_each(|_| add_stretch(&ann));
    run_to(&ann, ann.status().round.0 + 100);
    ann.put_snapshot(ann.place(), "a later state").wait().unwrap();
    let end = ann.status().position;
    until(|| ann.status().sealed_snapshot.is_some_and(|it| it.position == end));
    run_to(&ann, ann.status().round.0 + 100);

    fs::write(options.data_dir.join(HAS_GAME), "a module").unwrap();
    let bob = game.run(options);
    let mut stream = bob.subscribe(place);
    stream.prefer_snapshots();
    for (delivery, _) in read(&ann, place, end) {
        assert!(next_item(&mut stream).unwrap() == delivery);
    }
}

#[test]
fn a_check_finds_damage_in_fetched_history() {
    let game = fast_world(10);
    let (_, options) = backfilled(&game);
    verify_log(&options.data_dir).unwrap();
    flip(&files(&options.data_dir.join("log/past"), "seg")[1], |length| length / 2);
    assert_eq!(verify_log(&options.data_dir).unwrap_err().code(), ErrorCode::LogDamaged);
}

#[test]
fn any_program_that_opens_an_archives_directory_keeps_its_history() {
    let mut game = fast_world(10);
    let (ann, _) = aged_world(&game);
    ann.stop().wait();
    fs::create_dir(ann.options().data_dir.join(ARCHIVE)).unwrap();
    game.retention_bytes = 1 << 20;
    assert_eq!(game.run(ann.options().clone()).stats().log.retained_after, Position(0));
}

/// One peer has leapt and has no room for what it has fetched. The other has started at its ticket.
#[test]
fn a_reader_that_resumes_gets_skipped_history_that_its_peer_does_not_keep() {
    let mut game = fast_world(10);
    let (ann, first_ticket) = aged_world(&game);
    let end = ann.status().position;
    let all = read(&ann, Bookmark::default(), end);
    for (name, ticket, bytes) in [("bob", first_ticket, 2 << 20), ("cat", ann.ticket(), 1 << 30)] {
        game.retention_bytes = bytes;
        let node = game.run(Options::join(&ticket, game.dir.path().join(name)).unwrap());
        answer(node.live()).unwrap();
        if name == "bob" {
            read(&node, all[all.len() / 2].1, end);
            assert!(node.stats().log.retained_after > all[99].1.position);
        }
        assert!(read(&node, all[99].1, end) == all[100..], "{name}");
    }
}

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match file.file_type().unwrap().is_dir() {
            true => copy(&file.path(), &to.join(file.file_name())),
            false => drop(fs::copy(file.path(), to.join(file.file_name()))),
        }
    }
}

#[test]
fn a_backup_of_a_running_host_has_a_state_in_either_order_of_copying() {
    let mut game = fast_world(10);
    game.retention_bytes = 3 << 20;
    let (ann, _) = aged_world(&game);
    let play = || {
        for _ in 0..20 {
            publish(&ann, &["a move"]);
            let place = ann.place();
            ann.put_snapshot(place, place.position.to_string()).wait().unwrap();
            until(|| ann.status().sealed_snapshot.is_some_and(|it| it.position == place.position));
        }
    };
    let (own, [early, late]) =
        (&ann.options().data_dir, ["early", "late"].map(|it| game.dir.path().join(it)));
    for backup in [&early, &late] {
        play();
        pass_checkpoint(&ann);
        play();
        copy(own, backup);
    }
    ann.stop().wait();
    let between = game.dir.path().join("between");
    for (from, to) in [(&early, &between), (&late, &early), (&between, &late)] {
        fs::create_dir_all(to).unwrap();
        fs::rename(from.join("snapshots"), to.join("snapshots")).unwrap();
    }
    for data_dir in [early, late] {
        let mut options = ann.options().clone();
        (options.data_dir, options.trust_folder) = (data_dir, true);
        let host = game.run(options);
        let snapshot = answer(host.snapshot(Position(0))).unwrap().expect("it has no state");
        assert_eq!(snapshot.bytes, snapshot.position.to_string());
        let items = read(&host, snapshot.bookmark(), host.place().position);
        assert!(items.iter().all(|it| matches!(it.0, Delivery::Event(_))));
    }
}

#[test]
fn a_host_that_quits_first_lets_a_friend_fetch_the_only_state() {
    let game = Game::new(20);
    let mut options = Options::new(game.world.clone(), game.dir.path().join("ann"));
    (options.found, options.upload_limit) = (true, Some(500_000));
    let ann = game.run(options);
    publish(&ann, &["a move"]);
    let mut state = vec![0; 3_000_000];
    fastrand::Rng::with_seed(0).fill(&mut state);
    ann.put_snapshot(ann.place(), state.clone()).wait().unwrap();
    until(|| ann.status().sealed_snapshot.is_some());
    let bob = game.enter("bob", Some(&ann));
    let fetch = bob.snapshot(Position(0));
    until(|| bob.snapshot_progress().is_some_and(|it| it.0 > 0) || !bob.snapshots().is_empty());
    answer(ann.leave()).unwrap();
    assert!(answer(fetch).unwrap().is_some_and(|it| it.bytes == state));
}

#[test]
fn an_exporters_log_keeps_all_that_follows_its_own_snapshot_although_the_world_has_a_later_one() {
    let mut game = fast_world(10);
    let (ann, _) = aged_world(&game);
    game.retention_bytes = 1 << 20;
    let [bob, cat] = ["bob", "cat"].map(|name| {
        let node = game.run(Options::join(&ann.ticket(), game.dir.path().join(name)).unwrap());
        fs::write(node.options().data_dir.join(HAS_GAME), "").unwrap();
        until(|| answer(node.snapshot(Position(0))).unwrap().is_some());
        answer(node.live()).unwrap();
        node
    });
    fs::write(bob.options().data_dir.join(HAS_CURSOR), "").unwrap();
    let own = bob.snapshots()[0].position;
    for _ in 0..5 {
        pass_checkpoint(&ann);
        ann.put_snapshot(ann.place(), "a later state").wait().unwrap();
        run_to(&ann, ann.status().round.0 + 70);
    }
    until(|| cat.stats().log.retained_after > own && bob.place() == ann.place());
    let start = bob.status().position;
    publish(&ann, &["one more commit"]);
    until(|| bob.status().position > start);
    assert!(bob.stats().log.retained_after <= own);
}

#[test]
fn a_host_that_quits_with_the_only_state_says_so_although_nobody_is_fetching() {
    let game = Game::new(20);
    let ann = game.enter("ann", None);
    publish(&ann, &["a move"]);
    ann.put_snapshot(ann.place(), "the state").wait().unwrap();
    until(|| ann.status().sealed_snapshot.is_some());
    let _server = game.enter("bob", Some(&ann));
    assert!(matches!(answer(ann.leave()), Err(Stopped::OnlyHolder)), "it has left with no word");
}

#[test]
fn a_leaver_has_nothing_to_say_if_another_has_the_state_or_nobody_stays() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    let server = game.enter("server", Some(&ann));
    for node in [&ann, &bob] {
        node.put_snapshot(Position(1), "the state").wait().unwrap();
    }
    until(|| [&ann, &bob].iter().all(|it| it.status().sealed_snapshot.is_some()));
    for node in [ann, server, bob] {
        answer(node.leave()).unwrap();
    }
}

#[test]
fn a_repaired_peer_takes_snapshots_again_if_its_worlds_first_module_was_given_up() {
    let game = Game::new(20);
    let [ann, bob] = game.overrule_bob();
    bob.note_module_game();
    bob.stop().wait();
    repair(&bob.options().data_dir).unwrap().unwrap();
    let bob = game.enter("bob", Some(&ann));
    until(|| bob.place().position == Position(1));
    answer(bob.put_snapshot(bob.place(), "the state")).unwrap();
}
