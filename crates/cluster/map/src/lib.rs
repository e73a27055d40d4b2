//! The cluster map: members, placement and repair.
