//! Compiles the protobuf definitions, without needing `protoc`.

use protox::prost_reflect::prost_types::field_descriptor_proto::{Label, Type};
use protox::prost_reflect::prost_types::{
    DescriptorProto, FieldDescriptorProto, FileDescriptorProto,
};

/// The integer fields that have a type of their own in Rust. `src/proto.rs` encodes them.
const TYPED_FIELDS: &[(&str, &[&str])] = &[
    ("NodeId", &["StorageNode.id", "Topology.last_storage_id", "FormerMember.node"]),
    ("NodeIds", &["Group.members", "Group.leavers", "Fetch.sources"]),
    ("GroupId", &["Chunk.group", "GroupEpoch.group", "FormerMember.group", "ReadLatest.group"]),
    (
        "ColumnId",
        &[
            "Read.column",
            "Awaited.column",
            "Damage.column",
            "GroupDigest.column",
            "Inventory.column",
            "Remove.column",
            "DropGroup.column",
            "ReadBack.column",
        ],
    ),
    ("ColumnIds", &["Status.columns"]),
    ("ShardId", &["Shard.id", "KeyRange.shard", "RangeMove.destination"]),
    ("BucketId", &["Owner.bucket_id"]),
    (
        "Epoch",
        &[
            "Topology.epoch",
            "Group.epoch",
            "KeyRange.epoch",
            "RangeMove.epoch",
            "Seal.epoch",
            "NodeStatus.map_epoch",
            "GroupDigest.min_epoch",
            "GroupEpoch.epoch",
            "DropGroup.epoch",
            "ReadBack.epoch",
            "Fetch.epoch",
        ],
    ),
];

/// The repeated fields that are a `Paged` in Rust, by their items' type.
const PAGED_FIELDS: &[(&str, &str)] = &[
    ("StorageNode", "Topology.storage_nodes"),
    ("Group", "Topology.groups"),
    ("Revocation", "StoredPolicy.revocations"),
    ("TenantLimits", "StoredPolicy.tenant_limits"),
    ("QuotaRule", "StoredPolicy.quotas"),
    ("ExpiryRule", "StoredPolicy.expiry_rules"),
];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let names = ["object.proto", "chunk.proto", "cluster.proto", "note.proto"];
    let mut files = protox::compile(names, ["proto"])?;
    // `Bytes` fields would pin the whole message that they were decoded from, so they stay vectors.
    let mut config = prost_build::Config::new();
    config.btree_map(["."]).prost_path("crate::proto");
    config.type_attribute(".keelhaul.note.Mark", "#[derive(PartialOrd, Ord)]");
    // Every request is as large as the largest.
    config.boxed(".keelhaul.object.Set.edit");
    config.boxed(".keelhaul.object.Request.via");
    config.boxed(".keelhaul.object.ObjectInfo.past");
    for request in ["Put", "Set", "Copy", "CreateMultipart", "CompleteMultipart"] {
        config.boxed(format!(".keelhaul.object.{request}.retention"));
    }
    config.extern_path(".keelhaul.object.Metadata", "crate::object::Metadata");

    // prost-build lets only a message stand for a type of ours, so each type is declared as one.
    let mut types = FileDescriptorProto { package: Some("id".into()), ..Default::default() };
    let typed = TYPED_FIELDS.iter().map(|&(name, paths)| match name.strip_suffix('s') {
        Some(element) => {
            (name, paths, Label::Repeated, Type::Uint64, format!("Vec<crate::{element}>"))
        }
        None => (name, paths, Label::Optional, Type::Uint64, format!("crate::{name}")),
    });
    // A message that has a float gets neither `Eq` nor `Hash`.
    let paged = PAGED_FIELDS.iter().map(|(name, path)| {
        let rust_type = format!("crate::Paged<crate::cluster::{name}>");
        (*name, std::slice::from_ref(path), Label::Repeated, Type::Float, rust_type)
    });
    for (name, paths, label, stand_in, rust_type) in typed.chain(paged) {
        config.extern_path(format!(".id.{name}"), rust_type);
        let mut value = FieldDescriptorProto::default();
        value.set_label(label);
        value.set_type(stand_in);
        let name = Some(name.to_owned());
        let message = DescriptorProto { name, field: vec![value], ..Default::default() };
        for path in paths {
            let field = find(&mut files.file, path).ok_or(format!("there is no field {path}"))?;
            field.set_label(Label::Required);
            field.set_type(Type::Message);
            field.type_name = Some(format!(".id.{}", message.name()));
        }
        types.message_type.push(message);
    }
    files.file.push(types);
    Ok(config.compile_fds(files)?)
}

fn find<'a>(
    files: &'a mut [FileDescriptorProto],
    path: &str,
) -> Option<&'a mut FieldDescriptorProto> {
    let (message, field) = path.split_once('.')?;
    let mut messages = files.iter_mut().flat_map(|file| &mut file.message_type);
    messages.find(|it| it.name() == message)?.field.iter_mut().find(|it| it.name() == field)
}
