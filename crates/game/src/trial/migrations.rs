//! Whether one module's migration has another source than that of the module before it.

use murmuration_module::Module;

/// The FNV-1a hash that rules in JavaScript give of their `migrate`, for each text that could be one.
fn hashes_in(source: &str) -> impl Iterator<Item = u32> {
    /// No migration is longer.
    const MOST_LETTERS: usize = 1 << 16;
    source.match_indices("migrate").flat_map(|(at, _)| {
        let hashes =
            source[at..].chars().take(MOST_LETTERS).scan(0x811c_9dc5_u32, |hash, letter| {
                *hash = (*hash ^ u32::from(letter)).wrapping_mul(0x0100_0193);
                Some((letter, *hash))
            });
        hashes.filter(|it| it.0 == '}').map(|it| it.1)
    })
}

pub(super) fn has_changed(old: &Module, new: &Module) -> bool {
    let [was, is] = [old, new].map(Module::manifest);
    let [old_source, source] = [old, new].map(|it| String::from_utf8_lossy(it.source()));
    match &is.declared.migration {
        Some(_) if was.abi >= 2 => was.declared.migration != is.declared.migration,
        // A module of ABI 1 names no hash, but in JavaScript it holds its source.
        Some(hash) => !hashes_in(&old_source).any(|it| u32::from_str_radix(hash, 16) == Ok(it)),
        None if is.moves.is_some() || is.version == 1 => false,
        // In Rust it holds nothing that a second compilation would give again.
        None if was.abi == 1 && was.moves.is_none() => false,
        // The builder lists a hash for each `Patch`, and later rules may leave out the earliest.
        None => source.lines().any(|hash| !old_source.lines().any(|it| it == hash)),
    }
}
