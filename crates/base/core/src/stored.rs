//! Reading values that were stored before a field was added to them.

use serde::{Deserialize, Deserializer};

/// For the last field of a checksummed value in postcard. A value that ends before that field gets its default.
pub fn or_default<'a, D: Deserializer<'a>, T: Deserialize<'a> + Default>(from: D) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}
