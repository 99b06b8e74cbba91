//! For tests: values of every shape that a release may have stored.

mod today;

use logstep_store::log::FORMAT;
use serde::Serialize;
use serde_reflection::{ContainerFormat, Format, Named, Registry, VariantFormat};

use super::{MARK, Stored, UNMARKED_FORMAT, schema::SCHEMAS, take};

/// Panics if today's format has been released, and the type has changed since. Prints the type's lines of a
/// schema, for `scripts/freeze-format.sh`.
pub fn hold<T: Stored>() {
    SCHEMAS.with(|schemas| {
        let released = schemas.iter().find(|it| it.format == FORMAT);
        for (name, shape) in today::types::<T>() {
            let line = serde_json::to_string(&shape).expect("it is plain data");
            println!("schema: \"{name}\": {line}");
            assert!(
                released.is_none_or(|it| it.types.get(&name) == Some(&shape)),
                "{name} has changed since format {FORMAT} was released: raise `log::FORMAT`"
            );
        }
    });
}

/// As [`hold`], and also panics unless today's type reads whatever the releases that had it could write.
pub fn read<T: Stored>() {
    hold::<T>();
    SCHEMAS.with(|schemas| {
        let has_it = Vec::from_iter(schemas.iter().filter(|it| it.types.contains_key(T::NAME)));
        assert!(!has_it.is_empty(), "no release has stored a {}", T::NAME);
        for schema in has_it {
            let mark = postcard::to_stdvec(&(MARK, schema.format)).expect("it is plain data");
            read_of::<T>(&schema.types, if schema.format == UNMARKED_FORMAT { &[] } else { &mark });
        }
    });
}

fn read_of<T: Stored>(types: &Registry, mark: &[u8]) {
    for seed in 0..500 {
        let mut example =
            Example { types, rng: fastrand::Rng::with_seed(seed), bytes: mark.to_vec() };
        example.value(&Format::TypeName(T::NAME.into()));
        match take::<T>(&example.bytes) {
            Ok((_, rest)) => assert!(rest.is_empty()),
            Err(error) => panic!("{error:#}. See crates/protocol/src/stored.rs for what to do"),
        }
    }
}

/// A value as a release would have written it, with variants and options chosen at random.
struct Example<'a> {
    types: &'a Registry,
    rng: fastrand::Rng,
    bytes: Vec<u8>,
}

impl Example<'_> {
    fn value(&mut self, format: &Format) {
        match format {
            Format::TypeName(name) => self.container(&self.types[name]),
            Format::Option(inner) | Format::Seq(inner) => self.none_or_one(&[inner]),
            Format::Map { key, value } => self.none_or_one(&[key, value]),
            Format::Tuple(items) => items.iter().for_each(|it| self.value(it)),
            Format::TupleArray { content, size } => (0..*size).for_each(|_| self.value(content)),
            Format::Unit => {}
            Format::F32 => self.push(1f32),
            Format::F64 => self.push(1f64),
            Format::Str | Format::Bytes => self.push("text"),
            _ => self.push(1u8),
        }
    }

    fn container(&mut self, container: &ContainerFormat) {
        match container {
            ContainerFormat::UnitStruct => {}
            ContainerFormat::NewTypeStruct(inner) => self.value(inner),
            ContainerFormat::TupleStruct(items) => items.iter().for_each(|it| self.value(it)),
            ContainerFormat::Struct(fields) => self.fields(fields),
            ContainerFormat::Enum(variants) => {
                let (number, variant) = self.rng.choice(variants).expect("it has variants");
                self.push(number);
                match &variant.value {
                    VariantFormat::Unit | VariantFormat::Variable(_) => {}
                    VariantFormat::NewType(inner) => self.value(inner),
                    VariantFormat::Tuple(items) => items.iter().for_each(|it| self.value(it)),
                    VariantFormat::Struct(fields) => self.fields(fields),
                }
            }
        }
    }

    fn fields(&mut self, fields: &[Named<Format>]) {
        fields.iter().for_each(|field| self.value(&field.value));
    }

    fn none_or_one(&mut self, entry: &[&Format]) {
        let has_one = self.rng.u8(..4) > 0;
        self.push(has_one);
        entry.iter().filter(|_| has_one).for_each(|it| self.value(it));
    }

    fn push(&mut self, value: impl Serialize) {
        self.bytes.extend(postcard::to_stdvec(&value).expect("it is plain data"));
    }
}
