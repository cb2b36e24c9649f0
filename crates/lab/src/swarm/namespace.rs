//! A private network namespace, in which every packet between two peers passes through a TUN device.
//!
//! All the peers' addresses are local to the namespace, so any process can bind one. A routing
//! rule that comes before the local table sends what is addressed to them to the TUN device all
//! the same, and the kernel delivers what the router writes back. Loopback is left alone, so the
//! peers' APIs are not delayed. The namespace has no way out, and ends with its last process.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use rustix::process::{getegid, geteuid};

use crate::schedule::PeerIx;

/// The TUN device's name.
pub const DEVICE: &str = "scenario";
/// The peers' addresses, from the range that RFC 2544 sets aside for benchmarks.
const SUBNET: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 0);
const PREFIX_BITS: u32 = 15;
/// How many packets each queue of the device holds while the router waits for a core.
const QUEUE_PACKETS: u32 = 20_000;

/// A peer's address inside the namespace.
pub fn address_of(peer: PeerIx) -> Ipv4Addr {
    Ipv4Addr::from_bits(SUBNET.to_bits() + 1 + peer)
}

/// The inverse of [`address_of`]. An address that is no peer's gives a number out of range.
pub fn peer_at(address: Ipv4Addr) -> PeerIx {
    address.to_bits().wrapping_sub(SUBNET.to_bits() + 1)
}

/// Moves this process into a new namespace, and returns the TUN device's `queues`, which do not
/// block. Call it before any thread is started. Sockets that are open already stay outside.
/// A socket with no address of its own, as a client's is, sends from `source`.
pub fn enter(mtu: u32, queues: usize, source: Ipv4Addr) -> anyhow::Result<Vec<File>> {
    unshare().context("cannot create a network namespace")?;
    let queues = (0..queues).map(|_| open_queue()).collect::<io::Result<_>>();
    let queues = queues.context("cannot create a TUN device")?;
    // The router writes packets whose source is local, which the kernel would take for forgeries.
    for (device, setting, value) in
        [(DEVICE, "accept_local", "1"), (DEVICE, "rp_filter", "0"), ("all", "rp_filter", "0")]
    {
        let path = format!("/proc/sys/net/ipv4/conf/{device}/{setting}");
        fs::write(&path, value).with_context(|| format!("cannot write {path}"))?;
    }
    ip(&format!(
        "link set lo up
         link set {DEVICE} mtu {mtu} txqueuelen {QUEUE_PACKETS} up
         route add local {SUBNET}/{PREFIX_BITS} dev lo
         route add {SUBNET}/{PREFIX_BITS} dev {DEVICE} table 100 src {source}
         rule add preference 1 iif lo lookup 100
         rule add preference 2 lookup local
         rule delete preference 0"
    ))?;
    Ok(queues)
}

/// Any user but root needs a user namespace as well, and is root within that.
fn unshare() -> io::Result<()> {
    let (user, group) = (geteuid(), getegid());
    let flags = libc::CLONE_NEWNET | if user.is_root() { 0 } else { libc::CLONE_NEWUSER };
    #[expect(unsafe_code, reason = "there is no safe way to create a namespace")]
    // SAFETY: these flags leave the process's memory and open files as they are.
    check(unsafe { libc::unshare(flags) })?;
    if !user.is_root() {
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("0 {} 1", user.as_raw()))?;
        fs::write("/proc/self/gid_map", format!("0 {} 1", group.as_raw()))?;
    }
    Ok(())
}

/// The first call creates the device.
fn open_queue() -> io::Result<File> {
    let mut options = File::options();
    let queue =
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    let mut request = libc::ifreq {
        ifr_name: std::array::from_fn(|at| DEVICE.as_bytes().get(at).map_or(0, |&byte| byte as _)),
        ifr_ifru: libc::__c_anonymous_ifr_ifru {
            ifru_flags: (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE) as _,
        },
    };
    #[expect(unsafe_code, reason = "a TUN device is created by an ioctl")]
    // SAFETY: TUNSETIFF reads and writes one `ifreq`, which outlives the call.
    check(unsafe { libc::ioctl(queue.as_raw_fd(), libc::TUNSETIFF, &raw mut request) })?;
    Ok(queue)
}

fn check(returned: libc::c_int) -> io::Result<()> {
    if returned < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

fn ip(commands: &str) -> anyhow::Result<()> {
    let ip = Command::new("ip").args(["-batch", "-"]).stdin(Stdio::piped()).spawn();
    let mut ip = ip.context("cannot run `ip`, which comes with iproute2")?;
    writeln!(ip.stdin.take().expect("the input is piped"), "{commands}")?;
    ensure!(ip.wait()?.success(), "`ip` could not set up the namespace's routes");
    Ok(())
}
