//! One node's request to a gateway, or to a keeper in its place.

use bytes::Bytes;
use keelhaul_model::Error;
use keelhaul_model::cluster::node_request::Operation;
use keelhaul_model::cluster::{Gateway, NodeRequest};
use keelhaul_mux::{Dialer, Open};
use prost::Message;

use crate::Role;
use crate::document::stream_error;

/// It is no valid hello of a client's. The caller's certificate says which node it is.
pub const HELLO: &[u8] = b"\0node";

/// The one field, with a level, of what a gateway sends a keeper in place of a roster to end an upgrade.
pub const FINISH_UPGRADE: &str = "finish_upgrade";

/// Dials `gateway`, and gives its answer.
pub async fn ask(dialer: &Dialer, gateway: &Gateway, operation: Operation) -> Result<Bytes, Error> {
    ask_node(dialer, (Role::Gateway, &gateway.name), &gateway.address, operation).await
}

/// The same, of the node that has this role and name.
pub async fn ask_node(
    dialer: &Dialer,
    (role, name): (Role, &str),
    address: &str,
    operation: Operation,
) -> Result<Bytes, Error> {
    let server_name = role.node_dns_name(name);
    let request = NodeRequest { operation: Some(operation) }.encode_to_vec();
    let exchange = async {
        let (connection, _) = dialer.dial(address, &server_name, HELLO.into()).await?;
        let open = Open { end: Some(Bytes::new()), ..Open::new(request) };
        connection.open(open).await?.answer().await
    };
    exchange.await.map_err(stream_error)
}
