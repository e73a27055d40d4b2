//! Orders puts so that they undo no request that [overtook](tidemark_wire::overtaking) them.

use std::{sync::Arc, time::Duration};

use tidemark_core::{Commit, CommitStamp, Index, SlotRange, Timestamp, record::Put};
use tidemark_wire::{
    Refusal,
    log::{Action, Leads, Order, Rejection, Submit},
    overtaking::{Guard, LeaderTime, Marks, SubmitPuts, Verdict},
};
use tokio::time::Instant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{LogClient, LogError, Submission, leader::Asked};

/// Two clocks drift apart by less than a millisecond in this time.
const READING_FRESH_FOR: Duration = Duration::from_secs(5);

/// An order that was turned away is sent again only if it can now be dated at least this much later.
const LEAST_GAIN_US: i64 = 2000;

/// Longer than any writer's request can be on its way.
const LONG_AGO: Duration = Duration::from_secs(3600);

/// Stands for a yielding put's content, since either it or the one before it is now in force. It differs from both.
const UNKNOWN_CONTENT: u64 = 0;

/// When the requests behind a submission reached their gateway.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub first: Instant,
    /// The same moment on the wall clock, which alone runs on while the machine is suspended.
    pub first_time: Timestamp,
    pub last: Instant,
    /// No put up to this commit overtook any of them.
    pub checked: Commit,
}

impl Arrival {
    /// Dates puts before every writer's request. So the log refuses them if other content has come at one of their
    /// revisions after `checked`, and refuses no writer for their sake.
    pub fn yielding_to_puts_after(checked: Commit) -> Self {
        let long_ago = Instant::now() - LONG_AGO;
        Self { first: long_ago, first_time: Timestamp(0), last: long_ago, checked }
    }

    /// At most this long ago.
    fn age(&self, now: Timestamp) -> Duration {
        let whole_ms = now.millis_since(self.first_time).saturating_sub(1);
        self.first.elapsed().max(Duration::from_millis(whole_ms))
    }

    pub fn join(self, other: Self) -> Self {
        Self {
            first: self.first.min(other.first),
            first_time: self.first_time.min(other.first_time),
            last: self.last.max(other.last),
            checked: self.checked.min(other.checked),
        }
    }
}

/// What a leader's clock showed some time before `received`.
#[derive(Clone)]
pub struct Reading {
    time: LeaderTime,
    received: Instant,
}

impl Reading {
    /// The least that the clock can have shown this long ago.
    fn ago(&self, age: Duration) -> LeaderTime {
        let micros = self.time.micros + self.received.elapsed().as_micros() as i64 - age.as_micros() as i64;
        LeaderTime { clock: self.time.clock.clone(), micros }
    }
}

fn revision_mark(put: &Put) -> u64 {
    xxh3_64_with_seed(&put.key.0, put.revision.0)
}

pub fn marks(puts: &[Put], is_yielding: bool) -> Marks {
    let content = |put: &Put| if is_yielding { UNKNOWN_CONTENT } else { xxh3_64(&put.content) };
    let mut marks = Marks::new();
    marks.extend(puts.iter().map(|put| (revision_mark(put), content(put))));
    marks
}

impl Submission {
    pub fn marks(&self) -> Marks {
        marks(&self.puts, self.is_yielding)
    }
}

fn is_better(new: &LeaderTime, old: Option<&LeaderTime>) -> bool {
    old.is_none_or(|old| new.clock != old.clock || new.micros >= old.micros + LEAST_GAIN_US)
}

impl LogClient {
    pub(super) async fn order_puts(
        &self,
        submit: Submit,
        marks: Marks,
        arrival: Option<Arrival>,
        deadline: Instant,
    ) -> Result<CommitStamp, LogError> {
        let index = submit.index;
        let _place = self.indexes[index].ordering.enter(1, deadline).await?;
        let (last_reading, asked) = (&self.indexes[index].clock, Instant::now());
        let fresh = last_reading.lock().clone().filter(|it| it.received.elapsed() < READING_FRESH_FOR);
        let guard = arrival
            .map(|it| Guard { checked: it.checked, arrived: fresh.map(|r| r.ago(it.age(self.env.now()))) });
        let mut call = SubmitPuts { submit, marks: Arc::new(marks), age_us: 0, guard };
        let mut in_doubt = false;
        let failed_look = loop {
            call.age_us = arrival.map_or(0, |it| it.last.elapsed().as_micros() as u64);
            let answer = self.ask_leader(index, &call, deadline).await;
            in_doubt |= answer.in_doubt;
            let (verdict, time) = match answer.reply {
                Ok(reply) => reply,
                Err(refusal) => return self.settle(index, Asked { reply: Err(refusal), in_doubt }, asked),
            };
            let reading = Reading { time, received: Instant::now() };
            *last_reading.lock() = Some(reading.clone());
            let unchecked = match verdict {
                Verdict::Decided(outcome) => {
                    return self.settle(index, Asked { reply: Ok(outcome), in_doubt }, asked);
                }
                Verdict::Overtaken => None,
                Verdict::Unchecked(through) => Some(through),
            };
            let (arrival, guard) =
                arrival.zip(call.guard.as_mut()).expect("only a guard turns an order away");
            let arrived = reading.ago(arrival.age(self.env.now()));
            if is_better(&arrived, guard.arrived.as_ref()) {
                guard.arrived = Some(arrived);
                continue;
            }
            let Some(through) = unchecked else { break None };
            let commits = (guard.checked, through);
            match self.has_other_content(index, commits, SlotRange::ALL, &call.marks, deadline).await {
                Ok(false) => guard.checked = through,
                Ok(true) => break None,
                Err(refusal) => break Some(refusal),
            }
        };
        if in_doubt {
            match self.withdraw(&call.submit, deadline).await {
                Ok(Ok(stamp)) => return Ok(stamp),
                Ok(Err(Rejection::OrderExpired)) | Err(_) => {}
                Ok(Err(_)) => in_doubt = false,
            }
        }
        match failed_look {
            Some(refusal) => self.settle(index, Asked { reply: Err(refusal), in_doubt }, asked),
            None => Err(LogError::Overtaken { in_doubt }),
        }
    }

    /// Keeps the unanswered copies of an order from landing, or gives the commit of one that has.
    ///
    /// Of the orders with one id and expiry, only the first is carried out, and all get its outcome. This one is always
    /// rejected, since no hold has an empty id.
    async fn withdraw(
        &self,
        submit: &Submit,
        deadline: Instant,
    ) -> Result<Result<CommitStamp, Rejection>, Refusal> {
        let (index, Order { id, expires, .. }) = (submit.index, &*submit.order);
        let action = Action::ReleaseHold { id: String::new(), owner: None };
        let order = Arc::new(Order { id: *id, expires: *expires, action });
        self.ask_leader(index, &Submit { index, order, leads: Leads::new() }, deadline).await.reply
    }

    /// Whether a put after one commit and up to another has one of these revisions, with other content.
    pub async fn has_other_content(
        &self,
        index: Index,
        (mut after, through): (Commit, Commit),
        slots: SlotRange,
        marks: &Marks,
        deadline: Instant,
    ) -> Result<bool, Refusal> {
        let differs =
            |put: &Put| marks.get(&revision_mark(put)).is_some_and(|&it| it != xxh3_64(&put.content));
        while after < through {
            let mut records = self.records(index, after, deadline).await?.records;
            after = records.last().map_or(after, |record| record.stamp.commit);
            records.retain(|record| !record.batches.is_empty() && record.stamp.commit <= through);
            for record in records {
                let place = self.indexes[index].looking.enter(1, deadline).await;
                let _place = place.map_err(|_| Refusal::DeadlinePassed)?;
                let changes = self.changes(index, &[record], slots, deadline).await?;
                if changes.iter().flat_map(|changes| &changes.puts).any(differs) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
