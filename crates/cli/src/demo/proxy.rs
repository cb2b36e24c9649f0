//! A UDP proxy between the demo's peers, which delays them as the internet would, and can cut one off.
//!
//! Each peer advertises a port of the proxy, its *front*. What arrives there is passed to the
//! peer's real port from the sender's front, so no peer sees another's real address.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, RwLock};
use std::time::Duration;

use tokio::net::UdpSocket;

/// Every datagram takes this long, as across a continent. Without it a bid is final too soon to watch.
const DELAY: Duration = Duration::from_millis(40);

/// The wires of all peers.
#[derive(Clone, Default)]
pub struct Proxy(Arc<RwLock<Vec<Wire>>>);

struct Wire {
    front: Arc<UdpSocket>,
    real: Option<SocketAddr>,
    cut: bool,
}

impl Proxy {
    /// Opens the front of the next peer. Peers are numbered from 0, in the order of these calls.
    pub fn open(&self) -> io::Result<SocketAddr> {
        let socket = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        socket.set_nonblocking(true)?;
        let front = Arc::new(UdpSocket::from_std(socket)?);
        let address = front.local_addr()?;
        let mut wires = self.0.write().expect("nothing panics under this lock");
        tokio::spawn(self.clone().forward(wires.len(), front.clone()));
        wires.push(Wire { front, real: None, cut: false });
        Ok(address)
    }

    /// Records where a peer really listens, which changes when it restarts.
    pub fn connect(&self, peer: usize, real: Option<SocketAddr>) {
        self.0.write().expect("nothing panics under this lock")[peer].real = real;
    }

    /// Drops everything to and from a peer, or stops doing so.
    pub fn cut(&self, peer: usize, cut: bool) {
        self.0.write().expect("nothing panics under this lock")[peer].cut = cut;
    }

    async fn forward(self, receiver: usize, front: Arc<UdpSocket>) {
        let mut buffer = vec![0; 65_536];
        loop {
            let Ok((length, from)) = front.recv_from(&mut buffer).await else { continue };
            if let Some((via, to)) = self.route(from, receiver) {
                let datagram = buffer[..length].to_vec();
                tokio::spawn(async move {
                    tokio::time::sleep(DELAY).await;
                    // A failed send is a lost datagram, which peers expect.
                    let _ = via.send_to(&datagram, to).await;
                });
            }
        }
    }

    fn route(&self, from: SocketAddr, receiver: usize) -> Option<(Arc<UdpSocket>, SocketAddr)> {
        let wires = self.0.read().expect("nothing panics under this lock");
        let sender = wires.iter().find(|wire| wire.real == Some(from) && !wire.cut)?;
        let to = wires[receiver].real.filter(|_| !wires[receiver].cut)?;
        Some((sender.front.clone(), to))
    }
}
