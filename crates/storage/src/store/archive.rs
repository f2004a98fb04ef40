//! This node's volumes of the catalog's archive: shards' logs, and snapshots. Only a recovery and the scrubber read them.
//!
//! A write is durable with its [note](super::notes), and is filed here later, with many others. Each
//! process begins volumes of its own, so nothing is ever written behind a torn frame.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use keelhaul_model::note::archive::{FRAMING_BYTES, Frames, frame};
use keelhaul_model::note::{Label, SnapshotPart, Volume};
use parking_lot::Mutex;
use prost::Message;

use super::salvage::{Salvage, is_damage};
use crate::disk::{Disk, File, Mode, Reach};

const READ_BYTES: u64 = 2 << 20;
/// A snapshot leaves this much of the file system free, for compaction and for logs.
const LEFT_FREE_BYTES: u64 = 8 << 20;

/// Writes of one shard, as frames.
#[derive(Clone, PartialEq, Message)]
pub(super) struct Unfiled {
    #[prost(uint32, tag = "1")]
    pub(super) shard: u32,
    #[prost(fixed64, tag = "2")]
    pub(super) book: u64,
    #[prost(bytes = "vec", tag = "3")]
    pub(super) frames: Vec<u8>,
}

/// The log that is being added to, for each book.
pub(super) type OpenLogs = BTreeMap<u64, (Volume, Arc<dyn File>)>;

pub(super) struct Archive {
    generation: u64,
    /// By name.
    volumes: Mutex<BTreeMap<String, Volume>>,
}

fn label_of(name: &str) -> String {
    format!("{name}.label")
}

impl Archive {
    /// What cannot be read counts as empty, since other nodes have it too.
    pub(super) fn load(disk: &dyn Disk, generation: u64) -> Self {
        let label = |name: &str| {
            let bytes = read_file(disk, &label_of(name), 0, Reach::Device).ok()?;
            Label::decode(Frames::default().feed(&bytes).pop()?).ok()
        };
        let volume = |name: String| {
            let volume = Volume::named(&name)?;
            let bytes = disk.open(&name, Mode::ReadOnly).and_then(|it| it.size()).unwrap_or(0);
            let label = volume.is_snapshot.then(|| label(&name)).flatten();
            Some((name, Volume { bytes, label, ..volume }))
        };
        let volumes = disk.names().unwrap_or_default().into_iter().filter_map(volume).collect();
        Self { generation, volumes: Mutex::new(volumes) }
    }

    pub(super) fn volumes(&self) -> Vec<Volume> {
        self.volumes.lock().values().cloned().collect()
    }

    /// Whether the files of a volume that it lists have been removed or cut short.
    pub(super) fn has_lost_any(&self, disk: &dyn Disk) -> io::Result<bool> {
        for volume in self.volumes() {
            if left_of(disk, &volume)?.as_ref() != Some(&volume) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Lists only what is left of each volume, and says whether that is less. Nothing may write meanwhile.
    pub(super) fn forget_lost(&self, disk: &dyn Disk) -> io::Result<bool> {
        let listed = self.volumes();
        let left = listed.iter().filter_map(|volume| left_of(disk, volume).transpose());
        let left = left.collect::<io::Result<Vec<_>>>()?;
        let has_lost = left != listed;
        *self.volumes.lock() = left.into_iter().map(|volume| (volume.name(), volume)).collect();
        Ok(has_lost)
    }

    /// Adds `writes` to their logs, durably, unless all logs would then take more than `room`.
    pub(super) fn file(
        &self,
        disk: &dyn Disk,
        open: &mut OpenLogs,
        writes: &[Unfiled],
        room: u64,
    ) -> io::Result<()> {
        let mut by_book = BTreeMap::<_, Vec<u8>>::new();
        for Unfiled { shard, book, frames } in writes {
            by_book.entry((*shard, *book)).or_default().extend_from_slice(frames);
        }
        for ((shard, book), frames) in by_book {
            let taken: u64 =
                self.volumes.lock().values().filter(|it| !it.is_snapshot).map(|it| it.bytes).sum();
            if taken + frames.len() as u64 > room {
                return Err(ErrorKind::StorageFull.into());
            }
            let (mut volume, file) = match open.remove(&book) {
                Some(log) => log,
                None => {
                    let (generation, number) = (self.generation, rand::random());
                    let volume = Volume { generation, shard, book, number, ..Volume::default() };
                    let file = self.create(disk, &volume)?;
                    (volume, file)
                }
            };
            if let Err(error) = file.write_slice(&frames, volume.bytes) {
                // Or a full disk would gain an empty file at each attempt.
                if volume.bytes == 0 {
                    self.remove(disk, &[volume])?;
                }
                return Err(error);
            }
            file.sync()?;
            volume.bytes += frames.len() as u64;
            self.volumes.lock().insert(volume.name(), volume.clone());
            open.insert(book, (volume, file));
        }
        Ok(())
    }

    fn create(&self, disk: &dyn Disk, volume: &Volume) -> io::Result<Arc<dyn File>> {
        let file = disk.open(&volume.name(), Mode::Create)?;
        self.volumes.lock().insert(volume.name(), Volume { label: None, ..*volume });
        disk.sync().map(|()| file)
    }

    /// Says whether the part follows on from those before it. It does not if the snapshot has been removed.
    pub(super) fn write(&self, disk: &dyn Disk, part: SnapshotPart) -> io::Result<bool> {
        let (generation, frames) = (self.generation, part.frames);
        let mut volume =
            Volume { generation, is_snapshot: true, ..part.volume.unwrap_or_default() };
        let name = volume.name();
        if self.volumes.lock().get(&name).map_or(0, |it| it.bytes) != volume.bytes {
            return Ok(false);
        } else if disk.free_bytes()? < frames.len() as u64 + LEFT_FREE_BYTES {
            return Err(ErrorKind::StorageFull.into());
        }
        let file = match volume.bytes {
            0 => self.create(disk, &volume)?,
            _ => disk.open(&name, Mode::Existing)?,
        };
        file.write_slice(&frames, volume.bytes)?;
        file.sync()?;
        file.evict()?;
        volume.bytes += frames.len() as u64;
        if let Some(label) = &volume.label {
            let (file, mut bytes) = (disk.open(&label_of(&name), Mode::Create)?, Vec::new());
            frame(&label.encode_to_vec(), &mut bytes);
            file.write_slice(&bytes, 0)?;
            file.sync()?;
            disk.sync()?;
        }
        self.volumes.lock().insert(name, volume);
        Ok(true)
    }

    pub(super) fn remove(&self, disk: &dyn Disk, volumes: &[Volume]) -> io::Result<()> {
        for name in volumes.iter().map(Volume::name) {
            for name in [&label_of(&name), &name] {
                match disk.remove(name) {
                    Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                    _ => {}
                }
            }
            self.volumes.lock().remove(&name);
        }
        Ok(())
    }
}

/// A snapshot that is not whole is left without its label.
fn left_of(disk: &dyn Disk, volume: &Volume) -> io::Result<Option<Volume>> {
    let size = |name: &str| match disk.open(name, Mode::ReadOnly) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        file => file?.size().map(Some),
    };
    let name = volume.name();
    let Some(bytes) = size(&name)?.map(|it| it.min(volume.bytes)) else { return Ok(None) };
    let is_whole =
        volume.label.is_some() && bytes == volume.bytes && size(&label_of(&name))? > Some(0);
    Ok(Some(Volume { bytes, label: volume.label.clone().filter(|_| is_whole), ..*volume }))
}

/// Some of a volume, from the offset `bytes` on.
pub(super) fn read(disk: &dyn Disk, volume: &Volume) -> io::Result<Vec<u8>> {
    read_file(disk, &volume.name(), volume.bytes, Reach::Device)
}

/// The scrubber's reading of one volume, as far as it reached when it was listed.
pub(crate) struct VolumeCheck {
    volume: Volume,
    frames: Frames,
    read_bytes: u64,
    sound_bytes: u64,
}

impl VolumeCheck {
    /// Of each log, and each snapshot that has been finished.
    pub(super) fn of_all(archive: &Archive) -> Vec<Self> {
        let volumes = archive.volumes().into_iter();
        let check =
            |volume| Self { volume, frames: Frames::default(), read_bytes: 0, sound_bytes: 0 };
        volumes.filter(|it| !it.is_snapshot || it.label.is_some()).map(check).collect()
    }

    /// Reads a little more, and says how much. That is 0 at the end, or where the file is gone.
    pub(super) fn advance(&mut self, disk: &dyn Disk) -> io::Result<u64> {
        let read = read_file(disk, &self.volume.name(), self.read_bytes, Reach::PastCache);
        let mut bytes = match read {
            Err(error) if error.kind() == ErrorKind::NotFound || is_damage(&error) => Vec::new(),
            read => read?,
        };
        bytes.truncate((self.volume.bytes - self.read_bytes) as usize);
        let sound = self.frames.feed(&bytes);
        self.sound_bytes += sound.iter().map(|it| (it.len() + FRAMING_BYTES) as u64).sum::<u64>();
        self.read_bytes += bytes.len() as u64;
        Ok(bytes.len() as u64)
    }

    /// Once it has ended: whether the volume lacks anything, and has not been removed meanwhile.
    pub(super) fn has_found_damage(&self, archive: &Archive) -> bool {
        self.sound_bytes < self.volume.bytes
            && archive.volumes.lock().contains_key(&self.volume.name())
    }
}

fn read_file(disk: &dyn Disk, name: &str, offset: u64, reach: Reach) -> io::Result<Vec<u8>> {
    let file = disk.open(name, Mode::ReadOnly)?;
    match file.size()?.saturating_sub(offset).min(READ_BYTES) {
        0 => Ok(Vec::new()),
        length => Salvage::new(&*file).read(offset, length as usize, reach),
    }
}
