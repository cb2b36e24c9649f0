//! One peer's process, from the harness's side.

use std::fs::File;
use std::io;
use std::path::Path;
use std::process::{ExitStatus, Stdio};

use murmuration_core::Contact;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};
use tokio::sync::mpsc;

use super::peer::orders::{Order, Setup, line};

/// Where a peer listens, and how it gets into the world.
#[derive(Clone, Debug)]
pub struct Entry {
    /// Its own contact.
    pub contact: Contact,
    /// Whom it joins through.
    pub through: Vec<Contact>,
    /// Whether it founds the world.
    pub founds: bool,
    /// Whether it serves clients.
    pub is_gateway: bool,
}

/// What a peer runs.
pub enum Program<'a> {
    /// The `run` command of the program at this path.
    Shipped(&'a Path),
    /// The lab's own peer, which also takes orders.
    Lab(Setup),
}

/// A running peer. It dies when this is dropped, or with the harness.
pub struct Process {
    child: Child,
    /// Queued, since a paused peer reads nothing. The shipped program takes none.
    orders: Option<mpsc::UnboundedSender<String>>,
}

impl Process {
    /// Starts a peer, with its complaints appended to `log`.
    pub fn start(
        program: Program,
        world: &Path,
        data: &Path,
        log: &Path,
        entry: &Entry,
    ) -> io::Result<Self> {
        let (path, name, subcommand, input) = match program {
            Program::Shipped(path) => (path, "murmuration", "run", Stdio::null()),
            // This path stays good even if the lab is rebuilt during a run.
            Program::Lab(_) => {
                ("/proc/self/exe".as_ref(), "murmuration-lab", "peer", Stdio::piped())
            }
        };
        let mut command = Command::new(path);
        command.arg0(name).arg(subcommand);
        command.arg("--world").arg(world).arg("--data").arg(data).args(["--api", "127.0.0.1:0"]);
        command.arg("--listen").arg(entry.contact.addr.to_string());
        command.args(entry.founds.then_some("--found"));
        command.args(entry.is_gateway.then_some("--gateway"));
        for contact in &entry.through {
            command.arg("--join").arg(contact.to_string());
        }
        command.stdin(input).stdout(Stdio::null());
        command.stderr(File::options().create(true).append(true).open(log)?);
        #[expect(unsafe_code, reason = "only a process itself can ask to die with its parent")]
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe {
            command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?));
        }
        // In a group of its own, it does not take the terminal's Ctrl-C as a wish to leave.
        let mut child = command.process_group(0).kill_on_drop(true).spawn()?;
        let Program::Lab(setup) = program else { return Ok(Self { child, orders: None }) };

        let mut input = child.stdin.take().expect("the input is piped");
        let (orders, mut queued) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut next = Some(line(&setup));
            while let Some(order) = next
                && input.write_all(order.as_bytes()).await.is_ok()
            {
                next = queued.recv().await;
            }
        });
        Ok(Self { child, orders: Some(orders) })
    }

    /// Its process ID, until it has been seen to exit.
    pub fn id(&self) -> Option<u32> {
        self.child.id()
    }

    /// Sends an order. A peer that has just died misses it, and its death shows in `exited`.
    pub fn order(&self, order: &Order) {
        if let Some(orders) = &self.orders {
            let _ = orders.send(line(order));
        }
    }

    /// Sends a signal, with the same proviso.
    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.id().and_then(|id| Pid::from_raw(id as i32)) {
            let _ = kill_process(pid, signal);
        }
    }

    /// Waits until the process has exited, and its port and folder are free. It can be cancelled.
    pub async fn exited(&mut self) -> io::Result<ExitStatus> {
        self.child.wait().await
    }
}
