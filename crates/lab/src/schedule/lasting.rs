//! Which peers the world's file lists as lasting contacts.
//!
//! An owner lists machines that can be dialled, keep their addresses and disks, and come back when they stop.
//! So they are chosen among the first peers to which the schedule does no worse. If all of those move, some
//! are listed by host name, which follows a move after a delay. Nothing is drawn and no fault is spared them,
//! so the rest of the schedule is the same with or without them.

use super::{Action, Disk, PeerIx, Reach, Schedule, Step};

/// The name of the group of lasting contacts.
const GROUP: &str = "lasting-contacts";

pub(super) fn choose(schedule: &mut Schedule) {
    let Schedule { scenario, peers, steps, initial, groups, .. } = schedule;
    let first = *initial as usize;
    let [mut runs, mut keeps_disk, mut stays] = [(); 3].map(|()| vec![true; first]);
    for step in steps {
        match step.action {
            Action::Stop { peer, .. } if peer < *initial => runs[peer as usize] = false,
            Action::Start { peer, disk, new_address, .. } if peer < *initial => {
                runs[peer as usize] = true;
                keeps_disk[peer as usize] &= disk != Disk::Empty;
                stays[peer as usize] &= !new_address;
            }
            _ => {}
        }
    }
    let can_be_dialled = |it: usize| matches!(peers[it].reach, Reach::Open | Reach::Relay);
    let mut fit =
        Vec::from_iter((0..first).filter(|&it| runs[it] && keeps_disk[it] && can_be_dialled(it)));
    if fit.iter().any(|&it| stays[it] && !peers[it].cheater) {
        fit.retain(|&it| stays[it]);
    }
    let uplink = |it: usize| scenario.network.links[peers[it].link].up_mbit_s;
    fit.sort_by(|&a, &b| uplink(b).total_cmp(&uplink(a)));
    // The promises assume that fewer than half lie. As many lie as that allows.
    let (liars, honest): (Vec<_>, Vec<_>) = fit.into_iter().partition(|&it| peers[it].cheater);
    let count = scenario.lasting_contacts as usize;
    let lying = liars.len().min(count.saturating_sub(1) / 2).min(honest.len().saturating_sub(1));
    let chosen = liars[..lying].iter().chain(&honest).take(count);
    let mut chosen = Vec::from_iter(chosen.map(|&it| it as PeerIx));
    chosen.sort_unstable();
    groups.extend((!chosen.is_empty()).then(|| (GROUP.to_owned(), chosen)));
}

impl Schedule {
    /// The peers that the world's file lists as lasting contacts.
    pub fn lasting_contacts(&self) -> &[PeerIx] {
        self.groups.get(GROUP).map_or(&[], Vec::as_slice)
    }

    /// Whether a peer ever comes back at a new address.
    pub fn moves(&self, peer: PeerIx) -> bool {
        let is_move = |step: &Step| matches!(step.action, Action::Start { peer: it, new_address: true, .. } if it == peer);
        self.steps.iter().any(is_move)
    }
}
