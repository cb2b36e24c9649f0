//! Builds a game's JavaScript or TypeScript rules into a module, with no other tool.
//!
//! The module is one fixed build of QuickJS, with the game's files in a custom section. Those are compiled when a peer
//! loads it, so load it once to find the mistakes that show only then, such as a move with no method.
//!
//! | File | Does |
//! |---|---|
//! | `imports.rs` | Finds the files that the game's file imports |
//! | `translate.rs` | Checks one file's syntax, takes its types out, and notes where each line came from |
//! | `typescript.rs` | Mends or refuses what that would translate otherwise than TypeScript's compiler |
//! | `section.rs` | Packs the files |
//! | `output.rs` | Writes the module, for the command and the packages alike |
//! | `prelude.ts` | Is what the rules import as `murmuration-peer`. It checks the game's class, and runs each rule |
//! | `../quickjs` | Joins QuickJS to the host, and has the script that builds `quickjs.wasm` |

mod imports;
mod namespaces;
mod output;
mod section;
mod translate;
mod typescript;

use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::imports::{Files, PRELUDE};
pub use crate::output::build_into;
use crate::section::Source;
use crate::translate::translate;

/// The parser recurses as deeply as a file nests, which is far in a long sum.
const STACK_BYTES: usize = 256 << 20;

/// Why rules could not be built.
#[derive(Debug, thiserror::Error)]
pub enum BuildError {
    /// A file cannot be read as UTF-8 text.
    #[error("cannot read {}: {cause}", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The module cannot go where it was asked for.
    #[error("cannot write {}: {cause}", path.display())]
    Write {
        /// The module's file.
        path: PathBuf,
        /// Why not.
        cause: io::Error,
    },
    /// A file has a mistake.
    #[error("{}:{line}: {words}", path.display())]
    Mistake {
        /// The file.
        path: PathBuf,
        /// Its line, counted from 1.
        line: usize,
        /// What is wrong there.
        words: String,
    },
}

/// What is wrong, at an offset of a file.
struct Mistake(usize, String);

/// Builds the `.js` or `.ts` file at `path`, whose default export extends `Game`.
///
/// The same files give the same bytes, in any folder and with any line endings.
pub fn build(path: impl AsRef<Path>) -> Result<Vec<u8>, BuildError> {
    let path = path.as_ref();
    murmuration_module::with_stack(STACK_BYTES, || pack(path))
        .map_err(|cause| BuildError::Read { path: path.into(), cause })?
}

fn pack(path: &Path) -> Result<Vec<u8>, BuildError> {
    let mut files = Files::new(path)?;
    let (mut games, mut texts) = (Vec::new(), Vec::new());
    while let Some((path, name)) = files.get(games.len()) {
        let text = read(&path)?;
        let resolve = &mut |wanted: &str| files.resolve(&path, wanted);
        games.push(translate(&path, name, &text, resolve)?);
        texts.push((path, text));
    }
    for (writer, (path, text)) in games.iter().zip(texts) {
        if let Some(mistake) =
            games.iter().find_map(|it| it.constants.replaced_by(&writer.constants))
        {
            return Err(mistake.in_file(&path, &text));
        }
    }
    files.require_exports(&games)?;
    let game = serde_json::Value::from(games[0].source.name.as_str());
    let entry = format!(
        "import {{ $serve }} from {PRELUDE:?}; import * as game from {game}; $serve(game.default, {game});"
    );
    let ours = [Source { name: "<entry>".into(), code: entry, mappings: Vec::new() }, prelude()];
    Ok(section::pack(ours.iter().chain(games.iter().map(|it| &it.source))))
}

/// It has no mappings, so no failure names a line of it.
fn prelude() -> Source {
    let text = include_str!("prelude.ts").replace("\r\n", "\n");
    let source =
        translate(Path::new("prelude.ts"), PRELUDE.into(), &text, &mut |it| Err(it.into()));
    Source { mappings: Vec::new(), ..source.expect("the prelude is sound").source }
}

fn read(path: &Path) -> Result<String, BuildError> {
    let text =
        fs::read_to_string(path).map_err(|cause| BuildError::Read { path: path.into(), cause })?;
    Ok(text.trim_start_matches('\u{feff}').replace("\r\n", "\n"))
}
