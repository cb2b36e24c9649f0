//! Logs that version 0.1.0 wrote. Stored worlds open only if these do, so the files never change.
//!
//! Each is a list of records from one checkpoint on, of the founder of a world with presence. The chain of
//! the first block covers the ledger's serialisation, and each later one covers what `Ledger::apply` did.

use bytes::Bytes;
use murmuration_core::{Config, Identity, Peer, Record, Roots, Scheme, Shared, Time, World};

/// From the founding: three joins, events with and without keys, and a sealed snapshot.
const FOUNDING: &[u8] = include_bytes!("founding.log");
/// From a checkpoint of the same world after all that, a leave and a recovery.
const RECOVERED: &[u8] = include_bytes!("recovered.log");

fn stored(log: &[u8]) -> Vec<Bytes> {
    postcard::from_bytes(log).unwrap()
}

fn records(log: &[u8]) -> Vec<Record> {
    stored(log).iter().map(|bytes| Record::decode(bytes).unwrap()).collect()
}

#[test]
fn every_stored_record_is_written_again_as_the_same_bytes() {
    for log in [FOUNDING, RECOVERED] {
        for (record, stored) in records(log).iter().zip(stored(log)) {
            let mut written = Vec::new();
            record.encode(&mut written);
            assert_eq!(written, stored, "{record:?}");
        }
    }
}

#[test]
fn a_peer_that_starts_from_a_stored_log_computes_the_stored_chain() {
    for (log, expected) in [(FOUNDING, (224, 7, 4)), (RECOVERED, (4160, 13, 2))] {
        let config = Config {
            world: World { presence: true, ..World::new(Identity::from_secret([255; 32]).id()) },
            identity: Identity::from_secret([0; 32]),
            addr: ([127, 0, 0, 1], 1).into(),
            relay: None,
            roots: Roots::default(),
            found: false,
            never_ran: false,
        };
        let shared = Shared::unshared(Scheme::Insecure);
        let peer = Peer::simulated(config, shared, records(log), [1; 32], Time(0)).unwrap();
        let status = peer.status(Time(0));
        assert_eq!((status.round.0, status.position.0, status.members), expected);
    }
}
