//! Reads a snapshot that native rules left, so that their game goes on under a module.

mod plain;

use std::collections::BTreeMap;

use bytes::Bytes;
use murmuration_chain::topics::Sections;
use murmuration_chain::types::{PeerId, Position};
use murmuration_client::showdown::Tally;
use murmuration_module::Manifest;
use serde::Deserialize;

#[cfg(feature = "member")]
pub(crate) use self::plain::members;
use self::plain::{Plain, plain};
use crate::record::{Player, Standing};
use crate::replica::Replica;
use crate::snapshot::{Clock, sections_of};
use crate::timers::{Timer, TimerId};
use crate::turns::{Outcomes, Runs, Turns};

const PREFIX: &[u8] = b"murmuration game 1\n";
/// Stands in for the version in a snapshot of the second edition.
const SECOND_EDITION: u32 = u32::MAX;

/// How a Rust state begins that is not in postcard.
const MARKED: &[u8] = b"\xffmurmuration ";
/// Tells a module that a Rust state is of the first edition, whose writer may not have tried to read it back.
const UNCHECKED: &[u8] = b"\xffmurmuration unchecked\n";

const UNREADABLE: &str = "the world's snapshot is not one of a game's session";
const LACKS_BIDS: &str = "the stored game's snapshot lacks the bids of a showdown that was open. Run the earlier program, \
    wait for a minute and make one move in its session, so that it takes a snapshot that has them, and stop it";

/// What both editions have.
#[derive(Deserialize)]
struct Record {
    position: Position,
    time_ms: u64,
    timers: BTreeMap<TimerId, (Bytes, Option<(Terms, Position)>)>,
    timers_set: u64,
    players: BTreeMap<PeerId, Outcomes>,
    accounts: BTreeMap<PeerId, String>,
}

/// A showdown's name, its time to reveal in milliseconds, and its players.
type Terms = (String, u64, Vec<PeerId>);

/// What only the second edition has.
#[derive(Default, Deserialize)]
struct More {
    version: u32,
    runs: Vec<Runs>,
    standings: BTreeMap<PeerId, Standing>,
    /// With the key that has committed for each account.
    bids: BTreeMap<TimerId, (Tally, BTreeMap<String, PeerId>)>,
}

/// A replica that is ready for its migration, and the bytes of its state unless those are plain data.
type Heir = (Replica, Option<Bytes>);

fn decode(bytes: &[u8]) -> Option<(Record, More, &[u8])> {
    let ((version, record), rest) = postcard::take_from_bytes(bytes.strip_prefix(PREFIX)?).ok()?;
    let (more, state) = match version {
        SECOND_EDITION => postcard::take_from_bytes(rest).ok()?,
        _ => (More { version, ..More::default() }, rest),
    };
    Some((record, more, state))
}

/// The position and the time of a snapshot that native rules left.
pub(crate) fn clock_of(snapshot: &Bytes) -> Option<Clock> {
    let (Record { position, time_ms, .. }, ..) = decode(&Sections::split(snapshot).rest)?;
    Some(Clock { position, time_ms, ..Clock::default() })
}

/// Fills a `blank` replica of each topic.
pub(crate) fn read(
    snapshot: &Bytes,
    blank: Vec<Replica>,
    manifest: &Manifest,
) -> Result<(Clock, Vec<Heir>), String> {
    let sections = sections_of(snapshot);
    if !sections.iter().map(|it| &it.0).eq(blank.iter().map(|it| &it.topic)) {
        return Err("the module must list the same topics as the stored game".into());
    }
    let heirs = sections.into_iter().zip(blank).map(|((topic, section), replica)| match topic {
        None => fill(replica, &section, manifest),
        Some(_) => {
            let (_, rest) =
                postcard::take_from_bytes::<(Position, BTreeMap<TimerId, Position>)>(&section)
                    .or(Err(UNREADABLE))?;
            fill(replica, rest, manifest)
        }
    });
    Ok((clock_of(snapshot).ok_or(UNREADABLE)?, heirs.collect::<Result<_, _>>()?))
}

fn fill(mut replica: Replica, bytes: &[u8], manifest: &Manifest) -> Result<Heir, String> {
    let (old, more, state) = decode(bytes).ok_or(UNREADABLE)?;
    let is_checked = postcard::from_bytes(&bytes[PREFIX.len()..]) == Ok(SECOND_EDITION);
    if old.timers.iter().any(|(id, it)| it.1.is_some() && !more.bids.contains_key(id)) {
        return Err(LACKS_BIDS.into());
    }
    let Plain { state, bytes, timers } =
        plain(state, old.timers.values().map(|it| it.0.clone()).collect(), manifest)?;
    let bytes = bytes.map(|it| {
        if is_checked || it.starts_with(MARKED) { it } else { [UNCHECKED, &it].concat().into() }
    });
    let Replica { head, record, .. } = &mut replica;
    (head.version, head.position) = (more.version, old.position);
    (head.time_ms, head.timers_set) = (old.time_ms, old.timers_set);
    for ((id, (_, showdown)), json) in old.timers.into_iter().zip(timers) {
        record.put_timer(id, &Timer { json, sponsor: None, ends_showdown: showdown.is_some() });
    }
    let mut runs = more.runs.into_iter();
    for (id, latest) in old.players {
        let mut turns = Turns { latest, runs: Runs::default() };
        match runs.next() {
            Some(runs) => turns.runs = runs,
            None => turns.forget_runs(),
        }
        record.put_player(id, &Player { has_joined: true, turns, ..Player::default() });
    }
    old.accounts.iter().for_each(|(player, name)| record.put_name(*player, Some(name)));
    more.standings.into_iter().for_each(|(player, it)| record.put_standing(player, it));
    for (id, (tally, bidders)) in more.bids {
        let accounts =
            BTreeMap::from_iter(bidders.into_iter().map(|(account, key)| (key, account)));
        record.open_showdown(id.1, tally, |it| {
            accounts.get(&it).cloned().unwrap_or_else(|| it.to_string())
        });
    }
    Ok((Replica { state, ..replica }, bytes))
}
