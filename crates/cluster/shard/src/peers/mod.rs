//! What a replica keeps for and about the other replicas of its partition.

pub(crate) mod loans;
pub(crate) mod parents;
pub(crate) mod relay;
