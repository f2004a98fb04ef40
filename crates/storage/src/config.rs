//! A storage node's config file.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use keelhaul_model::units::{Rate, Size, Time};
use keelhaul_node::{CatalogConfig, ConfigPath};
use serde::Deserialize;

use crate::Error;
use crate::disk::Throttle;

/// A storage node's settings.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Who it is and where it listens. Its `memory` is for streams, and half of it or more for the
    /// disk engine: its write buffers, and its index at about 28 bytes a chunk.
    pub node: keelhaul_node::Config,
    /// Where it reads the cluster map.
    #[serde(default)]
    pub catalog: CatalogConfig,
    /// Where it keeps its chunks. A missing or empty folder is a new disk.
    pub data_dir: ConfigPath,
    /// It does not start unless a file system is mounted on `data_dir`.
    #[serde(default)]
    pub require_mount: bool,
    /// The most disk that it may use. It leaves 64 MiB of the filesystem free in any case.
    #[serde(default)]
    pub capacity: Option<Size>,
    /// How fast it reads its chunks back to look for damage, at the least. Zero turns that off.
    #[serde(default = "default_scrub_rate")]
    pub scrub_rate: Rate,
    /// It goes faster if it must, to read them all in this time.
    #[serde(default = "default_scrub_period")]
    pub scrub_period: Time,
    /// How long it rests before each pass over its chunks.
    #[serde(default = "default_scrub_pause")]
    pub scrub_pause: Time,
    /// How long an open chunk is kept after its last append. Gateways seal idle ones much sooner,
    /// so this is for those whose gateway has died.
    #[serde(default = "default_open_chunk_lifetime")]
    pub open_chunk_lifetime: Time,
    /// Slows its disk to the pace of a spinning one. It gains nothing, and is only for tests and
    /// benchmarks: see `journal/spinning-disks.md`.
    #[serde(default)]
    pub throttle: Option<Throttle>,
}

impl Config {
    /// The default settings, with no catalog.
    pub fn new(node: keelhaul_node::Config, data_dir: impl Into<PathBuf>) -> Self {
        Self {
            node,
            catalog: CatalogConfig::default(),
            data_dir: data_dir.into().into(),
            require_mount: false,
            capacity: None,
            scrub_rate: default_scrub_rate(),
            scrub_period: default_scrub_period(),
            scrub_pause: default_scrub_pause(),
            open_chunk_lifetime: default_open_chunk_lifetime(),
            throttle: None,
        }
    }

    /// Fails if a disk should be mounted on its data folder, and none is.
    pub fn check_mount(&self) -> Result<(), Error> {
        let device = |path: &Path| path.metadata().map(|it| it.dev());
        match (device(&self.data_dir), device(&self.data_dir.join(".."))) {
            (Ok(own), Ok(outer)) if own != outer => Ok(()),
            _ if self.require_mount => Err(Error::NotMounted(self.data_dir.to_path_buf())),
            _ => Ok(()),
        }
    }
}

/// A terabyte in a day and a half.
pub(crate) fn default_scrub_rate() -> Rate {
    Rate(8_000_000)
}

/// For 16 TB that is 13 MB/s, or a tenth of a spinning disk's time.
fn default_scrub_period() -> Time {
    Time::secs(14 * 24 * 3600)
}

fn default_scrub_pause() -> Time {
    Time::secs(60)
}

fn default_open_chunk_lifetime() -> Time {
    Time::secs(180)
}
