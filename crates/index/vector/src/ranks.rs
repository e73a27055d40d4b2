//! Picking about the best few of many numbers. A search does so several times, and an exact selection would take a tenth of its time.

/// About the number that has `rank` greater ones, going by a sample. It is negative infinity if there are too few.
pub fn near_rank<T>(all: &[T], rank: usize, number: impl Fn(&T) -> f32) -> f32 {
    /// The rank is then right within about a fifth.
    const SAMPLED_RANK: usize = 24;
    let step = (rank / SAMPLED_RANK).max(1);
    let Some(below) = all.len().div_ceil(step).checked_sub(rank / step + 1) else { return f32::NEG_INFINITY };
    let mut sample = Vec::from_iter(all.iter().step_by(step).map(number));
    *sample.select_nth_unstable_by(below, f32::total_cmp).1
}

/// Appends those that pass a test. It has no branch on the outcome, which the processor could not foresee.
#[inline(always)]
pub(crate) fn extend_passing<T: Copy>(kept: &mut Vec<T>, all: impl ExactSizeIterator<Item = (T, bool)>) {
    let (mut count, most) = (0, all.len());
    kept.reserve(most);
    let room = kept.spare_capacity_mut();
    for (own, passes) in all {
        room[count].write(own);
        count += usize::from(passes);
    }
    // SAFETY: the count passes a place only once that is written.
    unsafe { kept.set_len(kept.len() + count) }
}

/// As [`Vec::retain`], with no branch either.
#[inline(always)]
pub fn retain_passing<T: Copy>(all: &mut Vec<T>, test: impl Fn(&T) -> bool) {
    let mut count = 0;
    for place in 0..all.len() {
        let own = all[place];
        all[count] = own;
        count += usize::from(test(&own));
    }
    all.truncate(count);
}

#[test]
fn a_sample_gives_about_the_rank_asked_for() {
    let all = Vec::from_iter((0..10_007).map(|place| (place * 6_151 % 10_007) as f32));
    for rank in [0, 5, 47, 500, 9000] {
        let greater = 10_006 - near_rank(&all, rank, |&own| own) as usize;
        assert!(greater.abs_diff(rank) <= rank / 3, "{greater} for {rank}");
    }
    assert_eq!(near_rank(&all, 20_000, |&own| own), f32::NEG_INFINITY);
    assert_eq!(near_rank(&all[..0], 0, |&own| own), f32::NEG_INFINITY);
}
