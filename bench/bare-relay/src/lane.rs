//! A lane is one client, a gateway and the storage nodes behind it, each on a thread of its own.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::Scheme;
use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl};

use crate::link::{CELL_BYTES, Cell, Checksums, Link, Scratch};

/// As in the `bulk-put` and `bulk-get` workloads.
pub(crate) const OBJECT_BYTES: usize = 4 << 20;
const OBJECT_CELLS: usize = OBJECT_BYTES / CELL_BYTES;

const COPIES: usize = 3;

/// One thread's work.
pub(crate) struct Role {
    pub(crate) is_server: bool,
    pub(crate) work: Box<dyn FnOnce() -> Result<()> + Send>,
}

fn client(work: impl FnOnce() -> Result<()> + Send + 'static) -> Role {
    Role { is_server: false, work: Box::new(work) }
}

fn server(work: impl FnOnce() -> Result<()> + Send + 'static) -> Role {
    Role { is_server: true, work: Box::new(work) }
}

/// Uploads `objects` one after another. Each is answered when every node has synced its part.
pub(crate) fn put(scheme: Scheme, objects: usize, folder: &Path) -> Result<Vec<Role>> {
    let (stripe_cells, node_count) =
        if scheme.is_coded() { (scheme.data(), scheme.pieces()) } else { (1, COPIES) };
    let stripes = OBJECT_CELLS / stripe_cells;
    let (mut to_gateway, from_client) = Link::pair()?;
    let cell = Cell::random()?;
    let mut roles = vec![client(move || {
        let scratch = &mut Scratch::default();
        (0..objects).try_for_each(|_| {
            (0..OBJECT_CELLS).try_for_each(|_| to_gateway.send(&cell, scratch))?;
            to_gateway.await_acknowledgement()
        })
    })];
    let mut nodes = Vec::new();
    for _ in 0..node_count {
        let (to_node, from_gateway) = Link::pair()?;
        let file = tempfile::tempfile_in(folder)?;
        // Where the file system has neither, the writes are ordinary ones.
        let _ = fcntl_setfl(&file, OFlags::DIRECT);
        let size = (objects * stripes * CELL_BYTES) as u64;
        let _ = fallocate(&file, FallocateFlags::empty(), 0, size);
        // The file stays open here too, or the time that it takes to delete would be counted.
        std::mem::forget(file.try_clone()?);
        roles.push(server(move || store(from_gateway, &file, objects, stripes)));
        nodes.push(to_node);
    }
    roles.push(server(move || distribute(from_client, nodes, scheme, objects, stripe_cells)));
    Ok(roles)
}

/// The gateway's part of an upload.
fn distribute(
    mut client: Link,
    mut nodes: Vec<Link>,
    scheme: Scheme,
    objects: usize,
    stripe_cells: usize,
) -> Result<()> {
    let count = if scheme.is_coded() { scheme.pieces() } else { 1 };
    let mut cells = (0..count).map(|_| Cell::new()).collect::<Result<Vec<_>>>()?;
    let scratch = &mut Scratch::default();
    for _ in 0..objects {
        let mut sum = BodySum::default();
        for _ in 0..OBJECT_CELLS / stripe_cells {
            let (data, parity) = cells.split_at_mut(stripe_cells);
            for cell in &mut *data {
                client.receive(cell, scratch)?;
                sum.update(cell.bytes);
            }
            if scheme.is_coded() {
                let sources: Vec<_> = data.iter().map(|cell| &cell.bytes[..]).collect();
                let mut targets: Vec<_> = parity.iter_mut().map(|it| &mut it.bytes[..]).collect();
                keelhaul_coding::encode(scheme, &sources, &mut targets);
                parity.iter_mut().for_each(|cell| cell.checksums = cell.compute_checksums());
            }
            let mut deliveries = nodes.iter_mut().zip(cells.iter().cycle());
            deliveries.try_for_each(|(node, cell)| node.send(cell, scratch))?;
        }
        std::hint::black_box(sum);
        nodes.iter_mut().try_for_each(Link::await_acknowledgement)?;
        client.acknowledge()?;
    }
    Ok(())
}

/// A storage node's part of an upload.
fn store(mut gateway: Link, file: &File, objects: usize, cells_each: usize) -> Result<()> {
    let (mut cell, scratch, mut offset) = (Cell::new()?, &mut Scratch::default(), 0);
    for _ in 0..objects {
        for _ in 0..cells_each {
            gateway.receive(&mut cell, scratch)?;
            file.write_all_at(cell.bytes, offset)?;
            offset += CELL_BYTES as u64;
        }
        file.sync_data()?;
        gateway.acknowledge()?;
    }
    Ok(())
}

/// What downloads read: a file that is far larger than the processor's caches.
pub(crate) struct Stored {
    file: File,
    checksums: Vec<Checksums>,
}

impl Stored {
    const BYTES: usize = 1 << 30;

    /// It is left in the page cache, and read with `flags`.
    pub(crate) fn create(folder: &Path, flags: OFlags) -> Result<Arc<Self>> {
        let (file, cell) = (tempfile::tempfile_in(folder)?, Cell::random()?);
        let mut checksums = Vec::new();
        for offset in (0..Self::BYTES as u64).step_by(CELL_BYTES) {
            cell.bytes[..8].copy_from_slice(&offset.to_be_bytes());
            file.write_all_at(cell.bytes, offset)?;
            checksums.push(cell.compute_checksums());
        }
        file.sync_data()?;
        fcntl_setfl(&file, flags)?;
        Ok(Arc::new(Self { file, checksums }))
    }
}

/// Downloads `objects`, each from a random place. Nothing is asked for: the node just sends them.
pub(crate) fn get(stored: &Arc<Stored>, objects: usize) -> Result<Vec<Role>> {
    let (mut to_gateway, mut from_node) = Link::pair()?;
    let (mut to_client, mut from_gateway) = Link::pair()?;
    let (stored, cells) = (stored.clone(), objects * OBJECT_CELLS);
    let node = server(move || {
        let (mut cell, scratch) = (Cell::new()?, &mut Scratch::default());
        for _ in 0..objects {
            let first = rand::random_range(0..=stored.checksums.len() - OBJECT_CELLS);
            for index in first..first + OBJECT_CELLS {
                stored.file.read_exact_at(cell.bytes, (index * CELL_BYTES) as u64)?;
                cell.checksums = stored.checksums[index];
                cell.verify()?;
                to_gateway.send(&cell, scratch)?;
            }
        }
        Ok(())
    });
    let gateway = server(move || {
        let (mut cell, scratch) = (Cell::new()?, &mut Scratch::default());
        (0..cells).try_for_each(|_| {
            from_node.receive(&mut cell, scratch)?;
            to_client.send(&cell, scratch)
        })
    });
    let reader = client(move || {
        let (mut cell, scratch) = (Cell::new()?, &mut Scratch::default());
        (0..cells).try_for_each(|_| from_gateway.receive(&mut cell, scratch))
    });
    Ok(vec![node, gateway, reader])
}
