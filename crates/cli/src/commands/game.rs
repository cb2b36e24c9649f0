//! `murmuration game`: building a world's rules, patching them, and replaying them.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use indicatif::HumanBytes;
use murmuration::{Bytes, ModuleSource, OwnerKey, WorldFile};
use murmuration_cli::Addresses;
use murmuration_game::{Activation, Manifest, Module, PARTLY_TAKEN};
use serde_json::json;

use super::{Output, Peer, shell_word};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make the module of a game's rules, for --game
    Build(Build),
    /// Have a running world play by another module, from one position on; this needs the owner's key
    Activate(Activate),
    /// Print a stretch of the game's past as JSON lines of outcomes, news and changed entries, or its state at a place
    Replay(super::replay::Replay),
    /// Show where two states differ, and fail if they do
    Diff(super::diff::Diff),
}

#[derive(clap::Args)]
pub struct Build {
    /// A Rust crate's folder, or a .js or .ts file whose default export extends Game
    rules: PathBuf,

    /// Build this example of a Rust crate, in place of its library
    #[arg(long, value_name = "NAME")]
    example: Option<String>,

    /// Where to write the module
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct Activate {
    /// The file from `murmuration game build`
    module: PathBuf,

    /// The world's file [default: the one that the peer in --data runs]
    #[arg(long, value_name = "FILE", env = "MURMURATION_WORLD")]
    world: Option<PathBuf>,

    /// The owner's key [default: the world file's name, with .owner-key]
    #[arg(long, value_name = "FILE")]
    owner_key: Option<PathBuf>,

    /// For a game that is stuck: take effect where it stuck, and play all later moves on these rules
    #[arg(long)]
    rescue: bool,

    /// Go ahead although the patch drops or resets these fields, or does another harm that a refusal has named
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    accept: Vec<String>,

    #[command(flatten)]
    peer: Peer,
}

impl Command {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Build(build) => build.run(output),
            Self::Activate(activate) => activate.run(output).await,
            Self::Diff(diff) => diff.run(output).await,
            Self::Replay(replay) => replay.run().await,
        }
    }
}

/// Reads a module's file. Unless `is_known` says that a world has it already, it must start.
pub fn read(path: &Path, is_known: impl FnOnce(&[u8]) -> bool) -> anyhow::Result<Bytes> {
    ensure!(
        !path.is_dir(),
        "{} is a folder; give the file that `murmuration game build` makes of it",
        path.display()
    );
    let module = ModuleSource::from(path).read()?;
    if !is_known(&module) {
        try_out(&module).with_context(|| format!("cannot use {}", path.display()))?;
    }
    Ok(module)
}

/// No world should be founded on rules that could never begin.
fn try_out(module: &[u8]) -> anyhow::Result<Manifest> {
    let played = murmuration_game::run_script(Module::load, module, None, &[])?;
    Ok(played.view.manifest().expect("a game that has started has one").clone())
}

impl Build {
    fn make(&self) -> anyhow::Result<Vec<u8>> {
        let (rules, example) = (&self.rules, self.example.as_deref());
        Ok(match rules.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
            _ if rules.is_dir() => murmuration_rules::build(rules, example)?,
            _ if rules.ends_with("Cargo.toml") => {
                murmuration_rules::build(&rules.with_file_name("."), example)?
            }
            _ if example.is_some() => bail!("--example needs the folder of a Rust crate"),
            Some("js" | "mjs" | "ts" | "mts") => murmuration_script::build(rules)?,
            Some("rs") => bail!("name the crate's folder, which has its Cargo.toml"),
            _ => bail!(
                "cannot build {}; rules are a Rust crate's folder, or a .js or .ts file",
                rules.display()
            ),
        })
    }

    fn run(self, output: Output) -> anyhow::Result<()> {
        let (rules, out) = (&self.rules, &self.out);
        std::fs::metadata(rules).with_context(|| format!("cannot read {}", rules.display()))?;
        let (module, Manifest { version, tables, .. }) =
            murmuration_script::build_into(out, || self.make(), try_out)?;
        let (hash, word) = (blake3::hash(&module).to_string(), shell_word(out));
        Ok(output.print(
            &json!({ "out": out.to_string_lossy(), "module": hash, "bytes": module.len(), "version": version, "tables": tables }),
            format_args!(
                "Wrote {word}: version {version} of the rules, {}, hash {hash:.16}. Start a world with:\n  \
                 murmuration host --game {word}",
                HumanBytes(module.len() as u64)
            ),
        )?)
    }
}

impl Activate {
    async fn run(self, output: Output) -> anyhow::Result<()> {
        let client = self.peer.client()?;
        let running = || Addresses::read(self.peer.data.as_ref()?).ok()?.world;
        let file = self.world.clone().or_else(running);
        let beside = || file.as_deref().map(WorldFile::owner_key_path);
        let advice = "this needs the owner's key; pass --owner-key";
        let key = OwnerKey::load(&self.owner_key.clone().or_else(beside).context(advice)?);
        let (key, module) = (key.context(advice)?, read(&self.module, |_| true)?);
        let world = file.and_then(|it| WorldFile::load(&it).ok()).map(|it| it.world);
        let activation = Activation { module, rescue: self.rescue };
        // Without a token of its own, the command talks only to the peer that has its directory's.
        let checks = (&self.accept[..], self.peer.token.is_none());
        let turn = client.activate((&key, world.as_ref()), activation, checks).await?;
        // A player's text in the reason must not begin a line of its own.
        let why = turn.reason.as_deref().unwrap_or_default().replace('\n', " ");
        ensure!(!why.starts_with(PARTLY_TAKEN), "{why}");
        ensure!(turn.ok != Some(false), "the world keeps its rules: {why}");
        ensure!(turn.ok.is_some(), "{why}; `murmuration status` shows the world's module");
        let text = format!("The world plays by these rules from position {}.", turn.position);
        Ok(output.print(&turn, text)?)
    }
}
