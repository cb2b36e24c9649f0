//! Whom a world lets in: certificates, their expiry, and revocations.
//!
//! Whether a certificate has expired must come out the same at every peer, and wall clocks are
//! not trusted. So the ledger keeps its own date. It moves on by a round's length each
//! round, and jumps to any later date that the owner has signed. No cheater can move it. It lags
//! the real date by any time that the world was stopped since the owner last signed something.
//! A jump of over a day also needs the seats' clocks, but not in version 0. So an honest peer publishes
//! nothing that its own clock shows to be dated far ahead. From version 2 on, a world takes no date from
//! anyone until it needs certificates.
//!
//! A barred member must go on voting until it is off the roster, like any leaver: if many expired
//! at once and lost their links at once, the rest would hold for want of them. So links go by the
//! date of the milestone before last, which is at least two windows ago.
//!
//! A world that needs no certificates still honours revocations, which ban a key, and a later certificate, which
//! lifts the ban.

mod calendar;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::calendar::{Calendar, MOST_UNDONE};
pub use crate::types::Barred;
use crate::types::{
    Certificate, Date, Hash, LedgerVersion, MAX_CERTIFICATE_LIFE, PeerId, Revocation, Validity,
    World,
};

/// How wrong a clock may be and still pass for right. A wrong time zone is within this.
const CLOCK_SLACK: Duration = Duration::from_secs(24 * 3600);

/// How many of the latest certificates are remembered, so that a ban of a player who is away can cover them.
/// Each takes 38 bytes of a checkpoint.
const LATEST_CERTIFICATES: usize = 4096;
const LATEST_CERTIFICATES_BEFORE_V4: usize = 64;

/// How long members have to get certificates, once their world has come to need them.
pub const CERTIFICATE_GRACE: Duration = Duration::from_secs(24 * 3600);

/// Whom a world lets in, as of some round. Clones are cheap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gate {
    world: Hash,
    #[doc(hidden)]
    pub owner: PeerId,
    /// Without this the invite is enough, and the gate stands open.
    certified: bool,
    pub(crate) round_ms: u32,
    date: Date,
    /// The date at the milestone before last, and at the last.
    milestones: [Date; 2],
    /// Only the owner can add to this.
    revoked: Arc<BTreeMap<PeerId, Revoked>>,
    /// Set if the world has come to need certificates since its founding.
    #[serde(skip)]
    pub(crate) grace: Option<Grace>,
    #[serde(skip)]
    pub(crate) calendar: Calendar,
    /// The players whose certificates have the latest dates, and so any that are dated ahead. From version 2.
    #[serde(skip)]
    pub(crate) latest_certificates: Arc<BTreeMap<PeerId, Date>>,
    #[serde(skip)]
    pub(crate) bans: Bans,
    /// Never set in a ledger's own gate.
    #[serde(skip)]
    leeway: Leeway,
    /// That of the round that is being applied.
    #[serde(skip)]
    version: LedgerVersion,
}

/// Where a peer's transport is more lenient than its ledger.
#[doc(hidden)]
#[derive(Clone, Debug, Default)]
pub struct Leeway {
    /// It is in good standing whatever bars it, since the roster keeps it.
    pub last_voter: Option<PeerId>,
    /// Those that keep their links, since they must vote until they are off the roster.
    pub voters: Vec<PeerId>,
    /// Those of them whom the roster lists with no valid certificate, and who need show none.
    pub barred: Vec<PeerId>,
    /// The wall clock of a peer that is behind. The date of an old round may have been taken back since.
    pub clock: Option<Date>,
}

/// Those who were members when certificates came to be needed, and until when they may do without.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Grace {
    players: Arc<BTreeSet<PeerId>>,
    until: Date,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Revoked {
    /// Certificates issued up to this date are void...
    through: Date,
    /// ...from this one on. Zero also closes its links at once.
    since: Date,
}

/// What the gate keeps from version 4 on, so that a ban is judged by the right date and can be shown to games.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bans {
    /// No certificate that has been forgotten is dated later.
    forgotten: Date,
    /// The owner's word for each ban in force, unless an earlier version has sealed it.
    signed: Arc<BTreeMap<PeerId, Revocation>>,
}

impl Gate {
    /// The gate of a world of which only the settings are known. It can tell a forged certificate,
    /// but not yet an expired or a revoked one.
    pub fn new(world: &World) -> Self {
        Self {
            world: world.id(),
            owner: world.owner,
            certified: world.certified,
            round_ms: world.round_ms,
            date: Date(0),
            milestones: [Date(0); 2],
            revoked: Arc::default(),
            grace: None,
            calendar: Calendar::default(),
            latest_certificates: Arc::default(),
            bans: Bans::default(),
            leeway: Leeway::default(),
            version: LedgerVersion::V0,
        }
    }

    /// Whether `player` may join now.
    pub fn admits(&self, player: PeerId, certificate: Option<&Certificate>) -> Result<(), Barred> {
        self.standing(player, self.verify(player, certificate)?)
    }

    /// Checks that the owner certified `player`, and says for when. `None` if it did not, and need not have.
    pub fn verify(
        &self,
        player: PeerId,
        certificate: Option<&Certificate>,
    ) -> Result<Option<Validity>, Barred> {
        let verified = certificate.map_or(Err(Barred::Uncertified), |it| self.check(player, it));
        let is_spared = self.leeway.barred.contains(&player)
            || self.grace.as_ref().is_some_and(|it| it.players.contains(&player));
        if self.certified && !is_spared { verified.map(Some) } else { Ok(verified.ok()) }
    }

    /// Checks that a certificate is the owner's, for this `player` and this world, whether or not one is needed.
    pub fn check(&self, player: PeerId, certificate: &Certificate) -> Result<Validity, Barred> {
        if certificate.player != player {
            return Err(Barred::OtherPlayer);
        }
        certificate
            .is_authentic(&self.world, self.owner)
            .then_some(certificate.validity)
            .ok_or(Barred::Forged)
    }

    /// Whether a verified player is still welcome.
    pub fn standing(&self, player: PeerId, validity: Option<Validity>) -> Result<(), Barred> {
        self.standing_on(self.date, |since| since <= self.date, player, validity)
    }

    /// Whether a client may publish, with a verified certificate or none.
    pub fn admits_client(&self, client: PeerId, validity: Option<Validity>) -> Result<(), Barred> {
        self.standing(client, validity)?;
        (validity.is_some() || !self.certified).then_some(()).ok_or(Barred::Uncertified)
    }

    /// Whether a verified player may have a link. This lags [`Gate::standing`] by 64 to 128 rounds.
    pub fn allows_link(&self, player: PeerId, validity: Option<Validity>) -> Result<(), Barred> {
        if self.leeway.voters.contains(&player) {
            return Ok(());
        }
        // The date stands still in rounds that clocks jump over, so a milestone of a ban's date may be from before it.
        let [date, _] = self.milestones;
        self.standing_on(date, |since| since < date || since == Date(0), player, validity)
    }

    fn standing_on(
        &self,
        date: Date,
        has_begun: impl Fn(Date) -> bool,
        player: PeerId,
        when: Option<Validity>,
    ) -> Result<(), Barred> {
        let voids =
            |it: &Revoked| has_begun(it.since) && when.is_none_or(|own| own.issued <= it.through);
        let is_over = |it: &Grace| it.until <= date || !it.players.contains(&player);
        let has_grace = self.grace.as_ref().is_some_and(|it| !is_over(it));
        let today = self.leeway.clock.map_or(date, |clock| clock.min(date));
        match when {
            _ if self.leeway.last_voter == Some(player) => Ok(()),
            _ if self.revoked.get(&player).is_some_and(voids) => Err(Barred::Revoked),
            _ if has_grace && self.version >= LedgerVersion::V2 => Ok(()),
            Some(own) if self.certified && own.expires <= today => Err(Barred::Expired),
            None if self.grace.as_ref().is_some_and(is_over) => Err(Barred::Uncertified),
            _ => Ok(()),
        }
    }

    /// Whether `issued` is far ahead of both the world's date and a wall clock. The world's date is never early,
    /// so a clock that is far behind it is wrong, and has no say.
    #[doc(hidden)]
    pub fn is_dated_ahead(&self, issued: Date, clock: Option<Date>) -> bool {
        let clock = clock.filter(|&it| it + CLOCK_SLACK >= self.date);
        clock.is_some_and(|it| issued > it.max(self.date) + CLOCK_SLACK)
    }

    /// Whether a member whose clock is as far behind as the world's date would find `issued` dated ahead.
    #[doc(hidden)]
    pub fn may_seem_ahead(&self, issued: Date) -> bool {
        self.certified && self.is_dated_ahead(issued, Some(self.date))
    }

    /// Whether players need certificates.
    pub fn is_certified(&self) -> bool {
        self.certified
    }

    /// Whether the roster may list one who is barred. The last voter outlasts a ban of version 1, until there is another.
    #[doc(hidden)]
    pub fn may_bar_members(&self) -> bool {
        self.certified || (self.version >= LedgerVersion::V2 && !self.revoked.is_empty())
    }

    /// Whether a ban of the last voter is void even if it is sealed, as a peer's refusal of it says.
    pub(crate) fn spares_last_voter(&self) -> bool {
        self.version >= LedgerVersion::V2
    }

    /// In version 0, a world that needs no certificates takes no notice of them, or of revocations.
    pub(crate) fn heeds_the_owner(&self) -> bool {
        self.certified || self.version >= LedgerVersion::V1
    }

    /// Needs certificates from `now` on, but for a while not of these `members`.
    pub(crate) fn close(&mut self, now: Date, members: impl Iterator<Item = PeerId>) {
        self.certified = true;
        if self.version >= LedgerVersion::V2 {
            // No seat has had a say in any date that it took in an earlier version.
            self.leap_to(Date(1));
            self.note_signed(now);
        } else {
            self.date = self.date.max(now);
        }
        self.grace = Some(Grace {
            players: Arc::new(members.collect()),
            until: self.date + CERTIFICATE_GRACE,
        });
    }

    /// Checks a certificate as [`Gate::admits`] does, and takes the news of its date.
    pub(crate) fn let_in(
        &mut self,
        player: PeerId,
        certificate: Option<&Certificate>,
    ) -> Result<Option<Validity>, Barred> {
        let validity = self.verify(player, certificate.filter(|_| self.heeds_the_owner()))?;
        self.standing(player, validity)?;
        validity.into_iter().for_each(|it| self.note_certificate(player, it.issued));
        Ok(validity)
    }

    /// A member or a client has used a certificate of this date.
    pub(crate) fn note_certificate(&mut self, player: PeerId, issued: Date) {
        self.note_signed(issued);
        self.outdate_bans(player, issued);
    }

    fn has_calendar(&self) -> bool {
        self.certified && self.version >= LedgerVersion::V1
    }

    fn note_signed(&mut self, issued: Date) {
        if self.has_calendar() && issued > self.date + CLOCK_SLACK {
            self.calendar.allow_up_to(issued);
        } else if self.certified || self.version < LedgerVersion::V2 {
            self.leap_to(self.date.max(issued));
        }
    }

    /// The owner has changed the settings on this date.
    pub(crate) fn note_amended(&mut self, issued: Date) {
        if self.is_far_past(issued) {
            self.calendar.allow_back_to(issued, self.date);
        }
    }

    /// Whether certificates expire by a date that is over a day past this one.
    #[doc(hidden)]
    pub fn is_far_past(&self, date: Date) -> bool {
        self.certified && date + CLOCK_SLACK < self.date
    }

    /// Whether a seat should publish what its `clock` reads.
    #[doc(hidden)]
    pub fn wants_clock(&self, seat: PeerId, clock: Date) -> bool {
        self.calendar.wants(self.date, seat, clock)
    }

    pub(crate) fn note_clock(&mut self, seat: PeerId, clock: Date) {
        if self.has_calendar() {
            self.calendar.report(seat, clock);
        }
    }

    /// What has been revoked stays so. A grace gets no longer, and from version 2 on no shorter either.
    fn leap_to(&mut self, date: Date) {
        if date < self.date {
            let [links, _] = self.milestones;
            self.milestones = self.milestones.map(|it| it.min(date));
            for Revoked { since, .. } in Arc::make_mut(&mut self.revoked).values_mut() {
                *since = match *since < links {
                    _ if self.version < LedgerVersion::V2 => (*since).min(self.milestones[0]),
                    true => Date(0),
                    // It may still have a seat.
                    false => (*since).min(date),
                };
            }
        }
        if let Some(Grace { until, .. }) = &mut self.grace {
            *until = match Duration::from_millis(until.0.saturating_sub(self.date.0)) {
                _ if self.version < LedgerVersion::V2 => (*until).min(date + CERTIFICATE_GRACE),
                Duration::ZERO => (*until).min(date),
                left => date + left,
            };
        }
        self.date = date;
    }

    #[doc(hidden)]
    pub fn has_revoked(&self, revocation: &Revocation) -> bool {
        self.revoked_through(revocation.player) >= Some(revocation.issued)
    }

    /// The date up to which a player's certificates are void, if it is banned.
    #[doc(hidden)]
    pub fn revoked_through(&self, player: PeerId) -> Option<Date> {
        self.revoked.get(&player).map(|it| it.through)
    }

    /// The bans in force whose signatures it has.
    #[doc(hidden)]
    pub fn signed_bans(&self) -> impl Iterator<Item = &Revocation> {
        self.bans.signed.values()
    }

    /// No certificate that it has let in for a player is dated later than this.
    #[doc(hidden)]
    pub fn certified_by(&self, player: PeerId) -> Date {
        self.latest_certificates.get(&player).copied().unwrap_or_else(|| self.forgotten())
    }

    fn forgotten(&self) -> Date {
        let latest = &self.latest_certificates;
        if self.version >= LedgerVersion::V4 || latest.len() < LATEST_CERTIFICATES_BEFORE_V4 {
            self.bans.forgotten
        } else {
            latest.values().copied().min().unwrap_or_default()
        }
    }

    /// Call this just before it follows version 4, whose longer list does not show that it has been full.
    pub(crate) fn note_forgotten(&mut self) {
        self.bans.forgotten = self.forgotten();
    }

    /// A ban of this player must have this date from now on, or a later one.
    pub(crate) fn outdate_bans(&mut self, player: PeerId, date: Date) {
        if self.version < LedgerVersion::V2 || date <= self.certified_by(player) {
            return;
        }
        let is_v4 = self.version >= LedgerVersion::V4;
        let latest = Arc::make_mut(&mut self.latest_certificates);
        latest.insert(player, date);
        if latest.len() > if is_v4 { LATEST_CERTIFICATES } else { LATEST_CERTIFICATES_BEFORE_V4 }
            && let Some((&earliest, &date)) = latest.iter().min_by_key(|it| it.1)
        {
            latest.remove(&earliest);
            if is_v4 {
                self.bans.forgotten = self.bans.forgotten.max(date);
            }
        }
    }

    /// The same gate for a transport.
    #[doc(hidden)]
    pub fn with(&self, leeway: Leeway) -> Self {
        Self { leeway, ..self.clone() }
    }

    /// Returns whether the revocation is authentic and new. Only a player that `is_listed` keeps its
    /// links for a while.
    pub(crate) fn revoke(&mut self, revocation: &Revocation, is_listed: bool) -> bool {
        let counts = self.heeds_the_owner()
            && !self.has_revoked(revocation)
            && revocation.is_authentic(&self.world, self.owner);
        if counts {
            self.note_signed(revocation.issued);
            let since = if is_listed { self.date } else { Date(0) };
            let revoked = Revoked { through: revocation.issued, since };
            Arc::make_mut(&mut self.revoked).insert(revocation.player, revoked);
            if self.version >= LedgerVersion::V4 {
                Arc::make_mut(&mut self.bans.signed).insert(revocation.player, *revocation);
            }
        }
        counts
    }

    /// Takes the version of the round that is to be applied.
    pub(crate) fn follow(&mut self, version: LedgerVersion) {
        self.version = version;
    }

    /// Call this before a round's changes.
    pub(crate) fn pass_round(&mut self) {
        self.date = self.date + Duration::from_millis(self.round_ms.into());
    }

    /// Call this just before [`Self::pass_milestone`], with who sits, and how many seats are `too_few`.
    pub(crate) fn count_clocks(&mut self, sits: impl Fn(PeerId) -> bool, too_few: usize) {
        self.calendar.leap(self.date, sits, too_few).into_iter().for_each(|it| self.leap_to(it));
    }

    pub(crate) fn pass_milestone(&mut self) {
        self.milestones = [self.milestones[1], self.date];
        let life = MAX_CERTIFICATE_LIFE + MOST_UNDONE * self.has_calendar().into();
        let needed = |revoked: &Revoked| revoked.through + life > self.milestones[0];
        if let Some(grace) = self.grace.as_mut().filter(|it| it.until <= self.milestones[0]) {
            grace.players = Arc::default();
        }
        if self.certified && !self.revoked.values().all(needed) {
            Arc::make_mut(&mut self.revoked).retain(|_, revoked| needed(revoked));
            Arc::make_mut(&mut self.bans.signed).retain(|it, _| self.revoked.contains_key(it));
        }
    }
}

#[cfg(test)]
mod tests;
