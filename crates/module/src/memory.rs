//! A module's memory, as the host sees it.

/// The export `memory`. The host checks every range before it asks.
pub trait Memory {
    /// Its length in bytes.
    fn size(&self) -> usize;
    /// Copies bytes out.
    fn read(&self, at: usize, into: &mut [u8]);
    /// Copies bytes in.
    fn write(&mut self, at: usize, bytes: &[u8]);
}

impl Memory for &mut [u8] {
    fn size(&self) -> usize {
        self.len()
    }

    fn read(&self, at: usize, into: &mut [u8]) {
        into.copy_from_slice(&self[at..][..into.len()]);
    }

    fn write(&mut self, at: usize, bytes: &[u8]) {
        self[at..][..bytes.len()].copy_from_slice(bytes);
    }
}
