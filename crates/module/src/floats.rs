//! The processor's floating-point mode.
//!
//! WebAssembly's arithmetic is exact only in the default mode. Audio and physics libraries set another, so does loading
//! a library that was linked with `-ffast-math`, and a new thread inherits it.

/// Does `work` with rounding to nearest, subnormal numbers and no traps, and then restores this thread's own mode.
///
/// Threads that `work` starts have the default mode too.
pub fn with_default_floats<T>(work: impl FnOnce() -> T) -> T {
    struct Restore(mode::Mode);

    impl Drop for Restore {
        fn drop(&mut self) {
            mode::set(self.0);
        }
    }

    /// The compiler would move arithmetic past a change of mode, but not out of a call.
    #[inline(never)]
    fn apart<T>(work: impl FnOnce() -> T) -> T {
        std::hint::black_box(std::hint::black_box(work)())
    }

    let _own = Restore(mode::get());
    mode::set(mode::DEFAULT);
    apart(work)
}

#[cfg(all(any(target_arch = "x86_64", target_arch = "x86"), target_feature = "sse"))]
#[expect(unsafe_code, reason = "these instructions touch only MXCSR and the local that they name")]
mod mode {
    use std::arch::asm;

    pub type Mode = u32;
    pub const DEFAULT: Mode = 0x1f80;

    pub fn get() -> Mode {
        let mut mode = 0;
        unsafe { asm!("stmxcsr [{}]", in(reg) &raw mut mode, options(nostack)) };
        mode
    }

    pub fn set(mode: Mode) {
        unsafe { asm!("ldmxcsr [{}]", in(reg) &raw const mode, options(nostack)) };
    }
}

#[cfg(target_arch = "aarch64")]
#[expect(unsafe_code, reason = "these instructions touch only FPCR and the local that they name")]
mod mode {
    use std::arch::asm;

    pub type Mode = u64;
    pub const DEFAULT: Mode = 0;

    pub fn get() -> Mode {
        let mode;
        unsafe { asm!("mrs {}, fpcr", out(reg) mode, options(nostack)) };
        mode
    }

    pub fn set(mode: Mode) {
        // Writing the register empties the pipeline.
        if mode != get() {
            unsafe { asm!("msr fpcr, {}", in(reg) mode, options(nostack)) };
        }
    }
}

/// WebAssembly has only one mode, and members run on no other processor.
#[cfg(not(any(
    all(any(target_arch = "x86_64", target_arch = "x86"), target_feature = "sse"),
    target_arch = "aarch64"
)))]
mod mode {
    pub type Mode = u8;
    pub const DEFAULT: Mode = 0;

    pub fn get() -> Mode {
        DEFAULT
    }

    pub fn set(_: Mode) {}
}
