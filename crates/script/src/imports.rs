//! Finds the files that a game imports, and names each by its path from the game's own folder.

use std::iter;
use std::path::{Component, Path, PathBuf};

use crate::BuildError;
use crate::translate::{Import, Translated};

/// The name of the prelude, which no file's path can be.
pub(crate) const PRELUDE: &str = "<murmuration>";
/// The packages for Node.js and for browsers.
const PACKAGES: [&str; 2] = ["murmuration-peer", "murmuration-client"];

/// The files that have been found so far, from the game's own on.
pub(crate) struct Files(Vec<File>);

struct File {
    /// Where it really is, which is what its own imports start from.
    path: PathBuf,
    /// Where it would be if no link led there. Only that is the same on every machine.
    seeming: PathBuf,
    name: String,
}

impl Files {
    pub fn new(game: &Path) -> Result<Self, BuildError> {
        let found = game.canonicalize();
        let path = found.map_err(|cause| BuildError::Read { path: game.into(), cause })?;
        let name = path.file_name().unwrap_or_default().to_string_lossy().into();
        Ok(Self(vec![File { seeming: path.clone(), path, name }]))
    }

    /// A file's path and name.
    pub fn get(&self, index: usize) -> Option<(PathBuf, String)> {
        self.0.get(index).map(|it| (it.path.clone(), it.name.clone()))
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
        let find = |it: &str| importer.with_file_name(it).canonicalize().ok();
        let (path, spelling) = candidates(importer, wanted)
            .find_map(|it| Some((find(&it).filter(|it| it.is_file())?, it)))
            .ok_or_else(|| format!("there is no file {wanted:?}"))?;
        let known = |path: &Path| self.0.iter().find(|it| it.path == path);
        if let Some(file) = known(&path) {
            return Ok(file.name.clone());
        }
        let mut seeming = known(importer).map_or(importer, |it| &it.seeming).to_owned();
        for part in [Component::ParentDir].into_iter().chain(Path::new(&spelling).components()) {
            match part {
                Component::ParentDir => _ = seeming.pop(),
                Component::Normal(name) => seeming.push(name),
                _ => {}
            }
        }
        let mut name = self.name(&seeming);
        // Behind a link, `..` can lead to another file than it seems to.
        while self.0.iter().any(|it| it.name == name) {
            name.insert_str(0, "./");
        }
        self.0.push(File { path, seeming, name: name.clone() });
        Ok(name)
    }

    /// Checks that each name that a file imports is exported. `all` has each file, in order.
    pub fn require_exports(&self, all: &[Translated]) -> Result<(), BuildError> {
        for (File { path, .. }, importer) in iter::zip(&self.0, all) {
            for Import { line, file, name } in &importer.imports {
                let (reached, has_package) = behind(all, file, name);
                let words = match reached.first() {
                    _ if reached.iter().any(|it| it.exports.contains(name)) => continue,
                    _ if has_package && matches!(&**name, "Game" | "Illegal") => continue,
                    _ if reached.iter().any(|it| it.typed_exports.contains(name)) => format!(
                        "{name} is only a type in {file}; write `import type` or `export type` for it"
                    ),
                    Some(_) => format!("{file} has no export named {name}"),
                    None => format!(
                        "rules can import only Game and Illegal from the package, but not {name}. \
                         Put the game's class in a file of its own, and write `import type` or `export type` for a type"
                    ),
                };
                return Err(BuildError::Mistake { path: path.clone(), line: *line, words });
            }
        }
        Ok(())
    }

    fn name(&self, path: &Path) -> String {
        let folder = Vec::from_iter(self.0[0].path.parent().unwrap_or(&self.0[0].path));
        let shared = iter::zip(&folder, path).take_while(|(ours, its)| *ours == its).count();
        let up = iter::repeat_n("..".into(), folder.len() - shared);
        Vec::from_iter(up.chain(path.iter().skip(shared).map(|it| it.to_string_lossy()))).join("/")
    }
}

/// The files that an import of `name` from `file` can come from, and whether the package is among them.
fn behind<'a>(all: &'a [Translated], file: &'a str, name: &str) -> (Vec<&'a Translated>, bool) {
    let (mut files, mut reached, mut next) = (vec![file], Vec::new(), 0);
    while let Some(&file) = files.get(next) {
        next += 1;
        let Some(found) = all.iter().find(|it| it.source.name == file) else { continue };
        reached.push(found);
        for passed in found.passes_on.iter().filter(|_| name != "default") {
            if !files.contains(&&**passed) {
                files.push(passed);
            }
        }
    }
    (reached, files.contains(&PRELUDE))
}

/// What an import may mean. As for TypeScript's compiler, `./a.js` in a `.ts` file means `./a.ts` first, whose output may be stale.
fn candidates(importer: &Path, wanted: &str) -> impl Iterator<Item = String> {
    let typed = wanted.strip_suffix("js").map(|stem| format!("{stem}ts"));
    let mut exact = [Some(wanted.to_owned()), typed];
    if importer.extension().is_some_and(|it| it == "ts" || it == "mts") {
        exact.reverse();
    }
    let completed = [".ts", ".js", "/index.ts", "/index.js"].map(|end| format!("{wanted}{end}"));
    exact.into_iter().flatten().chain(completed)
}
