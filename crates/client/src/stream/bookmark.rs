//! A reader's place in the stream, and its text.
//!
//! After the owner's recovery or a restored backup, one position can mean two events. A place names its
//! history, which tells how far it stands, and has a checksum, which tells any two runs of events apart.

use std::fmt;
use std::str::FromStr;

use murmuration_chain::block::Block;
use murmuration_chain::types::{CheckpointId, HistoryId, Offer, Position};

/// A place in the stream. Save it with the game's state.
///
/// As text, which `to_string` writes and `parse` reads, it is the `place` of every other language.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bookmark {
    /// The last position that was read.
    pub position: Position,
    /// The history that it was read in. With neither this nor a checksum, a position that a recovery has
    /// made ambiguous is refused.
    pub history: Option<HistoryId>,
    /// A checksum of all the events up to there. Zero counts as none. With it a reader is refused
    /// wherever the peer has others, even if no recovery explains that, as after a restored backup.
    pub checksum: Option<u32>,
    /// The world time that the reader was told after that position, or zero. With it a reader is refused if the next
    /// event is earlier, as after a recovery.
    pub time_ms: u64,
}

impl Bookmark {
    /// The longest text of a place, without its time.
    pub const MAX_TEXT_BYTES: usize = 52;

    /// A position in a known history.
    pub fn new(position: Position, history: HistoryId) -> Self {
        Self { history: Some(history), ..position.into() }
    }

    /// The same place, with a history and a checksum that were saved beside it. Those must not differ
    /// from its own.
    pub fn with(self, history: Option<HistoryId>, checksum: Option<u32>) -> Result<Self, BadPlace> {
        let (own, checksum) = (self.normalized(), checksum.filter(|&it| it != 0));
        let place =
            Self { history: own.history.or(history), checksum: own.checksum.or(checksum), ..own };
        let agrees =
            (place.history, place.checksum) == (history.or(own.history), checksum.or(own.checksum));
        agrees.then_some(place).ok_or(BadPlace::Contradictory)
    }

    /// Whether it is the place of a lost gap, whose reader lacks the events up to here.
    pub fn is_past_a_gap(self) -> bool {
        self.position > Position(0) && self.checksum == Some(checksum_of_gap(self.position))
    }

    /// The same place, without a checksum of zero.
    #[doc(hidden)]
    pub fn normalized(self) -> Self {
        Self { checksum: self.checksum.filter(|&it| it != 0), ..self }
    }
}

impl From<Position> for Bookmark {
    fn from(position: Position) -> Self {
        Self { position, ..Self::default() }
    }
}

/// What was given for a place is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPlace {
    /// The text is not that of a place.
    #[error(
        "expected a position, or a place just as it came with an item, a receipt or a snapshot"
    )]
    Unreadable,
    /// A part was given twice, with different values.
    #[error("the place differs from the position, history or checksum beside it; give it alone")]
    Contradictory,
}

/// `POSITION@HISTORY:CHECKSUM~TIME`, without the parts that it lacks. All of it can stand in a URL.
impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.position.0)?;
        self.history.map_or(Ok(()), |history| write!(f, "@{}", history.0))?;
        self.checksum.map_or(Ok(()), |checksum| write!(f, ":{checksum}"))?;
        if self.time_ms > 0 { write!(f, "~{}", self.time_ms) } else { Ok(()) }
    }
}

impl FromStr for Bookmark {
    type Err = BadPlace;

    fn from_str(text: &str) -> Result<Self, BadPlace> {
        fn last_part<T: FromStr>(text: &str, mark: char) -> Result<(&str, Option<T>), BadPlace> {
            let Some((rest, part)) = text.split_once(mark) else { return Ok((text, None)) };
            Ok((rest, Some(part.parse().map_err(|_| BadPlace::Unreadable)?)))
        }
        let (text, time_ms) = last_part(text, '~')?;
        let (text, checksum) = last_part(text, ':')?;
        let (text, history) = last_part(text, '@')?;
        let position = Position(text.parse().map_err(|_| BadPlace::Unreadable)?);
        let (history, time_ms) = (history.map(HistoryId), time_ms.unwrap_or(0));
        Ok(Self { position, history, checksum, time_ms }.normalized())
    }
}

/// The checksum of each position in a block.
pub fn checksum_of_block(block: &Block) -> u32 {
    shorten(block.chain())
}

/// The same, from the first bytes of that block's chain. A checkpoint has those for its own position.
pub fn checksum_of_prefix(chain: [u8; 4]) -> u32 {
    u32::from_le_bytes(chain).max(1)
}

/// Another checksum of a checkpoint's position, for a peer whose log begins there and so lacks that block.
/// It too is a hash of all history, and every ledger lists its checkpoints, so any peer can compare it.
pub fn checksum_of_checkpoint(id: CheckpointId) -> u32 {
    shorten(id.hash)
}

/// The checksum of a lost gap's end. Its reader knows that it lacks events, so any run of them may serve it.
pub fn checksum_of_gap(through: Position) -> u32 {
    crc(through, [0; 32])
}

/// What release 97098353 handed out with a snapshot whose event its log lacked. Games have saved these.
pub fn checksum_of_snapshot(snapshot: Offer) -> u32 {
    crc(snapshot.position, snapshot.hash)
}

fn shorten([a, b, c, d, ..]: [u8; 32]) -> u32 {
    checksum_of_prefix([a, b, c, d])
}

fn crc(position: Position, hash: [u8; 32]) -> u32 {
    crc32fast::hash(&[&position.0.to_le_bytes()[..], &hash].concat()).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_survives_as_text_with_any_of_its_parts() {
        let longest = format!("{0}@{0}:{1}", u64::MAX, u32::MAX);
        assert_eq!(longest.len(), Bookmark::MAX_TEXT_BYTES);
        for text in ["0", "15", "15@0", "15:9", "15@7:9", "0~5", "15@7:9~5", &longest] {
            assert_eq!(text.parse::<Bookmark>().unwrap().to_string(), text);
        }
        assert_eq!("15@7:0".parse(), Ok(Bookmark::new(Position(15), HistoryId(7))));
        for text in ["", "-1", "1.5", "@7", "15@", "15@7:", "15:9@7", "15@7:9:9", "15@7:4294967296"]
        {
            assert_eq!(text.parse::<Bookmark>(), Err(BadPlace::Unreadable), "{text}");
        }
    }

    #[test]
    fn a_place_that_a_game_saved_with_an_earlier_release_is_read() {
        let (saved, place) = ([15, 1, 7, 1, 9], "15@7:9".parse::<Bookmark>().unwrap());
        assert_eq!(murmuration_chain::types::codec::unpack(&saved), Ok(place));
    }

    #[test]
    fn parts_that_come_beside_a_place_complete_it_or_agree_with_it() {
        let (whole, history) = ("15@7:9".parse::<Bookmark>().unwrap(), Some(HistoryId(7)));
        assert_eq!(Bookmark::from(Position(15)).with(history, Some(9)), Ok(whole));
        assert_eq!([Some(9), Some(0), None].map(|it| whole.with(history, it)), [Ok(whole); 3]);
        assert_eq!(whole.with(None, Some(8)), Err(BadPlace::Contradictory));
        assert_eq!(whole.with(Some(HistoryId(0)), None), Err(BadPlace::Contradictory));
    }
}
