//! An S3 front on the client's own machine, and scripts that use it beside the native client.

use std::net::SocketAddr;

use keelhaul_client::{Client, CompleteOptions, Config, DeleteOptions, Tag};
use keelhaul_node::Shutdown;
use quick_xml::events::Event;
use tokio::time::sleep;

use super::history::next_number;
use super::http::{Request, bind_front};
use super::scripts::{BUCKET, expect, put};
use super::{Phase, is_in};
use crate::cluster::plan::Load;
use crate::cluster::verdict::{Check, count, require};
use crate::kernel;

/// Each would spoil a listing, if it were written there as it is.
const ODD_ETAGS: [&str; 3] = ["a&b", "a<b", "</ETag>"];

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// Serves at `address`, and runs one script after another while there are faults.
pub(super) async fn run(client: Client, config: Config, address: SocketAddr, load: Load) {
    let (server, front) = (bind_front(address, config).await, Front { address });
    let scripts = async {
        while is_in(Phase::Faults) || is_in(Phase::Lull) {
            let name = &format!("s3-{}", next_number());
            let (script, result) = match kernel::chance(0.5) {
                true => ("S3 copies the source that was meant", front.copy(&client, name).await),
                false => ("S3 shows any ETag", front.show_odd_etag(&client, name).await),
            };
            if result.is_ok() {
                count(format!("script: {script}"));
            }
            sleep(32 * load.rest.mul_f64(kernel::fraction())).await;
        }
    };
    // Its requests must end with the scripts, or they would still hold pages in the calm.
    let stop = Shutdown::new();
    tokio::join!(server.serve(stop.clone()), async {
        scripts.await;
        stop.cancel();
    });
}

struct Front {
    address: SocketAddr,
}

impl Front {
    /// Two names differ only in a space and a plus. Clients write the space in either of two ways.
    async fn copy(&self, client: &Client, name: &str) -> Result<()> {
        let spaced = put(client, BUCKET, &format!("{name} film")).await?;
        let with_plus = put(client, BUCKET, &format!("{name}+film")).await?;
        let (written, bytes) = kernel::pick(&[("+", spaced), ("%20", spaced), ("%2B", with_plus)]);
        let source = format!("{BUCKET}/{name}{written}film");
        let (path, headers) = (format!("/{BUCKET}/{name}"), [("x-amz-copy-source", source)].into());
        let answer =
            self.send(Request { method: "PUT", path, headers, ..Request::default() }).await?;
        if !answer.contains("<CopyObjectResult") {
            return Err(answer.into());
        }
        Ok(expect(client, BUCKET, name, bytes).await?)
    }

    /// A native client may store any text as an ETag.
    async fn show_odd_etag(&self, client: &Client, name: &str) -> Result<()> {
        let tag = Some(Tag { etag: kernel::pick(&ODD_ETAGS).into(), ..Default::default() });
        let upload = client.create_multipart(BUCKET, name, Default::default()).await?;
        upload.complete(&[], CompleteOptions { tag, ..Default::default() }).await?;
        let (path, query) =
            (format!("/{BUCKET}"), [("list-type", "2".into()), ("prefix", name.into())].into());
        let listing =
            self.send(Request { method: "GET", path, query, ..Request::default() }).await?;
        let is_right = is_well_formed(&listing) && listing.contains(&format!("<Key>{name}</Key>"));
        require!(is_right, Check::Script, "S3 lists {name} as {listing}");
        Ok(client.delete(BUCKET, name, DeleteOptions::default()).await.map(drop)?)
    }

    /// Gives the body of a 200.
    async fn send(&self, request: Request) -> Result<String> {
        let response = request.send(self.address).await?;
        if response.status == 200 { Ok(response.text()) } else { Err(response.text().into()) }
    }
}

fn is_well_formed(xml: &str) -> bool {
    let mut reader = quick_xml::Reader::from_str(xml);
    loop {
        match reader.read_event() {
            Ok(Event::Eof) => return true,
            Ok(_) => {}
            Err(_) => return false,
        }
    }
}
