//! The JSON bodies of the HTTP API.
//!
//! A request with an unknown key is an error, so that a misspelt option is never ignored. A response may
//! gain keys, so that an old client works with a newer cluster.

mod changes;
mod check;
mod closure;
mod commit_fault;
mod doubts;
mod erasure;
mod error;
mod fields;
mod filter;
mod holds;
mod landing;
mod lost_batches;
mod models;
mod parse;
mod read;
mod receipts;
mod seals;
mod search;
mod session;
mod status;
mod vector;
mod waiver;
mod write;

pub use changes::{ChangedDocument, ChangesRequest, ChangesResponse};
pub use check::{
    CheckRequest, CheckResponse, CheckedCitation, CheckedQuotation, CitationStatus, PinStatus,
    QuotationStatus, QuotedSource, Unchecked, UncheckedKind, UncheckedReason,
};
pub use closure::{Closed, OpenRequest};
pub use commit_fault::{CommitFault, CommitFaultKind};
pub use doubts::{
    DoubtCause, DoubtPage, DoubtQuery, DoubtedFiling, Finding, ListedDoubt, SettleRequest, SettleResponse,
    Withheld,
};
pub use erasure::{Erasure, ErasureNode, ErasurePhase, ErasureState, HoldsToErase};
pub use error::{ApiError, ErrorBody, ErrorCode};
pub use fields::{FieldRoles, FieldRolesRequest};
pub use filter::SearchFilter;
pub use holds::{Hold, HoldList, HoldRequest};
pub use landing::Landing;
pub use lost_batches::{GiveUpRequest, GiveUpResponse, LostBatch, LostBatches};
pub use models::MadeBy;
pub use parse::{json_problem, parse_request, parse_write};
pub use read::{
    DocumentQuery, DocumentResponse, HeldDocument, ListRequest, ListResponse, ListedDocument,
    MissingDocument, MissingQuery, MissingResponse, ReadRequest, ReadResponse,
};
pub use receipts::{OpenedReceipt, ReceiptRequest};
pub use seals::{
    Lifted, OldSeal, Seal, SealImport, SealOrderRequest, SealOrderResponse, SealPage, SealQuery, SealRule,
    SealRuleList, SealRuleRequest, SealRuleResponse, Sweep, SweepProgress, WithholdRequest,
};
pub use search::{
    CollapseBy, Direction, Hit, Part, Passage, Ranking, Reason, Scores, SearchRequest, SearchResponse,
    Snippet, Stage, Stages, StarPage, Syntax, Warning, WarningCode,
};
pub use session::Session;
pub use status::{
    AfterLoss, Headroom, IndexStatus, LogRetention, MigrationStatus, NodeRole, NodeState, NodeStatus,
    NodeUsage, SplitPhase, SplitShard, SplitStatus, Status, Usage, WriterStatus, ZoneShortfall,
};
pub use vector::{TokenValues, Tokens, Vector, tokens_as_stored};
pub use waiver::{WaiverRequest, WaiverResponse};
pub use write::{Fields, Op, OpKind, StampQuery, StampResponse, Wait, WriteRequest, WriteResponse};

/// The schema of a `PerIndex<T>`.
#[derive(utoipa::ToSchema)]
#[expect(dead_code, reason = "only its schema is used")]
struct ByIndex<T> {
    keyword: T,
    dense: T,
    token: T,
}

#[cfg(test)]
mod tests;

/// How the refusal of a cursor begins, if an upgrade has changed the rules since its first page.
pub const CURSOR_BEFORE_UPGRADE: &str = "`cursor` is from before an upgrade";
