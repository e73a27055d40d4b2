//! Calls between nodes over framed, optionally encrypted streams.
