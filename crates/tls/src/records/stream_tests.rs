//! A [`Stream`] on each record layer, with a peer that can forge records.

use std::io::IoSlice;

use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use super::in_place::{ALERT, APPLICATION_DATA, HANDSHAKE};
use super::tests::{LAYERS, UPDATE, connected, peer_opens};
use super::*;
use crate::Stream;

/// With a pipe of so many bytes to the peer.
fn stream(layer: RecordLayer, pipe: usize) -> (Stream<DuplexStream>, DuplexStream, InPlace) {
    let (records, peer) = connected(layer, keelhaul_wire::Side::Server);
    let (near, far) = tokio::io::duplex(pipe);
    (Stream::new(near, records), far, peer)
}

#[tokio::test]
async fn bytes_cut_anywhere_arrive_and_a_peer_that_has_closed_its_half_is_answered() {
    let sent = Vec::from_iter((0..200_000_u32).map(|it| (it % 251) as u8));
    let cuts = [(1021, 70_001, 16_384), (40_000, 7001, 9), (1 << 20, 997, 5000)];
    for (layer, (pipe, piece, record)) in LAYERS.into_iter().flat_map(|l| cuts.map(|it| (l, it))) {
        let (mut ours, mut far, mut peer) = stream(layer, pipe);
        let mut wire =
            Vec::from_iter(sent.chunks(record).flat_map(|it| peer.forge(APPLICATION_DATA, it)));
        // `user_canceled` and `close_notify`, as Java ends.
        wire.extend([[1, 90], [1, 0]].map(|alert| peer.forge(ALERT, &alert)).concat());
        let echo = async move {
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
        let ask = async { far.write_all(&wire).await.and(far.read_to_end(&mut echoed).await) };
        tokio::try_join!(echo, ask).unwrap();
        let mut alert = echoed.split_off(echoed.len() - OVERHEAD - 2);
        assert!(peer_opens(&mut peer, echoed).unwrap() == sent, "{layer:?}, {pipe}");
        assert_eq!(peer.open(&mut alert), Err(Error::AlertReceived(AlertDescription::CloseNotify)));
    }
}

#[tokio::test]
async fn a_stream_that_is_damaged_or_cut_fails_after_the_bytes_before_that() {
    for (layer, is_cut) in LAYERS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut ours, mut far, mut peer) = stream(layer, 1 << 16);
        let mut wire = [b"true", b"lost"].map(|it| peer.forge(APPLICATION_DATA, it)).concat();
        let last = wire.pop().unwrap();
        wire.extend((!is_cut).then_some(!last));
        far.write_all(&wire).await.and(far.shutdown().await).unwrap();
        let (mut read, mut answer) = (Vec::new(), Vec::new());
        assert!(ours.read_to_end(&mut read).await.is_err());
        assert_eq!(read, b"true");
        drop(ours);
        far.read_to_end(&mut answer).await.unwrap();
        let alert = Error::AlertReceived(AlertDescription::BadRecordMac);
        assert_eq!(peer.open(&mut answer), if is_cut { Ok(None) } else { Err(alert) });
    }
}

#[tokio::test]
async fn p5_i_a_stream_of_tiny_records_and_key_updates_lets_other_tasks_run() {
    for layer in LAYERS {
        let (mut ours, mut far, mut peer) = stream(layer, 1 << 16);
        for _ in 0..1000 {
            let records = [peer.forge(APPLICATION_DATA, b"a"), peer.forge(HANDSHAKE, &UPDATE)];
            peer.update_sending_key().unwrap();
            far.write_all(&records.concat()).await.unwrap();
        }
        tokio::task::yield_now().await;
        let (mut buffer, mut in_one_turn) = ([0; 1 << 16], 0);
        while let Some(size) = ours.read(&mut buffer).now_or_never() {
            in_one_turn += size.unwrap();
        }
        assert!((1..=64).contains(&in_one_turn), "{in_one_turn}");
        ours.read_exact(&mut buffer[in_one_turn..1000]).await.unwrap();
    }
}

#[tokio::test]
async fn p5_l_a_stream_takes_little_from_a_peer_or_for_one_that_stalls() {
    for layer in LAYERS {
        let (mut ours, mut far, mut peer) = stream(layer, 1 << 18);
        let wire = [0; 32].map(|_| peer.forge(APPLICATION_DATA, &[0; MAX_PLAINTEXT])).concat();
        let (fits, rest) = wire.split_at(1 << 18);
        far.write_all(fits).await.unwrap();
        ours.read_u8().await.unwrap();
        assert!(far.write(rest).await.unwrap() < 17 << 10);
        let mut taken = 0;
        while let Some(size) = ours.write(&wire).now_or_never() {
            taken += size.unwrap();
        }
        assert!(taken < (256 + 66) << 10);
    }
}
