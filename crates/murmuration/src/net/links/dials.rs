//! The start of a dial: knocking along a path, and answering others' knocks.

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use constant_time_eq::constant_time_eq;

use super::{Link, Links, MAX_CONNECTIONS, News, ROOM_FOR_DIALS};
use crate::net::backoff::Target;
use crate::net::connection::{Connection, HANDSHAKE, UNANSWERED_DIAL};
use crate::net::credentials::{Nonce, Purpose, other_versions};
use crate::net::knock::Greeting;
use crate::net::path::{Far, Packet, Path};
use crate::net::scope::Scope;
use crate::random;

/// The least time between two dials of a link along one path, which matters when they fail at once.
const REDIAL_PAUSE: Duration = Duration::from_secs(1);
/// An address and its relay, our own two homes, an IPv6 address, and one left from an older contact.
const ATTEMPTS_PER_LINK: usize = 6;
/// How many relayed knocks' IPv6 addresses are kept until their handshakes end.
const IPV6_HINTS: usize = 128;

/// A link's wish to connect along one path. It knocks as often as the back-off allows.
pub(super) struct Attempt {
    path: Path,
    target: Target,
    began: Instant,
    /// When the back-off last let it knock.
    knocked: Option<Instant>,
    nonce: Nonce,
    is_answered: bool,
    /// Whoever sees a knock can forge its refusal, so that does not end the attempt.
    is_refused: bool,
}

impl Far {
    fn purpose(self) -> Purpose {
        match self {
            Self::Peer(id) => Purpose::Reach(id),
            Self::Relay(_) | Self::Client(_) => Purpose::UseRelay,
        }
    }
}

impl Links {
    pub(super) fn target(&self, far: Far, path: Path, is_given: bool) -> Target {
        // A client's key is not the key of a relay at the client's address.
        let key = (far.purpose(), matches!(far, Far::Client(_)));
        self.backoff.target(path.host(), path.first_hop().port(), key, is_given)
    }

    pub fn knock_afresh(&mut self, now: Instant) {
        self.backoff.start_over(now);
    }

    /// Starts to knock along `path`, unless the link is being dialled that way already.
    pub fn dial(&mut self, now: Instant, far: Far, path: Path, is_given: bool) {
        if let Some(link) = self.links.get(&far)
            && (link.attempts.len() == ATTEMPTS_PER_LINK
                || link.attempts.iter().any(|attempt| attempt.path == path)
                || link.dials.iter().any(|dial| self.connections[dial].path == path))
        {
            return;
        }
        let (target, nonce) = (self.target(far, path, is_given), random());
        let link = self.links.entry(far).or_default();
        link.dialled = Some(now);
        let (is_answered, is_refused) = (false, false);
        link.attempts.push(Attempt {
            path,
            target,
            began: now,
            knocked: None,
            nonce,
            is_answered,
            is_refused,
        });
        self.knocks.insert(nonce, far);
        self.knock(now, far, (path, target, nonce));
    }

    fn knock(&mut self, now: Instant, far: Far, (path, target, nonce): (Path, Target, Nonce)) {
        if self.backoff.allows(now, target) | self.awaited.allows(now, far, path) {
            let attempt = self.links.get_mut(&far).and_then(|link| link.attempt(nonce, path));
            attempt.into_iter().for_each(|it| it.knocked = Some(now));
            let (code, _) = self.settings.invite.codes(nonce, far.purpose());
            let bytes =
                Greeting::Knock(nonce, code, self.own_ipv6.filter(|_| path.is_relayed())).encode();
            self.packets.push_back(Packet { path, source: None, bytes });
        }
    }

    /// Ends the attempts whose time is up, and repeats the knocks of the others.
    pub(super) fn review_attempts(&mut self, now: Instant) {
        let mut unanswered = Vec::new();
        self.lapsed.retain(|_, (_, it)| it.knocked.is_some_and(|then| now - then < HANDSHAKE));
        for (&far, link) in &mut self.links {
            let is_over = |it: &mut Attempt| {
                now - it.began >= if it.is_answered { REDIAL_PAUSE } else { UNANSWERED_DIAL }
            };
            for attempt in Vec::from_iter(link.attempts.extract_if(.., is_over)) {
                if self.knocks.remove(&attempt.nonce).is_some() {
                    self.stats.datagrams_dropped += link.give_up(now, &self.connections);
                    self.lapsed.insert(attempt.nonce, (far, attempt));
                }
            }
            let waiting = link.attempts.iter().filter(|attempt| !attempt.is_answered);
            unanswered.extend(waiting.map(|it| (far, (it.path, it.target, it.nonce))));
        }
        unanswered.into_iter().for_each(|(far, knock)| self.knock(now, far, knock));
    }

    pub(super) fn on_greeting(
        &mut self,
        now: Instant,
        path: Path,
        local: Option<IpAddr>,
        greeting: Greeting,
    ) {
        let invite = self.settings.invite;
        match greeting {
            Greeting::Knock(nonce, code, ipv6) => {
                let answer = self.purposes(path).find_map(|purpose| {
                    let (expected, answer) = invite.codes(nonce, purpose);
                    constant_time_eq(&code, &expected).then(|| Greeting::Answer {
                        nonce,
                        code: answer,
                        pass: self.passes.issue(now, nonce, path, purpose),
                        addr: if path.is_relayed() { self.own_ipv6 } else { Some(path.remote()) },
                    })
                });
                self.note_ipv6(path, ipv6.filter(|_| answer.is_some()));
                if answer.is_some() && self.is_unasked(path) {
                    self.news.push_back(News::Reached);
                }
                self.stats.refused += u64::from(answer.is_none());
                let bytes = answer.unwrap_or(Greeting::Refusal(nonce)).encode();
                self.packets.push_back(Packet { path, source: local, bytes });
            }
            Greeting::Answer { nonce, code, pass, addr } => {
                let lapsed = || self.lapsed.get(&nonce).map(|it| &it.0);
                let Some(&far) = self.knocks.get(&nonce).or_else(lapsed) else { return };
                if code != invite.codes(nonce, far.purpose()).1 {
                    let is_its = |&it: &u32| code == invite.codes_in(it, nonce, far.purpose()).1;
                    let Some(its) = other_versions().into_iter().find(is_its) else { return };
                    if self.of_other_version.len() < MAX_CONNECTIONS {
                        self.of_other_version.insert(far);
                    }
                    self.news.push_back(News::OtherVersion(Some((far, its))));
                } else if let Some((target, patience)) = self.end_knock(now, far, nonce, path)
                    && self.connections.len() < MAX_CONNECTIONS + ROOM_FOR_DIALS
                    && let config = self.settings.dialling(far.purpose(), pass)
                    && let Ok((handle, quic)) =
                        self.endpoint.connect(now, config, path.remote(), "peer")
                {
                    self.backoff.answered(target);
                    self.stats.dials += 1;
                    self.links.entry(far).or_default().dials.push(handle);
                    let mut connection = Connection::new(now, quic, path, Some(far));
                    (connection.sees_us_at, connection.patience) = (addr, patience);
                    self.note_ipv6(path, addr);
                    self.connections.insert(handle, connection);
                    self.follow_up(now, handle);
                }
            }
            Greeting::Refusal(nonce) => self.on_refusal(nonce, path),
        }
    }

    /// Passes a refusal on as hearsay. It names no reason, so the first of an attempt is followed by knocks of other versions.
    fn on_refusal(&mut self, nonce: Nonce, path: Path) {
        let Some(&far) = self.knocks.get(&nonce) else { return };
        let Some(link) = self.links.get_mut(&far) else { return };
        let Some(attempt) = link.attempt(nonce, path) else { return };
        if !std::mem::replace(&mut attempt.is_refused, true) {
            for version in other_versions() {
                let (code, _) = self.settings.invite.codes_in(version, nonce, far.purpose());
                let bytes = Greeting::Knock(nonce, code, None).encode();
                self.packets.push_back(Packet { path, source: None, bytes });
            }
        }
        // Another path may still lead to the right peer, so the datagrams stay held.
        link.failed = true;
        self.news.push_back(News::Refused(far, path));
    }

    fn is_unasked(&mut self, path: Path) -> bool {
        let Path::Direct(from @ SocketAddr::V4(_)) = path else { return false };
        Scope::of(from) == Some(Scope::Public) && !self.backoff.has_met(path.host())
    }

    fn note_ipv6(&mut self, path: Path, addr: Option<SocketAddr>) {
        if let Some(addr) = addr.filter(|addr| addr.is_ipv6() && path.is_relayed()) {
            self.ipv6_hints.truncate(IPV6_HINTS - 1);
            self.ipv6_hints.push_front((path, addr));
        }
    }

    /// The IPv6 address that a link's far end gave when they met on a relay, if we have one too.
    pub fn ipv6_of(&self, far: Far) -> Option<SocketAddr> {
        self.own_ipv6.and_then(|_| self.links.get(&far)?.ipv6)
    }

    /// Finds the unanswered knock that an answer along `path` is for, and marks it answered. Returns its target,
    /// and how long the handshake may go unanswered.
    fn end_knock(
        &mut self,
        now: Instant,
        far: Far,
        nonce: Nonce,
        path: Path,
    ) -> Option<(Target, Duration)> {
        let link = self.links.get_mut(&far)?;
        let has_failed = link.failed;
        let mut all = link.dials.iter().chain(&link.open).map(|it| &self.connections[it]);
        let is_served = all.any(|it| it.path == path && !it.is_silent(now));
        let lapsed = self.lapsed.get_mut(&nonce).map(|it| &mut it.1);
        let lapsed = lapsed.filter(|it| it.path == path && !it.is_answered && !is_served);
        let attempt = link.attempt(nonce, path).or(lapsed)?;
        attempt.is_answered = true;
        self.knocks.remove(&nonce);
        self.news.extend(has_failed.then_some(News::Answered(far)));
        // The answer may be to its first knock.
        let is_slow = now - attempt.began >= UNANSWERED_DIAL;
        Some((attempt.target, if is_slow { HANDSHAKE } else { UNANSWERED_DIAL }))
    }
}

impl Link {
    fn attempt(&mut self, nonce: Nonce, path: Path) -> Option<&mut Attempt> {
        self.attempts.iter_mut().find(|it| it.nonce == nonce && it.path == path)
    }
}
