//! The TLS handshake, which is all rustls's. It ends by giving the traffic keys to [`records`].
//!
//! [`records`]: super::records

use std::io;
use std::sync::Arc;

use keelhaul_wire::Side;
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, UnbufferedConnectionCommon, UnbufferedStatus,
};
use rustls::{ClientConfig, CommonState, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::records::{HEADER_SIZE, Records, invalid};

/// The longest handshake message that rustls takes, and the headers of the records that it is in.
const MOST_BUFFERED: usize = 68 * 1024;

/// What a handshake has settled.
pub(crate) struct Negotiated {
    pub(crate) records: Records,
    pub(crate) protocol: Option<Vec<u8>>,
    /// The peer's own, verified.
    pub(crate) certificate: Option<CertificateDer<'static>>,
}

pub(crate) async fn connect(
    tcp: &mut TcpStream,
    config: Arc<ClientConfig>,
    name: ServerName<'static>,
) -> io::Result<Negotiated> {
    let mut tls = UnbufferedClientConnection::new(config, name).map_err(invalid)?;
    run(tcp, &mut tls, UnbufferedConnectionCommon::<ClientConnectionData>::process_tls_records)
        .await?;
    let (protocol, certificate) = learnt(&tls);
    let (secrets, schedule) = tls.dangerous_into_kernel_connection().map_err(invalid)?;
    let records = Records::new(Side::Client, secrets, Box::new(schedule)).map_err(invalid)?;
    Ok(Negotiated { records, protocol, certificate })
}

pub(crate) async fn accept(
    tcp: &mut TcpStream,
    config: Arc<ServerConfig>,
) -> io::Result<Negotiated> {
    let mut tls = UnbufferedServerConnection::new(config).map_err(invalid)?;
    run(tcp, &mut tls, UnbufferedConnectionCommon::<ServerConnectionData>::process_tls_records)
        .await?;
    let (protocol, certificate) = learnt(&tls);
    let (secrets, schedule) = tls.dangerous_into_kernel_connection().map_err(invalid)?;
    let records = Records::new(Side::Server, secrets, Box::new(schedule)).map_err(invalid)?;
    Ok(Negotiated { records, protocol, certificate })
}

fn learnt(tls: &CommonState) -> (Option<Vec<u8>>, Option<CertificateDer<'static>>) {
    let certificate = tls.peer_certificates().and_then(<[_]>::first).cloned();
    (tls.alpn_protocol().map(<[_]>::to_vec), certificate)
}

/// rustls has this method for each side, and no trait for both.
type Process<Data> = for<'c, 'i> fn(
    &'c mut UnbufferedConnectionCommon<Data>,
    &'i mut [u8],
) -> UnbufferedStatus<'c, 'i, Data>;

/// Never reads past the handshake's last record, so that rustls sees none of the traffic.
async fn run<Data>(
    tcp: &mut TcpStream,
    tls: &mut UnbufferedConnectionCommon<Data>,
    process: Process<Data>,
) -> io::Result<()> {
    let (mut incoming, mut outgoing) = (Vec::new(), Vec::new());
    // A header is shown to rustls alone, which then refuses at once what is not TLS.
    let mut announced = None;
    let refusal = loop {
        let UnbufferedStatus { discard, state } = process(tls, &mut incoming);
        let is_waiting = match state {
            Ok(ConnectionState::EncodeTlsData(data)) => {
                encode(data, &mut outgoing).map(|()| false)?
            }
            Ok(ConnectionState::TransmitTlsData(data)) => {
                data.done();
                false
            }
            Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => true,
            Ok(_) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) => break error,
        };
        incoming.drain(..discard);
        if is_waiting {
            tcp.write_all(&std::mem::take(&mut outgoing)).await?;
            if !tls.is_handshaking() {
                return Ok(());
            }
            announced = read_piece(tcp, &mut incoming, announced).await?;
        }
    };

    // An alert tells the peer why.
    while tls.wants_write()
        && let Ok(ConnectionState::EncodeTlsData(alert)) = process(tls, &mut incoming).state
    {
        encode(alert, &mut outgoing)?;
    }
    let _ = tcp.write_all(&outgoing).await;
    Err(invalid(refusal))
}

/// Reads the record that was `announced`, or else the next header, whose length it returns.
async fn read_piece(
    tcp: &mut TcpStream,
    incoming: &mut Vec<u8>,
    announced: Option<u16>,
) -> io::Result<Option<u16>> {
    let start = incoming.len();
    let end = start + announced.map_or(HEADER_SIZE, usize::from);
    if end > MOST_BUFFERED {
        return Err(invalid(rustls::Error::PeerSentOversizedRecord));
    }
    incoming.reserve_exact(end - start);
    incoming.resize(end, 0);
    tcp.read_exact(&mut incoming[start..]).await?;
    Ok(announced.is_none().then(|| u16::from_be_bytes([incoming[end - 2], incoming[end - 1]])))
}

fn encode<Data>(mut data: EncodeTlsData<'_, Data>, outgoing: &mut Vec<u8>) -> io::Result<()> {
    if let Err(EncodeError::InsufficientSize(needed)) = data.encode(&mut []) {
        let start = outgoing.len();
        outgoing.resize(start + needed.required_size, 0);
        data.encode(&mut outgoing[start..]).map_err(io::Error::other)?;
    }
    Ok(())
}
