//! Moving the head: by founding, by recovering the log, and by delivering sealed rounds.

use std::sync::Arc;

use super::{End, Peer, Replica};
use crate::chain::ledger::Ledger;
use crate::chain::parcel::ParcelSet;
use crate::net::clock::Clock;
use crate::order::fence::Fence;
use crate::order::window::Window;
use crate::peer::config::RecoverError;
use crate::store::record::{Checkpoint, NoteKind, Record};
use crate::types::{Gap, Hash};

/// A round's pool holds several times what an honest world admits in a round.
const POOL_ROUNDS: f64 = 8.0;
const LEAST_POOL_BYTES: usize = 1 << 20;

impl Peer {
    pub(super) fn found(&mut self, seed: &Hash) {
        let ledger = Ledger::founded(&self.world, &[self.membership.contact], seed);
        let ledger = Arc::new(ledger.certified(self.identity.certificate()));
        self.log
            .append(&mut self.net, Record::Checkpoint(Arc::new(Checkpoint::bare(ledger.clone()))));
        self.adopt(ledger);
        self.fence = Fence::none();
    }

    /// Makes `ledger` the head, and forgets every round that was open.
    pub(super) fn adopt(&mut self, ledger: Arc<Ledger>) {
        let net = &mut self.net;
        let capacity = f64::from(self.world.capacity_bytes_per_s);
        let pool_bytes = (POOL_ROUNDS * capacity * net.round.as_secs_f64()) as usize;
        if let Some(mut old) = self.replica.take() {
            for open in old.window.rounds_mut() {
                open.pool.abandon(net);
            }
        }
        let window = Window::new(net, &ledger, pool_bytes.max(LEAST_POOL_BYTES));
        let clock = Clock::new(net.now, net.round, ledger.head + 1);
        self.replica = Some(Replica { head_elsewhere: ledger.head, ledger, window, clock });
    }

    /// Rebuilds the state from a log, checking its chain a second time.
    pub(super) fn recover(&mut self, records: &[Record]) -> Result<(), RecoverError> {
        let [Record::Checkpoint(checkpoint), rest @ ..] = records else {
            return Err(RecoverError::Damaged("it has no checkpoint"));
        };
        if checkpoint.ledger.world != self.world.id() {
            return Err(RecoverError::WrongWorld);
        }
        self.adopt(checkpoint.ledger.clone());
        for &key in &checkpoint.keys {
            self.publisher.keys.restore(key);
        }
        if let (Some(gap), []) = (checkpoint.lost, rest) {
            self.log.append(&mut self.net, Record::Gap(gap));
        }
        let replica = self.replica.as_mut().expect("just adopted");
        let mut notes: Vec<&NoteKind> = checkpoint.notes.iter().collect();
        for record in rest {
            match record {
                Record::Block(stored) => {
                    let block = self.shared.apply(&mut replica.ledger, stored.set.clone());
                    if (block.round(), block.after(), block.chain)
                        != (stored.round(), stored.after(), stored.chain)
                    {
                        return Err(RecoverError::Damaged("its blocks do not form a chain"));
                    }
                    self.publisher.sealed(&mut self.net, &mut self.log, &replica.ledger, &block);
                    replica.window.slide(&mut self.net, &replica.ledger, block);
                }
                Record::Note(note) => notes.push(&note.0),
                Record::Gap(_) => {}
                Record::Checkpoint(_) => {
                    return Err(RecoverError::Damaged("it has a second checkpoint"));
                }
            }
        }
        self.recover_notes(&notes);
        Ok(())
    }

    /// Takes back what this peer had said, and which of its calls were open.
    fn recover_notes(&mut self, notes: &[&NoteKind]) {
        let replica = self.replica.as_mut().expect("the ledger is recovered first");
        let mut memory = None;
        for note in notes {
            match note {
                NoteKind::Ballots(ballots) => {
                    if let Some(open) = replica.window.open_mut(ballots.round) {
                        open.recover(&mut self.net, ballots);
                    }
                }
                NoteKind::Memory(round) => memory = memory.or(Some(*round)),
                NoteKind::Key(open) => self.publisher.keys.reopen(*open),
            }
        }
        self.fence = Fence::unknown(memory);
        self.log.resume(&replica.ledger);
        let last = replica.window.last_spoken();
        replica.clock = Clock::new(self.net.now, self.net.round, last + 1);
    }

    /// Delivers every round at the head that is sealed and here in full.
    pub(super) fn deliver_sealed(&mut self) {
        while !self.log.is_backed_up() {
            let commanded = self.commanded_set();
            let voted = || self.replica.as_ref()?.window.next().outcome().cloned();
            let Some(set) = commanded.or_else(voted).filter(|_| self.end.is_none()) else { return };
            self.deliver(set);
        }
    }

    pub(super) fn deliver(&mut self, set: Arc<ParcelSet>) {
        let (Some(replica), net) = (&mut self.replica, &mut self.net) else { return };
        let (slot, round) = (replica.window.next().jury.slot, replica.ledger.head + 1);
        net.counters.muted_rounds +=
            u64::from(slot.is_some_and(|me| replica.ledger.mutes.covers(me, round)));
        let block = self.shared.apply(&mut replica.ledger, set);
        self.log.append(net, Record::Block(block.clone()));
        self.publisher.sealed(net, &mut self.log, &replica.ledger, &block);
        self.late += replica.window.slide(net, &replica.ledger, block);
        self.times.progress = net.now;
        if replica.ledger.recovery.as_ref().is_some_and(|it| it.after() + 1 == replica.ledger.head)
        {
            // The owner has given up whatever was sealed beyond here.
            replica.head_elsewhere = replica.ledger.head;
        }
        if replica.ledger.is_checkpoint() {
            self.write_checkpoint(None);
        }
    }

    pub(super) fn write_checkpoint(&mut self, lost: Option<Gap>) {
        let Some(replica) = &self.replica else { return };
        let notes =
            replica.window.rounds().filter_map(|open| open.whole_note().map(NoteKind::Ballots));
        let keys = self.publisher.keys.open.values().copied().map(NoteKind::Key);
        let notes = notes.chain(self.fence.note()).chain(keys).collect();
        let checkpoint = Checkpoint {
            ledger: self.shared.checkpoint(replica.ledger.clone()),
            notes,
            keys: self.publisher.keys.saved(),
            lost,
        };
        self.log.append(&mut self.net, Record::Checkpoint(Arc::new(checkpoint)));
        if let Some(gap) = lost {
            self.log.append(&mut self.net, Record::Gap(gap));
        }
    }

    pub(super) fn report_late(&mut self) {
        if let Some(replica) = self.replica.as_ref().filter(|_| self.late > 0) {
            let count = std::mem::take(&mut self.late);
            self.net.counters.late_events += count;
            self.log.append(
                &mut self.net,
                Record::Gap(Gap::Late { after: replica.ledger.position, count }),
            );
        }
    }

    pub(super) fn stop(&mut self, end: End) {
        self.publisher.give_up(&mut self.net);
        self.end = Some(end);
    }
}
