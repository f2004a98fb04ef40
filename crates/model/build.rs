//! Compiles the protobuf definitions, without needing `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let files = protox::compile(["object.proto", "chunk.proto", "cluster.proto"], ["proto"])?;
    // `Bytes` fields would pin the whole message that they were decoded from, so they stay vectors.
    prost_build::Config::new()
        .btree_map(["."])
        .extern_path(".keelhaul.object.Metadata", "crate::object::Metadata")
        .compile_fds(files)?;
    Ok(())
}
