//! Settings from a file.
//!
//! The file's values become the defaults of the flags with the same names. So a flag wins over a
//! variable and both win over the file, all three are parsed alike, and a new flag needs no code here.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::{Arg, ArgAction, Command};
use toml::{Table, Value};

/// Names the file when `--config` does not.
pub const VARIABLE: &str = "MURMURATION_CONFIG";

/// Gives `program` the defaults from the file that the command line or the environment names.
pub fn apply(program: Command) -> anyhow::Result<Command> {
    let Some(path) = named_file() else { return Ok(program) };
    with_defaults(program, &path).with_context(|| format!("in {}", path.display()))
}

/// This has to be known before the command line can be parsed.
fn named_file() -> Option<PathBuf> {
    let mut words = std::env::args_os().skip(1).take_while(|word| word != "--");
    while let Some(word) = words.next() {
        if word == "--config" {
            return words.next().map(PathBuf::from);
        }
        if let Some(path) = word.to_str().and_then(|word| word.strip_prefix("--config=")) {
            return Some(path.into());
        }
    }
    std::env::var_os(VARIABLE).map(PathBuf::from)
}

fn with_defaults(mut program: Command, path: &Path) -> anyhow::Result<Command> {
    let table: Table = std::fs::read_to_string(path)?.parse()?;
    let run = program.find_subcommand("run").expect("the program has a run command").clone();
    for (name, value) in table {
        let flag = run.get_arguments().find(|flag| flag.get_long() == Some(&name));
        let flag =
            flag.with_context(|| format!("no setting is called `{name}`; see `run --help`"))?;
        let values = checked(flag, value).with_context(|| format!("`{name}`"))?;
        program = set_default(program, flag, &values);
    }
    Ok(program)
}

/// The value as it would be typed after `flag`, if the flag takes it.
fn checked(flag: &Arg, value: Value) -> anyhow::Result<Vec<OsString>> {
    let values = if let Value::Array(values) = value { values } else { vec![value] };
    let many = matches!(flag.get_action(), ArgAction::Append);
    ensure!(many || values.len() == 1, "expected one value");
    let trial =
        Arg::new("value").allow_hyphen_values(true).value_parser(flag.get_value_parser().clone());
    let mut trial = Command::new("").no_binary_name(true).arg(trial);
    let mut words = Vec::new();
    for value in values {
        let word = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        ensure!(
            !Path::new(&word).starts_with("~"),
            "only a shell knows what `~` means; write the whole path"
        );
        if let Err(error) = trial.try_get_matches_from_mut([&word]) {
            let why = std::error::Error::source(&error).map(ToString::to_string);
            bail!("{value} will not do: {}", why.as_deref().unwrap_or("see `run --help`"));
        }
        words.push(word.into());
    }
    Ok(words)
}

/// A flag of another command means the same as `run`'s if it reads the same variable.
fn set_default(command: Command, flag: &Arg, values: &[OsString]) -> Command {
    let same = |other: &Arg| other.get_env().is_some() && other.get_env() == flag.get_env();
    command
        .mut_args(
            |other| if same(&other) { other.default_values(values).required(false) } else { other },
        )
        .mut_subcommands(|subcommand| set_default(subcommand, flag, values))
}
