use murmuration_script::{build, build_into};
use serde_json::json;

use crate::support::{IMPORT, Playing, assert_has, class, folder, load};

const FILES: [(&str, &str); 6] = [
    (
        "rules/game.ts",
        r#"import { Context, Game } from "murmuration-client";
import type { Missing } from "./nowhere.js";
import { Kind, Price } from "./kinds.js";
import { double } from "../common";
import prices from "./prices.json" with { type: "json" };

abstract class Base<T> extends Game {
  declare unset: T;
  maybe?: string;
}
namespace Tax { export const RATE = 3; }
export default class extends Base<Missing> {
  private seen = [Kind.Ore, Kind[1], new Price(4).coins, double(prices.ore), Tax.RATE] satisfies unknown[];
  text = `two
lines`;
  override start(ctx: Context): void {}
}
"#,
    ),
    (
        "rules/kinds.ts",
        "export enum Kind { Ore, Wood }\nexport class Price { constructor(readonly coins: number) {} }",
    ),
    ("rules/kinds.js", "throw new Error('this is stale output');"),
    ("rules/prices.json", "{\n\"ore\": 21}"),
    ("common/index.js", "export * from './double.js';"),
    (
        "common/double.js",
        "import '../common/index.js'; import twice from './double.js'; export default (it) => 2 * it; export { twice as double };",
    ),
];

#[test]
fn typescript_and_its_imports_are_built() {
    let game = Playing::start(&load(&FILES).unwrap());
    assert_eq!(game.json(), json!({"seen": [0, "Wood", 4, 42, 3], "text": "two\nlines"}));
}

#[test]
fn the_same_files_give_the_same_module_in_any_folder_and_as_windows_saves_them() {
    let saved = FILES.map(|(_, text)| format!("\u{feff}{}", text.replace('\n', "\r\n")));
    let windows = Vec::from_iter(FILES.iter().zip(&saved).map(|(file, text)| (file.0, &**text)));
    let built = [&FILES[..], &windows].map(|it| build(folder(it).path().join(it[0].0)).unwrap());
    assert!(built[0] == built[1]);
}

#[test]
fn a_mistake_is_named_with_its_file_and_line() {
    for (line, words) in [
        ("let = = 1", "Unexpected token"),
        ("let first = 2;", "already been declared"),
        ("/(/.test('')", "regular expression"),
        ("import './absent.js';", "there is no file \"./absent.js\""),
        ("import 'node:fs';", "but not \"node:fs\""),
        ("import { Session } from 'murmuration-peer'; Session;", "a file of its own"),
        ("import { absent } from './game.js'; absent;", "absent"),
        ("import('./game.js');", "`import()`"),
        ("class Marked { @first act() {} }", "SyntaxError"),
        ("const fs = require('fs');", "require is not defined"),
        ("const seed = Math.random();", "ctx.draw"),
    ] {
        let game = format!("{IMPORT} import './other.ts'; export default class extends Game {{}}");
        let other = format!("let first: number = 1;\n\n// é\n{line}\n");
        let error = load(&[("game.js", &game), ("other.ts", &other)]).unwrap_err();
        assert_has(&error, "other.ts:4");
        assert_has(&error, words);
    }
    assert_has(&load(&[("game.py", "")]).unwrap_err(), "must end in .js");
    assert_has(&build("absent.js").unwrap_err().to_string(), "cannot read absent.js");
}

#[test]
fn a_class_that_cannot_be_played_is_refused_on_loading() {
    for (members, words) in [
        ("static moves = { buy: [] }", "the move buy needs a method"),
        ("static moves = { buy: ['int'] }; buy() {}", "among integer, number"),
        ("static moves = { buy: [] }; async buy() {}", "buy must run to its end"),
        ("*start() {}", "start must run to its end"),
        ("async migrate() {}", "migrate must run to its end"),
        ("static tables = ['land']", "the table land must be a field"),
        ("static tables = ['land']; land = []", "the table land must be a field"),
        ("static tables = 'land'", "an array of names"),
        ("static version = 1.5", "a whole number"),
        ("index = { by: new Map() }", "cannot hold an instance of Map in index.by"),
        ("buy = () => {}", "cannot hold a function in buy"),
    ] {
        assert_has(&class(members).unwrap_err(), words);
    }
    for text in
        ["", "export default class {}", &format!("{IMPORT} export class A extends Game {{}}")]
    {
        assert_has(&load(&[("game.js", text)]).unwrap_err(), "game.js must have a default export");
    }
}

#[test]
#[cfg(unix)]
fn a_linked_folder_gives_the_module_that_a_copy_gives() {
    let game = format!("{IMPORT} import './shared/a.js'; export default class extends Game {{}}");
    let files = |place| {
        [("a.js", "import './b.js';"), ("b.js", "")].map(|it| (format!("{place}/{}", it.0), it.1))
    };
    let [copied, linked] = ["game/shared", "elsewhere/common"].map(|place| {
        let [a, b] = files(place);
        folder(&[("game/game.js", &game), (&a.0, a.1), (&b.0, b.1)])
    });
    std::os::unix::fs::symlink("../elsewhere/common", linked.path().join("game/shared")).unwrap();
    let built = [copied, linked].map(|it| build(it.path().join("game/game.js")).unwrap());
    assert!(built[0] == built[1]);
}

#[test]
fn a_module_replaces_only_a_module_and_only_once_it_has_been_tried() {
    let folder = folder(&[("prices.js", "export {}"), ("empty.ts", ""), ("world", "name = 1")]);
    let write = |out: &str, module: &[u8], is_sound: bool| {
        let try_out = |_: &[u8]| is_sound.then_some(()).ok_or("unsound".into());
        let written = build_into(&folder.path().join(out), || Ok(module.into()), try_out);
        written.map_err(|it: Box<dyn std::error::Error>| it.to_string())
    };
    let read = |name: &str| std::fs::read(folder.path().join(name)).ok();
    for out in ["prices.js", "empty.ts", "world", "new.JSON", "."] {
        let before = read(out);
        assert_has(&write(out, b"\0asm", true).unwrap_err(), "game.wasm");
        assert_eq!(read(out), before);
    }
    for (module, is_sound, kept) in [(b'1', true, b'1'), (b'2', false, b'1'), (b'3', true, b'3')] {
        let written = write("new/game.wasm", &[0, b'a', b's', b'm', module], is_sound);
        assert_eq!((written.is_ok(), read("new/game.wasm").unwrap()[4]), (is_sound, kept));
    }
}
