//! A member's gateway. It has a thread of its own, to which the member only hands each block without waiting.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use murmuration_chain::client_event::Key;
use murmuration_client::gateway::{Found, Output, Want};
use murmuration_client::{ConnectionId, Gateway, Pass, TlsKey};
use murmuration_core::Round;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep_until};

use super::door::{Caller, Door};
use super::member::{Budget, find, look_at, other_gateways, stock_snapshots};
use super::pipe::{Arrival, Outlet, outlet};
use crate::calls::{Request, carry};
use crate::clients::handle::{Handle, News};
use crate::disk::secret_file::write_whole;
use crate::net::forwarder::{Forwarder, Leases};
use crate::net::opener::{Opener, RENEW_EVERY};
use crate::net::{CHECK_ADDRESS_EVERY, Locator};
use crate::node::State;
use crate::{
    Address, Link, Node, Options, PeerId, PublishError, Receipt, StartError, lock, random,
};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// It announces itself at one look in so many.
const LOOKS_PER_ANNOUNCEMENT: u64 = 4;
/// A gateway that falls further behind its member reads those rounds from the log.
const QUEUED_NEWS: usize = 256;
/// Besides the issuer. Each makes a link about 35 characters longer.
const OTHERS_IN_A_LINK: usize = 3;

/// A gateway that has its ports, and has yet to start.
pub(crate) struct Bound(Door, mpsc::Receiver<News>, Opener);

/// Takes the gateway's ports, if the peer is to have one. Links name the port, so it is kept for the next run.
pub(crate) fn bind(
    options: &Options,
    (me, own, locator): (PeerId, SocketAddr, Option<Locator>),
    leases: &Leases,
) -> Result<Option<(Handle, Bound)>, StartError> {
    let Some(addr) = options.gateway else { return Ok(None) };
    let file = options.data_dir.join("gateway-port");
    let last = std::fs::read_to_string(&file).ok().and_then(|it| it.trim().parse().ok());
    let again = last
        .filter(|_| addr.port() == 0)
        .and_then(|port| Door::bind((addr.ip(), port).into()).ok());
    let failed = |error: io::Error| match error.kind() {
        io::ErrorKind::AddrInUse => StartError::AddressInUse(addr),
        _ => StartError::Network(addr, error),
    };
    let door = again.map_or_else(|| Door::bind(addr), Ok).map_err(failed)?;
    let port = door.addr().map_err(failed)?.port();
    if let Some(last) = last.filter(|&it| it != port && addr.port() == 0) {
        crate::logging::warn!(last, port, "the gateway's last port is taken; hand out new links");
    }
    if last != Some(port) {
        write_whole(&file, format!("{port}\n").as_bytes(), true)?;
    }
    let forwarder =
        Forwarder::for_host(me, options.data_dir.join("gateway-ports"), leases.clone())?;
    let own = SocketAddr::new(if addr.ip().is_unspecified() { own.ip() } else { addr.ip() }, port);
    let ((news, queued), (opened, stats)) = (mpsc::channel(QUEUED_NEWS), Default::default());
    let locator = locator.filter(|_| addr.ip().is_unspecified());
    let handle =
        Handle { news, own, locator, told: options.gateway_address.clone(), opened, stats };
    Ok(Some((handle, Bound(door, queued, Opener::for_gateway(options, forwarder)))))
}

impl Handle {
    pub fn tell(&self, news: News) {
        _ = self.news.try_send(news);
    }

    fn own(&self) -> SocketAddr {
        self.locator.map_or(self.own, |it| (it.own().ip(), self.own.port()).into())
    }

    /// What clients should dial, if the member gives out this address of its own.
    fn address(&self, state: &State, member: SocketAddr) -> Address {
        let reached = if self.own.ip().is_loopback() {
            self.own
        } else {
            (member.ip(), self.own.port()).into()
        };
        let addr = lock(&self.opened).unwrap_or(reached);
        let named =
            state.public_name.as_ref().and_then(|it| format!("{it}:{}", addr.port()).parse().ok());
        self.told.clone().or(named).unwrap_or(addr.into())
    }
}

impl Node {
    /// A link by which clients can join, unless this peer knows of no gateway or has yet to join.
    pub fn link(&self) -> Option<Link> {
        self.ticket().to_string().parse().ok()
    }

    /// Where clients reach this peer, if it is a [gateway](Options::gateway).
    pub fn gateway(&self) -> Option<Address> {
        let gateway = self.state.gateway.as_ref()?;
        Some(gateway.address(&self.state, self.status().contact.addr))
    }

    /// Its own, and a few that it has heard of.
    pub(crate) fn gateways(&self) -> Vec<Address> {
        let others = other_gateways(&lock(&self.state.peer)).into_iter().take(OTHERS_IN_A_LINK);
        let own = self.gateway();
        // Not every router lets its own network in by the outside address.
        let inside =
            self.state.gateway.iter().filter(|it| it.told.is_none()).map(|it| it.own().into());
        let mut all = Vec::from_iter(own.into_iter().chain(inside).chain(others));
        all.dedup();
        all
    }
}

impl Bound {
    pub fn start(
        self,
        state: &Arc<State>,
        options: &Options,
        member: mpsc::Sender<Request>,
    ) -> io::Result<Running> {
        let (Self(door, news, opener), state, (order, stop)) =
            (self, state.clone(), oneshot::channel());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (pass, budget) =
            (Pass::of(&state.world_file.invite), Budget::new(options.upload_limit));
        let gateway = Gateway::new(&state.world_file.world, pass, random(), state.now());
        let ((called, callers), (arrive, arrivals)) = (mpsc::channel(16), mpsc::channel(256));
        let (outlets, finds, calls, carried) = Default::default();
        let server = Server {
            state: state.clone(),
            gateway,
            budget,
            outlets,
            arrive,
            finds,
            calls,
            member,
            carried,
        };
        let serve = async move {
            if let Err(error) = door.open(TlsKey::of(&pass), called) {
                return crate::logging::error!(%error, "the gateway cannot start, so this peer serves no clients");
            }
            tokio::spawn(stock_snapshots(state.clone()));
            tokio::spawn(keep_port_open(state, opener));
            tokio::select! { _ = stop => {}, () = server.run(news, callers, arrivals) => {} }
        };
        let thread =
            std::thread::Builder::new().name("murmuration-gateway".into()).spawn(move || {
                let _relay = crate::logging::relay_thread();
                runtime.block_on(serve);
                runtime.shutdown_background();
            });
        Ok(Running(order, thread?))
    }
}

pub(crate) struct Running(oneshot::Sender<()>, std::thread::JoinHandle<()>);

impl Running {
    /// Blocks until the ports are free.
    pub fn stop(self) {
        drop(self.0);
        _ = self.1.join();
    }
}

/// Asks the router again from time to time, and whenever the member's own address has changed.
async fn keep_port_open(state: Arc<State>, opener: Opener) {
    while let Some(gateway) = state.gateway.as_ref().filter(|_| opener.has_work()) {
        let whereabouts = || (gateway.own(), lock(&state.peer).status(state.now()).contact.addr);
        let (before, asked) = (whereabouts(), Instant::now());
        let opened = opener.open(before.0).await.1;
        *lock(&gateway.opened) = opened;
        while whereabouts() == before && asked.elapsed() < RENEW_EVERY {
            tokio::time::sleep(CHECK_ADDRESS_EVERY).await;
        }
    }
}

struct Server {
    state: Arc<State>,
    gateway: Gateway,
    budget: Budget,
    outlets: HashMap<ConnectionId, Outlet>,
    arrive: mpsc::Sender<Arrival>,
    finds: JoinSet<(Want, Option<Found>)>,
    calls: u64,
    member: mpsc::Sender<Request>,
    carried: JoinSet<(ConnectionId, Key, Result<Receipt, PublishError>)>,
}

impl Server {
    async fn run(
        mut self,
        mut news: mpsc::Receiver<News>,
        mut callers: mpsc::Receiver<Caller>,
        mut arrivals: mpsc::Receiver<Arrival>,
    ) {
        let (mut looks, mut count, mut batch) = (interval(LOOK_EVERY), 0.., Vec::new());
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let alarm = self.state.timer.instant_of(self.gateway.poll_timeout());
            tokio::select! {
                _ = news.recv_many(&mut batch, QUEUED_NEWS) => batch.drain(..).for_each(|it| self.on_news(it)),
                _ = looks.tick() => self.look(count.next().is_some_and(|it| it % LOOKS_PER_ANNOUNCEMENT == 0)),
                Some(caller) = callers.recv() => self.on_caller(caller),
                Some((id, bytes)) = arrivals.recv() => match bytes {
                    Some(bytes) => self.gateway.handle_bytes(self.state.now(), id, &bytes),
                    None => self.close(id),
                },
                Some(Ok((want, found))) = self.finds.join_next() => {
                    self.gateway.handle_found(self.state.now(), want, found.unwrap_or(Found::Nothing));
                }
                Some(Ok((id, key, answer))) = self.carried.join_next() => {
                    if let Err(PublishError::Refused(why)) = answer {
                        self.gateway.handle_not_carried(id, key, why);
                    }
                }
                () = sleep_until(alarm.into()) => {}
            }
            if self.gateway.poll_timeout() <= self.state.now() {
                self.gateway.handle_timeout(self.state.now());
            }
            self.carry_out();
        }
    }

    fn on_news(&mut self, news: News) {
        match news {
            News::Block(block) => {
                // An older client must be gone before the first round that it would misread.
                if self.gateway.takes_older_clients()
                    && let Some(ledger) = lock(&self.state.peer).ledger()
                {
                    self.gateway.handle_ledger_version(ledger.version());
                }
                self.gateway.handle_block(self.state.now(), &block)
            }
            News::SignedHead(head) => self.gateway.handle_signed_head(self.state.now(), head),
        }
    }

    fn look(&mut self, announces: bool) {
        let (state, now) = (&*self.state, self.state.now());
        let handle = state.gateway.as_ref().expect("it was bound");
        self.gateway.handle_member(now, look_at(state, &mut self.budget));
        let stats = self.gateway.stats();
        *lock(&handle.stats) = stats;
        let mut peer = lock(&state.peer);
        peer.want_signed_heads(state.now(), stats.of_topics > 0);
        peer.note_clients(stats.connections, self.gateway.has_slow_client());
        let status = peer.status(now);
        // A peer with no history names the newest version that it knows.
        if status.round > Round(0) {
            self.gateway.handle_ledger_version(status.ledger_version);
        }
        if announces {
            let address = handle.address(state, status.contact.addr);
            peer.announce_gateway(address.to_string().into());
        }
    }

    fn on_caller(&mut self, Caller { from, pipe, mut place }: Caller) {
        self.calls += 1;
        let (id, (outlet, pump), arrive) =
            (ConnectionId(self.calls), outlet(), self.arrive.clone());
        self.outlets.insert(id, outlet);
        self.gateway.handle_open(self.state.now(), id, from);
        tokio::spawn(async move {
            let pumping = pump.run(id, std::future::ready(Some(pipe)), arrive.clone());
            if place.hold(pumping).await.is_none() {
                _ = arrive.send((id, None)).await;
            }
        });
    }

    fn close(&mut self, id: ConnectionId) {
        self.outlets.remove(&id);
        self.gateway.handle_closed(id);
    }

    fn carry_out(&mut self) {
        while let Some(output) = self.gateway.poll_output() {
            match output {
                Output::Send(id, bytes) => {
                    if self.outlets.get(&id).is_some_and(|it| !it.send(bytes)) {
                        self.close(id);
                    }
                }
                Output::Close(id) => self.close(id),
                Output::Carry(id, event) => {
                    let (key, answer) = (event.terms.key, carry(&self.member, *event));
                    self.carried.spawn(async move { (id, key, answer.await) });
                }
                Output::Find(want) => {
                    let state = self.state.clone();
                    self.finds.spawn(async move { (want, find(state, want).await) });
                }
            }
        }
    }
}
