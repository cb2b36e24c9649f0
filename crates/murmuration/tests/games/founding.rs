//! A world is founded once, whichever files are old, read-only or gone.

use std::fs;
use std::time::Duration;

use murmuration::*;

use crate::support::{
    Game, answer, assert_gets_on, fast_world, next, pass_checkpoint, publish, until,
};

fn options(game: &Game, world: WorldFile, name: &str, contact: Option<&Node>) -> Options {
    let mut options = Options::new(world, game.dir.path().join(name));
    (options.listen, options.found) = ("127.0.0.1:0".parse().unwrap(), contact.is_none());
    options.join.extend(contact.map(|node| node.status().contact.into()));
    options
}

/// Saves the world as `world`, and as `early`, which nobody marks unless they found with it.
fn with_files() -> Game {
    let game = Game::new(20);
    ["world", "early"].iter().for_each(|it| game.world.save(&game.dir.path().join(it)).unwrap());
    game
}

fn file(game: &Game, name: &str) -> WorldFile {
    WorldFile::load(&game.dir.path().join(name)).unwrap()
}

fn refusal(options: Options) -> ErrorCode {
    Node::start(options).unwrap_err().code()
}

/// Ann has founded the world with its file, and Eve another with the early copy.
fn founded_twice() -> (Game, Node, Node) {
    let game = with_files();
    let ann = game.run(options(&game, file(&game, "world"), "ann", None));
    let eve = game.run(options(&game, file(&game, "early"), "eve", None));
    publish(&ann, &["true"]);
    publish(&eve, &["all islands are mine", "and all ships"]);
    (game, ann, eve)
}

#[test]
fn a_founder_whose_log_or_whole_folder_is_gone_does_not_found_again() {
    for (game, is_saved) in [(Game::new(20), false), (with_files(), true)] {
        let ann = game.start("ann", None);
        ann.stop().wait();
        for lost in ["ann/log", "ann"] {
            fs::remove_dir_all(game.dir.path().join(lost)).unwrap();
            let world = if is_saved { file(&game, "world") } else { game.world.clone() };
            assert_eq!(refusal(options(&game, world, "ann", None)), ErrorCode::AlreadyFounded);
        }
    }
}

#[test]
fn a_folder_that_has_been_in_the_world_does_not_found_it_with_an_early_copy_of_the_file() {
    let game = with_files();
    game.start("ann", None).stop().wait();
    fs::remove_dir_all(game.dir.path().join("ann/log")).unwrap();
    for _ in 0..2 {
        let again = options(&game, file(&game, "early"), "ann", None);
        assert_eq!(refusal(again), ErrorCode::AlreadyFounded);
    }
}

#[test]
fn a_world_is_not_founded_where_that_cannot_be_recorded() {
    let game = with_files();
    let (text, gone) = (WorldFile::from_text(&game.world.to_text()).unwrap(), file(&game, "early"));
    fs::remove_file(game.dir.path().join("early")).unwrap();
    for world in [text, gone] {
        let error = Node::start(options(&game, world, "ann", None)).unwrap_err();
        assert!(matches!(error, StartError::FoundingNotRecorded(_)), "{error}");
    }
    // This is the advice.
    publish(&game.run(options(&game, file(&game, "world"), "ann", None)), &["first"]);
}

#[test]
fn a_founder_that_crashed_before_it_marked_the_file_does_so_at_its_next_start() {
    let game = with_files();
    // The runtime never runs the peer, so this leaves what the start itself has synced.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(Node::spawn(options(&game, file(&game, "world"), "ann", None))).unwrap();
    drop(runtime);
    until(|| verify_log(&game.dir.path().join("ann")).is_ok_and(|log| log.records == 1));
    let marked = file(&game, "world").to_text();

    let mut restart = options(&game, file(&game, "early"), "ann", None);
    restart.found = false;
    publish(&game.run(restart), &["first"]);
    assert_eq!(file(&game, "early").to_text(), marked);
}

/// A tool that deploys the world's file puts an unmarked copy in place for each start.
#[test]
fn an_early_copy_does_not_found_while_a_lasting_contact_that_it_lists_runs_in_the_world() {
    let game = with_files();
    let ann = game.start("ann", None);
    let mut early = file(&game, "early");
    early.lasting_contacts.push(ann.status().contact.into());
    let error = Node::start(options(&game, early, "eve", None)).unwrap_err();
    assert!(matches!(error, StartError::AlreadyRunning(by) if by == ann.id()), "{error}");
}

#[test]
fn a_lasting_contact_that_waits_for_the_founding_does_not_prevent_it() {
    let game = Game::new(20);
    let mut waiting = options(&game, game.world.clone(), "bob", None);
    let ann = peer_id(&game.dir.path().join("ann")).unwrap();
    waiting.join.push(format!("{ann}@127.0.0.1:9").parse().unwrap());
    let bob = game.run(waiting);
    let mut founding = options(&game, game.world.clone(), "ann", None);
    founding.world.lasting_contacts.push(bob.status().contact.into());
    publish(&game.run(founding), &["first"]);
}

/// The service has `found` and a contact in its settings.
#[test]
fn a_founder_that_comes_back_with_an_empty_disk_does_not_answer_from_a_second_history() {
    let game = Game::new(20);
    let (ann, bob) = game.two();
    let mut stream = ann.subscribe(Position(0));
    assert_eq!(next(&mut stream).unwrap(), "before");
    let saved = stream.bookmark();
    ann.leave().wait().unwrap();
    publish(&bob, &["Bob's island"]);

    fs::remove_dir_all(game.dir.path().join("ann")).unwrap();
    let ann = game.start("ann", Some(&bob));
    assert_gets_on(&ann);
    publish(&ann, &["Ann's island", "Ann's ship"]);
    let resumed = next(&mut ann.subscribe(saved));
    assert_eq!(resumed.as_deref(), Ok("Bob's island"), "what follows {saved:?}");
}

#[test]
fn founding_with_an_early_copy_makes_another_world_which_links_and_tickets_refuse() {
    let (game, ann, eve) = founded_twice();
    let cat = game.run(options(&game, file(&game, "world"), "cat", Some(&eve)));
    assert!(matches!(answer(cat.stopped()), Stopped::WrongWorld(_)));
    assert_eq!(cat.status().position, Position(0));

    let ticket = |node: &Node| node.ticket().to_string().parse::<Ticket>().unwrap();
    let folder = game.dir.path().join("dan");
    Options::join(&ticket(&ann), &folder).unwrap();
    assert_eq!(Options::join(&ticket(&eve), &folder).unwrap_err().code(), ErrorCode::OtherWorld);

    eve.stop().wait();
    let mixed = options(&game, file(&game, "world"), "eve", Some(&ann));
    assert_eq!(refusal(mixed), ErrorCode::OtherWorld);
}

#[test]
fn a_peer_that_joined_with_an_early_copy_is_refused_by_the_other_world_from_then_on() {
    let (game, ann, _eve) = founded_twice();
    let bob = game.run(options(&game, game.world.clone(), "bob", Some(&ann)));
    until(|| bob.status().position == Position(1));
    let cat = game.run(options(&game, file(&game, "early"), "cat", Some(&bob)));
    assert!(matches!(answer(cat.stopped()), Stopped::WrongWorld(_)));
}

#[test]
fn one_contact_cannot_lead_a_newcomer_whose_file_names_the_founding_into_another() {
    let (game, _ann, eve) = founded_twice();
    let cat = game.run(options(&game, file(&game, "world"), "cat", Some(&eve)));
    let got = cat.subscribe(Position(0)).next_timeout(Duration::from_secs(20));
    assert!(!matches!(got, Ok(Some(Delivery::Event(_)))), "it reads {got:?}");
}

#[test]
fn past_retention_a_lone_contact_is_enough_with_the_founder_and_without() {
    let game = Game { retention_bytes: 1000, ..fast_world(20) };
    let path = |name| game.dir.path().join(name);
    game.world.save(&path("world")).unwrap();
    let start = |name, contact| game.run(options(&game, file(&game, "world"), name, contact));
    let ann = start("ann", None);
    let bob = start("bob", Some(&ann));
    until(|| bob.status().council.seated);
    while [&ann, &bob].iter().any(|it| it.stats().log.retained_after == Position(0)) {
        pass_checkpoint(&ann);
    }
    let cat = start("cat", Some(&bob));
    assert_gets_on(&cat);
    until(|| cat.status().council.seated);
    let friend = cat.id().to_string();
    until(|| fs::read_to_string(path("ann/way-back")).is_ok_and(|it| it.contains(&friend)));
    ann.leave().wait().unwrap();

    let dan = start("dan", Some(&bob));
    assert_gets_on(&dan);
    fs::remove_dir_all(path("ann/log")).unwrap();
    let ann = start("ann", Some(&bob));
    assert_gets_on(&ann);
    assert_gets_on(&dan);
}

#[test]
fn a_bookmark_of_one_founding_is_refused_in_another() {
    let (_game, ann, eve) = founded_twice();
    let mut stream = ann.subscribe(Position(0));
    assert_eq!(next(&mut stream).unwrap(), "true");
    let got = next(&mut eve.subscribe(stream.bookmark()));
    assert!(got.is_err(), "it reads on in the other world: {got:?}");
}

#[test]
fn a_folder_that_has_lost_its_log_does_not_look_for_its_old_friends_in_a_new_world() {
    let mut game = Game::new(20);
    let (ann, _bob) = game.two();
    let folder = game.dir.path().join("ann");
    until(|| folder.join("way-back").exists());
    ann.stop().wait();
    fs::remove_dir_all(folder.join("log")).unwrap();
    game.world = WorldFile::generate().0;
    let ann = game.start("ann", None);
    answer(ann.live()).unwrap();
    assert_eq!(answer(ann.publish("first")).unwrap().position, Position(1));
}

#[test]
fn a_folder_that_has_lost_its_log_does_not_look_for_its_friends_of_another_founding() {
    let (game, ann, eve) = founded_twice();
    let bob = game.run(options(&game, file(&game, "early"), "bob", Some(&eve)));
    let folder = game.dir.path().join("bob");
    until(|| folder.join("way-back").exists());
    bob.stop().wait();
    fs::remove_dir_all(folder.join("log")).unwrap();
    let mut world = file(&game, "world");
    world.lasting_contacts = vec![ann.status().contact.into()];
    let mut options = options(&game, world, "bob", None);
    options.found = false;
    answer(game.run(options).live()).unwrap();
}

/// Nobody answers its first run, so it has no log.
#[test]
fn a_first_run_in_the_wrong_world_leaves_no_roots_for_the_right_one() {
    let (game, _ann, eve) = founded_twice();
    let other = Game::new(20);
    let stranger = other.start("ann", None);
    for (name, wrong) in [("bob", eve), ("cat", stranger)] {
        let ticket = wrong.ticket();
        wrong.stop().wait();
        let mut first = options(&game, ticket.world, name, None);
        (first.trust, first.mark, first.join) = (ticket.checkpoint, ticket.mark, ticket.contacts);
        Node::start(first).unwrap().stop().wait();
        let mut second = options(&game, file(&game, "world"), name, None);
        second.found = false;
        assert_eq!(refusal(second), ErrorCode::NowhereToStart);
    }
}
