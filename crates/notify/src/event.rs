//! One change, and the JSON that S3 would send for it.

use std::time::{Duration, SystemTime};

use keelhaul_client::{Change, ChangeKind, ObjectInfo};
use keelhaul_model::now_ms;
use serde_json::{Value, json};

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Event {
    pub(crate) name: String,
    /// That was written, or removed.
    pub(crate) version: u64,
    /// A delete has none.
    pub(crate) size: Option<u64>,
    pub(crate) modified_ms: u64,
    /// It says only that changes are missing.
    pub(crate) is_gap: bool,
}

impl Event {
    pub(crate) fn of_change(change: Change) -> Self {
        let size = (change.kind() == ChangeKind::Put).then_some(change.size);
        let Change { name, version, modified_ms, .. } = change;
        Self { name, version, size, modified_ms, is_gap: false }
    }

    pub(crate) fn of_object(name: String, object: &ObjectInfo) -> Self {
        let ObjectInfo { version, size, modified_ms, .. } = *object;
        Self { name, version, size: Some(size), modified_ms, is_gap: false }
    }

    pub(crate) fn of_gap() -> Self {
        // No object has the empty name, and each gap has a higher sequencer than the last.
        let modified_ms = now_ms();
        Self { version: modified_ms, modified_ms, is_gap: true, ..Self::default() }
    }

    fn kind(&self) -> &'static str {
        match self.size {
            _ if self.is_gap => "EventsLost",
            Some(_) => "ObjectCreated:Put",
            None => "ObjectRemoved:Delete",
        }
    }

    pub(crate) fn record(&self, bucket: &str, notifier: &str) -> Value {
        let escape = |part: &str| form_urlencoded::byte_serialize(part.as_bytes()).collect();
        let key = Vec::<String>::from_iter(self.name.split('/').map(escape)).join("/");
        // A delete comes after the put of the version that it removes.
        let sequencer = format!("{:016X}{:02X}", self.version, u8::from(self.size.is_none()));
        let mut object = json!({ "key": key, "sequencer": sequencer });
        self.size.inspect(|size| object["size"] = json!(size));
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(self.modified_ms.min(LAST_MS));
        json!({
            "eventVersion": "2.1",
            "eventSource": "aws:s3",
            "awsRegion": "us-east-1",
            "eventTime": humantime::format_rfc3339_millis(time).to_string(),
            "eventName": self.kind(),
            "s3": {
                "s3SchemaVersion": "1.0",
                "configurationId": notifier,
                "bucket": { "name": bucket, "arn": format!("arn:aws:s3:::{bucket}") },
                "object": object,
            },
            "keelhaul": { "name": self.name, "version": self.version },
        })
    }
}

/// The end of the year 9999, after which a date cannot be written.
const LAST_MS: u64 = 253_402_300_799_999;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_escaped_as_s3_does_and_sequencers_sort_as_the_changes_do() {
        let object = |version, size| {
            let event = Event {
                name: "in/a b+é.mov".into(),
                version,
                size,
                modified_ms: u64::MAX,
                is_gap: false,
            };
            event.record("video", "ingest")["s3"]["object"].take()
        };
        let objects = [object(9, Some(1)), object(9, None), object(16, Some(0))];
        assert_eq!(objects[0]["key"], "in/a+b%2B%C3%A9.mov");
        assert!(objects.iter().map(|it| it["sequencer"].as_str()).is_sorted_by(|a, b| a < b));
    }
}
