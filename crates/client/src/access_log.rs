//! A bucket's access log: turning it on, and what a proxy tells it of its own clients.

use std::sync::Arc;

use keelhaul_model::object::configure_bucket::Change;
use keelhaul_model::object::request::Operation as Request;
pub use keelhaul_model::object::{LogTo, ReportRefusal, Via};

use crate::operation::Operation;
use crate::requests::Reply;
use crate::{Client, Proxied, Result};

impl Client {
    /// Has every request to `bucket` logged under a prefix of another bucket, or with `None`, no longer.
    /// It returns once every gateway does so.
    pub async fn log_to(&self, bucket: &str, to: Option<(&str, &str)>) -> Result<()> {
        let (other, prefix) = to.unwrap_or_default();
        let to = LogTo { bucket: other.to_owned(), prefix: prefix.to_owned(), since_ms: 0 };
        self.change(bucket, Change::LogTo(to)).await
    }

    /// A view whose requests tell access logs whom they are made for. It gives no right.
    #[must_use]
    pub fn on_behalf_of(&self, request: Arc<Proxied>) -> Self {
        Self { proxied: Some(request), ..self.clone() }
    }

    /// Has a bucket's access log record a request that a proxy has refused by itself.
    pub async fn report_refusal(&self, report: ReportRefusal) -> Result<()> {
        let request = |_| Request::ReportRefusal(report.clone());
        Operation::report(self).call(request, Reply::Answer, |_| None).await
    }
}
