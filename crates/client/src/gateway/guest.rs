//! One client, as its gateway sees it, and what it is to be sent next.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use murmuration_chain::params::WINDOW;
use murmuration_chain::topics::Topics;
use murmuration_chain::types::bucket::Bucket;
use murmuration_chain::types::{PeerId, Round, Time, Validity};

use super::store::{Entry, Name, Served};
use crate::wire::{Frames, Object, Reply, WINDOW_BYTES, frame};

const TIME_FOR_HELLO: Duration = Duration::from_secs(5);
/// What one client may send. It is twice a publisher's default limit.
const INPUT_BYTES_PER_S: f64 = (1 << 20) as f64;
/// A client whose topics are quiet gets a signed head after so many rounds. Each costs it a pairing.
const ROUNDS_PER_HEAD: u64 = 4;
/// A client that catches up is told how far its gateway has got after so many rounds with no topics.
const ROUNDS_PER_REPORT: u64 = 256;
/// A client that loses ground is slow once it has yet to deal with so many seconds of its stream. No path explains that.
const LONGEST_BACKLOG_S: f64 = 0.75;

/// How far a gateway can take its clients.
#[derive(Default)]
pub(super) struct Heads {
    pub delivered: Round,
    /// The last few that the trustees have signed, as they are sent, oldest first.
    pub signed: VecDeque<(Round, Bytes)>,
}

pub(super) struct Guest {
    pub source: Option<IpAddr>,
    /// Who it is, once it has said hello.
    pub player: Option<(PeerId, Option<Validity>)>,
    pub has_pass: bool,
    pub frames: Frames,
    pub input: Bucket,
    pub drop_at: Time,
    /// The next round to send, if it follows.
    pub next: Option<Round>,
    /// The last round that it was sent. Only later ones go before other work.
    newest: Round,
    /// It has been sent a round since it last said where to follow from.
    has_proof: bool,
    pub fetches: VecDeque<Object>,
    pub sent: u64,
    pub acked: u64,
    /// What new rounds have taken since it last acknowledged any bytes, and when it was last found to take in less.
    unacked_news: u64,
    pub lagged: Option<Time>,
    pub is_queued: bool,
    pub topics: Option<Topics>,
    /// The last round that it has been told of, the last whose slice had events, and that of its last signed head.
    told: Round,
    eventful: Round,
    proved: Option<Round>,
    /// What new rounds have taken since the last beat, and on average.
    pub news_bytes: usize,
    pub news_bytes_per_s: f64,
    /// How many of its events were carried since the last beat.
    pub carried: usize,
}

impl Guest {
    pub fn new(now: Time, source: Option<IpAddr>) -> Self {
        Self {
            source,
            player: None,
            has_pass: false,
            frames: Frames::default(),
            input: Bucket::new(INPUT_BYTES_PER_S, Duration::from_secs(2)),
            drop_at: now + TIME_FOR_HELLO,
            next: None,
            newest: Round(0),
            has_proof: false,
            fetches: VecDeque::new(),
            sent: 0,
            acked: 0,
            unacked_news: 0,
            lagged: None,
            is_queued: false,
            topics: None,
            told: Round(0),
            eventful: Round(0),
            proved: None,
            news_bytes: 0,
            news_bytes_per_s: 0.0,
            carried: 0,
        }
    }

    pub fn count_news(&mut self, bytes: usize) {
        self.news_bytes += bytes;
        self.unacked_news += bytes as u64;
    }

    /// Takes its word of how many bytes it has dealt with. One that has dealt with none is away, and not slow.
    pub fn on_ack(&mut self, now: Time, bytes: u64) {
        let before = std::mem::replace(&mut self.acked, bytes.min(self.sent));
        let (taken, news) =
            (self.acked.saturating_sub(before), std::mem::take(&mut self.unacked_news));
        let backlog_s = (self.sent - self.acked) as f64 / self.news_bytes_per_s;
        if (1..news).contains(&taken) && backlog_s > LONGEST_BACKLOG_S {
            self.lagged = Some(now);
        }
    }

    pub fn follow(&mut self, from: Round) {
        (self.next, self.told, self.has_proof, self.proved) = (Some(from), from - 1, false, None);
    }

    /// The last round that it can be sent. A slice waits for the head that proves it, and shares its packet.
    fn limit(&self, heads: &Heads) -> Round {
        let signed = heads.signed.back().map(|it| it.0).unwrap_or_default();
        if self.topics.is_some() { signed } else { heads.delivered }
    }

    /// The round that it has been sent a proof for by now, if it keeps up.
    pub fn claim(&self, heads: &Heads) -> Round {
        self.limit(heads) - if self.topics.is_some() { ROUNDS_PER_HEAD - 1 } else { 0 }
    }

    /// What it should be sent next, if it can take any more.
    pub fn wish(&self, heads: &Heads) -> Option<Name> {
        let round = self.next.filter(|&it| it <= self.limit(heads)).map(Name::Round);
        let wish = self.fetches.front().copied().map(Name::Object).or(round);
        wish.filter(|_| self.sent - self.acked < WINDOW_BYTES)
    }

    pub fn keeps_up(&self, heads: &Heads) -> bool {
        matches!(self.wish(heads), Some(Name::Round(it)) if it > self.newest && self.limit(heads).since(it) < WINDOW)
    }

    /// Fulfils its wish, and returns what to send for that.
    pub fn serve(&mut self, wish: Name, entry: &Entry) -> Option<Bytes> {
        match (wish, entry) {
            (Name::Round(round), Entry::Round(it)) => self.serve_round(round, it),
            (Name::Round(round), _) => self.next.take().map(|_| frame(&Reply::Lacks(round))),
            (Name::Object(_), Entry::Object(it)) => self.fetches.pop_front().map(|_| it.clone()),
            (Name::Object(_), _) => {
                self.fetches.pop_front().map(|it| frame(&Reply::Object(it, None)))
            }
        }
    }

    fn serve_round(&mut self, round: Round, served: &Served) -> Option<Bytes> {
        (self.next, self.newest) = (Some(round + 1), self.newest.max(round));
        let reply = match (&self.topics, &served.index) {
            (None, _) if std::mem::replace(&mut self.has_proof, true) => {
                return Some(served.sequel.clone());
            }
            (None, _) => return Some(served.frame.clone()),
            (Some(topics), Some(index)) => {
                let slice = index.slice(topics);
                self.eventful = if slice.has_events() { round } else { self.eventful };
                Reply::Slice(self.told, slice)
            }
            _ if round.since(self.told) >= ROUNDS_PER_REPORT => Reply::NoTopics(self.told, round),
            _ => return None,
        };
        self.told = round;
        Some(frame(&reply))
    }

    fn signed_head<'a>(&self, heads: &'a Heads) -> Option<&'a (Round, Bytes)> {
        let next =
            self.next.filter(|_| self.topics.is_some() && self.sent - self.acked < WINDOW_BYTES)?;
        let latest = heads.signed.iter().rfind(|it| it.0 < next)?;
        let wait = |proved| if self.eventful > proved { 1 } else { ROUNDS_PER_HEAD };
        self.proved.is_none_or(|it| latest.0 >= it + wait(it)).then_some(latest)
    }

    pub fn waits(&self, heads: &Heads) -> bool {
        self.wish(heads).is_some() || self.signed_head(heads).is_some()
    }

    /// The signed head that it should be sent now, if any.
    pub fn take_signed_head(&mut self, heads: &Heads) -> Option<Bytes> {
        let (round, bytes) = self.signed_head(heads)?;
        self.proved = Some(*round);
        Some(bytes.clone())
    }
}
