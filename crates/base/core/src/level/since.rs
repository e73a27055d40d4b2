//! A field that a level adds to a message or a stored value.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Level;

/// Under an earlier level than the one numbered `LEVEL`, it takes no bytes and reads as its default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Since<const LEVEL: u8, T>(pub T);

impl<const LEVEL: u8, T: Serialize> Serialize for Since<LEVEL, T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if Level::in_force().number() >= LEVEL { self.0.serialize(to) } else { to.serialize_unit() }
    }
}

impl<'de, const LEVEL: u8, T: Deserialize<'de> + Default> Deserialize<'de> for Since<LEVEL, T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match Level::in_force().number() >= LEVEL {
            true => T::deserialize(from).map(Self),
            false => <()>::deserialize(from).map(|()| Self::default()),
        }
    }
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use super::*;

    type Grown = (Since<{ Level::REHEARSAL.number() }, u8>, u8);

    #[test]
    fn the_field_exists_only_from_its_level_on() {
        for (level, bytes, read) in [(Level::NEWEST, &[2][..], 0), (Level::REHEARSAL, &[1, 2], 1)] {
            level.apply(|| {
                assert_eq!(postcard::to_stdvec::<Grown>(&(Since(1), 2)).unwrap(), bytes);
                assert_eq!(postcard::from_bytes::<Grown>(bytes), Ok((Since(read), 2)));
            });
        }
    }
}
