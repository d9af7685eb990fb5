//! The times at which a copy may have run a change. A push doesn't say, so each counts only if a rehearsal bears it out.

use tidewell_hrana::{Error, Value};

use crate::connection::Connection;
use crate::session::schema::value_of;

const HOUR_MS: i64 = 3_600_000;
const DAY_MS: i64 = 24 * HOUR_MS;
const AGE_MS_MAX: i64 = 3 * 365 * DAY_MS;
/// Like all times here, in milliseconds of the Julian calendar.
const UNIX_EPOCH: i64 = 210_866_760_000_000;

/// The times that `values` may stand for, and then one in each recent hour, day and month. None is in the future, where
/// another client's row may have expired.
pub fn candidates<'a>(
    connection: &Connection,
    values: impl Iterator<Item = &'a Value>,
) -> Result<Vec<i64>, Error> {
    let parse = |time: Value| {
        let sql = "SELECT CAST(round(coalesce(julianday(?1), julianday(?1 || '-01')) * 86400000) AS INTEGER)";
        value_of(connection, sql, &[time]).map(|it| it.as_integer())
    };
    let (now, mut times) = (parse("now".into())?.unwrap_or_default(), Vec::new());
    for value in values {
        match value {
            Value::Integer(count) => {
                times.extend(
                    [1, 1000, 60_000, HOUR_MS, DAY_MS]
                        .map(|unit| count.saturating_mul(unit).saturating_add(UNIX_EPOCH)),
                );
            }
            Value::Text(_) | Value::Float(_) => times.extend(parse(value.clone())?),
            _ => {}
        }
    }
    times.retain(|it| (now - AGE_MS_MAX..=now).contains(it));
    for (counts, unit) in [(0..48, HOUR_MS), (2..56, DAY_MS), (2..27, 28 * DAY_MS)] {
        times.extend(counts.map(|count| now - count * unit));
    }
    Ok(times)
}
