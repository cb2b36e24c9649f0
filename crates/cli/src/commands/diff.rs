//! `murmuration game diff`: where two states differ.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use murmuration::{Bytes, Position};
use murmuration_api::parts_of;
use murmuration_cli::{Archive, Client};
use murmuration_game::Contents;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::Output;

/// Below this depth, values are compared whole.
const MAX_DEPTH: usize = 64;
/// People are shown so many characters of a value.
const SHOWN_CHARS: usize = 200;
/// How long to wait for two running peers to stand at one position.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Diff {
    /// A data directory, a file of its `desync`, `snapshots` or `archive` folder, or a state as JSON
    first: PathBuf,

    /// Another of those [default: the sealed state of the first directory's last desync]
    second: Option<PathBuf>,

    /// List at most so many differences
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: usize,
}

/// One state. With topics, each is a member of the JSON.
struct Side {
    source: PathBuf,
    position: Option<u64>,
    json: String,
    /// Of all that peers agree on, if it is a snapshot.
    hashes: Option<Vec<[u8; 32]>>,
}

#[derive(Serialize)]
struct Difference<'a> {
    path: String,
    /// It is left out if that state has nothing there.
    #[serde(skip_serializing_if = "Option::is_none")]
    first: Option<&'a RawValue>,
    #[serde(skip_serializing_if = "Option::is_none")]
    second: Option<&'a RawValue>,
}

impl Diff {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let [first, second] = self.sides().await?;
        let (mut listed, mut count) = (Vec::new(), 0);
        compare(&mut Vec::new(), [Some(&first.json), Some(&second.json)], &mut |path, values| {
            count += 1;
            if listed.len() < self.limit {
                let [first, second] = values.map(|it| serde_json::from_str(it?).ok());
                listed.push(Difference { path: pointer(path), first, second });
            }
        });
        let is_hidden = count == 0
            && first.position == second.position
            && first.hashes.as_ref().zip(second.hashes.as_ref()).is_some_and(|(a, b)| a != b);

        let mut text = format!("- {first}\n+ {second}\n");
        for Difference { path, first, second } in &listed {
            let (path, first, second) = (path.escape_debug(), shown(*first), shown(*second));
            text += &format!("\n{path}\n  - {first}\n  + {second}");
        }
        text += if count == 0 && !is_hidden { "The states are the same." } else { "" };
        let report = serde_json::json!({
            "first": { "source": first.source.to_string_lossy(), "position": first.position },
            "second": { "source": second.source.to_string_lossy(), "position": second.position },
            "same": count == 0 && !is_hidden,
            "count": count,
        });
        #[derive(Serialize)]
        struct Report<'a> {
            #[serde(flatten)]
            summary: serde_json::Value,
            differences: &'a [Difference<'a>],
        }
        output.print(&Report { summary: report, differences: &listed }, text.trim_end())?;
        ensure!(
            !is_hidden,
            "the values are the same, but the order of some object's members differs, or the timers, turns or allowances do"
        );
        let more = if count > listed.len() { "; raise --limit to list them all" } else { "" };
        ensure!(
            count == 0,
            "the states differ in {count} {}{more}",
            if count == 1 { "place" } else { "places" }
        );
        Ok(())
    }

    async fn sides(&self) -> anyhow::Result<[Side; 2]> {
        let first = &self.first;
        for path in [first].into_iter().chain(&self.second) {
            std::fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
        }
        let Some(second) = &self.second else {
            let [own, sealed] = [".own", ".sealed"].map(|it| files(&first.join("desync"), it));
            let Some(at) = own.keys().rfind(|it| sealed.contains_key(it)) else {
                bail!(
                    "{} has kept no two states of a desync; name a second state",
                    first.display()
                );
            };
            return Ok([Side::read(&own[at])?, Side::read(&sealed[at])?]);
        };
        let like = |folder: &Path, file: &Side| {
            let stored = file.position.and_then(|it| snapshots(folder).remove(&it));
            let (folder, file) = (folder.display(), file.source.display());
            Side::read(&stored.with_context(|| {
                format!("{folder} has no snapshot at the position of {file}; name one of its files")
            })?)
        };
        Ok(match (first.is_dir(), second.is_dir()) {
            (false, false) => [Side::read(first)?, Side::read(second)?],
            (true, false) => Side::read(second).and_then(|it| Ok([like(first, &it)?, it]))?,
            (false, true) => Side::read(first)
                .and_then(|it| Ok((like(second, &it)?, it)))
                .map(|(b, a)| [a, b])?,
            (true, true) => {
                let (ours, theirs) = (snapshots(first), snapshots(second));
                match ours.keys().rfind(|it| theirs.contains_key(it)) {
                    Some(at) => [Side::read(&ours[at])?, Side::read(&theirs[at])?],
                    None => running([first, second]).await.context(
                        "the two directories have no snapshot at one position, and their running games cannot be compared",
                    )?,
                }
            }
        })
    }
}

/// The files of a folder that are named by a position and this ending.
fn files(folder: &Path, ending: &str) -> BTreeMap<u64, PathBuf> {
    let paths = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let position = |it: &Path| it.file_name()?.to_str()?.strip_suffix(ending)?.parse().ok();
    paths.filter_map(|it| Some((position(&it)?, it))).collect()
}

/// Those that the game in a data directory has computed.
fn snapshots(data: &Path) -> BTreeMap<u64, PathBuf> {
    let folders = [("archive", ""), ("snapshots", ""), ("desync", ".own")];
    folders.into_iter().flat_map(|(name, ending)| files(&data.join(name), ending)).collect()
}

/// The states of two running peers, once they stand at one position, with the same timers behind them.
async fn running(folders: [&PathBuf; 2]) -> anyhow::Result<[Side; 2]> {
    let ([a, b], began) = (folders.map(|it| Client::open(it, None)), Instant::now());
    let (a, b) = (a?, b?);
    loop {
        let (first, second) = tokio::try_join!(a.state(), b.state())?;
        let [one, other] = [&first, &second].map(|it| serde_json::from_str::<Served>(it.get()));
        let (one, other) = (one?, other?);
        let is_level = one.current_hash == other.current_hash || one.hash != other.hash;
        if one.position == other.position && is_level {
            return Ok([one.side(folders[0]), other.side(folders[1])]);
        }
        ensure!(
            began.elapsed() < PATIENCE,
            "they do not stand still; try again after their next snapshot"
        );
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// An answer of `GET /v1/state`, or what `game replay --state` prints.
#[derive(Deserialize)]
struct Served<'a> {
    position: u64,
    hash: &'a str,
    #[serde(default)]
    current_hash: &'a str,
    #[serde(borrow)]
    value: &'a RawValue,
}

impl Served<'_> {
    fn side(&self, source: &Path) -> Side {
        let json = self.value.get().into();
        Side { source: source.into(), position: Some(self.position), json, hashes: None }
    }
}

impl Side {
    fn read(path: &Path) -> anyhow::Result<Self> {
        let file =
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let (file, source) = (Bytes::from(file), path.to_owned());
        let snapshot = murmuration::stored_snapshot(path)
            .or_else(|| Some(Archive::unpack(&file)?.1))
            .unwrap_or_else(|| file.clone());
        if let Some(Contents { position: Position(position), states }) = Contents::of(&snapshot) {
            let hashes = Some(states.iter().map(|it| it.2).collect());
            let mut parts = Vec::from_iter(states.iter().map(|(topic, state, _)| {
                let name = topic.as_ref().map(|it| format!("{}:", serde_json::json!(it.as_str())));
                name.unwrap_or_default() + &state.value_at(&[""; 0]).unwrap_or_default()
            }));
            let has_topics = states.iter().any(|it| it.0.is_some());
            let json =
                if has_topics { format!("{{{}}}", parts.join(",")) } else { parts.remove(0) };
            return Ok(Self { source, position: Some(position), json, hashes });
        }
        let is_utf16 = file.starts_with(b"\xff\xfe") || file.starts_with(b"\xfe\xff");
        ensure!(!is_utf16, "{} is in UTF-16; save it as UTF-8", path.display());
        let text = snapshot.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&snapshot);
        let json: &RawValue = serde_json::from_slice(text).with_context(|| {
            format!(
                "{} is neither JSON nor a whole snapshot of a game with a module",
                path.display()
            )
        })?;
        Ok(match serde_json::from_str::<Served>(json.get()) {
            Ok(served) => served.side(path),
            Err(_) => Self { source, position: None, json: json.get().into(), hashes: None },
        })
    }
}

impl std::fmt::Display for Side {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}", self.source.display())?;
        self.position.iter().try_for_each(|it| write!(f, ", at position {it}"))
    }
}

/// Tells of the smallest parts of two JSON texts that differ. Numbers are compared as they are written.
fn compare<'a>(
    path: &mut Vec<String>,
    values: [Option<&'a str>; 2],
    tell: &mut impl FnMut(&[String], [Option<&'a str>; 2]),
) {
    let [Some(a), Some(b)] = values else { return tell(path, values) };
    let string = |it| serde_json::from_str::<String>(it).ok();
    if a == b || string(a).is_some_and(|it| Some(it) == string(b)) {
        return;
    }
    let is_alike = path.len() < MAX_DEPTH && a.bytes().next() == b.bytes().next();
    let Some((ours, theirs)) = is_alike.then(|| parts_of(a).zip(parts_of(b))).flatten() else {
        return tell(path, values);
    };
    // Rows and indices come in the order of their numbers.
    let mut both = BTreeMap::<_, [Option<&str>; 2]>::new();
    for (side, parts) in [ours, theirs].into_iter().enumerate() {
        for (name, json) in parts {
            both.entry((name.parse::<i64>().ok(), name)).or_default()[side] = Some(json);
        }
    }
    for ((_, name), values) in both {
        path.push(name);
        compare(path, values, tell);
        path.pop();
    }
}

/// A path as `GET /v1/state` takes it.
fn pointer(path: &[String]) -> String {
    Vec::from_iter(path.iter().map(|it| it.replace('~', "~0").replace('/', "~1"))).join("/")
}

fn shown(value: Option<&RawValue>) -> String {
    let Some(json) = value.map(RawValue::get) else { return "(nothing)".into() };
    let start = json.chars().take(SHOWN_CHARS).map(|it| if it.is_control() { ' ' } else { it });
    start.chain(json.chars().nth(SHOWN_CHARS).map(|_| '…')).collect()
}

#[cfg(test)]
#[test]
fn the_differences_turn_any_state_into_any_other_and_none_is_of_equal_values() {
    use serde_json::{Value, json};
    fn draw(rng: &mut fastrand::Rng, depth: u8) -> Value {
        let names = ["a", "b/c", "~", "7", "07", "é"];
        match rng.u8(..if depth == 0 { 3 } else { 7 }) {
            0 => json!(u64::MAX - rng.u64(..2)),
            1 => json!(rng.choice(names)),
            2 => Value::Null,
            3 => (0..2).map(|_| draw(rng, depth - 1)).collect(),
            _ => (0..4).map(|_| (rng.choice(names).unwrap(), draw(rng, depth - 1))).collect(),
        }
    }
    for seed in 0..2000 {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let (mut state, wanted) = (draw(rng, 3), draw(rng, 3));
        let (a, b) = (state.to_string(), format!("{wanted:#}").replace('é', "\\u00e9"));
        compare(&mut Vec::new(), [Some(&a), Some(&b)], &mut |path, values| {
            let at = |path: &[String]| {
                path.iter()
                    .map(|it| format!("/{}", pointer(std::slice::from_ref(it))))
                    .collect::<String>()
            };
            let [old, new] =
                values.map(|it| it.map(|it| serde_json::from_str::<Value>(it).unwrap()));
            assert!(old != new && state.pointer(&at(path)) == old.as_ref(), "seed {seed}");
            match (path.split_last(), old.is_some(), new) {
                (_, true, Some(new)) => *state.pointer_mut(&at(path)).unwrap() = new,
                (last, _, new) => {
                    let (name, parent) = last.unwrap();
                    let parent = state.pointer_mut(&at(parent)).unwrap().as_object_mut().unwrap();
                    parent.remove(name);
                    parent.extend(new.map(|it| (name.clone(), it)));
                }
            }
        });
        assert_eq!(state, wanted, "seed {seed}");
    }
}
