//! Refuses an XML body that `s3s` would read as saying something else.
//!
//! `s3s` passes over attributes, and over text and many elements that it does not expect. It reads a
//! number as far as its digits go. A lifecycle rule whose prefix is lost in that way would delete
//! everything in its bucket, and a completion that loses a part would save a short object. So a
//! document may have only what is listed here.

use quick_xml::Reader;
use quick_xml::events::{BytesStart, Event};
use s3s::{S3Error, S3Result, s3_error};

/// The elements that each may contain. Any that is not listed on the left contains only text.
/// A row that names the parent too comes before one that does not.
const CHILDREN: &[(&str, &[&str])] = &[
    (
        DOCUMENT,
        &[
            "AccessControlPolicy",
            "CompleteMultipartUpload",
            "CORSConfiguration",
            "CreateBucketConfiguration",
            "Delete",
            "LifecycleConfiguration",
            "ObjectLockConfiguration",
            "PublicAccessBlockConfiguration",
            "Retention",
            "Tagging",
            "VersioningConfiguration",
        ],
    ),
    ("AccessControlPolicy", &["AccessControlList", "Owner"]),
    ("AccessControlList", &["Grant"]),
    ("Grant", &["Grantee", "Permission"]),
    ("Grantee", &["DisplayName", "EmailAddress", "ID", "URI"]),
    ("Owner", &["DisplayName", "ID"]),
    ("CompleteMultipartUpload", &["Part"]),
    (
        "Part",
        &[
            "ChecksumCRC32",
            "ChecksumCRC32C",
            "ChecksumCRC64NVME",
            "ChecksumSHA1",
            "ChecksumSHA256",
            "ETag",
            "PartNumber",
        ],
    ),
    ("CORSConfiguration", &["CORSRule"]),
    (
        "CORSRule",
        &["AllowedHeader", "AllowedMethod", "AllowedOrigin", "ExposeHeader", "ID", "MaxAgeSeconds"],
    ),
    ("CreateBucketConfiguration", &["LocationConstraint"]),
    ("Delete", &["Object", "Quiet"]),
    ("Object", &["ETag", "Key", "LastModifiedTime", "Size", "VersionId"]),
    ("LifecycleConfiguration", &["Rule"]),
    (
        "Rule",
        &[
            "AbortIncompleteMultipartUpload",
            "Expiration",
            "Filter",
            "ID",
            "NoncurrentVersionExpiration",
            "Prefix",
            "Status",
        ],
    ),
    ("Filter", &["Prefix"]),
    ("AbortIncompleteMultipartUpload", &["DaysAfterInitiation"]),
    ("Expiration", &["Days", "ExpiredObjectDeleteMarker"]),
    ("NoncurrentVersionExpiration", &["NoncurrentDays"]),
    ("ObjectLockConfiguration", &["ObjectLockEnabled", "Rule"]),
    ("ObjectLockConfiguration/Rule", &["DefaultRetention"]),
    ("DefaultRetention", &["Days", "Mode", "Years"]),
    (
        "PublicAccessBlockConfiguration",
        &["BlockPublicAcls", "BlockPublicPolicy", "IgnorePublicAcls", "RestrictPublicBuckets"],
    ),
    ("Retention", &["Mode", "RetainUntilDate"]),
    ("Tagging", &["TagSet"]),
    ("TagSet", &["Tag"]),
    ("Tag", &["Key", "Value"]),
    ("VersioningConfiguration", &["MfaDelete", "Status"]),
];

/// Stands for what is around the root element.
const DOCUMENT: &str = "the document";

const NUMBERS: &[&str] = &[
    "Days",
    "DaysAfterInitiation",
    "MaxAgeSeconds",
    "NoncurrentDays",
    "PartNumber",
    "Size",
    "Years",
];

/// As many as an upload has parts. An empty element takes far more memory parsed than written.
const MAX_CHILDREN: u32 = keelhaul_model::limits::MAX_PARTS;

/// An element whose end has yet to come.
struct Open {
    name: &'static str,
    /// Empty if it contains text.
    allowed: &'static [&'static str],
    children: u32,
}

pub(crate) fn check(xml: &[u8]) -> S3Result<()> {
    let (mut reader, mut open) = (Reader::from_reader(xml), vec![Open::new("", DOCUMENT)]);
    reader.config_mut().expand_empty_elements = true;
    loop {
        let event = reader.read_event().map_err(|error| s3_error!(MalformedXML, "{error}"))?;
        let Some(parent) = open.last_mut() else { return Err(s3_error!(MalformedXML)) };
        match event {
            Event::Start(element) => {
                let child = parent.begin_child(&element)?;
                open.push(child);
            }
            Event::End(_) => _ = open.pop(),
            Event::Text(text) => parent.check_text(&text)?,
            Event::GeneralRef(_) => parent.check_text(b"&")?,
            Event::Comment(_) | Event::Decl(_) => {}
            Event::Eof => return Ok(()),
            Event::CData(_) => return Err(s3_error!(NotImplemented, "CDATA is not supported.")),
            _ => return Err(parent.misplaced("a declaration or an instruction")),
        }
    }
}

impl Open {
    fn new(parent: &str, name: &'static str) -> Self {
        let allowed = CHILDREN.iter().find(|(it, _)| it.split_once('/') == Some((parent, name)));
        let allowed = allowed.or_else(|| CHILDREN.iter().find(|(it, _)| *it == name));
        Self { name, allowed: allowed.map_or(&[], |(_, children)| children), children: 0 }
    }

    fn begin_child(&mut self, element: &BytesStart<'_>) -> S3Result<Self> {
        let given = element.name();
        let Some(name) = self.allowed.iter().find(|it| it.as_bytes() == given.as_ref()) else {
            let (given, parent) = (String::from_utf8_lossy(given.as_ref()), self.name);
            return Err(s3_error!(NotImplemented, "{given} is not supported in {parent}."));
        };
        self.children += 1;
        if self.children > MAX_CHILDREN {
            return Err(self.misplaced("so many elements"));
        }
        let child = Self::new(self.name, name);
        for attribute in element.attributes() {
            match attribute.as_ref().map(|it| it.key.as_ref()) {
                Ok(b"xmlns" | b"xmlns:xsd" | b"xmlns:xsi") => {}
                Ok(b"xsi:type") if child.name == "Grantee" => {}
                _ => return Err(child.misplaced("an attribute")),
            }
        }
        Ok(child)
    }

    fn check_text(&self, text: &[u8]) -> S3Result<()> {
        if !self.allowed.is_empty() && !text.trim_ascii().is_empty() {
            return Err(self.misplaced("text"));
        }
        if NUMBERS.contains(&self.name) && !text.iter().all(u8::is_ascii_digit) {
            return Err(self.misplaced("anything but digits"));
        }
        Ok(())
    }

    fn misplaced(&self, what: &str) -> S3Error {
        s3_error!(MalformedXML, "There may not be {what} in {}.", self.name)
    }
}
