//! Django's functions of dates and times. A text that is no date gives NULL, and a NULL zone means no conversion.

use std::ffi::{CStr, c_int};

use jiff::civil::{DateTime, Time};
use jiff::{SignedDuration, ToSpan};
use tidewell_sqlite::{
    Answer, Call, Number, Registry, Scalar, SqliteError, create, create_nullable, refusal, sys,
};

use super::moment::{Moment, Zone, duration_text, parse_time, time_text};

type Outcome<'a> = Result<Answer<'a>, SqliteError>;

static WITH_ZONES: [(&CStr, c_int, Scalar); 6] = [
    (c"django_date_trunc", 4, |call| {
        with_local(call, 1, |call, at| Ok(cut(call, at)?.date().to_string().into()))
    }),
    (c"django_datetime_trunc", 4, |call| {
        with_local(call, 1, |call, at| Ok(Moment { at: cut(call, at)?, has_time: true }.text().into()))
    }),
    (c"django_time_trunc", 4, time_trunc),
    (c"django_datetime_extract", 4, |call| with_local(call, 1, extract)),
    (c"django_datetime_cast_date", 3, |call| with_local(call, 0, |_, at| Ok(at.date().to_string().into()))),
    (c"django_datetime_cast_time", 3, |call| with_local(call, 0, |_, at| Ok(time_text(at.time()).into()))),
];

static OTHERS: [(&CStr, c_int, Scalar); 5] = [
    (c"django_date_extract", 2, |call| moment(call, 1)?.map_or(Ok(Answer::Null), |it| extract(call, it.at))),
    (c"django_time_extract", 2, |call| {
        time(call, 1)?.map_or(Ok(Answer::Null), |it| extract(call, on_any_day(it)))
    }),
    (c"django_time_diff", 2, |call| {
        let both = time(call, 0)?.zip(time(call, 1)?);
        let us = both.map(|(left, right)| left.duration_since(right).as_micros() as i64);
        us.map(Answer::Integer).ok_or_else(|| refusal("django_time_diff() takes two times"))
    }),
    (c"django_timestamp_diff", 2, |call| {
        let us = moment(call, 0)?.zip(moment(call, 1)?).and_then(|(left, right)| left.us_since(right));
        us.map(Answer::Integer)
            .ok_or_else(|| refusal("django_timestamp_diff() takes two dates, or two datetimes"))
    }),
    (c"django_format_dtdelta", 3, combine),
];

pub(super) fn register(to: &Registry) -> Result<(), c_int> {
    for (name, arity, function) in &WITH_ZONES {
        create_nullable(to, name, *arity, sys::SQLITE_DETERMINISTIC, function)?;
    }
    OTHERS.iter().try_for_each(|(name, arity, it)| create(to, name, *arity, sys::SQLITE_DETERMINISTIC, it))
}

fn text<'a>(call: &Call<'a>, at: usize) -> Result<Option<&'a str>, SqliteError> {
    (!call.is_null(at)).then(|| call.text(at)).transpose()
}

fn moment(call: &Call<'_>, at: usize) -> Result<Option<Moment>, SqliteError> {
    Ok(text(call, at)?.and_then(Moment::parse))
}

fn time(call: &Call<'_>, at: usize) -> Result<Option<Time>, SqliteError> {
    Ok(text(call, at)?.and_then(parse_time))
}

fn on_any_day(time: Time) -> DateTime {
    time.on(2000, 1, 1)
}

fn out_of_range(_: jiff::Error) -> SqliteError {
    refusal("the date is out of range")
}

/// Works on the argument `at`, as seen in the zone that follows it. It is stored in the zone after that.
fn with_local<'a>(
    call: &mut Call<'a>,
    at: usize,
    work: fn(&Call<'a>, DateTime) -> Outcome<'a>,
) -> Outcome<'a> {
    let Some(stored) = moment(call, at)? else { return Ok(Answer::Null) };
    let wanted = text(call, at + 1)?;
    if wanted.is_none() || wanted == text(call, at + 2)? {
        return work(call, stored.at);
    }
    let mut zone = |at| {
        let read = |call: &Call<'_>| {
            let name = text(call, at)?.unwrap_or("UTC");
            Zone::parse(name).ok_or_else(|| refusal(format!("unknown time zone '{name:.60}'")))
        };
        call.with_kept(at, read, |_, zone| Ok((zone.rules.clone(), zone.offset)))
    };
    let ((to, offset), (from, _)) = (zone(at + 1)?, zone(at + 2)?);
    let moved = stored.at.checked_add(offset).map_err(out_of_range)?;
    let Some((from, to)) = from.zip(to) else { return work(call, moved) };
    // A timestamp ends a day before the dates do. The calendar, and so each zone's last rule, repeats every 400 years.
    let cycle = if moved.year() == DateTime::MAX.year() { 400 } else { 0 }.years();
    let local = to.to_datetime(from.to_timestamp(moved - cycle).map_err(out_of_range)?);
    work(call, local.checked_add(cycle).map_err(out_of_range)?)
}

fn unit<'a>(call: &Call<'a>) -> Result<&'a str, SqliteError> {
    Ok(text(call, 0)?.unwrap_or_default())
}

fn unknown(unit: &str) -> SqliteError {
    refusal(format!("unknown part of a date: '{unit:.40}'"))
}

/// The start of the unit that the first argument names.
fn cut(call: &Call<'_>, at: DateTime) -> Result<DateTime, SqliteError> {
    let (date, second) = (at.date(), at.hour() as i64 * 3600 + at.minute() as i64 * 60 + at.second() as i64);
    let of_day = |unit_s: i64| Time::midnight() + SignedDuration::from_secs(second - second % unit_s);
    Ok(match unit(call)? {
        "year" => date.first_of_year().into(),
        "quarter" => (date.first_of_month() - ((date.month() - 1) % 3).months()).into(),
        "month" => date.first_of_month().into(),
        "week" => {
            date.checked_sub(date.weekday().to_monday_zero_offset().days()).map_err(out_of_range)?.into()
        }
        "day" => date.into(),
        "hour" => date.to_datetime(of_day(3600)),
        "minute" => date.to_datetime(of_day(60)),
        "second" => date.to_datetime(of_day(1)),
        other => return Err(unknown(other)),
    })
}

fn time_trunc<'a>(call: &mut Call<'a>) -> Outcome<'a> {
    let work = |call: &Call<'a>, at| Ok(cut(call, at)?.time().to_string().into());
    match time(call, 1)? {
        Some(time) => work(call, on_any_day(time)),
        None => with_local(call, 1, work),
    }
}

fn extract<'a>(call: &Call<'a>, at: DateTime) -> Outcome<'a> {
    Ok(Answer::Integer(match unit(call)? {
        "year" => at.year().into(),
        "iso_year" => at.iso_week_date().year().into(),
        "quarter" => ((at.month() + 2) / 3).into(),
        "month" => at.month().into(),
        "week" => at.iso_week_date().week().into(),
        "week_day" => at.weekday().to_sunday_one_offset().into(),
        "iso_week_day" => at.weekday().to_monday_one_offset().into(),
        "day" => at.day().into(),
        "hour" => at.hour().into(),
        "minute" => at.minute().into(),
        "second" => at.second().into(),
        "microsecond" => (at.subsec_nanosecond() / 1000).into(),
        other => return Err(unknown(other)),
    }))
}

/// Arithmetic on dates and durations. A duration is an integer of microseconds.
fn combine<'a>(call: &mut Call<'a>) -> Outcome<'a> {
    let answer = match (call.text(0)?.trim(), call.number(1), call.number(2)) {
        ("+", ..) => return add(call, 1),
        ("-", ..) => return add(call, -1),
        ("*", Some(Number::Integer(left)), Some(Number::Integer(right))) => {
            left.checked_mul(right).map(Answer::Integer)
        }
        ("*", Some(left), Some(right)) => Some(Answer::Real(left.real() * right.real())),
        ("/", Some(left), Some(right)) if right.real() != 0.0 => {
            Some(Answer::Real(left.real() / right.real()))
        }
        _ => None,
    };
    answer.ok_or_else(cannot_combine)
}

fn add<'a>(call: &Call<'a>, sign: i64) -> Outcome<'a> {
    enum Term {
        Duration(i64),
        Moment(Moment),
    }
    let term = |at| match call.number(at) {
        Some(Number::Integer(us)) => Ok(Some(Term::Duration(us))),
        _ => moment(call, at).map(|it| it.map(Term::Moment)),
    };
    let Some(terms) = term(1)?.zip(term(2)?) else { return Ok(Answer::Null) };
    let text = match terms {
        (Term::Duration(left), Term::Duration(right)) => {
            right.checked_mul(sign).and_then(|right| left.checked_add(right)).map(duration_text)
        }
        (Term::Moment(moment), Term::Duration(us)) => moment.moved(us, sign).map(Moment::text),
        (Term::Duration(us), Term::Moment(moment)) if sign > 0 => moment.moved(us, sign).map(Moment::text),
        (Term::Moment(left), Term::Moment(right)) if sign < 0 => left.us_since(right).map(duration_text),
        _ => None,
    };
    text.map(Answer::from).ok_or_else(cannot_combine)
}

fn cannot_combine() -> SqliteError {
    refusal("django_format_dtdelta() can't combine these values, or the result is out of range")
}
