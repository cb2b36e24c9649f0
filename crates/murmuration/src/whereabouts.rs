//! The tasks beside the driver that keep a peer reachable, and that search its local network.

use std::net::SocketAddr;

use tokio::sync::mpsc::WeakUnboundedSender;

use crate::driver::Order;
use crate::net::lan;
use crate::net::port_mapping::RENEW_EVERY;
use crate::net::reach::Opener;
use crate::{Node, Reach, lock};

impl Node {
    /// From where others can dial this peer. A world needs one peer that all its players can dial.
    pub fn reach(&self) -> Reach {
        *lock(&self.state.reach)
    }

    /// Starts the tasks, which end when the peer stops.
    pub(crate) fn keep_in_touch(&self, mut opener: Opener, own: SocketAddr, search_lan: bool) {
        let (state, orders) = (self.state.clone(), self.orders.downgrade());
        self.until_stopped(async move {
            while !matches!(opener, Opener::Settled(_)) {
                tokio::time::sleep(RENEW_EVERY).await;
                let (reach, public) = opener.open(own).await;
                *lock(&state.reach) = reach;
                public.into_iter().for_each(|addr| send(&orders, Order::Advertise(addr)));
            }
        });
        let (key, me, bound) = (self.state.world_file.link_key(), self.id(), self.local_addr());
        if search_lan && !bound.ip().is_loopback() {
            let orders = self.orders.downgrade();
            let report = move |nearby| send(&orders, Order::SetNearby(nearby));
            self.until_stopped(async move {
                if let Err(error) = lan::search(key, me, bound, report).await {
                    tracing::warn!(%error, "cannot look for peers on the local network");
                }
            });
        }
    }

    fn until_stopped(&self, task: impl Future<Output = ()> + Send + 'static) {
        let stopped = self.stopped();
        tokio::spawn(async move {
            tokio::select! { _ = stopped => {}, () = task => {} }
        });
    }
}

fn send(orders: &WeakUnboundedSender<Order>, order: Order) {
    if let Some(orders) = orders.upgrade() {
        let _ = orders.send(order);
    }
}
