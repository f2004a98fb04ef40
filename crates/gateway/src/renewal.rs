//! Keeps the version that a download or a copy reads, however long that takes (P4.d).
//!
//! A replaced version is collected when its garbage note is `grace` old. So a long read looks from
//! time to time whether its version has been replaced, and from then on renews the note.
//! While it cannot look, it has [another node](crate::deputies) renew whatever note there may be.

use std::time::Duration;

use keelhaul_catalog::BucketName;
use keelhaul_model::cluster::Renewal;
use keelhaul_model::object::ObjectInfo;
use keelhaul_model::{Error, ErrorKind, Outcome, Version};
use keelhaul_queue::RequestContext;
use tokio::time::{Instant, sleep};

use crate::call::Call;
use crate::pins::Pin;
use crate::timers::{CHECK_EVERY, PEER_TIMEOUT};

/// A read looks so many times in each `grace`. That leaves time for an election, or for its client to
/// move to another gateway, and more would cost the catalog more reads.
const LOOKS_IN_GRACE: u32 = 4;
/// However long `grace` is, since an operator may shorten it.
const LONGEST_PERIOD: Duration = Duration::from_secs(30);

/// The version that a request reads.
pub(crate) struct Reading<'a> {
    bucket: BucketName<'a>,
    name: &'a str,
    version: Version,
    size: u64,
    /// The request named it, as one that resumes a download does, so it may be near its end already.
    pub(crate) may_be_old: bool,
}

/// The request's slot pays for it, as it does for an upload's larger state.
enum Held<'a> {
    /// The version was not yet replaced at the last look.
    Needless,
    /// The tenant had no room for a pin at the last look.
    Refused,
    Pinned(Box<Pin<'a>>),
}

impl<'a> Reading<'a> {
    pub(crate) fn of(bucket: BucketName<'a>, name: &'a str, info: &ObjectInfo) -> Self {
        Self { bucket, name, version: Version(info.version), size: info.size, may_be_old: false }
    }

    /// Run it beside the read. It returns only if that must move to another gateway.
    pub(crate) async fn keep(&self, call: Call<'_>) -> Error {
        let mut held = Held::Needless;
        let mut pause = if self.may_be_old { CHECK_EVERY } else { period(call) };
        loop {
            sleep(pause).await;
            let renewal = Box::pin(self.renew_in_the_end(call, &mut held));
            if let Err(error) =
                Box::pin(call.gateway.left_out.unless_found(call.session.stays, renewal)).await
            {
                return error;
            }
            pause = period(call);
        }
    }

    async fn renew_in_the_end<'b>(&self, call: Call<'b>, held: &mut Held<'b>) {
        let is_refused = matches!(held, Held::Refused);
        let own = async {
            while call.work(|| self.renew(call, held)).await.is_err_and(|it| may_pass(&it)) {
                sleep((period(call) / 8).max(CHECK_EVERY)).await;
            }
        };
        let delegated = async {
            sleep(PEER_TIMEOUT.min(period(call))).await;
            loop {
                let Ok(place) = call.gateway.deputies.reserve().await else { return };
                place.send(renewal(self.bucket, self.name, self.version));
                sleep(period(call)).await;
            }
        };
        tokio::select! {
            () = own => {}
            () = delegated, if !is_refused => {}
        }
    }

    async fn renew<'b>(&self, call: Call<'b>, held: &mut Held<'b>) -> Result<(), Error> {
        let Self { bucket, name, version, size, .. } = *self;
        let context = RequestContext { deadline: None, ..*call.context };
        let catalog = call.0.gateway.catalog.for_request(context);
        if !matches!(held, Held::Pinned(_)) {
            let current = catalog.objects().get(bucket, name).await?;
            if current.is_some_and(|object| object.info.version == version.0) {
                return Ok(());
            }
            let key = (bucket.name.to_owned(), name.to_owned(), version.0);
            let pin = call.0.gateway.pins.pin(context.tenant, key, size);
            *held = pin.map_or(Held::Refused, |pin| Held::Pinned(Box::new(pin)));
        }
        if let Held::Pinned(pin) = held
            && !pin.was_renewed_within(period(call) / 2)
        {
            let sent_at = Instant::now();
            catalog.objects().renew_version(bucket, name, version).await?;
            pin.note_renewal(sent_at);
        }
        Ok(())
    }
}

/// Keeps a version for a reader that has no stream, and says how soon that must ask again (O-112).
pub(crate) async fn keep_once(
    call: Call<'_>,
    at @ (bucket, name): (&str, &str),
    version: u64,
) -> Result<Duration, Error> {
    let info = crate::get::find(call, at, (Some(version), None), None).await?.info;
    let bucket = BucketName { tenant: &call.session.pass.claims.tenant, name: bucket };
    let renewed = Reading::of(bucket, name, &info).renew(call, &mut Held::Needless).await;
    renewed.inspect_err(|error| keep_despite(call, error, (bucket, name), Version(version)))?;
    Ok(period(call))
}

/// Keeps the version of a download that could not be opened again, if its client may try once more.
pub(crate) fn keep_despite(
    call: Call<'_>,
    error: &Error,
    (bucket, name): (BucketName<'_>, &str),
    version: Version,
) {
    if may_pass(error) && error.kind != ErrorKind::Busy {
        _ = call.gateway.deputies.try_send(renewal(bucket, name, version));
    }
}

fn may_pass(error: &Error) -> bool {
    error.outcome() != Outcome::Failed
}

fn renewal(bucket: BucketName<'_>, name: &str, Version(version): Version) -> Renewal {
    Renewal { tenant: bucket.tenant.into(), bucket: bucket.name.into(), name: name.into(), version }
}

fn period(call: Call<'_>) -> Duration {
    match call.gateway.maps.borrow().keeper.grace_ms {
        // The first keeper may be about to name any.
        0 => 5 * CHECK_EVERY,
        ms => (Duration::from_millis(ms) / LOOKS_IN_GRACE).clamp(CHECK_EVERY, LONGEST_PERIOD),
    }
}
