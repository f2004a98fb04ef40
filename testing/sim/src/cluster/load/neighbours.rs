//! A neighbour that takes all that it can of a gateway, beside a client that must still be served.

use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_client::{Client, Config, DeleteOptions, GetOptions, ListOptions, PutOptions, Result};
use keelhaul_env::net::TcpStream;
use keelhaul_model::limits::{MAX_METADATA_BYTES, MAX_NAME_BYTES};
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{Get, Hello, IdempotencyKey, List, Metadata, Put, Request};
use keelhaul_mux::tls::{self, Trust};
use keelhaul_mux::{Budget, Credit, Dialer, Open};
use keelhaul_node::Role;
use prost::Message;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::TENANT;
use super::body::{Body, content};
use super::history::next_number;
use super::scripts::BUCKET;
use crate::cluster::verdict::{Check, require};
use crate::cluster::world::World;

const RUDE_TENANT: &str = "rude";
/// Several times what a gateway has room for, with the files that a simulated process may have.
const STRANGERS: usize = 1000;
const CONNECTIONS: usize = 32;
const LISTED_OBJECTS: usize = 64;
/// What the neighbour gets to take hold, before the client is tried.
const HEAD_START: Duration = Duration::from_secs(1);
/// Less than the time after which a gateway closes a silent socket.
const TIMEOUT: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Debug)]
pub(crate) enum Neighbour {
    /// Connects a thousand times, and sends nothing.
    Strangers,
    /// Sends the largest metadata, and never a body.
    StalledPuts,
    UnreadGets,
    UnreadLists,
    /// The client's own uploads, which want more slots than there are.
    SlowStreams,
}

impl Neighbour {
    pub(crate) const ALL: [Self; 5] = [
        Self::Strangers,
        Self::StalledPuts,
        Self::UnreadGets,
        Self::UnreadLists,
        Self::SlowStreams,
    ];

    pub(crate) fn counted_as(self) -> String {
        format!("neighbour: {self:?}")
    }

    /// The cluster must be healthy.
    pub(crate) async fn endure(self, world: &World) {
        let config = |tenant| {
            let mut config = world.client_config(tenant, "neighbour".into());
            config.gateways.truncate(1);
            Config { connections: 1, discover: false, timeout: TIMEOUT, ..config }
        };
        let (rude, mut tasks) = (config(RUDE_TENANT), JoinSet::new());
        let attempt = async {
            let mut client = None;
            match self {
                Self::Strangers => {
                    (0..STRANGERS).for_each(|_| _ = tasks.spawn(loiter(rude.gateways[0].clone())));
                }
                Self::SlowStreams => {
                    let client = client.insert(Client::new(config(TENANT))?);
                    let streams = 0..world.plan.settings.max_streams + 8;
                    streams.for_each(|_| _ = tasks.spawn(upload_for_ever(client.clone())));
                }
                _ => {
                    fill_bucket(&Client::new(rude.clone())?).await?;
                    (0..CONNECTIONS).for_each(|_| _ = tasks.spawn(self.stall(rude.clone())));
                }
            }
            sleep(HEAD_START).await;
            small_operations(&client.map_or_else(|| Client::new(config(TENANT)), Ok)?).await?;
            tasks.shutdown().await;
            super::delete_everything(&Client::new(Config { timeout: 5 * TIMEOUT, ..rude })?).await;
            Result::<()>::Ok(())
        };
        let result = attempt.await;
        require!(result.is_ok(), Check::Isolation, "beside {self:?}: {result:?}");
    }

    /// Opens as many streams as one connection may have, and leaves them so.
    async fn stall(self, config: Config) {
        let trust = Trust::from_pem(&std::fs::read(&config.ca).expect("the authority"));
        let tls = trust.and_then(|trust| tls::client_config(&trust, None)).expect("the authority");
        let dialer = Dialer { tls, budget: Budget::new(1 << 30), config: Default::default() };
        let hello = Hello { token: config.token, ..Hello::default() }.encode_to_vec().into();
        let dialled = dialer.dial(&config.gateways[0], &Role::Gateway.dns_name(), hello).await;
        let Ok((connection, _)) = dialled else { return };
        let open = async |_| {
            let request =
                Request { id: 1, time_left_ms: 0, via: None, operation: Some(self.operation()) };
            let credit = Credit::Exactly(dialer.budget.account("").lease(1).await);
            let _stream =
                connection.open(Open { credit, ..Open::new(request.encode_to_vec()) }).await;
            pending::<()>().await;
        };
        join_all((0..dialer.config.max_streams).map(open)).await;
    }

    fn operation(self) -> Operation {
        let (bucket, name) = (BUCKET.to_owned(), longest_name(0));
        match self {
            Self::UnreadGets => Operation::Get(Get { bucket, name, ..Get::default() }),
            Self::UnreadLists => Operation::List(List { bucket, ..List::default() }),
            _ => {
                let id = next_number().to_be_bytes().into();
                let (key, metadata) = (
                    Some(IdempotencyKey { id, issued_ms: 0, ..Default::default() }),
                    Some(largest_metadata()),
                );
                Operation::Put(Put { bucket, name, key, metadata, ..Put::default() })
            }
        }
    }
}

async fn loiter(address: String) {
    let _socket = TcpStream::connect(&address).await;
    pending().await
}

async fn upload_for_ever(client: Client) {
    let mut upload = client.upload(BUCKET, "slow", None, PutOptions::default());
    let _ = upload.write(content(0, 20_000)).await;
    pending().await
}

async fn fill_bucket(client: &Client) -> Result<()> {
    client.create_bucket(BUCKET).await?;
    for number in 0..LISTED_OBJECTS {
        let body = Body::plain(content(0, if number == 0 { 1 << 20 } else { 0 }));
        let options = PutOptions { metadata: largest_metadata(), ..Default::default() };
        client.put(BUCKET, &longest_name(number), body, options).await?;
    }
    Ok(())
}

async fn small_operations(client: &Client) -> Result<()> {
    client
        .put(BUCKET, "small", Bytes::from_static(content(1, 5000)), PutOptions::default())
        .await?;
    client.get(BUCKET, "small", GetOptions::default()).await?.bytes().await?;
    client.list_page(BUCKET, &ListOptions::default()).await?;
    client.delete(BUCKET, "small", DeleteOptions::default()).await.map(drop)
}

fn longest_name(number: usize) -> String {
    format!("{number:0MAX_NAME_BYTES$}")
}

fn largest_metadata() -> Metadata {
    const ATTRIBUTE_BYTES: usize = 8;
    let attribute = |number| (format!("{number:03}"), String::new());
    let attributes = (0..MAX_METADATA_BYTES / ATTRIBUTE_BYTES).map(attribute).collect();
    Metadata { content_type: String::new(), attributes }
}
