//! The few messages and fields of etcd's v3 API that the engine uses.
//!
//! A protobuf `oneof` is the same on the wire as optional fields of which one is set.

use bytes::Bytes;
use prost::Message;

pub(super) const TXN: &str = "/etcdserverpb.KV/Txn";
pub(super) const STATUS: &str = "/etcdserverpb.Maintenance/Status";

#[derive(Clone, PartialEq, Message)]
pub(super) struct TxnRequest {
    #[prost(message, repeated, tag = "1")]
    pub(super) compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub(super) success: Vec<RequestOp>,
}

/// Always a test for equality.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Compare {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes = "bytes", tag = "3")]
    key: Bytes,
    #[prost(int64, optional, tag = "4")]
    version: Option<i64>,
    #[prost(bytes = "bytes", optional, tag = "7")]
    value: Option<Bytes>,
}

impl Compare {
    const VERSION: i32 = 0;
    const VALUE: i32 = 3;

    pub(super) fn new((key, value): (Bytes, Option<Bytes>)) -> Self {
        match value {
            Some(_) => Self { target: Self::VALUE, key, version: None, value },
            None => Self { target: Self::VERSION, key, version: Some(0), value },
        }
    }
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct RequestOp {
    #[prost(message, optional, tag = "1")]
    range: Option<RangeRequest>,
    #[prost(message, optional, tag = "2")]
    put: Option<Put>,
    #[prost(message, optional, tag = "3")]
    delete: Option<Delete>,
    #[prost(message, optional, tag = "4")]
    txn: Option<TxnRequest>,
}

impl RequestOp {
    /// With an empty `end`, just the one key. Linearizable, which is etcd's default.
    pub(super) fn read(key: Bytes, end: Bytes, limit: usize) -> Self {
        Self { range: Some(RangeRequest { key, end, limit: limit as i64 }), ..Self::default() }
    }

    pub(super) fn write((key, value): (Bytes, Option<Bytes>)) -> Self {
        match value {
            Some(value) => Self { put: Some(Put { key, value }), ..Self::default() },
            None => Self { delete: Some(Delete { key }), ..Self::default() },
        }
    }

    pub(super) fn nested(txn: TxnRequest) -> Self {
        Self { txn: Some(txn), ..Self::default() }
    }
}

#[derive(Clone, PartialEq, Message)]
struct RangeRequest {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    end: Bytes,
    #[prost(int64, tag = "3")]
    limit: i64,
}

#[derive(Clone, PartialEq, Message)]
struct Put {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

#[derive(Clone, PartialEq, Message)]
struct Delete {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct TxnResponse {
    #[prost(message, required, tag = "1")]
    pub(super) header: Header,
    #[prost(bool, tag = "2")]
    pub(super) succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub(super) responses: Vec<ResponseOp>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct ResponseOp {
    #[prost(message, optional, tag = "1")]
    pub(super) range: Option<RangeResponse>,
    #[prost(message, optional, tag = "4")]
    pub(super) txn: Option<TxnResponse>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct RangeResponse {
    #[prost(message, repeated, tag = "2")]
    pub(super) rows: Vec<KeyValue>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct KeyValue {
    #[prost(bytes = "bytes", tag = "1")]
    pub(super) key: Bytes,
    #[prost(bytes = "bytes", tag = "5")]
    pub(super) value: Bytes,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub(super) struct Header {
    #[prost(uint64, tag = "2")]
    pub(super) member_id: u64,
    #[prost(uint64, tag = "4")]
    pub(super) term: u64,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub(super) struct StatusResponse {
    #[prost(message, required, tag = "1")]
    pub(super) header: Header,
    /// A member id, or 0 for none.
    #[prost(uint64, tag = "4")]
    pub(super) leader: u64,
    #[prost(uint64, tag = "6")]
    pub(super) term: u64,
}
