//! `murmuration world`.

use std::path::PathBuf;

use anyhow::ensure;
use clap::builder::BoolishValueParser;
use clap::value_parser;
use murmuration::{
    CouncilSettings, MIN_BYTES_PER_S, NamedContact, PeerId, World, WorldFile, WorldSettings,
};
use serde_json::json;

use super::{Output, amend, game, owner, shell_word};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the file that lets a peer into a new world, and the owner's key beside it
    New(New),
    /// Print or change the lasting contacts in a world's file
    Contacts(Contacts),
    /// Print a certificate for a player, to be saved as `certificate` in its data directory
    Certify(owner::Certify),
    /// Print the settings of a running peer's world
    Settings(super::Peer),
    /// Change a running world's settings, through any live peer
    Set(amend::Set),
    /// Ban a player and void its certificates, through any live peer; a new certificate lifts the ban
    #[command(visible_alias = "ban")]
    Revoke(owner::Revoke),
    /// Carry on without the members that a holding world has lost for good
    Recover(owner::Recover),
}

#[derive(clap::Args)]
pub struct New {
    /// Where to write it; nothing is ever overwritten
    #[arg(long, value_name = "FILE")]
    out: PathBuf,

    /// Let everyone who has the file vote, so that any one of them could run many voters and take the world
    /// over. Without this, give --certified or --voters
    #[arg(long, env = "MURMURATION_FRIENDS", value_parser = BoolishValueParser::new())]
    friends: bool,

    /// The game and the version of its rules, such as "skyreach 3"; a game with others does not start
    #[arg(long, value_name = "TEXT")]
    rules: Option<String>,

    /// The world's rules, from `murmuration game build`; every peer fetches and runs them
    #[arg(long, value_name = "FILE")]
    game: Option<PathBuf>,

    /// A peer that you run or trust and that keeps its address, as KEY@HOST:PORT; `world contacts`
    /// changes these later
    #[arg(long, value_name = "CONTACT", num_args = 1.., value_delimiter = ',')]
    lasting_contact: Vec<NamedContact>,

    #[command(flatten)]
    settings: Settings,
}

/// A new world's settings, as `world new` and `host` take them.
#[derive(clap::Args)]
pub struct Settings {
    /// The longest that a round lasts; a small world ends its rounds sooner by itself [default: 100]
    #[arg(long, value_name = "MS", value_parser = value_parser!(u32).range(5..=10_000))]
    round_ms: Option<u32>,

    /// The most that one peer may publish, with signatures and headers [default: 524288]
    #[arg(long, value_name = "BYTES", value_parser = value_parser!(u32).range(i64::from(MIN_BYTES_PER_S)..))]
    publisher_bytes_per_s: Option<u32>,

    /// The most that all peers together may publish, counted the same way [default: 1310720]
    #[arg(long, value_name = "BYTES", value_parser = value_parser!(u32).range(i64::from(MIN_BYTES_PER_S)..))]
    capacity_bytes_per_s: Option<u32>,

    /// Admit only players that the owner has certified, so that nobody can run many voters
    #[arg(long)]
    certified: bool,

    /// Let only these peers vote, so that no guest's vote is waited for; they alone then decide what
    /// each round holds. Each is a key from `murmuration id`, or with `host` the word host
    #[arg(long, value_name = "KEY", value_delimiter = ',')]
    voters: Vec<String>,

    /// Put joins and leaves in the stream, each at a position of its own
    #[arg(long)]
    presence: bool,

    #[command(flatten)]
    council: Council,
}

#[derive(clap::Args)]
pub struct Contacts {
    /// The world's file
    #[arg(long, value_name = "FILE", env = "MURMURATION_WORLD")]
    world: PathBuf,

    /// List these peers, as KEY@HOST:PORT; a key that is listed already gets the new address
    #[arg(long, value_name = "CONTACT", num_args = 1.., value_delimiter = ',')]
    add: Vec<NamedContact>,

    /// Take these keys off the list
    #[arg(long, value_name = "KEY", num_args = 1.., value_delimiter = ',')]
    remove: Vec<PeerId>,
}

impl Contacts {
    fn run(self, output: Output) -> anyhow::Result<()> {
        let mut list = WorldFile::load(&self.world)?.lasting_contacts;
        for key in &self.remove {
            ensure!(list.iter().any(|it| it.id() == *key), "{key} is not a lasting contact");
        }
        let mut advice = "";
        if !self.add.is_empty() || !self.remove.is_empty() {
            list.retain(|it| !self.remove.contains(&it.id()));
            for contact in self.add {
                list.retain(|it| it.id() != contact.id());
                list.push(contact);
            }
            WorldFile::edit_lasting_contacts(&self.world, |old| old.clone_from(&list))?;
            advice = " Give your players the new file.";
        }
        let lines = String::from_iter(list.iter().map(|contact| format!("{contact}\n")));
        let summary = match list.len() {
            0 => "The file lists no lasting contacts.".to_owned(),
            all => format!("A newcomer needs {} of these {all} to be running.", all / 2 + 1),
        };
        let value = json!({ "lasting_contacts": list });
        Ok(output.print(&value, format_args!("{lines}{summary}{advice}"))?)
    }
}

/// The council's settings, as `world new` and `plan` take them.
#[derive(clap::Args)]
#[command(next_help_heading = "Council (`murmuration plan` prints what each choice costs)")]
pub struct Council {
    /// The share of the members that may lie, from 0 to 25 [default: 10]
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u8).range(..=25))]
    liars_percent: Option<u8>,

    /// The most members that vote at once [default: 2048, or 1024 with no liars]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = value_parser!(u16).range(1..=CouncilSettings::MAX_SEATS.into()))]
    seats: Option<u16>,

    /// How many seats may come back from an outage with an old copy of their disks. By default a
    /// council of up to 9 waits for every seat once most have been rebooted, and a larger one for over two thirds
    #[arg(long, value_name = "N")]
    rollbacks: Option<u8>,

    /// How long a council sits, when there are more members than seats [default: 640]
    #[arg(long, value_name = "ROUNDS")]
    epoch_rounds: Option<u32>,
}

impl Council {
    fn chosen(&self) -> WorldSettings {
        let &Self { liars_percent, seats, rollbacks, epoch_rounds } = self;
        WorldSettings { liars_percent, seats, rollbacks, epoch_rounds, ..WorldSettings::default() }
    }

    pub fn settings(&self) -> CouncilSettings {
        let mut world = World::new(PeerId([0; 32]));
        self.chosen().apply(&mut world);
        world.council
    }
}

impl Command {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::New(new) => new.run(output),
            Self::Contacts(contacts) => contacts.run(output),
            Self::Certify(certify) => certify.run(output),
            Self::Settings(peer) => amend::print(&peer.client()?.settings().await?, output),
            Self::Set(set) => set.run(output).await,
            Self::Revoke(revoke) => revoke.run(output).await,
            Self::Recover(recover) => recover.run(output).await,
        }
    }
}

impl New {
    fn run(self, output: Output) -> anyhow::Result<()> {
        ensure!(
            self.friends || self.settings.certified || !self.settings.voters.is_empty(),
            "say how this world keeps a stranger from running many voters and outvoting everyone. Add one of:\n  \
             --friends     all who get the world's file are trusted, and vote\n  \
             --certified   only players whom the owner has certified get in\n  \
             --voters KEY  only these peers vote, and anyone who has the file plays"
        );
        let settings = self.settings.chosen(self.rules, None)?;
        let adjust = |world: &mut World| settings.apply(world);
        let file = match self.game.map(|it| game::read(&it, |_| false)).transpose()? {
            Some(module) => WorldFile::create_for_game(&self.out, &module, adjust)?,
            None => WorldFile::create(&self.out, adjust)?,
        };
        WorldFile::edit_lasting_contacts(&self.out, |it| it.clone_from(&self.lasting_contact))?;
        let hosts = match self.lasting_contact.len() {
            0 => "",
            _ => {
                "\nStart each other lasting contact with --join and the first peer's contact, and \
                  with\n--trust and the checkpoint that `murmuration status --checkpoint` prints there."
            }
        };
        let owner_key = WorldFile::owner_key_path(&self.out);
        let (out, key) = (shell_word(&self.out), shell_word(&owner_key));
        let certify = if self.settings.certified {
            format!(
                "Certify each peer, the first included, with:\n  \
                 key=$(murmuration id --data DIR)\n  \
                 murmuration world certify --world {out} --player $key > DIR/certificate\n"
            )
        } else {
            String::new()
        };
        let module = file.world.module().map_or(String::new(), |_| {
            let copy = shell_word(&self.out.with_added_extension("wasm"));
            format!(
                "Wrote {copy}, the rules. Only the first peer needs that beside the world's file.\n"
            )
        });
        output.print(
            &json!({ "id": hex::encode(file.world.id()), "world": self.out.to_string_lossy(), "owner_key": owner_key.to_string_lossy() }),
            format_args!(
                "Wrote {out}. Whoever holds it can join, so give it to your players alone. Copy it once the first peer has started.\n\
                 Wrote {key}, the owner's key. No peer needs it: move it offline.\n{module}\n\
                 {certify}Start the first peer with:\n  murmuration run --world {out} --data DIR --found{hosts}"
            ),
        )?;
        Ok(())
    }
}

impl Settings {
    /// Checks them, and reads the voters.
    pub fn chosen(
        &self,
        rules: Option<String>,
        host: Option<PeerId>,
    ) -> anyhow::Result<WorldSettings> {
        if let (Some(publisher), Some(capacity)) =
            (self.publisher_bytes_per_s, self.capacity_bytes_per_s)
        {
            ensure!(
                publisher <= capacity,
                "one publisher cannot have more than the world's capacity"
            );
        }
        let voters = murmuration::parse_voters(self.voters.iter().map(String::as_str), host)?;
        Ok(WorldSettings {
            rules,
            round_ms: self.round_ms,
            publisher_bytes_per_s: self.publisher_bytes_per_s,
            capacity_bytes_per_s: self.capacity_bytes_per_s,
            certified: self.certified.then_some(true),
            presence: self.presence.then_some(true),
            voters: Some(voters).filter(|it| !it.is_empty()),
            ..self.council.chosen()
        })
    }
}
