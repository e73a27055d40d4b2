//! Vectors, read straight from an array of numbers or from base64, and written as base64.

mod token_values;

use std::{borrow::Cow, fmt, sync::LazyLock};

use base64::{
    Engine,
    engine::{self, DecodePaddingMode, GeneralPurposeConfig},
};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor, value::MapAccessDeserializer},
};
use tidemark_core::{TokenBits, round_to_bytes};
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{
        RefOr,
        schema::{OneOfBuilder, Schema},
    },
};
use zerocopy::IntoBytes;

pub use self::token_values::TokenValues;
use crate::ApiError;

const PADDING: GeneralPurposeConfig =
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent);

#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
static BASE64: LazyLock<engine::Simd> = LazyLock::new(|| engine::Simd::standard(PADDING));
#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
static BASE64: LazyLock<engine::GeneralPurpose> =
    LazyLock::new(|| engine::GeneralPurpose::new(&base64::alphabet::STANDARD, PADDING));

/// One vector. Parsing has checked that its values are finite.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Vector(pub Vec<f32>);

impl Vector {
    /// The values, if there are as many as the cluster has dimensions.
    pub fn checked(&self, dims: usize) -> Result<&[f32], ApiError> {
        match self.0.len() {
            found if found == dims => Ok(&self.0),
            found => Err(ApiError::invalid(format!(
                "`vector` has {found} dimensions, but this cluster's dense vectors have {dims}"
            ))),
        }
    }
}

/// Token vectors, row after row. Parsing has checked that the values are finite.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tokens {
    pub values: TokenValues,
    /// The length of every row. Base64 does not tell it.
    pub dims: Option<usize>,
}

impl Tokens {
    pub fn new(values: Vec<f32>, dims: usize) -> Self {
        Self { values: values.into(), dims: Some(dims) }
    }

    /// The values, if they pass [`Self::check_shape`].
    pub fn checked(&self, dims: usize, max_rows: usize) -> Result<&[f32], ApiError> {
        self.check_shape(dims, max_rows).map(|()| &*self.values)
    }

    /// Says whether the values make from one to `max_rows` rows of the cluster's dimensions.
    pub fn check_shape(&self, dims: usize, max_rows: usize) -> Result<(), ApiError> {
        let count = self.values.count();
        if let Some(found) = self.dims.filter(|&found| found != dims) {
            return Err(ApiError::invalid(format!(
                "`tokens` has vectors of {found} dimensions, but this cluster's token vectors have {dims}"
            )));
        }
        if count == 0 {
            return Err(ApiError::invalid("`tokens` is empty; send at least one vector"));
        }
        if !count.is_multiple_of(dims) {
            return Err(ApiError::invalid(format!(
                "`tokens` has {count} values, which is no multiple of this cluster's {dims} token dimensions"
            )));
        }
        if count / dims > max_rows {
            let rows = count / dims;
            return Err(ApiError::too_large(format!("`tokens` has {rows} vectors; the limit is {max_rows}")));
        }
        Ok(())
    }
}

/// The token vectors that a cluster of these bits scores, and gives back, once this client has put `values`. Under
/// eight bits that depends on every bit that the gateway gets, so the rounding on the way there is repeated too.
pub fn tokens_as_stored(bits: TokenBits, values: &[f32], dims: usize) -> Vec<f32> {
    if bits == TokenBits::Eight {
        return values.to_vec();
    }
    let given = Tokens::new(values.to_vec(), dims);
    let received = ByteTokens::round(&given).and_then(|sent| sent.decode::<de::value::Error>().ok());
    bits.as_stored(&received.unwrap_or(given).values, dims)
}

fn serialize_base64<S: Serializer>(values: &[f32], serializer: S) -> Result<S::Ok, S::Error> {
    let bytes: Vec<[u8; 4]> = values.iter().map(|value| value.to_le_bytes()).collect();
    serializer.serialize_str(&BASE64.encode(bytes.as_flattened()))
}

impl Serialize for Vector {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_base64(&self.0, serializer)
    }
}

impl Serialize for Tokens {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_base64(&self.values, serializer)
    }
}

/// Token vectors as a byte a dimension, which is how the index stores them: under a third of the size of floats.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ByteTokens<'a> {
    /// Base64 of signed bytes, row after row.
    #[serde(borrow)]
    #[schema(value_type = String)]
    int8: Cow<'a, str>,
    /// For each row, what its bytes are multiplied by.
    scales: Vector,
}

impl ByteTokens<'_> {
    /// Nothing, if a byte is too coarse for these vectors, or they are malformed, which the gateway will explain.
    fn round(tokens: &Tokens) -> Option<Self> {
        let count = tokens.values.len();
        let dims = tokens.dims.filter(|&dims| dims > 0 && count > 0 && count.is_multiple_of(dims))?;
        let mut bytes = vec![0; count];
        let round = |(row, out): (&[f32], &mut [u8])| {
            let peak = row.iter().map(|value| value.abs().to_bits()).max().map_or(0.0, f32::from_bits);
            let scale = peak / f32::from(i8::MAX);
            (scale.is_normal() && round_to_bytes(row, scale, out)).then_some(scale)
        };
        let scales = tokens.values.chunks(dims).zip(bytes.chunks_mut(dims)).map(round);
        Some(Self { scales: Vector(scales.collect::<Option<_>>()?), int8: BASE64.encode(bytes).into() })
    }

    fn decode<E: de::Error>(self) -> Result<Tokens, E> {
        let bytes =
            BASE64.decode(&*self.int8).map_err(|error| E::custom(format_args!("bad base64: {error}")))?;
        let (count, rows) = (bytes.len(), self.scales.0.len());
        if count == 0 || !count.is_multiple_of(rows) {
            return Err(E::custom(format_args!(
                "`int8` has {count} values, which make no {rows} equal rows"
            )));
        }
        let may_overflow = self.scales.0.iter().any(|scale| !(scale * f32::from(i8::MIN)).is_finite());
        let values = TokenValues::of_bytes(bytes, self.scales.0);
        if may_overflow {
            Append(&mut values.to_vec()).check_finite(0)?;
        }
        Ok(Tokens { values, dims: Some(count / rows) })
    }
}

/// Writes a put's tokens. The index would round them anyway, and they are most of a bulk load's bytes.
pub(crate) fn serialize_to_store<S: Serializer>(tokens: &Option<Tokens>, out: S) -> Result<S::Ok, S::Error> {
    match tokens.as_ref().and_then(ByteTokens::round) {
        Some(rounded) => rounded.serialize(out),
        None => tokens.serialize(out),
    }
}

/// Appends one vector's values to a buffer.
struct Append<'a>(&'a mut Vec<f32>);

impl Append<'_> {
    fn check_finite<E: de::Error>(&self, start: usize) -> Result<(), E> {
        let added = &self.0[start..];
        // Without an early exit, this vectorises.
        if added.iter().fold(true, |finite, value| finite & value.is_finite()) {
            return Ok(());
        }
        let place = added.iter().take_while(|value| value.is_finite()).count();
        Err(E::custom(format_args!("the value at place {place} is not a finite float32")))
    }
}

impl<'de> DeserializeSeed<'de> for Append<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Append<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a vector: an array of numbers, or a base64 string of little-endian float32")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<(), E> {
        let start = self.0.len();
        self.0.resize(start + base64::decoded_len_estimate(text.len()).div_ceil(size_of::<f32>()), 0.0);
        let decoded = BASE64.decode_slice(text, self.0[start..].as_mut_bytes());
        let length = decoded.map_err(|error| E::custom(format_args!("bad base64: {error}")))?;
        if !length.is_multiple_of(size_of::<f32>()) {
            return Err(E::custom(format_args!("the base64 holds {length} bytes, but each float32 takes 4")));
        }
        self.0.truncate(start + length / size_of::<f32>());
        self.0[start..].iter_mut().for_each(|value| *value = f32::from_le_bytes(value.to_ne_bytes()));
        self.check_finite(start)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut values: A) -> Result<(), A::Error> {
        let start = self.0.len();
        while let Some(value) = values.next_element()? {
            self.0.push(value);
        }
        self.check_finite(start)
    }
}

impl<'de> Deserialize<'de> for Vector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut values = Vec::new();
        Append(&mut values).deserialize(deserializer)?;
        Ok(Self(values))
    }
}

struct TokensVisitor;

impl<'de> Visitor<'de> for TokensVisitor {
    type Value = Tokens;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an array of vectors, one base64 string of all the rows, or `int8` and `scales`")
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Tokens, A::Error> {
        ByteTokens::deserialize(MapAccessDeserializer::new(map))?.decode()
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Tokens, E> {
        let mut values = Vec::new();
        Append(&mut values).visit_str(text)?;
        Ok(Tokens { values: values.into(), dims: None })
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut rows: A) -> Result<Tokens, A::Error> {
        let (mut values, mut first_length, mut start) = (Vec::new(), None, 0);
        while rows.next_element_seed(Append(&mut values))?.is_some() {
            let length = values.len() - start;
            let dims = *first_length.get_or_insert(length);
            if length != dims {
                let problem = format_args!("one token vector has {dims} dimensions and another {length}");
                return Err(de::Error::custom(problem));
            }
            start += length;
        }
        Ok(Tokens { values: values.into(), dims: first_length })
    }
}

impl<'de> Deserialize<'de> for Tokens {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(TokensVisitor)
    }
}

fn one_of(forms: impl IntoIterator<Item = RefOr<Schema>>, description: &str) -> RefOr<Schema> {
    let choice =
        forms.into_iter().fold(OneOfBuilder::new(), OneOfBuilder::item).description(Some(description));
    Schema::OneOf(choice.build()).into()
}

impl ToSchema for Vector {}

impl PartialSchema for Vector {
    fn schema() -> RefOr<Schema> {
        let description = "An array of numbers, or base64 of little-endian float32.";
        one_of([Vec::<f32>::schema(), String::schema()], description)
    }
}

impl ToSchema for Tokens {}

impl PartialSchema for Tokens {
    fn schema() -> RefOr<Schema> {
        let rows = utoipa::openapi::ArrayBuilder::new().items(Vector::schema());
        let description = "An array of vectors, one base64 string of all the rows, or bytes with scales.";
        one_of([rows.into(), String::schema(), ByteTokens::schema()], description)
    }
}
