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
