//! What a cheater says about itself.

use murmuration_core::Round;
use murmuration_core::wire::Heartbeat;

use super::Cheater;
use crate::scenario::Cheat;

/// How far it lets itself fall behind a listener.
const MOST_LAG_ROUNDS: u64 = 4;
/// 100 Mbit/s, as a heartbeat writes it.
pub const AMPLE_UPLINK: u8 = 189;

impl Cheater {
    /// Its listener's own last heartbeat was `theirs`.
    pub(super) fn lie_in_heartbeat(
        &mut self,
        heartbeat: &mut Heartbeat,
        theirs: Option<Heartbeat>,
    ) {
        // To be trusted with relaying, it claims to have room for all.
        if self.does(Cheat::RelayNothing) || self.does(Cheat::WithholdBodies) {
            (heartbeat.uplink, heartbeat.flags.full) = (AMPLE_UPLINK, false);
            heartbeat.flags.announcing = true;
        }
        heartbeat.flags.flooded |= self.does(Cheat::Accuse);
        if self.does(Cheat::LieClock) {
            // For a while the gang is three seconds ahead, and then as far behind as it can be.
            let ahead = (heartbeat.head.0 / 64).is_multiple_of(2);
            heartbeat.clock = if ahead { heartbeat.clock.saturating_add(30 * 256) } else { 0 };
            // Its timer runs at twice the pace, and its echoes make the listener's line look full.
            heartbeat.sent = heartbeat.sent.wrapping_mul(2);
            heartbeat.flags.timer_corrected = false;
            heartbeat.echo = heartbeat.echo.map(|echo| echo.wrapping_sub(self.rng.u16(..2000)));
            self.count(Cheat::LieClock);
        }
        if self.does(Cheat::UnderstateHead) {
            heartbeat.head = Round(0);
            self.count(Cheat::UnderstateHead);
        }
        // It owns up to being behind, or it would never be told enough to go on cheating.
        let is_behind = theirs.is_some_and(|theirs| theirs.head > heartbeat.head + MOST_LAG_ROUNDS);
        if self.does(Cheat::FalseHistory) && !is_behind && (heartbeat.head.0 / 32).is_multiple_of(2)
        {
            // It claims a history that is longer than the listener's, or another.
            heartbeat.history = heartbeat.history + 0xbad0;
            heartbeat.head = heartbeat.head + if heartbeat.head.0 % 32 < 16 { 0 } else { 1000 };
            self.count(Cheat::FalseHistory);
        }
    }
}
