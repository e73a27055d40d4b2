//! Which neighbouring segments to merge next.

use std::ops::Range;

use crate::segment::Span;

#[derive(Clone, Copy, Debug)]
pub struct Weight {
    pub span: Span,
    /// What a merge would write.
    pub kept_bytes: u64,
    pub garbage_bytes: u64,
}

/// What merging a run of segments would write, if it may be merged.
fn output_bytes(run: &[Weight], cap_bytes: u64) -> Option<u64> {
    let commits = run.last()?.span.last.0 - run[0].span.first.0;
    let bytes = run.iter().map(|weight| weight.kept_bytes).sum();
    (bytes <= cap_bytes && commits <= Span::MAX_COMMITS).then_some(bytes)
}

/// The longest run for which `is_worthwhile(output, largest input)` holds; of those, the smallest.
fn longest_run(
    weights: &[Weight],
    cap_bytes: u64,
    is_worthwhile: impl Fn(u64, u64) -> bool,
) -> Option<Range<usize>> {
    let mut best: Option<(Range<usize>, u64)> = None;
    for start in 0..weights.len() {
        let mut largest = weights[start].kept_bytes;
        for end in start + 2..=weights.len() {
            let Some(bytes) = output_bytes(&weights[start..end], cap_bytes) else { break };
            largest = largest.max(weights[end - 1].kept_bytes);
            let is_better = |(run, least): &(Range<usize>, u64)| (end - start, *least) > (run.len(), bytes);
            if is_worthwhile(bytes, largest) && best.as_ref().is_none_or(is_better) {
                best = Some((start..end, bytes));
            }
        }
    }
    best.map(|(run, _)| run)
}

pub fn in_memory(weights: &[Weight], growth: u64, cap_bytes: u64) -> Option<Range<usize>> {
    longest_run(weights, cap_bytes, |output, largest| output >= growth * largest)
}

/// `cap_bytes` is the size that files should not grow past.
pub fn on_disk(
    weights: &[Weight],
    growth: u64,
    cap_bytes: u64,
    free_bytes: u64,
    max_garbage_percent: u64,
) -> Option<Range<usize>> {
    // A file that ends up near the cap is not merged again, so a third of the growth, or 1.5, will do for that step.
    let last_growth_in_sixths = (2 * growth).max(9);
    let grows = |output, largest| {
        output >= growth * largest
            || (output > cap_bytes / 2 && 6 * output >= last_growth_in_sixths * largest)
    };
    // Room is left for checkpoints and the other indexes; but little of it by a merge that frees space.
    let (limit, free_bytes) = (cap_bytes.min(free_bytes / 2), free_bytes / 8 * 7);
    let by_size = longest_run(weights, limit, grows);
    let by_garbage =
        most_wasteful(weights, free_bytes, max_garbage_percent).map(|place| widen(weights, place, limit));
    // The cheaper goes first, so that small files don't pile up while garbage is collected, nor the reverse.
    by_size.into_iter().chain(by_garbage).min_by_key(|run| output_bytes(&weights[run.clone()], u64::MAX))
}

/// If there is too much garbage, the segment that frees the most for each byte written.
fn most_wasteful(weights: &[Weight], free_bytes: u64, max_garbage_percent: u64) -> Option<usize> {
    let is_wasteful = |kept: u64, garbage: u64| garbage * 100 > (kept + garbage) * max_garbage_percent;
    let sum = |part: fn(&Weight) -> u64| weights.iter().map(part).sum();
    if !is_wasteful(sum(|weight| weight.kept_bytes), sum(|weight| weight.garbage_bytes)) {
        return None;
    }
    let choices = weights.iter().enumerate().filter(|(_, weight)| {
        weight.kept_bytes <= free_bytes && is_wasteful(weight.kept_bytes, weight.garbage_bytes)
    });
    choices
        .max_by_key(|(_, weight)| weight.garbage_bytes * 1024 / (weight.kept_bytes + 1))
        .map(|(place, _)| place)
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
        Weight { span: SPAN, kept_bytes, garbage_bytes }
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

    #[test]
    fn garbage_is_collected_where_it_is_densest_and_only_past_the_limit() {
        assert_eq!(on_disk(&[weight(90, 10), weight(90, 12)], 3, 100, u64::MAX, 15), None);
        assert_eq!(
            on_disk(&[weight(90, 10), weight(70, 40), weight(90, 20)], 3, 100, u64::MAX, 15),
            Some(1..2)
        );
    }

    #[test]
    fn a_nearly_full_disk_gets_the_merges_that_fit() {
        assert_eq!(on_disk(&[weight(60, 90), weight(20, 20)], 3, 100, 30, 15), Some(1..2));
        assert_eq!(on_disk(&[weight(60, 90), weight(20, 20)], 3, 100, 10, 15), None);
    }
}
