//! Finds the files that a game imports, and names each by its path from the game's own folder.

use std::iter;
use std::path::{Path, PathBuf};

use crate::BuildError;
use crate::translate::{Import, Translated};

/// The name of the prelude, which no file's path can be.
pub(crate) const PRELUDE: &str = "<murmuration>";
/// The packages for Node.js and for browsers.
const PACKAGES: [&str; 2] = ["murmuration-peer", "murmuration-client"];

/// The files that have been found so far, from the game's own on.
pub(crate) struct Files(Vec<PathBuf>);

impl Files {
    pub fn new(game: &Path) -> Result<Self, BuildError> {
        let found = game.canonicalize();
        Ok(Self(vec![found.map_err(|cause| BuildError::Read { path: game.into(), cause })?]))
    }

    /// A file's path and name.
    pub fn get(&self, index: usize) -> Option<(PathBuf, String)> {
        self.0.get(index).map(|path| (path.clone(), self.name(path)))
    }

    /// The name of what a file imports, or why it cannot.
    pub fn resolve(&mut self, importer: &Path, wanted: &str) -> Result<String, String> {
        if PACKAGES.contains(&wanted) {
            return Ok(PRELUDE.into());
        } else if !matches!(wanted.split('/').next(), Some("." | "..")) {
            return Err(format!(
                "rules can import only {:?} and their own files, by paths such as \"./prices.js\", but not {wanted:?}. \
                 To use a library, bundle it with the rules first",
                PACKAGES[0]
            ));
        }
        let path = candidates(importer, wanted)
            .find_map(|it| it.canonicalize().ok().filter(|it| it.is_file()))
            .ok_or_else(|| format!("there is no file {wanted:?}"))?;
        let name = self.name(&path);
        if !self.0.contains(&path) {
            self.0.push(path);
        }
        Ok(name)
    }

    /// Checks that each name that a file imports is exported. `all` has each file, in order.
    pub fn require_exports(&self, all: &[Translated]) -> Result<(), BuildError> {
        for (path, importer) in iter::zip(&self.0, all) {
            for Import { line, file, name } in &importer.imports {
                let words = match all.iter().find(|it| it.source.name == *file) {
                    Some(Translated { exports: Some(names), .. }) if !names.contains(name) => {
                        format!("{file} has no export named {name}")
                    }
                    None if !matches!(&**name, "Game" | "Illegal") => format!(
                        "rules can import only Game and Illegal from the package, but not {name}. \
                         Put the game's class in a file of its own"
                    ),
                    _ => continue,
                };
                return Err(BuildError::Mistake { path: path.clone(), line: *line, words });
            }
        }
        Ok(())
    }

    fn name(&self, path: &Path) -> String {
        let folder = Vec::from_iter(self.0[0].parent().unwrap_or(&self.0[0]));
        let shared = iter::zip(&folder, path).take_while(|(ours, its)| *ours == its).count();
        let up = iter::repeat_n("..".into(), folder.len() - shared);
        Vec::from_iter(up.chain(path.iter().skip(shared).map(|it| it.to_string_lossy()))).join("/")
    }
}

/// What an import may mean. As for TypeScript's compiler, `./a.js` in a `.ts` file means `./a.ts` first, whose output may be stale.
fn candidates(importer: &Path, wanted: &str) -> impl Iterator<Item = PathBuf> {
    let typed = wanted.strip_suffix("js").map(|stem| format!("{stem}ts"));
    let mut exact = [Some(wanted.to_owned()), typed];
    if importer.extension().is_some_and(|it| it == "ts" || it == "mts") {
        exact.reverse();
    }
    let completed = [".ts", ".js", "/index.ts", "/index.js"].map(|end| format!("{wanted}{end}"));
    exact.into_iter().flatten().chain(completed).map(|it| importer.with_file_name(it))
}
