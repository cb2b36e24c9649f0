//! What a gateway asks of its peer, for its clients.

use super::Peer;
use crate::chain::client_event::{ClientEvent, Void};
use crate::io::output::Output;
use crate::types::{MAX_PAYLOAD_BYTES, Refused, Ticket, Time};

impl Peer {
    /// Publishes an event that a client has signed. The ticket comes back as for [`broadcast`](Self::broadcast).
    ///
    /// A refusal speaks only for this copy. The client may have given another to another member.
    pub fn carry(&mut self, now: Time, event: ClientEvent) -> Result<Ticket, Refused> {
        self.wake(now);
        if event.post.payload.len() > MAX_PAYLOAD_BYTES {
            return Err(Refused::TooLarge);
        }
        self.check_live()?;
        let (ticket, replica) = (self.cx.ticket(), self.replica.as_ref().expect("it is live"));
        if let Some(receipt) = replica.ledger().answer(&event) {
            let answer = self.vetted(Output::Accepted(ticket, receipt?));
            self.cx.log.then(&mut self.cx.net.outputs, answer);
            return Ok(ticket);
        }
        match replica.ledger().admits(&event) {
            Err(Void::Forgotten) => self.cx.net.outputs.push_back(Output::Unknown(ticket)),
            Err(void) => return Err(void.into()),
            Ok(()) => {
                self.publishing.carry(&mut self.cx, (replica, &self.spread), ticket, event)?
            }
        }
        Ok(ticket)
    }

    /// Says whether this peer has clients of topics. While any member has, the trustees sign heads, and such a
    /// member puts them out as [`Output::SignedHead`].
    pub fn want_signed_heads(&mut self, now: Time, is_wanted: bool) {
        self.wake(now);
        self.heads.want(is_wanted);
    }

    /// Says how many clients this peer has, and whether one of them cannot keep up. Fewer rounds end early while it has
    /// any, and none while one is slow.
    pub fn note_clients(&mut self, count: usize, has_slow_one: bool) {
        (self.cx.has_clients, self.cx.has_slow_client) = (count > 0, has_slow_one);
    }

    pub(super) fn sign_heads(&mut self) {
        if let Some(replica) = self.replica.as_ref().filter(|_| self.end.is_none()) {
            self.heads
                .sign(&mut self.cx, replica, || self.membership.has_its_key(replica.ledger()));
        }
    }
}
