//! The schema of today's types, traced from values that are made up at random.
//!
//! `serde-reflection` can explore a type by itself, but not the enums within another enum's variants.

use fastrand::Rng;
use serde::de::{
    self, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess, SeqAccess,
    VariantAccess, Visitor, value::Error,
};
use serde_reflection::{
    ContainerFormat, Format, FormatHolder, Registry, Samples, Tracer, TracerConfig,
};

use super::Stored;

/// Enough to meet each variant of an enum that lies within two others.
const VALUES: usize = 20_000;

/// The shapes of `T` and of all that it holds, under the names that they have in a schema.
pub(super) fn types<T: Stored>() -> Registry {
    let mut tracer = Tracer::new(TracerConfig::default());
    let (mut samples, mut rng, mut outermost) = (Samples::new(), Rng::with_seed(0), None);
    // Some values cannot be made, such as a path of Windows.
    for value in (0..VALUES).filter_map(|_| T::deserialize(MadeUp(&mut rng)).ok()) {
        outermost = Some(tracer.trace_value(&mut samples, &value).expect("it is plain data").0);
    }
    let mut types = tracer.registry().expect("every option and list has had an item");
    let name = T::NAME.rsplit("::").next().expect("a split has a piece");
    match outermost.expect("some value can be made") {
        Format::Tuple(items) => {
            drop(types.insert(name.into(), ContainerFormat::TupleStruct(items)))
        }
        format => assert_eq!(format, Format::TypeName(name.into())),
    }
    let prefix = T::NAME.strip_suffix(name).expect("that is its end");
    types
        .into_iter()
        .map(|(name, shape)| (format!("{prefix}{name}"), named(prefix, shape)))
        .collect()
}

fn named(prefix: &str, mut shape: ContainerFormat) -> ContainerFormat {
    let mut rename = |format: &mut Format| {
        if let Format::TypeName(name) = format {
            name.insert_str(0, prefix);
        }
        Ok(())
    };
    shape.visit_mut(&mut rename).expect("it is known throughout");
    shape
}

/// Gives every option, list and map one item, and picks each variant at random.
struct MadeUp<'a>(&'a mut Rng);

/// So many items of a list, or entries of a map.
struct Items<'a>(&'a mut Rng, usize);

/// The variant of this number.
struct Variant<'a>(&'a mut Rng, u32);

impl<'de> Deserializer<'de> for MadeUp<'_> {
    type Error = Error;

    serde::forward_to_deserialize_any! {
        i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 identifier ignored_any
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u8(self.0.u8(1..4))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.0.bool())
    }

    fn deserialize_char<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_char('t')
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_str("text")
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bytes(b"text")
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self.0, length))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Items(self.0, 1))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let number = self.0.u32(..variants.len() as u32);
        visitor.visit_enum(Variant(self.0, number))
    }
}

impl<'de> SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(MadeUp(self.0)).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(MadeUp(self.0))
    }
}

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = MadeUp<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, MadeUp<'a>), Error> {
        let number: de::value::U32Deserializer<Error> = self.1.into_deserializer();
        Ok((seed.deserialize(number)?, MadeUp(self.0)))
    }
}

impl<'de> VariantAccess<'de> for MadeUp<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }
}
