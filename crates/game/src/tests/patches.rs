//! Activations, rescues and desyncs.

use std::sync::Arc;

use serde_json::json;

use super::sim::Town;
use super::*;
use crate::terms::Terms;
use crate::{Opening, Outcome, Wait};

/// Its move adds so much, and its state says which rules have migrated it.
fn counter(version: u32, more: &str) -> Bytes {
    class(&format!(
        r#"static version = {version}; static moves = {{ add: [] }}; sum = 0; versions = [{version}];
        add() {{ this.sum += 10 ** ({version} - 1); }}
        migrate(ctx, old) {{ Object.assign(this, old); this.versions = [...old.versions, {version}]; }}
        {more}"#
    ))
}

static VERSIONS: LazyLock<[Bytes; 3]> = LazyLock::new(|| [1, 2, 3].map(|it| counter(it, "")));
const ADD: &str = r#"["add"]"#;

fn pair(module: &Bytes) -> (Town, usize, usize) {
    let mut town = Town::new(module);
    let (ann, bob) = (town.join(1), town.join(2));
    (town, ann, bob)
}

fn add(town: &mut Town, peer: usize, count: usize) {
    (0..count).for_each(|_| _ = town.play(peer, ADD));
}

#[track_caller]
fn assert_refused(outcome: Outcome, words: &str) {
    assert!(matches!(&outcome, Outcome::Illegal(it) if it.contains(words)), "{outcome:?}");
}

/// Publishes an activation that no session has tried on a copy.
fn force(town: &mut Town, signer: &Identity, serial: u64, module: &Bytes) -> Post {
    town.modules.insert(ModuleId::of(module), module.clone());
    let payload =
        Terms { serial, module: ModuleId::of(module).0, base: None }.sign(&town.world, signer);
    let post = Post { topic: None, payload };
    town.wire.push((PeerId([9; 32]), post.clone()));
    town.converge();
    post
}

#[test]
fn an_activation_cannot_be_forged_replayed_or_reordered_into_a_downgrade() {
    let (mut town, ann, _) = pair(&VERSIONS[0]);
    let same_version = counter(1, "mended = true;");
    force(&mut town, &Identity::from_secret([5; 32]), 9, &VERSIONS[1]);
    let first = force(&mut town, &OWNER, 1, &VERSIONS[0]);
    force(&mut town, &OWNER, 3, &same_version);
    force(&mut town, &OWNER, 2, &VERSIONS[0]);
    town.wire.push((PeerId([9; 32]), first));
    town.converge();
    assert_eq!(town.peers[ann].screen.view.module(), Some(ModuleId::of(&same_version)));
    assert_eq!(town.activate(ann, &VERSIONS[2], false), Outcome::Taken);
    assert_refused(town.activate(ann, &VERSIONS[1], false), "plays by version 3");
    assert_eq!(town.read(ann, &["versions"]), json!([1, 3]));
}

#[test]
fn a_faulty_patch_is_refused_and_changes_nothing_even_if_it_is_published() {
    let (mut town, ann, bob) = pair(&VERSIONS[0]);
    let faulty = [
        (
            class("static version = 2; migrate(ctx) { this.sum = 99; ctx.tell(1); null.x; }"),
            "the migration to version 2 failed",
        ),
        (counter(2, r#"static topics = ["a"];"#), "same topics"),
        (Bytes::from_static(b"\0asm\x01\0\0\0"), "not a module"),
    ];
    for (index, (module, words)) in faulty.iter().enumerate() {
        let events = town.log.len();
        assert_refused(town.activate(ann, module, false), words);
        assert_eq!(town.log.len(), events);
        force(&mut town, &OWNER, 1 + index as u64, module);
        add(&mut town, bob, 1);
        town.converge();
    }
    assert_eq!(town.activate(ann, &VERSIONS[1], false), Outcome::Taken);
    assert_eq!(town.read(ann, &[]), json!({"sum": 3, "versions": [1, 2]}));
    assert!(!town.peers[ann].news.iter().any(|it| matches!(it.news, News::Told(_))));
}

#[test]
fn a_patch_is_refused_if_its_rules_could_not_use_an_entry() {
    let rules = |version: u32, tables: &str, more: &str| {
        class(&format!(
            r#"static version = {version}; static tables = [{tables}]; land = {{}}; names = {{}}; map = [];
            start() {{
              for (let at = 0; at < 300000; at++) this.land[at] = this.map.push(1, 2, 3);
              this.names["😀"[0]] = this.names.ann = 1;
            }}
            {more}"#
        ))
    };
    let (mut town, ann, _) = pair(&rules(1, "'land'", ""));
    let telling =
        "migrate(ctx, old) { super.migrate(ctx, old); this.log = [...this.map]; ctx.tell(1); }";
    assert_refused(
        town.activate(ann, &rules(1, "", ""), false),
        r#"["land"], since it is too large"#,
    );
    assert_refused(
        town.activate(ann, &rules(1, "'land', 'names'", ""), false),
        "names cannot become a table",
    );
    force(&mut town, &OWNER, 1, &rules(2, "'land'", telling));
    town.accepted = vec!["names".into(), "map".into()];
    let mending = "migrate(ctx, old) { super.migrate(ctx, old); delete this.names['😀'[0]]; this.map.pop(); }";
    assert_eq!(town.activate(ann, &rules(2, "'land', 'names'", mending), false), Outcome::Taken);
    assert_eq!(town.read(ann, &["names"]), json!({"ann": 1}));
    let is_of_patch = |it: &&crate::Notice| matches!(it.news, News::Told(_) | News::Patched(_));
    assert_eq!(town.peers[ann].news.iter().filter(is_of_patch).count(), 1);
}

#[test]
fn what_changes_just_before_a_game_gets_stuck_is_news_too() {
    let (mut town, ann, bob) = pair(&VERSIONS[0]);
    town.converge();
    let away = town.peers.remove(bob);
    add(&mut town, ann, 1);
    town.converge();
    assert_eq!(town.activate(ann, &VERSIONS[1], false), Outcome::Taken);
    town.peers.push(away);
    crate::library::BROKEN.set(Some(ModuleId::of(&VERSIONS[1])));
    town.work(bob, usize::MAX);
    crate::library::BROKEN.set(None);
    assert!(town.peers[bob].waits_for(Wait::Rules).is_some());
    assert_eq!(town.read(bob, &["sum"]), 1);
    assert!(town.peers[bob].news.iter().any(|it| matches!(it.news, News::Changed(_))));
}

#[test]
fn a_patch_reaches_more_topics_than_its_peer_takes_events_at_once() {
    let [old, new] = [1, 2].map(|it| counter(it, "static topics = [...'abcdefg'];"));
    let (mut town, ann, _) = pair(&old);
    town.peers[ann].own.most_at_once = Some(3);
    add(&mut town, ann, 30);
    assert_eq!(town.activate(ann, &new, false), Outcome::Taken);
    town.converge();
    let game = lock(&town.peers[ann].screen.desk.tray).game.clone().unwrap();
    assert!(game.replicas.iter().all(|it| it.head.version == 2));
    assert!(town.log.len() < 60, "{} events", town.log.len());
}

#[test]
fn a_patch_is_refused_if_no_rule_could_use_its_long_fractions() {
    let [old, new] = ["'roots'", ""].map(|tables| {
        class(&format!(
            "static tables = [{tables}]; static moves = {{ add: [] }}; roots = {{}};
            start() {{ for (let at = 0; at < 100000; at++) this.roots[at] = Math.sqrt(at); }}
            add() {{ this.roots[0]++; }}"
        ))
    });
    let (mut town, ann, _) = pair(&old);
    assert_refused(town.activate(ann, &new, false), "static tables");
    add(&mut town, ann, 1);
    town.converge();
    assert_eq!(town.read(ann, &["roots", "0"]), 1);
}

#[test]
fn a_world_whose_start_fails_goes_on_under_mended_rules() {
    let (mut town, ann, bob) = pair(&counter(1, "start() { null.x; }"));
    add(&mut town, bob, 1);
    town.push(PeerId([9; 32]), Post { topic: None, payload: ADD.into() });
    town.run_until(|it| {
        it.peers[bob].waits_for(Wait::Rules).is_some_and(|it| it.contains("failed to start"))
    });
    assert_eq!(town.activate(ann, &VERSIONS[0], false), Outcome::Taken);
    town.converge();
    assert_eq!(town.read(bob, &["sum"]), 2);
}

#[test]
fn an_exporter_that_was_away_is_told_of_a_rescue_from_the_beginning_that_gives_the_same_news() {
    let (mut town, ann, bob) = pair(&VERSIONS[0]);
    let (id, file) = town.modules.pop_first().unwrap();
    town.peers[bob].own.modules.insert(id, Some(file));
    add(&mut town, bob, 3);
    town.run_until(|it| {
        it.read(bob, &["sum"]) == 3 && it.peers[ann].waits_for(Wait::Rules).is_some()
    });
    let after = Some(town.peers[bob].screen.cursor);
    assert_eq!(town.activate(ann, &VERSIONS[1], true), Outcome::Taken);
    town.converge();
    assert_eq!(town.read(bob, &["sum"]), 30);
    let exporter = town.join_with(3, &Opening { after, ..Opening::default() });
    town.run_until(|it| it.peers[exporter].error.is_some() || it.peers[exporter].screen.is_ready);
    assert!(matches!(town.peers[exporter].error, Some(crate::GameError::NewsLost(_))));
}

#[test]
fn a_module_that_comes_late_is_played_from_its_own_position() {
    let (mut town, ann, bob) = pair(&VERSIONS[0]);
    add(&mut town, ann, 1);
    town.converge();
    town.order(ann, &VERSIONS[1], (false, false));
    town.run_until(|it| it.peers[bob].waits_for(Wait::Rules).is_some());
    [ann, bob].into_iter().for_each(|it| add(&mut town, it, 1));
    town.run_until(|it| it.read(ann, &["sum"]) == 11);
    town.modules.insert(ModuleId::of(&VERSIONS[1]), VERSIONS[1].clone());
    town.converge();
    assert_eq!(town.read(bob, &["sum"]), 21);
}

/// Only one peer ever has the second module, and plays on with it.
#[test]
fn the_owner_can_patch_past_a_module_that_nobody_can_fetch() {
    let (mut town, ann, bob) = pair(&VERSIONS[0]);
    let cat = town.join(3);
    add(&mut town, ann, 1);
    town.converge();
    assert_refused(town.activate(ann, &VERSIONS[2], true), "not stuck");
    town.order(cat, &VERSIONS[1], (false, false));
    town.run_until(|it| it.peers[ann].waits_for(Wait::Rules).is_some());
    add(&mut town, cat, 600);
    add(&mut town, bob, 1);
    town.run_until(|it| it.read(cat, &["sum"]) == 6001);
    assert_refused(town.activate(ann, &VERSIONS[2], false), "rescue");
    assert_eq!(town.activate(ann, &VERSIONS[2], true), Outcome::Taken);
    town.converge();
    assert_eq!(town.read(cat, &[]), json!({"sum": 60_101, "versions": [1, 3]}));

    // A newcomer replays it all, and another starts from the snapshot of the rescue.
    town.join(4);
    town.converge();
    town.seal(ann);
    town.trimmed = town.sealed[0].0.position;
    town.join(5);
    town.restart(cat, &Opening::default(), 1);
    town.converge();
    assert!(town.peers.iter().all(|it| it.own.snapshots.values().last() == town.sealed.last()));
}

#[test]
fn the_owner_can_patch_past_a_move_that_no_machine_can_run() {
    let (mut town, ann, bob) = pair(&VERSIONS[0]);
    add(&mut town, ann, 1);
    town.converge();
    crate::library::BROKEN.set(Some(ModuleId::of(&VERSIONS[0])));
    add(&mut town, bob, 2);
    town.run_until(|town| town.peers.iter().all(|it| it.waits_for(Wait::Rules).is_some()));
    assert_eq!((town.read(bob, &["sum"]), town.peers[bob].outcomes.len()), (1.into(), 0));
    crate::library::BROKEN.set(None);
    assert_eq!(town.activate(ann, &VERSIONS[1], true), Outcome::Taken);
    town.converge();
    assert_eq!((town.read(bob, &["sum"]), town.peers[bob].outcomes.len()), (21.into(), 2));
}

/// The snapshot with another sum.
fn forged((place, bytes): &(Bookmark, Bytes)) -> (Bookmark, Bytes) {
    let mut game = Game::decode(bytes).unwrap();
    Arc::make_mut(&mut game.replicas[0]).state.put("sum", None, b"500020").unwrap();
    (*place, game.encode())
}

#[test]
fn no_vote_replaces_a_state_and_the_owner_can_go_on_from_the_last_agreed_one() {
    let (mut town, ann, bob) = pair(&VERSIONS[0]);
    for is_honest in [true, false] {
        add(&mut town, bob, 520);
        town.converge();
        town.round();
        town.seal(ann);
        town.sealed.last_mut().filter(|_| !is_honest).into_iter().for_each(|it| *it = forged(it));
    }
    let is_stuck = |town: &Town| {
        town.peers
            .iter()
            .all(|it| it.waits_for(Wait::Desync).is_some_and(|it| it.contains("still differs")))
    };
    town.run_until(is_stuck);
    add(&mut town, bob, 1);
    town.restart(ann, &Opening::default(), 1);
    town.run_until(is_stuck);
    assert_eq!((town.read(ann, &["sum"]), town.read(bob, &["sum"])), (1000.into(), 1040.into()));
    assert_eq!(town.peers[bob].screen.unsettled(), 1);
    assert_eq!(town.activate(ann, &VERSIONS[0], true), Outcome::Taken);
    town.converge();
    assert_eq!(town.read(ann, &["sum"]), 1041);
}

#[test]
fn a_game_whose_own_snapshot_was_wrong_computes_it_again_and_goes_on() {
    let (mut town, ann, bob) = pair(&VERSIONS[0]);
    for _ in 0..2 {
        add(&mut town, ann, 520);
        town.converge();
        town.round();
        town.seal(ann);
    }
    town.peers[bob].own.snapshots.values_mut().last().into_iter().for_each(|it| *it = forged(it));
    town.restart(bob, &Opening::default(), 1);
    add(&mut town, bob, 1);
    town.converge();
    assert!(
        town.peers[bob].news.iter().any(|it| matches!(it.news, News::Waiting(Wait::Desync, _)))
    );
    assert_eq!(
        (town.read(bob, &["sum"]), town.peers[bob].own.snapshots.values().last()),
        (1041.into(), town.sealed.last())
    );
}

/// One peer's snapshot is of that module, and another has never had it.
#[test]
fn the_owner_can_patch_past_a_module_that_has_been_lost() {
    let (mut town, ann, bob) = pair(&VERSIONS[0]);
    town.converge();
    town.order(ann, &VERSIONS[1], (false, false));
    town.run_until(|it| it.peers[bob].waits_for(Wait::Rules).is_some());
    add(&mut town, ann, 1);
    town.run_until(|it| it.read(ann, &["sum"]) == 10);
    town.peers[ann].own.modules.clear();
    town.restart(ann, &Opening::default(), 1);
    town.run_until(|it| it.peers[ann].waits_for(Wait::Rules).is_some());
    assert_eq!(town.activate(ann, &VERSIONS[2], true), Outcome::Taken);
    town.run_until(|it| it.peers[bob].waits_for(Wait::Gap).is_some());
    town.seal(ann);
    town.converge();
    assert_eq!(town.read(bob, &[]), json!({"sum": 100, "versions": [1, 2, 3]}));
}

#[test]
fn abi_2_waits_for_ledger_4_and_no_activation_goes_back() {
    let (mut town, ann, bob) = pair(&of_abi_1(&VERSIONS[0]));
    town.ledger = LedgerVersion::V3;
    assert_refused(town.activate(ann, &VERSIONS[1], false), "ledger version 4");
    assert!(town.log.is_empty());
    assert_eq!(town.activate(ann, &of_abi_1(&VERSIONS[1]), false), Outcome::Taken);
    town.ledger = LedgerVersion::V4;
    assert_eq!(town.activate(ann, &VERSIONS[1], false), Outcome::Taken);
    let earlier = of_abi_1(&VERSIONS[2]);
    assert_refused(town.activate(ann, &earlier, false), "plays by ABI 2");
    force(&mut town, &OWNER, u64::MAX, &earlier);
    assert_eq!(town.peers[bob].screen.view.module(), Some(ModuleId::of(&VERSIONS[1])));
}

#[test]
fn a_worlds_first_rules_need_no_later_ledger_where_a_stored_game_can_hold_that_back() {
    let (mut town, ann, _) = pair(&of_abi_1(&counter(1, "start() { null.x; }")));
    town.ledger = LedgerVersion::V3;
    assert_refused(town.activate(ann, &VERSIONS[0], false), "ledger version 4");
    town.ledger = LedgerVersion::V2;
    assert_eq!(town.activate(ann, &VERSIONS[0], false), Outcome::Taken);
}

#[test]
fn a_game_stops_at_an_abi_that_it_does_not_know() {
    let (mut town, ann, _) = pair(&VERSIONS[0]);
    let later = of_abi(3, &VERSIONS[1]);
    town.modules.insert(ModuleId::of(&later), later.clone());
    let terms = Terms { serial: 1, module: ModuleId::of(&later).0, base: None };
    for payload in [terms.sign(&town.world, &OWNER), ADD.into()] {
        town.push(PeerId([9; 32]), Post { topic: None, payload });
    }
    town.run_until(|it| {
        it.peers[ann].waits_for(Wait::Rules).is_some_and(|it| it.contains("ABI 3"))
    });
    assert_ne!(town.read(ann, &["sum"]), 1);
}

#[test]
fn a_migration_gets_an_array_as_it_was_stored() {
    let table = |migration: &str| {
        class(&format!(
            "static version = 2; static tables = ['offers']; offers = {{}}; {migration}"
        ))
    };
    let looping = "migrate(ctx, old) { for (let at = 0; at < old.offers.length; at++) this.offers[`n${at}`] = old.offers[at]; }";
    let indexed = json!({"0": "sword", "1": "boat"});
    for (migration, offers) in [
        (looping, json!({"n0": "sword", "n1": "boat"})),
        ("", indexed.clone()),
        (
            "migrate(ctx, old) { super.migrate(ctx, old); if (Array.isArray(this.offers)) null.x; }",
            indexed.clone(),
        ),
        ("migrate(ctx, old) { this.offers = old.offers; }", indexed),
    ] {
        let (mut town, ann, _) = pair(&of_abi_1(&class("offers = ['sword', 'boat'];")));
        assert_eq!(town.activate(ann, &table(migration), false), Outcome::Taken);
        assert_eq!(town.read(ann, &["offers"]), offers);
    }
}

#[test]
fn a_field_that_a_rule_has_deleted_stays_deleted() {
    let hunt = |version: u32, more: &str| {
        class(&format!(
            "static version = {version}; static moves = {{ add: [] }}; prize = 'crown'; add() {{ delete this.prize; }} {more}"
        ))
    };
    let (mut town, ann, _) = pair(&hunt(1, ""));
    add(&mut town, ann, 1);
    town.converge();
    let taking = "tax = 1; rent = 2; migrate(ctx, old) { super.migrate(ctx, old); }";
    for module in [hunt(1, "tax = 1;"), hunt(2, taking)] {
        assert_eq!(town.activate(ann, &module, false), Outcome::Taken);
    }
    assert_eq!(town.read(ann, &[]), json!({"tax": 1, "rent": 2}));
}

#[test]
fn a_rescue_is_settled_only_once_every_topic_has_its_event() {
    let [old, new] = [1, 2].map(|it| counter(it, "static topics = [...'abcdefg'];"));
    let mut town = Town::new(&old);
    town.modules.clear();
    let ann = town.join(1);
    town.peers[ann].own.most_at_once = Some(1);
    town.run_until(|it| it.peers[ann].waits_for(Wait::Rules).is_some());
    assert_eq!(town.activate(ann, &new, true), Outcome::Taken);
    assert_eq!(town.log.len() + town.wire.len(), 7);
}
