//! Bucket policies, as far as they let anyone read.
//!
//! A policy that says anything else is refused whole. To ignore a `Deny` or a condition would
//! publish more than its author meant to.

use std::collections::HashSet;
use std::fmt;

use s3s::{S3Error, S3Result, s3_error};
use serde::de::{self, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use wildmatch::WildMatch;

/// What a request with no signature may do.
#[derive(Default)]
pub(crate) struct Policy {
    /// The names that may be read.
    names: Vec<WildMatch>,
    /// The prefixes that may be listed.
    prefixes: Vec<Prefix>,
}

enum Prefix {
    Equals(String),
    Like(WildMatch),
}

impl Policy {
    pub(crate) fn parse(bucket: &str, json: &[u8]) -> S3Result<Self> {
        serde_json::from_slice::<Unambiguous>(json)
            .map_err(|it| s3_error!(MalformedPolicy, "{it}"))?;
        let document: Document =
            serde_json::from_slice(json).map_err(|it| s3_error!(MalformedPolicy, "{it}"))?;
        let mut policy = Self::default();
        for statement in document.statement.into_vec() {
            let statement = serde_json::from_value(statement);
            policy.add(bucket, statement.map_err(|it| s3_error!(MalformedPolicy, "{it}"))?)?;
        }
        Ok(policy)
    }

    pub(crate) fn allows_get(&self, name: &str) -> bool {
        self.names.iter().any(|pattern| pattern.matches(name))
    }

    pub(crate) fn allows_list(&self, prefix: &str) -> bool {
        self.prefixes.iter().any(|allowed| match allowed {
            Prefix::Equals(text) => text == prefix,
            Prefix::Like(pattern) => pattern.matches(prefix),
        })
    }

    pub(crate) fn allows_anything(&self) -> bool {
        !(self.names.is_empty() && self.prefixes.is_empty())
    }

    fn add(&mut self, bucket: &str, statement: Statement) -> S3Result<()> {
        let anyone = [json!("*"), json!({ "AWS": "*" }), json!({ "AWS": ["*"] })];
        if statement.effect != "Allow" || !anyone.contains(&statement.principal) {
            return Err(unsupported("A statement that does not Allow the Principal \"*\""));
        }
        let (mut names, mut is_about_bucket) = (Vec::new(), false);
        for resource in statement.resource.into_vec() {
            let path =
                resource.strip_prefix("arn:aws:s3:::").and_then(|it| it.strip_prefix(bucket));
            match path.map(|path| (path, path.strip_prefix('/'))) {
                Some(("", _)) => is_about_bucket = true,
                Some((_, Some(name))) => names.push(pattern(name)?),
                _ => return Err(s3_error!(MalformedPolicy, "{resource} is not in this bucket.")),
            }
        }
        let prefixes = statement.condition.map(prefixes).transpose()?;
        let (mut gets, mut lists) = (false, false);
        for action in statement.action.into_vec() {
            match &*action.to_ascii_lowercase() {
                "s3:getobject" if prefixes.is_none() => gets = true,
                "s3:listbucket" => lists = true,
                // Tools ask for these along with the others, and they give nothing more away.
                "s3:getobjectversion" | "s3:getbucketlocation" => {}
                _ => return Err(unsupported(&format!("{action}, or its condition,"))),
            }
        }
        if gets {
            self.names.append(&mut names);
        }
        if lists && is_about_bucket {
            self.prefixes.extend(prefixes.unwrap_or(vec![Prefix::Like(WildMatch::new("*"))]));
        }
        Ok(())
    }
}

/// The one kind of condition that is understood: a single test of a list's prefix.
fn prefixes(condition: Value) -> S3Result<Vec<Prefix>> {
    match serde_json::from_value(condition).map_err(|_| unsupported("This condition"))? {
        Condition::StringEquals(Operand::Prefix(texts)) => {
            Ok(texts.into_vec().into_iter().map(Prefix::Equals).collect())
        }
        Condition::StringLike(Operand::Prefix(texts)) => {
            texts.into_vec().iter().map(|text| pattern(text).map(Prefix::Like)).collect()
        }
    }
}

fn pattern(text: &str) -> S3Result<WildMatch> {
    if text.contains("${") { Err(unsupported("A variable")) } else { Ok(WildMatch::new(text)) }
}

fn unsupported(what: &str) -> S3Error {
    s3_error!(NotImplemented, "{what} is not supported: a policy can only let anyone read.")
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct Document {
    #[serde(rename = "Version")]
    _version: Option<String>,
    #[serde(rename = "Id")]
    _id: Option<String>,
    statement: OneOrMany<Value>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct Statement {
    #[serde(rename = "Sid")]
    _sid: Option<String>,
    effect: String,
    principal: Value,
    action: OneOrMany<String>,
    resource: OneOrMany<String>,
    condition: Option<Value>,
}

#[derive(Deserialize)]
enum Condition {
    StringEquals(Operand),
    StringLike(Operand),
}

#[derive(Deserialize)]
enum Operand {
    #[serde(rename = "s3:prefix")]
    Prefix(OneOrMany<String>),
}

#[derive(Deserialize)]
#[serde(untagged)]
enum OneOrMany<T> {
    Many(Vec<T>),
    One(T),
}

impl<T> OneOrMany<T> {
    fn into_vec(self) -> Vec<T> {
        match self {
            Self::Many(all) => all,
            Self::One(only) => vec![only],
        }
    }
}

/// JSON of objects, lists and text, in which no object has a name twice. A [`Value`] would keep the
/// last, and so could turn a `Deny` into an `Allow`.
struct Unambiguous;

impl<'de> Deserialize<'de> for Unambiguous {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self)
    }
}

impl<'de> Visitor<'de> for Unambiguous {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object, a list or text")
    }

    fn visit_str<E>(self, _: &str) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Self, A::Error> {
        while list.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Self, A::Error> {
        let mut names = HashSet::new();
        while let Some((name, Self)) = object.next_entry::<String, Self>()? {
            if let Some(name) = names.replace(name) {
                return Err(de::Error::custom(format!("{name} is given twice")));
            }
        }
        Ok(self)
    }
}
