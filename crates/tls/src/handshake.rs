//! The TLS handshake, which is all rustls's. It ends by setting up the record layer.

use std::io;
use std::sync::Arc;

use keelhaul_wire::Side;
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, UnbufferedConnectionCommon, UnbufferedStatus,
};
use rustls::{ClientConfig, CommonState, Error, ProtocolVersion, ServerConfig};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::records::{Delegated, HEADER_SIZE, InPlace, RecordLayer, Records, invalid};

/// The longest handshake message that rustls takes, and the headers of the records that it is in.
const MAX_BUFFERED: usize = 68 * 1024;

/// What a handshake has settled.
pub struct Negotiated {
    /// For all further bytes, in both directions.
    pub records: Records,
    /// The protocol that ALPN chose.
    pub protocol: Option<Vec<u8>>,
    /// The peer's own certificate, verified.
    pub certificate: Option<CertificateDer<'static>>,
}

/// Shakes hands as the client. It reads nothing from `socket` beyond the handshake.
pub async fn connect(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    config: Arc<ClientConfig>,
    name: ServerName<'static>,
) -> io::Result<Negotiated> {
    let process = UnbufferedConnectionCommon::<ClientConnectionData>::process_tls_records;
    let gives_keys = config.enable_secret_extraction;
    let mut tls = UnbufferedClientConnection::new(config, name).map_err(invalid)?;
    run(socket, &mut tls, process).await?;
    let (protocol, certificate) = learnt(&tls);
    let records = if gives_keys {
        let (keys, schedule) = tls.dangerous_into_kernel_connection().map_err(invalid)?;
        let layer = InPlace::new(Side::Client, keys, schedule).map_err(invalid)?;
        Records::new(RecordLayer::InPlace, layer)
    } else {
        Records::new(RecordLayer::Rustls, Delegated::new(tls, process))
    };
    Ok(Negotiated { records, protocol, certificate })
}

/// Shakes hands as the server. It reads nothing from `socket` beyond the handshake.
pub async fn accept(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    config: Arc<ServerConfig>,
) -> io::Result<Negotiated> {
    let process = UnbufferedConnectionCommon::<ServerConnectionData>::process_tls_records;
    let gives_keys = config.enable_secret_extraction;
    let mut tls = UnbufferedServerConnection::new(config).map_err(invalid)?;
    run(socket, &mut tls, process).await?;
    let (protocol, certificate) = learnt(&tls);
    // HTTPS may also be TLS 1.2, whose records only rustls has.
    let records = if gives_keys && tls.protocol_version() == Some(ProtocolVersion::TLSv1_3) {
        let (keys, schedule) = tls.dangerous_into_kernel_connection().map_err(invalid)?;
        let layer = InPlace::new(Side::Server, keys, schedule).map_err(invalid)?;
        Records::new(RecordLayer::InPlace, layer)
    } else {
        Records::new(RecordLayer::Rustls, Delegated::new(tls, process))
    };
    Ok(Negotiated { records, protocol, certificate })
}

fn learnt(tls: &CommonState) -> (Option<Vec<u8>>, Option<CertificateDer<'static>>) {
    let certificate = tls.peer_certificates().and_then(<[_]>::first).cloned();
    (tls.alpn_protocol().map(<[_]>::to_vec), certificate)
}

/// rustls has this method for each side, and no trait for both.
pub(crate) type Process<Data> = for<'c, 'i> fn(
    &'c mut UnbufferedConnectionCommon<Data>,
    &'i mut [u8],
) -> UnbufferedStatus<'c, 'i, Data>;

/// Never reads past the handshake's last record, so that rustls sees none of the traffic.
async fn run<Data>(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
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
                encode(data, &mut outgoing).map_err(invalid)?;
                false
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
            socket.write_all(&std::mem::take(&mut outgoing)).await?;
            if !tls.is_handshaking() {
                return Ok(());
            }
            announced = read_piece(socket, &mut incoming, announced).await?;
        }
    };

    encode_alerts(tls, process, &mut incoming, &mut outgoing).map_err(invalid)?;
    let _ = socket.write_all(&outgoing).await;
    Err(invalid(refusal))
}

/// Reads the record that was `announced`, or else the next header, whose length it returns.
async fn read_piece(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    incoming: &mut Vec<u8>,
    announced: Option<u16>,
) -> io::Result<Option<u16>> {
    let start = incoming.len();
    let end = start + announced.map_or(HEADER_SIZE, usize::from);
    if end > MAX_BUFFERED {
        return Err(invalid(Error::PeerSentOversizedRecord));
    }
    incoming.reserve_exact(end - start);
    incoming.resize(end, 0);
    socket.read_exact(&mut incoming[start..]).await?;
    Ok(announced.is_none().then(|| u16::from_be_bytes([incoming[end - 2], incoming[end - 1]])))
}

/// After an error, adds to `outgoing` the alert with which rustls would tell the peer why.
pub(crate) fn encode_alerts<Data>(
    tls: &mut UnbufferedConnectionCommon<Data>,
    process: Process<Data>,
    incoming: &mut [u8],
    outgoing: &mut Vec<u8>,
) -> Result<(), Error> {
    while tls.wants_write()
        && let Ok(ConnectionState::EncodeTlsData(alert)) = process(tls, incoming).state
    {
        encode(alert, outgoing)?;
    }
    Ok(())
}

pub(crate) fn encode<Data>(
    mut data: EncodeTlsData<'_, Data>,
    outgoing: &mut Vec<u8>,
) -> Result<(), Error> {
    if let Err(EncodeError::InsufficientSize(needed)) = data.encode(&mut []) {
        let start = outgoing.len();
        outgoing.resize(start + needed.required_size, 0);
        data.encode(&mut outgoing[start..]).map_err(|_| Error::EncryptError)?;
    }
    Ok(())
}
