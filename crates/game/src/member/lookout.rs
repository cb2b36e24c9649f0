//! Fetches the world's agreed snapshot for a game that is stuck before it, without speaking for that game.

use std::task::{Context, Poll};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture};
use murmuration::{Node, Position};

use super::saver::ASK_AGAIN;
use super::signal::Delay;
use crate::engine::Ahead;

/// A holder that has just started may need a few seconds to be linked to.
const SEARCHES: u32 = 3;

#[derive(Default)]
pub(super) struct Lookout {
    /// It gives the position of the snapshot that is now on the disk.
    search: Option<BoxFuture<'static, Option<Position>>>,
}

async fn search(node: Node, at_least: Position) -> Option<Position> {
    for tries in 0..SEARCHES {
        OptionFuture::from((tries > 0).then(|| Delay::new(ASK_AGAIN))).await;
        if let Ok(Some(found)) = node.read_snapshot(at_least).await {
            return Some(found.position);
        }
    }
    None
}

impl Lookout {
    /// It says `Missing` once for each search, and the next call begins another.
    pub fn poll(&mut self, cx: &mut Context<'_>, node: &Node, at_least: Position) -> Ahead {
        let agreed = node.status().sealed_snapshot.map(|it| it.position);
        let Some(agreed) = agreed.filter(|it| *it >= at_least) else { return Ahead::Nothing };
        let search = self.search.get_or_insert_with(|| search(node.clone(), agreed).boxed());
        let Poll::Ready(found) = search.poll_unpin(cx) else { return Ahead::Sought };
        self.search = None;
        found.map_or(Ahead::Missing(agreed), Ahead::Held)
    }
}
