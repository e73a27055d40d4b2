//! Asking the processor to load memory ahead of its use.

/// Starts loading the cache line at `address`, which need not be valid.
///
/// It asks for the first-level cache. Zen 5 ignores most hints for the second: see `journal/keyword-sweep-costs.md`.
#[inline(always)]
pub fn prefetch<T>(address: *const T) {
    // SAFETY: a prefetch never faults and changes no memory; SSE is part of every x86-64 processor.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    // SAFETY: a prefetch never faults and changes no memory.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    let _ = address;
}

/// Starts loading lines that lie far apart.
///
/// A prefetch holds up the instructions behind it while the processor looks its page up. So the addresses are worked out
/// first, and the prefetches go in bursts, in which those look-ups overlap. In small pages that is twice as quick.
#[inline(always)]
pub fn prefetch_all<T>(mut addresses: impl Iterator<Item = *const T>) {
    const BURST: usize = 128;
    let mut burst = [std::ptr::null(); BURST];
    loop {
        let count = burst.iter_mut().zip(&mut addresses).map(|(own, address)| *own = address).count();
        burst[..count].iter().for_each(|&address| prefetch(address));
        if count < BURST {
            return;
        }
    }
}
