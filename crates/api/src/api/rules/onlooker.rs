//! Posts the game of the program that has the peer on the API's board. The rules run once, for both.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use murmuration::Node;
use murmuration_game::{GameError, Onlooker, Outcomes, Sight};
use tokio::sync::{mpsc, watch};

use super::runner::{Board, Order, Posting, Reply, Runner};

impl Runner {
    /// Shows the program's session, whenever it has one.
    pub fn look_on(node: &Node) -> std::io::Result<Self> {
        let (post, board) = watch::channel(Board::with_no_session());
        let (orders, mut queue) = mpsc::channel(16);
        let activations = Arc::new(Mutex::new(BTreeMap::<_, Reply<_>>::new()));
        let (outcomes, waiting) = (Outcomes::of(node), activations.clone());
        let onlooker = Onlooker::new(node, move |sight| match sight {
            Sight::Opened => post.send_modify(|board| board.begin_again()),
            Sight::Played { news, view, is_named } => {
                news.iter().for_each(|it| outcomes.note(&it.0.news, &view));
                let batch = news.into_iter().map(|(notice, start)| Posting::new(notice, start));
                let (batch, mut settled) = (batch.collect(), Vec::new());
                post.send_modify(|board| settled = board.take(batch, view, is_named));
                let mut waiting = waiting.lock().unwrap_or_else(PoisonError::into_inner);
                for (id, outcome, position) in settled {
                    waiting.remove(&id).map(|it| it.send(Ok((outcome, position))));
                }
            }
            Sight::Ended(why) => {
                post.send_modify(|board| board.ended = Some(why.unwrap_or(GameError::InUse)));
                waiting.lock().unwrap_or_else(PoisonError::into_inner).clear();
            }
        });
        let obey = move || {
            while let Some(order) = queue.blocking_recv() {
                match order {
                    Order::Commit(.., reply) => {
                        let why = "the program that this peer is in makes its commitments itself";
                        _ = reply.send(Err(GameError::BadRequest(why.into())));
                    }
                    Order::Activate(order, reply) => {
                        let activate = onlooker.activator();
                        let mut waiting =
                            activations.lock().unwrap_or_else(PoisonError::into_inner);
                        waiting.retain(|_, it| !it.is_closed());
                        match activate(order.0, order.1, order.2) {
                            Ok(id) => _ = waiting.insert(id, reply),
                            Err(why) => _ = reply.send(Err(why)),
                        }
                    }
                }
            }
        };
        std::thread::Builder::new().name("murmuration-orders".into()).spawn(obey)?;
        Ok(Self::new(node, board, orders))
    }
}

impl Board {
    fn with_no_session() -> Self {
        let mut board = Self::starting();
        board.ended = Some(GameError::InUse);
        board
    }

    /// The feed stays, so that a stream which is open hears of the next session's state.
    fn begin_again(&mut self) {
        let feed = std::mem::take(&mut self.feed);
        *self = Self::starting();
        self.feed = feed;
    }
}
