//! The tasks beside the driver that keep a peer reachable, and that search its local network.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc::WeakUnboundedSender;
use tokio::time::{Instant, sleep};

use crate::net::opener::{Opener, RENEW_EVERY};
use crate::net::{CHECK_ADDRESS_EVERY, Locator, lan};
use crate::node::State;
use crate::order::Order;
use crate::{Node, Reach, lock};

/// A router that has just come up, or a name that has just changed, is asked again this soon. The pause then doubles.
const FIRST_RETRY: Duration = Duration::from_secs(4);
const REPORT_PATHS_EVERY: Duration = Duration::from_secs(1);

/// Where a peer is on its own network, and how it is reached from outside.
pub(crate) struct Whereabouts {
    pub own: SocketAddr,
    /// Present if that can change.
    pub locator: Option<Locator>,
    pub opener: Opener,
}

impl Whereabouts {
    /// Follows the machine's address, and keeps its port open and its `reach` true.
    async fn follow(self, state: Arc<State>, orders: WeakUnboundedSender<Order>) {
        let Self { mut own, locator, opener } = self;
        let (mut asked, mut retry, mut has_moved) = (Instant::now(), FIRST_RETRY, false);
        while locator.is_some() || opener.has_work() {
            sleep(CHECK_ADDRESS_EVERY).await;
            let here = locator.map_or(own, Locator::own);
            let is_open = matches!(*lock(&state.reach), Reach::Public | Reach::PortOpened);
            if here != own {
                (own, retry, has_moved) = (here, FIRST_RETRY, true);
            } else if asked.elapsed() < if is_open { RENEW_EVERY } else { retry } {
                continue;
            } else {
                retry = if is_open { FIRST_RETRY } else { RENEW_EVERY.min(2 * retry) };
            }
            let (reach, public) = opener.open(own).await;
            // The last public address is kept through an outage, of the router or of the network, but not a move.
            if public.is_some() || (has_moved && reach != Reach::ThisMachine) {
                send(&orders, Order::Advertise(public));
                has_moved = false;
            }
            (*lock(&state.reach), asked) = (reach, Instant::now());
        }
    }
}

/// Tells the core which links are relayed, and the transport how much the line has room to relay.
async fn report_paths(state: Arc<State>) {
    loop {
        sleep(REPORT_PATHS_EVERY).await;
        let paths = lock(&state.transport).paths();
        lock(&state.peer).note_paths(&paths);
        let room = lock(&state.peer).room_to_relay();
        lock(&state.transport).limit_relaying(room);
    }
}

impl Node {
    /// From where others can dial this peer. A world needs one peer that all its players can dial.
    pub fn reach(&self) -> Reach {
        self.state.reach()
    }

    /// Starts the tasks, which end when the peer stops.
    pub(crate) fn keep_in_touch(&self, whereabouts: Whereabouts, search_lan: bool) {
        self.until_stopped(whereabouts.follow(self.state.clone(), self.orders.downgrade()));
        self.until_stopped(report_paths(self.state.clone()));
        let (key, me, bound) = (self.state.world_file.link_key(), self.id(), self.local_addr());
        if search_lan && !bound.ip().is_loopback() {
            let orders = self.orders.downgrade();
            let report = move |nearby| send(&orders, Order::SetNearby(nearby));
            self.until_stopped(async move {
                if let Err(error) = lan::search(key, me, bound, report).await {
                    crate::logging::warn!(%error, "cannot look for peers on the local network");
                }
            });
        }
    }

    pub(crate) fn until_stopped(&self, task: impl Future<Output = ()> + Send + 'static) {
        let stopped = self.stopped();
        tokio::spawn(crate::logging::relayed(async move {
            tokio::select! { _ = stopped => {}, () = task => {} }
        }));
    }
}

fn send(orders: &WeakUnboundedSender<Order>, order: Order) {
    if let Some(orders) = orders.upgrade() {
        let _ = orders.send(order);
    }
}
