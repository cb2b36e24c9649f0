//! What a world's owner signs, and the driver's part in putting it into effect.

use std::time::{Duration, Instant};

use murmuration_core::{
    AccountProof, Barred, Certificate, Date, OwnerCommand, ParseError, Peer, PeerId, Recovery,
    Revocation, Roll, Roots, Time, Validity, World,
};

use crate::date::today;
use crate::net::shared::{SharedFounding, SharedGate};
use crate::order::{Done, Order, OwnerTask};
use crate::{CommandError, Naming, Node, Options, OwnerKey, Pending, Stopped, lock};

/// A command that has not taken effect in this time is answered as unknown.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
/// How many of the survivors that are ahead a summary names.
const NAMED_SURVIVORS: usize = 8;
/// A peer takes its contacts' word that it is barred once nobody else has spoken to it for this long.
const SHUNNED: Duration = Duration::from_secs(10);

/// Signing needs no peer and no network. It reads this machine's clock, which must be right: the
/// world takes its date from what the owner signs.
impl OwnerKey {
    /// Lets `player` into `world` from now on, for `life` or 400 days, whichever is less.
    pub fn certify(&self, world: &World, player: PeerId, life: Duration) -> Certificate {
        Certificate::sign(world, &self.identity(), player, today(), life)
    }

    /// The same, and names the player's `account` in 1 to 64 bytes. One account may have any number of keys.
    pub fn certify_account(
        &self,
        world: &World,
        player: PeerId,
        life: Duration,
        account: Option<&str>,
    ) -> Result<Certificate, ParseError> {
        let plain = self.certify(world, player, life);
        account.map_or(Ok(plain), |name| plain.with_account(world, &self.identity(), name))
    }

    /// Bans `player` and voids every certificate issued so far for it, once [`Node::enact`] is given this.
    pub fn revoke(&self, world: &World, player: PeerId) -> OwnerCommand {
        self.revoke_through(world, player, Date(0))
    }

    /// The same, and voids those that are dated up to `certified` too, as when they were signed on a clock that was
    /// ahead. Only a certificate that is dated later lifts the ban.
    pub fn revoke_through(&self, world: &World, player: PeerId, certified: Date) -> OwnerCommand {
        OwnerCommand::Revoke(Revocation::sign(
            world,
            &self.identity(),
            player,
            today().max(certified),
        ))
    }

    /// Recovers `world` at the peer that called the `roll`, once its [`Node::enact`] is given this.
    /// [`describe_recovery`] says what that does.
    pub fn recover(&self, world: &World, roll: &Roll) -> OwnerCommand {
        OwnerCommand::Recovery(Recovery::sign(world, &self.identity(), roll, today()))
    }
}

/// What a recovery from `roll` would do and what could be lost, in a few lines for the owner.
pub fn describe_recovery(roll: &Roll) -> String {
    let Roll { position, survivors, missing, shortfall, .. } = roll;
    let mut lines = vec![
        format!("{shortfall}.\n"),
        format!(
            "A recovery keeps every event up to position {position}. It goes on with this peer and \
             {} more that answered, and without {} that did not.\n",
            survivors.len(),
            missing.len()
        ),
        format!("What could be lost: any event after position {position}, even an accepted one."),
        if roll.is_member {
            "- If the missing crashed, that is what they delivered since this peer last heard them."
        } else {
            "- This peer is off the roster, so that is all that happened after its history ends."
        }
        .into(),
        "- If they are running behind a network cut, it is also all that they go on to deliver."
            .into(),
        "- Peers that joined after this history ends may not have been asked. If one runs, recover there."
            .into(),
        "- The same goes for bans and changes of the settings or the voters. Repeat any that this peer lacks."
            .into(),
    ];
    if roll.latest_history != roll.history {
        lines.push(
            "- The world was already recovered from another peer. All that it has done since is lost too."
                .into(),
        );
    }
    let ahead = survivors.iter().filter(|survivor| survivor.position > *position);
    lines.extend(ahead.take(NAMED_SURVIVORS).map(|it| {
        format!(
            "- {} claims position {}, but has not proved it. The recovery is refused unless you leave it out.",
            it.id, it.position
        )
    }));
    lines.push(
        "A peer that returns with a longer history stops as `diverged`, and needs a repair.\n\
         Any other joins again by itself."
            .into(),
    );
    lines.join("\n")
}

/// Whether a recovery after this roll call leaves out every one of the `named` voters.
#[doc(hidden)]
pub fn lacks_named_voters(roll: &Roll, named: &[PeerId]) -> bool {
    let mut present = roll.survivors.iter().map(|it| it.id).chain([roll.caller]);
    !named.is_empty() && !present.any(|it| named.contains(&it))
}

impl Node {
    /// Bans a key from the world, until the owner certifies it anew.
    pub fn ban(&self, owner: &OwnerKey, player: PeerId) -> Pending<Result<(), CommandError>> {
        let certified = lock(&self.state.peer).last_certified(player);
        self.enact(owner.revoke_through(self.world(), player, certified))
    }

    /// What shows other players' games this player's account, if its certificate names one.
    pub fn account_proof(&self) -> Option<AccountProof> {
        self.certificate()?.account
    }

    /// The certificate that this peer was started with.
    #[doc(hidden)]
    pub fn certificate(&self) -> Option<Certificate> {
        self.state.certificate
    }

    /// Asks every member how far its history goes and whether it can vote, and fetches the longest
    /// history. Asking takes 2 s, and 10 ms more for each member that does not answer.
    /// Fetching adds up to 45 s.
    pub fn call_roll(&self) -> Pending<Result<Roll, CommandError>> {
        self.call_roll_without(&[])
    }

    /// The same, with some peers treated as gone although they answer. Until the next roll call, a recovery may
    /// give up what only they have.
    pub fn call_roll_without(&self, ignored: &[PeerId]) -> Pending<Result<Roll, CommandError>> {
        let (reply, answer) = Pending::new(Err(self.unanswered()));
        let _ = self.orders.send(Order::OwnerTask(OwnerTask::CallRoll(ignored.to_vec(), reply)));
        answer
    }

    /// Goes on without the members that were missing from this peer's `roll`. The peer first calls the roll again, and
    /// refuses if the world has moved, one of the missing is back, or a peer that answers has a longer history.
    /// **It can lose accepted events**: first show [`describe_recovery`].
    ///
    /// Only named voters make a game's random numbers. If a world with a module is left with none, this peer is named.
    pub fn recover(&self, owner: &OwnerKey, roll: &Roll) -> Pending<Result<(), CommandError>> {
        let recovered = self.enact(owner.recover(self.world(), roll));
        if !self.state.module_signs.are_found() {
            return recovered;
        }
        let (reply, answer) = Pending::new(Err(self.unanswered()));
        let (node, owner, roll) = (self.clone(), owner.identity(), roll.clone());
        let outcome = async move {
            recovered.await?;
            if lacks_named_voters(&roll, &lock(&node.state.peer).voters().named) {
                let named = async {
                    node.live().await?;
                    let present = lock(&node.state.peer).voters();
                    let naming = Naming::sign(node.world(), &owner, &present, &[roll.caller]);
                    node.enact(OwnerCommand::Name(naming)).await
                };
                let named = tokio::time::timeout(COMMAND_TIMEOUT, named).await;
                if !matches!(named, Ok(Ok(()))) {
                    crate::logging::warn!(
                        "no named voter is left, so no draw happens until the owner names one"
                    );
                }
            }
            Ok(())
        };
        self.state.runtime.spawn(async move { drop(reply.send(outcome.await)) });
        answer
    }

    /// Puts an owner's command into effect, and answers once this peer's history holds it.
    pub fn enact(&self, command: OwnerCommand) -> Pending<Result<(), CommandError>> {
        let (reply, answer) = Pending::new(Err(self.unanswered()));
        let _ = self.orders.send(Order::OwnerTask(OwnerTask::Enact(Box::new(command), reply)));
        answer
    }

    /// What a command that is given now ends in, if the driver never answers it.
    pub(crate) fn unanswered(&self) -> CommandError {
        self.state.stopped().map_or(CommandError::Unknown, Into::into)
    }
}

/// The requests that are under way.
#[derive(Default)]
pub(crate) struct OwnerTasks {
    /// Those that wait for a roll call.
    calling: Vec<OwnerTask>,
    /// The commands that the core has taken, each with when it did.
    enacting: Vec<(Instant, Box<OwnerCommand>, Done)>,
}

impl OwnerTasks {
    pub fn begin(&mut self, peer: &mut Peer, now: Time, task: OwnerTask) {
        let calls_roll = match &task {
            OwnerTask::CallRoll(ignored, _) => peer.call_roll_without(now, ignored).map(|()| true),
            OwnerTask::Enact(command, _) => peer.prepare(now, command),
        };
        match (calls_roll, task) {
            (Err(rejected), OwnerTask::Enact(_, reply)) => drop(reply.send(Err(rejected.into()))),
            (Err(rejected), OwnerTask::CallRoll(_, reply)) => {
                drop(reply.send(Err(rejected.into())))
            }
            (Ok(false), OwnerTask::Enact(command, reply)) => self.enact(peer, now, command, reply),
            (Ok(_), task) => self.calling.push(task),
        }
    }

    fn enact(&mut self, peer: &mut Peer, now: Time, command: Box<OwnerCommand>, reply: Done) {
        match peer.enact(now, &command) {
            Ok(()) => self.enacting.push((Instant::now(), command, reply)),
            Err(rejected) => drop(reply.send(Err(rejected.into()))),
        }
    }

    /// Moves them along, and answers those that are done. The core may have outputs afterwards.
    pub fn review(&mut self, peer: &mut Peer, now: Time) {
        for task in std::mem::take(&mut self.calling) {
            match (task, peer.roll()) {
                (task, None) => self.calling.push(task),
                (OwnerTask::CallRoll(_, reply), Some(roll)) => drop(reply.send(Ok(roll.clone()))),
                (OwnerTask::Enact(command, reply), _) => self.enact(peer, now, command, reply),
            }
        }
        let is_over = |it: &OwnerCommand| peer.has_enacted(it) || peer.check_effect(it).is_err();
        for (_, command, reply) in self.enacting.extract_if(.., |(_, it, _)| is_over(it)) {
            let _ = reply.send(peer.check_effect(&command).map_err(Into::into));
        }
        self.enacting.retain(|(began, ..)| began.elapsed() < COMMAND_TIMEOUT);
    }
}

/// Whether the world still wants this peer.
pub(crate) struct Standing {
    gate: SharedGate,
    founding: SharedFounding,
    me: (PeerId, Option<Validity>),
    /// The keys whose word it takes on that, besides the lasting contacts': its player's contacts.
    believed: Vec<PeerId>,
    /// Whether the log has said that somebody turned it away.
    has_warned: bool,
    /// Whether anyone has done so since it last delivered a round. Mere words may come from peers that are barred too.
    is_turned_away: bool,
    /// Since when they have said that it is barred, with no other word from anyone.
    shunned_since: Option<Instant>,
    /// Set once its own history says so.
    pub barred: Option<Barred>,
    /// When it started, if its log barred it then.
    started_barred: Option<Instant>,
}

impl Standing {
    pub fn new(
        (gate, founding): (SharedGate, SharedFounding),
        (peer, me): (&Peer, PeerId),
        options: &Options,
    ) -> Self {
        let validity = options.certificate.map(|certificate| certificate.validity);
        let barred = peer.gate().standing(me, validity).err().filter(|_| !peer.is_needed());
        let mut standing = Self {
            gate,
            founding,
            me: (me, validity),
            believed: options.join.iter().map(|contact| contact.id()).collect(),
            has_warned: false,
            is_turned_away: false,
            shunned_since: None,
            barred,
            started_barred: barred.map(|_| Instant::now()),
        };
        standing.follow(peer);
        standing
    }

    /// Whether it is barred, and has no reason to wait. One that starts so first listens for a while, unless it is
    /// turned away: a recovery may have given its ban up, or the world may lack its last rounds.
    pub fn must_leave(&self, peer: &Peer) -> bool {
        let listens =
            !self.has_warned && self.started_barred.is_some_and(|it| it.elapsed() < SHUNNED);
        self.barred.is_some() && !listens && peer.given_up().is_none()
    }

    /// Whether it is barred, and the world has gone on without it: members close no link to a seat that they need.
    pub fn is_shut_out(&self) -> bool {
        self.barred.is_some() && self.is_turned_away
    }

    /// Passes the core's gate and founding on to the transport.
    pub fn follow(&mut self, peer: &Peer) {
        if let Some(founding) = peer.founding() {
            self.founding.get_or_init(|| founding);
        }
        let (gate, before) = (peer.gate(), self.barred);
        // Of voters that expire together, the roster keeps the last.
        let is_final = |why: &Barred| *why == Barred::Revoked || peer.is_dismissed();
        self.barred = before.or(gate.standing(self.me.0, self.me.1).err().filter(is_final));
        *lock(&self.gate) = gate;
    }

    pub fn spoken_to(&mut self) {
        self.shunned_since = None;
    }

    pub fn delivered(&mut self) {
        self.is_turned_away = false;
    }

    /// Another peer closed a link because of this one's certificate. It may be lying.
    pub fn turned_away(&mut self, by: PeerId, why: Barred, roots: &Roots) -> Result<(), Stopped> {
        self.is_turned_away = true;
        if !std::mem::replace(&mut self.has_warned, true) {
            crate::logging::warn!(%by, "turned away, by a peer that may be lying: {why}");
        }
        if !self.believed.contains(&by) && roots.lasting_contacts.iter().all(|it| it.id != by) {
            return Ok(());
        }
        let since = self.shunned_since.get_or_insert_with(Instant::now);
        if since.elapsed() < SHUNNED { Ok(()) } else { Err(Stopped::Barred(why)) }
    }
}
