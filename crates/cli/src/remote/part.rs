//! The options that name one part of an upload.

use anyhow::Context;
use clap::builder::RangedI64ValueParser;
use keelhaul_client::MultipartId;
use keelhaul_model::limits::MAX_PARTS;

#[derive(clap::Args)]
pub(crate) struct Part {
    /// Write a part of this upload, whose id `keelhaul upload begin` printed
    #[arg(long, value_name = "ID", requires = "part", value_parser = parse_id)]
    upload: Option<MultipartId>,
    /// The part's number, from 1 to 10000. It replaces any earlier part of that number
    #[arg(long, value_name = "N", requires = "upload", value_parser = number_parser())]
    part: Option<u32>,
}

impl Part {
    pub(crate) fn get(&self) -> Option<(MultipartId, u32)> {
        self.upload.zip(self.part)
    }
}

pub(crate) fn parse_id(text: &str) -> anyhow::Result<MultipartId> {
    text.trim().parse().ok().context("expected the 32 digits that `keelhaul upload begin` printed")
}

pub(crate) fn number_parser() -> RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(1..=i64::from(MAX_PARTS))
}
