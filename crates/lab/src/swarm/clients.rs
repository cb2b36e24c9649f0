//! The scenario's sample of clients, which run the shipped library inside the harness.
//!
//! Each has a *home* among the initial peers. It runs on that peer's machine and gets its link from it, and its stream
//! is recorded with that peer's. From then on it chooses its gateways for itself, and outlives its home.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use murmuration::client::{Config, Reading, Start, Topics, Transports};
use murmuration::{Client, Delivery, Link, PublishError};
use murmuration_cli::Addresses;
use murmuration_core::Receipt;

use super::api::Api;
use super::clock::Clock;
use super::layout::Layout;
use super::stage::Stage;
use crate::history::{Answer, ClientNews, What};
use crate::schedule::{Audience, Call, PeerIx, SECOND};

/// This machine's clients, by their numbers. Each is there from its first proof.
#[derive(Default)]
pub struct Clients(BTreeMap<u32, Arc<OnceLock<Client>>>);

fn home_of(stage: &Stage, client: u32) -> PeerIx {
    client % stage.schedule.initial
}

fn caller_of(stage: &Stage, call: &Call) -> Option<u32> {
    stage.audience.as_ref()?.sampled_of(call.number)
}

/// Moves a client's call to that client's home.
pub fn place(stage: &Stage, call: Call) -> Call {
    Call { peer: caller_of(stage, &call).map_or(call.peer, |it| home_of(stage, it)), ..call }
}

impl Clients {
    /// Has them join over the first half of the load, on threads that do not time the peers.
    pub fn start(stage: &Arc<Stage>, layout: &Layout, clock: Clock) -> anyhow::Result<Self> {
        let Some(audience) = &stage.audience else { return Ok(Self::default()) };
        // They run until the harness exits.
        let runtime = Box::leak(Box::new(tokio::runtime::Runtime::new()?));
        let local = (0..audience.settings.sample).filter(|&it| layout.is_local(home_of(stage, it)));
        let start = |number| {
            let (stage, live) = (stage.clone(), Arc::<OnceLock<Client>>::default());
            let shared = live.clone();
            runtime.spawn(async move {
                let Err(error) = read(&stage, clock, number, &shared).await;
                let what = What::Failed(format!("client {number} has ended: {error:#}"));
                stage.observe(home_of(&stage, number), what);
            });
            (number, live)
        };
        Ok(Self(local.map(start).collect()))
    }

    /// Makes a call if it is a client's, and returns whether it is. A client that has yet to join leaves it out.
    pub fn take(&self, stage: &Arc<Stage>, call: Call) -> bool {
        let Some(number) = caller_of(stage, &call) else { return false };
        let Some(client) = self.0[&number].get() else { return true };
        stage.observe(call.peer, What::Called(call));
        let (stage, pending) = (stage.clone(), client.publish(stage.post(&call), None));
        tokio::spawn(async move {
            let answer = match pending {
                Ok(pending) => match pending.await {
                    Ok(it) => Answer::Accepted(Receipt { id: it.id, position: it.position }),
                    Err(PublishError::Refused(_)) => Answer::Refused,
                    Err(_) => Answer::Unknown,
                },
                Err(_) => Answer::Refused,
            };
            stage.observe(call.peer, What::Answered { call: call.number, answer });
        });
        true
    }
}

async fn link_of(stage: &Stage, peer: PeerIx) -> anyhow::Result<Link> {
    let folder = stage.folders.peer(peer);
    Ok(Api::new(Addresses::read(&folder)?.api, &folder)?.ticket().await?.parse()?)
}

async fn read(
    stage: &Stage,
    clock: Clock,
    number: u32,
    live: &OnceLock<Client>,
) -> anyhow::Result<std::convert::Infallible> {
    let (audience, load) = (stage.audience.as_ref().expect("it has clients"), &stage.schedule.load);
    let (home, count) = (home_of(stage, number), u64::from(audience.settings.sample));
    clock.until(load.start * u64::from(number) / count).await;
    // Its home may still be joining.
    let link = loop {
        match link_of(stage, home).await {
            Err(_) if clock.now() < load.end => clock.until(clock.now() + SECOND).await,
            link => break link.context("getting a link")?,
        }
    };
    let opened = load.start + (load.end - load.start) / 2 * u64::from(number) / count;
    let opened = opened.max(clock.now());
    clock.until(opened).await;
    let topics = Topics::new(audience.sample[number as usize].iter().copied().map(Audience::name));
    let (identity, topics) = (audience.sampled(number), topics.ok());
    let config = Config { link, identity, start: Start::Recent, topics };
    // The router carries only UDP.
    let client = Client::spawn(config, Transports::Encrypted);
    let report = |news| stage.observe(home, What::Client(number, news));
    loop {
        let Reading::Item(item) = client.next().await? else { continue };
        let event = if let Delivery::Event(it) = item.delivery { Some(it) } else { None };
        live.get_or_init(|| {
            let after = item.place.position - u64::from(event.is_some());
            report(ClientNews::Joined { after, took: stage.now().saturating_sub(opened) });
            client.clone()
        });
        event.map(ClientNews::Read).into_iter().for_each(report);
    }
}
