//! The local end of a copy: files, and the standard streams.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, BufRead, BufReader, IoSlice, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::ensure;
use indicatif::ProgressBar;
use keelhaul_client::{Download, ErrorKind, ObjectInfo};
use keelhaul_model::checksum::BodySum;
use keelhaul_node::files;
use rustix::fs::{PROC_SUPER_MAGIC, statfs};
use tempfile::{NamedTempFile, PersistError, TempPath};
use tokio::task::block_in_place;
use walkdir::WalkDir;

use super::resume::Resumable;
use super::spelling::Spellings;
use crate::remote::Location;
use crate::remote::output::Blocking;

const READ_BYTES: usize = 128 << 10;
/// How the name begins and ends of a file that is on its way in or out.
pub(super) const DRAFT: (&str, &str) = (".keelhaul-", ".part");

/// Where a download is written, until it is whole.
pub(super) enum Staged<'a> {
    /// A new file beside `dest`, with a name that no other download has. It is removed if this is dropped, unless it is `resumable`. It gets its
    /// `permissions` once it is whole.
    Beside {
        file: NamedTempFile,
        resumable: Option<Resumable>,
        permissions: Option<Permissions>,
        dest: &'a Path,
        may_replace: bool,
    },
    /// A device, a pipe or an open file, which must be written to and not replaced.
    Direct(File),
}

impl<'a> Staged<'a> {
    pub(super) async fn create(
        dest: &'a Path,
        (object, info): (&str, &ObjectInfo),
        may_replace: bool,
    ) -> anyhow::Result<Self> {
        let mut spellings = Spellings::lock().await;
        for changed in block_in_place(|| spellings.make_way(dest, object))? {
            super::folders::sync(changed).await?;
        }
        // Until now, another download could have taken a new folder for a durable one.
        drop(spellings);
        block_in_place(|| {
            let old = match fs::metadata(dest) {
                Ok(_) if !may_replace => return Err(exists()),
                Ok(old) if old.is_file() && !is_open_file(dest) => Some(old),
                Ok(_) => {
                    return Ok(Self::Direct(
                        File::options().write(true).truncate(true).open(dest)?,
                    ));
                }
                Err(_) => None,
            };
            let mode = old.as_ref().map_or(0o666, |it| it.mode() & 0o777);
            let resumable = Resumable::open(dest, info);
            let path = resumable.as_ref().map_or_else(|| draft_beside(dest), Resumable::draft_path);
            let mut options = File::options();
            let file =
                options.read(true).write(true).create_new(true).mode(mode | 0o600).open(&path)?;
            let mut file = NamedTempFile::from_parts(file, TempPath::try_from_path(path)?);
            file.disable_cleanup(resumable.is_some());
            let permissions = old.map(|old| {
                // Only root may give a file away, but others may choose among their groups.
                _ = fchown(file.as_file(), None, Some(old.gid()));
                _ = fchown(file.as_file(), Some(old.uid()), None);
                Permissions::from_mode(mode)
            });
            Ok(Self::Beside { file, resumable, permissions, dest, may_replace })
        })
    }

    /// Gives false if what an earlier download had left has proved to be damaged, and is now gone.
    pub(super) async fn fill(
        &self,
        mut download: Download,
        bar: &ProgressBar,
    ) -> anyhow::Result<bool> {
        let (file, resumable) = match self {
            Self::Beside { file, resumable, .. } => (file.as_file(), resumable.as_ref()),
            Self::Direct(file) => return drain(download, file, bar).await.map(|()| true),
        };
        let has = match resumable {
            Some(resumable) => resumable.take_over(file).await?,
            None => Vec::new(),
        };
        bar.inc(has.iter().map(|range| range.end - range.start).sum());
        let (bar, progress) = (bar.clone(), resumable.map(|it| it.progress.clone()));
        let written = move |range: std::ops::Range<u64>| {
            bar.inc(range.end - range.start);
            progress.iter().for_each(|it| it.add(range.clone()));
        };
        let result = download.finish_file(file, &has, written).await;
        let is_damaged = result.as_ref().is_err_and(|it| it.kind() == ErrorKind::ChecksumMismatch);
        let is_gone = result.as_ref().is_err_and(|it| it.kind() == ErrorKind::VersionGone);
        // A disk that has failed or filled gets its room back.
        if is_damaged || is_gone || matches!(result, Ok(Err(_))) {
            resumable.into_iter().for_each(Resumable::forget);
        }
        if is_damaged && !has.is_empty() { Ok(false) } else { Ok(result?.map(|()| true)?) }
    }

    /// Renames the copy of `object` into place, durably. With no sync before the rename, a power cut could
    /// leave an empty or partial file where a whole one was.
    pub(super) async fn commit(self, object: &str) -> anyhow::Result<()> {
        let Self::Beside { file, resumable, permissions, dest, may_replace } = self else {
            return Ok(());
        };
        resumable.iter().for_each(Resumable::forget);
        block_in_place(|| {
            // A file system that has none may refuse.
            permissions.into_iter().for_each(|it| _ = file.as_file().set_permissions(it));
            file.as_file().sync_all()
        })?;
        let mut spellings = Spellings::lock().await;
        block_in_place(move || {
            ensure!(
                is_at(file.as_file(), file.path()),
                "its draft has been removed or replaced, perhaps by another download to the same file"
            );
            spellings.expect_own(dest, object)?;
            if let Some(file) = take_if_free(file, dest)? {
                ensure!(may_replace, exists());
                // Another process may have made it since the first look.
                spellings.expect_own(dest, object)?;
                file.persist(dest).map_err(|failure| failure.error)?;
            }
            Ok(())
        })?;
        drop(resumable);
        Ok(super::folders::sync(files::folder_of(dest)).await?)
    }
}

/// Gives `file` the name `dest`, or gives it back if the drive has a file there.
fn take_if_free(file: NamedTempFile, dest: &Path) -> io::Result<Option<NamedTempFile>> {
    let Err(PersistError { file, .. }) = file.persist_noclobber(dest) else { return Ok(None) };
    // Some FUSE drivers can neither link, nor rename without replacing. An empty file holds the name there.
    match File::create_new(dest).map(drop) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => return Ok(Some(file)),
        claimed => claimed?,
    }
    file.persist(dest).inspect_err(|_| _ = fs::remove_file(dest))?;
    Ok(None)
}

fn exists() -> anyhow::Error {
    keelhaul_model::Error::new(ErrorKind::ConditionFailed, "the file exists").into()
}

pub(super) fn is_at(file: &File, path: &Path) -> bool {
    let identity = |it: io::Result<Metadata>| it.ok().map(|it| (it.dev(), it.ino()));
    identity(file.metadata()).is_some_and(|it| Some(it) == identity(fs::symlink_metadata(path)))
}

/// A name for `path` on its way in or out.
pub(super) fn draft_beside(path: &Path) -> PathBuf {
    path.with_file_name(format!("{}{:016x}{}", DRAFT.0, rand::random::<u64>(), DRAFT.1))
}

/// Whether `path` is a temporary file of this program's, which may be a part of a download.
pub(crate) fn is_draft(path: &Path) -> bool {
    let name = path.file_name().and_then(|it| it.to_str());
    name.is_some_and(|it| it.starts_with(DRAFT.0) && it.ends_with(DRAFT.1))
}

/// Where a download to `link` goes. As with `cp`, the link itself stays.
pub(super) fn behind(link: &Path) -> anyhow::Result<Location> {
    let (file, mut path) = (link.metadata()?, link.to_owned());
    while file.is_file() && path.is_symlink() {
        let folder = files::folder_of(&path);
        if is_open_file(&path) {
            let output = stdout()?.metadata()?;
            let is_output = (file.dev(), file.ino()) == (output.dev(), output.ino());
            return Ok(if is_output { Location::Standard } else { Location::Local(path) });
        }
        path = folder.join(path.read_link()?);
    }
    Ok(Location::Local(path))
}

/// Whether `path` is a descriptor's link, such as /dev/fd/3. Its holder would not see a new file.
pub(super) fn is_open_file(path: &Path) -> bool {
    statfs(files::folder_of(path)).is_ok_and(|it| it.f_type == PROC_SUPER_MAGIC)
}

/// For a folder that is to go, where no download can go on from them.
pub(crate) fn remove_drafts(root: &Path) {
    let entries = WalkDir::new(root).follow_root_links(false).into_iter().flatten();
    entries.filter(|it| is_draft(it.path())).for_each(|it| _ = fs::remove_file(it.path()));
}

/// Removes `root` and the folders in it, as far as they hold no file.
pub(crate) fn remove_empty_folders(root: &Path) {
    let entries =
        WalkDir::new(root).follow_root_links(false).contents_first(true).into_iter().flatten();
    for folder in entries.filter(|entry| entry.file_type().is_dir()) {
        _ = fs::remove_dir(folder.path());
    }
}

/// Writes all of `download` to `file`, straight from the pages that it arrives in.
pub(crate) async fn drain(
    mut download: Download,
    file: &File,
    bar: &ProgressBar,
) -> anyhow::Result<()> {
    while let Some(chunks) = download.next_chunks().await? {
        let mut slices: Vec<_> = chunks.iter().map(|chunk| IoSlice::new(chunk)).collect();
        block_in_place(|| write_all(file, &mut slices))?;
        bar.inc(chunks.iter().map(|chunk| chunk.len() as u64).sum());
    }
    Ok(())
}

fn write_all(file: &File, mut slices: &mut [IoSlice]) -> io::Result<()> {
    while !slices.is_empty() {
        match Blocking(file).write_vectored(slices) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(written) => IoSlice::advance_slices(&mut slices, written),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// The checksum that a file would have as an object.
pub(crate) fn checksum(path: &Path) -> io::Result<u64> {
    let mut file = BufReader::with_capacity(READ_BYTES, File::open(path)?);
    let mut sum = BodySum::default();
    while let bytes @ [_, ..] = file.fill_buf()? {
        sum.update(bytes);
        let read = bytes.len();
        file.consume(read);
    }
    Ok(sum.checksum)
}

static IS_STDIN_CLOSED: AtomicBool = AtomicBool::new(false);

/// By the time of `main`, /dev/null has taken the place of a closed input, and would pass for an empty one.
#[allow(unsafe_code, reason = "only a constructor runs before the standard library has done that")]
#[unsafe(link_section = ".init_array")]
#[used]
static LOOK_AT_STDIN: extern "C" fn() = {
    extern "C" fn look() {
        // SAFETY: it takes no pointer, and changes nothing.
        IS_STDIN_CLOSED.store(unsafe { libc::fcntl(0, libc::F_GETFD) } < 0, Relaxed);
    }
    look
};

fn expect_stdin() -> io::Result<()> {
    if IS_STDIN_CLOSED.load(Relaxed) {
        Err(io::Error::other("standard input is closed"))
    } else {
        Ok(())
    }
}

/// Opens a source, which may be another name for standard input.
pub(super) fn open(path: &Path) -> io::Result<File> {
    if ["/dev/stdin", "/dev/fd/0", "/proc/self/fd/0"].map(Path::new).contains(&path) {
        expect_stdin()?;
    }
    File::open(path)
}

/// Standard input, without the standard library's buffer.
pub(super) fn stdin() -> io::Result<File> {
    expect_stdin()?;
    Ok(io::stdin().as_fd().try_clone_to_owned()?.into())
}

/// Standard output, without the standard library's search for line ends.
pub(crate) fn stdout() -> io::Result<File> {
    let file = io::stdout().as_fd().try_clone_to_owned()?.into();
    widen_pipe(&file);
    Ok(file)
}

/// If `file` is a pipe, lets it hold more than 64 KiB, so that its two ends wake less often.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub(super) fn widen_pipe(file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::pipe::fcntl_setpipe_size(file, 1 << 20);
}
