//! The log's files: frames with good checksums and any contents, then damage.

use arbitrary::Arbitrary;
use murmuration::{Gap, PeerId, Position, World, lab, verify_log};
use murmuration_core::Record;

use crate::edit::{Blob, Edit, steps};

const SECRET: [u8; 32] = [3; 32];
const SALT: u32 = 7;

#[derive(Arbitrary)]
enum Step<'a> {
    NextSegment,
    SkipSegment,
    /// A frame with this body, which claims that this much was synced.
    Frame(u16, Blob<'a>),
    /// A true record of a gap, with its label edited or not.
    Gap(u8, u8, Option<Edit<'a>>),
    Damage(Edit<'a>),
}

/// Checks a log offline, and opens it as a starting peer does. What opens must have been repaired.
pub fn segments(input: &[u8]) {
    let mut segments = vec![Some(header())];
    for step in steps(input, 32) {
        let segment = segments.iter_mut().flatten().last().expect("the first is there");
        match step {
            Step::NextSegment => segments.push(Some(header())),
            Step::SkipSegment => segments.push(None),
            Step::Frame(synced, Blob(body)) => frame(segment, synced.into(), body),
            Step::Gap(after, through, edit) => {
                let [after, through] = [after, through].map(|at| Position(at.into()));
                let mut body = [3]
                    .into_iter()
                    .chain([0, after.0, through.0].into_iter().flat_map(u64::to_le_bytes))
                    .collect();
                Record::Gap(Gap::Lost { after, through }).encode(&mut body);
                if let Some(edit) = edit {
                    edit.apply(&mut body);
                }
                frame(segment, segment.len() as u32, &body);
            }
            Step::Damage(edit) => edit.apply(segment),
        }
    }

    let dir = tempfile::tempdir().unwrap();
    let world = lab::world_file(World::new(PeerId([1; 32])), [2; 32]);
    lab::seed_identity(dir.path(), SECRET).unwrap();
    lab::seed_log(dir.path(), &world, &[]).unwrap();
    for (number, bytes) in (1..).zip(segments) {
        let path = dir.path().join(format!("log/{number:010}.seg"));
        if let Some(bytes) = bytes {
            std::fs::write(&path, bytes).unwrap();
        }
    }
    let verified = verify_log(dir.path());
    let opened = lab::seed_log(dir.path(), &world, &[]);
    if verified.is_ok() {
        opened.expect("a log that verifies can be opened");
        assert_eq!(verify_log(dir.path()).expect("opening does no harm").torn_bytes, 0);
    }
}

fn header() -> Vec<u8> {
    let fields = [&b"MRMRLOG\n"[..], &9u32.to_le_bytes(), &SALT.to_le_bytes()].concat();
    let checked = |bytes: Vec<u8>| [&bytes[..], &crc32fast::hash(&bytes).to_le_bytes()].concat();
    let writer = blake3::derive_key("murmuration log writer", &SECRET);
    checked([&checked(fields), &writer[..8], &[0; 8]].concat())
}

fn frame(segment: &mut Vec<u8>, synced: u32, body: &[u8]) {
    let fields = [body.len() as u32, crc32fast::hash(body), synced].map(u32::to_le_bytes).concat();
    let mut checksum = crc32fast::Hasher::new_with_initial(SALT);
    checksum.update(&(segment.len() as u64).to_le_bytes());
    checksum.update(&fields);
    segment.extend([&fields[..], &checksum.finalize().to_le_bytes(), body].concat());
}

#[cfg(test)]
#[test]
fn these_frames_are_in_the_logs_present_format() {
    let (dir, mut segment) = (tempfile::tempdir().unwrap(), header());
    frame(&mut segment, 0, &[]);
    lab::seed_identity(dir.path(), SECRET).unwrap();
    lab::seed_log(dir.path(), &murmuration::WorldFile::generate().0, &[]).unwrap();
    std::fs::write(dir.path().join("log/0000000001.seg"), segment).unwrap();
    assert_eq!(verify_log(dir.path()).unwrap().torn_bytes, 0);
}
