//! Starting a peer, which joins its disk, its socket, its core and its tasks, and seeing it to its end.

use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll};
use std::time::Instant;

use bytes::Bytes;
use murmuration_core::{Config, Gate, Identity, LogIndex, Peer, RecoverError};
use tokio::sync::mpsc::{self};
use tokio::sync::watch;

use crate::calls::QUEUED_REQUESTS;
use crate::clients::gateway;
use crate::date::today;
use crate::disk::disk_thread::DiskHandle;
use crate::disk::generation::VM_CLOCK;
use crate::disk::start::{self, Opened};
use crate::disk::timed::Timed;
use crate::disk::watermark::WatermarkFile;
use crate::disk::{handovers, spent_keys, way_back};
use crate::driver::{Driver, Inputs};
use crate::module_signs::ModuleSigns;
use crate::net::Socket;
use crate::net::forwarder::{Forwarder, Leases};
use crate::net::opener::Opener;
use crate::node::{Node, State};
use crate::seam::{Incoming, Seams, Steady, Transport};
use crate::stream::backfill;
use crate::stream::clock::{Clock, Moment};
use crate::stream::feed::Feed;
use crate::stream::judge::Judge;
use crate::whereabouts::Whereabouts;
use crate::world::contact::{is_host_name, look_up};
use crate::world::founding;
use crate::world::new_roots::NewRoots;
use crate::world::owner::Standing;
use crate::world::roots::keep_resolved;
use crate::{
    Cause, Contact, Options, PeerId, Pending, Phase, Position, StartError, Stopped, WireStats,
    lock, logging, random,
};

impl Node {
    /// Starts a peer on threads of its own. Blocks until its log is read and its socket is open.
    pub fn start(options: Options) -> Result<Self, StartError> {
        let died = StartError::Thread(std::io::Error::other("the peer's thread died"));
        let (reply, started) = Pending::new(Err(died));
        let host = move || match crate::runtime() {
            Ok(runtime) => runtime.block_on(async {
                let _relay = logging::relay_thread();
                let node = Self::spawn(options).await;
                let stopped = node.as_ref().ok().map(Self::stopped);
                drop(reply.send(node));
                if let Some(stopped) = stopped {
                    stopped.await;
                }
            }),
            Err(error) => drop(reply.send(Err(StartError::Thread(error)))),
        };
        let thread = std::thread::Builder::new().name("murmuration".into());
        thread
            .spawn(|| {
                crate::block_sigpipe();
                host()
            })
            .map_err(StartError::Thread)?;
        started.wait()
    }

    /// Starts a peer on the caller's tokio runtime, with one more thread for the disk. A runtime of one
    /// thread should have an `event_interval` of 1, or a peer that is short of time delays all else on it.
    pub async fn spawn(options: Options) -> Result<Self, StartError> {
        Self::spawn_with(options, Seams::default()).await
    }

    /// Like [`Node::spawn`], with something between the peer and its disk or timer.
    pub async fn spawn_with(mut options: Options, seams: Seams) -> Result<Self, StartError> {
        // Whoever has a contact joins through it.
        options.found &= options.join.is_empty();
        for path in [&mut options.data_dir].into_iter().chain(&mut options.counter_file) {
            *path = crate::disk::secret_file::anchored(path)?;
        }
        let world = options.world.world.rules_name();
        if let Some(game) = options.rules.clone().filter(|game| game != world) {
            return Err(StartError::OtherRules { world: world.into(), game });
        }
        let is_host = |it: &String| is_host_name(it) || it.parse::<std::net::Ipv4Addr>().is_ok();
        if let Some(name) = options.public_name.clone().filter(|it| !is_host(it)) {
            return Err(StartError::BadPublicName(name));
        }
        let open = move || {
            let _relay = logging::relay_thread();
            start::open(&mut options, seams.disk).map(|opened| (opened, options))
        };
        let opened = tokio::task::spawn_blocking(open).await;
        let (opened, mut options) = opened.map_err(|error| StartError::Thread(error.into()))??;
        let as_given = options.clone();
        let Opened {
            mut dir,
            mut log,
            recovered,
            checksum,
            snapshot_store,
            module_store,
            never_ran,
            has_run_here,
        } = opened;
        let secret = dir.secret()?;
        if options.certificate.is_none() {
            options.certificate = dir.certificate()?;
        }
        if let Some(certificate) = &options.certificate {
            let me = Identity::from_secret(secret).id();
            let checked = Gate::new(&options.world.world).check(me, certificate);
            checked.map_err(|why| StartError::Recover(why.into()))?;
        }
        let noted = way_back::recall(&mut options, &recovered);
        let is_new = log.head() == Position(0) && !options.join.is_empty();
        let is_first_run = recovered.is_empty();
        let founds = options.found && is_first_run;
        let is_founder = recovered
            .first()
            .is_some_and(|it| it.is_founding_by(Identity::from_secret(secret).id()));
        if founds {
            founding::ask_lasting_contacts(&options, Identity::from_secret(secret).id()).await?;
        }
        let mut socket = Socket::bind(&options, secret, Some(options.data_dir.join("address")))?;
        let (me, leases) = (Identity::from_secret(secret).id(), Leases::new());
        let forwarder = Forwarder::for_host(me, options.data_dir.join("ports"), leases.clone())?;
        let (own, opener) = (socket.own_addr(), Opener::new(&options, forwarder));
        let (gateway, bound) =
            gateway::bind(&options, (me, own, socket.locator()), &leases)?.unzip();
        let (reach, public) = opener.open(own).await;
        socket.advertise(public);
        let whereabouts = Whereabouts { own, locator: socket.locator(), opener };
        let (addr, relay) = socket.contact();
        let local_addr = socket.local_addr();
        let timer = seams.timer.unwrap_or_else(|| Box::new(Steady(Instant::now())));
        let vote_secret = (!options.follow_only).then(|| dir.vote_secret()).transpose()?;
        let identity = Identity::from_secret(secret)
            .with_vote_secret(vote_secret)
            .with_certificate(options.certificate);
        let id = identity.id();
        let roots = NewRoots::of(&options);
        let config = Config {
            world: options.world.world.clone(),
            identity,
            addr,
            relay,
            roots: roots.resolved(&Default::default()),
            found: options.found,
            never_ran,
        };
        let mut judge = Judge::new(dir.doubts()?, &recovered);
        let peer = seams.core.unwrap_or(Peer::new)(
            config,
            recovered,
            random(),
            timer.time_at(Instant::now()),
        );
        let mut peer = peer.map_err(|error| match error {
            RecoverError::NoWayIn => StartError::NowhereToStart,
            RecoverError::WrongWorld => StartError::OtherWorld(options.data_dir.clone()),
            error => StartError::Recover(error),
        })?;
        let names = (options.world.world.id(), secret);
        let vm_clock = seams.vm_clock.unwrap_or_else(|| VM_CLOCK.into());
        let watermark =
            WatermarkFile::open(&mut peer, names, (&options.data_dir, &vm_clock), is_first_run)?;
        if let Some(founding) = options.world.founding {
            peer.expect_founding(founding, options.world.founder);
        }
        if options.world.founder.is_none() {
            peer.doubt_lone_contact();
        }
        if options.world.has_owners_list {
            peer.expect_lasting_contacts();
        }
        if options.no_game {
            peer.declare_no_game();
        }
        noted.checkpoint.into_iter().for_each(|id| peer.recall_checkpoint(id));
        handovers::recall(&mut peer, &options.data_dir);
        peer.recall_spent_keys(&spent_keys::read(&options.data_dir)?);
        let mut synced = LogIndex(0);
        if founds {
            synced = start::found(&options, &mut peer, &mut dir, &mut log, has_run_here)?;
            peer.handle_synced(timer.time_at(Instant::now()), synced);
        }
        if founds || is_founder {
            options.world.founder.get_or_insert(id);
        }
        let snapshot = snapshot_store.manifests().last().map(|newest| newest.offer().position);
        let has_game = options.data_dir.join(crate::HAS_GAME).exists();
        let module_signs = ModuleSigns::new(&options.world.world, &options.data_dir)?;
        peer.time_recoveries();
        // An archive needs every round anyway, and their holders may drop them while it leaps.
        peer.allow_leaps(!log.is_archive() && (has_game || options.world.world.module().is_some()));
        if log.is_archive() {
            peer.insist_on_past();
        }
        peer.limit_upload(options.upload_limit);
        peer.offer_snapshots(snapshot_store.manifests());
        if options.world.world.module().is_none()
            && crate::disk::data_dir::has_native_game(&options.data_dir)
        {
            // Only the last release with native rules can take the snapshot that a module goes on from.
            peer.claim_at_most(crate::LedgerVersion::V2);
        }

        peer.set_date(today());
        let standing = Standing::new((socket.gate(), socket.founding()), (&peer, id), &options);
        let feed = watch::Sender::new(Feed::new(log.head(), checksum));
        let round_ms = options.world.world.round_ms;
        let clock = Clock {
            round_ms,
            moment: Moment::at(peer.ledger().map_or(0, |it| it.moment())),
            position: log.head(),
        };
        if judge.doubts.trusted_at.is_some() {
            peer.note_trust();
        }
        let (disk, disk_results) = DiskHandle::spawn(log, snapshot, synced, dir)?;
        judge.follow(&peer, &disk);
        let transport = Mutex::new(Box::new(socket) as Box<dyn Transport>);
        let phase = watch::Sender::new(peer.state(timer.time_at(Instant::now())));
        let (peer, farewells) = (Mutex::new(peer), Mutex::default());
        let (orders, queued_orders) = mpsc::unbounded_channel();
        let state = Arc::new(State {
            options: as_given,
            world_file: options.world.clone(),
            certificate: options.certificate,
            public_name: options.public_name.clone(),
            reach: Mutex::new(reach),
            other_version: Mutex::new(None),
            ending: OnceLock::new(),
            phase,
            peer,
            transport,
            timer,
            disk,
            demand: Default::default(),
            feed,
            clock: watch::Sender::new(clock),
            commitment_secret: blake3::derive_key("murmuration commitment", &secret),
            bans: Mutex::default(),
            judge: Mutex::new(judge),
            first_uses: Mutex::default(),
            grounds: Mutex::default(),
            timed: Timed::of(&options.data_dir),
            snapshot_store: Arc::new(snapshot_store),
            module_store,
            module_signs,
            snapshot_turns: crate::snapshot_turns::Turns::new(orders.downgrade()),
            gateway,
            runtime: tokio::runtime::Handle::current(),
            next_run: Mutex::default(),
            companions: Default::default(),
            farewells,
        });
        let (calls, queued_calls) = mpsc::channel(QUEUED_REQUESTS);
        let inputs = Inputs { calls: queued_calls, orders: queued_orders, disk: disk_results };
        let driver = Driver::new(state.clone(), inputs, standing, watermark, &options, is_new);
        let obituary = Obituary(state.clone(), Stopped::Shutdown);
        let gateway = bound.map(|it| it.start(&state, &options, calls.clone())).transpose();
        tokio::spawn(supervise(driver, (leases, gateway.map_err(StartError::Thread)?), obituary));
        let sent = roots.resolved(&Default::default());
        let (roots, wanted) = watch::channel(roots);
        let phase = state.phase.subscribe();
        let is_live = move || phase.borrow().0 == Phase::Live;
        let running = Arc::downgrade(&state);
        let is_linked = move |id| {
            let paths = running.upgrade().map(|it| lock(&it.transport).paths());
            paths.into_iter().flatten().any(|(peer, _)| peer == id)
        };
        let look_up = move |name| look_up(name, local_addr);
        let reached = (is_live, is_linked);
        tokio::spawn(keep_resolved((wanted, sent), orders.downgrade(), reached, look_up));
        let node = Self { id, local_addr, state, calls, orders, roots };
        node.keep_in_touch(whereabouts, options.search_lan);
        node.follow_lasting_contacts();
        node.fall_back_on(noted);
        node.outdate_times();
        node.stock_module();
        node.until_stopped(backfill::keep(node.state.clone()));
        node.until_stopped(backfill::keep_searching(node.state.clone()));
        node.until_stopped(founding::await_mark(node.state.clone()));
        node.until_stopped(handovers::keep(node.state.clone(), options.data_dir.clone()));
        node.until_stopped(way_back::keep(node.state.clone(), options.data_dir));
        Ok(node)
    }
}

/// What is left of a transport once its socket is free.
struct Closed(WireStats);

impl Transport for Closed {
    fn send(&mut self, _: PeerId, _: Option<Contact>, _: Bytes) {}

    fn poll(&mut self, _: &mut Context<'_>) -> Poll<Incoming> {
        Poll::Pending
    }

    fn stats(&self) -> WireStats {
        self.0
    }
}

/// Frees the port and tells readers and waiters that the peer has stopped, even if its runtime
/// is simply dropped.
struct Obituary(Arc<State>, Stopped);

impl Drop for Obituary {
    fn drop(&mut self) {
        let Self(state, stopped) = self;
        state.snapshot_store.close();
        state.disk.close();
        let mut transport = lock(&state.transport);
        *transport = Box::new(Closed(WireStats { connections: 0, ..transport.stats() }));
        drop(transport);
        state.feed.send_modify(|feed| feed.stopped = Some(stopped.clone()));
        state.phase.send_replace((Phase::Stopped, Cause::Stopped));
        lock(&state.farewells).drain(..).for_each(|farewell| farewell.say(stopped.clone()));
    }
}

async fn supervise(
    driver: Driver,
    (leases, gateway): (Leases, Option<gateway::Running>),
    mut obituary: Obituary,
) {
    obituary.1 = match tokio::spawn(logging::relayed(driver.run())).await {
        Ok(stopped) => stopped,
        Err(error) if error.is_panic() => Stopped::Panicked,
        Err(_) => Stopped::Shutdown,
    };
    // A program may exit as soon as it hears that its peer has stopped.
    _ = tokio::task::spawn_blocking(move || {
        gateway.into_iter().for_each(gateway::Running::stop);
        leases.close();
    })
    .await;
    drop(obituary);
}
