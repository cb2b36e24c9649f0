//! Has Cargo make a crate's module.
//!
//! Rust's WebAssembly target usually comes from rustup. Debian has none for its `rustc-web`, so with that one the
//! standard library is built from its source.

mod migrations;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde::Deserialize;

const TARGET: &str = "wasm32-unknown-unknown";
const DEBIAN_RUSTC: &str = "/usr/bin/rustc";
const DEBIAN_SOURCE: &str = "/usr/lib/rustlib/src/rust";
/// The settings of the module's own profile. Its crate's `release` profile is for its screen.
const PROFILE: [&str; 8] = [
    "inherits='release'",
    "opt-level=3",
    "lto=true",
    "codegen-units=1",
    "panic='abort'",
    "debug=false",
    "debug-assertions=false",
    "strip='debuginfo'",
];

/// Why there is no module.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum BuildError {
    /// The folder holds no crate.
    #[error("{} has no Cargo.toml; name the folder of the crate that has the rules", .0.display())]
    NoCrate(PathBuf),
    /// Cargo or the compiler could not be started.
    #[error("cannot run {0}: {1}; rules in Rust need Rust, from https://rustup.rs")]
    NoTool(String, std::io::Error),
    /// The compiler has no standard library for WebAssembly.
    #[error(
        "Rust cannot build for WebAssembly yet; run `rustup target add {TARGET}`, or on Debian `apt install rustc-web rust-web-src lld`"
    )]
    NoTarget,
    /// The crate cannot be a module, for this reason.
    #[error("{0}")]
    Unfit(String),
    /// Cargo has failed, and has said why on standard error.
    #[error("Cargo could not build the rules; its messages are above")]
    Cargo,
}

#[derive(Deserialize)]
struct Metadata {
    packages: Vec<Package>,
    resolve: Resolve,
    target_directory: PathBuf,
    workspace_root: PathBuf,
}

#[derive(Deserialize)]
struct Package {
    id: String,
    name: String,
    source: Option<String>,
    manifest_path: PathBuf,
    targets: Vec<Target>,
}

#[derive(Deserialize)]
struct Target {
    kind: Vec<String>,
}

#[derive(Deserialize)]
struct Resolve {
    root: Option<String>,
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    id: String,
    deps: Vec<Dependency>,
}

#[derive(Deserialize)]
struct Dependency {
    pkg: String,
    dep_kinds: Vec<Kind>,
}

/// It is `None` for a dependency of the library itself.
#[derive(Deserialize)]
struct Kind {
    kind: Option<String>,
}

#[derive(Deserialize)]
struct Artifact {
    filenames: Vec<PathBuf>,
}

/// The module of the crate in a folder: its library, or else the example of the given name.
///
/// Cargo's progress and the compiler's messages go to standard error. Overflow panics in every crate of the module,
/// and no path of this machine is in it.
pub fn build(folder: &Path, example: Option<&str>) -> Result<Vec<u8>, BuildError> {
    if !folder.join("Cargo.toml").is_file() {
        return Err(BuildError::NoCrate(folder.into()));
    }
    let command = |program: &str, words: &[&str]| {
        let mut command = Command::new(program);
        command.current_dir(folder).args(words);
        command
    };
    let rustc = std::env::var("RUSTC").unwrap_or_else(|_| "rustc".into());
    let print = ["--print", "sysroot", "--print", "target-libdir", "--target", TARGET];
    let printed = output(&mut command(&rustc, &print))?;
    let (sysroot, libraries) = printed.trim().split_once('\n').ok_or(BuildError::NoTarget)?;
    let has_target = Path::new(libraries).exists();
    let has_debians =
        || Path::new(DEBIAN_SOURCE).exists() && command("wasm-ld", &["--version"]).output().is_ok();
    if !has_target && !has_debians() {
        return Err(BuildError::NoTarget);
    }

    let describe = ["metadata", "--format-version=1", "--filter-platform", TARGET];
    let metadata: Metadata = serde_json::from_str(&output(&mut command("cargo", &describe))?)
        .map_err(|why| BuildError::Unfit(format!("cannot read Cargo's metadata: {why}")))?;
    if example.is_none() {
        metadata.check()?;
    }

    let mut cargo = command("cargo", &["rustc", "--crate-type=cdylib", "--target", TARGET]);
    cargo.args(example.map_or(vec!["--lib"], |name| vec!["--example", name]));
    cargo.args(["--profile=module", "--message-format=json-render-diagnostics"]);
    cargo.args(PROFILE.map(|it| format!("--config=profile.module.{it}")));
    cargo.arg("--target-dir").arg(metadata.target_directory.join("murmuration"));
    let mut standard = Path::new(sysroot).join("lib/rustlib/src/rust");
    if !has_target {
        standard = DEBIAN_SOURCE.into();
        cargo.arg("-Zbuild-std=std,panic_abort").env("RUSTC", DEBIAN_RUSTC);
        cargo.env("RUSTC_BOOTSTRAP", "1");
        cargo.env("CARGO_TARGET_WASM32_UNKNOWN_UNKNOWN_LINKER", "wasm-ld");
    }
    // A flag, unlike a profile's setting, cannot be overridden for one package.
    let mut flags = vec!["-Coverflow-checks=on".to_owned()];
    let mut places = metadata.places();
    places.extend(standard.canonicalize().into_iter().chain([standard]).map(|it| (it, "rust")));
    let remap = |(from, to): (PathBuf, _)| format!("--remap-path-prefix={}={to}", from.display());
    flags.extend(places.into_iter().map(remap));
    cargo.env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f"));

    let messages = output(&mut cargo)?;
    let artifacts = messages.lines().filter_map(|it| serde_json::from_str::<Artifact>(it).ok());
    let mut files = artifacts.flat_map(|it| it.filenames);
    let module = files.rfind(|it| it.extension().is_some_and(|it| it == "wasm"));
    let module = module.ok_or(BuildError::Cargo)?;
    std::fs::read(&module)
        .and_then(|code| Ok([code, migrations::section(&module)?].concat()))
        .map_err(|why| BuildError::Unfit(format!("cannot read what Cargo built: {why}")))
}

fn output(command: &mut Command) -> Result<String, BuildError> {
    let output = command.stdin(Stdio::null()).stderr(Stdio::inherit()).output();
    let output = output
        .map_err(|why| BuildError::NoTool(command.get_program().display().to_string(), why))?;
    let text = String::from_utf8_lossy(&output.stdout).into_owned();
    output.status.success().then_some(text).ok_or(BuildError::Cargo)
}

impl Metadata {
    /// Finds the usual mistakes before a long build does, or a cryptic one.
    fn check(&self) -> Result<(), BuildError> {
        let unfit = |why: &str| Err(BuildError::Unfit(why.into()));
        let Some(root) = self.packages.iter().find(|it| Some(&it.id) == self.resolve.root.as_ref())
        else {
            return unfit("that is a workspace; name the folder of the crate that has the rules");
        };
        let (mut needed, mut unseen) = (BTreeSet::new(), vec![&root.id]);
        while let Some(id) = unseen.pop() {
            let own = self.resolve.nodes.iter().filter(|it| it.id == *id).flat_map(|it| &it.deps);
            let own = own.filter(|it| it.dep_kinds.iter().any(|it| it.kind.is_none()));
            unseen.extend(own.map(|it| &it.pkg).filter(|it| needed.insert(*it)));
        }
        let needs =
            |name| self.packages.iter().any(|it| it.name == name && needed.contains(&it.id));
        if !root.targets.iter().flat_map(|it| &it.kind).any(|it| it.ends_with("lib")) {
            unfit("the crate has no library; put the rules in src/lib.rs")
        } else if needs("murmuration-peer") {
            unfit(
                "a module cannot hold a peer; have the rules use murmuration-rules alone, and list murmuration-game \
                 and murmuration-peer under [target.'cfg(not(target_arch = \"wasm32\"))'.dependencies]",
            )
        } else if !needs("murmuration-rules") {
            unfit(
                "the crate must depend on murmuration-rules, and call `murmuration_rules::export!`",
            )
        } else {
            Ok(())
        }
    }

    /// The folders that the compiler sees by their whole paths, and what a panic is to call each. Of two that hold a
    /// file, the later counts.
    fn places(&self) -> BTreeSet<(PathBuf, &str)> {
        let folders = self.packages.iter().filter_map(|package| {
            let folder = package.manifest_path.parent()?;
            match &package.source {
                Some(source) if !source.starts_with("git+") => Some((folder.parent()?.into(), "")),
                _ if folder.starts_with(&self.workspace_root) => None,
                _ => Some((folder.into(), &*package.name)),
            }
        });
        let own = [(self.workspace_root.clone(), ""), (self.target_directory.clone(), "target")];
        folders.chain(own).collect()
    }
}
