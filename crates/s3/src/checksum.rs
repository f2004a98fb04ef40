//! S3's additional checksums: the five algorithms, and how those of parts make an object's.

use aws_lc_rs::digest::{Context, SHA1_FOR_LEGACY_USE_ONLY, SHA256};
use base64_simd::STANDARD as BASE64;
use crc_fast::{CrcAlgorithm, Digest};
use s3s::{S3Result, s3_error};

/// The numbers are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub(crate) enum Algorithm {
    Crc64Nvme = 0,
    Crc32 = 1,
    Crc32c = 2,
    Sha1 = 3,
    Sha256 = 4,
}

impl Algorithm {
    pub(crate) const ALL: [Self; 5] =
        [Self::Crc64Nvme, Self::Crc32, Self::Crc32c, Self::Sha1, Self::Sha256];

    pub(crate) fn parse(name: &str) -> S3Result<Self> {
        let known = Self::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(name.trim()));
        known.ok_or_else(|| s3_error!(NotImplemented, "The checksum {name} is not supported."))
    }

    pub(crate) fn name(self) -> &'static str {
        ["CRC64NVME", "CRC32", "CRC32C", "SHA1", "SHA256"][self as usize]
    }

    pub(crate) fn header(self) -> String {
        format!("x-amz-checksum-{}", self.name().to_ascii_lowercase())
    }

    fn bytes(self) -> usize {
        [8, 4, 4, 20, 32][self as usize]
    }

    /// Only a CRC of a whole object can be had from those of its parts.
    pub(crate) fn crc(self) -> Option<CrcAlgorithm> {
        match self {
            Self::Crc64Nvme => Some(CrcAlgorithm::Crc64Nvme),
            Self::Crc32 => Some(CrcAlgorithm::Crc32IsoHdlc),
            Self::Crc32c => Some(CrcAlgorithm::Crc32Iscsi),
            Self::Sha1 | Self::Sha256 => None,
        }
    }
}

/// The checksum of a body.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct Checksum {
    #[prost(enumeration = "Algorithm", tag = "1")]
    pub(crate) algorithm: i32,
    #[prost(bytes = "vec", tag = "2")]
    pub(crate) digest: Vec<u8>,
    /// If not 0, it is *composite*: the checksum of so many parts' checksums.
    #[prost(uint32, tag = "3")]
    pub(crate) parts: u32,
}

impl Checksum {
    pub(crate) fn from_crc(algorithm: Algorithm, crc: u64) -> Self {
        let digest = crc.to_be_bytes()[8 - algorithm.bytes()..].to_vec();
        Self { algorithm: algorithm.into(), digest, parts: 0 }
    }

    /// Reads a header's value. The number of parts, if it is given, is left out.
    pub(crate) fn parse(algorithm: Algorithm, text: &str) -> S3Result<Self> {
        let digest = BASE64.decode_to_vec(text.split('-').next().unwrap_or(text)).ok();
        let digest = digest.filter(|digest| digest.len() == algorithm.bytes());
        let invalid =
            || s3_error!(InvalidRequest, "The value of {} is invalid.", algorithm.header());
        Ok(Self { algorithm: algorithm.into(), digest: digest.ok_or_else(invalid)?, parts: 0 })
    }

    /// That of an object whose parts have these sizes and checksums.
    pub(crate) fn of_parts(algorithm: Algorithm, composite: bool, parts: &[(u64, Self)]) -> Self {
        if let Some(crc) = algorithm.crc().filter(|_| !composite) {
            let join = |so_far, (size, part): &(u64, Self)| {
                let next = part.digest.iter().fold(0, |value, byte| value << 8 | u64::from(*byte));
                crc_fast::checksum_combine(crc, so_far, next, *size)
            };
            return Self::from_crc(algorithm, parts.iter().fold(0, join));
        }
        let mut hasher = Hasher::new(algorithm);
        parts.iter().for_each(|(_, part)| hasher.update(&part.digest));
        Self { parts: parts.len() as u32, ..hasher.checksum() }
    }

    /// Fails unless the client has `claimed` this checksum, or none.
    pub(crate) fn verify(&self, claimed: Option<&Self>) -> S3Result<()> {
        match claimed {
            Some(it) if (it.algorithm, &it.digest) != (self.algorithm, &self.digest) => {
                Err(s3_error!(BadDigest, "The {} does not match the body.", it.algorithm().name()))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn has_digest(&self) -> bool {
        self.digest.len() == self.algorithm().bytes()
    }

    pub(crate) fn text(&self) -> String {
        match (BASE64.encode_to_string(&self.digest), self.parts) {
            (digest, 0) => digest,
            (digest, parts) => format!("{digest}-{parts}"),
        }
    }

    pub(crate) fn kind(&self) -> s3s::dto::ChecksumType {
        s3s::dto::ChecksumType::from_static(if self.parts > 0 {
            "COMPOSITE"
        } else {
            "FULL_OBJECT"
        })
    }
}

pub(crate) enum Hasher {
    Crc(Algorithm, Box<Digest>),
    Sha(Algorithm, Context),
}

impl Hasher {
    pub(crate) fn new(algorithm: Algorithm) -> Self {
        match (algorithm, algorithm.crc()) {
            (_, Some(crc)) => Self::Crc(algorithm, Box::new(Digest::new(crc))),
            (Algorithm::Sha1, _) => Self::Sha(algorithm, Context::new(&SHA1_FOR_LEGACY_USE_ONLY)),
            _ => Self::Sha(algorithm, Context::new(&SHA256)),
        }
    }

    pub(crate) fn update(&mut self, bytes: &[u8]) {
        match self {
            Self::Crc(_, digest) => digest.update(bytes),
            Self::Sha(_, context) => context.update(bytes),
        }
    }

    pub(crate) fn checksum(&self) -> Checksum {
        match self {
            Self::Crc(algorithm, digest) => Checksum::from_crc(*algorithm, digest.finalize()),
            Self::Sha(algorithm, context) => {
                let digest = context.clone().finish().as_ref().to_vec();
                Checksum { algorithm: (*algorithm).into(), digest, parts: 0 }
            }
        }
    }
}

/// The one checksum among `values`, which are in the order of [`Algorithm::ALL`].
pub(crate) fn only(values: [Option<&str>; 5]) -> S3Result<Option<Checksum>> {
    let mut given =
        Algorithm::ALL.into_iter().zip(values).filter_map(|(it, text)| Some((it, text?)));
    match (given.next(), given.next()) {
        (first, None) => {
            first.map(|(algorithm, text)| Checksum::parse(algorithm, text)).transpose()
        }
        _ => Err(s3_error!(InvalidRequest, "Only one checksum may be given.")),
    }
}

/// The checksum in any of the many `s3s` structs that have a field for each algorithm.
macro_rules! checksum_in {
    ($fields:expr) => {
        $crate::checksum::only([
            $fields.checksum_crc64nvme.as_deref(),
            $fields.checksum_crc32.as_deref(),
            $fields.checksum_crc32c.as_deref(),
            $fields.checksum_sha1.as_deref(),
            $fields.checksum_sha256.as_deref(),
        ])
    };
}

/// Such a struct, with an optional checksum put in its field.
macro_rules! with_checksum {
    ($fields:expr, $checksum:expr) => {{
        use $crate::checksum::Algorithm;
        let mut fields = $fields;
        if let Some(checksum) = &$checksum {
            *match checksum.algorithm() {
                Algorithm::Crc64Nvme => &mut fields.checksum_crc64nvme,
                Algorithm::Crc32 => &mut fields.checksum_crc32,
                Algorithm::Crc32c => &mut fields.checksum_crc32c,
                Algorithm::Sha1 => &mut fields.checksum_sha1,
                Algorithm::Sha256 => &mut fields.checksum_sha256,
            } = Some(checksum.text());
        }
        fields
    }};
}

pub(crate) use {checksum_in, with_checksum};
