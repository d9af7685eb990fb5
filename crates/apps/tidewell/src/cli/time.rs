//! Times as people type them. One without a zone could be local or UTC, so it is refused.

use anyhow::{Context, Result};
use jiff::Timestamp;
use jiff::civil::Date;

/// Gives it in RFC 3339, as the HTTP interface wants.
pub fn moment(text: &str) -> Result<String> {
    let time = text.trim().replace(" UTC", "Z").parse::<Timestamp>().ok();
    Ok(time
        .context("give a date, a time and a zone, as in 2027-01-05T12:00:00Z or \"2027-01-05 13:00+01:00\"")?
        .to_string())
}

/// Usage is kept in UTC, so there a date alone means the start of that day.
pub fn moment_or_day(text: &str) -> Result<String> {
    match Date::strptime("%F", text.trim()) {
        Ok(day) => Ok(format!("{day}T00:00:00Z")),
        Err(_) => moment(text),
    }
}

#[test]
fn a_time_needs_a_zone_and_a_day_does_not() {
    for typed in ["2027-01-05T12:00:00Z", "2027-01-05 13:00+01:00", " 2027-01-05 12:00:00 UTC"] {
        assert_eq!(moment_or_day(typed).unwrap(), "2027-01-05T12:00:00Z");
    }
    assert_eq!(moment_or_day("2027-01-05").unwrap(), "2027-01-05T00:00:00Z");
    assert!(moment("2027-01-05").is_err());
    for ambiguous in ["2027-01-05 12:00:00", "01/05/2027"] {
        assert!(moment_or_day(ambiguous).is_err());
    }
}
