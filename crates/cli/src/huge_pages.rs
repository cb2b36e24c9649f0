//! Keeping a program's code in huge pages.
//!
//! A peer wakes some 200 times a second with cold caches, and then waits for the page tables as well as for its
//! code. This saved it about 4% of its processor time on one machine, and nothing on another (journal 5500).

/// Asks Linux to keep this program's code and constants in huge pages, which all its processes then share. `build.rs`
/// aligns them for that. The first process may have to copy them, so this is left to a thread.
pub(crate) fn use_huge_pages_for_code() {
    #[cfg(target_os = "linux")]
    drop(std::thread::Builder::new().spawn(|| {
        /// Linux has had this since 6.1. Not every C library names it.
        const MADV_COLLAPSE: libc::c_int = 25;
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
        for pages in read_only_parts(&maps, use_huge_pages_for_code as *const () as usize) {
            // The first is for pages that have yet to be read. A system that refuses either is only slower.
            for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
                #[expect(unsafe_code, reason = "there is no safe way to advise on memory")]
                // SAFETY: neither piece of advice changes what any address holds.
                unsafe {
                    libc::madvise(pages.start as *mut libc::c_void, pages.len(), advice)
                };
            }
        }
    }));
}

/// The mappings that cannot be written, of the file that has an `address`.
#[cfg(target_os = "linux")]
fn read_only_parts(maps: &str, address: usize) -> Vec<std::ops::Range<usize>> {
    let mappings = Vec::from_iter(maps.lines().filter_map(|line| {
        let [range, access, _, device, inode] = *Vec::from_iter(line.split(' ')).first_chunk()?;
        let (start, end) = range.split_once('-')?;
        let number = |hex| usize::from_str_radix(hex, 16).ok();
        access.starts_with("r-").then_some((number(start)?..number(end)?, (device, inode)))
    }));
    let own = mappings.iter().find(|it| it.0.contains(&address)).map(|it| it.1);
    mappings.into_iter().filter(|it| Some(it.1) == own).map(|it| it.0).collect()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_the_programs_own_code_and_constants_are_advised() {
        let maps = "1000-2000 r--p 00000000 fe:00 7   /opt/a game/murmuration\n\
                    3000-5000 r-xp 00001000 fe:00 7   /opt/a game/murmuration\n\
                    6000-7000 rw-p 00003000 fe:00 7   /opt/a game/murmuration\n\
                    8000-9000 r-xp 00000000 fe:00 8   /lib/libc.so.6\n\
                    a000-b000 r-xp 00000000 00:00 0   [vdso]\n";
        assert_eq!(read_only_parts(maps, 0x4000), [0x1000..0x2000, 0x3000..0x5000]);
        assert!(read_only_parts(maps, 0xc000).is_empty());
    }
}
