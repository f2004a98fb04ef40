//! `prost`, extended so that a message's field can be a [`NodeId`](crate::NodeId) or another
//! [`Number`], or a list of them. Such a field has exactly the bytes of a plain integer field.
//!
//! prost's derive macro knows only its own types for integer fields, but takes any type for a field
//! that is declared `message, required`, and calls `encoding::message` in the module that
//! `prost_path` names. So a struct opts in like this:
//!
//! ```
//! #[derive(prost::Message)]
//! #[prost(prost_path = "keelhaul_model::proto")]
//! struct Example {
//!     #[prost(message, required, tag = "1")]
//!     node: keelhaul_model::NodeId,
//! }
//! ```
//!
//! `build.rs` does the same for the messages of the `.proto` files.

pub use prost::*;

/// A type that protobuf carries as an unsigned integer.
pub trait Number: Copy {
    /// Drops the bits that do not fit, as protobuf does.
    fn from_varint(value: u64) -> Self;
    /// The integer that stands for it.
    fn to_varint(self) -> u64;
}

#[doc(hidden)]
pub mod encoding {
    pub use prost::encoding::*;

    pub mod message {
        use prost::bytes::{Buf, BufMut};
        pub use prost::encoding::message::{encoded_len_repeated, merge_repeated};
        use prost::encoding::{
            DecodeContext, WireType, encode_key, encode_varint, encoded_len_varint, key_len,
            message, uint64,
        };
        use prost::{DecodeError, Message};

        use crate::Paged;
        use crate::proto::Number;

        type Merged = Result<(), DecodeError>;

        pub fn encode<K>(tag: u32, field: &impl Field<K>, buf: &mut impl BufMut) {
            field.put(tag, buf);
        }

        pub fn encoded_len<K>(tag: u32, field: &impl Field<K>) -> usize {
            field.size(tag)
        }

        pub fn merge<K>(
            wire_type: WireType,
            field: &mut impl Field<K>,
            buf: &mut impl Buf,
            context: DecodeContext,
        ) -> Merged {
            field.take(wire_type, buf, context)
        }

        /// `Kind` only keeps the implementations from overlapping. It is always inferred.
        pub trait Field<Kind> {
            fn put(&self, tag: u32, buf: &mut impl BufMut);
            fn size(&self, tag: u32) -> usize;
            fn take(&mut self, wire: WireType, buf: &mut impl Buf, cx: DecodeContext) -> Merged;
        }

        pub enum Nested {}
        pub enum Scalar {}
        pub enum Packed {}
        pub enum Repeated {}

        impl<M: Message> Field<Nested> for M {
            fn put(&self, tag: u32, buf: &mut impl BufMut) {
                message::encode(tag, self, buf);
            }

            fn size(&self, tag: u32) -> usize {
                message::encoded_len(tag, self)
            }

            fn take(&mut self, wire: WireType, buf: &mut impl Buf, cx: DecodeContext) -> Merged {
                message::merge(wire, self, buf, cx)
            }
        }

        /// As in proto3, a zero is left out.
        impl<N: Number> Field<Scalar> for N {
            fn put(&self, tag: u32, buf: &mut impl BufMut) {
                if self.to_varint() != 0 {
                    uint64::encode(tag, &self.to_varint(), buf);
                }
            }

            fn size(&self, tag: u32) -> usize {
                match self.to_varint() {
                    0 => 0,
                    value => uint64::encoded_len(tag, &value),
                }
            }

            fn take(&mut self, wire: WireType, buf: &mut impl Buf, cx: DecodeContext) -> Merged {
                let mut value = 0;
                uint64::merge(wire, &mut value, buf, cx)?;
                *self = N::from_varint(value);
                Ok(())
            }
        }

        impl<N: Number> Field<Packed> for Vec<N> {
            fn put(&self, tag: u32, buf: &mut impl BufMut) {
                if !self.is_empty() {
                    encode_key(tag, WireType::LengthDelimited, buf);
                    encode_varint(packed_len(self) as u64, buf);
                    self.iter().for_each(|number| encode_varint(number.to_varint(), buf));
                }
            }

            fn size(&self, tag: u32) -> usize {
                match packed_len(self) {
                    0 => 0,
                    length => key_len(tag) + encoded_len_varint(length as u64) + length,
                }
            }

            fn take(&mut self, wire: WireType, buf: &mut impl Buf, cx: DecodeContext) -> Merged {
                let mut values = Vec::new();
                uint64::merge_repeated(wire, &mut values, buf, cx)?;
                self.extend(values.into_iter().map(N::from_varint));
                Ok(())
            }
        }

        impl<M: Message + Default + Clone> Field<Repeated> for Paged<M> {
            fn put(&self, tag: u32, buf: &mut impl BufMut) {
                self.iter().for_each(|item| message::encode(tag, item, buf));
            }

            fn size(&self, tag: u32) -> usize {
                self.pages().map(|page| encoded_len_repeated(tag, page)).sum()
            }

            fn take(&mut self, wire: WireType, buf: &mut impl Buf, cx: DecodeContext) -> Merged {
                let mut item = M::default();
                message::merge(wire, &mut item, buf, cx).map(|()| self.push(item))
            }
        }

        fn packed_len(numbers: &[impl Number]) -> usize {
            numbers.iter().map(|number| encoded_len_varint(number.to_varint())).sum()
        }
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use crate::cluster::Group;
    use crate::{Epoch, NodeId};

    #[derive(PartialEq, Message)]
    struct PlainGroup {
        #[prost(uint64, tag = "1")]
        epoch: u64,
        #[prost(uint32, repeated, tag = "2")]
        members: Vec<u32>,
    }

    #[test]
    fn typed_fields_have_the_bytes_of_plain_ones() {
        for epoch in [0, 1, 300, u64::MAX] {
            for members in [vec![], vec![0], vec![1, 200, u32::MAX], vec![70_000; 100]] {
                let typed = Group {
                    epoch: Epoch(epoch),
                    members: members.iter().copied().map(NodeId).collect(),
                    ..Group::default()
                };
                let bytes = PlainGroup { epoch, members }.encode_to_vec();
                assert_eq!(typed.encode_to_vec(), bytes);
                assert_eq!(typed.encoded_len(), bytes.len());
                assert_eq!(Group::decode(&*bytes).unwrap(), typed);
            }
        }
    }
}
