//! The names of databases and teams.

use tidewell_core::NAME_BYTES_MAX;
use tidewell_wire::names::join;
use tidewell_wire::row::Row;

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

/// The parts of `NAME` or `NAME.TEAM`, as a client wrote it.
pub fn parse_name(text: &str) -> Result<(&str, Option<&str>)> {
    match text.split_once('.') {
        Some((name, team)) if check_name(name).and(check_name(team)).is_ok() => Ok((name, Some(team))),
        _ => check_name(text).map(|()| (text, None)),
    }
}

/// The same, for a call that may also name the team apart.
pub fn parse_name_in<'a>(text: &'a str, team: Option<&'a str>) -> Result<(&'a str, Option<&'a str>)> {
    match (parse_name(text)?, team) {
        ((_, Some(own)), Some(team)) if own != team => {
            Err(Failure::bad_request(format_args!("`{text}` can't be a name in the team `{team}`")))
        }
        ((name, own), team) => Ok((name, own.or(team))),
    }
}

/// The full name for a database that is to be called `text`. It stays in its team.
pub fn another_name(row: &Row, text: &str) -> Result<String> {
    match parse_name(text)? {
        (_, Some(team)) if Some(team) != row.team.as_deref() => Err(Failure::bad_request(format_args!(
            "`{text}` names another team, and a database can't change its team"
        ))),
        (name, _) => Ok(join(name, row.team.as_deref())),
    }
}
