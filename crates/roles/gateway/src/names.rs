//! The names of databases and teams.

use tidewell_core::NAME_BYTES_MAX;

use crate::failure::{Failure, Result};

/// A client given a URL without its final slash puts one of these where the name should be.
pub fn is_protocol_version(segment: &str) -> bool {
    matches!(segment, "v1" | "v2" | "v3" | "v3-protobuf")
}

pub fn check_name(name: &str) -> Result<()> {
    let allowed = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
    if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.bytes().all(allowed) {
        let shown: String = name.chars().take(NAME_BYTES_MAX + 1).collect();
        return Err(Failure::bad_request(format_args!(
            "{shown:?} is not a name: a name is 1 to {NAME_BYTES_MAX} lower-case letters, digits and hyphens"
        )));
    }
    if is_protocol_version(name) {
        return Err(Failure::bad_request(format_args!("`{name}` is reserved: it is part of the SQL URLs")));
    }
    Ok(())
}
