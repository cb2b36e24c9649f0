//! The game's own files in a module that was built from JavaScript.
//!
//! Each release builds another module from the same files, since it packs them with its own interpreter and prelude.
//! `murmuration-script` has the layout.

const SOURCE_SECTION: &[u8] = b"\x12murmuration-source";

/// The name and the code of each file, without the builder's own. A module in another language has none.
pub(crate) fn game_files(module: &[u8]) -> Option<Vec<[&[u8]; 2]>> {
    let (mut source, mut files) = (source_section(module)?, Vec::new());
    while !source.is_empty() {
        let mut part = || {
            let (length, rest) = source.split_first_chunk()?;
            let (part, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            source = rest.get(1..)?;
            Some(part)
        };
        let (name, code, _lines) = (part()?, part()?, part()?);
        files.extend((!name.starts_with(b"<")).then_some([name, code]));
    }
    (!files.is_empty()).then_some(files)
}

fn source_section(module: &[u8]) -> Option<&[u8]> {
    let mut sections = module.get(8..)?;
    loop {
        let (kind, rest) = sections.split_first()?;
        // WebAssembly and postcard write a length alike.
        let (section, rest) = postcard::take_from_bytes::<&[u8]>(rest).ok()?;
        match section.strip_prefix(SOURCE_SECTION) {
            Some(source) if *kind == 0 => return Some(source),
            _ => sections = rest,
        }
    }
}
