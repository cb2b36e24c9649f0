//! The `murmuration` program.

mod commands;
mod config_file;
#[cfg(unix)]
mod demo;
mod huge_pages;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use murmuration::Node;
use murmuration_cli::{Daemon, RunArgs};
use murmuration_game::Line;

use crate::commands::{
    Output, doctor, friends, game, id, log, lookup, migrate, plan, publish, repair, roots, status,
    tail, world,
};

/// Delivers every event to every peer in one identical order, with no leader
#[derive(Parser)]
#[command(name = "murmuration", version = murmuration::version(), max_term_width = 100)]
struct Program {
    #[command(subcommand)]
    command: Command,

    /// Print JSON, for programs
    #[arg(long, global = true, help_heading = "Everywhere")]
    json: bool,

    /// A TOML file of `run`'s settings, named like its flags; flags and variables override it
    #[arg(long, global = true, value_name = "FILE", env = config_file::VARIABLE)]
    #[arg(help_heading = "Everywhere")]
    config: Option<PathBuf>,
}

#[derive(Subcommand)]
enum Command {
    /// Run a small world on this machine, with a page to watch it and break it
    #[cfg(unix)]
    Demo(demo::DemoArgs),
    #[cfg(unix)]
    #[command(hide = true)]
    DemoPlayer(Box<demo::PlayerArgs>),
    /// Start a world for friends, or start it again, and print the ticket that lets them in
    Host(Box<friends::Host>),
    /// Join a world with a ticket
    Join(Box<friends::Join>),
    /// Create a world, or act as its owner
    #[command(subcommand)]
    World(world::Command),
    /// Build a game's rules, or patch a world with them
    #[command(subcommand)]
    Game(game::Command),
    /// Run a peer, with an HTTP API for the game on this machine
    Run(Box<RunArgs>),
    /// Print a peer's public key, which a world's owner needs to certify it
    Id(id::Args),
    /// Give a running peer a fresh ticket, other contacts, or a checkpoint to trust
    Roots(Box<roots::Args>),
    /// Publish events through a running peer
    Publish(publish::Args),
    /// Say what became of an idempotency key, without publishing
    Lookup(lookup::Args),
    /// Print a running peer's events as they are delivered
    Tail(tail::Args),
    /// Say what a running peer is doing
    Status(status::Args),
    /// List a running peer's world's members, with their roles, lag, lines and versions
    Members(commands::members::Args),
    /// Explain why a peer cannot start, join or keep up
    Doctor(doctor::Args),
    /// Work out a world's fanouts, latency, upload and chance of a miss
    Plan(plan::Args),
    /// Drop from a stopped peer what the owner's recovery gave up, so that it can join again
    Repair(repair::Args),
    /// Carry a data directory of log format 3, 5 or 6 into a world of today
    Migrate(migrate::Args),
    /// Check a stopped peer's log
    #[command(subcommand)]
    Log(log::Command),
    /// Print a script that completes this program's commands in a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    let program = match parse() {
        Ok(program) => program,
        Err(error) => return fail(&error, false),
    };
    let json = program.json;
    let is_peer = matches!(program.command, Command::Run(_) | Command::Host(_) | Command::Join(_));
    if is_peer {
        huge_pages::use_huge_pages_for_code();
    }
    // This thread is the peer's. The disk and the API have their own.
    let runtime = murmuration::runtime().expect("a process can always make its first runtime");
    let outcome = runtime.block_on(execute(program.command, Output { json }));
    // A read of standard input cannot be cancelled, so it is not waited for.
    runtime.shutdown_background();
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        // It has caught the signals that would end a wait for its terminal.
        Err(error) if is_peer => {
            murmuration::logging::later(move || _ = fail(&error, json));
            murmuration::logging::flush();
            ExitCode::FAILURE
        }
        Err(error) => fail(&error, json),
    }
}

fn parse() -> anyhow::Result<Program> {
    let matches = config_file::apply(Program::command())?.get_matches();
    Ok(Program::from_arg_matches(&matches)?)
}

async fn execute(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        #[cfg(unix)]
        Command::Demo(args) => demo::run(args).await,
        #[cfg(unix)]
        Command::DemoPlayer(args) => demo::play(*args).await,
        Command::World(command) => command.run(output).await,
        Command::Game(command) => command.run(output).await,
        Command::Id(args) => args.run(output),
        Command::Run(args) => run(*args, output).await,
        Command::Host(args) => args.run(output).await,
        Command::Join(args) => args.run(output).await,
        Command::Roots(args) => args.run(output).await,
        Command::Publish(args) => args.run(output).await,
        Command::Lookup(args) => args.run(output).await,
        Command::Tail(args) => args.run(output).await,
        Command::Status(args) => args.run(output).await,
        Command::Members(args) => args.run(output).await,
        Command::Doctor(args) => args.run(output).await,
        Command::Plan(args) => args.run(output),
        Command::Repair(args) => args.run(output),
        Command::Migrate(args) => args.run(output).await,
        Command::Log(command) => command.run(output),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Program::command(), "murmuration", &mut script);
            Ok(commands::write_out(&script).map(drop)?)
        }
    }
}

async fn run(mut args: RunArgs, output: Output) -> anyhow::Result<()> {
    output.init_logging(&mut args.peer)?;
    let options = args.options()?;
    let daemon = Daemon::bind(&args.peer).await?;
    daemon.serve(Node::spawn(options).await?, axum::Router::new()).await
}

/// An error may quote what a player or a peer has sent, which must not drive the terminal.
fn printable(text: &str) -> String {
    let shown = |it: char| match Line::forbids(it) && !matches!(it, '\n' | '\t') {
        true => it.escape_unicode().to_string(),
        false => it.into(),
    };
    text.chars().map(shown).collect()
}

fn fail(error: &anyhow::Error, json: bool) -> ExitCode {
    // `eprintln!` would panic if standard error cannot be written.
    let _ = match commands::problem(error) {
        problem if json => writeln!(io::stderr(), "{}", Line::of(&problem)),
        problem => writeln!(io::stderr(), "error: {}", printable(&problem.message)),
    };
    ExitCode::FAILURE
}
