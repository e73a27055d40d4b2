//! Compiles a plain loop once more for each wider set of instructions. All forms give the same bits.

/// Runs `work`, which must be marked `#[inline(always)]`, in the best form that this processor has.
#[inline(always)]
pub fn wide<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
        fn with_avx2<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        #[target_feature(enable = "avx2,bmi1,bmi2,popcnt,avx512bw,avx512vl,avx512vpopcntdq")]
        fn with_avx512<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        static HAS: std::sync::LazyLock<(bool, bool)> = std::sync::LazyLock::new(|| {
            let avx2 = is_x86_feature_detected!("avx2")
                && is_x86_feature_detected!("bmi1")
                && is_x86_feature_detected!("bmi2")
                && is_x86_feature_detected!("popcnt");
            let avx512 = is_x86_feature_detected!("avx512bw")
                && is_x86_feature_detected!("avx512vl")
                && is_x86_feature_detected!("avx512vpopcntdq");
            (avx2, avx512)
        });
        match *HAS {
            // SAFETY: the features are present.
            (true, true) => return unsafe { with_avx512(work) },
            // SAFETY: as above.
            (true, false) => return unsafe { with_avx2(work) },
            _ => {}
        }
    }
    work()
}
