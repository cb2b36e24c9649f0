//! Which machine of a swarm runs each peer.

use anyhow::ensure;

use crate::history::Runner;
use crate::schedule::Schedule;

impl Runner {
    /// Each peer's machine. Peers are dealt out in turn: to all the machines, or to those of their
    /// own region if the machines have regions.
    pub fn placement(&self, schedule: &Schedule) -> anyhow::Result<Vec<u32>> {
        if self.regions.is_empty() {
            return Ok((0..self.machines).cycle().take(schedule.peers.len()).collect());
        }
        let mut turns = Vec::new();
        for (index, region) in schedule.scenario.network.regions.iter().enumerate() {
            ensure!(self.regions.contains(&index), "no host is in the region {}", region.name);
            let there = move |machine: &u32| self.regions[*machine as usize] == index;
            turns.push((0..self.machines).filter(there).cycle());
        }
        Ok(schedule.peers.iter().filter_map(|peer| turns[peer.region].next()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn peers_go_to_the_machines_of_their_own_region_in_turn() {
        let schedule = Schedule::new(&Scenario { peers: 100, ..Scenario::default() });
        let runner = Runner { machines: 6, regions: vec![2, 0, 1, 2, 3, 4], ..Runner::default() };
        let placement = runner.placement(&schedule).unwrap();
        for (peer, &machine) in schedule.peers.iter().zip(&placement) {
            assert_eq!(runner.regions[machine as usize], peer.region);
        }
        let on = |machine| placement[..100].iter().filter(|&&other| other == machine).count();
        assert_eq!([on(0), on(3)], [18, 17]);
        let lacking = Runner { machines: 2, regions: vec![0, 1], ..Runner::default() };
        assert!(lacking.placement(&schedule).is_err());
    }
}
