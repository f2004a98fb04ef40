//! An object's metadata, in a form that takes about as much memory as its encoding.
//!
//! The generated type would keep the attributes in a map of strings. The 4 KiB that a request may
//! carry can hold 680 attributes, and such a map of them takes 85 KB. Servers hold metadata for as
//! long as an upload lasts, and copy it at the commit, so this type is written by hand.

use std::fmt;

use prost::bytes::{Buf, BufMut};
use prost::encoding::{self, DecodeContext, WireType};
use prost::{DecodeError, Message};

/// What an application stores beside an object's bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Metadata {
    /// The media type of the bytes, if the application gave one.
    pub content_type: String,
    /// Anything else.
    pub attributes: Attributes,
}

/// A map from names to values, in order of name.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Attributes {
    /// Each name and then its value, with nothing between them.
    text: String,
    /// Where in `text` each name and its value start.
    starts: Vec<(u32, u32)>,
}

impl Attributes {
    /// The value that `name` has.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.find(name).ok().map(|index| self.entry(index).1)
    }

    /// Gives `name` this value, in place of any that it had.
    pub fn insert(&mut self, name: &str, value: &str) {
        let found = self.find(name);
        let (Ok(index) | Err(index)) = found;
        let next = index + usize::from(found.is_ok());
        let (start, end) = (self.start_of(index), self.start_of(next));
        self.text.replace_range(start..end, &[name, value].concat());

        let growth = ((name.len() + value.len()) as u32).wrapping_sub((end - start) as u32);
        for (name, value) in &mut self.starts[next..] {
            (*name, *value) = (name.wrapping_add(growth), value.wrapping_add(growth));
        }
        self.starts.splice(index..next, [(start as u32, (start + name.len()) as u32)]);
    }

    /// The names and their values.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&str, &str)> {
        (0..self.starts.len()).map(|index| self.entry(index))
    }

    /// A copy in another kind of collection, such as a `BTreeMap`.
    pub fn to_map<M: FromIterator<(String, String)>>(&self) -> M {
        self.iter().map(|(name, value)| (name.to_owned(), value.to_owned())).collect()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    fn find(&self, name: &str) -> Result<usize, usize> {
        self.starts
            .binary_search_by(|&(start, end)| self.text[start as usize..end as usize].cmp(name))
    }

    fn entry(&self, index: usize) -> (&str, &str) {
        let (name, value) = (self.start_of(index), self.starts[index].1 as usize);
        (&self.text[name..value], &self.text[value..self.start_of(index + 1)])
    }

    fn start_of(&self, index: usize) -> usize {
        self.starts.get(index).map_or(self.text.len(), |&(name, _)| name as usize)
    }
}

impl FromIterator<(String, String)> for Attributes {
    fn from_iter<I: IntoIterator<Item = (String, String)>>(entries: I) -> Self {
        let mut attributes = Self::default();
        entries.into_iter().for_each(|(name, value)| attributes.insert(&name, &value));
        attributes
    }
}

impl<const N: usize> From<[(String, String); N]> for Attributes {
    fn from(entries: [(String, String); N]) -> Self {
        entries.into_iter().collect()
    }
}

impl fmt::Debug for Attributes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

// The numbers of the fields in `object.proto`, and of those in an entry of any protobuf map.
const CONTENT_TYPE: u32 = 1;
const ATTRIBUTES: u32 = 2;
const NAME: u32 = 1;
const VALUE: u32 = 2;

#[derive(Message)]
struct Entry {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(string, tag = "2")]
    value: String,
}

/// The encoding must stay exactly that of the generated type: receipts keep a digest of it (O-17).
impl Message for Metadata {
    fn encode_raw(&self, out: &mut impl BufMut) {
        encode_text(CONTENT_TYPE, &self.content_type, out);
        for (name, value) in self.attributes.iter() {
            encode_header(ATTRIBUTES, text_len(name) + text_len(value), out);
            encode_text(NAME, name, out);
            encode_text(VALUE, value, out);
        }
    }

    fn merge_field(
        &mut self,
        field: u32,
        wire_type: WireType,
        input: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        match field {
            CONTENT_TYPE => {
                encoding::string::merge(wire_type, &mut self.content_type, input, context)
            }
            ATTRIBUTES => {
                let mut entry = Entry::default();
                encoding::message::merge(wire_type, &mut entry, input, context)?;
                self.attributes.insert(&entry.name, &entry.value);
                Ok(())
            }
            _ => encoding::skip_field(wire_type, field, input, context),
        }
    }

    fn encoded_len(&self) -> usize {
        let entry_len = |(name, value)| field_len(text_len(name) + text_len(value));
        text_len(&self.content_type) + self.attributes.iter().map(entry_len).sum::<usize>()
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}

fn encode_header(field: u32, length: usize, out: &mut impl BufMut) {
    encoding::encode_key(field, WireType::LengthDelimited, out);
    encoding::encode_varint(length as u64, out);
}

/// An empty string is left out.
fn encode_text(field: u32, text: &str, out: &mut impl BufMut) {
    if !text.is_empty() {
        encode_header(field, text.len(), out);
        out.put_slice(text.as_bytes());
    }
}

fn text_len(text: &str) -> usize {
    if text.is_empty() { 0 } else { field_len(text.len()) }
}

/// With its key, which takes one byte, and its length.
fn field_len(length: usize) -> usize {
    1 + prost::length_delimiter_len(length) + length
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[derive(Message)]
    struct Generated {
        #[prost(string, tag = "1")]
        content_type: String,
        #[prost(btree_map = "string, string", tag = "2")]
        attributes: BTreeMap<String, String>,
    }

    #[test]
    fn o_17_it_decodes_and_encodes_exactly_as_the_generated_type_does() {
        let texts = ["m", "", "é✓", &"long".repeat(50), "a", "mm"].map(str::to_owned);
        // Messages that are joined are merged, so names come out of order and more than once.
        let mut input = Vec::new();
        for step in 0..texts.len() * texts.len() {
            let [name, value] = [step * 5, step + step / 6].map(|at| texts[at % 6].clone());
            let content_type = texts[step % 4].clone();
            input.extend(
                Generated { content_type, attributes: [(name, value)].into() }.encode_to_vec(),
            );

            let (ours, theirs) =
                (Metadata::decode(&*input).unwrap(), Generated::decode(&*input).unwrap());
            assert_eq!(ours.encode_to_vec(), theirs.encode_to_vec());
            assert_eq!(ours.encoded_len(), theirs.encoded_len());
            assert_eq!(ours.attributes.to_map::<BTreeMap<_, _>>(), theirs.attributes);
            assert_eq!(ours.attributes.get("m"), theirs.attributes.get("m").map(String::as_str));
        }
    }
}
