//! Which account a key plays for. The stream has neither certificates nor bans, so sessions publish those as events.

use murmuration_chain::gate::Gate;
use murmuration_chain::types::{AccountProof, Certificate, PeerId, Revocation};

use crate::Outcome;
use crate::allowance::SIGNATURE_STEPS;
use crate::library::Halt;
use crate::record::Record;
use crate::replica::{Replica, Stage};

impl Record {
    /// Whether a certificate, with a proof of this name, may say what its key's account is. An undated proof could have
    /// come with any certificate, so it cannot change what an earlier one has said.
    pub fn admits(&self, certificate: &Certificate, named: Option<(&AccountProof, &str)>) -> bool {
        let player = certificate.player;
        let fits =
            |(proof, name): (&AccountProof, &str)| match (proof.issued(), self.standing(player)) {
                (Some(issued), _) => issued == certificate.validity.issued,
                (None, last) => {
                    last.is_none_or(|it| !it.is_ban && self.name(player).as_deref() == Some(name))
                }
            };
        self.is_news(player, certificate.into()) && named.is_none_or(fits)
    }
}

impl Replica {
    /// A player shows its certificate, and the account that it names.
    pub fn name(
        &mut self,
        stage: &mut Stage,
        player: PeerId,
        certificate: &Certificate,
        proof: Option<&AccountProof>,
    ) -> Result<Outcome, Halt> {
        self.charge(Some(player), 2 * SIGNATURE_STEPS);
        let name = proof.and_then(|it| it.account_of(stage.world, player));
        if name.is_some() != proof.is_some()
            || Gate::new(stage.world).check(player, certificate).is_err()
        {
            return Ok(Outcome::Illegal("the owner has not named that account".into()));
        }
        if !self.record.admits(certificate, proof.zip(name)) {
            return Ok(Outcome::Illegal("that certificate is out of date".into()));
        }
        self.record.put_standing(player, certificate.into());
        self.rename(stage, player, name).map(|()| Outcome::Taken)
    }

    /// A key joins before it can show its account. So the rules see the old account leave, and the new one join.
    pub fn rename(
        &mut self,
        stage: &mut Stage,
        player: PeerId,
        name: Option<&str>,
    ) -> Result<(), Halt> {
        let has_news = stage.world.presence && name != self.record.name(player).as_deref();
        if has_news {
            self.greet(stage, player, false, true)?;
        }
        self.record.put_name(player, name);
        if has_news {
            self.greet(stage, player, true, true)?;
        }
        Ok(())
    }

    /// Whether it would take a ban. From ABI 2 on that is any, since a key may show its old certificate only later,
    /// but none that is older than the last recovery, which may have given it up.
    pub fn needs(&self, ban: &Revocation) -> bool {
        let applies = match self.record.abi() {
            ..2 => self.record.name(ban.player).is_some(),
            _ => ban.issued >= self.head.history.unwrap_or_default().signed(),
        };
        applies && self.record.is_news(ban.player, ban.into())
    }

    /// The key loses its account when it next joins or publishes, so it leaves under the name that it joined with.
    pub fn ban(&mut self, stage: &Stage, sender: PeerId, ban: &Revocation) {
        if self.needs(ban) {
            self.charge(Some(sender), SIGNATURE_STEPS);
            if ban.is_authentic(&stage.world.id(), stage.world.owner) {
                self.record.put_standing(ban.player, ban.into());
            }
        }
    }
}
