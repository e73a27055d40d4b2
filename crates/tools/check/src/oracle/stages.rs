//! What an answer says about its commits: sessions, staleness, and refusals that are never right.

use tidemark_api::{ErrorCode, Session, Stage, Stages};
use tidemark_core::{Commit, Commits, Index, Timestamp};

use super::{
    Oracle, Verdict,
    model::{Sealed, Window},
    only, require,
};
use crate::{
    Failure, Promise,
    history::{Call, Document, Moment, Read, Search, SearchKind},
};

/// The commits at which to judge the answer's content, if it has any.
type Envelope = Result<Option<Commits>, (Promise, String)>;

pub fn session_returned(sent: Session, at: Commits, returned: Session) -> Verdict {
    require!(
        returned.0.reaches(&sent.0.merge(at)),
        Sessions,
        "the session {returned} came back for the session {sent} and the commits {at}"
    );
    Ok(())
}

/// Allows for rounding, and for monotonic clocks whose rates differ by a thousandth.
fn discounted(millis: u64) -> u64 {
    millis.saturating_sub(2 + millis / 1000)
}

impl Oracle {
    pub(super) fn search_envelope(&mut self, search: &Search) -> Envelope {
        let call = &search.call;
        let answer = match &call.outcome {
            Ok(answer) => answer,
            Err(failure) => {
                let held = matches!(search.kind, SearchKind::Repeat { held: true, .. });
                let expired = failure.code() == Some(ErrorCode::ViewExpired);
                require!(!(held && expired), Repeatable, "held commits expired: {failure}");
                let is_page = matches!(search.kind, SearchKind::Page(_));
                let is_upgraded =
                    is_page && failure.to_string().contains(tidemark_api::CURSOR_BEFORE_UPGRADE);
                return self.refusal(failure, search.kind.at().filter(|_| !is_upgraded), call.received);
            }
        };
        let at = answer.at();
        let wanted = search.kind.at().unwrap_or(at);
        require!(at == wanted, OneCommit, "a search at {wanted} was answered at {at}");
        self.stages_envelope(
            call,
            &answer.stages,
            search.query.tolerate_missing,
            search.session,
            answer.session,
        )?;
        let stalest = answer.stages.values().map(|stage| stage.staleness_ms).max();
        let oldest = answer.stages.values().map(|stage| stage.commit_time).min();
        require!(
            (Some(answer.staleness_ms), Some(answer.oldest_commit_time)) == (stalest, oldest),
            Staleness,
            "{} ms and {} are not the stalest and oldest of {:?}",
            answer.staleness_ms,
            answer.oldest_commit_time,
            answer.stages
        );
        let limit = search.max_staleness_ms.unwrap_or(u64::MAX);
        require!(
            answer.staleness_ms <= limit,
            Staleness,
            "{} ms is over the limit of {limit}",
            answer.staleness_ms
        );
        Ok(Some(at))
    }

    pub(super) fn read_envelope(&mut self, read: &Read) -> Envelope {
        let (index, call) = (read.index, &read.call);
        let answer = match &call.outcome {
            Ok(answer) => answer,
            Err(failure) => return self.refusal(failure, read.at.map(|at| only(index, at)), call.received),
        };
        let (commit, wanted) = (answer.commit, read.at.unwrap_or(answer.commit));
        require!(commit == wanted, Saved, "a read at {index} commit {wanted} was answered at {commit}");
        require!(
            commit >= read.session.0[index],
            Sessions,
            "{index} commit {commit} is before {}",
            read.session
        );
        session_returned(read.session, only(index, commit), answer.session)?;
        self.saw(index, commit, answer.commit_time, call.received)?;
        let (age, limit) =
            (self.least_age_ms(index, commit, call.sent), read.max_staleness_ms.unwrap_or(u64::MAX));
        require!(
            age <= limit,
            Staleness,
            "{index} commit {commit} was {age} ms old, over the limit of {limit}"
        );
        Ok(Some(only(index, commit)))
    }

    pub(super) fn document_envelope(&mut self, document: &Document) -> Envelope {
        match &document.call.outcome {
            Ok(answer) => {
                self.stages_envelope(&document.call, &answer.stages, 0, document.session, answer.session)?;
                Ok(Some(answer.stages.map(|stage| stage.commit)))
            }
            Err(failure) if failure.code() == Some(ErrorCode::NotFound) => Ok(Some(document.session.0)),
            Err(failure) => self.refusal(failure, None, document.call.received),
        }
    }

    fn stages_envelope<T>(
        &mut self,
        call: &Call<T>,
        stages: &Stages,
        tolerated: usize,
        sent: Session,
        returned: Session,
    ) -> Verdict {
        let at = stages.map(|stage| stage.commit);
        require!(at.reaches(&sent.0), Sessions, "the commits {at} are before the session {sent}");
        session_returned(sent, at, returned)?;
        for (index, &Stage { commit, commit_time, source_time, missing_since, staleness_ms, .. }) in
            stages.iter()
        {
            self.saw(index, commit, commit_time, call.received)?;
            let age = self.least_age_ms(index, commit, call.sent);
            let trail = source_time
                .into_iter()
                .chain(missing_since.filter(|_| tolerated == 0))
                .min()
                .map_or(0, |time| commit_time.millis_since(time));
            require!(
                staleness_ms >= age + trail,
                Staleness,
                "{index} commit {commit} is reported as {staleness_ms} ms stale, but it was at least {age} ms \
                 old, and its source trailed it by {trail} ms"
            );
        }
        Ok(())
    }

    fn least_age_ms(&self, index: Index, commit: Commit, now: Moment) -> u64 {
        discounted(self.commits[index].least_age(commit, now).as_millis() as u64)
    }

    /// The driver names only commits that the cluster gave it, so they exist, and for a while are kept.
    fn refusal(&self, failure: &Failure, at: Option<Commits>, received: Moment) -> Envelope {
        let code = failure.code();
        require!(code != Some(ErrorCode::InvalidRequest), Saved, "a valid request was rejected: {failure}");
        require!(code != Some(ErrorCode::SessionAhead), Sessions, "the session was not ahead: {failure}");
        if let Some(at) = at.filter(|_| code == Some(ErrorCode::ViewExpired)) {
            let may_have_expired = at.iter().filter(|(_, commit)| commit.0 > 0).any(|(index, &commit)| {
                let replaced = self.commits[index].replaced_for_at_most(commit, received);
                replaced.is_none_or(|replaced| replaced + replaced / 1000 >= self.header.retention)
            });
            require!(may_have_expired, Repeatable, "the commits {at} expired early: {failure}");
        }
        Ok(None)
    }

    /// Checks the times from which staleness is worked out.
    pub(super) fn judge_stages(&self, stages: &Stages, tolerated: usize, window: &Window) -> Verdict {
        for (index, stage) in stages.iter() {
            let Stage { commit, source_time, missing_since, .. } = *stage;
            if self.header.alone {
                let expected = self.model.watermarks[index].source_times(commit);
                require!(
                    source_time.map_or(expected.is_empty(), |time| expected.contains(&time)),
                    Staleness,
                    "{index} commit {commit} has the source time {source_time:?}, but its writers said {expected:?}"
                );
            }
            let mut arrivals = Vec::new();
            for (doc, record) in self.model.current() {
                let state = record.at(index, commit);
                if state.held.is_some() || state.deleted.is_some() {
                    continue;
                }
                let got = |(other, stage): (Index, &Stage)| -> Option<Timestamp> {
                    let put = record.at(other, stage.commit).held.as_ref()?;
                    let time = put.landing.acknowledged.map_or(stage.commit_time, |(_, time)| time);
                    (record.sealed(put.revision, window) == Sealed::No).then_some(time)
                };
                let Some(got) = stages.iter().filter_map(got).min() else { continue };
                require!(
                    missing_since.is_some_and(|since| since <= got),
                    Staleness,
                    "{index} commit {commit} lacks {doc}, which another index got by {got}, but missing_since is {:?}",
                    missing_since.map(|since| since.to_string())
                );
                arrivals.push(got);
            }
            arrivals.sort_unstable();
            let trail = arrivals.get(tolerated).map_or(0, |&got| stage.commit_time.millis_since(got));
            require!(
                stage.staleness_ms >= trail,
                Staleness,
                "{index} commit {commit} is reported as {} ms stale, but {} documents had been missing for {trail} ms",
                stage.staleness_ms,
                tolerated + 1
            );
        }
        Ok(())
    }
}
