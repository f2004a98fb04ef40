//! The pool of connections, and the operations on it.

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use keelhaul_client::{
    self as client, BucketOptions, Config, CopyOptions, DeleteOptions, FileSource, GetOptions,
    ListOptions, MultipartId, MultipartInfo, MultipartOptions, PutOptions, Range, Source,
    WatchFrom,
};
use keelhaul_model::units::{Size, Time};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;

use crate::call::Call;
use crate::convert::{self, Failure, Options};
use crate::process::Local;
use crate::streams::{Opened, Upload};

/// A smaller file is sent again sooner than the gateway could say how much of it is saved.
const WORTH_RESUMING: u64 = 1 << 20;

/// `keelhaul._core.Settings`
#[derive(FromPyObject)]
struct Settings {
    config: Option<PathBuf>,
    profile: Option<String>,
    label: Option<String>,
    connections: Option<usize>,
    memory: Option<Written<u64>>,
    timeout: Option<Written<f64>>,
}

/// A number, or text as in `client.toml`.
#[derive(FromPyObject)]
enum Written<T> {
    Number(T),
    Text(String),
}

/// A bucket, and a name in it.
#[derive(FromPyObject)]
pub(crate) struct At(pub(crate) String, pub(crate) String);

impl At {
    pub(crate) fn url(&self) -> String {
        format!("kh://{}/{}", self.0, self.1)
    }
}

/// Frozen, since a `&mut self` is held while arguments are read, and that can let other threads run.
#[pyclass(frozen, module = "keelhaul._native")]
pub(crate) struct Client {
    config: Config,
    /// Locked only with the GIL, and never while Python code runs, so no child finds it locked.
    pool: Mutex<Local<client::Client>>,
}

#[pymethods]
impl Client {
    #[new]
    fn new(py: Python, settings: Settings) -> PyResult<Self> {
        let found = Config::find(settings.config.as_deref(), settings.profile.as_deref());
        let mut config = found.map_err(bad_config)?;
        config.label = settings.label.unwrap_or(config.label);
        config.connections = settings.connections.unwrap_or(config.connections);
        let bad = |field, error: &dyn Display| bad_config(format!("`{field}`: {error}"));
        config.memory = match settings.memory {
            None => config.memory,
            Some(Written::Number(bytes)) => bytes,
            Some(Written::Text(text)) => text.parse::<Size>().map_err(|it| bad("memory", &it))?.0,
        };
        config.timeout = match settings.timeout {
            None => config.timeout,
            Some(Written::Number(seconds)) => {
                Duration::try_from_secs_f64(seconds).map_err(|it| bad("timeout", &it))?
            }
            Some(Written::Text(text)) => text.parse::<Time>().map_err(|it| bad("timeout", &it))?.0,
        };
        Ok(Self { pool: Mutex::new(connect(py, &config)?), config })
    }

    fn close(&self) {
        self.lock().close();
    }

    fn put(&self, py: Python, at: At, body: PyBackedBytes, how: Options) -> PyResult<Call> {
        let (client, body) = (self.pool(py)?, Bytes::from_owner(body));
        Call::spawned(py, how.subject(at.url()), async move {
            Ok(convert::written(client.put_parallel(&at.0, &at.1, body, how.for_put()).await?))
        })
    }

    fn put_file(&self, py: Python, at: At, path: PathBuf, how: Options) -> PyResult<Call> {
        let client = self.pool(py)?;
        Call::spawned(py, how.subject(at.url()), async move {
            let file = FileSource::open(path).await?;
            let resume = how.key().is_some() && file.size() >= Some(WORTH_RESUMING);
            let options = PutOptions { resume, ..how.for_put() };
            Ok(convert::written(client.put_parallel(&at.0, &at.1, file, options).await?))
        })
    }

    #[pyo3(signature = (at, size, how, live = false))]
    fn upload(
        &self,
        py: Python,
        at: At,
        size: Option<u64>,
        how: Options,
        live: bool,
    ) -> PyResult<Upload> {
        let client = self.pool(py)?;
        Upload::new(py, how.subject(at.url()), || {
            client.upload(&at.0, &at.1, size, PutOptions { live, ..how.for_put() })
        })
    }

    fn begin_upload(&self, py: Python, at: At, how: Options) -> PyResult<Call> {
        let (client, metadata) = (self.pool(py)?, how.metadata().unwrap_or_default());
        let options = MultipartOptions { metadata, ..MultipartOptions::default() };
        Call::new(py, at.url(), async move {
            Ok(client.create_multipart(&at.0, &at.1, options).await?.id().to_string())
        })
    }

    /// `after`, and the place that comes with the page, are a name and an id.
    fn uploads_page(&self, py: Python, at: At, after: (String, String)) -> PyResult<Call> {
        let client = self.pool(py)?;
        let describe = |it: MultipartInfo| {
            let id = MultipartId::from_bytes(&it.id).map(|id| id.to_string());
            (it.name, id.unwrap_or_default(), it.created_ms)
        };
        Call::new(py, at.url(), async move {
            let page =
                client.list_multiparts(&at.0, &at.1, (&after.0, after.1.parse().ok())).await?;
            let next = page.next.map(describe).map(|(name, id, _)| (name, id));
            Ok((page.uploads.into_iter().map(describe).collect::<Vec<_>>(), next))
        })
    }

    fn get(
        &self,
        py: Python,
        at: At,
        start: i64,
        end: Option<u64>,
        version: Option<u64>,
        wait: f64,
    ) -> PyResult<Call> {
        let (options, client) = (get_options(start, end, version, wait)?, self.pool(py)?);
        Call::new(py, at.url(), open(client, at, options))
    }

    fn keep_version(&self, py: Python, at: At, version: u64) -> PyResult<KeptVersion> {
        let client = self.pool(py)?;
        let _kept = Local::new(py, || Ok(client.keep_version(&at.0, &at.1, version)))?;
        Ok(KeptVersion { _kept })
    }

    /// Like `get`, but gives the bytes themselves if they are few.
    fn fetch(
        &self,
        py: Python,
        at: At,
        start: i64,
        end: Option<u64>,
        version: Option<u64>,
        wait: f64,
    ) -> PyResult<Call> {
        let (options, client) = (get_options(start, end, version, wait)?, self.pool(py)?);
        Call::new(py, at.url(), async { Ok(open(client, at, options).await?.fetch().await?) })
    }

    fn head(&self, py: Python, at: At, version: Option<u64>) -> PyResult<Call> {
        let client = self.pool(py)?;
        Call::new(py, at.url(), async move {
            Ok(convert::info(match version {
                None => client.head(&at.0, &at.1, None).await?,
                Some(version) => client.head_version(&at.0, &at.1, version, None).await?,
            }))
        })
    }

    fn delete(&self, py: Python, at: At, how: Options) -> PyResult<Call> {
        let client = self.pool(py)?;
        let options =
            DeleteOptions { key: how.key(), condition: how.condition(), ..Default::default() };
        Call::new(py, at.url(), async move { Ok(client.delete(&at.0, &at.1, options).await?) })
    }

    fn copy(
        &self,
        py: Python,
        from: At,
        source_version_id: Option<u64>,
        to: At,
        how: Options,
    ) -> PyResult<Call> {
        let (client, key, condition) = (self.pool(py)?, how.key(), how.condition());
        let subject = how.subject(format!("{} to {}", from.url(), to.url()));
        let metadata = how.metadata();
        let options =
            CopyOptions { key, condition, metadata, source_version_id, ..CopyOptions::default() };
        Call::new(py, subject, async move {
            Ok(convert::written(client.copy(&from.0, &from.1, &to.0, &to.1, options).await?))
        })
    }

    fn list_page(
        &self,
        py: Python,
        at: At,
        delimiter: String,
        start_after: String,
        limit: u32,
        cursor: &[u8],
    ) -> PyResult<Call> {
        let (client, url, cursor) = (self.pool(py)?, at.url(), Bytes::copy_from_slice(cursor));
        let options = ListOptions { prefix: at.1, delimiter, start_after, limit, cursor };
        Call::new(py, url, async move {
            let page = client.list_page(&at.0, &options).await?;
            let entries =
                page.entries.into_iter().map(|it| (it.name, it.object.map(convert::info)));
            Ok((entries.collect::<Vec<_>>(), page.next))
        })
    }

    /// `after` is a cursor, "start" or "now".
    fn changes(&self, py: Python, at: At, after: String, wait: f64) -> PyResult<Call> {
        let (client, wait) = (self.pool(py)?, seconds(wait)?);
        let from = match after.as_str() {
            "now" => WatchFrom::Now,
            "start" => WatchFrom::Start,
            _ => WatchFrom::Cursor(after),
        };
        Call::new(py, at.url(), async move {
            let page = client.changes(&at.0, &at.1, &from, wait).await?;
            Ok((page.changes.into_iter().map(convert::change).collect::<Vec<_>>(), page.cursor))
        })
    }

    fn create_bucket(
        &self,
        py: Python,
        bucket: String,
        feed: bool,
        together: Option<u32>,
    ) -> PyResult<Call> {
        let (client, options) = (self.pool(py)?, BucketOptions { feed, together, key: None });
        Call::new(py, format!("kh://{bucket}"), async move {
            Ok(client.create_bucket_with(&bucket, options).await.map(drop)?)
        })
    }

    fn add_feed(&self, py: Python, bucket: String) -> PyResult<Call> {
        let client = self.pool(py)?;
        Call::new(py, format!("kh://{bucket}"), async move { Ok(client.add_feed(&bucket).await?) })
    }

    fn delete_bucket(&self, py: Python, bucket: String) -> PyResult<Call> {
        let client = self.pool(py)?;
        Call::new(py, format!("kh://{bucket}"), async move {
            client.delete_bucket(&bucket).await.map_err(Failure::from)
        })
    }

    /// `keelhaul._usage.RawUsage`
    fn usage(&self, py: Python) -> PyResult<Call> {
        let figures = |it: client::Usage, client::Quota { space_bytes, objects }| {
            let client::Usage { old_bytes, old_versions, upload_bytes, uploads, .. } = it;
            let (bytes, count) = (it.space_bytes(), it.count());
            (bytes, count, space_bytes, objects, old_bytes, old_versions, upload_bytes, uploads)
        };
        let client = self.pool(py)?;
        Call::new(py, "kh://".to_owned(), async move {
            let all = client.usage().await?;
            let buckets = all.buckets.into_iter().map(|it| (it.name, figures(it.usage, it.quota)));
            Ok((figures(all.usage, all.quota), all.counting, Vec::from_iter(buckets)))
        })
    }

    fn list_buckets(&self, py: Python) -> PyResult<Call> {
        let client = self.pool(py)?;
        Call::new(py, "kh://".to_owned(), async move {
            let buckets = client.list_buckets().await?;
            Ok(buckets.into_iter().map(|bucket| bucket.name).collect::<Vec<_>>())
        })
    }
}

impl Client {
    /// The pool, which a forked child makes afresh.
    pub(crate) fn pool(&self, py: Python) -> PyResult<client::Client> {
        let mut pool = self.lock();
        if pool.is_closed() {
            return Err(crate::process::closed());
        }
        if pool.is_inherited() {
            *pool = connect(py, &self.config)?;
        }
        pool.get().cloned()
    }

    fn lock(&self) -> MutexGuard<'_, Local<client::Client>> {
        self.pool.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn connect(py: Python, config: &Config) -> PyResult<Local<client::Client>> {
    Local::new(py, || client::Client::new(config.clone()).map_err(bad_config))
}

async fn open(client: client::Client, at: At, options: GetOptions) -> Result<Opened, Failure> {
    Ok(Opened { download: client.get(&at.0, &at.1, options).await?, url: at.url() })
}

/// A negative `start` counts from the end.
fn get_options(
    start: i64,
    end: Option<u64>,
    version: Option<u64>,
    wait: f64,
) -> PyResult<GetOptions> {
    let range = match (u64::try_from(start), end) {
        (Ok(0), None) => None,
        (Ok(start), None) => Some(Range::From(start)),
        (Ok(start), Some(end)) => Some(Range::Bounded(start..end)),
        (Err(_), None) => Some(Range::Suffix(start.unsigned_abs())),
        (Err(_), Some(_)) => return Err(PyValueError::new_err("a negative start has no end")),
    };
    Ok(GetOptions { range, version, wait: seconds(wait)?, ..GetOptions::default() })
}

/// Infinity is as long as can be.
pub(crate) fn seconds(seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds.clamp(f64::MIN, u32::MAX.into())).map_err(bad_config)
}

pub(crate) fn bad_config(error: impl ToString) -> PyErr {
    PyValueError::new_err(error.to_string())
}

/// Keeps a version readable for as long as Python holds it.
#[pyclass(module = "keelhaul._native")]
pub(crate) struct KeptVersion {
    _kept: Local<keelhaul_client::KeptVersion>,
}
