//! Putting what the witnesses have said of a replay to [the rule](crate::sync::rule).

use super::{PATIENCE, RECHECK_ROUNDS, Run, Vetting, Witness, may_be_misled};
use crate::chain::block::chained;
use crate::chain::council::Council;
use crate::chain::ledger::Ledger;
use crate::chain::parcel::ParcelSet;
use crate::params::WINDOW;
use crate::sync::descents::Descents;
use crate::sync::rule::{Backing, Grounds, HEAD_START, Rule, Words};
use crate::types::{Mark, PeerId, Round, Time};

/// All that a review weighs, besides the witnesses' words.
#[derive(Clone, Copy)]
struct Evidence<'a> {
    now: Time,
    rule: Rule<'a>,
    descents: &'a Descents,
}

impl<'a> Evidence<'a> {
    /// The signatures behind something that a `council` has sealed after the `believed` round. They count only past
    /// the ticket's mark, and past what handovers prove. It `is_excused` from that if they prove it too,
    /// or if the peer cannot get that far.
    fn backing(self, (believed, is_excused): (Round, bool), council: &'a Council) -> Backing<'a> {
        let is_passed = |it: Mark| it.round <= believed;
        let counts = self.rule.roots.mark.is_none_or(is_passed)
            && !self.descents.has_rivals()
            && (is_excused || self.descents.best().is_none_or(|it| it.marks().all(is_passed)));
        let unrivalled = self.descents.settled(self.now).filter(|_| !is_excused);
        Backing {
            descent: None,
            way: self.descents.best(),
            council: counts.then_some(council),
            unrivalled,
        }
    }

    /// The same, with the handovers if they prove that very thing.
    fn with_descent(self, backing: Backing<'a>, is_proved: bool) -> Backing<'a> {
        match self.descents.best().filter(|_| is_proved) {
            None => backing,
            descent => Backing { descent, unrivalled: self.descents.settled(self.now), ..backing },
        }
    }
}

/// The last round of a run that some true marks confirm, or none if one of them is of another history.
fn agreement(run: &Run, marks: impl IntoIterator<Item = Mark>) -> Option<Round> {
    let mut held = marks.into_iter().filter_map(|mark| Some((run.has(mark)?, mark.round)));
    held.try_fold(Round(0), |last, (is_same, round)| is_same.then_some(last.max(round)))
}

/// Whether a peer waits for its witnesses however long they are silent. One that the world may need goes on with
/// proofs alone once it has lost patience, since they may be gone for good, or be waiting for it.
fn must_wait(Rule { roots, origin, standing, is_new, .. }: Rule, me: PeerId, own: &Ledger) -> bool {
    let is_voter = own.roster.find(me).is_some_and(|it| it.1.vote_key.is_some());
    let may_sit = standing.can_vote && (is_voter || (is_new && standing.has_lost_its_log));
    match roots.lasting_contacts[..] {
        [_, ..] if is_new && roots.checkpoint.is_none() => true,
        _ if !is_new && roots.lists_only_host(origin) => false,
        _ => !may_sit,
    }
}

impl Vetting {
    /// Who says yes. Any other that answers says no, unless it is behind, or has said that it cannot tell.
    pub(super) fn words(&self, now: Time, says_yes: impl Fn(&Witness) -> bool) -> Words {
        let (mut words, whole) = (Words::default(), self.run.as_ref().map(Run::whole));
        for it in &self.witnesses {
            if says_yes(it) {
                words.yes.push(it.id);
            } else if it.is_ready(now) && (it.lacks.is_none() || it.lacks != whole) {
                words.no.push(it.id);
                words.unsure.extend(it.stands_before(now, self.asked.0.0).then_some(it.id));
            }
            if it.is_ready(now) {
                words.waited = words.waited.max(now.since(it.since));
            }
        }
        words
    }

    fn believes(
        &self,
        evidence: Evidence,
        backing: Backing,
        says_yes: impl Fn(&Witness) -> bool,
    ) -> Option<Grounds> {
        // Seats that have all gone back to old disks would vouch for each other, and a recheck has its own timeout.
        let backing = if self.is_recheck { Backing::default() } else { backing };
        if self.is_majority(&says_yes) {
            return Some(Grounds::Witnesses);
        }
        self.is_wanting
            .then(|| evidence.rule.believes(&self.words(evidence.now, says_yes), backing))?
    }

    /// Asks afresh if the roots name other peers than it has been asking.
    fn follow_roots(&mut self, rule: Rule) {
        let is_counted = |id| rule.witnesses().iter().any(|it| it.id == id);
        let listed = rule.roots.named().map(|it| (it.id, is_counted(it.id)));
        let asked = self.witnesses.iter().filter(|it| it.is_counted || rule.roots.names(it.id));
        if !listed.clone().eq(asked.map(|it| (it.id, it.is_counted))) {
            self.witnesses = listed.map(Witness::new).collect();
            (self.progress, self.was_late) = (None, false);
        }
        self.witnesses.iter_mut().for_each(|it| it.is_fellow = rule.fellows.contains(&it.id));
        self.has_lasting_contacts = !rule.roots.lasting_contacts.is_empty();
    }

    /// Follows the roots, and ends the vetting when that is due. Returns whether the run is to be dropped.
    /// `is_refused` says that servers lack the round after the run.
    pub fn review(
        &mut self,
        now: Time,
        (rule, descents): (Rule, &Descents),
        (me, own): (PeerId, Option<&Ledger>),
        is_refused: bool,
    ) -> bool {
        if self.is_over {
            return false;
        }
        self.follow_roots(rule);
        self.is_recheck &= !rule.is_new
            && rule.roots.lists_contacts_that_stay(rule.origin)
            && own.is_some_and(|own| may_be_misled(own, me));
        if !(rule.is_new || self.is_recheck || (self.is_returning && self.has_lasting_contacts)) {
            self.is_over = true;
            return self.run.is_some();
        }
        let Some(own) = own.filter(|own| self.is_wary(own)) else {
            (self.progress, self.is_wanting) = (None, false);
            return false;
        };
        self.is_strict = !self.is_recheck && must_wait(rule, me, own);
        self.counts_itself = self.is_strict && rule.standing.is_lasting && !rule.is_new;
        self.follow(own);
        let stride = if self.is_recheck { RECHECK_ROUNDS } else { 1 };
        self.progress.take_if(|it| own.head >= it.0 + stride);
        let waited = now.since(self.progress.get_or_insert((own.head, now)).1);
        let are_ready = self.is_majority(|it| it.is_ready(now));
        self.was_late |= !are_ready && waited > PATIENCE.0;
        self.is_wanting = waited > 2 * HEAD_START
            || (!are_ready && self.began.is_some_and(|it| now.since(it) >= HEAD_START));
        let are_fresh = self.is_majority(|it| it.is_fresh(now));
        self.is_answered =
            are_fresh || rule.speak_for_ticket(&self.words(now, |it| it.is_ready(now)).yes);

        let evidence = Evidence { now, rule, descents };
        self.confirm_step(evidence, own);
        let is_refuted = self.confirm_run(evidence, self.was_late && !are_ready);
        if self.can_release() {
            return false;
        }
        // A round's number says nothing unless the witness is in this history.
        let start = self.unwitnessed_start;
        let is_here = |it: &Witness| {
            start.is_none_or(|start| it.agrees >= start.round || it.answer == Some(start))
        };
        let has_reached =
            |it: &Witness| it.is_ready(now) && it.settled <= Some(own.head) && is_here(it);
        let backing = evidence.backing((own.head, false), &own.term(own.head + 1).council);
        if let Some(grounds) = self.believes(evidence, backing, has_reached) {
            let settled =
                self.witnesses.iter().filter(|it| has_reached(it)).filter_map(|it| it.settled);
            (self.vouched, self.is_over) = (settled.fold(self.vouched, Round::max), true);
            self.grounds = self.grounds.max(grounds);
            return is_refuted;
        }
        // Lasting contacts that come back together know that they are behind, and would wait for each other.
        let may_go_on = (!self.is_strict || (self.counts_itself && are_fresh))
            && (waited > PATIENCE.1 || rule.roots.mark.is_none_or(|it| it.round <= own.head));
        let has_witnesses = self.witnesses.iter().any(|it| it.is_counted);
        if may_go_on && (!has_witnesses || self.delay(now).is_some()) {
            (self.is_over, self.grounds) = (true, self.grounds.max(Grounds::Roots));
            // A voter that has got no further than this peer's window may have sealed those rounds anew.
            // An answer goes no further than the run, whose length a liar can choose, so its last word counts too.
            let is_ahead = |it: &Witness| {
                it.answer.iter().chain(&it.last_word).any(|it| it.round > own.head + WINDOW)
            };
            let mut deniers = self.witnesses.iter().filter(|it| it.denies);
            return deniers.any(|it| rule.roots.names(it.id) || is_ahead(it));
        }
        if let Some(run) = &mut self.run {
            run.is_stuck |= is_refused || run.is_full();
        }
        is_refuted
    }

    fn confirm_step(&mut self, evidence: Evidence, own: &Ledger) {
        let Some((id, since, false)) = self.proposed else { return };
        // The round after it is empty, and is the first that a log has after a hole.
        let next = chained(&id.hash, &ParcelSet::from(Vec::new()));
        let marks = [(id.round, id.hash), (id.round + 1, next)];
        let allows =
            |it: &Witness| it.answer.is_some_and(|it| marks.contains(&(it.round, it.hash)));
        let is_proved = evidence.descents.best().is_some_and(|it| it.checkpoints().contains(&id));
        let backing = evidence.backing((own.head, true), &own.term(own.head + 1).council);
        let backing = evidence.with_descent(backing, is_proved);
        let grounds = self.believes(evidence, backing, allows);
        self.grounds = self.grounds.max(grounds.unwrap_or_default());
        self.proposed = Some((id, since, grounds.is_some()));
    }

    /// Confirms as much of the run as is believed. Returns whether the rest is believed to be false. The ticket's
    /// mark decides alone if the witnesses `are_gone`.
    fn confirm_run(&mut self, evidence: Evidence, are_gone: bool) -> bool {
        let Some(run) = &self.run else { return false };
        for witness in self.witnesses.iter_mut().filter(|_| are_gone) {
            witness.last_word.into_iter().for_each(|mark| _ = witness.judge(run, mark));
        }
        let pinned = agreement(run, evidence.rule.roots.mark.filter(|_| are_gone));
        let descent = evidence.descents.best().filter(|_| self.is_wanting);
        let proved = agreement(run, descent.into_iter().flat_map(|it| it.marks()));
        let mut last = self.confirmed.max(run.first() - 1).max(pinned.unwrap_or_default());
        while last < run.tip.head {
            let council = &run.councils[(last + 1).since(run.first()) as usize];
            let backing = evidence.backing(
                (last, proved > Some(last) || (run.is_stuck && proved.is_some())),
                council,
            );
            let backing = evidence.with_descent(backing, proved > Some(last));
            let Some(grounds) = self.believes(evidence, backing, |it| it.agrees > last) else {
                break;
            };
            self.grounds = self.grounds.max(grounds);
            // The same holds until the council changes, or somebody's word ends.
            let ends =
                self.witnesses.iter().map(|it| it.agrees).chain(proved).filter(|&it| it > last);
            last = ends.fold(Round((last.0 + 1).next_multiple_of(WINDOW)), Round::min);
        }
        if pinned >= Some(run.first()) {
            self.grounds = self.grounds.max(Grounds::Roots);
        }
        self.confirmed = last;
        let Words { yes, no, .. } = self.words(evidence.now, |it| it.denies);
        self.believes(evidence, Backing::default(), |it| it.denies).is_some()
            || (are_gone && (pinned.and(proved).is_none() || (no.is_empty() && !yes.is_empty())))
    }
}
