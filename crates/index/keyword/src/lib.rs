//! Postings, exact BM25 and its statistics at any retained commit.
