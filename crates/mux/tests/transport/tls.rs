//! Our use of TLS, with tokio-rustls at the other end.

use std::sync::Arc;

use keelhaul_mux::{Budget, Config, Error, Loss, tls};
use keelhaul_wire::{ALPN, Content};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::{AlertDescription, ClientConfig, SupportedCipherSuite};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::raw::{Frames, encode};
use crate::support::{MIB, Peer, within};

fn offering(suite: SupportedCipherSuite, peer: &Peer) -> ClientConfig {
    let provider = CryptoProvider { cipher_suites: vec![suite], ..aws_lc_rs::default_provider() };
    let mut roots = rustls::RootCertStore::empty();
    roots.add(peer.certificate.clone()).unwrap();
    let builder = ClientConfig::builder_with_provider(provider.into());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let mut config = builder.with_root_certificates(roots).with_no_client_auth();
    config.alpn_protocols = vec![ALPN.to_vec()];
    config
}

#[tokio::test]
async fn every_cipher_survives_tiny_records_and_key_updates() {
    use aws_lc_rs::cipher_suite::*;
    let peer = Peer::start(64 * MIB, Config::default()).await;
    for suite in
        [TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256]
    {
        let mut config = offering(suite, &peer);
        config.max_fragment_size = Some(32);
        let tcp = TcpStream::connect(&peer.address).await.unwrap();
        tcp.set_nodelay(true).unwrap();
        let connecting =
            TlsConnector::from(Arc::new(config)).connect("test".try_into().unwrap(), tcp);
        let mut tls = within(connecting).await.unwrap();
        tls.write_all(&encode([(0, Content::Hello("raw".repeat(100).into()))])).await.unwrap();
        let mut frames = Frames::new(tls);
        for number in 1..=5 {
            let tls = frames.reader();
            tls.get_mut().1.refresh_traffic_keys().unwrap();
            tls.write_all(&encode([(0, Content::Ping(number))])).await.unwrap();
            tls.flush().await.unwrap();
            while within(frames.next()).await.unwrap().content != Content::Pong(number) {}
        }
    }
}

#[tokio::test]
async fn a_damaged_record_is_answered_with_an_alert_before_and_after_hello() {
    let peer = Peer::start(64 * MIB, Config::default()).await;
    for says_hello in [false, true] {
        let tcp = TcpStream::connect(&peer.address).await.unwrap();
        let connector = TlsConnector::from(tls::client_config(&peer.trust, None).unwrap());
        let mut tls = within(connector.connect("test".try_into().unwrap(), tcp)).await.unwrap();
        if says_hello {
            tls.write_all(&encode([(0, Content::Hello("farm".into()))])).await.unwrap();
            tls.flush().await.unwrap();
        }
        let forged = [&[23, 3, 3, 0, 32][..], &[7; 32]].concat();
        tls.get_mut().0.write_all(&forged).await.unwrap();
        let heard = within(tls.read_to_end(&mut Vec::new())).await.unwrap_err();
        let heard = heard.downcast::<rustls::Error>().unwrap();
        assert_eq!(heard, rustls::Error::AlertReceived(AlertDescription::BadRecordMac));
    }
}

#[tokio::test]
async fn a_client_passes_over_tickets_and_follows_a_key_update() {
    let peer = Peer::start(64 * MIB, Config::default()).await;
    let mut config = Arc::unwrap_or_clone(peer.tls.clone());
    (config.send_tls13_tickets, config.max_fragment_size) = (3, Some(32));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let server = async {
        let tcp = listener.accept().await.unwrap().0;
        let mut tls = TlsAcceptor::from(Arc::new(config)).accept(tcp).await.unwrap();
        tls.get_mut().1.refresh_traffic_keys().unwrap();
        tls.write_all(&encode([(0, Content::Welcome("hi".into()))])).await.unwrap();
        tls.flush().await.unwrap();
        // Reading to the end fails unless it has a close_notify, under the right key.
        tls.read_to_end(&mut Vec::new()).await.unwrap();
    };
    let dialer = peer.dialer(&Budget::new(64 * MIB), Config::default());
    let client = async { dialer.dial(&address, "test", "farm".into()).await.unwrap().1 };
    assert_eq!(within(async { tokio::join!(server, client) }).await.1, "hi");
}

#[tokio::test]
async fn t_72_a_client_believes_a_servers_wait_up_to_the_longest_turn() {
    let peer = Peer::start(64 * MIB, Config::default()).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let server = async {
        let tcp = listener.accept().await.unwrap().0;
        let mut tls = TlsAcceptor::from(peer.tls.clone()).accept(tcp).await.unwrap();
        tls.write_all(&encode([(0, Content::Welcome("hi".into()))])).await.unwrap();
        tls
    };
    let dialer = peer.dialer(&Budget::new(64 * MIB), Config::default());
    let client = async { dialer.dial(&address, "test", "farm".into()).await.unwrap().0 };
    let (mut tls, client) = within(async { tokio::join!(server, client) }).await;
    assert_eq!(client.turn_wait(), None);
    for (wait, millis) in [(600_000, 600), (u32::MAX, 2000)] {
        within(async {
            while client.turn_wait().map(|it| it.as_millis()) != Some(millis) {
                let times = encode([(0, Content::Times { sent: 1, transit: 0, wait })]);
                tls.write_all(&times).await.unwrap();
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
        })
        .await;
    }
}

#[tokio::test]
async fn a_refused_certificate_is_an_alert_that_the_other_end_can_read() {
    let [peer, other] = [(); 2].map(|()| Peer::start(64 * MIB, Config::default()));
    let (peer, other) = (peer.await, other.await);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let server =
        async { TlsAcceptor::from(peer.tls.clone()).accept(listener.accept().await?.0).await };
    let dialer = other.dialer(&Budget::new(64 * MIB), Config::default());
    let (accepted, dialled) =
        within(async { tokio::join!(server, dialer.dial(&address, "test", "farm".into())) }).await;

    assert!(matches!(dialled, Err(Error::Unsent(Loss::Io(error))) if tls::is_untrusted(&error)));
    let heard = accepted.unwrap_err().downcast::<rustls::Error>();
    assert!(matches!(heard, Ok(rustls::Error::AlertReceived(_))), "{heard:?}");
}
