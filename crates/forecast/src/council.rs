//! What to expect of the council: the risk of its draw, and the outage that it survives.

use murmuration_chain::draw::{WARM_UP_ROUNDS, WORN_AT_ONE_IN};
use murmuration_chain::params::{draw_chances, liars_borne, most_liars};
use murmuration_chain::types::CouncilSettings;
use murmuration_chain::vote::Thresholds;

/// An outage counts as survived if a quorum is left with this chance.
pub const SURVIVAL: f64 = 0.999;
/// The outage that the default council is sized for, as a share of the members.
pub const PLANNED_OUTAGE: f64 = 0.35;

/// A roster, and the settings by which councils are drawn from it.
#[derive(Clone, Copy, Debug)]
pub struct Draw {
    /// How many members can sit. At least one.
    pub members: usize,
    /// How many more were lately evicted, and have not been replaced.
    pub evicted: usize,
    /// The world's settings.
    pub settings: CouncilSettings,
}

impl Draw {
    /// The same world after it has lost the [`PLANNED_OUTAGE`] of its members, all of them honest.
    pub fn after_loss(self) -> Self {
        let lost = (self.members as f64 * PLANNED_OUTAGE).round() as usize;
        Self { members: self.members - lost, evicted: self.evicted + lost, ..self }
    }

    /// How many of the members may lie.
    fn liars(self) -> usize {
        (self.members + self.evicted) * usize::from(self.settings.liars_percent) / 100
    }

    /// A council that has just been drawn.
    pub fn fresh(self) -> Thresholds {
        let seats = self.members.min(self.settings.seats.into());
        let liars = liars_borne(self.members, seats, self.liars().min(most_liars(self.members)));
        Thresholds { seats, liars, rollbacks: self.settings.rollbacks_borne().into() }
    }

    /// A council so worn that its successors are being drawn. One of everybody never wears.
    pub fn stalest(self) -> Thresholds {
        let fresh = self.fresh();
        let gone = if fresh.seats < self.members { fresh.seats / WORN_AT_ONE_IN } else { 0 };
        Thresholds { seats: fresh.seats - gone, ..fresh }
    }

    /// The chance that more than `most` of some `seats` fall to `marked` members.
    fn excess(self, marked: usize, seats: usize, most: usize) -> f64 {
        let chances = draw_chances(self.members, marked, seats);
        chances.iter().skip(most + 1).fold(0.0, |sum, chance| sum + chance).min(1.0)
    }

    /// The chance that fewer than `needed` of some `seats` answer, when a share of the members is silent.
    fn shortfall(self, silent: f64, seats: usize, needed: usize) -> f64 {
        let silent = (self.members as f64 * silent).round() as usize;
        seats.checked_sub(needed).map_or(1.0, |spare| self.excess(silent, seats, spare))
    }

    /// The chance that the stalest council keeps a quorum when this share of the members is gone.
    pub fn survival(self, outage: f64) -> f64 {
        let council = self.stalest();
        1.0 - self.shortfall(outage, council.seats, council.quorum())
    }

    /// The largest outage that the stalest council survives, in whole percent of the members.
    pub fn outage_survived_percent(self) -> usize {
        let whole =
            |percent: usize| (self.members * percent).div_ceil(100) as f64 / self.members as f64;
        (1..50).take_while(|&percent| self.survival(whole(percent)) >= SURVIVAL).count()
    }

    /// The fewest seats, in steps of 32, that would survive the [`PLANNED_OUTAGE`].
    pub fn least_seats(self) -> Option<usize> {
        let with = |seats| Self { settings: CouncilSettings { seats, ..self.settings }, ..self };
        let mut draws = (32..=CouncilSettings::MAX_SEATS).step_by(32).map(with);
        draws.find(|draw| draw.survival(PLANNED_OUTAGE) >= SURVIVAL).map(|draw| draw.fresh().seats)
    }

    /// The chance that one draw seats more liars than its council bears.
    pub fn risk(self) -> f64 {
        let council = self.fresh();
        self.excess(self.liars().min(self.members), council.seats, council.liars)
    }
}

/// Says why a new world should not have these settings, if it should not.
///
/// A world may grow at any time, so they must do for the largest. There, with every liar silent and
/// a hundredth of the members down, all but one council in a million must still have a grown quorum.
pub fn check_council(settings: CouncilSettings) -> Result<(), String> {
    settings.check()?;
    if u64::from(settings.epoch_rounds) < WARM_UP_ROUNDS {
        return Err(format!("an epoch lasts at least the {WARM_UP_ROUNDS} rounds of a handover"));
    }
    let CouncilSettings { seats, liars_percent, .. } = settings;
    let rollbacks = settings.rollbacks_borne();
    let works = |&seats: &u16| {
        let settings = CouncilSettings { seats, ..settings };
        let draw = Draw { members: 1 << 20, evicted: 0, settings };
        let (council, silent) = (draw.fresh(), f64::from(liars_percent + 1) / 100.0);
        draw.shortfall(silent, council.seats, council.grown_quorum()) <= 1e-6
    };
    let advice = match (seats..=CouncilSettings::MAX_SEATS).find(works) {
        Some(enough) if enough == seats => return Ok(()),
        Some(enough) => format!("it takes {enough}"),
        None => "bear fewer liars or rollbacks".to_owned(),
    };
    Err(format!(
        "a council of {seats} would lose its quorum too easily, with {liars_percent}% of liars and \
         rollbacks = {rollbacks}; {advice}"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use murmuration_chain::params::{DRAW_RISK, SEEDS_TRIED};

    fn draw(members: usize, liars_percent: u8) -> Draw {
        Draw { members, evicted: 0, settings: CouncilSettings::bearing(liars_percent) }
    }

    /// The expected figures are from an independent sum in exact fractions.
    #[test]
    fn the_reference_council_outlives_a_continent() {
        let reference = draw(10_000, 10);
        let is_near = |found: f64, exact: f64| (found / exact - 1.0).abs() < 0.01;
        assert!(is_near(1.0 - reference.survival(0.35), 3.953e-08));
        assert!(is_near(reference.risk(), 7.295e-31));
    }

    #[test]
    fn two_losses_add_no_risk_and_the_second_stops_a_sample_one_time_in_fifty_at_most() {
        for members in [10, 100, 2048, 2049, 3152, 3200, 5000, 10_000] {
            let once = draw(members, 10).after_loss();
            assert!(once.risk().max(once.after_loss().risk()) <= DRAW_RISK / SEEDS_TRIED);
            assert!(once.survival(PLANNED_OUTAGE) >= 0.98, "{members} members");
        }
    }

    #[test]
    #[should_panic(expected = "may stop the world")]
    fn known_issue_a_second_loss_of_a_third_may_stop_a_large_world() {
        for members in [10_000, 100_000] {
            let survival = draw(members, 10).after_loss().survival(PLANNED_OUTAGE);
            assert!(survival >= SURVIVAL, "it may stop the world: {survival}");
        }
    }

    #[test]
    #[should_panic(expected = "848 chosen lines")]
    fn known_issue_a_flood_on_chosen_seats_stops_a_world_that_bears_a_larger_outage() {
        let council = draw(10_000, 10).fresh();
        let enough = council.seats - council.quorum() + 1;
        assert!(enough as f64 > PLANNED_OUTAGE * 10_000.0, "{enough} chosen lines stop the world");
    }

    #[test]
    fn where_everyone_sits_nothing_is_left_to_chance() {
        assert_eq!(draw(100, 10).outage_survived_percent(), 44);
        assert_eq!(draw(2, 10).outage_survived_percent(), 0);
        assert_eq!(draw(100, 10).after_loss().risk(), 0.0);
    }

    #[test]
    fn every_default_passes_the_check_and_a_council_that_liars_could_stop_does_not() {
        for liars_percent in 0..=25 {
            assert_eq!(check_council(CouncilSettings::bearing(liars_percent)), Ok(()));
        }
        let usual = CouncilSettings::default();
        assert!(check_council(CouncilSettings { seats: 64, ..usual }).is_err());
        assert!(check_council(CouncilSettings { epoch_rounds: 10, ..usual }).is_err());
        assert!(check_council(CouncilSettings { seats: 1, liars_percent: 0, ..usual }).is_err());
    }
}
