//! One hop: a loopback TCP connection that carries checksummed cells in TLS 1.3 records.
//!
//! Bytes are encrypted from their cell and decrypted into one, so nothing is copied outside the
//! kernel. There is no handshake, whose cost does not grow with the bytes.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use anyhow::{Result, ensure};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use keelhaul_coding::CELL_BLOCKS;
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::checksum::crc32c;
use memmap2::{Advice, MmapMut};
use socket2::SockRef;

pub(crate) const CELL_BYTES: usize = CELL_BLOCKS as usize * BLOCK_SIZE;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const CHECKSUMS_BYTES: usize = 4 * CELL_BLOCKS as usize;
const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
/// A record for each block, and one for their checksums.
const MESSAGE_BYTES: usize =
    CELL_BYTES + CHECKSUMS_BYTES + (CELL_BLOCKS as usize + 1) * (HEADER_BYTES + TAG_BYTES);

pub(crate) type Checksums = [u8; CHECKSUMS_BYTES];

/// What is sent, read or written at once.
pub(crate) struct Cell {
    /// Part of a huge page, so that a direct write reaches the device as one piece.
    pub(crate) bytes: &'static mut [u8],
    /// A CRC-32C for each block.
    pub(crate) checksums: Checksums,
}

impl Cell {
    pub(crate) fn new() -> Result<Self> {
        let page = MmapMut::map_anon(HUGE_PAGE_BYTES)?;
        // Nothing but speed depends on it.
        let _ = page.advise(Advice::HugePage);
        Ok(Self { bytes: &mut Box::leak(Box::new(page))[..CELL_BYTES], checksums: [0; _] })
    }

    pub(crate) fn random() -> Result<Self> {
        let mut cell = Self::new()?;
        rand::fill(cell.bytes);
        cell.checksums = cell.compute_checksums();
        Ok(cell)
    }

    pub(crate) fn compute_checksums(&self) -> Checksums {
        let mut checksums = [0; CHECKSUMS_BYTES];
        for (block, checksum) in self.bytes.chunks(BLOCK_SIZE).zip(checksums.chunks_mut(4)) {
            checksum.copy_from_slice(&crc32c(block).to_be_bytes());
        }
        checksums
    }

    pub(crate) fn verify(&self) -> Result<()> {
        ensure!(self.compute_checksums() == self.checksums, "a block is damaged");
        Ok(())
    }
}

/// One end of a hop. Cells go one way, and acknowledgements the other.
pub(crate) struct Link {
    socket: TcpStream,
    key: LessSafeKey,
    records: u64,
}

/// A thread's memory for ciphertext, which all its links share so that it stays in the cache.
pub(crate) struct Scratch(Vec<u8>);

impl Default for Scratch {
    fn default() -> Self {
        Self(vec![0; MESSAGE_BYTES])
    }
}

impl Link {
    pub(crate) fn pair() -> Result<(Self, Self)> {
        let (listener, key) = (TcpListener::bind("127.0.0.1:0")?, rand::random::<[u8; 16]>());
        let end = |socket: TcpStream| -> Result<Self> {
            socket.set_nodelay(true)?;
            // As Keelhaul does, where the kernel has it.
            let _ = SockRef::from(&socket).set_tcp_congestion(b"cubic");
            let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key)?);
            Ok(Self { socket, key, records: 0 })
        };
        Ok((end(TcpStream::connect(listener.local_addr()?)?)?, end(listener.accept()?.0)?))
    }

    pub(crate) fn send(&mut self, cell: &Cell, scratch: &mut Scratch) -> Result<()> {
        let mut rest = &mut scratch.0[..];
        for content in cell.bytes.chunks(BLOCK_SIZE).chain([&cell.checksums[..]]) {
            let (header, ciphertext, tag) = split_record(&mut rest, content.len());
            let [high, low] = ((content.len() + TAG_BYTES) as u16).to_be_bytes();
            header.copy_from_slice(&[23, 3, 3, high, low]);
            let (nonce, aad) = (self.next_nonce(), Aad::from(&*header));
            self.key.seal_out_of_place_scatter(nonce, aad, content, ciphertext, &[], tag)?;
        }
        Ok(self.socket.write_all(&scratch.0)?)
    }

    /// Receives a cell, and verifies its checksums.
    pub(crate) fn receive(&mut self, cell: &mut Cell, scratch: &mut Scratch) -> Result<()> {
        self.socket.read_exact(&mut scratch.0)?;
        let mut rest = &mut scratch.0[..];
        for content in cell.bytes.chunks_mut(BLOCK_SIZE).chain([&mut cell.checksums[..]]) {
            let (header, ciphertext, tag) = split_record(&mut rest, content.len());
            let (nonce, aad) = (self.next_nonce(), Aad::from(&*header));
            self.key.open_separate_gather(nonce, aad, ciphertext, tag, content)?;
        }
        cell.verify()
    }

    pub(crate) fn acknowledge(&mut self) -> Result<()> {
        Ok(self.socket.write_all(&[1])?)
    }

    pub(crate) fn await_acknowledgement(&mut self) -> Result<()> {
        Ok(self.socket.read_exact(&mut [0])?)
    }

    fn next_nonce(&mut self) -> Nonce {
        self.records += 1;
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&self.records.to_be_bytes());
        Nonce::assume_unique_for_key(nonce)
    }
}

/// Takes a record's header, ciphertext and tag off the front of `rest`.
fn split_record<'a>(
    rest: &mut &'a mut [u8],
    length: usize,
) -> (&'a mut [u8], &'a mut [u8], &'a mut [u8]) {
    let mut take = |count| rest.split_off_mut(..count).expect("a message has room for its records");
    (take(HEADER_BYTES), take(length), take(TAG_BYTES))
}
