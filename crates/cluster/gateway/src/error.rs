//! Turns what went wrong inside the cluster into what a client should do about it.

use std::fmt::Display;

use tidemark_api::{ApiError, CommitFault, CommitFaultKind, ErrorCode};
use tidemark_core::{Commit, Index};
use tidemark_log::LogError;
use tidemark_rpc::CallError;
use tidemark_wire::{Refusal, log::Rejection};

pub fn unavailable(message: impl Into<String>) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, message)
}

pub fn overloaded(cause: impl Display) -> ApiError {
    ApiError::new(ErrorCode::Overloaded, format!("{cause}; try again shortly"))
}

pub fn not_found(message: impl Into<String>) -> ApiError {
    ApiError::new(ErrorCode::NotFound, message)
}

pub fn no_such_commit(index: Index, commit: Commit, newest: Commit) -> ApiError {
    let fault = CommitFault { index, commit, kind: CommitFaultKind::Ahead { newest } };
    ApiError::about(ErrorCode::InvalidRequest, fault, "Use commits and sessions that this cluster returned")
}

pub fn unapplied(index: Index, commit: Commit, applied: Commit) -> ApiError {
    let fault = CommitFault { index, commit, kind: CommitFaultKind::Unapplied { applied } };
    ApiError::about(ErrorCode::Unavailable, fault, "Try again, or raise `timeout_ms`")
}

pub fn lost_view(index: Index, commit: Commit) -> ApiError {
    let fault = CommitFault { index, commit, kind: CommitFaultKind::Lost };
    ApiError::about(
        ErrorCode::ViewExpired,
        fault,
        "Ask again without `at` or `cursor`, or open the answer's receipt",
    )
}

pub fn lost_session(index: Index, commit: Commit) -> ApiError {
    let fault = CommitFault { index, commit, kind: CommitFaultKind::Lost };
    let advice = "The session's last writes may be gone. Send those again, and start a new session";
    unknown_session(ApiError::about(ErrorCode::InvalidRequest, fault, advice))
}

pub fn unknown_session(error: ApiError) -> ApiError {
    ApiError { unknown_session: true, ..error }
}

fn expired(index: Index, commit: Commit, oldest: Commit) -> ApiError {
    let fault = CommitFault { index, commit, kind: CommitFaultKind::Expired { oldest } };
    let advice = "Ask again without `at` or `cursor`; a hold keeps commits for longer, unless an erasure of sealed \
                  content has ended it";
    ApiError::about(ErrorCode::ViewExpired, fault, advice)
}

pub fn disks_full(cause: &str) -> ApiError {
    overloaded(format!(
        "{cause}. So puts are refused, and nothing was saved. Deletes alone are still taken. End holds or add space"
    ))
}

pub fn check_at_most(name: &str, value: usize, limit: usize, unit: &str) -> Result<(), ApiError> {
    match value <= limit {
        true => Ok(()),
        false => Err(ApiError::too_large(format!("{name} has {value} {unit}; the limit is {limit}"))),
    }
}

/// No replica of a partition served a call; `error` is the most telling of their answers.
pub fn from_shard(partition: u16, error: CallError) -> ApiError {
    match error {
        CallError::Refused(Refusal::Expired { index, wanted, oldest }) => expired(index, wanted, oldest),
        CallError::Refused(Refusal::Invalid(message)) => ApiError::invalid(message),
        CallError::Refused(Refusal::Overloaded) => {
            overloaded(format_args!("partition {partition} has more searches than it can answer in time"))
        }
        CallError::Timeout | CallError::Refused(Refusal::DeadlinePassed) => unavailable(format!(
            "partition {partition} did not answer before the deadline; try again, or raise `timeout_ms`"
        )),
        CallError::Refused(Refusal::Behind { index, wanted, reached }) => no_replica_for(
            partition,
            CommitFault { index, commit: wanted, kind: CommitFaultKind::Unapplied { applied: reached } },
        ),
        CallError::Refused(Refusal::Diverged { index, commit }) => {
            no_replica_for(partition, CommitFault { index, commit, kind: CommitFaultKind::Changed })
        }
        error => no_replica(partition, error),
    }
}

fn no_replica(partition: u16, cause: impl Display) -> ApiError {
    unavailable(format!(
        "no replica of partition {partition} can answer ({cause}); try again, and see /v1/status"
    ))
}

fn no_replica_for(partition: u16, fault: CommitFault) -> ApiError {
    ApiError { fault: Some(Box::new(fault)), ..no_replica(partition, fault) }
}

/// Only what is certainly unsaved becomes a 4xx.
pub fn from_log(error: LogError) -> ApiError {
    match error {
        LogError::Rejected(Rejection::CommitAhead { index, wanted, newest }) => {
            no_such_commit(index, wanted, newest)
        }
        LogError::Rejected(Rejection::CommitExpired { index, wanted, oldest }) => {
            expired(index, wanted, oldest)
        }
        LogError::Rejected(rejection @ Rejection::TooManyHolds { .. }) => {
            ApiError::new(ErrorCode::HoldBudget, rejection.to_string())
        }
        LogError::Rejected(
            rejection @ (Rejection::TooManyWriters { .. }
            | Rejection::TooManyRules { .. }
            | Rejection::TooManyPastSeals { .. }),
        ) => ApiError::too_large(rejection.to_string()),
        LogError::DiskFull => disks_full("the log nodes' disks are nearly full"),
        LogError::TooLarge { bytes } => {
            ApiError::too_large(format!("the batch takes {bytes} bytes once encoded; split it"))
        }
        LogError::NotSaved(Refusal::Overloaded) => overloaded("the log is busy, and nothing was saved"),
        error if error.maybe_saved() => unavailable(format!(
            "the log did not confirm the change ({error}). It may have been saved; sending it again is safe"
        )),
        error => unavailable(format!("the log could not save the change ({error}); send it again")),
    }
}
