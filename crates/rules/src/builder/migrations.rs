//! Lists a hash of each `Patch`'s source in the module, so that the owner's peer can tell when one has changed.

use std::collections::BTreeSet;
use std::path::Path;

use proc_macro2::{Delimiter, TokenStream, TokenTree};

const SECTION: &str = "murmuration-source";

/// The files in one of Cargo's lists of what an artifact depends on.
fn files(list: &str) -> Vec<String> {
    let list = list.lines().next().unwrap_or_default().replace("\\ ", "\0");
    list.split(' ').skip(1).map(|it| it.replace('\0', " ")).collect()
}

/// Adds a line for each `impl Patch<..> for .. { .. }`. Comments and layout do not count.
fn add_hashes(tokens: TokenStream, lines: &mut BTreeSet<String>) {
    let mut heading = Vec::new();
    for token in tokens {
        match token {
            TokenTree::Ident(it) if it == "impl" => heading = vec![it],
            TokenTree::Ident(it) => heading.push(it),
            TokenTree::Group(it) if it.delimiter() == Delimiter::Brace => {
                let body = it.stream().to_string();
                let is_patch = heading.first().is_some_and(|it| it == "impl")
                    && heading.iter().take_while(|it| *it != "for").any(|it| it == "Patch");
                if is_patch && body.contains("fn migrate") {
                    lines.insert(format!("{:.32}\n", blake3::hash(body.as_bytes()).to_hex()));
                }
                heading.clear();
                add_hashes(it.stream(), lines);
            }
            _ => {}
        }
    }
}

/// The custom section for the module that Cargo has written to this path. It is empty if the rules have no `Patch`.
pub(super) fn section(module: &Path) -> std::io::Result<Vec<u8>> {
    let mut lines = BTreeSet::new();
    for file in files(&std::fs::read_to_string(module.with_extension("d"))?) {
        let text = std::fs::read_to_string(file).ok().filter(|it| it.contains("fn migrate"));
        text.into_iter()
            .flat_map(|it| it.replace("\r\n", "\n").parse())
            .for_each(|it| add_hashes(it, &mut lines));
    }
    if lines.is_empty() {
        return Ok(Vec::new());
    }
    // Postcard gives lengths in LEB128, as WebAssembly does.
    let sized = |bytes: &[u8]| postcard::to_stdvec(bytes).expect("any bytes can be written");
    let content = [sized(SECTION.as_bytes()), String::from_iter(lines).into_bytes()].concat();
    Ok([vec![0], sized(&content)].concat())
}

#[cfg(test)]
#[test]
fn only_the_code_of_a_patch_counts() {
    let hashes = |source: &str| {
        let mut lines = BTreeSet::new();
        add_hashes(source.parse().unwrap(), &mut lines);
        lines
    };
    let plain = hashes("impl Patch<A> for B { fn migrate(a: A) -> B { B(a.0) } }");
    let nested = "mod b { impl rules::Patch<A> for B {\n// Note.\nfn migrate(a: A) -> B {\nB(a.0) } } } fn more() {}";
    assert_eq!((plain.len(), &plain), (1, &hashes(nested)));
    assert_ne!(plain, hashes("impl Patch<A> for B { fn migrate(a: A) -> B { B(2 * a.0) } }"));
    assert!(hashes("impl Patch { } impl Rules for Patch { fn migrate() {} }").is_empty());
    assert_eq!(files("/a/m.wasm: /a/b\\ c.rs /d.rs\n"), ["/a/b c.rs", "/d.rs"]);
}
