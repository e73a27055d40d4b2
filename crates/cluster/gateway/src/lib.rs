//! The gateway: the HTTP API, pinning, the stages of a search and the write path.
