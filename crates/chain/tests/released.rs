//! Seeded histories, which every release must compute as the last one did.
//!
//! The code of 82cbe12b wrote `pinned/histories.txt`: this file was copied into its tree, and run with `UPDATE=1`.
//! A failure means that a released ledger version has changed, so put the change behind a new version. To pin more,
//! raise [`RELEASED`] or add to the histories, and write the file with the code of the last release again.

use std::sync::Arc;
use std::time::Duration;

use murmuration_chain::change::{Application, Change, End, Line, Recovery, Slot};
use murmuration_chain::client_event::{ClientEvent, Key, Terms};
use murmuration_chain::ledger::{CHECKPOINT_ROUNDS, Ledger};
use murmuration_chain::parcel::{HELLO_INDEX, Header, Item, Parcel, ParcelId};
use murmuration_chain::recovery::Countersigned;
use murmuration_chain::types::codec::{pack, prefix, put_number};
use murmuration_chain::types::rng::Rng;
use murmuration_chain::types::{
    Amendment, Certificate, Contact, CouncilSettings, Date, Identity, LedgerVersion, Naming, Offer,
    PeerId, Post, Revocation, Roll, Round, Scheme, Settings, Survivor, Topic, VoteSecret, World,
};

/// The last released version, and how many kinds of change it has.
const RELEASED: LedgerVersion = LedgerVersion(3);
const KINDS: u8 = 23;
const PLAYERS: u8 = 16;
const OWNER: u8 = 255;
const SCHEME: Scheme = Scheme::Bls;

/// A world whose members publish at random, whether that makes sense or not.
struct History {
    rng: Rng,
    world: World,
    ledger: Ledger,
    players: Vec<Identity>,
    owner: Identity,
}

fn identity(number: u8) -> Identity {
    Identity::from_secret([number; 32]).with_vote_secret(Some(VoteSecret([number; 32])))
}

fn contact(player: &Identity) -> Contact {
    Contact { id: player.id(), addr: ([127, 0, 0, 1], 1).into(), relay: None }
}

impl History {
    fn found(version: LedgerVersion, seed: u64) -> Self {
        let (mut rng, owner) = (Rng::with_seed(seed), identity(OWNER));
        let players = Vec::from_iter((0..PLAYERS).map(identity));
        let (certified, founders) =
            if seed % 4 == 3 { (true, 1) } else { (false, rng.usize(1..12)) };
        let council = CouncilSettings {
            seats: [3, 2048, 2048][rng.usize(..3)],
            epoch_rounds: 128,
            ..CouncilSettings::bearing([0, 10, 25, 25][rng.usize(..4)])
        };
        let world = World {
            presence: seed.is_multiple_of(2),
            certified,
            council,
            ..World::new(owner.id())
        };
        let key = |it: &Identity| (contact(it), SCHEME.key(it.vote_secret().unwrap()));
        let founders = Vec::from_iter(players[..founders].iter().map(key));
        let ledger = Ledger::founded_in(version, &world, &founders, &[seed as u8; 32]);
        let mut history = Self { rng, world, ledger, players, owner };
        let certificate = history.certificate(history.players[0].id());
        history.ledger = history.ledger.certified(certified.then_some(&certificate));
        history
    }

    /// A round takes a minute by the wall clock, so that certificates expire.
    fn date(&self) -> Date {
        Date(1 << 40) + Duration::from_mins(self.ledger.head.0)
    }

    fn anyone(&mut self) -> Identity {
        self.players[self.rng.usize(..self.players.len())].clone()
    }

    fn certificate(&mut self, player: PeerId) -> Certificate {
        let life = Duration::from_hours(self.rng.u64(1..100));
        Certificate::sign(&self.world, &self.owner, player, self.date(), life)
    }

    fn application(&mut self, player: Identity) -> Application {
        let certificate = self.world.certified.then(|| self.certificate(player.id()));
        let (player, rules) = (player.with_certificate(certificate), (&self.ledger.world, SCHEME));
        Application::new(rules, &player, contact(&player), self.ledger.head, self.rng.u64(..))
    }

    fn join(&mut self) -> Application {
        let player = self.anyone();
        let follows = !self.ledger.may_join_as_voter(player.id()) || self.rng.u8(..8) == 0;
        self.application(if follows { player.with_vote_secret(None) } else { player })
    }

    /// Mostly it replaces one or two of the present voters.
    fn naming(&mut self) -> Naming {
        let mut voters = Vec::from_iter(self.ledger.roster.voters().map(|it| it.1.contact.id));
        self.rng.shuffle(&mut voters);
        voters.truncate(voters.len().saturating_sub(self.rng.usize(..3)));
        voters.extend(Vec::from_iter((0..self.rng.usize(1..4)).map(|_| self.anyone().id())));
        Naming::sign(&self.world, &self.owner, &self.ledger.voters(), &voters)
    }

    fn amendment(&mut self) -> Amendment {
        let settings = Settings {
            revision: self.ledger.revision() + 1,
            liars_percent: [0, 10, 25][self.rng.usize(..3)],
            publisher_bytes_per_s: self.world.publisher_bytes_per_s >> self.rng.u8(..3),
            ..Settings::of(&self.world)
        };
        Amendment::sign(&self.world, &self.owner, settings, self.date())
    }

    fn change(&mut self, author: &Identity) -> Option<Change> {
        let (rules, secret) = ((&self.world.id(), SCHEME), author.vote_secret()?);
        Some(match self.rng.u16(..1000) {
            0..100 => Change::Join(self.join().into()),
            100..106 => Change::Leave,
            106..110 => Change::LeaveSoon,
            110..150 => Change::Accuse(Slot(self.rng.u32(..u32::from(PLAYERS)))),
            150..160 => Change::Move(([127, 0, 0, 2], self.rng.u16(1..)).into(), None),
            160..200 => Change::Renew(self.certificate(author.id()).into()),
            200 => {
                let player = self.anyone().id();
                Change::Revoke(
                    Revocation::sign(&self.world, &self.owner, player, self.date()).into(),
                )
            }
            201..208 => Change::Name(self.naming().into()),
            208..210 => Change::Amend(self.amendment().into()),
            210..250 => {
                Change::Line([Line::Weak, Line::Ordinary, Line::Strong][self.rng.usize(..3)])
            }
            250..260 => Change::Speaks(RELEASED),
            800.. if self.ledger.head.0 > 800 => Change::Speaks(RELEASED),
            260..270 => Change::SignHeads,
            270..300 => Change::Today(self.date()),
            300..310 => self.ledger.trusteeship.resignation(rules, secret)?,
            310..400 => {
                let position = self.ledger.position - self.ledger.position.0 % 200;
                let hash = [u8::from(self.rng.u8(..20) == 0); 32];
                Change::Snapshot(Some(Offer { position, bytes: 100, hash }))
            }
            400..700 => Change::Tempo(self.rng.u8(1..8)),
            _ => Change::Ready,
        })
    }

    /// A change of a kind that a later release may have. It must count for nothing, wherever it stands in a parcel.
    fn write_unknown_change(&mut self, items: &mut Vec<u8>) {
        let body = match self.rng.u8(..4) {
            0 => Vec::new(),
            1 => vec![self.rng.u8(..4)],
            _ => pack(&self.join()),
        };
        put_number(items, (1 + body.len() as u64) << 2 | 3);
        items.push(KINDS + self.rng.u8(..3));
        items.extend(body);
    }

    fn clients_event(&mut self) -> ClientEvent {
        let (head, number) = (self.ledger.head, self.rng.u64(..50));
        let key = if self.rng.bool() { Key::Chosen(number) } else { Key::Fresh(head.0) };
        let (from, until) = (head, head + self.rng.u64(..60));
        let terms = Terms { history: self.ledger.history(), key, follows: None, from, until };
        let post = Post::new(&Topic::try_from("market".to_owned()).unwrap(), "a bid");
        ClientEvent::sign(&self.ledger.client_scope(), &identity(200), terms, post)
    }

    fn items(&mut self, author: &Identity) -> Vec<u8> {
        let mut items = Vec::new();
        if self.rng.u8(..12) == 0 {
            self.write_unknown_change(&mut items);
        }
        let (ledger, member) = (&self.ledger, self.ledger.roster.find(author.id()).unwrap().1);
        let trustee = (member, author.vote_secret().unwrap());
        if let Some(it) =
            ledger.trusteeship.endorsement((&ledger.world, SCHEME), trustee, ledger.head)
        {
            Item::Change(it).write(&mut items);
            return items;
        }
        if self.rng.bool() {
            let end = End::at(ledger.tempo.period_of(ledger.head + 1), self.rng.u16(..300));
            Item::Change(Change::End(end)).write(&mut items);
        }
        self.change(author).into_iter().for_each(|it| Item::Change(it).write(&mut items));
        match self.rng.u8(..10) {
            0 if items.len() < 600 => Item::Carried(&self.clients_event().bytes).write(&mut items),
            1 => [Item::Topic(b"harbour"), Item::Event(b"a sale", None)]
                .iter()
                .for_each(|it| it.write(&mut items)),
            2..6 => Item::Event(b"a move", Some(self.rng.u64(..500))).write(&mut items),
            _ => {}
        }
        items
    }

    fn parcel(&mut self) -> Option<Arc<Parcel>> {
        let (author, round) = (self.anyone(), self.ledger.head + 1);
        let (slot, _) = self.ledger.roster.find(author.id()).filter(|it| it.1.is_active(round))?;
        let (index, items) = if self.rng.u8(..30) == 0 {
            let mut items = Vec::new();
            Item::Change(Change::Hello(self.rng.u64(..))).write(&mut items);
            (self.rng.u8(..50) == 0).then(|| Item::Change(Change::Trusted).write(&mut items));
            (HELLO_INDEX, items)
        } else {
            (0, self.items(&author))
        };
        let sequence = self.ledger.account(slot).sequence + u16::from(self.rng.u8(..40) == 0);
        let name = ParcelId { slot, index };
        let header = Header { round, name, sequence, fraction: self.rng.u8(..) };
        let sign =
            || Parcel::sign(self.ledger.scope(round).of(name), &author, header, &items).into();
        (items.len() <= header.room()).then(sign)
    }

    fn recovery(&mut self) -> Arc<Parcel> {
        let (caller, Self { ledger, rng, .. }) = (self.anyone(), &mut *self);
        let survivors = ledger.roster.members().filter(|_| rng.bool()).map(|(slot, it)| Survivor {
            id: it.contact.id,
            position: ledger.position,
            slot: Some(slot.0),
        });
        let roll = Roll {
            caller: caller.id(),
            is_member: ledger.roster.find(caller.id()).is_some(),
            history: ledger.history(),
            latest_history: ledger.history(),
            head: ledger.head,
            position: ledger.position,
            chain: prefix(&ledger.chain),
            survivors: survivors.collect(),
            missing: Vec::new(),
            shortfall: Default::default(),
        };
        let terms = Recovery::sign(&self.world, &self.owner, &roll, self.date());
        let application = self.application(caller.clone());
        Countersigned::new(&self.ledger.world, &caller, (terms, None), application).parcel
    }

    /// Goes past a checkpoint, and describes the result. The hash covers every block, and the whole ledger after each.
    fn run(mut self) -> String {
        let (mut hash, recovers_in) = (blake3::Hasher::new(), Round(self.rng.u64(500..1500)));
        while self.ledger.head.0 < CHECKPOINT_ROUNDS + 100 {
            let is_lull = (1600..CHECKPOINT_ROUNDS - 100).contains(&self.ledger.head.0);
            let parcels = match self.ledger.head {
                _ if is_lull || self.ledger.is_recovering() => Vec::new(),
                head if head == recovers_in => vec![self.recovery()],
                _ => Vec::from_iter((0..self.rng.u8(..5)).filter_map(|_| self.parcel())),
            };
            let block = self.ledger.apply(Arc::new(parcels.into()), SCHEME);
            hash.update(&pack(&block)).update(&pack(&self.ledger));
            for event in block.events() {
                hash.update(&pack(&(event.position, event.id, &event.topic, &event.payload)));
            }
        }
        let ledger = &self.ledger;
        format!(
            "ends in version {} with {} positions, {} early ends, {} namings and {} recovery: {}",
            ledger.version().0,
            ledger.position.0,
            ledger.tempo.early,
            ledger.namings(),
            ledger.recoveries.len(),
            &hash.finalize().to_hex()[..32]
        )
    }
}

#[test]
fn every_released_version_computes_the_histories_that_it_did() {
    let mut text = String::new();
    for version in 0..=RELEASED.0 {
        for seed in 0..if version == RELEASED.0 { 16 } else { 4 } {
            let end = History::found(LedgerVersion(version), seed).run();
            text += &format!("version {version}, seed {seed} {end}\n");
        }
    }
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/pinned/histories.txt");
    if std::env::var_os("UPDATE").is_some() && LedgerVersion::NEWEST == RELEASED {
        std::fs::write(path, &text).unwrap();
    }
    let pinned = std::fs::read_to_string(path).unwrap();
    assert_eq!(text.lines().count(), pinned.lines().count());
    text.lines().zip(pinned.lines()).for_each(|(now, then)| assert_eq!(now, then));
}
