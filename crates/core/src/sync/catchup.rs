//! Replaying sealed history from other peers' logs.
//!
//! History is believed in *stages*. A stage's sets come from a [`Crew`] of servers, which are not
//! trusted, and are applied to a copy of the ledger. They count only if that ends in the chain that
//! the [`Panel`] vouches for. Fetching does not wait for that: it runs ahead, toward the world's head.
//!
//! A peer with no ledger, or one whose next round nobody retains, also fetches a checkpoint, which
//! the same test covers. It picks one from before the panel's newest snapshot, so that its game
//! finds every event after that snapshot in the stream.

#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use crate::chain::ledger::{Ledger, MAX_MILESTONES, MILESTONE_ROUNDS};
use crate::chain::memo::Shared;
use crate::chain::parcel::ParcelSet;
use crate::net::Net;
use crate::params::{FOLLOW_ROUNDS, WINDOW};
use crate::sync::checkpoint::Assembly;
use crate::sync::fetch::Crew;
use crate::sync::rounds::Rounds;
use crate::sync::survey::Survey;
use crate::sync::trust::{Panel, Poll, Trust};
use crate::types::{Hash, PeerId, Position, Round, Time};
use crate::wire::{Message, Object};

/// About how much a stage holds in memory. As much again may be fetched ahead.
const STAGE_BYTES: u64 = 8 << 20;
pub(crate) const MAX_STAGE_ROUNDS: u64 = 4096;
/// What was fetched ahead waits this long for a next stage.
const KEEP_AHEAD: Duration = Duration::from_secs(1);
/// A snapshot can be older than anyone's history. After this many tries at starting from before one,
/// a peer starts from the newest checkpoint, and its game waits for the next snapshot.
const MAX_SURVEYS: u8 = 3;
/// After this many panels in a row lack the next round, nobody is taken to retain it.
const MAX_REFUSALS: u8 = 2;
/// A stage that has gone wrong this often may be built on a false ledger. Going wrong in its very
/// first round counts for a third of that.
const MAX_DOUBT: u8 = 9;
/// How far back a panel surely remembers its milestones, allowing for members that are ahead.
const REMEMBERED_ROUNDS: u64 = (MAX_MILESTONES as u64 - 64) * MILESTONE_ROUNDS;

/// What catching up has come to.
pub(crate) enum Progress {
    /// These sets follow this checkpoint or, if there is none, the head that the stage began at.
    Sets { skip_to: Option<Arc<Ledger>>, after: Round, sets: Vec<Arc<ParcelSet>>, trust: Trust },
    /// Nothing came of this panel.
    Failed,
    /// The same, because most of this guide's advisers contradict it.
    Outvoted(PeerId),
    /// The panel's chain differs from this peer's, at this peer's own head.
    Diverged,
}

pub(crate) struct Catchup {
    world: Hash,
    shared: Shared,
    job: Option<(Panel, Job)>,
    /// When there last was one.
    busy_at: Option<Time>,
    /// The last stage's panel. It can vouch for the next too, while a later roster's jury is linked.
    spare: Option<Panel>,
    crew: Crew,
    rounds: Rounds,
    /// A checkpoint that no stage has vouched for yet.
    checkpoint: Option<Arc<Ledger>>,
    /// Who outlined it, or the last one that came to nothing.
    outliner: Option<PeerId>,
    /// How many panels in a row could not supply the next round.
    refusals: u8,
    /// How many checkpoints were chosen by a survey since the last good stage.
    surveys: u8,
}

enum Job {
    /// The survey may yet find that an earlier checkpoint is needed.
    Checkpoint(Assembly, Option<Survey>),
    Stage(Stage),
    /// Checks this peer's own head, after a stage that did not add up.
    Audit(Poll),
}

impl Job {
    /// Whether a later panel can take it over.
    fn can_pass(&self, from: &Panel, to: &Panel) -> bool {
        let falls_short = matches!(self, Self::Stage(stage) if to.head < stage.poll.round);
        from.trust.is_general() && to.trust.is_general() && !falls_short
    }

    fn poll(&mut self) -> Option<&mut Poll> {
        match self {
            Self::Stage(Stage { poll, .. }) | Self::Audit(poll) => Some(poll),
            Self::Checkpoint(..) => None,
        }
    }
}

struct Stage {
    base: Arc<Ledger>,
    poll: Poll,
    doubt: u8,
}

impl Catchup {
    pub fn new(world: Hash, shared: Shared) -> Self {
        Self {
            world,
            shared,
            job: None,
            busy_at: None,
            spare: None,
            crew: Crew::default(),
            rounds: Rounds::default(),
            checkpoint: None,
            outliner: None,
            refusals: 0,
            surveys: 0,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.job.is_some()
    }

    /// Whether it is busy, or just between two stages.
    pub fn is_under_way(&self, net: &Net) -> bool {
        self.is_busy() || self.busy_at.is_some_and(|then| net.now.since(then) < net.round / 2)
    }

    /// Works toward the head of the latest panel, if there is one and anything is left to do.
    pub fn pursue(&mut self, net: &mut Net, panel: Option<Panel>, own: Option<&Arc<Ledger>>) {
        let is_far = |spare: &Panel| own.is_some_and(|own| spare.head > own.head + FOLLOW_ROUNDS);
        match (&mut self.job, panel.or(self.spare.take().filter(is_far))) {
            (Some((old, job)), Some(panel)) if job.can_pass(old, &panel) => {
                if let Some(poll) = job.poll()
                    && panel.trust.guide().is_some_and(|guide| old.trust.guide() != Some(guide))
                {
                    // A new guide's advisers must have their time to contradict it.
                    *poll = Poll::new(poll.round);
                }
                self.crew.enlist(net, &panel);
                *old = panel;
            }
            (None, Some(panel)) => self.begin(net, panel, own),
            _ => {}
        }
        if self.job.is_none()
            && self.busy_at.take_if(|at| net.now.since(*at) > KEEP_AHEAD).is_some()
        {
            (self.crew, self.rounds) = Default::default();
        }
    }

    fn begin(&mut self, net: &mut Net, panel: Panel, own: Option<&Arc<Ledger>>) {
        self.crew.enlist(net, &panel);
        self.checkpoint.take_if(|checkpoint| own.is_some_and(|own| own.head >= checkpoint.head));
        if matches!(panel.trust, Trust::Followers) {
            // Anyone can follow, so they never supply a roster.
            (self.checkpoint, self.refusals) = (None, 0);
        }
        let base = self.checkpoint.as_ref().or(own).filter(|base| {
            self.refusals < MAX_REFUSALS && panel.head.since(base.head) < REMEMBERED_ROUNDS
        });
        let job = match base.cloned() {
            Some(base) if base.head >= panel.head => return,
            Some(base) => Job::Stage(self.stage(base, &panel)),
            None if matches!(panel.trust, Trust::Followers) => return,
            None => {
                let start = match (own, panel.trust) {
                    (None, Trust::Guide { start, .. }) if self.refusals == 0 => start,
                    _ => Position(u64::MAX),
                };
                let surveys = start > Position(0) && self.surveys < MAX_SURVEYS;
                self.surveys += u8::from(surveys);
                self.crew.cancel(|_| true);
                if let Some(outliner) = self.outliner.take() {
                    self.crew.suspect(net, &[outliner]);
                }
                let survey = surveys.then(|| Survey::new(&panel.members, 1));
                Job::Checkpoint(Assembly::new(start), survey)
            }
        };
        self.job = Some((panel, job));
    }

    /// A stage ends at the panel's head or at a milestone, the only rounds whose chain all remember.
    fn stage(&mut self, base: Arc<Ledger>, panel: &Panel) -> Stage {
        self.rounds.forget(|round, _| round <= base.head);
        self.crew.cancel(|object| match object {
            Object::Sets(from, count) => from + count.into() <= base.head + 1,
            _ => true,
        });
        let (head, commanded) = (panel.head, matches!(panel.trust, Trust::Owner(_)));
        let far = base.head + self.stage_rounds();
        let end = if head <= far || commanded { head } else { far - far.0 % MILESTONE_ROUNDS };
        Stage { base, poll: Poll::new(end), doubt: 0 }
    }

    fn stage_rounds(&self) -> u64 {
        (STAGE_BYTES / self.rounds.likely_bytes()).clamp(MILESTONE_ROUNDS, MAX_STAGE_ROUNDS)
    }

    pub fn on_message(&mut self, net: &mut Net, from: PeerId, message: &Message) {
        self.crew.on_message(net, from, message);
        match &mut self.job {
            Some((_, Job::Checkpoint(_, Some(survey)))) => survey.on_message(from, message),
            Some((panel, Job::Audit(poll) | Job::Stage(Stage { poll, .. }))) => {
                poll.on_message(panel, from, message)
            }
            _ => {}
        }
    }

    /// Moves the job along.
    pub fn advance(&mut self, net: &mut Net, own: Option<&Arc<Ledger>>) -> Option<Progress> {
        let (panel, mut job) = self.job.take()?;
        self.busy_at = Some(net.now);
        self.collect(net, &mut job);
        match job {
            Job::Checkpoint(mut assembly, mut survey) => {
                survey.take_if(|survey| self.heed(net, survey, &mut assembly));
                self.advance_checkpoint(net, panel, own, (assembly, survey))
            }
            Job::Stage(stage) if own.is_some_and(|own| own.head >= stage.poll.round) => None,
            Job::Stage(stage) => self.advance_stage(net, panel, stage),
            Job::Audit(mut poll) => match poll.verdict(net, &panel) {
                Some(chain_hash) => {
                    (own?.chain_hash(poll.round)? != chain_hash).then_some(Progress::Diverged)
                }
                None if poll.is_hopeless(&panel) => Some(Progress::Failed),
                None => self.resume(panel, Job::Audit(poll)),
            },
        }
    }

    fn resume(&mut self, panel: Panel, job: Job) -> Option<Progress> {
        self.job = Some((panel, job));
        None
    }

    fn fail(&mut self) -> Option<Progress> {
        self.crew = self.crew.successor();
        Some(Progress::Failed)
    }

    /// Takes in the pieces that have come.
    fn collect(&mut self, net: &mut Net, job: &mut Job) {
        while let Some((server, object, bytes)) = self.crew.collect(net) {
            let fits = match (object, &mut *job) {
                (Object::Sets(from, count), _) => self.rounds.take(server, from, count, &bytes),
                (Object::Checkpoint(_, part), Job::Checkpoint(assembly, _)) => {
                    assembly.take(server, part, bytes)
                }
                _ => true,
            };
            if !fits {
                net.counters.dropped_forged += 1;
                self.crew.suspect(net, &[server]);
            }
        }
    }

    /// Starts over if the checkpoint is too new for the snapshots. Returns whether the survey is over.
    fn heed(&mut self, net: &mut Net, survey: &mut Survey, assembly: &mut Assembly) -> bool {
        let is_over = survey.poll(net) || (survey.is_telling() && survey.hint().is_some());
        let reached = assembly.place().map_or(assembly.at_most, |(_, position)| position);
        if let Some((position, holders)) = survey.hint().filter(|_| is_over)
            && position < reached
        {
            *assembly = Assembly::new(position.min(assembly.at_most));
            self.rounds = Rounds::default();
            self.crew.cancel(|_| true);
            self.crew.prefer(&holders);
        }
        is_over
    }

    fn advance_checkpoint(
        &mut self,
        net: &mut Net,
        panel: Panel,
        own: Option<&Arc<Ledger>>,
        (assembly, survey): (Assembly, Option<Survey>),
    ) -> Option<Progress> {
        self.outliner = assembly.author;
        let head = assembly.place().map(|(head, _)| head);
        if head > Some(panel.head + WINDOW * 8) || !assembly.order(net, &mut self.crew) {
            return self.fail();
        }
        if !assembly.is_whole() || survey.is_some() {
            if let Some(head) = head {
                self.fetch_ahead(net, head, &panel);
            }
            self.crew.hedge(net);
            return self.resume(panel, Job::Checkpoint(assembly, survey));
        }
        let ledger = assembly.finish().filter(|ledger| ledger.world == self.world);
        (self.checkpoint, self.refusals) = (ledger.map(Arc::new), 0);
        if self.checkpoint.is_none() {
            net.counters.dropped_forged += 1;
            return self.fail();
        }
        self.begin(net, panel, own);
        None
    }

    fn fetch_ahead(&mut self, net: &mut Net, after: Round, panel: &Panel) {
        if self.rounds.held_bytes < 2 * STAGE_BYTES {
            let through = panel.head.min(after + self.stage_rounds());
            self.rounds.order(net, &mut self.crew, after, through);
        }
    }

    fn advance_stage(&mut self, net: &mut Net, panel: Panel, mut stage: Stage) -> Option<Progress> {
        let (after, end) = (stage.base.head, stage.poll.round);
        let chain_hash = stage.poll.verdict(net, &panel);
        if !self.rounds.order(net, &mut self.crew, after, end) {
            // Rounds that are merely not synced yet are no reason to give up on history.
            let old = panel.head.since(after) > WINDOW;
            self.refusals += u8::from(old && self.crew.mostly_lacks());
            return self.fail();
        }
        self.fetch_ahead(net, end, &panel);
        self.crew.hedge(net);
        let Some(chain_hash) = chain_hash.filter(|_| self.rounds.has_all(after, end)) else {
            if chain_hash.is_none() && stage.poll.is_hopeless(&panel) {
                let liar = panel.trust.guide().filter(|_| stage.poll.outvotes_guide(&panel));
                return self.fail().map(|failed| liar.map_or(failed, Progress::Outvoted));
            }
            return self.resume(panel, Job::Stage(stage));
        };
        // A guide, or the survivor that told the owner, is one peer, and may have forged a chain.
        let doubted = !matches!(panel.trust, Trust::Jury { .. });
        match self.rounds.replay(&self.shared, &stage.base, (end, chain_hash), doubted) {
            Ok(sets) => {
                self.crew.succeed();
                let (skip_to, trust) = (self.checkpoint.take(), panel.trust);
                self.spare = Some(panel).filter(|_| trust.is_general());
                (self.refusals, self.surveys, self.outliner) = (0, 0, None);
                Some(Progress::Sets { skip_to, after, sets, trust })
            }
            Err((round, servers)) => {
                net.counters.dropped_forged += 1;
                self.rounds.forget(|_, server| servers.contains(&server));
                self.crew.suspect(net, &servers);
                stage.doubt += if round == after + 1 { MAX_DOUBT / 3 } else { 1 };
                self.doubt(panel, stage)
            }
        }
    }

    /// Goes on with a stage that went wrong, unless the fault seems to be in what it builds on.
    fn doubt(&mut self, panel: Panel, stage: Stage) -> Option<Progress> {
        if stage.doubt < MAX_DOUBT {
            return self.resume(panel, Job::Stage(stage));
        }
        (self.crew, self.rounds) = Default::default();
        if self.checkpoint.take().is_some() || matches!(panel.trust, Trust::Followers) {
            return Some(Progress::Failed);
        }
        self.resume(panel, Job::Audit(Poll::new(stage.base.head)))
    }
}
