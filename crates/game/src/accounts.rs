//! Which account a key plays for. The stream has neither certificates nor bans, so sessions publish those as events.

use murmuration_chain::gate::Gate;
use murmuration_chain::types::{AccountProof, Certificate, PeerId, Revocation};

use crate::host::Host;
use crate::record::Standing;
use crate::replica::Replica;
use crate::{GameError, Outcome};

impl Replica {
    /// A player shows its account. A proof alone has no date, so it counts only until there is one.
    pub fn name(
        &mut self,
        host: &mut dyn Host,
        player: PeerId,
        certificate: Option<&Certificate>,
        proof: Option<&AccountProof>,
    ) -> Result<Outcome, GameError> {
        let name = proof.and_then(|it| it.account_of(&self.world, player));
        let is_forged = |it| Gate::new(&self.world).check(player, it).is_err();
        if name.is_some() != proof.is_some() || certificate.is_some_and(is_forged) {
            return Ok(Outcome::Illegal("the owner has not named that account".into()));
        }
        let standing = certificate.map(Standing::from);
        if self.record.standings.get(&player).is_some_and(|&last| standing <= Some(last)) {
            return Ok(Outcome::Illegal("that certificate is out of date".into()));
        }
        self.record.standings.extend(standing.map(|it| (player, it)));
        self.rename(host, player, name).map(|()| Outcome::Taken)
    }

    /// A key joins before it can show its account. So the rules see the old account leave, and the new one join.
    pub fn rename(
        &mut self,
        host: &mut dyn Host,
        player: PeerId,
        name: Option<&str>,
    ) -> Result<(), GameError> {
        let account = name.map_or_else(|| player.to_string(), Into::into);
        let has_news = self.world.presence && account != self.record.account(player);
        if has_news {
            self.greet(host, player, false)?;
        }
        match name {
            Some(_) => self.record.accounts.insert(player, account),
            None => self.record.accounts.remove(&player),
        };
        if has_news { self.greet(host, player, true) } else { Ok(()) }
    }

    /// The key loses its account when it next joins or publishes, so it leaves under the name that it joined with.
    pub fn ban(&mut self, ban: &Revocation) {
        if self.record.needs(ban) && ban.is_authentic(&self.world.id(), self.world.owner) {
            self.record.standings.insert(ban.player, ban.into());
        }
    }
}
