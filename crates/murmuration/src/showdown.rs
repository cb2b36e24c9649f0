//! Commit and reveal, for dice and sealed bids. `docs/rules.md` has the limits.
//!
//! The protocol knows nothing of this. Commitments and keys are ordinary events, and the result is a pure
//! function of one stretch of the stream. So a call keeps no state but the log, and can be repeated.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use murmuration_client::showdown::{BadTerms, Revealed, Showdown, Tally};
use tokio::sync::{mpsc, oneshot};

use crate::calls::{Batch, Publication, Request};
use crate::code::{Coded, ErrorCode};
use crate::stream::source::Source;
use crate::{
    Bookmark, Delivery, Gap, Node, PeerId, Pending, Position, PublishError, Refused, Stopped,
    Subscription, Topic, lock, random,
};

/// How soon a refused commitment or key is published again.
const RETRY: Duration = Duration::from_millis(100);

/// Why a showdown has no result at this peer.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ShowdownError {
    /// The value is over the limit. Nothing was published.
    #[error("{}", BadTerms::TooLarge)]
    TooLarge,
    /// The terms leave no time to reveal. Nothing was published.
    #[error("{}", BadTerms::NoTimeToReveal)]
    NoTimeToReveal,
    /// This peer lacks some of its events. Treat it as a lost gap through this position.
    #[error("this peer lacks events of the showdown; load a snapshot at or after position {0}")]
    Lost(Position),
    /// The peer has stopped. Call again after its next start.
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

impl From<BadTerms> for ShowdownError {
    fn from(error: BadTerms) -> Self {
        match error {
            BadTerms::TooLarge => Self::TooLarge,
            BadTerms::NoTimeToReveal => Self::NoTimeToReveal,
        }
    }
}

impl Node {
    /// Follows a showdown to its result. With a `value`, this peer also takes part: it publishes the value
    /// encrypted, and the key once `commit_by` is sealed. For a die, pass an empty value.
    ///
    /// Every copy of the game calls this when its rules open the showdown, asks its stream to
    /// [wake](Subscription::wake_at) it at `reveal_by`, and applies the result there. The answer comes
    /// earlier if all have revealed.
    ///
    /// It may be called again, as when a player decides to bid, or after a restart. A player's first
    /// commitment counts, and any call reveals it, with or without the value.
    pub fn commit_reveal(
        &self,
        showdown: &Showdown,
        value: Option<&[u8]>,
    ) -> Pending<Result<Revealed, ShowdownError>> {
        let id = Tally::new(&self.state.world_file.world.id(), showdown.clone()).id;
        self.commit_reveal_in((None, showdown.after), (id, showdown), value)
    }

    /// The same under a given ID, with only the events of a topic, of which none lies between the showdown's opening and `after`.
    #[doc(hidden)]
    pub fn commit_reveal_in(
        &self,
        (topic, after): (Option<Topic>, Position),
        (id, showdown): ([u8; 32], &Showdown),
        value: Option<&[u8]>,
    ) -> Pending<Result<Revealed, ShowdownError>> {
        let (reply, answer) = self.state.pending();
        if let Err(error) = showdown.check(value) {
            let _ = reply.send(Err(error.into()));
        } else {
            let (me, secret) = (self.id(), self.state.commitment_secret);
            let tally = Tally::of_stakes(showdown.clone(), id, []);
            let commitment = value.map(|value| tally.commitment(me, &secret, random(), value));
            let stream = self.read_again(after);
            let (calls, called_at) = (self.calls.clone(), self.time());
            let follower =
                Follower { topic, tally, stream, me, secret, commitment, called_at, calls };
            self.state.runtime.spawn(async move { reply.send(follower.run().await) });
        }
        answer
    }

    /// The stream after a position that the game has passed. It is the game's own stream that tells it if that
    /// has been given up, so this one allows gaps.
    #[doc(hidden)]
    pub fn read_again(&self, after: Position) -> Subscription {
        let mut stream = self.read_on(after);
        stream.allow_gaps();
        stream
    }

    /// A game's own stream, after a position of which this peer has just said that it stands.
    #[doc(hidden)]
    pub fn read_on(&self, stands: Position) -> Subscription {
        let history = lock(&self.state.judge).histories.history_at(stands);
        let source = Source::new(&self.state).for_a_showdown();
        Subscription::new(source, Bookmark::new(stands, history))
    }

    /// What the keys of this peer's commitments follow from.
    #[doc(hidden)]
    pub fn commitment_secret(&self) -> [u8; 32] {
        self.state.commitment_secret
    }

    /// Publishes a payload until it is accepted, or the peer stops. Calls with the same topic and payload make one event.
    #[doc(hidden)]
    pub fn insist_on(&self, topic: Option<Topic>, payload: Bytes) {
        self.state.runtime.spawn(insist(self.calls.clone(), topic, Some(payload)));
    }
}

/// One call. It holds no [`Node`], so that it does not keep the peer running.
struct Follower {
    topic: Option<Topic>,
    tally: Tally,
    stream: Subscription,
    me: PeerId,
    secret: [u8; 32],
    commitment: Option<Bytes>,
    /// It publishes nothing until it has read up to this time, and so seen what earlier calls did.
    called_at: Duration,
    calls: mpsc::Sender<Request>,
}

impl Follower {
    async fn run(mut self) -> Result<Revealed, ShowdownError> {
        let Showdown { commit_by, reveal_by, .. } = self.tally.terms;
        [self.called_at, commit_by, reveal_by].into_iter().for_each(|it| self.stream.wake_at(it));
        let (after, calls, topic) =
            (self.stream.position(), self.calls.clone(), self.topic.clone());
        let publish = |payload| publish(calls.clone(), topic.clone(), payload);
        let (mut publishing, mut is_whole) = (pin!(publish(None)), true);
        loop {
            let delivery = tokio::select! {
                delivery = self.stream.next() => delivery,
                never = &mut publishing => match never {},
            };
            // At the call, a new log had not heard of the recoveries that came before the showdown.
            if matches!(delivery, Err(Stopped::GivenUp(_)))
                && self.stream.position() == after
                && self.stream.rebase()
            {
                continue;
            }
            let delivery = delivery?;
            let time = self.stream.time();
            match delivery {
                Delivery::Event(event) if topic.is_none() || event.topic == topic => {
                    self.tally.add(event.id.broadcaster, time, &event.payload)
                }
                Delivery::Gap(Gap::Lost { .. }) => is_whole = false,
                Delivery::Time(_) if time >= self.called_at && time < reveal_by => {
                    publishing.set(publish(self.due(time)));
                }
                _ => {}
            }
            if is_whole && self.tally.is_final(time) {
                return Ok(self.tally.result());
            } else if time >= reveal_by {
                // A snapshot at the last position before the result would lack it.
                return Err(ShowdownError::Lost(self.stream.position() + 1));
            }
        }
    }

    /// What this peer has yet to publish, if the stream has been read up to `time`.
    fn due(&self, time: Duration) -> Option<Bytes> {
        if time < self.tally.terms.commit_by {
            self.commitment.clone().filter(|_| self.tally.awaits_commitment(self.me))
        } else {
            self.tally.opening(self.me, &self.secret)
        }
    }
}

/// [Insists](insist) on a payload, and never ends.
async fn publish(
    calls: mpsc::Sender<Request>,
    topic: Option<Topic>,
    payload: Option<Bytes>,
) -> std::convert::Infallible {
    insist(calls, topic, payload).await;
    std::future::pending().await
}

/// Publishes a payload until it is accepted. Calls with the same topic and payload make one event.
async fn insist(calls: mpsc::Sender<Request>, topic: Option<Topic>, payload: Option<Bytes>) {
    // A second copy changes no tally, so a peer that cannot vouch for keys must not hold this back.
    let name = topic.as_ref().map(Topic::to_string).unwrap_or_default();
    let hash = |it: &Bytes| blake3::Hasher::new().update(name.as_bytes()).update(it).finalize();
    let mut key = payload.as_ref().map(|it| hash(it).as_bytes().to_vec());
    while let Some(payload) = payload.clone().filter(|_| !calls.is_closed()) {
        let (reply, answer) = oneshot::channel();
        let event =
            Publication { payload, topic: topic.clone(), key: key.clone(), is_key_new: true };
        let _ = calls
            .send(Request::Publish(Batch { calls: vec![(event, reply)], follows: Vec::new() }))
            .await;
        match answer.await {
            Ok(Ok(_)) => break,
            // The peer may have no room for another key.
            Ok(Err(PublishError::Refused(Refused::Busy { .. }))) => key = None,
            _ => {}
        }
        tokio::time::sleep(RETRY).await;
    }
}

impl Coded for ShowdownError {
    fn code(&self) -> ErrorCode {
        match self {
            Self::TooLarge => ErrorCode::TooLarge,
            Self::NoTimeToReveal => ErrorCode::BadRequest,
            Self::Lost(_) => ErrorCode::Lost,
            Self::Stopped(_) => ErrorCode::Stopped,
        }
    }
}
