//! `murmuration demo`: Skyreach on a swarm of real processes, with a page to watch and break it.
//!
//! Each peer is this program again, as a [`player`]. It has no fault hooks: the demo kills and
//! pauses it with signals, and cuts it off in a [`proxy`].

mod player;
mod proxy;
mod referee;
mod swarm;
mod web;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

pub use player::{PlayerArgs, play};
use swarm::{NAMES, Swarm};
use web::Shared;

/// Building it takes npm and a second Rust target, so the program does not contain it.
const PACKAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../bindings/browser/dist");

/// The flags of `murmuration demo`.
#[derive(clap::Args)]
pub struct DemoArgs {
    /// How many peers to start with
    #[arg(long, default_value_t = 7)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=NAMES.len() as i64))]
    peers: u8,
    /// Moves that each peer's bot makes in a second
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u32).range(1..=1000))]
    moves_per_s: u32,
    /// The page's port on this machine [default: any free one]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
    /// The built browser package, for the page where you bid [default: bindings/browser/dist in the source]
    #[arg(long, value_name = "DIR", default_value = PACKAGE, hide_default_value = true)]
    browser_package: PathBuf,
}

/// Runs the demo until a signal ends it, and leaves no process or file behind.
pub async fn run(args: DemoArgs) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hang_up = signal(SignalKind::hangup())?;
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, args.port));
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot use {address}; try another --port"))?;
    let folder = tempfile::Builder::new().prefix("murmuration-demo-").tempdir()?;
    let (swarm, mut reports) = Swarm::new(folder.path().to_owned(), args.moves_per_s)?;
    let swarm = Shared(Arc::new(Mutex::new(swarm)));

    let listening = async {
        while let Some(heard) = reports.recv().await {
            swarm.lock().hear(heard);
        }
    };
    let outcome = tokio::select! {
        outcome = show(&swarm, args, listener) => outcome,
        () = listening => Ok(()),
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        _ = hang_up.recv() => Ok(()),
    };

    let processes = swarm.lock().kill_all();
    for mut process in processes {
        process.wait().await?;
    }
    folder.close()?;
    outcome?;
    let referee = &swarm.lock().referee;
    eprintln!(
        "\nStopped. {} world hashes compared, {} differed.",
        referee.compared, referee.differed
    );
    ensure!(referee.differed == 0, "the world split; please report this");
    Ok(())
}

async fn show(swarm: &Shared, args: DemoArgs, listener: TcpListener) -> Result<()> {
    let DemoArgs { peers, browser_package, .. } = args;
    eprintln!("Starting {peers} peers, each a process of its own...");
    for _ in 0..peers {
        swarm.lock().add()?;
    }
    while !swarm.lock().all_sit()? {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    swarm.lock().start_playing();
    let secret = format!("{:016x}", getrandom::u64()?);
    eprintln!("Skyreach is running. Open this address to watch it, and to try to break it:\n");
    println!("    http://{}/{secret}/", listener.local_addr()?);
    let data = swarm.lock().peers[0].data.clone();
    eprintln!(
        "\nTo follow its events: murmuration tail --data {}",
        crate::commands::shell_word(data.as_ref())
    );
    eprintln!("Ctrl-C stops every peer and deletes its files.");
    Ok(axum::serve(listener, web::router(swarm.clone(), &secret, browser_package)).await?)
}
