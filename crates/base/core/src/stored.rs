//! Reading values that were stored before a field was added to them.

use serde::{Deserialize, Deserializer};

/// Reads the last field of a value in postcard, or gives its default if the value ends before it.
///
/// Any other failure gives the default too. So the value must have a checksum, and a change to the field's type needs a
/// new format version.
pub fn or_default<'a, D: Deserializer<'a>, T: Deserialize<'a> + Default>(from: D) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}
