//! A client in a native program.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use futures_util::future::OptionFuture;
use murmuration_client::{
    self as client, Config, Ended, NotTaken, Output, Reading, Start, Status, TlsKey,
};
use murmuration_core::{Round, Ticket, Time};
use tokio::sync::{mpsc, watch};

use super::dial::{Transports, dial};
use super::pipe::outlet;
use crate::calls::Reply;
use crate::date::today;
use crate::{Link, Pending, Phase, Post, PublishError, Receipt, lock, random};

/// A handle to a running client, which follows a world through its gateways and is no member. Clones share the
/// client and its one stream. Dropping the last stops it.
///
/// `docs/clients.md` has an example.
#[derive(Clone)]
pub struct Client {
    inner: Arc<Mutex<Inner>>,
    wake: mpsc::Sender<()>,
    turns: watch::Receiver<()>,
}

struct Inner {
    client: client::Client,
    origin: Instant,
    calls: HashMap<Ticket, Reply>,
    ended: Option<Ended>,
}

impl Inner {
    fn now(&self) -> Time {
        Time(0) + self.origin.elapsed()
    }
}

impl Client {
    /// Starts a client on the caller's tokio runtime.
    pub fn spawn(config: Config, transports: Transports) -> Self {
        let (key, client) =
            (TlsKey::of(&config.link.pass), client::Client::new(config, random(), Time(0)));
        let inner = Arc::new(Mutex::new(Inner {
            client,
            origin: Instant::now(),
            calls: HashMap::new(),
            ended: None,
        }));
        let ((wake, woken), (turned, turns)) = (mpsc::channel(1), watch::channel(()));
        tokio::spawn(drive(Arc::downgrade(&inner), (key, transports), woken, turned));
        Self { inner, wake, turns }
    }

    /// Waits until it is up to date. While no gateway can be reached it keeps trying, and its status says so.
    pub async fn live(&self) -> Result<(), Ended> {
        self.wait_for(|client, _| (client.status().phase == Phase::Live).then_some(())).await
    }

    /// Waits for the next thing in its stream. Nothing is lost if the future is dropped.
    pub async fn next(&self) -> Result<Reading, Ended> {
        self.wait_for(client::Client::read).await
    }

    /// Publishes an event under the client's own key, after those of earlier calls. It waits for up to 30 s while
    /// the client is not live. Calls with the same idempotency key make one event, [within limits](client::Client::publish).
    pub fn publish(
        &self,
        post: impl Into<Post>,
        idempotency_key: Option<&[u8]>,
    ) -> Result<Pending<Result<Receipt, PublishError>>, NotTaken> {
        let ((reply, answer), inner) =
            (Pending::new(Err(PublishError::Unknown)), &mut *lock(&self.inner));
        let ticket = inner.client.publish(inner.now(), post.into(), idempotency_key)?;
        inner.calls.insert(ticket, reply);
        _ = self.wake.try_send(());
        Ok(answer)
    }

    /// Fetches the module of rules with this hash from any gateway that has it. One is fetched at a time.
    pub async fn fetch_module(&self, hash: [u8; 32]) -> Result<bytes::Bytes, Ended> {
        _ = self.wake.try_send(());
        self.wait_for(|client, now| client.fetch_module(now, hash)).await
    }

    /// Reads from another start, as after [`Ended::GivenUp`].
    pub fn restart(&self, start: Start) {
        let inner = &mut *lock(&self.inner);
        inner.client.restart(inner.now(), start);
        inner.ended.take_if(|_| inner.client.poll_timeout().is_some());
        _ = self.wake.try_send(());
    }

    /// Has it end if a time that it has handed out [is given up](client::Client::heed_time), which is the default.
    pub fn heed_time(&self) {
        lock(&self.inner).client.heed_time();
    }

    /// Says that the game [does not act on the world's time](client::Client::ignore_time).
    pub fn ignore_time(&self) {
        lock(&self.inner).client.ignore_time();
    }

    /// Has it read on past lost gaps. Otherwise the read after one ends it with [`Ended::Lost`].
    pub fn allow_gaps(&self) {
        lock(&self.inner).client.allow_gaps();
    }

    /// Makes the retry of an earlier run's call safe. `since` is the round of that run's status before its call.
    pub fn recall_key(&self, idempotency_key: &[u8], since: Round) {
        lock(&self.inner).client.recall_key(idempotency_key, since);
    }

    /// Its account of itself.
    pub fn status(&self) -> Status {
        lock(&self.inner).client.status()
    }

    /// Its link, brought up to date. Save it for the next start.
    pub fn link(&self) -> Link {
        lock(&self.inner).client.link()
    }

    async fn wait_for<T>(
        &self,
        look: impl Fn(&mut client::Client, Time) -> Option<T>,
    ) -> Result<T, Ended> {
        let mut turns = self.turns.clone();
        loop {
            turns.mark_unchanged();
            let found = {
                let inner = &mut *lock(&self.inner);
                let now = inner.now();
                let found = look(&mut inner.client, now).map(Ok).or(inner.ended.map(Err));
                // A read can end the client.
                if found.is_none() && inner.client.poll_timeout().is_none() {
                    _ = self.wake.try_send(());
                }
                found
            };
            match found {
                Some(found) => return found,
                None => turns.changed().await.expect("a client's runtime outlives its handles"),
            }
        }
    }
}

async fn drive(
    shared: Weak<Mutex<Inner>>,
    (key, transports): (TlsKey, Transports),
    mut woken: mpsc::Receiver<()>,
    turned: watch::Sender<()>,
) {
    let ((arrive, mut arrivals), mut outlets, mut batch) =
        (mpsc::channel(64), HashMap::new(), Vec::new());
    while let Some(inner) = shared.upgrade() {
        let alarm = {
            let inner = &mut *lock(&inner);
            for (id, bytes) in batch.drain(..) {
                match bytes {
                    Some::<bytes::Bytes>(bytes) => {
                        inner.client.handle_bytes(inner.now(), id, &bytes)
                    }
                    None => inner.client.handle_closed(inner.now(), id),
                }
            }
            inner.client.handle_timeout(inner.now());
            while let Some(output) = inner.client.poll_output() {
                let mut answer =
                    |ticket, it| drop(inner.calls.remove(&ticket).map(|reply| reply.send(it)));
                match output {
                    Output::Dial(id, address) => {
                        let ((outlet, pump), opening) =
                            (outlet(), dial(address, key.hashes(today()), transports));
                        outlets.insert(id, outlet);
                        tokio::spawn(pump.run(id, opening, arrive.clone()));
                    }
                    Output::Send(id, bytes)
                        if outlets.get(&id).is_some_and(|it| it.send(bytes.clone())) => {}
                    Output::Send(id, _) | Output::Close(id) => drop(outlets.remove(&id)),
                    Output::Accepted(ticket, receipt) => answer(ticket, Ok(receipt)),
                    Output::Refused(ticket, why) => answer(ticket, Err(why.into())),
                    Output::Unknown(ticket) => answer(ticket, Err(PublishError::Unknown)),
                    Output::Phase(_) => {}
                    Output::Ended(ended) => inner.ended = Some(ended),
                }
            }
            inner.client.poll_timeout().map(|it| inner.origin + Duration::from_micros(it.0))
        };
        drop(inner);
        turned.send_replace(());
        tokio::select! {
            _ = arrivals.recv_many(&mut batch, usize::MAX) => {}
            _ = woken.recv() => {}
            Some(()) = OptionFuture::from(alarm.map(|it| tokio::time::sleep_until(it.into()))) => {}
        }
    }
}
