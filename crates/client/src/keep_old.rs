//! How long a bucket keeps old versions, as people say it.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use keelhaul_model::units::Lifetime;

use crate::Versioning;

/// How long a version is kept once it has been replaced or deleted. As text, it is `off`, `forever`
/// or a time such as `30d`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeepOld {
    /// Later writes are not kept. Earlier ones still are, for the time that was set.
    Off,
    /// So long.
    For(Duration),
    /// Until it is removed.
    Forever,
}

impl From<&Versioning> for KeepOld {
    fn from(versioning: &Versioning) -> Self {
        match versioning.keep_ms {
            _ if versioning.suspended => Self::Off,
            0 => Self::Off,
            Versioning::FOREVER => Self::Forever,
            ms => Self::For(Duration::from_millis(ms)),
        }
    }
}

impl FromStr for KeepOld {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match (&*text.trim().to_ascii_lowercase(), text.parse()) {
            ("off", _) => Ok(Self::Off),
            ("forever", _) => Ok(Self::Forever),
            (_, Ok(Lifetime(Duration::ZERO))) => {
                Err("0 could mean off or forever; write which".into())
            }
            (_, Ok(Lifetime(time))) => Ok(Self::For(time)),
            (_, Err(error)) => Err(format!("expected off, forever or a time; {error}")),
        }
    }
}

impl fmt::Display for KeepOld {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Off => f.pad("off"),
            Self::For(time) => Lifetime(*time).fmt(f),
            Self::Forever => f.pad("forever"),
        }
    }
}
