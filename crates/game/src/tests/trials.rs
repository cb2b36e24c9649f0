//! What the owner's peer refuses to sign, since the game would lose something.

use fastrand::Rng;
use serde_json::json;

use super::sim::Town;
use super::*;
use crate::Outcome;
use crate::mandate::{Authority, Mandate, PARTLY_TAKEN, draft};
use crate::terms::{Base, Terms};

const ACT: &str = r#"["act"]"#;

/// A game whose one move has been made in its last topic.
fn played(module: &Bytes) -> Town {
    let mut town = Town::new(module);
    town.join(1);
    let topic = load(module).unwrap().manifest().topics.last().map(|it| it.parse().unwrap());
    town.push(PeerId([9; 32]), Post { topic, payload: ACT.into() });
    town.converge();
    town
}

fn acting(members: &str, act: &str) -> Bytes {
    class(&format!("static moves = {{ act: [] }}; {members}; act(ctx) {{ {act} }}"))
}

/// The patch is refused with these words, publishes nothing, and passes once the owner gives the names in its refusal.
#[track_caller]
fn assert_needs_consent(town: &mut Town, module: &Bytes, words: &str, names: &str) {
    let events = town.log.len();
    let Outcome::Illegal(why) = town.activate(0, module, false) else { panic!("it was taken") };
    assert!(why.contains(words) && why.ends_with(&format!("`--accept {names}`")), "{why}");
    assert_eq!(town.log.len(), events);
    town.accepted.extend(names.split(',').map(String::from));
    assert_eq!(town.activate(0, module, false), Outcome::Taken);
}

const FIELDS: &str =
    "static tables = ['coins']; coins = {}; total = 0; hero = { hp: 9, bag: [] }; deck = [1, 2]";
const EARN: &str = "this.coins = { ann: 5, bob: 6 }; this.total = 11; this.hero = { hp: 0, bag: ['axe'] }; this.deck = [];";

fn migrating(migration: &str) -> Bytes {
    acting(&format!("static version = 2; {FIELDS}; migrate(ctx, old) {{ {migration} }}"), EARN)
}

#[test]
fn a_migration_loses_nothing_in_any_topic_unless_the_owner_names_the_field() {
    let topics = "static topics = ['lobby', 'table']";
    let first = acting(&format!("{topics}; {FIELDS}"), EARN);
    for (migration, words, names) in [
        (
            "old.total *= 100;",
            "`coins.ann` would be dropped (in the topic table)",
            "coins,deck,hero,total",
        ),
        ("ALL; this.total = 0;", "`total` would be emptied", "total"),
        ("ALL; this.total = null;", "`total` would be emptied", "total"),
        ("ALL; delete this.total;", "`total` would be dropped", "total"),
        ("ALL; delete this.coins.bob;", "`coins.bob` would be dropped", "coins"),
        ("ALL; this.hero = { hp: old.hero.hp, rank: 1 };", "`hero.bag.0` would be dropped", "hero"),
        ("ALL; this.hero.hp = 9;", "`hero.hp` would be emptied, or go back", "hero"),
        ("ALL; this.deck = [1, 2];", "`deck` was deleted or emptied", "deck"),
    ] {
        let migration = migration.replace("ALL", "super.migrate(ctx, old)");
        let members =
            format!("static version = 2; {topics}; {FIELDS}; migrate(ctx, old) {{ {migration} }}");
        assert_needs_consent(&mut played(&first), &acting(&members, EARN), words, names);
    }
}

#[test]
fn a_migration_may_move_and_change_values_but_not_return_them() {
    let first = acting(FIELDS, EARN);
    for migration in [
        "this.sum = this.total; delete this.total;",
        "this.total *= 100; this.hero.bag.unshift('rope');",
        "for (const it in this.coins) this.coins[it] = { gold: this.coins[it] };",
        "this.hero.bag = Object.fromEntries(this.hero.bag.map((it) => [it, true]));",
    ] {
        let module = migrating(&format!("super.migrate(ctx, old); {migration}"));
        assert_eq!(played(&first).activate(0, &module, false), Outcome::Taken, "{migration}");
    }
    let outcome = played(&first).activate(0, &migrating("return { ...old };"), false);
    assert!(matches!(outcome, Outcome::Illegal(why) if why.contains("returns is not used")));
}

#[test]
fn under_abi_1_a_deleted_field_or_a_reshaped_array_needs_the_owners_consent() {
    let first = of_abi_1(&acting("prize = 'crown'; offers = [7]", "delete this.prize;"));
    let same = acting("prize = 'crown'; offers = []; tax = 1", "");
    assert_needs_consent(&mut played(&first), &same, "`prize` was deleted", "prize");
    let keeping = "static version = 2; prize = 'crown'; migrate(ctx, old) { super.migrate(ctx, old); this.prize = old.prize; }";
    assert_eq!(played(&first).activate(0, &acting(keeping, ""), false), Outcome::Taken);
    let table =
        of_abi_1(&acting("static version = 2; static tables = ['offers']; offers = {}", ""));
    assert_needs_consent(&mut played(&first), &table, "in place of the array", "offers");
}

#[test]
fn a_kept_field_may_not_hide_a_method_or_a_getter() {
    let first = acting("total = 5", "this.act = 1;");
    for member in ["get total() { return 1; }", "total() {}"] {
        assert_needs_consent(&mut played(&first), &acting(member, ""), "would hide", "total");
    }
}

#[test]
fn a_changed_migration_is_not_skipped_without_a_word() {
    let usual = migrating("super.migrate(ctx, old); this.note = 'é';");
    let changed = migrating("super.migrate(ctx, old); this.note = 'é'; this.total *= 2;");
    for first in [usual.clone(), of_abi_1(&usual)] {
        assert_eq!(played(&first).activate(0, &usual, false), Outcome::Taken);
        assert_needs_consent(&mut played(&first), &changed, "static version", "skipped-migration");
    }
}

#[test]
fn nor_is_a_changed_migration_in_rust() {
    let [second, changed] = ["bank2", "bank2_again"].map(|it| Bytes::from(test_games::module(it)));
    let mut town = played(&second);
    assert_eq!(town.activate(0, &second, false), Outcome::Taken);
    assert_needs_consent(&mut town, &changed, "`VERSION`", "skipped-migration");
}

#[test]
fn a_patch_loses_no_waiting_timer_and_lowers_no_limit_unless_the_owner_accepts_that() {
    let farm = |rows: u32, rule: &str| {
        let members = format!(
            "static topics = Array.from({{ length: 32 }}, (_, it) => `${{it}}`); static tables = ['land']; land = {{}};
            {rule}() {{ for (let it = 0; it < {rows}; it++) this.land[it] = 1; }}"
        );
        acting(&members, &format!("ctx.after(1e9, '{rule}');"))
    };
    let (light, heavy) = (farm(1, "reap"), farm(20_000, "reap"));
    assert_needs_consent(
        &mut played(&light),
        &farm(1, "mow"),
        r#"waiting ["reap"]"#,
        "failing-timers",
    );
    assert_needs_consent(
        &mut played(&of_abi_1(&light)),
        &light,
        "125000000 in place",
        "fewer-steps",
    );
    let mut town = played(&of_abi_1(&heavy));
    town.accepted = vec!["fewer-steps".into()];
    assert_needs_consent(&mut town, &heavy, "ran out of its", "failing-timers");
    // The timer that was waiting still has its steps, and a later one does not.
    town.push(PeerId([9; 32]), Post { topic: "0".parse().ok(), payload: ACT.into() });
    town.time += Duration::from_secs(2_000_000);
    town.converge();
    let game = lock(&town.peers[0].screen.desk.tray).game.clone().unwrap();
    let rows = |topic: &str| game.replica(topic.parse().ok().as_ref()).unwrap().state.count("land");
    assert_eq!((rows("31"), rows("0")), (20_000, 0));
}

#[test]
fn a_timer_that_cannot_run_yet_is_excused_only_if_it_fails_as_it_did() {
    for (act, body) in [
        (
            "ctx.showdown({ name: 'lot', commitMs: 1e9, revealMs: 1000 }, 'close');",
            "this.winner = ctx.roll(Object.keys(ctx.revealed.values).length);",
        ),
        ("ctx.after(1e8, 'ripen'); ctx.after(1e9, 'close');", "this.crops.first.worth++;"),
    ] {
        let rules = |more: &str, name: &str| {
            let ripen = "ripen() { this.crops.first = { worth: 9 }; }";
            let members = format!("crops = {{}}; {ripen} {more} {name}(ctx) {{ {body} }}");
            acting(&members, &act.replace("close", name))
        };
        let mut town = played(&rules("", "close"));
        assert_eq!(town.activate(0, &rules("\n\n tax = 1;", "close"), false), Outcome::Taken);
        let renamed = rules("tax = 1;", "settle");
        assert_needs_consent(&mut town, &renamed, r#"waiting ["close"]"#, "failing-timers");
    }
}

#[test]
fn a_refusal_tells_of_all_that_its_advice_would_accept() {
    let topics = "static topics = ['lobby', 'table']; static tables = ['players']; players = {}; world = { pets: null }";
    let enter = "for (let it = 0; it < 99; it++) this.players[`p${it}`] = { avatar: 'cat', gold: 500, level: 3 };
        this.world.pets = structuredClone(this.players);
        for (const it of 'abcdefghi') this[it] = it;
        ctx.after(1e8, 'hint'); ctx.after(1e9, 'repay', 1); ctx.after(1e9, 'repay', 2);";
    let start =
        "start(ctx) { if (ctx.topic === 'lobby') this.players.eve = { gems: 7, level: 1 }; }";
    let mut town = played(&acting(&format!("{topics}; {start} hint() {{}} repay() {{}}"), enter));
    let migration = "const levels = (all) => Object.fromEntries(Object.entries(all ?? {}).map(([who, it]) => [who, { level: it.level }]));
        this.players = levels(old.players); if (old.world.pets) this.world.pets = levels(old.world.pets);";
    let members = format!("static version = 2; {topics}; migrate(ctx, old) {{ {migration} }}");
    let Outcome::Illegal(why) = town.activate(0, &acting(&members, ""), false) else {
        panic!("it was taken")
    };
    for words in [
        "`players.eve.gems` would be dropped (in the topic lobby)",
        "98 more of `players.*.avatar`",
        "98 more of `players.*.gold`",
        "98 more of `world.pets.*.avatar`",
        "98 more of `world.pets.*.gold`",
        "`i` would be dropped",
        r#"waiting ["hint"]"#,
        r#"waiting ["repay",1]"#,
        "1 more of `failing-timers.repay`",
    ] {
        assert!(why.contains(words), "{words}: {why}");
    }
    assert!(why.len() < 3000, "{why}");
}

/// A game in which `rows` has this value, and a patch that runs `step` for each `[who, it]` in it.
fn row_by_row(tables: &str, rows: &str, step: &str) -> (Town, Bytes) {
    let fields = format!("static tables = [{tables}]; rows = {{}}");
    let migration = format!("for (const [who, it] of Object.entries(old.rows)) {{ {step} }}");
    let members = format!("static version = 2; {fields}; migrate(ctx, old) {{ {migration} }}");
    (played(&acting(&fields, &format!("this.rows = {rows};"))), acting(&members, ""))
}

#[test]
fn a_migration_loses_no_key_and_no_empty_member_and_resets_no_row() {
    let (gold, purses) = ("{ ann: 500, bob: 20 }", "{ ann: { gold: 500 }, bob: { gold: 20 } }");
    let guilds = "{ red: { ann: {}, bob: {} }, blue: { eve: {} } }";
    for tables in ["", "'rows'"] {
        for (rows, step, words) in [
            (gold, "this.rows[it] = { coins: it };", "`rows.ann` would be dropped as a key"),
            (guilds, "", "`rows.blue.eve` would be dropped"),
            (guilds, "this.rows[who] = {};", "`rows.red.ann` would be dropped"),
            ("{ ann: null }", "", "`rows.ann` would be dropped"),
            ("{ ann: 0, bob: 1 }", "if (it) this.rows[who] = it;", "`rows.ann` would be dropped"),
            ("{ red: { ann: 0 } }", "this.rows[who] = {};", "`rows.red.ann` would be dropped"),
            (purses, "this.rows[who] = { ...it, gold: 0 };", "`rows.ann.gold` would be reset"),
        ] {
            let (mut town, patch) = row_by_row(tables, rows, step);
            assert_needs_consent(&mut town, &patch, words, "rows");
        }
        for (rows, step) in [
            (gold, "this.rows[`player:${who.toUpperCase()}`] = it;"),
            (gold, "(this.list ??= []).push({ who, gold: it });"),
            (guilds, "this.rows[who] = { members: it };"),
            (purses, "this.rows[who] = { gold: Math.floor(it.gold / 100), gems: 0 };"),
            ("{ ann: { x: 1, y: 2, pet: null } }", "this.rows[who] = [it.x, it.y];"),
        ] {
            let (mut town, patch) = row_by_row(tables, rows, step);
            assert_eq!(town.activate(0, &patch, false), Outcome::Taken, "{step}");
        }
    }
}

#[test]
fn a_renamed_field_may_still_have_its_initial_value() {
    let patch =
        acting("static version = 2; tax = 5; migrate(ctx, old) { this.tax = old.rate; }", "");
    assert_eq!(played(&acting("rate = 5", "")).activate(0, &patch, false), Outcome::Taken);
    let forgetful = acting("static version = 2; tax = 5; migrate() {}", "");
    let mut town = played(&acting("gold = 0", "this.gold = 5;"));
    assert_needs_consent(&mut town, &forgetful, "`gold` would be dropped", "gold");
}

#[test]
fn a_new_member_does_not_hide_a_dropped_one_that_had_the_same_value() {
    let rows = "{ ann: { hasPaid: true, level: 1 }, bob: { hasPaid: true, level: 1 } }";
    for tables in ["", "'rows'"] {
        for (row, words) in [
            ("{ level: it.level, wantsHints: true }", "1 more of `rows.*.hasPaid`"),
            ("{ hasPaid: it.hasPaid, lives: 1 }", "1 more of `rows.*.level`"),
        ] {
            let (mut town, patch) = row_by_row(tables, rows, &format!("this.rows[who] = {row};"));
            assert_needs_consent(&mut town, &patch, words, "rows");
        }
        let renaming = "this.rows[who] = { paid: it.hasPaid, rank: it.level, wantsHints: true };";
        let (mut town, patch) = row_by_row(tables, rows, renaming);
        assert_eq!(town.activate(0, &patch, false), Outcome::Taken);
    }
}

#[test]
fn keys_are_missed_although_they_are_elsewhere_or_their_object_began_with_one_or_more_is_lost() {
    let act = "for (const [who, gold] of [[ANN, 500], [BOB, 20]]) { this.purses[who] = { gold, pet: 'cat' }; this.ranks[who] = gold + 1; }";
    let by_index = "this.purses = { ...Object.values(old.purses) };";
    for (tables, names) in [
        ("", ["'ann'", "'bob'"]),
        ("'purses', 'ranks'", ["'ann'", "'bob'"]),
        ("'purses'", ["70", "90"]),
    ] {
        let act = act.replace("ANN", names[0]).replace("BOB", names[1]);
        for (purses, migration) in [
            ("{}", format!("{by_index} for (const it in old.ranks) this.ranks[it] *= 3;")),
            ("{ zed: { gold: 1, pet: 'ox' } }", by_index.into()),
            (
                "{}",
                format!("{by_index} for (const it of Object.values(this.purses)) delete it.pet;"),
            ),
        ] {
            let fields = format!("static tables = [{tables}]; purses = {purses}; ranks = {{}}");
            let members = format!(
                "static version = 2; {fields}; migrate(ctx, old) {{ super.migrate(ctx, old); {migration} }}"
            );
            let mut town = played(&acting(&fields, &act));
            assert_needs_consent(&mut town, &acting(&members, ""), "as a key", "purses");
        }
    }
}

#[test]
fn nor_does_it_hide_dropped_text_or_values_that_differ() {
    let rows = "{ ann: { hasPaid: true, pet: 'cat' }, bob: { hasPaid: false, pet: 'cat' } }";
    for (row, words) in [
        ("{ pet: it.pet, wantsHints: true, isBanned: false }", "1 more of `rows.*.hasPaid`"),
        ("{ hasPaid: it.hasPaid, avatar: 'cat' }", "1 more of `rows.*.pet`"),
    ] {
        let (mut town, patch) = row_by_row("", rows, &format!("this.rows[who] = {row};"));
        assert_needs_consent(&mut town, &patch, words, "rows");
    }
}

#[test]
fn a_migration_overwrites_no_value_with_one_that_does_not_follow_from_it() {
    let rows = "{ ann: { gold: 500, rate: 0.5, role: 'boss', bag: { axe: 2, rope: 3 } }, bob: { gold: 20, rate: 1.5, role: 'guest', bag: { saw: 4 } } }";
    for tables in ["", "'rows'"] {
        for (members, words) in [
            ("gold: 100", "whatever it was, with 1 more of `rows.*.gold`"),
            ("gold: who === 'ann' ? 100 : 200", "`rows.ann.gold` would be overwritten"),
            ("rate: 2.5", "whatever it was, with 1 more of `rows.*.rate`"),
            ("role: 'user'", "whatever it was, with 1 more of `rows.*.role`"),
            ("bag: Object.values(it.bag)", "`rows.ann.bag.axe` would be dropped as a key"),
        ] {
            let step = format!("this.rows[who] = {{ ...it, {members} }};");
            let (mut town, patch) = row_by_row(tables, rows, &step);
            assert_needs_consent(&mut town, &patch, words, "rows");
        }
        for members in [
            "gold: Math.min(it.gold, 10)",
            "gold: Math.floor(it.gold / 1000) + 1",
            "coins: it.gold, gold: 100",
            "rate: Math.ceil(it.rate), role: it.role === 'guest' ? 'visitor' : 'admin'",
            "bag: Object.entries(it.bag)",
            "bag: who === 'ann' ? { tool: it.bag.axe, cord: it.bag.rope } : it.bag",
        ] {
            let step = format!("this.rows[who] = {{ ...it, {members} }};");
            let (mut town, patch) = row_by_row(tables, rows, &step);
            assert_eq!(town.activate(0, &patch, false), Outcome::Taken, "{members}");
        }
    }
}

/// A migration that converts Ann's gold, and gives 100 to each of the others.
fn overwrite_all_but_ann(others: &str) {
    let rows = format!("{{ ann: {{ gold: 500 }}, {others} }}");
    let step = "this.rows[who] = { gold: who === 'ann' ? it.gold * 2 : 100 };";
    let (mut town, patch) = row_by_row("", &rows, step);
    assert_needs_consent(&mut town, &patch, "would be overwritten", "rows");
}

#[test]
fn a_row_may_go_by_the_key_that_it_holds_and_a_renamed_member_may_have_a_default() {
    let rows = "{ ann: { id: 'ann', lv: 1 }, bob: { id: 'bob', lv: 4 } }";
    for step in [
        "(this.list ??= []).push(it);",
        "(this.moved ??= {})[it.id] = it;",
        "(this.list ??= []).push({ id: who, lv: it.lv });",
        "this.rows[who] = { id: it.id, level: it.lv ?? 1 };",
    ] {
        for tables in ["", "'rows'"] {
            let (mut town, patch) = row_by_row(tables, rows, step);
            assert_eq!(town.activate(0, &patch, false), Outcome::Taken, "{step}");
        }
    }
}

#[test]
fn nor_does_it_overwrite_some_rows_while_it_converts_others() {
    overwrite_all_but_ann("bob: { gold: 20 }, eve: { gold: 7 }");
}

/// One value stands for its pattern (journal 9400).
#[test]
#[should_panic(expected = "it was taken")]
fn known_issue_a_migration_may_overwrite_one_row_while_it_converts_others() {
    overwrite_all_but_ann("bob: { gold: 20 }");
}

#[test]
fn a_migration_may_set_a_fields_member_only_if_no_rule_has_changed_it() {
    let patch = acting("static version = 2; migrate() { this.tax = { rate: 7 }; }", "");
    for abi in [1, 2] {
        let [untouched, raised] =
            ["", "this.tax.rate++;"].map(|it| of_abi(abi, &acting("tax = { rate: 5 }", it)));
        assert_eq!(played(&untouched).activate(0, &of_abi(abi, &patch), false), Outcome::Taken);
        assert_needs_consent(&mut played(&raised), &of_abi(abi, &patch), "overwritten", "tax");
    }
}

#[test]
fn an_overwritten_member_is_found_among_many_in_a_large_table_and_a_join_is_no_loss() {
    let fields = "static tables = ['rows', 'names']; rows = {}; names = {}";
    let start = "start() { for (let it = 0; it < 20000; it++) {
        this.rows[it] = Object.fromEntries([...'abcdefghz'].map((name) => [name, it + 7])); this.names[`n${it}`] = it; } }";
    let patch = |last: &str| {
        let scale = "for (const name of 'abcdefgh') row[name] *= 3;";
        let migration = format!(
            "super.migrate(ctx, old); for (const it of Object.values(old.names)) {{ const row = this.rows[it]; if (row) {{ {scale} {last} }} }}"
        );
        class(&format!("static version = 2; {fields}; migrate(ctx, old) {{ {migration} }}"))
    };
    let first = class(&format!("{fields}; {start}"));
    assert_eq!(played(&first).activate(0, &patch(""), false), Outcome::Taken);
    let everywhere = "super.migrate(ctx, old); for (const row of Object.values(this.rows)) {
        for (const name of 'abcdefgh') row[name] *= 3; row.z = 1; }";
    let patch =
        class(&format!("static version = 2; {fields}; migrate(ctx, old) {{ {everywhere} }}"));
    assert_needs_consent(&mut played(&first), &patch, "19999 more of `rows.*.z`", "rows");
}

#[test]
fn a_timer_is_tried_on_the_state_that_those_before_it_leave() {
    let rules = |last: &str| {
        let members = format!(
            "crops = {{}}; ripen() {{ this.crops.first = {{ worth: 9 }}; }} reap() {{ this.crops.first.worth++; {last} }}"
        );
        acting(&members, "ctx.after(1e9, 'reap'); ctx.after(1e8, 'ripen');")
    };
    let mut town = played(&rules(""));
    assert_needs_consent(&mut town, &rules("this.barn.push(1);"), r#"["reap"]"#, "failing-timers");
}

#[test]
fn a_timer_that_only_the_patch_refuses_or_that_was_not_tried_needs_consent() {
    let rules = |count: u32, body: &str| {
        let act = format!("for (let it = 0; it < {count}; it++) ctx.after(1e9, 'repay');");
        acting(&format!("repay() {{ {body} }}"), &act)
    };
    let [refusing, reworded] =
        ["no", "never"].map(|it| rules(1, &format!("throw new Illegal('{it}');")));
    let mut town = played(&rules(1, ""));
    assert_needs_consent(&mut town, &refusing, "refuse it", "failing-timers");
    assert_eq!(played(&refusing).activate(0, &reworded, false), Outcome::Taken);
    // The first trial is enough, since a second would take as long again.
    let endless = rules(20, "for (const all = new Uint8Array(1 << 20); ; ) all.fill(1);");
    let outcome = played(&endless).activate(0, &endless, false);
    assert!(matches!(&outcome, Outcome::Illegal(it) if it.ends_with("`--accept untried-timers`")));
}

#[test]
fn a_key_that_no_row_can_have_is_named_so_that_a_migration_can_shorten_it() {
    let mut town = played(&acting("names = {}", "this.names['n'.repeat(2000)] = 5;"));
    let table = "static version = 2; static tables = ['names']; names = {}";
    let plain = format!("{table}; migrate(ctx, old) {{ super.migrate(ctx, old); }}");
    let outcome = town.activate(0, &acting(&plain, ""), false);
    assert!(matches!(&outcome, Outcome::Illegal(it) if it.contains("names.nnn")), "{outcome:?}");
    let short = "for (const it in old.names) this.names[it.slice(0, 99)] = old.names[it];";
    let patch = acting(&format!("{table}; migrate(ctx, old) {{ {short} }}"), "");
    assert_needs_consent(&mut town, &patch, "as a key", "names");
}

#[test]
fn a_patch_in_javascript_is_refused_if_no_rule_could_read_its_tiny_numbers() {
    let module = migrating("super.migrate(ctx, old); this.dust = Array(3000).fill(5e-324);");
    let outcome = played(&acting(FIELDS, EARN)).activate(0, &module, false);
    assert!(
        matches!(&outcome, Outcome::Illegal(why) if why.contains(r#"not load ["dust"]"#)),
        "{outcome:?}"
    );
}

#[test]
fn a_patch_in_rust_drops_no_inner_field_and_leaves_a_state_that_rules_can_load() {
    let rust = Bytes::from(test_games::module("purses"));
    let town = |start: &str| {
        played(&class(&format!(
            "static tables = ['purses']; purses = {{}}; market = {{ gold: 1 }};
            start() {{ for (let it = 0; it < 50000; it++) this.purses[it] = {{ gold: it, is_locked: false }}; {start} }}"
        )))
    };
    assert_eq!(town("").activate(0, &rust, false), Outcome::Taken);
    for (start, words, name) in [
        ("this.market.escrow = 300;", "`market.escrow` would be dropped", "market"),
        ("this.purses[49000].gems = 15;", "`purses.49000.gems` would be dropped", "purses"),
        ("this.purses[7].gold = -1;", "some rows of `purses`", "purses"),
    ] {
        assert_needs_consent(&mut town(start), &rust, words, name);
    }
    let outcome =
        town("this.map = Array(1500).fill(Array(1500).fill(7));").activate(0, &rust, false);
    assert!(
        matches!(&outcome, Outcome::Illegal(why) if why.contains("not load the state")),
        "{outcome:?}"
    );
}

#[test]
fn the_outcome_says_which_topics_have_taken_a_patch() {
    let tables = |version: u32| {
        let members = format!(
            "static version = {version}; static topics = ['lobby', 'north', 'south']; isInHand = false;
            migrate(ctx, old) {{ if (old.isInHand) throw new Illegal('a hand is on'); }}"
        );
        acting(&members, "this.isInHand = !this.isInHand;")
    };
    for (busy, taken) in [("lobby", "north, south"), ("south", "lobby, north")] {
        let mut town = Town::new(&tables(1));
        town.join(1);
        town.converge();
        let deal = (PeerId([9; 32]), Post { topic: busy.parse().ok(), payload: ACT.into() });
        town.order(0, &tables(2), (false, true));
        town.work(0, usize::MAX);
        town.wire.insert(0, deal.clone());
        town.converge();
        let Some((_, Outcome::Illegal(why))) = town.peers[0].outcomes.pop() else {
            panic!("it was taken")
        };
        assert!(why.starts_with(&format!("{PARTLY_TAKEN}: {taken}.")), "{why}");
        assert!(why.contains(&format!("again: {busy} (")) && why.contains("a hand is on"), "{why}");
        town.wire.push(deal);
        assert_eq!(town.activate(0, &tables(2), false), Outcome::Taken);
    }
}

#[test]
fn the_owner_signs_only_what_it_has_asked_for() {
    let (mut world, module) = (World::new(OWNER.id()), &b"rules"[..]);
    world.set_module([1; 32]);
    let terms = Terms { serial: 1, module: ModuleId::of(module).0, base: None };
    let sign = |named: &World, terms, rescue| {
        Mandate::sign(
            (&OWNER, Some(&world)),
            &draft(named, terms, Some(HistoryId(7))),
            (module, rescue),
            true,
        )
    };
    let signed = Mandate::of_signed(&sign(&world, terms, false).unwrap()).unwrap();
    assert!(matches!(&signed.0, Authority::Signed(it) if it.terms(&world) == Some(terms)));
    let request = Mandate::of_request(&Mandate::request(&OWNER, module)).unwrap().0;
    for mandate in [signed, request] {
        assert!(mandate.check(&world, module).is_ok() && mandate.check(&world, b"other").is_err());
    }
    let base = Some(Base { position: Position(0), time_ms: 0, native: None, replays: false });
    assert!(sign(&world, Terms { base, ..terms }, true).is_ok());
    assert!(sign(&World::new(OWNER.id()), terms, false).is_err());
    for other in [
        Terms { base, ..terms },
        Terms { serial: u64::MAX, ..terms },
        Terms { module: [2; 32], ..terms },
    ] {
        assert!(sign(&world, other, false).is_err(), "{other:?}");
    }
}

#[test]
fn only_the_owners_own_peer_can_have_a_first_module_signed() {
    let (world, module) = (World::new(OWNER.id()), &b"rules"[..]);
    let signs = |base, is_own| {
        let draft = draft(&world, Terms { serial: 1, module: ModuleId::of(module).0, base }, None);
        Mandate::sign((&OWNER, Some(&world)), &draft, (module, false), is_own).is_ok()
    };
    let base = Some(Base { position: Position(0), time_ms: 0, native: None, replays: false });
    assert_eq!([signs(None, false), signs(base, false), signs(base, true)], [true, false, true]);
}

/// Each of its numbers is the only one like it in a game.
fn random_value(rng: &mut Rng, depth: u32, last: &mut u64) -> Value {
    let (kind, count) = (if depth == 0 { 0 } else { rng.u8(..3) }, rng.usize(..4));
    let mut parts =
        (0..count).map(|it| (format!("k{it}"), random_value(rng, depth.saturating_sub(1), last)));
    match kind {
        0 => {
            *last += 1;
            json!(*last)
        }
        1 => parts.by_ref().map(|it| it.1).collect(),
        _ => Value::Object(parts.by_ref().collect()),
    }
}

fn numbers(value: &Value) -> Vec<u64> {
    match value {
        Value::Array(items) => items.iter().flat_map(numbers).collect(),
        Value::Object(members) => members.values().flat_map(numbers).collect(),
        _ => Vec::from_iter(value.as_u64()),
    }
}

#[test]
fn a_random_patch_of_a_random_state_is_refused_or_keeps_every_value() {
    const NAMES: [&str; 4] = ["a", "b", "c", "d"];
    const EDITS: [&str; 11] = [
        "super.migrate(ctx, old);",
        "this.X = old.X;",
        "this.fresh = old.X; delete this.X;",
        "delete this.X;",
        "this.X = {};",
        "old.X = {};",
        "this.X = { wrapped: structuredClone(old.X) };",
        "this.X = { ...Object.values(old.X ?? {}).slice(1) };",
        "if (Array.isArray(this.X)) this.X.shift();",
        "for (const it of Object.values(this.X ?? {})) delete it.k1;",
        "this.X = {}; for (let at = 0; at < old.X?.length; at++) this.X[`n${at}`] = old.X[at];",
    ];
    let mut outcomes = [0; 2];
    for seed in 0..150 {
        let (mut rng, mut last) = (Rng::with_seed(seed), 0);
        let mut declare = |rng: &mut Rng| {
            let names = NAMES.into_iter().filter(|_| rng.u8(..5) > 0).collect::<Vec<_>>();
            let fields =
                Vec::from_iter(names.into_iter().map(|it| (it, random_value(rng, 2, &mut last))));
            let tables = Vec::from_iter(
                fields.iter().filter(|it| it.1.is_object() && rng.bool()).map(|it| it.0),
            );
            let text =
                String::from_iter(fields.iter().map(|(name, value)| format!("{name} = {value};")));
            (
                format!("static tables = {tables:?}; {text}"),
                fields.iter().map(|it| it.0).collect::<Vec<_>>(),
            )
        };
        let ((old, old_names), (new, new_names)) = (declare(&mut rng), declare(&mut rng));
        let deleted = rng.choice(&old_names).filter(|it| {
            rng.bool() && new_names.contains(it) && !old.contains(&format!("\"{it}\""))
        });
        let act = deleted.map(|it| format!("delete this.{it};")).unwrap_or_default();
        let edits = (0..rng.usize(..4)).map(|at| {
            let edit =
                if at == 0 && rng.u8(..4) > 0 { EDITS[0] } else { rng.choice(EDITS).unwrap() };
            edit.replace('X', rng.choice(NAMES).unwrap())
        });
        let edits = String::from_iter(edits);
        let migration =
            if edits.is_empty() { edits } else { format!("migrate(ctx, old) {{ {edits} }}") };
        let abis = rng.choice([[1, 1], [1, 2], [2, 2], [2, 2]]).unwrap();
        let patch = format!("static version = 2; {new} {migration}");
        let mut town = played(&of_abi(abis[0], &acting(&old, &act)));
        let before = town.read(0, &[]);
        let is_taken =
            town.activate(0, &of_abi(abis[1], &acting(&patch, "")), false) == Outcome::Taken;
        let after = town.read(0, &[]);
        let story = format!("seed {seed}, ABIs {abis:?}: {before} became {after} by {patch}");
        assert!(is_taken || before == after, "{story}");
        assert!(numbers(&before).iter().all(|it| numbers(&after).contains(it)), "{story}");
        let is_new = |it: &u64| !numbers(&before).contains(it);
        assert!(deleted.is_none_or(|it| !numbers(&after[it]).iter().any(is_new)), "{story}");
        outcomes[usize::from(is_taken)] += 1;
    }
    assert!(outcomes.iter().all(|it| *it > 30), "{outcomes:?}");
}

/// It has had its one turn, as a move that fails has (journal 9412).
#[test]
#[should_panic(expected = "the timer is lost")]
fn known_issue_a_timer_whose_rule_has_failed_does_not_run_once_that_is_mended() {
    let rules = |body| acting(&format!("paid = 0; pay() {{ {body} }}"), "ctx.after(1, 'pay');");
    let mut town = played(&rules("this.piad.more++;"));
    town.round();
    assert!(town.peers[0].news.iter().any(|it| matches!(it.news, News::Failed(_))));
    assert_eq!(town.activate(0, &rules("this.paid++;"), false), Outcome::Taken);
    town.round();
    assert_eq!(town.read(0, &["paid"]), 1, "the timer is lost");
}

const ODD_KEY: &str = "$serde_json::private::RawValue";

#[test]
fn a_timer_and_news_may_have_any_key_from_abi_2_on() {
    let value = json!([{ "a": [1, { ODD_KEY: "2" }] }]);
    let ring = "rung = null; ring(ctx, it) { this.rung = JSON.stringify(it); ctx.tell(it); }";
    let module = acting(ring, &format!("ctx.after(1, 'ring', {value});"));
    let [mut old, mut town] = [of_abi_1(&module), module].map(|it| played(&it));
    [&mut old, &mut town].into_iter().for_each(Town::round);
    assert_eq!(
        [old.read(0, &["rung"]), town.read(0, &["rung"])],
        [json!(null), json!(value.to_string())]
    );
    let told = town.peers[0].news.iter().find(|it| matches!(it.news, News::Told(_))).unwrap();
    assert!(crate::Line::of(told).to_string().contains(&value.to_string()));
}

#[test]
fn a_rule_fails_rather_than_have_two_keys_beside_that_one_merged() {
    let act = format!(r"ctx.tell({{ '{ODD_KEY}': 1, '\ud800': 2, '\ud801': 3 }}); this.count++;");
    assert_eq!(played(&acting("count = 0", &act)).read(0, &["count"]), 0);
}

#[test]
fn no_key_that_a_player_chooses_hides_a_loss() {
    let first = acting("bag = {}", &format!("this.bag = {{ axe: 5, odd: {{ '{ODD_KEY}': 1 }} }};"));
    let patch = "static version = 2; migrate(ctx, old) { this.bag = { odd: old.bag.odd }; }";
    assert_needs_consent(&mut played(&first), &acting(patch, ""), "`bag.axe` would be", "bag");
}

/// TypeScript's own output reads the constant from the namespace each time, and no alias is followed (journal 9409).
#[test]
#[should_panic(expected = "the namespace has kept its old constant")]
fn known_issue_a_namespace_does_not_see_its_constant_replaced_through_an_alias() {
    let file = tempfile::Builder::new().suffix(".ts").tempfile().unwrap();
    let source = r#"import { Game } from "murmuration-peer";
        namespace Shop { export const price = 1; export function cost() { return price; } }
        const alias: any = Shop; alias.price = 2;
        export default class extends Game { static moves = { act: [] }; paid = 0; act() { this.paid = Shop.cost(); } }"#;
    std::fs::write(&file, source).unwrap();
    let town = played(&murmuration_script::build(file.path()).unwrap().into());
    assert_eq!(town.read(0, &["paid"]), 2, "the namespace has kept its old constant");
}
