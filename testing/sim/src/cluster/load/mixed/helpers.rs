//! The programs that serve the model's bucket from outside the cluster, and have faults like any other.

use std::error::Error;
use std::net::SocketAddr;

use keelhaul_client::{Client, Config};
use keelhaul_mirror::{Mirror, Part, Route, Until};
use keelhaul_node::Shutdown;
use tokio::time::sleep;

use super::{BUCKET, MIRRORED};
use crate::cluster::load::http::bind_front;
use crate::cluster::operator::{Change, POLL};
use crate::cluster::verdict::{count, has_counted};

#[derive(Clone)]
pub(crate) enum Helper {
    Front(Config),
    Mirror(Config),
}

impl Helper {
    pub(crate) async fn run(
        self,
        address: SocketAddr,
        stop: Shutdown,
    ) -> Result<(), Box<dyn Error>> {
        match self {
            Self::Front(config) => bind_front(address, config).await.serve(stop).await,
            Self::Mirror(config) => tokio::select! {
                result = mirror(Client::new(Config { connections: 2, ..config })?) => result?,
                () = stop.cancelled() => {}
            },
        }
        Ok(())
    }
}

/// It ends only with a refusal that the guide does not allow for.
async fn mirror(client: Client) -> Result<(), Box<dyn Error>> {
    let (source, dest) = (format!("kh://{BUCKET}").parse()?, format!("kh://{MIRRORED}").parse()?);
    let route = Route { source, dest, part: Part::WHOLE, deletes: true };
    let mirror = Mirror::new(client.clone(), client, route, Default::default());
    loop {
        match mirror.run(Until::Refused).await {
            Err(keelhaul_mirror::Error::SourceWentBack)
                if has_counted(&Change::RemoveShard.counted_as()) =>
            {
                count("model: a mirror had to forget its place");
                mirror.forget().await.ok();
            }
            Err(keelhaul_mirror::Error::SourceIsEmpty) => count(super::audit::EMPTY_SOURCE),
            result => result?,
        }
        sleep(POLL).await;
    }
}
