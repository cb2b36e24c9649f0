//! The harness's clock, and how machines agree on it.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use tokio::net::UdpSocket;
use tokio::time::timeout;

use crate::history::Offset;
use crate::schedule::Micros;

/// The best of this many round trips gives the offset.
const PROBES: usize = 50;
/// Over a long path there is time for fewer.
const PROBING_TIME: Duration = Duration::from_secs(3);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

/// Microseconds since 1970 on this machine's wall clock.
pub fn unix_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64)
}

/// The wall clock as this process first read it, run on by the monotonic one. A wall clock leaps
/// when it is set or its virtual machine is thawed, and a run's time must not.
pub fn steady_us() -> u64 {
    static FIRST: LazyLock<(Instant, u64)> = LazyLock::new(|| (Instant::now(), unix_us()));
    FIRST.1 + FIRST.0.elapsed().as_micros() as u64
}

/// Counts from the run's time zero.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    zero: Instant,
}

impl Clock {
    /// The clock that reads zero when [`steady_us`] reads `zero_unix_us`.
    pub fn new(zero_unix_us: u64) -> Self {
        let (now, now_us) = (Instant::now(), steady_us());
        let distance = Duration::from_micros(zero_unix_us.abs_diff(now_us));
        Self { zero: if zero_unix_us > now_us { now + distance } else { now - distance } }
    }

    /// The time, which stands at zero until the run begins.
    pub fn now(self) -> Micros {
        self.zero.elapsed().as_micros() as Micros
    }

    /// When the clock reads `at`.
    pub fn instant(self, at: Micros) -> Instant {
        self.zero + Duration::from_micros(at)
    }

    /// Sleeps until the clock reads `at`.
    pub async fn until(self, at: Micros) {
        tokio::time::sleep_until(self.instant(at).into()).await;
    }
}

/// Opens the socket on which the first machine tells the time at `teller`, or another asks for it.
pub fn time_socket(teller: SocketAddr, tells: bool) -> io::Result<std::net::UdpSocket> {
    let any: IpAddr = if teller.is_ipv4() { [0u8; 4].into() } else { [0u8; 16].into() };
    let socket = std::net::UdpSocket::bind(if tells { teller } else { (any, 0).into() })?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// Answers each 8-byte probe with the probe and the time, for ever.
pub async fn tell_time(socket: UdpSocket) {
    let mut probe = [0; 8];
    loop {
        if let Ok((8, asker)) = socket.recv_from(&mut probe).await {
            // A lost answer is only a lost probe.
            let _ = socket.send_to(&[probe, steady_us().to_le_bytes()].concat(), asker).await;
        }
    }
}

/// The machine that runs [`tell_time`], and the socket to ask it from.
pub struct Teller {
    /// This machine's socket.
    pub socket: UdpSocket,
    /// That machine's address.
    pub addr: SocketAddr,
}

impl Teller {
    /// Measures this machine's offset by Cristian's method. Gives `None` if there is no answer within
    /// `patience`.
    pub async fn measure_offset(&self, patience: Duration) -> io::Result<Option<Offset>> {
        let (mut deadline, mut offsets) = (Instant::now() + patience, Vec::new());
        while offsets.len() < PROBES && Instant::now() < deadline {
            if let Some(offset) = self.probe().await? {
                offsets.push(offset);
                deadline = deadline.min(Instant::now() + PROBING_TIME);
            }
        }
        Ok(offsets.into_iter().min_by_key(|offset| offset.error_us))
    }

    /// Asks for the time once. Gives `None` if the question or the answer is lost.
    pub async fn probe(&self) -> io::Result<Option<Offset>> {
        let asked_us = steady_us();
        self.socket.send_to(&asked_us.to_le_bytes(), self.addr).await?;
        let answered = async {
            // Late answers to earlier questions are skipped.
            let mut answer = [[0; 8]; 2];
            while self.socket.recv(answer.as_flattened_mut()).await? != 16
                || answer[0] != asked_us.to_le_bytes()
            {}
            io::Result::Ok(u64::from_le_bytes(answer[1]))
        };
        let Ok(Ok(told_us)) = timeout(PROBE_TIMEOUT, answered).await else { return Ok(None) };
        let error_us = steady_us().saturating_sub(asked_us).div_ceil(2);
        let ahead_us = (asked_us + error_us).wrapping_sub(told_us) as i64;
        Ok(Some(Offset { ahead_us, error_us }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_clock_that_is_an_hour_behind_is_found_within_the_stated_error() {
        const HOUR_US: u64 = 3_600_000_000;
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let addr = socket.local_addr().unwrap();
        let teller = Teller { socket: UdpSocket::bind("127.0.0.1:0").await.unwrap(), addr };
        tokio::spawn(async move {
            let mut probe = [0; 8];
            while let Ok((_, asker)) = socket.recv_from(&mut probe).await {
                let answer = [probe, (steady_us() + HOUR_US).to_le_bytes()].concat();
                socket.send_to(&answer, asker).await.unwrap();
            }
        });
        let offset = teller.measure_offset(Duration::from_secs(60)).await.unwrap().unwrap();
        assert!(offset.ahead_us.abs_diff(-(HOUR_US as i64)) <= offset.error_us + 1, "{offset:?}");
    }
}
