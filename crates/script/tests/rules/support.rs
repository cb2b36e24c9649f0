use std::fs;

use murmuration_module::{Instance, Limits, Module, Ran, State, Verdict};
use serde_json::{Value, json};
use tempfile::TempDir;

pub const IMPORT: &str = r#"import { Game, Illegal } from "murmuration-peer";"#;

pub fn folder(files: &[(&str, &str)]) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in files {
        let path = folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
    folder
}

/// Builds and loads the first of the files.
pub fn load(files: &[(&str, &str)]) -> Result<Module, String> {
    let built = murmuration_script::build(folder(files).path().join(files[0].0));
    Module::load(&built.map_err(|it| it.to_string())?).map_err(|it| it.to_string())
}

pub fn class(members: &str) -> Result<Module, String> {
    load(&[("game.js", &format!("{IMPORT} export default class extends Game {{ {members} }}"))])
}

pub struct Playing {
    pub instance: Instance,
    pub state: State,
}

impl Playing {
    pub fn start(module: &Module) -> Self {
        let state = State::with_tables(&module.manifest().tables);
        let mut it = Self { instance: module.instance(), state };
        assert_eq!(it.run("start", Value::Null, Limits::LARGE).verdict, Verdict::Taken);
        it
    }

    /// A game with the table `t` and the plain fields `d` and `l`, whose move runs any code.
    pub fn evaluating() -> Self {
        let members = r#"static moves = { act: ["string", "any"] }; static tables = ["t"]; t = {}; d = {}; l = [];
            static START = { gold: 1 };
            act(ctx, code, a) { return eval(code); }
            ring(ctx, it) { this.d.rang = it; }
            async lazy() {}
            get gold() { return this.d.gold; }
            set gold(it) { this.d.gold = Math.min(it, 10); }"#;
        Self::start(&class(members).unwrap())
    }

    pub fn run(&mut self, rule: &str, call: Value, limits: Limits) -> Ran {
        let input = json!([rule, call, "ann", "ab".repeat(32), 5, 7, null, null]).to_string();
        self.instance.run(&mut self.state, input.as_bytes(), limits).unwrap()
    }

    pub fn play(&mut self, call: Value) -> Ran {
        self.run("move", call, Limits::RULE)
    }

    /// The last thing that the code tells. It must be taken.
    pub fn act(&mut self, code: &str) -> Value {
        let ran = self.play(json!(["act", code, null]));
        assert_eq!(ran.verdict, Verdict::Taken, "{code}");
        ran.told.last().map_or(Value::Null, |it| serde_json::from_str(it).unwrap())
    }

    /// Why the move failed. It must change nothing.
    pub fn failure(&mut self, call: Value) -> String {
        let before = self.state.root();
        let Verdict::Failed(_, words) = self.play(call.clone()).verdict else {
            panic!("{call} did not fail")
        };
        assert_eq!(self.state.root(), before);
        words
    }

    pub fn patch(&mut self, module: &Module) -> Ran {
        let from = self.instance.module().manifest().version;
        self.instance = module.instance();
        let ran = self.run("migrate", json!({ "from": from }), Limits::LARGE);
        self.state.reshape(&module.manifest().tables);
        ran
    }

    pub fn text(&self) -> String {
        self.state.value_at(&[""; 0]).unwrap()
    }

    pub fn json(&self) -> Value {
        serde_json::from_str(&self.text()).unwrap()
    }
}

#[track_caller]
pub fn assert_has(words: &str, part: &str) {
    assert!(words.contains(part), "{words:?} lacks {part:?}");
}
