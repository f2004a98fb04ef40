//! A TLS socket for hyper, on the record layer of Keelhaul's own connections.
//!
//! It encrypts straight out of the caller's slices, and reads many records with one system call.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use keelhaul_mux::tls::{self, MAX_OVERHEAD, MAX_PLAINTEXT, Records};
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The most that is encrypted at once. A stalled client leaves up to this much waiting.
const WRITE_BYTES: usize = 4 * MAX_PLAINTEXT;

/// The most that is read at once.
const READ_BYTES: usize = 4 * (MAX_PLAINTEXT + MAX_OVERHEAD);

/// A shorter slice is cheaper to copy than to give a record of its own.
const WORTH_A_RECORD: usize = 6 << 10;

thread_local! {
    /// Every connection of a thread works in the same memory, which so stays in the cache.
    static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct TlsSocket<S> {
    socket: S,
    records: Records,
    /// What has been read and not handed on: `decrypted` bytes of plaintext, and then records.
    kept: Vec<u8>,
    decrypted: usize,
    /// Records that the kernel has not taken.
    unsent: bytes::Bytes,
    is_closing: bool,
}

impl<S: AsyncRead + AsyncWrite + Unpin> TlsSocket<S> {
    pub(crate) async fn accept(mut socket: S, config: Arc<ServerConfig>) -> io::Result<Self> {
        let records = tls::accept(&mut socket, config).await?.records;
        let (kept, decrypted, unsent, is_closing) = Default::default();
        Ok(Self { socket, records, kept, decrypted, unsent, is_closing })
    }

    /// Gives `out` the plaintext of `bytes`, which begin with what was kept, and keeps the rest.
    fn decrypt(&mut self, bytes: &mut [u8], out: &mut ReadBuf<'_>) -> io::Result<()> {
        let (mut plaintext, mut next) = (0..self.decrypted, self.decrypted);
        let outcome = loop {
            let size = plaintext.len().min(out.remaining());
            out.put_slice(&bytes[plaintext.start..][..size]);
            plaintext.start += size;
            if out.remaining() == 0 {
                break Ok(());
            }
            match self.records.open(&mut bytes[next..]) {
                Ok(Some(record)) => {
                    plaintext = next + record.plaintext.start..next + record.plaintext.end;
                    next += record.size;
                }
                other => break other.map(drop),
            }
        };
        self.decrypted = plaintext.len();
        self.kept = [&bytes[plaintext], &bytes[next..]].concat();
        outcome
    }

    /// Reads once, and decrypts.
    fn poll_more(&mut self, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        SCRATCH.with_borrow_mut(|scratch| {
            let records = out.remaining().div_ceil(MAX_PLAINTEXT);
            let start = self.kept.len();
            let end = start + READ_BYTES.min(records * (MAX_PLAINTEXT + MAX_OVERHEAD));
            scratch.resize(scratch.len().max(end), 0);
            let mut read = ReadBuf::new(&mut scratch[start..end]);
            ready!(Pin::new(&mut self.socket).poll_read(cx, &mut read))?;
            let end = start + read.filled().len();
            if end == start {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            scratch[..start].copy_from_slice(&self.kept);
            Poll::Ready(self.decrypt(&mut scratch[..end], out))
        })
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for TlsSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (before, mut kept) = (out.filled().len(), std::mem::take(&mut self.kept));
        let mut outcome = self.decrypt(&mut kept, out);
        // A record's error comes again with the next read, after the bytes that were before it.
        while out.filled().len() == before && out.remaining() > 0 {
            match outcome {
                Ok(()) => outcome = ready!(self.poll_more(cx, out)),
                // With or without `close_notify`: HTTP says where each request ends.
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for TlsSocket<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(cx))?;
        let Self { socket, records, unsent, .. } = &mut *self;
        SCRATCH.with_borrow_mut(|scratch| {
            let (taken, size) = encrypt(records, slices, scratch)?;
            let sent = match Pin::new(socket).poll_write(cx, &scratch[..size])? {
                Poll::Ready(sent) => sent,
                Poll::Pending => 0,
            };
            *unsent = bytes::Bytes::copy_from_slice(&scratch[sent..size]);
            Poll::Ready(Ok(taken))
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { socket, unsent, .. } = &mut *self;
        while !unsent.is_empty() {
            match ready!(Pin::new(&mut *socket).poll_write(cx, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent => drop(unsent.split_to(sent)),
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(cx))?;
        if !std::mem::replace(&mut self.is_closing, true) {
            self.unsent = self.records.last_alert()?.into();
            ready!(self.as_mut().poll_flush(cx))?;
        }
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

/// Returns how much of `slices` it took, and the size of their records at the front of `out`.
fn encrypt(
    records: &mut Records,
    slices: &[IoSlice<'_>],
    out: &mut Vec<u8>,
) -> io::Result<(usize, usize)> {
    let (mut taken, mut size, mut gathered) = (0, 0, Vec::new());
    let mut seal = |bytes: &[u8]| {
        bytes.chunks(MAX_PLAINTEXT).try_for_each(|plaintext| {
            out.resize(out.len().max(size + plaintext.len() + MAX_OVERHEAD), 0);
            records.seal(plaintext, &mut out[size..]).map(|sealed| size += sealed)
        })
    };
    for slice in slices {
        let slice = &slice[..slice.len().min(WRITE_BYTES - taken)];
        taken += slice.len();
        if slice.len() < WORTH_A_RECORD {
            gathered.extend_from_slice(slice);
        } else {
            seal(&gathered).and_then(|()| seal(slice))?;
            gathered.clear();
        }
    }
    seal(&gathered)?;
    Ok((taken, size))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
    use tokio_rustls::TlsConnector;
    use tokio_rustls::client::TlsStream;

    use super::*;
    use tls::RecordLayer;

    /// Our end and that of rustls, with a pipe of so many bytes between them.
    async fn pair(
        layer: RecordLayer,
        pipe: usize,
    ) -> (TlsSocket<DuplexStream>, TlsStream<DuplexStream>) {
        let own = rcgen::generate_simple_self_signed(["test".to_owned()]).unwrap();
        let (pem, key) = (own.cert.pem(), own.signing_key.serialize_pem());
        let identity = tls::Identity::from_pem(pem.as_bytes(), key.as_bytes()).unwrap();
        let trust = tls::Trust::from_pem(pem.as_bytes()).unwrap();
        let connector = TlsConnector::from(tls::client_config(&trust, None).unwrap());
        let (near, far) = tokio::io::duplex(pipe);
        let accepting =
            TlsSocket::accept(near, layer.for_server(tls::server_config(&identity, None).unwrap()));
        tokio::try_join!(accepting, connector.connect("test".try_into().unwrap(), far)).unwrap()
    }

    #[tokio::test]
    async fn bytes_cut_anywhere_arrive_and_a_client_that_has_closed_its_half_is_answered() {
        let sent = Vec::from_iter((0..300_000_u32).map(|it| (it % 251) as u8));
        for layer in [RecordLayer::InPlace, RecordLayer::Rustls] {
            for (pipe, piece) in
                [(1021, 70_001), (40_000, 7001), (1 << 20, 997), (1 << 20, 1 << 16)]
            {
                let (mut ours, mut theirs) = pair(layer, pipe).await;
                let echo = async {
                    let (mut all, mut buffer) = (Vec::new(), vec![0; piece]);
                    while let size @ 1.. = ours.read(&mut buffer).await? {
                        all.extend(&buffer[..size]);
                    }
                    let mut slices = Vec::from_iter(all.chunks(piece).map(IoSlice::new));
                    let mut slices = &mut slices[..];
                    while !slices.is_empty() {
                        let size = ours.write_vectored(slices).await?;
                        IoSlice::advance_slices(&mut slices, size);
                    }
                    ours.shutdown().await
                };
                let mut echoed = Vec::new();
                let ask = async {
                    theirs.write_all(&sent).await?;
                    theirs.shutdown().await?;
                    theirs.read_to_end(&mut echoed).await
                };
                tokio::try_join!(echo, ask).unwrap();
                assert!(echoed == sent, "{layer:?}, {pipe}, {piece}");
            }
        }
    }

    #[tokio::test]
    async fn a_forged_record_is_an_error_after_the_bytes_before_it() {
        let (mut ours, mut theirs) = pair(RecordLayer::InPlace, 1 << 16).await;
        theirs.write_all(b"true").await.unwrap();
        theirs.get_mut().0.write_all(&[&[23, 3, 3, 0, 40][..], &[7; 40]].concat()).await.unwrap();
        let mut buffer = [0; 100];
        assert_eq!(ours.read(&mut buffer).await.unwrap(), 4);
        assert_eq!(ours.read(&mut buffer).await.unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
