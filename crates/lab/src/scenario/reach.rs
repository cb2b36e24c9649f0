//! The kinds of router that a scenario can name as groups.

/// Whether a peer can be dialled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// It can.
    Open,
    /// It can, and it carries packets for those that cannot.
    Relay,
    /// Its router shows everyone the same port.
    PortKeeping,
    /// Its router shows each far end another port.
    RandomPort,
}

impl Reach {
    /// Every kind.
    pub const ALL: [Self; 4] = [Self::Open, Self::Relay, Self::PortKeeping, Self::RandomPort];

    /// The name of the group of such peers.
    pub fn name(self) -> &'static str {
        ["open", "relays", "port-keeping", "random-port"][self as usize]
    }
}
