//! A writer's batch, from its arrival until it is ready for the log.

use bytes::Bytes;
use tidemark_api::{ApiError, Landing, OpKind, Wait, WriteRequest, parse_write};
use tidemark_core::{Commit, Index};
use tidemark_env::Lane;
use tidemark_log::Submission;

use super::{
    edits::{Patches, take_patches},
    prepare::Target,
};
use crate::audit::DeleteList;

/// A smaller body takes less time to prepare than to hand to another thread.
const INLINE_BYTES: usize = 4 << 10;

pub enum Batch {
    Json(Bytes),
    Parsed(WriteRequest),
}

impl Batch {
    /// Where to prepare it. A guess is enough: it only decides who waits for whom.
    pub fn lane(&self, index: Index, for_puts: Lane) -> Option<Lane> {
        let has = |body: &[u8], op: &[u8]| memchr::memmem::find(body, op).is_some();
        match self {
            Self::Json(body) if body.len() <= INLINE_BYTES => None,
            // Deletes alone must not queue behind puts.
            Self::Json(body) if !has(body, b"\"put\"") && !has(body, b"\"patch\"") => Some(Lane::Io(index)),
            _ => Some(for_puts),
        }
    }

    pub fn prepare(self, target: &Target, throttle: Option<ApiError>) -> Result<Prepared, ApiError> {
        let mut request = match self {
            Self::Json(body) => parse_write(&body)?,
            Self::Parsed(request) => request,
        };
        target.check(&request)?;
        if let Some(refusal) = throttle.filter(|_| request.has_puts()) {
            return Err(refusal);
        }
        let (landing, wait) = (request.landing(), request.wait.unwrap_or_default());
        let mut deletes = DeleteList::default();
        request
            .ops
            .iter()
            .filter(|op| op.op == OpKind::Delete)
            .for_each(|op| deletes.push(&op.id, op.revision));
        let stamp = if request.only_if_newer { Some(Commit::ZERO) } else { request.stamp };
        let places = (0..request.ops.len()).filter(|&place| request.ops[place].op == OpKind::Put).collect();
        let first_stamp = request.first_stamp;
        let patches = Patches { first_stamp, all: take_patches(&mut request.ops)? };
        Ok(Prepared {
            stamp,
            first_stamp,
            places,
            patches,
            landing,
            wait,
            deletes,
            submission: target.encode(request)?,
        })
    }
}

pub struct Prepared {
    /// Its puts have yet to be stamped.
    pub submission: Submission,
    /// The place of each put among the ops.
    pub places: Vec<usize>,
    /// Those that change what the index holds.
    pub patches: Patches,
    /// The commit that its writer has named as the stamp.
    pub stamp: Option<Commit>,
    pub first_stamp: Option<Commit>,
    pub landing: Landing,
    pub wait: Wait,
    /// For the audit log.
    pub deletes: DeleteList,
}
