//! The bytes of a ledger, by version. Their hash goes into the chain, so a released layout never changes.
//!
//! | Part | Present |
//! |---|---|
//! | [`MARK`], and [`Versions`] | Unless the world is in version 0 and no member has spoken of another |
//! | The world's ID, and the fields of version 0 | Always |
//! | The fields that each later version adds | From that version on |
//! | The gate's calendar | In a certified world, from version 1 on |
//! | What it keeps of clients and topics | Once there is any. [`CLIENTS_MARK`] then stands for [`MARK`] |
//! | The clients' spent keys, and the receipts' checksums | With the part before, from version 2 on. These count as some of that |
//! | The tempo, and the members' wishes | Once there is any, which is from version 3 on. [`TEMPO_MARK`] then stands for [`CLIENTS_MARK`] |
//! | The last naming, and the handover | With the part before, once the owner has named other voters. [`NAMING_MARK`] then stands for [`TEMPO_MARK`] |
//! | What the gate keeps for bans | With the part before, once there is any, which is from version 4 on. [`BANS_MARK`] then stands for [`NAMING_MARK`] |
//!
//! Each field is in its postcard form, so the types inside it are as fixed as the list. New state goes in a new
//! field of [`Ledger`], or `inside` an old one that skips it. It has its default value in every earlier version.

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Ledger;
use crate::types::{Hash, LedgerVersion};
use crate::version::Versions;

/// Stands where version 0 has the world's ID. That is a hash, so no world has this one.
const MARK: Hash = *b"murmuration ledger, of a version";
const CLIENTS_MARK: Hash = *b"murmuration ledger, with clients";
const TEMPO_MARK: Hash = *b"murmuration ledger, with a tempo";
const NAMING_MARK: Hash = *b"murmuration ledger, with namings";
const BANS_MARK: Hash = *b"murmuration ledger, keeping bans";

/// Postcard stores no count, and uses this only to limit what is read. The marks and the version say what follows.
const ELEMENTS: usize = usize::MAX;

/// Writes the encoder and the decoder from one list, which must name every stored field.
macro_rules! layout {
    (V0: $($first:ident),*; $($version:ident: $($later:ident),*; inside: $($outer:ident.$inner:ident),*;)*) => {
        fn write_fields<S: SerializeTuple>(ledger: &Ledger, out: &mut S) -> Result<(), S::Error> {
            $(out.serialize_element(&ledger.$first)?;)*
            $(if ledger.version() >= LedgerVersion::$version {
                $(out.serialize_element(&ledger.$later)?;)*
                $(out.serialize_element(&ledger.$outer.$inner)?;)*
            })*
            Ok(())
        }

        fn read_fields<'de, A: SeqAccess<'de>>(
            (versions, world): (Versions, Hash),
            input: &mut A,
        ) -> Result<Ledger, A::Error> {
            let mut ledger = Ledger {
                $($first: next(input)?,)*
                $($($later: Default::default(),)*)*
                versions,
                world,
                clients: Default::default(),
                topics: Default::default(),
                receipt_checksums: Default::default(),
                tempo: Default::default(),
                wishes: Default::default(),
                namings: Default::default(),
                base: Hash::default(),
            };
            $(if ledger.version() >= LedgerVersion::$version {
                $(ledger.$later = next(input)?;)*
                $(ledger.$outer.$inner = next(input)?;)*
            })*
            Ok(ledger)
        }
    };
}

layout! {
    V0: nonce, limits, numbering, voters, head, position, time, hurry_to, heard, bytes, checkpoint,
        roster, gate, shares, keys, snapshots, recoveries, small_councils, accounts, chain, terms,
        succession, council_since, checkpoints;
    V1: amendment, trusteeship, last_event;
    inside: succession.hub_lot, succession.is_amended, gate.grace;
    V2: ;
    inside: gate.latest_certificates;
    V3: ;
    inside: ;
    V4: ;
    inside: ;
}

impl Ledger {
    fn stores_calendar(&self) -> bool {
        self.gate.is_certified() && self.version() >= LedgerVersion::V1
    }

    /// The version that it takes to go on from the ledger with these bytes, which may be of a later release.
    pub fn version_needed(bytes: &[u8]) -> LedgerVersion {
        match postcard::take_from_bytes::<(Hash, Versions)>(bytes) {
            Ok(((MARK | CLIENTS_MARK | TEMPO_MARK | NAMING_MARK | BANS_MARK, versions), _)) => {
                versions.needed()
            }
            _ => LedgerVersion::V0,
        }
    }
}

impl Serialize for Ledger {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let mut out = out.serialize_tuple(ELEMENTS)?;
        let has_bans = self.gate.bans != Default::default();
        let has_namings = has_bans || self.namings != Default::default();
        let has_tempo =
            has_namings || self.tempo != Default::default() || self.wishes != Default::default();
        let has_clients = has_tempo
            || self.clients != Default::default()
            || self.topics != Default::default()
            || self.receipt_checksums != Default::default();
        if self.versions != Versions::new(LedgerVersion::V0) {
            let mark = if has_clients { &CLIENTS_MARK } else { &MARK };
            let mark = if has_tempo { &TEMPO_MARK } else { mark };
            let mark = if has_namings { &NAMING_MARK } else { mark };
            out.serialize_element(if has_bans { &BANS_MARK } else { mark })?;
            out.serialize_element(&self.versions)?;
        }
        out.serialize_element(&self.world)?;
        write_fields(self, &mut out)?;
        if self.stores_calendar() {
            out.serialize_element(&self.gate.calendar)?;
        }
        if has_clients {
            out.serialize_element(&(&self.clients, self.topics))?;
        }
        if has_clients && self.version() >= LedgerVersion::V2 {
            out.serialize_element(&(&self.clients.spent, &self.receipt_checksums))?;
        }
        if has_tempo {
            out.serialize_element(&(self.tempo, &self.wishes))?;
        }
        if has_namings {
            out.serialize_element(&self.namings)?;
        }
        if has_bans {
            out.serialize_element(&self.gate.bans)?;
        }
        out.end()
    }
}

impl<'de> Deserialize<'de> for Ledger {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_tuple(ELEMENTS, Decoder)
    }
}

struct Decoder;

impl<'de> Visitor<'de> for Decoder {
    type Value = Ledger;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a ledger")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<Ledger, A::Error> {
        let mark = next(&mut input)?;
        let start = match mark {
            MARK | CLIENTS_MARK | TEMPO_MARK | NAMING_MARK | BANS_MARK => {
                (next(&mut input)?, next(&mut input)?)
            }
            world => (Versions::new(LedgerVersion::V0), world),
        };
        let mut ledger = read_fields(start, &mut input)?;
        if ledger.stores_calendar() {
            ledger.gate.calendar = next(&mut input)?;
        }
        let has_namings = matches!(mark, NAMING_MARK | BANS_MARK);
        let has_tempo = has_namings || mark == TEMPO_MARK;
        let has_clients = has_tempo || mark == CLIENTS_MARK;
        if has_clients && ledger.version() >= LedgerVersion::V1 {
            (ledger.clients, ledger.topics) = next(&mut input)?;
        }
        if has_clients && ledger.version() >= LedgerVersion::V2 {
            (ledger.clients.spent, ledger.receipt_checksums) = next(&mut input)?;
        }
        if has_tempo && ledger.version() >= LedgerVersion::V3 {
            (ledger.tempo, ledger.wishes) = next(&mut input)?;
        }
        if has_namings && ledger.version() >= LedgerVersion::V3 {
            ledger.namings = next(&mut input)?;
        }
        if mark == BANS_MARK && ledger.version() >= LedgerVersion::V4 {
            ledger.gate.bans = next(&mut input)?;
        }
        Ok(ledger)
    }
}

fn next<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(input: &mut A) -> Result<T, A::Error> {
    input.next_element()?.ok_or_else(|| Error::custom("a ledger ends early"))
}
