//! One node's request to a gateway.

use bytes::Bytes;
use keelhaul_model::Error;
use keelhaul_model::cluster::node_request::Operation;
use keelhaul_model::cluster::{Gateway, NodeRequest};
use keelhaul_mux::{Dialer, Open};
use prost::Message;

use crate::Role;
use crate::document::stream_error;

/// Dials `gateway`, and gives its answer. The hello is empty, since the certificate says who calls.
pub async fn ask(dialer: &Dialer, gateway: &Gateway, operation: Operation) -> Result<Bytes, Error> {
    let server_name = Role::Gateway.node_dns_name(&gateway.name);
    let request = NodeRequest { operation: Some(operation) }.encode_to_vec();
    let exchange = async {
        let (connection, _) = dialer.dial(&gateway.address, &server_name, Bytes::new()).await?;
        let open = Open { end: Some(Bytes::new()), ..Open::new(request) };
        connection.open(open).await?.answer().await
    };
    exchange.await.map_err(stream_error)
}
