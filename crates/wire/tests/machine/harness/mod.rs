//! What the model check, the property tests and the fuzz targets share.

pub(crate) mod endpoint;
pub(crate) mod script;
