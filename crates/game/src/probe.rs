//! Finds the parts of a Rust state's type that postcard writes and cannot read. Loading the state itself is not
//! enough, since bytes that lack a field can pass for another value.
//!
//! In postcard, zeros are the empty collections, the `None`s and the first variants. So raising one byte of a sample
//! gives another with one more part of the type in it, whose bytes can be raised in turn.

use std::collections::VecDeque;
use std::panic::catch_unwind;

use postcard::Error;

use crate::Versions;

/// Zeros for the first sample, and a quarter as many for each new part. This bounds a recursive type's depth.
const ROOM_BYTES: usize = 512;
/// A recursive type has no end of samples. So many take a few milliseconds.
const MAX_SAMPLES: usize = 512;
/// The most that one byte holds. It is any number or length, and hardly any enum's variant.
const NO_VARIANT: u8 = 127;

/// It cannot see past a type that refuses zeros, such as `NonZeroU32`.
pub(crate) fn suits_postcard<G: Versions>(version: u32) -> bool {
    explore::<G>(version).is_ok()
}

struct Unreadable;

fn explore<G: Versions>(version: u32) -> Result<(), Unreadable> {
    let first = sample::<G>(version, &[0; ROOM_BYTES])?;
    let mut samples = VecDeque::from_iter(first.map(|it| (0..it.len(), it)));
    for _ in 0..MAX_SAMPLES {
        let Some((new_part, bytes)) = samples.pop_front() else { break };
        for index in new_part {
            let raised = |byte| {
                let mut changed = [&bytes[..index], &[byte]].concat();
                changed.resize(bytes.len() + ROOM_BYTES / 4, 0);
                sample::<G>(version, &changed)
            };
            let is_enum = raised(NO_VARIANT)? == Err(Error::SerdeDeCustom);
            for byte in 1..if is_enum { NO_VARIANT } else { 2 } {
                let Ok(next) = raised(byte)? else { break };
                let after = if is_enum { 0 } else { bytes.len() - index - 1 };
                let new_part = index + 1..next.len().saturating_sub(after);
                samples.extend((!new_part.is_empty()).then_some((new_part, next)));
            }
        }
    }
    Ok(())
}

/// The saved form of the state that these bytes begin with, if they begin with one.
fn sample<G: Versions>(
    version: u32,
    bytes: &[u8],
) -> Result<postcard::Result<Vec<u8>>, Unreadable> {
    // A type's own code may not expect such values.
    let saved = catch_unwind(|| postcard::to_stdvec(&G::load(version, Some(bytes))?));
    match saved.unwrap_or(Err(Error::SerdeSerCustom)) {
        Err(Error::WontImplement) => Err(Unreadable),
        Ok(saved)
            if matches!(G::load(version, Some(&saved)), Err(Error::DeserializeUnexpectedEnd)) =>
        {
            Err(Unreadable)
        }
        saved => Ok(saved),
    }
}
