//! Packs a game's files behind QuickJS, for `quickjs/sources.h` to read.

const QUICKJS: &[u8] = include_bytes!("../quickjs/quickjs.wasm");
const SECTION: &str = "murmuration-source";

/// One file, as plain JavaScript.
#[derive(Default)]
pub(crate) struct Source {
    pub name: String,
    pub code: String,
    /// Each has a line and a column of `code`, and the line of the file that it comes from there on. All count from 1.
    pub mappings: Vec<[u32; 3]>,
}

/// The module that runs the first of these files. Each part of a file has its length before it, and a zero after.
pub(crate) fn pack<'a>(sources: impl Iterator<Item = &'a Source>) -> Vec<u8> {
    let mut section = [&[SECTION.len() as u8], SECTION.as_bytes()].concat();
    for Source { name, code, mappings } in sources {
        let mappings = Vec::from_iter(mappings.iter().flatten().flat_map(|it| it.to_le_bytes()));
        for part in [name.as_bytes(), code.as_bytes(), &mappings] {
            section.extend([&(part.len() as u32).to_le_bytes(), part, &[0]].concat());
        }
    }
    // A custom section is a zero, and then its length in LEB128, which may be padded to five bytes.
    let length = [0, 7, 14, 21].map(|shift| (section.len() >> shift) as u8 | 0x80);
    [QUICKJS, &[0], &length, &[(section.len() >> 28) as u8], &section].concat()
}
