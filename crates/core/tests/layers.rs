//! The core is layered: a file names only its own folder and lower levels, and no files form a cycle.
//! The chain's crate, which is below it, and the lab are held to the same. Every other crate is held to having no cycle.
//!
//! Comments and unit tests are not read, since neither makes one part of the protocol depend on
//! another.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// Folders, from the lowest level up. Those of one level may not name each other. One that is listed inside another is no part of it.
type Levels = &'static [&'static [&'static str]];

/// The lowest are what the core's root takes from the chain's crate.
const CORE: Levels = &[
    &["types", "vote", "params", "chain"],
    &["timeouts", "stages"],
    &["wire", "store"],
    &["io"],
    &["net"],
    &["gossip"],
    &["council"],
    &["council/draft", "council/suggestion", "council/timing"],
    &["council/round"],
    &["council/window"],
    &["council/ballot"],
    &["context"],
    &["forecheck"],
    &["replica"],
    &["sync", "members"],
    &["gossip/spread", "restart", "recoveries", "snapshots", "heads"],
    &["publish", "council/voting"],
    &["peer"],
];

const CHAIN: Levels = &[
    &["types", "vote"],
    &["params", "numbering", "gate", "hub_lot"],
    &["change", "census", "client_event"],
    &["parcel", "roster", "clients"],
    &["sum", "recovery", "shares", "carried", "tempo"],
    &["signed_last"],
    &["council", "histories", "handover"],
    &["proof", "draw", "small_councils", "snapshots", "version", "trusteeship"],
    &["block"],
    &["keys", "receipts", "topics"],
    &["ledger"],
    &["marks", "memo", "lab", "descent"],
    &["verifier", "archive"],
];

const LAB: Levels = &[
    &["units", "link"],
    &["figures", "council"],
    &["scenario"],
    &["schedule"],
    &["history", "progress"],
    &["report", "sim"],
    &["check", "cheat", "textbook"],
    &["args"],
    &["run", "fuzz", "misses", "recording", "swarm"],
    &["suite", "main"],
];

/// The only files that may form a cycle, by the start of their path. A state's fields, its tables and their JSON call each
/// other, as do a module's rules and its entry points. A change to either crate also changes Skyreach's committed module.
const KNOTS: &[&str] = &["crates/rules/", "examples/skyreach/"];

/// The code of each module, by its path below `src`, such as `net/link`. The root's path is empty.
type Sources = BTreeMap<String, String>;

fn read_sources(dir: &Path, module: &str, sources: &mut Sources) {
    for entry in fs::read_dir(dir).unwrap() {
        let path = entry.unwrap().path();
        let name = match path.file_stem().unwrap().to_str().unwrap() {
            "tests" => continue,
            "lib" | "mod" => module.to_owned(),
            name => child(module, name),
        };
        if path.is_dir() {
            read_sources(&path, &name, sources);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            sources.insert(name, shipped_code(&fs::read_to_string(path).unwrap()));
        }
    }
}

/// The text without its comments and its inline tests, which rustfmt closes in column one.
fn shipped_code(text: &str) -> String {
    let mut lines = text.lines().map(|line| line.split("//").next().unwrap()).peekable();
    let mut code = Vec::new();
    while let Some(line) = lines.next() {
        let opens_module = |next: &&str| next.contains("mod ") && next.ends_with('{');
        let opens_test = |next: &&str| next.ends_with("test]");
        if line == "#[cfg(test)]"
            && lines.peek().is_some_and(|it| opens_module(it) || opens_test(it))
        {
            lines.find(|&line| line == "}");
        } else {
            code.push(line);
        }
    }
    code.join("\n")
}

fn child(module: &str, name: &str) -> String {
    if module.is_empty() { name.to_owned() } else { format!("{module}/{name}") }
}

fn parent(module: &str) -> &str {
    module.rsplit_once('/').map_or("", |(parent, _)| parent)
}

/// Reads a path such as `a::{b, c::d}` off the front of `code`, and returns one path for each leaf.
fn read_paths<'a>(code: &mut &'a str) -> Vec<Vec<&'a str>> {
    *code = code.trim_start();
    let mut paths = Vec::new();
    if code.starts_with('{') {
        while !code.starts_with('}') {
            *code = &code[1..];
            paths.extend(read_paths(code).into_iter().filter(|path| path != &[""]));
            *code = code.trim_start_matches(|c| c != ',' && c != '}');
        }
        *code = &code[1..];
        return paths;
    }
    let length = code.find(|c| !is_word(c) && c != '*').unwrap_or(code.len());
    let (name, rest) = code.split_at(length);
    *code = rest.strip_prefix("::").unwrap_or(rest);
    paths = if rest.starts_with("::") { read_paths(code) } else { vec![Vec::new()] };
    paths.iter_mut().for_each(|path| path.insert(0, name));
    paths
}

fn is_word(c: char) -> bool {
    c.is_alphanumeric() || c == '_'
}

/// Every path with more than one segment in `code`.
fn paths_in(mut code: &str) -> Vec<Vec<&str>> {
    let mut paths = Vec::new();
    while let Some(start) = code.find(is_word) {
        code = &code[start..];
        paths.extend(read_paths(&mut code).into_iter().filter(|path| path.len() > 1));
    }
    paths
}

/// The module that defines what `path` names in `module`, following exports.
/// The root's are not followed where levels are checked, since its code is left out there.
fn resolve(sources: &Sources, module: &str, path: &[&str]) -> String {
    let Some((&name, rest)) = path.split_first() else { return module.to_owned() };
    let inner = child(module, name);
    match name {
        "crate" => resolve(sources, "", rest),
        "super" => resolve(sources, parent(module), rest),
        "self" => resolve(sources, module, rest),
        _ if sources.contains_key(&inner) => resolve(sources, &inner, rest),
        _ => {
            let uses = sources[module].split(';').filter_map(|item| item.split_once("use "));
            let mut paths = uses.flat_map(|(_, path)| paths_in(path));
            let origin = paths.find(|it| it.last() == Some(&name) && is_ours(sources, module, it));
            origin.map_or(module.to_owned(), |path| resolve(sources, module, &path))
        }
    }
}

fn is_ours(sources: &Sources, module: &str, path: &[&str]) -> bool {
    ["crate", "super", "self"].contains(&path[0]) || sources.contains_key(&child(module, path[0]))
}

/// Which module names which, as (importer, imported).
type Imports = BTreeSet<(String, String)>;

/// A type's methods can be spread over its module's files, so each of those may name a module that `is_spread`.
fn imports(sources: &Sources, is_spread: fn(&str) -> bool) -> Imports {
    let mut imports = Imports::new();
    for (module, code) in sources.iter().filter(|(module, _)| !module.is_empty()) {
        for path in paths_in(code).iter().filter(|path| is_ours(sources, module, path)) {
            let target = resolve(sources, module, path);
            if target != *module && !(target == parent(module) && is_spread(&target)) {
                imports.insert((module.clone(), target));
            }
        }
    }
    imports
}

/// The innermost listed folder that a module is in, or the root.
fn folder(levels: Levels, mut module: &str) -> &str {
    while !module.is_empty() && !levels.iter().any(|level| level.contains(&module)) {
        module = parent(module);
    }
    module
}

/// The root is above everything: its exports hide where a name comes from.
fn level(levels: Levels, module: &str) -> usize {
    let listed = levels.iter().position(|level| level.contains(&folder(levels, module)));
    assert!(listed.is_some() || module.is_empty(), "give `{module}` a place among the levels");
    listed.unwrap_or(levels.len())
}

/// Whether imports lead from `from` to `to`.
fn leads_to(imports: &Imports, from: &str, to: &str) -> bool {
    let (mut seen, mut next) = (BTreeSet::new(), vec![from]);
    while let Some(module) = next.pop() {
        if seen.insert(module) {
            let own = imports.iter().filter(|(importer, _)| importer == module);
            next.extend(own.map(|(_, target)| target.as_str()));
        }
    }
    seen.contains(to)
}

fn fault(levels: Levels, imports: &Imports, (from, to): &(String, String)) -> Option<&'static str> {
    if folder(levels, from) == folder(levels, to) && !folder(levels, to).is_empty() {
        leads_to(imports, to, from).then_some("in a cycle")
    } else {
        (level(levels, to) >= level(levels, from)).then_some("not downward")
    }
}

fn any_but_the_root(module: &str) -> bool {
    !module.is_empty()
}

fn faults(levels: Levels, sources: &Sources, is_spread: fn(&str) -> bool) -> Vec<String> {
    let mut sources = sources.clone();
    sources.insert(String::new(), String::new());
    let all = imports(&sources, is_spread);
    let describe =
        |it @ (from, to): &_| fault(levels, &all, it).map(|why| format!("{from} -> {to}: {why}"));
    all.iter().filter_map(describe).collect()
}

fn assert_layered((name, levels): (&str, Levels), is_spread: fn(&str) -> bool) {
    let mut sources = Sources::from_iter(levels[0].iter().map(|&it| (it.into(), String::new())));
    let src = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../{name}/src"));
    read_sources(&src, "", &mut sources);
    let faults = faults(levels, &sources, is_spread);
    assert!(faults.is_empty(), "in {name}:\n{}\n", faults.join("\n"));
}

#[test]
fn imports_go_downward_and_form_no_cycle() {
    for code in [("chain", CHAIN), ("core", CORE), ("lab", LAB)] {
        assert_layered(code, any_but_the_root);
    }
}

#[test]
fn only_listed_modules_of_the_protocol_form_a_cycle_with_their_own_files() {
    assert_layered(("chain", CHAIN), |it| ["clients", "ledger"].contains(&it));
    assert_layered(("core", CORE), |it| {
        [
            "peer",
            "council/exchange",
            "members/membership",
            "restart",
            "gossip/spread",
            "sync/catchup",
        ]
        .contains(&it)
    });
}

/// The imports that are part of a cycle. A file may name the modules that it is inside, whose types it can extend.
fn cycles(sources: &Sources) -> Vec<String> {
    let mut all = imports(sources, any_but_the_root);
    all.retain(|(from, to)| !from.starts_with(&format!("{to}/")));
    let in_a_cycle = all.iter().filter(|(from, to)| leads_to(&all, to, from));
    in_a_cycle.map(|(from, to)| format!("{from} -> {to}")).collect()
}

#[test]
fn no_crate_has_a_cycle() {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut folders = vec!["bindings/browser/wasm".to_owned()];
    for group in ["crates", "examples", "bench"] {
        let names = fs::read_dir(repository.join(group)).unwrap().map(|it| it.unwrap().file_name());
        folders.extend(names.map(|name| format!("{group}/{}/src", name.display())));
    }
    folders.retain(|it| {
        repository.join(it).is_dir() && !KNOTS.iter().any(|knot| it.starts_with(knot))
    });
    assert!(folders.len() > 10, "only {folders:?} were found");
    for folder in folders {
        let mut sources = Sources::from([Default::default()]);
        read_sources(&repository.join(&folder), "", &mut sources);
        assert_eq!(
            cycles(&sources),
            [""; 0],
            "in {folder}; move what these files share into one of its own"
        );
    }
}

#[test]
fn a_cycle_through_the_roots_exports_is_found() {
    let files = [("", "pub use a::A;"), ("a", "use crate::b::B;"), ("b", "use crate::A;")];
    let sources = files.map(|(name, code)| (name.into(), code.into())).into();
    assert_eq!(cycles(&sources), ["a -> b", "b -> a"]);
}

#[test]
fn each_kind_of_wrong_import_is_found() {
    let with = |code: &str| {
        let files = [
            ("", "pub use types::Round;"),
            ("types", "pub struct Round;"),
            ("wire", ""),
            ("net", ""),
            ("store", "pub use self::b::B;"),
            ("store/a", code),
            ("store/b", "use super::c::C;"),
            ("store/c", "use crate::store::a::A;"),
        ];
        faults(
            CORE,
            &files.map(|(name, code)| (name.into(), shipped_code(code))).into(),
            any_but_the_root,
        )
    };
    let sound = "use crate::types::Round; // crate::net\n#[cfg(test)]\nmod tests {\n crate::net\n}";
    assert_eq!(with(sound), [""; 0]);
    assert_eq!(with("fn f() { crate::net::send() }"), ["store/a -> net: not downward"]);
    let nested = "use crate::{types::{Round as R}, wire::*,\n};";
    assert_eq!(with(nested), ["store/a -> wire: not downward"]);
    assert_eq!(with("use crate::Round;"), ["store/a -> : not downward"]);
    assert!(with("use super::B;").contains(&"store/a -> store/b: in a cycle".into()));
}

/// The paths of source files that a page gives in backticks.
fn files_named(page: &str) -> impl Iterator<Item = &str> {
    page.split('`').filter(|word| word.ends_with(".rs") && !word.contains(' '))
}

#[test]
fn the_guides_name_files_that_exist_and_the_reading_order_fits_one_sitting() {
    let core = Path::new(env!("CARGO_MANIFEST_DIR"));
    let read = |name: &str| {
        let (base, name) = match name.split_once('/') {
            Some(("crates", _)) => ("../..", name),
            Some(("chain", name)) => ("../chain/src", name),
            _ => ("src", name),
        };
        fs::read_to_string(core.join(base).join(name)).unwrap_or_else(|_| panic!("no {name}"))
    };
    let (front_page, map) = (read("lib.rs"), read("../../../ARCHITECTURE.md"));
    files_named(&front_page).chain(files_named(&map)).for_each(|name| drop(read(name)));

    let order = front_page.split("//! # ").find(|it| it.starts_with("Reading order")).unwrap();
    let files = files_named(order).chain(["lib.rs"]);
    let lines: usize = files.map(|name| read(name).lines().count()).sum();
    assert!(lines < 2000, "the reading order has grown to {lines} lines");
}
