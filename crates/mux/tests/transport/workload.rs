//! Uploads and downloads that check what they carry. A block's checksum is its number.

use bytes::Bytes;
use keelhaul_mux::{BLOCK_SIZE, Code, Connection, Credit, Error, Open, ServerStream, Stream};

use crate::support::within;

/// Serves `put`, `get <blocks>`, `refuse`, and `work`, which outlasts any cancel.
pub(crate) async fn serve(request: Bytes, stream: ServerStream) -> Result<(), Error> {
    let request = String::from_utf8_lossy(&request);
    match request.split_once(' ').unwrap_or((&request, "")) {
        ("put", _) => stream.finish(Code::OK, read_body(&stream).await?.to_string().into()),
        ("get", blocks) => {
            write_body(&stream, blocks.parse().unwrap()).await?;
            stream.finish(Code::OK, Bytes::new());
        }
        ("work", _) => std::future::pending().await,
        _ => stream.finish(Code::BUSY, Bytes::new()),
    }
    Ok(())
}

pub(crate) async fn upload(connection: &Connection, blocks: u32) {
    let stream = connection.open(Open::new("put")).await.unwrap();
    write_body(&stream, blocks).await.unwrap();
    stream.end(Bytes::new());
    assert_eq!(stream.answer().await.unwrap(), blocks.to_string());
}

pub(crate) async fn download(connection: &Connection, blocks: u32) {
    let open = Open { credit: Credit::Window, ..Open::new(format!("get {blocks}")) };
    assert_eq!(read_body(&connection.open(open).await.unwrap()).await.unwrap(), blocks);
}

/// Proves that a connection works, with bodies of more than one window.
pub(crate) async fn exercise(connection: &Connection) {
    within(async { tokio::join!(upload(connection, 40), download(connection, 40)) }).await;
}

/// Makes each block only when it can leave, and makes it again if its credit is taken back.
async fn write_body(stream: &Stream, blocks: u32) -> Result<(), Error> {
    let mut next = 0;
    while next < blocks {
        if stream.room(0).await? == 0 {
            next -= (stream.retract() / BLOCK_SIZE as u64) as u32;
            continue;
        }
        let mut page = stream.account().lease(1).await.page().unwrap();
        page.extend(&[next as u8; BLOCK_SIZE]);
        stream.send(page.into_block(next))?;
        next += 1;
    }
    Ok(())
}

async fn read_body(stream: &Stream) -> Result<u32, Error> {
    let mut count = 0;
    while let Some(block) = stream.recv().await? {
        assert!(block.checksum() == count && *block == [count as u8; BLOCK_SIZE]);
        count += 1;
    }
    Ok(count)
}
