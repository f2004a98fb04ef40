//! Named profiles, and the order in which a program looks for its cluster.

use std::env;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use keelhaul_model::ErrorKind;

use crate::{Config, Error, Result};

impl Config {
    /// Reads the first of these that is named: `file`, `profile`, the file in `KEELHAUL_CONFIG`,
    /// the profile in `KEELHAUL_PROFILE`, and the profile called `default`.
    pub fn find(file: Option<&Path>, profile: Option<&str>) -> Result<Self> {
        if let Some(file) = file {
            Self::load(file)
        } else if let Some(name) = profile {
            Self::load(Self::profile_path(name)?)
        } else if let Some(file) = variable("KEELHAUL_CONFIG") {
            Self::load(file)
        } else if let Some(name) = variable("KEELHAUL_PROFILE") {
            Self::load(Self::profile_path(&name.to_string_lossy())?)
        } else {
            let default = Self::profile_path("default").ok().filter(|path| path.exists());
            Self::load(default.ok_or_else(|| {
                invalid("no cluster is named: give a config or a profile, or set KEELHAUL_CONFIG")
            })?)
        }
    }

    /// The folder of profiles: `keelhaul`, in `XDG_CONFIG_HOME` or else in `~/.config`.
    pub fn profiles_dir() -> Result<PathBuf> {
        let base = variable("XDG_CONFIG_HOME").map(PathBuf::from);
        let base = base.or_else(|| Some(env::home_dir()?.join(".config")));
        Ok(base.ok_or_else(|| invalid("there is no home folder"))?.join("keelhaul"))
    }

    /// The file of a profile, `NAME.toml`. It is like any `client.toml`.
    pub fn profile_path(name: &str) -> Result<PathBuf> {
        if name.is_empty() || !name.chars().all(|c| c.is_alphanumeric() || "-_".contains(c)) {
            return Err(invalid("a profile's name is made of letters, digits, - and _"));
        }
        Ok(Self::profiles_dir()?.join(format!("{name}.toml")))
    }
}

fn variable(name: &str) -> Option<OsString> {
    env::var_os(name).filter(|value| !value.is_empty())
}

fn invalid(reason: &str) -> Error {
    Error::new(ErrorKind::Invalid, reason)
}
