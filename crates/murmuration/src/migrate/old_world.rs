//! The world files that go with the old logs.

use std::fs;
use std::path::Path;

use super::invalid;
use crate::{CouncilSettings, FileError, World, WorldFile};

/// The file of a new world with the same owner, invite and settings. The old world has this `id`.
pub(super) fn read(path: &Path, log_format: u32, id: [u8; 32]) -> Result<WorldFile, FileError> {
    let text = fs::read_to_string(path).map_err(FileError::at(path))?;
    // Format 1 only lacks settings that have defaults.
    let text = text.replace("\nformat = 1", "\nformat = 2");
    let mut file = WorldFile::from_text(&text).map_err(|problem| invalid(path, problem))?;
    if old_id(&file.world, log_format) != Ok(id) {
        return Err(invalid(path, "it is not the file of this data directory's world"));
    }
    // One was the default, and today's default bears more.
    file.world.council.rollbacks.take_if(|it| *it == 1);
    // None of them is a member of the new world yet, and a newcomer would wait for their word.
    file.lasting_contacts.clear();
    Ok(file)
}

fn old_id(world: &World, log_format: u32) -> postcard::Result<[u8; 32]> {
    let World { owner, round_ms, publisher_bytes_per_s, capacity_bytes_per_s, certified, .. } =
        world;
    let CouncilSettings { seats, liars_percent, epoch_rounds, .. } = world.council;
    let mut bytes = postcard::to_stdvec(&(
        owner,
        round_ms,
        publisher_bytes_per_s,
        capacity_bytes_per_s,
        certified,
    ))?;
    if log_format >= 6 {
        postcard::to_io(&(&world.rules, world.presence, &world.voters), &mut bytes)?;
    }
    if log_format >= 5 {
        postcard::to_io(
            &(seats, liars_percent, world.council.rollbacks_borne(), epoch_rounds),
            &mut bytes,
        )?;
    }
    Ok(blake3::derive_key("murmuration world", &bytes))
}
