//! Makes up a value of any type, by answering whatever its `Deserialize` asks for.
//!
//! Each number and string follows from the names of the fields that lead to it, and fills its type. So the bytes change if
//! a field is added, removed, widened or swapped with another. Every option is there, and every list has one item.

use std::{any::type_name, collections::BTreeMap};

use serde::{
    Deserializer, Serialize,
    de::{
        DeserializeOwned, DeserializeSeed, EnumAccess, Error as _, IntoDeserializer, MapAccess, SeqAccess,
        VariantAccess, Visitor, value::Error,
    },
};

/// For the name of an enum, that of the variant to take in place of its first.
pub(crate) type Choices = BTreeMap<String, String>;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Variant {
    /// Tells `Result<A, B>` from `Result<A, C>`.
    whole_type: &'static str,
    pub of: &'static str,
    pub name: &'static str,
}

pub(crate) struct Made {
    pub bytes: Vec<u8>,
    /// Those of the enums in it, apart from each one's first.
    pub variants: Vec<Variant>,
}

/// What is tried in turn where a type refuses the usual value.
const MODEST_VALUES: [u128; 3] = [8, 1, 0];

pub(crate) fn make<T: Serialize + DeserializeOwned>(choices: &Choices) -> Result<Made, String> {
    make_with::<T>(choices, false).or_else(|_| make_with::<T>(choices, true))
}

fn make_with<T: Serialize + DeserializeOwned>(
    choices: &Choices,
    has_one_string: bool,
) -> Result<Made, String> {
    let mut refusals = BTreeMap::<u32, usize>::new();
    loop {
        let mut inventor = Inventor {
            choices,
            has_one_string,
            refusals: &refusals,
            path: Vec::new(),
            within: Vec::new(),
            last: 0,
            variants: Vec::new(),
        };
        let outcome = T::deserialize(&mut inventor);
        let Inventor { last, variants, .. } = inventor;
        match outcome {
            Ok(value) => {
                let bytes = postcard::to_stdvec(&value).map_err(|error| error.to_string())?;
                postcard::from_bytes::<T>(&bytes)
                    .map_err(|error| format!("it can't be read back: {error}"))?;
                return Ok(Made { bytes, variants });
            }
            Err(error) if refusals.get(&last) == Some(&MODEST_VALUES.len()) => return Err(error.to_string()),
            Err(_) => *refusals.entry(last).or_default() += 1,
        }
    }
}

struct Inventor<'a> {
    choices: &'a Choices,
    /// For a type whose parts must name each other, as Raft's voters and their addresses do.
    has_one_string: bool,
    /// For the hash of a path, how many values the type has refused there.
    refusals: &'a BTreeMap<u32, usize>,
    path: Vec<String>,
    /// The types that are being made, the outermost first.
    within: Vec<&'static str>,
    /// The hash of the last value's path.
    last: u32,
    variants: Vec<Variant>,
}

impl Inventor<'_> {
    fn number(&mut self, bits: u32) -> u128 {
        self.last = crc32fast::hash(self.path.join(".").as_bytes());
        match self.refusals.get(&self.last) {
            Some(refusals) => MODEST_VALUES[refusals - 1],
            // The top bit stays clear, which keeps signed numbers positive.
            None => (1 << (bits - 2)) | (u128::from(self.last) % (1 << (bits - 2))),
        }
    }

    /// Whether a type is inside itself, so that the value must come to an end.
    fn is_recursing(&self) -> bool {
        (0..self.within.len()).any(|place| self.within[..place].contains(&self.within[place]))
    }

    fn inside<V, T>(&mut self, make: impl FnOnce(&mut Self) -> Result<T, Error>) -> Result<T, Error> {
        self.within.push(type_name::<V>());
        let made = if self.within.len() > 64 { Err(Error::custom("it has no end")) } else { make(self) };
        self.within.pop();
        made
    }

    fn at<T>(&mut self, step: String, make: impl FnOnce(&mut Self) -> T) -> T {
        self.path.push(step);
        let made = make(self);
        self.path.pop();
        made
    }

    fn items<'de, V: Visitor<'de>>(&mut self, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, Vec::from_iter((0..count).rev().map(|place| place.to_string()))))
    }

    fn fields<'de, V: Visitor<'de>>(&mut self, names: &[&str], visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, Vec::from_iter(names.iter().rev().map(|&name| name.into()))))
    }
}

macro_rules! numbers {
    ($($ask:ident $visit:ident $bits:literal,)*) => {$(
        fn $ask<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.number($bits) as _)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Inventor<'_> {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 8, deserialize_u16 visit_u16 16, deserialize_u32 visit_u32 32,
        deserialize_u64 visit_u64 64, deserialize_u128 visit_u128 128,
        deserialize_i8 visit_i8 8, deserialize_i16 visit_i16 16, deserialize_i32 visit_i32 32,
        deserialize_i64 visit_i64 64, deserialize_i128 visit_i128 128,
        deserialize_f32 visit_f32 16, deserialize_f64 visit_f64 32,
    }

    serde::forward_to_deserialize_any! { char identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("no sample can be made of such a type"))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.number(8) % 2 == 1)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(format!("s{}", if self.has_one_string { 0 } else { self.number(16) }))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(self.number(16).to_le_bytes()[..2].into())
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.is_recursing() { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        self.inside::<V, _>(|inventor| visitor.visit_newtype_struct(inventor))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.items((!self.is_recursing()).into(), visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.items(count, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.inside::<V, _>(|inventor| inventor.items(count, visitor))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let steps = if self.is_recursing() { Vec::new() } else { vec!["value".into(), "key".into()] };
        visitor.visit_map(Items(self, steps))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.inside::<V, _>(|inventor| inventor.fields(names, visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        of: &'static str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let whole_type = type_name::<V>();
        self.variants.extend(names.iter().skip(1).map(|&name| Variant { whole_type, of, name }));
        let chosen = self.choices.get(of).filter(|_| !self.within.contains(&whole_type));
        let place = chosen.and_then(|chosen| names.iter().position(|name| name == chosen)).unwrap_or(0);
        let name = names.get(place).ok_or_else(|| Error::custom("an enum has no variant"))?;
        self.inside::<V, _>(|inventor| {
            inventor.at((*name).into(), |inventor| visitor.visit_enum(Chosen(inventor, place as u32)))
        })
    }
}

/// With the names of those that are still to come, the last first.
struct Items<'a, 'b>(&'a mut Inventor<'b>, Vec<String>);

impl<'de> SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        self.1.pop().map(|step| self.0.at(step, |inventor| seed.deserialize(inventor))).transpose()
    }
}

impl<'de> MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        Ok(self.next_element_seed(seed)?.expect("a value follows its key"))
    }
}

struct Chosen<'a, 'b>(&'a mut Inventor<'b>, u32);

impl<'de> EnumAccess<'de> for Chosen<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(self.1.into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Chosen<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.0.items(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: &[&str], visitor: V) -> Result<V::Value, Error> {
        self.0.fields(names, visitor)
    }
}
