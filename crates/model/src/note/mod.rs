//! How a catalog shard proves that it has every confirmed write: its [`History`], the [`Note`]s that
//! it leaves on storage nodes, and which of those nodes must hold one or be heard.

pub mod archive;
mod history;
mod notebook;
mod witnesses;

pub use self::history::HISTORY_KEY;
pub use self::messages::*;
pub use self::notebook::Notebook;

#[allow(missing_docs)]
mod messages {
    include!(concat!(env!("OUT_DIR"), "/keelhaul.note.rs"));
}
