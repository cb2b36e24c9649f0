//! How a caller's options and settings become the library's.

use std::path::Path;

use murmuration::{
    BadPlace, Bookmark, CouncilSettings, HistoryId, PeerId, Position, World, WorldFile,
    parse_voters,
};

use crate::boundary::{Failure, optional_text, parse, text};
use crate::types::{Options, WorldSettings};

/// A world with these settings, and no owner yet.
pub unsafe fn world(given: &WorldSettings, host: Option<PeerId>) -> Result<World, Failure> {
    let or = |chosen: u32, default| if chosen > 0 { chosen } else { default };
    let usual = World::new(PeerId([0; 32]));
    let council = match given.has_liars_percent {
        true => CouncilSettings::bearing(given.liars_percent),
        false => usual.council,
    };
    let voters = unsafe { optional_text(given.voters, "voters") }?.unwrap_or_default();
    Ok(World {
        voters: parse_voters(voters.split_whitespace(), host)
            .map_err(|it| Failure::argument("voters", it))?,
        rules: unsafe { optional_text(given.rules, "rules") }?.unwrap_or_default().into(),
        presence: given.presence,
        certified: given.certified,
        round_ms: or(given.round_ms, usual.round_ms),
        publisher_bytes_per_s: or(given.publisher_bytes_per_s, usual.publisher_bytes_per_s),
        capacity_bytes_per_s: or(given.capacity_bytes_per_s, usual.capacity_bytes_per_s),
        council: CouncilSettings {
            seats: if given.seats > 0 { given.seats } else { council.seats },
            epoch_rounds: or(given.epoch_rounds, council.epoch_rounds),
            rollbacks: given.has_rollbacks.then_some(given.rollbacks),
            ..council
        },
        ..usual
    })
}

pub unsafe fn options(given: &Options) -> Result<murmuration::Options, Failure> {
    let optional = |pointer, name| unsafe { optional_text(pointer, name) };
    let data_dir = unsafe { text(given.data_dir, "data_dir") }?;
    let rules = optional(given.rules, "rules")?;
    let (file, ticket) =
        (optional(given.world_file, "world_file")?, optional(given.ticket, "ticket")?);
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
            if settings.rules.is_null() {
                chosen.rules = rules.unwrap_or_default().into();
            }
            murmuration::Options::host(data_dir, |world, _| {
                *world = World { owner: world.owner, ..chosen }
            })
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
    options.rules = rules.map(Into::into);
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
