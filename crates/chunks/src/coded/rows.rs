//! Computing some rows of a piece from the same rows of others. Gateways do that to serve a read,
//! and storage nodes to repair.

use std::ops::Range;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use keelhaul_coding::{CodedChunk, Decoder, encode, row_sum};
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::await_peer;
use keelhaul_mux::{Account, Block, Lease, Page};

/// Consecutive rows of one piece.
#[derive(Clone, Default)]
pub struct Rows {
    /// Each has passed its checksum.
    pub blocks: Vec<Block>,
    /// The sum of each row, if the piece is parity.
    pub sums: Vec<u32>,
}

/// The rows of every piece of parity, given those of every `data` piece from `first_row` on.
/// `lease` must have a page for each of their blocks.
pub(crate) fn parity_of(
    coded: &CodedChunk,
    first_row: u32,
    data: &[Rows],
    lease: &mut Lease,
) -> Vec<Rows> {
    let scheme = coded.geometry().scheme;
    let mut parity = vec![Rows::default(); scheme.parity()];
    for ((at, longest), row) in data[0].blocks.iter().enumerate().zip(first_row..) {
        let mut pages: Vec<_> = parity.iter().map(|_| take_page(lease)).collect();
        encode(scheme, &row_of(data.iter(), at), &mut buffers(&mut pages, longest.len()));
        let sum = row_sum(data.iter().filter_map(|it| it.blocks.get(at)).map(Block::checksum));
        for ((piece, page), index) in parity.iter_mut().zip(pages).zip(scheme.data()..) {
            let checksum = coded.binding(index, row).checksum(&page);
            piece.blocks.push(page.into_block(checksum));
            piece.sums.push(sum);
        }
    }
    parity
}

/// The rows of a piece that are to be had without reading that piece.
pub struct Recovery<'a> {
    /// The chunk.
    pub coded: &'a CodedChunk,
    /// Of the piece.
    pub index: usize,
    /// Some that the piece has, and at least one.
    pub rows: Range<u32>,
    /// How long the sources that have been asked may all be silent before one more is.
    pub hedge_delay: Duration,
}

impl Recovery<'_> {
    /// Gives the first of the rows, and as many more as `account` has memory for. They have been
    /// checked against the client's checksums.
    ///
    /// `sources` are pieces, each with its index, in the order in which to ask them. `read`
    /// must give verified rows of one of them from the first row on, one for each page that it is
    /// lent unless the piece ends. All the memory is taken at once, so that recoveries cannot
    /// each hold a part of what they need and wait for one another (P5.g).
    pub async fn run<S: Copy, F: Future<Output = Result<Rows, Error>>>(
        self,
        sources: &[(usize, S)],
        account: &Account,
        read: impl Fn(usize, S, Lease) -> F,
    ) -> Result<Rows, Error> {
        let lease = account.lease_units(self.pages_a_row(sources), self.rows.len() as u32).await;
        self.run_in(lease, sources, read).await
    }

    /// One page for each source, and one for each block that may be computed.
    pub(super) fn pages_a_row<S>(&self, sources: &[S]) -> u32 {
        let scheme = self.coded.geometry().scheme;
        let computed = scheme.parity() * if self.index < scheme.data() { 1 } else { 2 };
        (sources.len() + computed) as u32
    }

    /// As [`run`](Self::run), in a lease that has the pages for at least one of the rows, and at most all.
    pub(super) async fn run_in<S: Copy, F: Future<Output = Result<Rows, Error>>>(
        mut self,
        mut lease: Lease,
        sources: &[(usize, S)],
        read: impl Fn(usize, S, Lease) -> F,
    ) -> Result<Rows, Error> {
        let (geometry, scheme) = (self.coded.geometry(), self.coded.geometry().scheme);
        self.rows.end = self.rows.start + lease.pages() / self.pages_a_row(sources);

        // A piece that has ended counts as zeros, which nobody has to be asked for.
        let ended = (0..scheme.data()).filter(|&it| geometry.piece_blocks(it) <= self.rows.start);
        let mut known: Vec<_> = ended.map(|index| (index, Rows::default())).collect();
        let is_new = |known: &[(usize, Rows)], index| known.iter().all(|(it, _)| *it != index);
        let (mut untried, mut reads) = (sources.iter(), FuturesUnordered::new());
        let (mut wanted, mut scratch) = (scheme.data(), Vec::new());
        let mut failure = Error::new(ErrorKind::Unavailable, "too few pieces can be read");
        loop {
            while known.len() + reads.len() < wanted
                && let Some(&(index, source)) = untried.find(|(it, _)| is_new(&known, *it))
            {
                let reading = read(index, source, lease.split(self.rows.len() as u32));
                reads.push(reading.map(move |result| (index, result)));
            }
            let next = match untried.len() {
                0 => Ok(reads.next().await),
                _ => await_peer(self.hedge_delay, reads.next()).await,
            };
            let error = match next {
                Ok(Some((index, Ok(_)))) if !is_new(&known, index) => continue,
                Ok(Some((index, Ok(rows)))) if self.fits(index, &rows) => {
                    known.push((index, rows));
                    if known.len() < scheme.data() {
                        continue;
                    }
                    if let Some(data) = self.decode(&known, &mut scratch, &mut lease) {
                        return Ok(self.piece_of(data, &mut lease));
                    }
                    tracing::error!(chunk = ?self.coded.chunk(), "pieces do not decode to their sums");
                    wanted = wanted.max(known.len() + 1);
                    Error::new(ErrorKind::ChunkDamaged, "the pieces do not agree")
                }
                Ok(Some((_, Ok(_)))) => Error::new(ErrorKind::ChunkDamaged, "a piece is misshapen"),
                Ok(Some((_, Err(error)))) => error,
                Ok(None) => return Err(failure),
                Err(_) => {
                    wanted += 1;
                    continue;
                }
            };
            if failure.kind != ErrorKind::ChunkDamaged {
                failure = error;
            }
        }
    }

    /// Whether these are as many blocks and sums as the piece has in the rows, and as long.
    fn fits(&self, index: usize, rows: &Rows) -> bool {
        let geometry = self.coded.geometry();
        let lengths = self.rows.clone().map(|row| geometry.block_length(index, row));
        rows.blocks.iter().map(|block| block.len()).eq(lengths.filter(|length| *length > 0))
            && (geometry.row_sums(index) == 0 || rows.sums.len() == self.rows.len())
    }

    /// The rows of every data piece. It tries each choice of `known` pieces that has the latest,
    /// since a piece of parity can pass its own checksums and yet be wrong.
    fn decode(
        &self,
        known: &[(usize, Rows)],
        scratch: &mut Vec<Page>,
        lease: &mut Lease,
    ) -> Option<Vec<Rows>> {
        let scheme = self.coded.geometry().scheme;
        let choices = 1u32 << (known.len() - 1)..1 << known.len();
        choices.filter(|bits| bits.count_ones() as usize == scheme.data()).find_map(|bits| {
            let chosen = known.iter().enumerate().filter(|(at, _)| bits >> at & 1 == 1);
            let (indexes, pieces): (Vec<_>, Vec<_>) = chosen.map(|(_, it)| (it.0, &it.1)).unzip();
            let decoder = Decoder::new(scheme, &indexes);
            scratch
                .resize_with(scratch.len().max(decoder.missing().len() * self.rows.len()), || {
                    take_page(lease)
                });
            self.decode_from(&decoder, &indexes, &pieces, scratch)
        })
    }

    /// `None` if a row does not come to its sum. Then `scratch` keeps its pages for another try.
    fn decode_from(
        &self,
        decoder: &Decoder,
        indexes: &[usize],
        pieces: &[&Rows],
        scratch: &mut Vec<Page>,
    ) -> Option<Vec<Rows>> {
        let (geometry, missing) = (self.coded.geometry(), decoder.missing());
        let source = |index| Some(pieces[indexes.iter().position(|it| *it == index)?]);
        let data = (0..geometry.scheme.data()).map(|it| source(it).cloned().unwrap_or_default());
        let mut data: Vec<_> = data.collect();
        let Some(parity) = (data.len()..geometry.scheme.pieces()).find_map(source) else {
            return Some(data);
        };

        let mut decoded = Vec::new();
        let rows = self.rows.clone().zip(scratch.chunks_mut(missing.len())).enumerate();
        for (at, (row, pages)) in rows {
            let blocks = row_of(pieces.iter().copied(), at);
            decoder.decode(&blocks, &mut buffers(pages, geometry.block_length(0, row)));
            let mut checksums: Vec<_> =
                data.iter().map(|it| it.blocks.get(at).map(Block::checksum)).collect();
            for (&index, page) in missing.iter().zip(pages) {
                page.set_len(geometry.block_length(index, row));
                let checksum = self.coded.binding(index, row).checksum(page);
                checksums[index] = (!page.is_empty()).then_some(checksum);
                decoded.push((index, checksum));
            }
            if row_sum(checksums.into_iter().flatten()) != parity.sums[at] {
                return None;
            }
        }
        for ((index, checksum), page) in decoded.into_iter().zip(scratch.drain(..)) {
            data[index].blocks.extend((!page.is_empty()).then(|| page.into_block(checksum)));
        }
        Some(data)
    }

    fn piece_of(&self, mut data: Vec<Rows>, lease: &mut Lease) -> Rows {
        match self.index.checked_sub(data.len()) {
            None => data.swap_remove(self.index),
            Some(nth) => parity_of(self.coded, self.rows.start, &data, lease).swap_remove(nth),
        }
    }
}

/// Each piece's block number `at`, which is empty if the piece ends before it.
fn row_of<'a>(pieces: impl Iterator<Item = &'a Rows>, at: usize) -> Vec<&'a [u8]> {
    pieces.map(|piece| piece.blocks.get(at).map_or(&[][..], |block| block)).collect()
}

/// Gives each page this length, to be filled in place.
fn buffers(pages: &mut [Page], length: usize) -> Vec<&mut [u8]> {
    pages.iter_mut().for_each(|page| page.set_len(length));
    pages.iter_mut().map(|page| &mut page.buffer()[..length]).collect()
}

fn take_page(lease: &mut Lease) -> Page {
    lease.page().expect("the lease has a page for each block that is computed")
}

#[cfg(test)]
mod tests {
    use keelhaul_model::BLOCK_SIZE;
    use keelhaul_model::chunk::{Chunk, Scheme};
    use keelhaul_mux::Budget;

    use super::*;

    /// How a source behaves.
    #[derive(Clone, Copy, PartialEq)]
    enum Source {
        Good,
        Missing,
        Silent,
        /// It gives other bytes, with checksums to match.
        Wrong,
    }
    use Source::*;

    /// A chunk of 4+2 whose last stripe has a short block and an empty cell, and its pieces.
    struct Sample {
        coded: CodedChunk,
        pieces: Vec<Rows>,
        account: Account,
    }

    impl Sample {
        fn new() -> Self {
            let (size, scheme) = (73 * BLOCK_SIZE as u32 - 5, Scheme::Rs4Plus2.into());
            let coded = CodedChunk::new(Chunk { size, scheme, ..Chunk::default() }).unwrap();
            let account = Budget::new(1 << 30).account("farm").child();
            let mut sample = Self { coded, pieces: Vec::new(), account };
            sample.pieces = (0..4).map(|index| sample.random_piece(index)).collect();
            let mut lease = sample.account.try_lease(64).unwrap();
            sample.pieces.extend(parity_of(&coded, 0, &sample.pieces, &mut lease));
            sample
        }

        fn random_piece(&self, index: usize) -> Rows {
            let geometry = self.coded.geometry();
            let block = |row| {
                let mut page = self.account.try_lease(1).unwrap().page().unwrap();
                rand::fill(page.buffer());
                page.set_len(geometry.block_length(index, row));
                let checksum = self.coded.binding(index, row).checksum(&page);
                page.into_block(checksum)
            };
            let sums = self.pieces.get(index).map(|piece| piece.sums.clone()).unwrap_or_default();
            Rows { blocks: (0..geometry.piece_blocks(index)).map(block).collect(), sums }
        }

        /// Whether a piece's rows from `first` on are recovered. If they are, they must be right.
        async fn recovers(&self, index: usize, first: u32, sources: [Source; 6]) -> bool {
            let rows = first..self.coded.geometry().piece_blocks(index).min(first + 16);
            let count = rows.len();
            let cut = |piece: &Rows| Rows {
                blocks: piece.blocks.iter().skip(first as usize).take(count).cloned().collect(),
                sums: piece.sums.iter().skip(first as usize).take(count).copied().collect(),
            };
            let read = async |index: usize, source, _| match source {
                Good => Ok(cut(&self.pieces[index])),
                Missing => Err(ErrorKind::ChunkMissing.into()),
                Silent => std::future::pending().await,
                Wrong => Ok(cut(&self.random_piece(index))),
            };
            let others: Vec<_> = (0..).zip(sources).filter(|(other, _)| *other != index).collect();
            let hedge_delay = Duration::from_secs(1);
            let recovery = Recovery { coded: &self.coded, index, rows, hedge_delay };
            let Ok(got) = recovery.run(&others, &self.account, read).await else { return false };
            let content = |rows: Rows| {
                (
                    Vec::from_iter(rows.blocks.iter().map(|it| (it.to_vec(), it.checksum()))),
                    rows.sums,
                )
            };
            assert!(content(got) == content(cut(&self.pieces[index])));
            true
        }
    }

    #[tokio::test(start_paused = true)]
    async fn any_piece_is_recovered_while_another_is_missing_or_silent() {
        let sample = Sample::new();
        for (index, other) in (0..6).flat_map(|index| (0..6).map(move |other| (index, other))) {
            for (first, trouble) in [(0, Missing), (7, Silent), (16, Missing), (18, Silent)] {
                let mut sources = [Good; 6];
                sources[other] = trouble;
                let has_rows = first < sample.coded.geometry().piece_blocks(index);
                assert!(!has_rows || sample.recovers(index, first, sources).await);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn p4_f_wrong_parity_is_passed_over_and_never_gives_wrong_bytes() {
        let sample = Sample::new();
        assert!(sample.recovers(0, 0, [Missing, Good, Good, Good, Wrong, Good]).await);
        assert!(!sample.recovers(0, 0, [Missing, Good, Good, Good, Wrong, Wrong]).await);
        assert!(!sample.recovers(0, 0, [Missing, Missing, Good, Good, Wrong, Good]).await);
        assert!(!sample.recovers(5, 0, [Missing, Good, Good, Good, Wrong, Missing]).await);
    }
}
