//! Decodes postcard by a released format's schema, into values that name their fields.

use anyhow::{Context, Result, bail, ensure};
use ciborium::Value;
use serde::de::DeserializeOwned;
use serde_reflection::{ContainerFormat, Format, Named, Registry, VariantFormat};

use super::{Stored, upgrade};

/// The types of a released format, as `serde-reflection` has traced them.
pub(super) struct Schema {
    pub format: u32,
    pub types: Registry,
}

/// The schemas of the released formats, by number: those of 0.1.0, 0.2.0, d638dbd3 and 4d26361e. The types of the table
/// of used paths have `used::` before their names.
const RELEASED: [(u32, &str); 4] = [
    (9, include_str!("format-9.json")),
    (10, include_str!("format-10.json")),
    (11, include_str!("format-11.json")),
    (12, include_str!("format-12.json")),
];

thread_local! {
    pub(super) static SCHEMAS: [Schema; RELEASED.len()] = RELEASED.map(|(format, types)| Schema {
        format,
        types: serde_json::from_str(types).expect("a test reads it"),
    });
}

impl Schema {
    /// Gives the value that `bytes` start with, and the rest.
    pub fn take<'a, T: Stored>(&self, mut bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
        let named = Format::TypeName(T::NAME.into());
        let format = if T::IS_LIST { Format::Seq(named.into()) } else { named };
        Ok((self.value(&format, &mut bytes)?.deserialized()?, bytes))
    }

    fn value(&self, format: &Format, input: &mut &[u8]) -> Result<Value> {
        Ok(match format {
            Format::TypeName(name) => {
                let mut value = self.container(name, input)?;
                upgrade::to_today(self.format, name, &mut value);
                value
            }
            Format::Option(inner) if next(input)? => self.value(inner, input)?,
            Format::Option(_) | Format::Unit => Value::Null,
            Format::Seq(item) => self.tuple((0..length(input)?).map(|_| &**item), input)?,
            Format::Tuple(items) => self.tuple(items, input)?,
            Format::TupleArray { content, size } => {
                self.tuple((0..*size).map(|_| &**content), input)?
            }
            Format::Map { key, value } => {
                let count = length(input)?;
                let entry = |_| Ok((self.value(key, input)?, self.value(value, input)?));
                Value::Map((0..count).map(entry).collect::<Result<_>>()?)
            }
            Format::Bool => next::<bool>(input)?.into(),
            Format::U8 => next::<u8>(input)?.into(),
            Format::U16 | Format::U32 | Format::U64 => next::<u64>(input)?.into(),
            Format::I16 | Format::I32 | Format::I64 => next::<i64>(input)?.into(),
            Format::F32 => next::<f32>(input)?.into(),
            Format::F64 => next::<f64>(input)?.into(),
            Format::Str => next::<String>(input)?.into(),
            Format::Bytes => next::<Vec<u8>>(input)?.into(),
            other => bail!("no format has stored a {other:?}"),
        })
    }

    fn container(&self, name: &str, input: &mut &[u8]) -> Result<Value> {
        let variants = match self.types.get(name).with_context(|| format!("it has no {name}"))? {
            ContainerFormat::UnitStruct => return Ok(Value::Null),
            ContainerFormat::NewTypeStruct(inner) => return self.value(inner, input),
            ContainerFormat::TupleStruct(items) => return self.tuple(items, input),
            ContainerFormat::Struct(fields) => return self.fields(fields, input),
            ContainerFormat::Enum(variants) => variants,
        };
        let variant = variants.get(&next(input)?);
        let Named { name, value } = variant.with_context(|| format!("no such {name}"))?;
        let content = match value {
            VariantFormat::Unit | VariantFormat::Variable(_) => return Ok(name.as_str().into()),
            VariantFormat::NewType(inner) => self.value(inner, input)?,
            VariantFormat::Tuple(items) => self.tuple(items, input)?,
            VariantFormat::Struct(fields) => self.fields(fields, input)?,
        };
        Ok(Value::Map(vec![(name.as_str().into(), content)]))
    }

    fn tuple<'f>(
        &self,
        items: impl IntoIterator<Item = &'f Format>,
        input: &mut &[u8],
    ) -> Result<Value> {
        items.into_iter().map(|it| self.value(it, input)).collect::<Result<_>>().map(Value::Array)
    }

    fn fields(&self, fields: &[Named<Format>], input: &mut &[u8]) -> Result<Value> {
        let field =
            |it: &Named<Format>| Ok((it.name.as_str().into(), self.value(&it.value, input)?));
        fields.iter().map(field).collect::<Result<_>>().map(Value::Map)
    }
}

fn next<T: DeserializeOwned>(input: &mut &[u8]) -> Result<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input)?;
    Ok(value)
}

fn length(input: &mut &[u8]) -> Result<usize> {
    let length = next(input)?;
    ensure!(length <= input.len(), "a list is longer than what holds it");
    Ok(length)
}
