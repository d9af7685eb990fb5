//! One SQLite value.

use std::fmt;
use std::sync::LazyLock;

use base64::Engine;
use base64::engine::Simd;
use base64::engine::general_purpose::NO_PAD_INDIFFERENT;
use serde::de::{self, IgnoredAny, MapAccess, Visitor};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;

use crate::json::Decimal;

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Value {
    #[default]
    Null,
    Integer(i64),
    Float(f64),
    Text(String),
    Blob(Vec<u8>),
}

macro_rules! value_from {
    ($($source:ty => $variant:ident),*) => {$(
        impl From<$source> for Value {
            fn from(value: $source) -> Self {
                Self::$variant(value.into())
            }
        }
    )*};
}

value_from!(i64 => Integer, i32 => Integer, f64 => Float, String => Text, &str => Text, Vec<u8> => Blob, &[u8] => Blob);

impl Value {
    pub fn as_integer(&self) -> Option<i64> {
        if let Self::Integer(integer) = self { Some(*integer) } else { None }
    }

    pub fn as_text(&self) -> Option<&str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }
}

pub(crate) static BASE64: LazyLock<Simd> = LazyLock::new(|| Simd::standard(NO_PAD_INDIFFERENT));

/// JSON has no infinity, but JavaScript reads these literals as one.
static INFINITIES: LazyLock<[Box<RawValue>; 2]> = LazyLock::new(|| {
    ["1e999", "-1e999"]
        .map(|literal| RawValue::from_string(literal.into()).expect("the literal is valid JSON"))
});

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        fn tagged<S: Serializer>(
            serializer: S,
            kind: &str,
            key: &'static str,
            value: &impl Serialize,
        ) -> Result<S::Ok, S::Error> {
            let mut object = serializer.serialize_struct("Value", 2)?;
            object.serialize_field("type", kind)?;
            object.serialize_field(key, value)?;
            object.end()
        }
        match self {
            Self::Integer(integer) => tagged(serializer, "integer", "value", &Decimal(*integer)),
            Self::Float(float) if float.is_finite() => tagged(serializer, "float", "value", float),
            Self::Float(float) if float.is_infinite() => {
                tagged(serializer, "float", "value", &INFINITIES[usize::from(*float < 0.0)])
            }
            Self::Text(text) => tagged(serializer, "text", "value", text),
            Self::Blob(blob) => tagged(serializer, "blob", "base64", &BASE64.encode(blob)),
            // SQLite, too, takes NaN for NULL.
            Self::Null | Self::Float(_) => {
                let mut object = serializer.serialize_struct("Value", 1)?;
                object.serialize_field("type", "null")?;
                object.end()
            }
        }
    }
}

#[derive(Deserialize)]
#[serde(field_identifier, rename_all = "snake_case")]
enum Key {
    Type,
    Value,
    Base64,
    #[serde(other)]
    Other,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Null,
    Integer,
    Float,
    Text,
    Blob,
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(ValueVisitor)
    }
}

struct ValueVisitor;

impl<'de> Visitor<'de> for ValueVisitor {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a value with a `type`")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Value, A::Error> {
        let (mut kind, mut value, mut base64) = (None, None, None::<String>);
        // Floats stay raw because serde_json refuses 1e999. Anything else is raw only if it precedes its type.
        let mut raw: Option<Box<RawValue>> = None;
        while let Some(key) = map.next_key()? {
            match (key, kind) {
                (Key::Type, None) => kind = Some(map.next_value()?),
                (Key::Type, Some(_)) => return Err(de::Error::duplicate_field("type")),
                (Key::Value, Some(Kind::Integer)) => {
                    value = Some(Value::Integer(map.next_value::<Decimal>()?.0))
                }
                (Key::Value, Some(Kind::Text)) => value = Some(Value::Text(map.next_value()?)),
                (Key::Value, _) => raw = Some(map.next_value()?),
                (Key::Base64, _) => base64 = map.next_value()?,
                (Key::Other, _) => _ = map.next_value::<IgnoredAny>()?,
            }
        }
        if let Some(value) = value {
            return Ok(value);
        }
        let raw = || raw.as_deref().map(RawValue::get).ok_or_else(|| de::Error::missing_field("value"));
        Ok(match kind.ok_or_else(|| de::Error::missing_field("type"))? {
            Kind::Null => Value::Null,
            Kind::Integer => {
                Value::Integer(serde_json::from_str::<Decimal>(raw()?).map_err(de::Error::custom)?.0)
            }
            Kind::Float => Value::Float(
                raw()?.parse().map_err(|_| de::Error::custom("a float's value must be a number"))?,
            ),
            Kind::Text => Value::Text(serde_json::from_str(raw()?).map_err(de::Error::custom)?),
            Kind::Blob => {
                let base64 = base64.ok_or_else(|| de::Error::missing_field("base64"))?;
                Value::Blob(BASE64.decode(base64).map_err(|_| de::Error::custom("a blob must be in base64"))?)
            }
        })
    }
}
