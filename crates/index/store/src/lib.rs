//! One partition of the three indexes, readable at any retained commit.
