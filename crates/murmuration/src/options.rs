//! How to run a peer.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use crate::{Certificate, CheckpointId, NamedContact, WorldFile};

/// How to run a peer. Start from [`Options::host`] or [`Options::join`](Options::join()). Or start from
/// [`Options::new`] with a world's file, and set `found` or `join` on a first run.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Options {
    /// The world to be in.
    pub world: WorldFile,
    /// The rules that this game plays by. If the world [names](crate::World::rules) others, the peer does
    /// not start. Leave it out for a peer with no game, or a game that can play by several.
    pub rules: Option<String>,
    /// The module of rules for a world that this start founds. The world names it by its hash, and other peers fetch it.
    /// On any other start it may be left out, and must be a module that the world has had.
    pub game: Option<crate::ModuleSource>,
    /// Where the peer keeps its key and its log. It is created if missing.
    pub data_dir: PathBuf,
    /// The owner's certificate for this peer's key, in a world that requires one. Without this, the
    /// file `certificate` in the data directory is used.
    pub certificate: Option<Certificate>,
    /// The UDP address to bind. The default is every IPv4 interface and port 0, which means the
    /// port of the last run if that is free, and else any. On a machine with a public IPv6 address,
    /// every IPv4 interface means every IPv6 interface too.
    pub listen: SocketAddr,
    /// The address that others should dial, when a forwarded port makes it differ from `listen`.
    /// Without it, a peer behind NAT finds its address and a relay by itself.
    pub advertise: Option<SocketAddr>,
    /// A host name that leads to this peer's port, such as one from a dynamic DNS service. The peer gives
    /// out the name's address, and puts the name in its tickets, which then outlive a change of address.
    pub public_name: Option<String>,
    /// Never ask the home router to forward a port. Otherwise a peer asks, by PCP, NAT-PMP or UPnP,
    /// once members on the internet have shown it that it is behind NAT. A relay on a private
    /// network asks at its start, by UPnP, and [`Node::reach`](crate::Node::reach) says how that went.
    pub no_port_mapping: bool,
    /// Announces this peer on the local network, and looks for its world's peers there, by multicast DNS.
    /// A peer on a loopback address never does.
    pub search_lan: bool,
    /// Offers to relay this much for members behind NAT. Others must be able to dial this peer.
    pub relay_bytes_per_s: Option<u64>,
    /// Serves [clients](crate::Client) on this address: by WebTransport on its UDP port, and by WebSocket on its
    /// TCP port. Port 0 is as for `listen`. It takes only those who have a link or a ticket, within `upload_limit`.
    pub gateway: Option<SocketAddr>,
    /// What clients should dial, if a forwarded port or a proxy stands in front of `gateway`.
    pub gateway_address: Option<crate::Address>,
    /// Start the world, as its first peer. Ignored on a restart, and if `join` has a contact. The world's file
    /// is marked with the founding, and the start fails if it has a mark already or cannot be given one.
    /// Founding with a copy of the file from before that makes another world.
    pub found: bool,
    /// Members to join through. A restart needs none, and nor does a world with lasting contacts. In
    /// a world without those, a new peer believes a majority of these about where history stands.
    pub join: Vec<NamedContact>,
    /// A checkpoint to start from when no proofs lead on from this peer's own log: on a first run, or
    /// after an absence longer than anyone's log. Take it from the [`Status`](crate::Status) of a peer
    /// that you trust.
    pub trust: Option<CheckpointId>,
    /// The [mark](crate::Ticket::mark) of the ticket that this checkpoint is from.
    pub mark: Option<crate::Mark>,
    /// That mark is over 30 days old, so a proof from it counts only if a second peer confirms it, or the issuer.
    pub expired: bool,
    /// Publish and deliver, but never sit on the council: for a weak line or machine. Such a peer
    /// cannot found a world or keep one going. A member that changes this leaves and joins again
    /// by itself, and until then the council counts it as silent.
    pub follow_only: bool,
    /// Declares that no game runs at this peer, as on a server that only votes. Where the voters say so, the snapshot
    /// of most members without a vote is sealed, although those are outside the world's bound on liars.
    pub no_game: bool,
    /// The most bytes a second that this peer should upload for others. The default is half of its line.
    /// Its own events, votes and heartbeats are sent even at zero, and the limit is kept on average.
    pub upload_limit: Option<u64>,
    /// Take the data directory for the latest there is, although it is a [copy](crate::Status::is_copy).
    /// Set this for one start, after moving a stopped peer to another disk or machine. If a newer copy
    /// has run, events that it accepted can be lost, and a world that it was in can split.
    pub trust_folder: bool,
    /// A small file of this peer's own, on a volume that is not restored along with the data directory.
    /// With it the peer also notices when a whole file system has been rolled back to a snapshot.
    pub counter_file: Option<PathBuf>,
    /// How much log to keep. What a restart needs is kept even beyond this, and what follows
    /// the newest snapshot up to twice this. All that lies between two checkpoints is dropped at
    /// once, so the log can be larger by that much. A peer with more than the default is an archive: it
    /// fetches all history that others retain, and its readers wait for that.
    pub retention_bytes: u64,
    /// How long a call to publish may stay open before it ends as unknown.
    pub publish_timeout: Duration,
    /// Whether the contacts are left from a run whose last rounds a repair has since dropped.
    pub(crate) follows_repair: bool,
}

impl Options {
    pub(crate) const RETENTION_BYTES: u64 = 1 << 30;

    /// The defaults, which keep 1 GiB of log and give a call 10 seconds.
    pub fn new(world: WorldFile, data_dir: impl Into<PathBuf>) -> Self {
        Self {
            world,
            rules: None,
            game: None,
            data_dir: data_dir.into(),
            listen: (Ipv4Addr::UNSPECIFIED, 0).into(),
            certificate: None,
            advertise: None,
            public_name: None,
            no_port_mapping: false,
            search_lan: false,
            relay_bytes_per_s: None,
            gateway: None,
            gateway_address: None,
            found: false,
            join: Vec::new(),
            trust: None,
            mark: None,
            expired: false,
            follow_only: false,
            no_game: false,
            follows_repair: false,
            upload_limit: None,
            trust_folder: false,
            counter_file: None,
            retention_bytes: Self::RETENTION_BYTES,
            publish_timeout: Duration::from_secs(10),
        }
    }
}
