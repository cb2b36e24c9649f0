//! A rule does to the host's state what the same code does to plain objects, whichever fields are tables.

use murmuration_module::Verdict;
use serde_json::json;

use crate::support::{Playing, class};

const PARTS: [(&str, &str); 5] = [
    (
        "STATEMENT",
        "PLACE = VALUE | PLACE = VALUE | it = PLACE ??= {} | it[KEY] = VALUE | it = PLACE ?? it | delete PLACE | delete it[KEY] \
         | TABLE = { ...TABLE, [KEY]: VALUE } | it = TABLE = {} | [this.t, this.u] = [this.u, this.t] \
         | TABLE = TABLE | it = TABLE | Object.assign(TABLE, TABLE) | for (const key in TABLE) delete TABLE[key] \
         | this.l.push(VALUE) | this.l.shift() | ctx.tell([KEY in TABLE, Object.keys(TABLE).sort(), Object.keys(this).sort()]) \
         | ctx.tell([PLACE === PLACE, it]) | if (a === b) throw new Illegal('no')",
    ),
    ("PLACE", "TABLE[KEY] | TABLE[KEY] | TABLE[KEY][KEY] | this.kept | this.l[0]"),
    (
        "VALUE",
        "a | b | 0.5 | null | {} | {} | { z: 1, [KEY]: [b] } | it | START | (PLACE ?? 0) | this.l.pop() ?? 1 | TABLE | structuredClone(TABLE)",
    ),
    ("TABLE", "this.t | this.u"),
    ("KEY", "a | b | 1"),
];
const RULES: usize = 24;

fn expand(rng: &mut fastrand::Rng, mut code: String) -> String {
    while let Some((name, choices)) = PARTS.iter().find(|(name, _)| code.contains(name)) {
        code = code.replacen(name, rng.choice(Vec::from_iter(choices.split(" | "))).unwrap(), 1);
    }
    code
}

#[test]
fn generated_rules_do_the_same_to_tables_to_plain_fields_and_to_plain_objects() {
    let keys = json!(["b", "a", "10", 9, -1, 4e9, "", "__proto__", "constructor", "é"]);
    let mut taken = 0;
    for seed in 0..20 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let rules = String::from_iter((0..RULES).map(|at| {
            let body = "STATEMENT;\n".repeat(rng.usize(1..6));
            expand(&mut rng, format!("rule{at}(ctx, a, b) {{ let it = {{}}; const START = this.constructor.START; {body} }}"))
        }));
        let fields = "t: {}, u: {}, l: []";
        let start = |members: &str| {
            let shared =
                "static START = { n: 1 }; static moves = { act: ['integer', 'any', 'any'] };";
            Playing::start(&class(&format!("{shared} {members} {rules}")).unwrap())
        };
        let direct = format!(
            "constructor() {{ super(); Object.assign(this, {{ {fields} }}); }} act(ctx, rule, a, b) {{ this['rule' + rule](ctx, a, b); }}"
        );
        // This one keeps only text in the host's state, and runs each rule on what `JSON.parse` makes of that.
        let mut model = start(&format!(
            "text = JSON.stringify({{ {fields} }});
            act(ctx, rule, a, b) {{
                const state = Object.setPrototypeOf(JSON.parse(this.text), this.constructor.prototype);
                state['rule' + rule](ctx, a, b);
                ctx.tell({{ ...state }});
                this.text = JSON.stringify(state);
            }}"
        ));
        let mut games = ["[]", "['t']", "['t', 'u']"]
            .map(|it| start(&format!("static tables = {it}; {direct}")));
        for turn in 0..100 {
            let [a, b] = [(); 2].map(|()| &keys[rng.usize(..10)]);
            let call = json!(["act", rng.usize(..RULES), a, b]);
            let play = |game: &mut Playing| {
                let ran = game.play(call.clone());
                let told = ran.told.iter().map(|it| serde_json::from_str(it).unwrap());
                (ran.verdict == Verdict::Taken, Vec::<serde_json::Value>::from_iter(told))
            };
            let mut expected = play(&mut model);
            expected.1.pop();
            let state: serde_json::Value =
                serde_json::from_str(model.json()["text"].as_str().unwrap()).unwrap();
            for game in &mut games {
                assert_eq!(play(game), expected, "seed {seed}, turn {turn}: {call}");
                assert_eq!(game.json(), state, "seed {seed}, turn {turn}: {call}");
            }
            taken += usize::from(expected.0);
        }
    }
    assert!(taken > 800, "only {taken} moves were taken");
}
