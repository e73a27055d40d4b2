//! Turns what went wrong inside the cluster into what a client should do about it.

use std::fmt::Display;

use tidemark_api::{ApiError, ErrorCode};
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

pub fn no_such_commit(index: Index, wanted: Commit, newest: Commit) -> ApiError {
    ApiError::invalid(format!(
        "{index} commit {wanted} does not exist yet; the newest is {newest}. Use commits and sessions that \
         this cluster returned"
    ))
}

pub fn lost_view(index: Index, commit: Commit) -> ApiError {
    let message = format!(
        "{index} commit {commit} was lost in a forced recovery or with old disks. Ask again without `at` or `cursor`, or open the \
         answer's receipt"
    );
    ApiError::new(ErrorCode::ViewExpired, message)
}

pub fn lost_session(index: Index, commit: Commit) -> ApiError {
    unknown_session(ApiError::invalid(format!(
        "the session names {index} commit {commit} which was lost in a forced recovery or with old disks, so its last writes may be \
         gone. Send those again, and start a new session"
    )))
}

pub fn unknown_session(error: ApiError) -> ApiError {
    ApiError { unknown_session: true, ..error }
}

fn expired(cause: impl Display) -> ApiError {
    let message = format!(
        "{cause}. Ask again without `at` or `cursor`; a hold keeps commits for longer, unless an erasure of \
         sealed content has ended it"
    );
    ApiError::new(ErrorCode::ViewExpired, message)
}

pub fn disks_full() -> ApiError {
    overloaded(
        "the cluster's disks are nearly full, so puts are refused and nothing was saved. Deletes alone are \
         still taken. End holds or add space",
    )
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
        CallError::Refused(refusal @ Refusal::Expired { .. }) => expired(refusal),
        CallError::Refused(Refusal::Invalid(message)) => ApiError::invalid(message),
        CallError::Refused(Refusal::Overloaded) => {
            overloaded(format_args!("partition {partition} has more searches than it can answer in time"))
        }
        CallError::Timeout | CallError::Refused(Refusal::DeadlinePassed) => unavailable(format!(
            "partition {partition} did not answer before the deadline; try again, or raise `timeout_ms`"
        )),
        error => unavailable(format!(
            "no replica of partition {partition} can answer ({error}); try again, and see /v1/status"
        )),
    }
}

/// Only what is certainly unsaved becomes a 4xx.
pub fn from_log(error: LogError) -> ApiError {
    match error {
        LogError::Rejected(Rejection::CommitAhead { index, wanted, newest }) => {
            no_such_commit(index, wanted, newest)
        }
        LogError::Rejected(rejection @ Rejection::CommitExpired { .. }) => expired(rejection),
        LogError::Rejected(rejection @ Rejection::TooManyHolds { .. }) => {
            ApiError::new(ErrorCode::HoldBudget, rejection.to_string())
        }
        LogError::Rejected(
            rejection @ (Rejection::TooManyWriters { .. }
            | Rejection::TooManyRules { .. }
            | Rejection::TooManyPastSeals { .. }),
        ) => ApiError::too_large(rejection.to_string()),
        LogError::DiskFull => disks_full(),
        LogError::TooLarge { bytes } => {
            ApiError::too_large(format!("the batch takes {bytes} bytes once encoded; split it"))
        }
        LogError::NotSaved(Refusal::Overloaded) => overloaded("the log is busy, and nothing was saved"),
        error @ LogError::Overtaken { .. } => unavailable(format!(
            "the batch was held up on its way, and {error}, so it might undo a correction. Send it \
             again if it is still wanted"
        )),
        error if error.maybe_saved() => unavailable(format!(
            "the log did not confirm the change ({error}). It may have been saved; sending it again is safe"
        )),
        error => unavailable(format!("the log could not save the change ({error}); send it again")),
    }
}
