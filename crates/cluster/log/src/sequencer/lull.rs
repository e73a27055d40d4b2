//! Keeps a stream of new rules from starving writers.
//!
//! A keyword batch lands only under the rules that it was tested against. If those change faster than it can be tested and
//! sent again, it never does. So once batches have been turned away for some seconds on end, changes of the rules pause for one.
//! A rule that comes alone never waits.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const BEFORE_LULL: Duration = Duration::from_secs(3);
/// Enough to test and send a large batch twice.
const LULL: Duration = Duration::from_secs(1);
/// A spell ends once no batch has been turned away for this long.
const SPELL_GAP: Duration = LULL.saturating_mul(2);

/// When the first and the last batch of the present spell were turned away.
#[derive(Default)]
pub struct Lulls(Mutex<Option<(Instant, Instant)>>);

impl Lulls {
    fn spell_began(&self, now: Instant) -> Option<Instant> {
        self.0.lock().filter(|&(_, last)| now - last < SPELL_GAP).map(|(first, _)| first)
    }

    pub fn note_turned_away(&self, now: Instant) {
        let first = self.spell_began(now).unwrap_or(now);
        *self.0.lock() = Some((first, now));
    }

    /// How long a change of the rules must wait, if at all.
    pub fn wait(&self, now: Instant) -> Option<Duration> {
        let cycle = (BEFORE_LULL + LULL).as_micros();
        let left = cycle - (now - self.spell_began(now)?).as_micros() % cycle;
        Some(Duration::from_micros(left as u64)).filter(|&left| left <= LULL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_batch_that_takes_longer_than_a_rule_does_lands_and_most_rules_never_wait() {
        let (lulls, began) = (Lulls::default(), Instant::now());
        assert_eq!(lulls.wait(began), None);
        let (mut next_change, mut changes, mut tested_under, mut landed) = (began, 0, 0, 0);
        for now in (1..=20_000).map(|millis| began + MS * millis) {
            if now >= next_change {
                let wait = lulls.wait(now);
                changes += u32::from(wait.is_none());
                next_change = now + wait.unwrap_or(50 * MS);
            }
            if (now - began).as_millis().is_multiple_of(400) {
                match std::mem::replace(&mut tested_under, changes) == changes {
                    true => landed += 1,
                    false => lulls.note_turned_away(now),
                }
            }
        }
        assert!(landed >= 4 && changes >= 300, "{landed} batches, {changes} changes");
    }
}
