//! How a caller's options and settings become the library's.

use std::path::Path;

use murmuration::{
    BadPlace, Bookmark, Bytes, HistoryId, PeerId, Position, WorldFile, parse_voters,
};
use murmuration_bridge::read_game;

use crate::boundary::{Failure, optional_text, parse, text};
use crate::types::{Options, WorldSettings};

/// The settings that are not left at zero.
pub unsafe fn world(
    given: &WorldSettings,
    host: Option<PeerId>,
) -> Result<murmuration::WorldSettings, Failure> {
    fn chosen<T: Default + PartialEq>(value: T) -> Option<T> {
        (value != T::default()).then_some(value)
    }
    let voters = unsafe { optional_text(given.voters, "voters") }?;
    let voters = voters.map(|it| parse_voters(it.split_whitespace(), host)).transpose();
    Ok(murmuration::WorldSettings {
        voters: voters.map_err(|it| Failure::argument("voters", it))?,
        rules: unsafe { optional_text(given.rules, "rules") }?.map(Into::into),
        presence: chosen(given.presence),
        certified: chosen(given.certified),
        round_ms: chosen(given.round_ms),
        publisher_bytes_per_s: chosen(given.publisher_bytes_per_s),
        capacity_bytes_per_s: chosen(given.capacity_bytes_per_s),
        seats: chosen(given.seats),
        epoch_rounds: chosen(given.epoch_rounds),
        liars_percent: chosen(given.liars_percent).or(given.has_liars_percent.then_some(0)),
        rollbacks: chosen(given.rollbacks).or(given.has_rollbacks.then_some(0)),
    })
}

/// The module that the settings name, if they name one.
pub unsafe fn game(
    given: &WorldSettings,
    data_dir: Option<&str>,
) -> Result<Option<Bytes>, Failure> {
    let path = unsafe { optional_text(given.game, "game") }?;
    path.map(|it| read_game(Path::new(it), data_dir.map(Path::new)))
        .transpose()
        .map_err(|(code, words)| Failure::new(code, words))
}

pub unsafe fn options(given: &Options) -> Result<murmuration::Options, Failure> {
    let optional = |pointer, name| unsafe { optional_text(pointer, name) };
    let data_dir = unsafe { text(given.data_dir, "data_dir") }?;
    let rules = optional(given.rules, "rules")?;
    let (file, ticket) =
        (optional(given.world_file, "world_file")?, optional(given.ticket, "ticket")?);
    let mut game = None;
    let options = match (file, ticket, unsafe { given.host.as_ref() }) {
        (Some(file), None, None) => {
            let world = WorldFile::load(Path::new(file)).map_err(Failure::failed)?;
            Ok(murmuration::Options::new(world, data_dir))
        }
        (None, Some(ticket), None) => {
            murmuration::Options::join(&parse(ticket, "ticket")?, data_dir)
        }
        (None, None, Some(settings)) => {
            let me = murmuration::peer_id(Path::new(data_dir)).map_err(Failure::failed)?;
            let mut chosen = unsafe { world(settings, Some(me)) }?;
            chosen.rules = chosen.rules.or(rules.map(Into::into));
            game = unsafe { self::game(settings, Some(data_dir)) }?;
            murmuration::Options::host(data_dir, |world, _| chosen.apply(world))
        }
        (None, None, None) => murmuration::Options::resume(data_dir),
        _ => {
            return Err(Failure::argument(
                "options",
                "set only one of `host`, `ticket` and `world_file`",
            ));
        }
    };
    let mut options = options.map_err(Failure::failed)?;
    if let Some(listen) = optional(given.listen, "listen")? {
        options.listen = parse(listen, "listen")?;
    }
    if let Some(advertise) = optional(given.advertise, "advertise")? {
        options.advertise = Some(parse(advertise, "advertise")?);
    }
    for contact in optional(given.join, "join")?.unwrap_or("").split_whitespace() {
        options.join.push(parse(contact, "join")?);
    }
    if let Some(trust) = optional(given.trust, "trust")? {
        options.trust = Some(parse(trust, "trust")?);
    }
    if let Some(certificate) = optional(given.certificate, "certificate")? {
        options.certificate = Some(parse(certificate, "certificate")?);
    }
    if given.retention_bytes > 0 {
        options.retention_bytes = given.retention_bytes;
    }
    if given.relay_bytes_per_s > 0 {
        options.relay_bytes_per_s = Some(given.relay_bytes_per_s);
    }
    options.public_name = optional(given.public_name, "public_name")?.map(Into::into);
    options.counter_file = optional(given.counter_file, "counter_file")?.map(Into::into);
    options.no_port_mapping = given.no_port_mapping;
    options.search_lan = given.search_lan.or(options.search_lan);
    (options.rules, options.game) = (rules.map(Into::into), game.map(Into::into));
    options.found |= given.found;
    options.trust_folder = given.trust_folder;
    options.follow_only = given.follow_only;
    Ok(options)
}

/// Where the stream starts.
pub(crate) unsafe fn place(given: &Options) -> Result<Bookmark, Failure> {
    let place = match unsafe { optional_text(given.place, "place") }? {
        Some(text) => parse(text, "place")?,
        None => Bookmark::from(Position(given.after)),
    };
    let whole = match [0, place.position.0].contains(&given.after) {
        true => {
            place.with(given.has_history.then_some(HistoryId(given.history)), Some(given.checksum))
        }
        false => Err(BadPlace::Contradictory),
    };
    whole.map_err(|error| Failure::argument("place", error))
}
