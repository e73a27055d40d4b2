//! Which neighbouring segments to merge next.
//!
//! A run is merged once the result is some number of times its largest input. A high *growth* rewrites each row less
//! often, and a low one leaves fewer segments to search. So the growth follows the load: it is highest while nobody
//! searches, and falls towards 1 as searches outweigh writes. `journal/merging-by-demand.md` has the figures.

use std::ops::Range;

use crate::segment::Span;

#[derive(Clone, Copy, Debug)]
pub struct Weight {
    pub span: Span,
    /// What a merge would write.
    pub kept_bytes: u64,
    pub garbage_bytes: u64,
    /// A peer has yet to copy it, so rewriting it would free nothing.
    pub is_lent: bool,
    /// What searches have spent on one segment since this one began, as the bytes that merging does in that time.
    pub searched_bytes: u64,
}

/// What merging a run of segments would write, if it may be merged.
fn output_bytes(run: &[Weight], cap_bytes: u64) -> Option<u64> {
    let commits = run.last()?.span.last.0 - run[0].span.first.0;
    let bytes = run.iter().map(|weight| weight.kept_bytes).sum();
    let is_lent = run.iter().any(|weight| weight.is_lent);
    (bytes <= cap_bytes && commits <= Span::MAX_COMMITS && !is_lent).then_some(bytes)
}

/// The growth at which searching and merging together cost least, at the load since a run's second segment began.
fn best_growth(run: &[Weight], output_bytes: u64) -> f64 {
    // A small file among larger ones will never grow. It goes once it has cost searches more than it costs to merge.
    if run[1].searched_bytes >= 2 * output_bytes.max(1) {
        return 1.0;
    }
    let ratio = (output_bytes - run[0].kept_bytes + 1) as f64 / run[1].searched_bytes as f64;
    // Each level costs `ratio` in merging and (g - 1) / 2 in segments, and there are 1 / ln g levels. The least
    // sum is where g ln g - g + 1 = 2 * ratio. This is within 3% of that, up to a growth of 7.
    1.0 + 2.0 * ratio.sqrt() + 0.6 * ratio
}

/// The longest run for which `is_worthwhile(output, largest input, growth)` holds; of those, the smallest.
fn longest_run(
    weights: &[Weight],
    most_growth: u64,
    cap_bytes: u64,
    is_worthwhile: impl Fn(f64, f64, f64) -> bool,
) -> Option<Range<usize>> {
    let mut best: Option<(Range<usize>, u64)> = None;
    for start in 0..weights.len() {
        let mut largest = weights[start].kept_bytes;
        for end in start + 2..=weights.len() {
            let Some(bytes) = output_bytes(&weights[start..end], cap_bytes) else { break };
            largest = largest.max(weights[end - 1].kept_bytes);
            let is_better = |(run, least): &(Range<usize>, u64)| (end - start, *least) > (run.len(), bytes);
            let growth = best_growth(&weights[start..end], bytes).min(most_growth as f64);
            if is_worthwhile(bytes as f64, largest as f64, growth) && best.as_ref().is_none_or(is_better) {
                best = Some((start..end, bytes));
            }
        }
    }
    best.map(|(run, _)| run)
}

pub fn in_memory(weights: &[Weight], most_growth: u64, cap_bytes: u64) -> Option<Range<usize>> {
    longest_run(weights, most_growth, cap_bytes, |output, largest, growth| output >= growth * largest)
}

/// The files that are due to be merged for their sizes, into one of at most `cap_bytes`.
fn by_size(weights: &[Weight], most_growth: u64, cap_bytes: u64) -> Option<Range<usize>> {
    // A file that ends up near the cap is not merged again, so a third of the growth, from 1.5 to 3, will do for that step.
    let grows = |output: f64, largest: f64, growth: f64| {
        let is_last = output > cap_bytes as f64 / 2.0;
        output >= largest * if is_last { (growth / 3.0).clamp(1.5, 3.0).min(growth) } else { growth }
    };
    longest_run(weights, most_growth, cap_bytes, grows)
}

/// `cap_bytes` is the size that files should not grow past.
pub fn on_disk(
    weights: &[Weight],
    most_growth: u64,
    cap_bytes: u64,
    free_bytes: u64,
    max_garbage_percent: u64,
) -> Option<Range<usize>> {
    // Room is left for checkpoints and the other indexes; but little of it by a merge that frees space.
    let (limit, free_bytes) = (cap_bytes.min(free_bytes / 2), free_bytes / 8 * 7);
    let by_size = by_size(weights, most_growth, limit);
    let by_garbage =
        most_wasteful(weights, free_bytes, max_garbage_percent).map(|place| widen(weights, place, limit));
    // The cheaper goes first, so that small files don't pile up while garbage is collected, nor the reverse.
    let runs = by_size.into_iter().chain(by_garbage);
    runs.min_by_key(|run| output_bytes(&weights[run.clone()], u64::MAX))
}

/// How far merging is behind: 1 at the most that a store which keeps up should have waiting.
///
/// That is as many surplus files as `most_growth`, or half as much garbage again as the limit. A file is surplus if the
/// merges that are due would do away with it. For example, with a limit of 10%, garbage of 20% is a backlog of 2.
pub fn backlog(weights: &[Weight], most_growth: u64, cap_bytes: u64, max_garbage_percent: u64) -> f64 {
    let mut merged = weights.to_vec();
    while let Some(run) = by_size(&merged, most_growth, cap_bytes) {
        let kept_bytes = merged[run.clone()].iter().map(|weight| weight.kept_bytes).sum();
        merged.splice(run.clone(), [Weight { kept_bytes, ..merged[run.start] }]);
    }
    let surplus_files = (weights.len() - merged.len()) as f64;
    let sum = |part: fn(&Weight) -> u64| weights.iter().map(part).sum::<u64>() as f64;
    let garbage = sum(|weight| weight.garbage_bytes);
    let allowed = (sum(|weight| weight.kept_bytes) + garbage) * max_garbage_percent as f64 / 100.0;
    f64::max(surplus_files / most_growth as f64, 2.0 * (garbage - allowed) / allowed.max(1.0))
}

/// What may not wait while another index makes a large merge: small merges, and garbage that is far over the limit.
pub fn meanwhile(
    weights: &[Weight],
    most_growth: u64,
    small_bytes: u64,
    free_bytes: u64,
    max_garbage_percent: u64,
) -> Option<Range<usize>> {
    let grows = |output, largest, growth| output >= growth * largest;
    longest_run(weights, most_growth, small_bytes.min(free_bytes / 2), grows).or_else(|| {
        most_wasteful(weights, free_bytes / 2, max_garbage_percent * 4 / 3).map(|place| place..place + 1)
    })
}

/// If there is too much garbage, the segment that frees the most for each byte written.
fn most_wasteful(weights: &[Weight], free_bytes: u64, max_garbage_percent: u64) -> Option<usize> {
    wasteful(weights, free_bytes, max_garbage_percent)
        .max_by_key(|(_, weight)| weight.garbage_bytes * 1024 / (weight.kept_bytes + 1))
        .map(|(place, _)| place)
}

/// If there is too much garbage, the segments that have too much and can be rewritten, with their places.
pub fn wasteful(
    weights: &[Weight],
    free_bytes: u64,
    max_garbage_percent: u64,
) -> impl Iterator<Item = (usize, &Weight)> {
    let is_wasteful = move |kept: u64, garbage: u64| garbage * 100 > (kept + garbage) * max_garbage_percent;
    let sum = |part: fn(&Weight) -> u64| weights.iter().map(part).sum();
    let is_due = is_wasteful(sum(|weight| weight.kept_bytes), sum(|weight| weight.garbage_bytes));
    weights.iter().enumerate().filter(move |(_, weight)| {
        is_due
            && !weight.is_lent
            && weight.kept_bytes <= free_bytes
            && is_wasteful(weight.kept_bytes, weight.garbage_bytes)
    })
}

/// Takes in the neighbours that are no larger, so that shrinking files don't grow in number.
fn widen(weights: &[Weight], place: usize, cap_bytes: u64) -> Range<usize> {
    let limit = cap_bytes.min(2 * weights[place].kept_bytes);
    let fits = |run: Range<usize>| weights.get(run).is_some_and(|run| output_bytes(run, limit).is_some());
    let mut run = place..place + 1;
    while run.start > 0 && fits(run.start - 1..run.end) {
        run.start -= 1;
    }
    while fits(run.start..run.end + 1) {
        run.end += 1;
    }
    run
}

#[cfg(test)]
mod tests {
    use tidemark_core::Commit;

    use super::*;

    const SPAN: Span = Span { first: Commit(1), last: Commit(1) };

    fn weight(kept_bytes: u64, garbage_bytes: u64) -> Weight {
        Weight { span: SPAN, kept_bytes, garbage_bytes, is_lent: false, searched_bytes: 0 }
    }

    #[test]
    fn a_bulk_load_rewrites_each_byte_a_few_times_and_leaves_few_files() {
        let (mut weights, mut loaded, mut written) = (Vec::new(), 0, 0);
        for checkpoint in 0..100 {
            let bytes = 40 + checkpoint * 7 % 25;
            weights.push(weight(bytes, 0));
            loaded += bytes;
            while let Some(run) = on_disk(&weights, 3, (loaded / 4).max(16), u64::MAX, 15) {
                let bytes = output_bytes(&weights[run.clone()], loaded / 4).expect("within the cap");
                weights.splice(run, [weight(bytes, 0)]);
                written += bytes;
            }
            assert!(weights.len() <= 14, "{weights:?}");
        }
        assert!(written <= 4 * loaded, "{written} written for {loaded}");
    }

    /// The mean number of files, and the times that each byte is rewritten, over many checkpoints of 100 bytes.
    fn steady_state(searched_bytes_each: u64) -> (f64, f64) {
        let (mut weights, mut files, mut written) = (Vec::<Weight>::new(), 0, 0);
        for _ in 0..343 {
            weights.iter_mut().for_each(|weight| weight.searched_bytes += searched_bytes_each);
            weights.push(weight(100, 0));
            while let Some(run) = on_disk(&weights, 7, u64::MAX, u64::MAX, 15) {
                let kept_bytes = output_bytes(&weights[run.clone()], u64::MAX).expect("there is no cap");
                weights.splice(run.clone(), [Weight { kept_bytes, ..weights[run.start] }]);
                written += kept_bytes;
            }
            files += weights.len();
        }
        (files as f64 / 343.0, written as f64 / 34_300.0)
    }

    #[test]
    fn more_searches_buy_fewer_files_and_lower_the_whole_cost() {
        let idle = steady_state(0);
        assert!(idle.1 <= 3.0, "{idle:?}");
        let mut most_files = idle.0;
        for searched in [100, 400, 3000] {
            let cost = |(files, rewrites): (f64, f64)| files * searched as f64 + rewrites * 100.0;
            let busy = steady_state(searched);
            assert!(busy.0 < most_files && cost(busy) < cost(idle), "{searched}: {busy:?}, idle {idle:?}");
            most_files = busy.0;
        }
    }

    #[test]
    fn a_small_file_among_large_ones_goes_once_searches_have_paid_for_that() {
        let files = |searched_bytes| [60, 5, 99].map(|kept| Weight { searched_bytes, ..weight(kept, 0) });
        assert_eq!(on_disk(&files(100), 7, 100, u64::MAX, 15), None);
        assert_eq!(on_disk(&files(130), 7, 100, u64::MAX, 15), Some(0..2));
    }

    #[test]
    fn garbage_is_collected_where_it_is_densest_and_only_past_the_limit() {
        assert_eq!(on_disk(&[weight(90, 10), weight(90, 12)], 3, 100, u64::MAX, 15), None);
        assert_eq!(
            on_disk(&[weight(90, 10), weight(70, 40), weight(90, 20)], 3, 100, u64::MAX, 15),
            Some(1..2)
        );
    }

    #[test]
    fn large_merges_wait_for_their_turn_unless_garbage_piles_up() {
        let (small, large) = (weight(10, 0), weight(100, 0));
        assert_eq!(meanwhile(&[large, large, large, small, small, small], 3, 50, u64::MAX, 15), Some(3..6));
        assert_eq!(meanwhile(&[large, large, weight(100, 60)], 3, 50, u64::MAX, 15), None);
        assert_eq!(meanwhile(&[large, large, weight(100, 90)], 3, 50, u64::MAX, 15), Some(2..3));
    }

    #[test]
    fn the_backlog_rises_with_files_that_wait_for_a_merge_and_with_garbage() {
        let with_small = |files| [vec![weight(900, 0); 10], vec![weight(10, 0); files]].concat();
        assert_eq!([6, 8, 15].map(|files| backlog(&with_small(files), 7, 1000, 10)), [0.0, 1.0, 2.0]);
        let with_garbage = |percent| backlog(&[weight(100 - percent, percent)], 7, 1000, 10);
        assert_eq!([10, 15, 20].map(with_garbage), [0.0, 1.0, 2.0]);
        assert_eq!(backlog(&[], 7, 1000, 0), 0.0);
    }

    #[test]
    fn files_do_not_pile_up_below_a_cap_that_the_disk_has_no_room_for() {
        assert_eq!(on_disk(&[weight(10, 0); 20], 7, 200, 80, 15), Some(0..4));
    }

    #[test]
    fn a_nearly_full_disk_gets_the_merges_that_fit() {
        assert_eq!(on_disk(&[weight(60, 90), weight(20, 20)], 3, 100, 30, 15), Some(1..2));
        assert_eq!(on_disk(&[weight(60, 90), weight(20, 20)], 3, 100, 10, 15), None);
    }
}
