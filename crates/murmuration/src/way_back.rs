//! What a peer needs to find its world again if its log is lost: a checkpoint of its own history, and some members.
//!
//! The log has both, so a copy is kept beside it. The copy may be stale or missing, as an old ticket may.
//!
//! A peer also keeps what it was started with until it has joined, since it needs those witnesses after a restart.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use murmuration_core::Record;
use tokio::time::Instant;

use crate::node::{State, world_name};
use crate::secret_file::write_whole;
use crate::{CheckpointId, NamedContact, Options, Phase};

/// A line for the world and its founding, one for the checkpoint, and one for each member.
pub(crate) const FILE: &str = "way-back";
/// The checkpoint, the mark and the contacts that the player last gave at a start before the peer had joined.
pub(crate) const GIVEN_FILE: &str = "way-in";
/// How often a peer looks whether it has other members to name. It writes at once if it has, and else
/// only so often, since a busy world has a checkpoint every few seconds.
const LOOK_EVERY: Duration = Duration::from_secs(2);
const WRITE_EVERY: Duration = Duration::from_secs(60);

/// Gives a peer that has not joined yet the roots of its earlier runs, where its player has given none.
/// Returns the checkpoint that it noted before it lost its log, if it has.
pub(crate) fn recall(options: &mut Options, log: &[Record]) -> Option<CheckpointId> {
    let has_log = !log.iter().all(|it| matches!(it, Record::Note(_)));
    if has_log && log.iter().any(Record::shows_membership) {
        return None;
    }
    let path = options.data_dir.join(GIVEN_FILE);
    let kept = || postcard::from_bytes(&std::fs::read(&path).ok()?).ok();
    let is_bare = options.join.is_empty() && options.trust.is_none();
    if has_log && is_bare {
        (options.trust, options.mark, options.join) = kept()?;
        return take(options);
    }
    let given = (options.trust, options.mark, &options.join);
    let given = postcard::to_stdvec(&given).expect("plain data always encodes");
    // A `way-back` that is of no use, as in another world, shows that these roots are stale too.
    let (noted, has_joined) = (take(options), options.data_dir.join(FILE).exists());
    if !options.join.is_empty() {
        if let Err(error) = write_whole(&path, &given, true) {
            tracing::warn!(%error, "cannot note the contacts, so give them again if this peer stops before it has joined");
        }
    } else if let Some(kept) = kept().filter(|_| is_bare && !options.found && !has_joined) {
        (options.trust, options.mark, options.join) = kept;
    }
    noted
}

/// Gives a peer that has lost its log what an earlier run kept, unless its player has said where to start.
/// Returns the checkpoint in either case.
fn take(options: &mut Options) -> Option<CheckpointId> {
    let text = std::fs::read_to_string(options.data_dir.join(FILE)).ok()?;
    let mut lines = text.lines();
    let own = world_name(&options.world.world, options.world.founding);
    lines.next().filter(|it| it.starts_with(&own))?;
    let checkpoint = lines.next()?.parse().ok()?;
    let contacts = lines.map(str::parse).collect::<Result<Vec<NamedContact>, _>>().ok()?;
    // A guest that is told to found is refused, since it never was the founder.
    if !(options.found && options.world.is_guests())
        && options.join.is_empty()
        && options.trust.is_none()
        && !contacts.is_empty()
    {
        (options.trust, options.join, options.found) = (Some(checkpoint), contacts, false);
    }
    Some(checkpoint)
}

/// Keeps the copy in `data_dir` up to date. While the peer hears from nobody, the last one stays.
pub(crate) async fn keep(state: Arc<State>, data_dir: PathBuf) {
    let (mut written, mut due) = ((None, Vec::new()), Instant::now());
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let way_in = state.way_in();
        let is_due = way_in.1 != written.1 || (way_in != written && Instant::now() >= due);
        if let (Some(checkpoint), contacts @ [_, ..]) = (way_in.0, &way_in.1[..])
            && is_due
            && state.phase.borrow().0 == Phase::Live
        {
            let world = state.world_name();
            let lines = contacts.iter().map(|it| format!("{it}\n"));
            let (text, dir) =
                (format!("{world}\n{checkpoint}\n{}", String::from_iter(lines)), data_dir.clone());
            (written, due) = (way_in, Instant::now() + WRITE_EVERY);
            _ = tokio::task::spawn_blocking(move || write(&dir, &text)).await;
        }
    }
}

fn write(data_dir: &Path, text: &str) {
    if let Err(error) = write_whole(&data_dir.join(FILE), text.as_bytes(), true) {
        tracing::warn!(%error, "cannot note where the world is, so this peer would need a ticket if it lost its log");
    }
}
