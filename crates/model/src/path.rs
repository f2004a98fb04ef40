//! Paths as they are written in config files.

use std::path::Path;

/// Refuses one that begins with `~`. To expand it would give a service another folder than it gives
/// the person who tried the config, and to take it as it stands is never what was meant.
pub fn check(path: &Path) -> Result<(), String> {
    if path.as_os_str().as_encoded_bytes().starts_with(b"~") {
        return Err(format!(
            "{path:?} begins with ~, which only a shell expands: write the whole path, or begin it with ./"
        ));
    }
    Ok(())
}
