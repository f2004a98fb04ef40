//! Any request, to a whole server.

use std::sync::LazyLock;

use bytes::Bytes;
use keelhaul_model::ErrorKind;
use keelhaul_model::checksum::{BlockPosition, BodySum};
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{Hello, PutEnd, Request};
use keelhaul_mux::tls::{self, Trust};
use keelhaul_mux::{Budget, Connection, Credit, Dialer, Error, Open};
use prost::Message;
use tokio::runtime::{Builder, Runtime};

static GATEWAY: LazyLock<(Runtime, Connection)> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let connection = runtime.block_on(connect());
    (runtime, connection)
});

/// A panic in any of the servers' tasks ends the run. So does an answer that blames the gateway.
pub fn request(input: &[u8]) {
    let (runtime, connection) = &*GATEWAY;
    match runtime.block_on(send(connection, Bytes::copy_from_slice(input))) {
        Ok(()) => {}
        Err(Error::Closed { code, .. }) => assert_ne!(code, ErrorKind::Internal.code()),
        Err(error) => panic!("{error}"),
    }
}

/// Gives a put a short body, and reads whatever comes back.
async fn send(connection: &Connection, request: Bytes) -> Result<(), Error> {
    let operation = Request::decode(request.clone()).ok().and_then(|it| it.operation);
    let mut open = Open { credit: Credit::Window, end: Some(Bytes::new()), ..Open::new(request) };
    if let Some(Operation::Put(put)) = operation {
        let mut page = Budget::new(1 << 20).account("").lease(1).await.page().unwrap();
        let (body, mut sum) = (b"some bytes", BodySum::default());
        page.extend(body);
        sum.update(body);
        open.body =
            vec![page.into_block(BlockPosition { salt: put.salt, offset: 0 }.checksum(body))];
        let end = PutEnd { size: sum.size, checksum: sum.checksum, ..PutEnd::default() };
        open.end = Some(end.encode_to_vec().into());
    }
    let stream = connection.open(open).await?;
    while stream.recv().await?.is_some() {}
    stream.answer().await.map(drop)
}

async fn connect() -> Connection {
    let config = crate::server::start().await;
    let trust = Trust::from_pem(&std::fs::read(&config.ca).unwrap()).unwrap();
    let (tls, budget) = (tls::client_config(&trust, None).unwrap(), Budget::new(64 << 20));
    let dialer = Dialer { tls, budget, config: Default::default() };
    let hello = Hello { token: config.token, ..Hello::default() }.encode_to_vec();
    dialer.dial(&config.gateways[0], "gateway.keelhaul", hello.into()).await.unwrap().0
}
