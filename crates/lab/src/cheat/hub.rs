//! What a cheater does in the roles that carry parcels: as a hub, and as a parent in a tree.

use murmuration_core::wire::{Frame, Header, Heartbeat, Message, ParcelId, Report};
use murmuration_core::{PeerId, Round};

use super::Cheater;
use super::heartbeat::AMPLE_UPLINK;
use crate::scenario::Cheat;

impl Cheater {
    /// Acknowledges a publisher's parcel without admitting it. Returns whether `frame` was one.
    pub(super) fn swallow_submission(&mut self, from: PeerId, frame: &Frame) -> bool {
        let Frame::Message(Message::Submit(_, parcel)) = frame else { return false };
        let Ok(Header { round, name, .. }) = Header::peek(parcel) else { return false };
        let swallows = self.does(Cheat::LieAsHub) && !self.plot.members.contains(&from);
        if swallows {
            self.attack(Cheat::LieAsHub, &[from], &[Frame::Have(round, vec![name])]);
        }
        swallows
    }

    /// Tells half of the other hubs of a parcel that does not exist, which divides their drafts.
    pub(super) fn report_falsely(&mut self, round: Round) {
        let (me, mut hubs) = (self.identity.id(), self.peer.hubs(round));
        if let Some(slot) = self.peer.slot_of(me)
            && self.does(Cheat::LieAsHub)
            && hubs.contains(&me)
        {
            // Every third time all hubs hear of it, and seats then prevote a set that nobody has.
            let to_all = round.0.is_multiple_of(3);
            hubs.retain(|hub| (to_all || hub.0[1].is_multiple_of(2)) && *hub != me);
            let phantom = vec![(ParcelId { slot, index: 1 }, [0xbd; 32])];
            let report = [Frame::Message(Message::Admitted(Report::of(round, phantom)))];
            self.attack(Cheat::LieAsHub, &hubs, &report);
        }
    }

    /// What is left of a frame that the peer inside sends as a hub or as a parent.
    pub(super) fn abuse_role<'a>(&mut self, to: PeerId, mut frame: Frame<'a>) -> Option<Frame<'a>> {
        let is_child = self.heartbeats.get(&to).is_some_and(|it| it.flags.wants_feed);
        match &mut frame {
            Frame::Message(Message::Draft(part) | Message::Redraft(part, _))
                if self.does(Cheat::LieAsHub) =>
            {
                part.digest.0[0] ^= to.0[0] | 1;
                self.count(Cheat::LieAsHub);
            }
            Frame::Message(Message::Pong(pong)) if self.does(Cheat::LieAsHub) => {
                (pong.uplink, pong.subscribers) = (AMPLE_UPLINK, 0);
            }
            Frame::Heartbeat(Heartbeat { flags, lag, least_claim, .. })
                if self.does(Cheat::LieAsParent) =>
            {
                (flags.feeding, *lag, *least_claim) = (is_child, 2, 0);
                self.count(Cheat::LieAsParent);
            }
            Frame::Ball(0, _) if is_child && self.does(Cheat::LieAsParent) && self.rng.bool() => {
                return None;
            }
            _ => {}
        }
        Some(frame)
    }
}
