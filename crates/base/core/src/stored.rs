//! Reading values that were stored before a field was added to them.

use serde::{Deserialize, Deserializer};

/// Reads the last field of a value in postcard, or gives its default if the value ends too soon for it.
///
/// A field that is cut short looks the same. So the value must have a checksum, and a change to the field's type needs a
/// new format version.
pub fn or_default<'a, D: Deserializer<'a>, T: Deserialize<'a> + Default>(from: D) -> Result<T, D::Error> {
    match T::deserialize(from) {
        // Serde hides the error's type.
        Err(error) if error.to_string() == postcard::Error::DeserializeUnexpectedEnd.to_string() => {
            Ok(T::default())
        }
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Deserialize)]
    struct Grown(u8, #[serde(deserialize_with = "or_default")] Option<u8>);

    #[test]
    fn an_absent_field_has_its_default_but_one_that_makes_no_sense_is_an_error() {
        assert_eq!(postcard::from_bytes(&[7]), Ok(Grown(7, None)));
        assert_eq!(postcard::from_bytes(&[7, 1, 3]), Ok(Grown(7, Some(3))));
        assert!(postcard::from_bytes::<Grown>(&[7, 2, 3]).is_err());
    }
}
