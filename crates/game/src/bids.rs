//! The showdowns that are open. Each is named by its timer's serial number, and has an entry for each stake, so an
//! event costs the same however many have bid.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use murmuration_chain::types::{Event, PeerId};
use murmuration_client::showdown::{Revealed, SHOWDOWN_PREFIX, Showdown, Stake, Tally};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

use crate::GameError;
use crate::envelope::pack;
use crate::record::{Kind, Record, key};
use crate::vetting::vetted;

/// A result must fit in its rule's memory, and keys may be free. This is room for 12,000 short bids.
const MAX_RESULT_BYTES: u64 = 8 << 20;

/// What follows a showdown's number in the keys of its entries.
const PLAYER: &[u8] = b"p";
const STAKE: &[u8] = b"s";
const ACCOUNT: &[u8] = b"a";
/// It has this entry if it takes deposits.
const DEPOSIT: &[u8] = b"d";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Bids {
    serial: u64,
    pub id: [u8; 32],
    /// They lack the players.
    pub terms: Showdown,
    names_players: bool,
    /// At least the length of its result.
    result_bytes: u64,
}

fn part(serial: u64, part: &[u8], rest: &[u8]) -> Vec<u8> {
    key(Kind::OfShowdown, &[&serial.to_be_bytes(), part, rest])
}

fn name_key(name: &str) -> Vec<u8> {
    key(Kind::ShowdownByName, &[blake3::hash(name.as_bytes()).as_bytes()])
}

impl Bids {
    /// Its own key, and those by which it is found.
    fn keys(&self) -> [Vec<u8>; 3] {
        let by_time =
            [name_key(&self.terms.name), crate::millis(self.terms.commit_by).to_be_bytes().into()];
        [key(Kind::Showdown, &[]), key(Kind::ShowdownById, &[&self.id]), by_time.concat()]
            .map(|it| [it, self.serial.to_be_bytes().into()].concat())
    }

    /// The tally as far as one player goes.
    pub fn tally(&self, record: &Record, player: PeerId) -> Tally {
        let stake = record.get::<(Stake, String)>(&part(self.serial, STAKE, &player.0));
        Tally::of_stakes(self.terms.clone(), self.id, stake.map(|it| (player, it.0)))
    }

    #[cfg(feature = "member")]
    pub fn whole_terms(&self, record: &Record) -> Showdown {
        let players = record.under(&part(self.serial, PLAYER, &[])).map(|it| PeerId(it.0));
        Showdown { players: players.collect(), ..self.terms.clone() }
    }

    pub fn admits(&self, record: &Record, player: PeerId) -> bool {
        !self.names_players || record.0.get(&part(self.serial, PLAYER, &player.0)).is_some()
    }

    /// Whether a commitment of this key would count. Only an account's first does.
    pub fn awaits(&self, record: &Record, player: PeerId, account: &str) -> bool {
        let taken =
            [part(self.serial, STAKE, &player.0), part(self.serial, ACCOUNT, account.as_bytes())];
        self.admits(record, player) && taken.iter().all(|it| record.0.get(it).is_none())
    }
}

impl Record {
    /// Opens the showdown that the timer with this serial number ends. `account` gives that of each stake so far.
    pub fn open_showdown(&mut self, serial: u64, tally: Tally, account: impl Fn(PeerId) -> String) {
        let (mut terms, id) = (tally.terms.clone(), tally.id);
        let players = std::mem::take(&mut terms.players);
        players.iter().for_each(|it| self.0.put(&part(serial, PLAYER, &it.0), &[]));
        let bids = Bids { serial, id, terms, names_players: !players.is_empty(), result_bytes: 0 };
        let [own, by_id, by_name] = bids.keys();
        self.put(&own, &bids);
        [by_id, by_name].iter().for_each(|it| self.0.put(it, &[]));
        tally
            .into_stakes()
            .for_each(|(player, it)| self.put_stake(serial, player, it, account(player)));
    }

    fn put_stake(&mut self, serial: u64, player: PeerId, stake: Stake, account: String) {
        self.0.put(&part(serial, ACCOUNT, account.as_bytes()), &[]);
        self.0.put(&key(Kind::ShowdownOfPlayer, &[&player.0, &serial.to_be_bytes()]), &[]);
        self.put(&part(serial, STAKE, &player.0), &(stake, account));
    }

    fn bids(&self, serial: &[u8]) -> Option<Bids> {
        self.get(&key(Kind::Showdown, &[serial]))
    }

    fn indexed(&self, prefix: &[u8]) -> impl Iterator<Item = Bids> + use<'_> {
        self.under::<8>(prefix).filter_map(|it| self.bids(&it.0))
    }

    /// Those with this ID. There are several only if their terms are the same.
    pub fn showdowns(&self, id: &[u8]) -> impl Iterator<Item = Bids> + use<'_> {
        self.indexed(&key(Kind::ShowdownById, &[id]))
    }

    /// Those in which this key has a stake.
    pub fn showdowns_of(&self, player: PeerId) -> impl Iterator<Item = Bids> + use<'_> {
        self.indexed(&key(Kind::ShowdownOfPlayer, &[&player.0]))
    }

    /// The first showdown of this name that still takes commitments.
    pub fn showdown_named(&self, name: &str, now: Duration) -> Result<Bids, GameError> {
        let mut all = self.under::<16>(&name_key(name)).filter_map(|it| self.bids(&it.0[8..]));
        let none = || GameError::BadRequest(format!("no showdown named {name:?} is open"));
        all.find(|it| now < it.terms.commit_by).ok_or_else(none)
    }

    pub fn ask_for_deposits(&mut self, serial: u64) {
        self.0.put(&part(serial, DEPOSIT, &[]), &[]);
    }

    /// The showdowns that an event is for, each with whether its author has yet to make a deposit there.
    fn addressed_by(&self, event: &Event) -> Vec<(Bids, bool)> {
        let id = event.payload.strip_prefix(SHOWDOWN_PREFIX).and_then(|it| it.get(..32));
        let owes = |bids: Bids| {
            let has = |kind, rest: &[u8]| self.0.get(&part(bids.serial, kind, rest)).is_some();
            let owes = has(DEPOSIT, &[]) && !has(STAKE, &event.id.broadcaster.0);
            (bids, owes)
        };
        id.iter().flat_map(|it| self.showdowns(it)).map(owes).collect()
    }

    /// Counts a key, or a commitment that needs no deposit. Returns by how many bytes that lengthens results.
    pub fn count(&mut self, event: &Event, time: Duration) -> u64 {
        let paid = self.addressed_by(event).into_iter().filter(|it| !it.1);
        paid.map(|it| self.count_in(it.0, event, time)).sum()
    }

    /// The showdowns in which an event would count as a commitment, but for its deposit.
    pub fn awaiting_deposit(&self, event: &Event, time: Duration) -> Vec<Bids> {
        let owed = self.addressed_by(event).into_iter().filter(|it| it.1).map(|it| it.0);
        owed.filter(|it| self.clone().count_in(it.clone(), event, time) > 0).collect()
    }

    /// A player's account has had its one commitment, which the rules have refused.
    pub fn shut_out(&mut self, bids: &Bids, player: PeerId) {
        self.0.put(&part(bids.serial, ACCOUNT, self.account(player).as_bytes()), &[]);
    }

    pub fn count_in(&mut self, mut bids: Bids, event: &Event, time: Duration) -> u64 {
        let author = event.id.broadcaster;
        let known =
            self.get::<(Stake, String)>(&part(bids.serial, STAKE, &author.0)).map(|it| it.1);
        // The account comes three times, the key once, and the value both as JSON and in hexadecimal.
        let bytes = if known.is_some() { 0 } else { 256 + 3 * event.payload.len() as u64 };
        let account = known.clone().unwrap_or_else(|| self.account(author));
        let is_barred =
            !bids.awaits(self, author, &account) || bids.result_bytes + bytes > MAX_RESULT_BYTES;
        if known.is_none() && is_barred {
            return 0;
        }
        let mut tally = bids.tally(self, author);
        tally.add(author, time, &event.payload);
        let Some((_, stake)) = tally.into_stakes().next() else { return 0 };
        self.put_stake(bids.serial, author, stake, account);
        bids.result_bytes += bytes;
        self.0.put(&bids.keys()[0], &pack(&bids));
        bytes
    }

    /// The result of a draw, which has a showdown's form.
    pub fn bare_result(&self, seed: [u8; 32], withheld: BTreeSet<PeerId>) -> Box<RawValue> {
        let accounts = Vec::from_iter(withheld.into_iter().map(|it| (self.account(it), it)));
        let result = Outcome {
            values: BTreeMap::new(),
            bytes: BTreeMap::new(),
            withheld: accounts.iter().map(|it| &*it.0).collect(),
            seed: Some(hex::encode(seed)),
            keys: accounts.iter().map(|(account, key)| (&**account, hex::encode(key.0))).collect(),
        };
        to_raw_value(&result).expect("a result is plain data")
    }

    /// The result of a showdown, as its rule is told. One that has been closed has no bids and no seed.
    pub fn result(&self, serial: u64) -> Box<RawValue> {
        let (mut accounts, mut stakes) = (BTreeMap::new(), Vec::new());
        for (player, entry) in self.under(&part(serial, STAKE, &[])) {
            if let Ok((stake, account)) = postcard::from_bytes::<(Stake, String)>(entry) {
                accounts.insert(PeerId(player), account);
                stakes.push((PeerId(player), stake));
            }
        }
        let tally =
            self.bids(&serial.to_be_bytes()).map(|it| Tally::of_stakes(it.terms, it.id, stakes));
        let nothing = || Revealed { values: BTreeMap::new(), withheld: [].into(), seed: None };
        let Revealed { values, withheld, seed } = tally.map_or_else(nothing, |it| it.result());
        let values = || values.iter().map(|(player, value)| (&*accounts[player], value));
        let result = Outcome {
            values: values().map(|(account, value)| (account, vetted(value))).collect(),
            bytes: values().map(|(account, value)| (account, hex::encode(value))).collect(),
            withheld: withheld.iter().map(|it| &*accounts[it]).collect(),
            seed: seed.map(hex::encode),
            keys: accounts
                .iter()
                .map(|(player, account)| (&**account, hex::encode(player.0)))
                .collect(),
        };
        to_raw_value(&result).expect("a result is plain data")
    }

    pub fn close_showdown(&mut self, serial: u64) {
        let bidders = self.under::<32>(&part(serial, STAKE, &[]));
        let bidders =
            bidders.map(|it| key(Kind::ShowdownOfPlayer, &[&it.0, &serial.to_be_bytes()]));
        let own = self.bids(&serial.to_be_bytes()).into_iter().flat_map(|it| it.keys());
        Vec::from_iter(bidders.chain(own)).iter().for_each(|it| _ = self.0.delete(it));
        self.0.delete_prefix(&part(serial, &[], &[]));
    }

    /// Their timers still fire, with no result.
    pub fn close_all_showdowns(&mut self) {
        use Kind::{OfShowdown, Showdown, ShowdownById, ShowdownByName, ShowdownOfPlayer};
        for kind in [Showdown, ShowdownById, ShowdownByName, OfShowdown, ShowdownOfPlayer] {
            self.0.delete_prefix(&key(kind, &[]));
        }
    }
}

#[derive(Serialize)]
struct Outcome<'a> {
    /// A value that is no JSON is null.
    values: BTreeMap<&'a str, Option<&'a RawValue>>,
    bytes: BTreeMap<&'a str, String>,
    withheld: BTreeSet<&'a str>,
    seed: Option<String>,
    keys: BTreeMap<&'a str, String>,
}
