//! The list of members, with each one's own word on how it is getting on.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use crate::order::Order;
use crate::{Answer, GameProfile, Listed, Node, Page, PeerId, Pending, Stopped, lock};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Silence takes 2 s to show, and others' pages may keep the peer from asking for 3 s before that.
const LONGEST_WAIT: Duration = Duration::from_secs(6);

/// A page of the members.
#[derive(Clone, Debug, Default)]
pub struct Members {
    /// In the order of their keys.
    pub members: Vec<Listed>,
    /// The [`Page::from`] of the next page, if there is one.
    pub next: Option<PeerId>,
}

impl Node {
    /// Lists a page of the members, and asks each for its own word. That takes a round trip, or 2 s if one is silent.
    /// An answer may be 3 s old. At most 100 members are asked in that time, so a crowd of callers may find some
    /// [awaited](Answer::Awaited) still.
    pub fn members(&self, page: Page) -> Pending<Result<Members, Stopped>> {
        let (reply, answer) = self.state.pending();
        let (orders, began) = (self.orders.downgrade(), Instant::now());
        self.state.runtime.spawn(async move {
            // The peer forgets one answer while another is awaited.
            let mut known = BTreeMap::new();
            while !reply.is_closed() {
                let (send, listed) = oneshot::channel();
                orders.upgrade()?.send(Order::ListMembers(page, send)).ok()?;
                let (mut members, next) = listed.await.ok()?;
                for Listed { contact, answer, .. } in &mut members {
                    if *answer != Answer::Awaited {
                        known.insert(contact.id, *answer);
                    }
                    *answer = known.get(&contact.id).copied().unwrap_or(Answer::Awaited);
                }
                if members.iter().all(|it| it.answer != Answer::Awaited)
                    || began.elapsed() > LONGEST_WAIT
                {
                    return reply.send(Ok(Members { members, next })).ok();
                }
                tokio::time::sleep(LOOK_EVERY).await;
            }
            None
        });
        answer
    }

    /// Says what to tell other members of this peer's game, if they ask. A session does this itself.
    #[doc(hidden)]
    pub fn describe_game(&self, game: Option<GameProfile>) {
        lock(&self.state.peer).describe_game(game);
    }
}
