//! Parses a JSON array without holding its elements in memory.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

struct ElementVisitor<T, F>(F, PhantomData<T>);

impl<'de, T: Deserialize<'de>, F: FnMut(T)> Visitor<'de> for ElementVisitor<T, F> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut elements: A) -> Result<(), A::Error> {
        while let Some(element) = elements.next_element()? {
            self.0(element);
        }
        Ok(())
    }
}

/// Calls `visit` with each element of the array that is the whole of `input`.
pub(super) fn visit_elements<'de, T: Deserialize<'de>>(
    mut input: serde_json::Deserializer<impl serde_json::de::Read<'de>>,
    visit: impl FnMut(T),
) -> serde_json::Result<()> {
    input.deserialize_seq(ElementVisitor(visit, PhantomData))?;
    input.end()
}
