use murmuration_module::{Limits, State, Verdict};
use serde_json::json;

use crate::support::Playing;

#[test]
fn any_name_is_an_ordinary_key() {
    let keys =
        ["__proto__", "constructor", "toString", "toJSON", "length", "", "-1", "07", "a\0b", "é😀"];
    for key in keys {
        let mut game = Playing::evaluating();
        let code = "for (const it of [this.t, this.d, (this.x = {})]) { ctx.tell([a in it, it[a] ?? null]); (it[a] ??= {})[a] = 1; }";
        let ran = game.play(json!(["act", code, key]));
        assert_eq!(Vec::from_iter(ran.told.iter().map(String::as_str)), ["[false,null]"; 3]);
        let each = json!({ key: { key: 1 } });
        assert_eq!(game.json(), json!({"t": each, "d": each, "x": each, "l": []}));
        assert_eq!(game.act("ctx.tell([{ ...this.t }, { ...this.d }])"), json!([each, each]));
    }
    let mut game = Playing::evaluating();
    assert_eq!(
        game.act("ctx.tell([this.t.hasOwnProperty('a'), `${this.d}`])"),
        json!([false, "[object Object]"])
    );
    assert_eq!(
        game.act("ctx.tell(['\\ud800', 'k'.repeat(2000)].some((it) => it in this.t))"),
        false
    );
}

#[test]
fn what_a_rule_changes_outside_the_state_is_forgotten() {
    let mut game = Playing::evaluating();
    for _ in 0..2 {
        let code = "this.d.bag = this.constructor.START; this.d.bag.gold++; ctx.tell([this.d.bag, [].added ?? 0]); Array.prototype.added = 1";
        assert_eq!(game.act(code), json!([{"gold": 2}, 0]));
    }
}

#[test]
fn a_value_is_stored_in_one_form_and_comes_back() {
    let mut game = Playing::evaluating();
    game.act(r#"this.d = { z: -0, 10: 1e21, 9: 0.1, gone: undefined, a: "\"\\\n\u0001é😀\ud800", m: "ab".match(/b/) }; this.gold = 99"#);
    let stored = r#"{"9":0.1,"10":1e+21,"a":"\"\\\n\u0001é😀\ud800","gold":10,"m":["b"],"z":0}"#;
    assert_eq!(game.state.value_at(&["d"]).unwrap(), stored);
    assert_eq!(game.act(r#"ctx.tell(this.d.a === "\"\\\n\u0001é😀\ud800")"#), true);
    game.act("this.x = 'é'.repeat(1e5); this.l = undefined");
    assert_eq!(
        game.act("ctx.tell([this.x.length, Object.keys(this)])"),
        json!([100_000, ["d", "t", "x"]])
    );
}

#[test]
fn any_json_that_a_player_sends_is_read_as_json_parse_reads_it() {
    const TOKENS: &str = r#"0 -0 7 -7 2147483648 999999999999999 9007199254740993 1.5 1e3 -1E-3 1e+2 true false null "" "0" "7" "07"
        "plain~text,over]eight}bytes" "é" "\"" "\\" "ends\\" "a\u0000\n\/" "\ud83d\ude00😀" "\ud800" "__proto__" "4294967295""#;
    fn generate(rng: &mut fastrand::Rng, depth: usize) -> String {
        let token = |rng: &mut fastrand::Rng, start| {
            let fit = TOKENS.split_whitespace().filter(|it| it.starts_with(start));
            rng.choice(Vec::from_iter(fit)).unwrap()
        };
        let space = *rng.choice(&["", "", " ", "\r\n\t"]).unwrap();
        let (kind, count) = (rng.usize(..depth.min(2) + 1), rng.usize(..5));
        let members = Vec::from_iter((0..count * kind.min(1)).map(|_| {
            let key = if kind == 2 {
                format!("{space}{}{space}:", token(rng, "\""))
            } else {
                String::new()
            };
            key + &generate(rng, depth - 1)
        }));
        let [open, close] = [[token(rng, ""), ""], ["[", "]"], ["{", "}"]][kind];
        format!("{space}{open}{space}{}{close}{space}", members.join(","))
    }
    let mut game = Playing::evaluating();
    for seed in 0..2000 {
        let json = generate(&mut fastrand::Rng::with_seed(seed), 4);
        let code =
            format!("ctx.tell(JSON.stringify(a) === JSON.stringify(JSON.parse({})))", json!(json));
        let input = format!(r#"["move",["act",{},{json}],"","",0,0,null,null]"#, json!(code));
        let ran = game.instance.run(&mut game.state, input.as_bytes(), Limits::RULE).unwrap();
        assert_eq!(Vec::from_iter(ran.told.iter().map(String::as_str)), ["true"], "{json}");
    }
}

#[test]
fn a_rule_pays_only_for_what_it_touches_and_writes_only_what_it_changes() {
    let mut game = Playing::evaluating();
    let rule = json!(["act", "this.t[7] = { n: 1 }; this.d.n = 1", null]);
    let small = game.play(rule.clone()).steps;
    let fill = "for (let at = 0; at < 20000; at++) this.l[at] = this.t[at] = { n: 0 }; this.d = {}";
    assert_eq!(game.run("move", json!(["act", fill, null]), Limits::LARGE).verdict, Verdict::Taken);
    assert!(game.play(rule.clone()).steps < small * 5 / 4);
    let unwritten = game.run("move", rule, Limits { written_bytes: 0, ..Limits::RULE });
    assert_eq!(unwritten.verdict, Verdict::Taken);
}

#[test]
fn a_rule_has_its_context_and_sets_timers() {
    let mut game = Playing::evaluating();
    let code = "const { after, showdown } = ctx; after(1.9, 'ring', [1]); console.log('at', { now: ctx.now });
        showdown({ name: 7, commitMs: 2, revealMs: 3, players: [ctx.player] }, 'ring');
        ctx.tell([ctx.account, ctx.position, ctx.topic, ctx.revealed])";
    let ran = game.play(json!(["act", code, null]));
    assert_eq!((ran.told[0].as_str(), &*ran.log[0]), (r#"["ann",7,null,null]"#, r#"at {"now":5}"#));
    let timers = Vec::from_iter(ran.timers.iter().map(|it| (it.after_ms, it.call.as_str())));
    assert_eq!(timers, [(1, r#"["ring",[1]]"#), (2, r#"["ring"]"#)]);
    let showdown = ran.timers[1].showdown.clone().unwrap();
    assert_eq!((&*showdown.name, showdown.reveal_ms, showdown.players), ("7", 3, vec![[0xab; 32]]));
    game.run("timer", json!(["ring", [1]]), Limits::RULE);
    assert_eq!(game.json()["d"], json!({"rang": [1]}));
}

#[test]
fn any_number_is_stored_as_javascript_writes_it_and_comes_back() {
    let (mut rng, mut game) = (fastrand::Rng::with_seed(1), Playing::evaluating());
    for _ in 0..100 {
        let mut number = || {
            let digits = rng.choice(["0123456789", "09", "0001"]).unwrap().as_bytes();
            let digits = String::from_iter(
                (0..rng.usize(1..19)).map(|_| *rng.choice(digits).unwrap() as char),
            );
            format!("{}{digits}e{}", rng.choice(["", "-"]).unwrap(), rng.i32(-18..3))
        };
        let texts = Vec::from_iter((0..300).map(|_| number()));
        let ran =
            game.play(json!(["act", "ctx.tell(JSON.stringify(this.l = a.map(Number)))", texts]));
        assert_eq!(json!(game.state.value_at(&["l"])).to_string(), ran.told[0].as_str());
        assert_eq!(
            json!(game.act("ctx.tell(JSON.stringify(this.l))")).to_string(),
            ran.told[0].as_str()
        );
    }
}

#[test]
fn a_move_has_the_steps_for_a_field_of_many_prices() {
    let mut game = Playing::evaluating();
    let fill = "this.l = Array.from({ length: 30000 }, (_, at) => -at / 100)";
    game.run("move", json!(["act", fill, 0]), Limits::LARGE);
    assert_eq!(game.act("ctx.tell(this.l.pop())"), -299.99);
}

#[test]
fn a_move_has_the_steps_for_ordinary_searches_and_sorts() {
    let search = "const side = SIZE, seen = new Set(['0,0']), queue = [[0, 0]];
        for (const [x, y] of queue) for (const [dx, dy] of [[0, 1], [1, 0], [0, -1], [-1, 0]]) {
            const [nx, ny] = [x + dx, y + dy], key = `${nx},${ny}`;
            if (nx >= 0 && ny >= 0 && nx < side && ny < side && !seen.has(key)) seen.add(key), queue.push([nx, ny]);
        }
        ctx.tell(Math.sqrt(seen.size))";
    let sort =
        "const all = Array.from({ length: SIZE }, (_, id) => ({ id, score: (id * 7919) % 10007 }));
        ctx.tell(all.sort((a, b) => b.score - a.score).length)";
    let fill = "for (let at = 0; at < SIZE; at++) this.t[at] = { rent: 1 }; ctx.tell(SIZE)";
    let visit =
        "let sum = 0; for (const it of Object.values(this.t)) sum += it.rent++; ctx.tell(sum)";
    let mut game = Playing::evaluating();
    for (code, size) in
        [(search, 30), (search, 70), (sort, 3_000), (sort, 20_000), (fill, 25_000), (visit, 25_000)]
    {
        let ran = game.play(json!(["act", code.replace("SIZE", &size.to_string()), 0]));
        assert_eq!(
            (ran.verdict, ran.told[0].as_str()),
            (Verdict::Taken, &*size.to_string()),
            "{code}"
        );
    }
}

#[test]
fn any_number_is_kept_to_the_bit() {
    let (mut game, mut rng) = (Playing::evaluating(), fastrand::Rng::with_seed(1));
    for _ in 0..20 {
        let any = |at| if at % 2 == 0 { f64::from_bits(rng.u64(..)) } else { rng.f64() - 0.5 };
        let numbers = Vec::from_iter((0..200).map(any).filter(|it| it.is_finite()));
        assert_eq!(game.play(json!(["act", "this.l = a", numbers])).verdict, Verdict::Taken);
        let bits = game
            .act("ctx.tell([...new BigUint64Array(Float64Array.from(this.l).buffer)].map(String))");
        assert_eq!(bits, json!(Vec::from_iter(numbers.iter().map(|it| it.to_bits().to_string()))));
    }
}

#[test]
fn a_rule_that_fails_after_any_writes_leaves_the_state_as_it_was() {
    let (mut game, mut rng) = (Playing::evaluating(), fastrand::Rng::with_seed(2));
    for _ in 0..300 {
        let mut write = |_| match (rng.u8(..20), rng.u8(..30)) {
            (0, _) => "this.t = {};".into(),
            (1, key) => format!("delete this.f{};", key % 3),
            (2..5, key) => format!("this.f{} = {key};", key % 3),
            (5, key) => format!("this.t[{key}] = 'x'.repeat(2000);"),
            (6..10, key) => format!("delete this.t[{key}];"),
            (value, key) => format!("this.t[{key}] = {value};"),
        };
        let code = String::from_iter((0..30).map(&mut write).take(1 + game.state.count("t")));
        let (before, written_bytes) = (game.state.encode(), rng.u64(..150));
        let ran =
            game.run("move", json!(["act", code, 0]), Limits { written_bytes, ..Limits::RULE });
        if ran.verdict != Verdict::Taken {
            assert!(game.state.encode() == before, "{code}");
            assert_eq!(game.state.root(), State::decode(&before).unwrap().root());
            game.act(&code);
        }
    }
}
