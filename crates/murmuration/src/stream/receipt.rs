//! The core's answers about events, with their places.

use std::sync::Arc;

use crate::calls::KeyFate;
use crate::node::State;
use crate::stream::bookmark::checksum_of_prefix;
use crate::{Bookmark, Receipt, lock};

impl State {
    /// Hands on a receipt with its place: at once for a recent event, and else when the log has been read.
    pub fn place_receipt(
        self: &Arc<Self>,
        murmuration_core::Receipt { id, position }: murmuration_core::Receipt,
        reply: impl FnOnce(Receipt) + Send + 'static,
    ) {
        let recent = self.feed.borrow().checksum_at(position);
        let place = lock(&self.judge).own_place(position, recent);
        if recent.is_some() {
            return reply(Receipt { id, position, place });
        }
        let state = self.clone();
        self.runtime.spawn(async move {
            // The event was accepted, whatever the disk does now.
            let place = state.place_at(position).await.unwrap_or_else(|_| {
                let checksum = lock(&state.peer).receipts_chain(position).map(checksum_of_prefix);
                Bookmark { checksum, ..place }
            });
            reply(Receipt { id, position, place });
        });
    }

    /// The same for the answer to a look-up.
    pub fn place_fate(
        self: &Arc<Self>,
        fate: murmuration_core::KeyFate,
        reply: impl FnOnce(KeyFate) + Send + 'static,
    ) {
        match fate {
            murmuration_core::KeyFate::Delivered(receipt) => {
                self.place_receipt(receipt, |receipt| reply(KeyFate::Delivered(receipt)))
            }
            murmuration_core::KeyFate::Pending => reply(KeyFate::Pending),
            murmuration_core::KeyFate::Never => reply(KeyFate::Never),
            murmuration_core::KeyFate::Unknown => reply(KeyFate::Unknown),
        }
    }
}

#[cfg(test)]
#[test]
fn a_receipt_has_its_checksum_although_the_log_has_closed() {
    let (world, dir) = (crate::WorldFile::generate().0, tempfile::TempDir::new().unwrap());
    let mut options = crate::Options::new(world, dir.path());
    (options.listen, options.found) = ("127.0.0.1:0".parse().unwrap(), true);
    (options.search_lan, options.no_port_mapping) = (false, true);
    crate::runtime().unwrap().block_on(async {
        let node = crate::Node::spawn(options.clone()).await.unwrap();
        node.live().await.unwrap();
        let first = node.publish_with_key("buy ore", b"trade 7").await.unwrap();
        node.publish("sell ore").await.unwrap();
        node.stop().await;
        let node = crate::Node::spawn(options).await.unwrap();
        node.live().await.unwrap();
        node.stop().await;
        assert_eq!(node.state.feed.borrow().checksum_at(first.position), None);
        let (reply, answer) = crate::Pending::new(None);
        let receipt = murmuration_core::Receipt { id: first.id, position: first.position };
        node.state.place_receipt(receipt, |it| _ = reply.send(Some(it)));
        assert_eq!(answer.await, Some(first));
    });
}
