"""The server's functions beside Django's own, on a file."""

import sqlite3
from itertools import product

import pytest
from django.db.backends.sqlite3._functions import register

# Among them are a gap and a fold of Berlin's clocks, and days whose week belongs to another year.
MOMENTS = ["2021-03-28 02:30:00", "2021-10-31 02:30:00.5", "2016-01-03 23:59:59.999999", "2024-12-30 00:00:00+02:00"]
MOMENTS += ["1969-12-31 23:59:59.000010", "2400-02-29 12:01:02"]
DATES, TIMES, OTHERS = ["2020-02-29", "0999-01-01"], ["00:00:00", "13:14:15.25"], [None, "no-date"]
ZONES = [(None, None), ("UTC", "UTC"), ("Asia/Kathmandu", "UTC"), ("America/Port-au-Prince", "Europe/Berlin")]
ZONES += [
    ("UTC+05:30", "UTC"),
    ("-03:15", "Europe/Berlin"),
    ("Etc/GMT+5", "UTC"),
    ("Etc/GMT-10", "UTC"),
    ("+02", "UTC"),
]
OF_DATES, OF_TIMES = ["year", "quarter", "month", "week", "day"], ["hour", "minute", "second"]
PARTS = [*OF_DATES, "week_day", "iso_week_day", "iso_year"]
SPANS = [0, 1, -1, 86_400_000_000, -172_800_000_001, 36_000_000_000]
TEXTS = ["", "a", "héllo😀", None]


def in_zones(*choices):
    return [(*start, *zones) for *start, zones in product(*choices, ZONES)]


CALLS = {
    "django_date_extract": product(PARTS, MOMENTS + DATES + OTHERS),
    "django_time_extract": product(OF_TIMES, TIMES + OTHERS),
    "django_datetime_extract": in_zones(PARTS + OF_TIMES, MOMENTS + OTHERS),
    "django_date_trunc": in_zones(OF_DATES, MOMENTS) + list(product(OF_DATES, DATES, [None], [None])),
    "django_datetime_trunc": in_zones(OF_DATES + OF_TIMES, MOMENTS + OTHERS),
    "django_time_trunc": in_zones(OF_TIMES, MOMENTS + TIMES + OTHERS),
    "django_datetime_cast_date": in_zones(MOMENTS + OTHERS),
    "django_datetime_cast_time": in_zones(MOMENTS + OTHERS),
    "django_time_diff": product(TIMES, [*TIMES, None]),
    "django_timestamp_diff": [*product(MOMENTS, MOMENTS), *product(DATES, DATES)],
    "django_format_dtdelta": [
        *product("+-", MOMENTS + DATES + SPANS + OTHERS, SPANS),
        *product("+", SPANS, MOMENTS + DATES),
        *product("-", MOMENTS, MOMENTS),
        *product("*/", SPANS, [3, -2.5]),
    ],
    "lpad": product(TEXTS, [0, 3, 11], TEXTS),
    "rpad": product(TEXTS, [0, 3, 11], TEXTS),
    "repeat": product(TEXTS, [-1, 0, 3]),
    "reverse": product(TEXTS),
    "bitxor": product([5, -1, None], [3]),
    "cot": product([1, -0.5, None]),
}


@pytest.mark.parametrize("name", CALLS)
def test_it_gives_what_djangos_does(db, name):
    local = sqlite3.connect("")
    register(local)
    for arguments in CALLS[name]:
        ours, theirs = (it.execute(f"SELECT {name}({','.join('?' * len(arguments))})", arguments) for it in (db, local))
        assert repr(ours.fetchone()) == repr(theirs.fetchone()), arguments


@pytest.mark.parametrize("zones", [("America/Chicago", "UTC"), ("America/Santiago", "Europe/Berlin")])
@pytest.mark.parametrize("moment", ["9999-12-31 00:00:00", "9999-12-31 23:59:59.999999", "9999-07-01 12:00:00"])
def test_the_last_day_has_its_zones_too(db, moment, zones):
    local = sqlite3.connect("")
    register(local)
    sql = "SELECT django_datetime_cast_date(?1, ?2, ?3), django_datetime_cast_time(?1, ?2, ?3)"
    assert db.execute(sql, (moment, *zones)).fetchone() == local.execute(sql, (moment, *zones)).fetchone()


@pytest.mark.parametrize(
    ("call", "said"),
    [
        ("repeat('ab', 9223372036854775807)", "too big"),
        ("lpad('a', 9223372036854775807, 'bc')", "too big"),
        ("django_datetime_cast_date('2020-01-01 00:00:00', 'Mars/Olympus', 'UTC')", "unknown time zone"),
        ("django_datetime_cast_date('9999-12-31 23:00:00', 'UTC+23:00', 'UTC')", "out of range"),
        ("django_datetime_cast_date('9999-12-31 23:00:00', 'Asia/Tokyo', 'UTC')", "out of range"),
        ("django_format_dtdelta('-', '2020-01-01', -9223372036854775807 - 1)", "out of range"),
        ("django_format_dtdelta('+', '2020-01-01 00:00:00', 9223372036854775807)", "out of range"),
    ],
)
def test_what_has_no_answer_is_an_error(db, call, said):
    with pytest.raises(sqlite3.Error, match=said):
        db.execute(f"SELECT {call}")
