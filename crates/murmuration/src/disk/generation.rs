//! The hypervisor's count of the times that this machine was restored from a snapshot of its memory.
//!
//! Linux shows it through the VMClock device, whose layout is in the kernel's `uapi/linux/vmclock-abi.h`.

use std::fs::File;
use std::path::Path;

pub(crate) const VM_CLOCK: &str = "/dev/vmclock0";

const MAGIC: &[u8] = b"VCLK";
/// Where the flags are, and the count that one of them announces. Both are little-endian.
const FLAGS_AT: usize = 24;
const COUNT_AT: usize = 104;
const HAS_COUNT: u64 = 1 << 8;

/// A device that has the count.
pub(crate) struct Generations(File);

impl Generations {
    /// There is none on a real machine, or if the hypervisor or the device's permissions withhold the count.
    pub fn open(device: &Path) -> Option<Self> {
        let it = Self(File::open(device).ok()?);
        it.current().map(|_| it)
    }

    pub fn current(&self) -> Option<u64> {
        let mut page = [0; COUNT_AT + 8];
        read_start(&self.0, &mut page)?;
        let number = |at: usize| page[at..].first_chunk().copied().map(u64::from_le_bytes);
        number(COUNT_AT).filter(|_| {
            page.starts_with(MAGIC) && number(FLAGS_AT).is_some_and(|it| it & HAS_COUNT != 0)
        })
    }
}

/// The device cannot seek.
#[cfg(unix)]
fn read_start(file: &File, page: &mut [u8]) -> Option<()> {
    std::os::unix::fs::FileExt::read_exact_at(file, page, 0).ok()
}

#[cfg(not(unix))]
fn read_start(_: &File, _: &mut [u8]) -> Option<()> {
    None
}
