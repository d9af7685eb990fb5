"""Programs for Django. The arguments are one's name and "http", "ws" or "tidewell", and it prints the error that ends it."""

import sqlite3
import sys
from contextlib import suppress

import django
from connect import token, url
from django.conf import settings
from django.db import connection, models, transaction

program, mode = sys.argv[1:]
database = {
    "ENGINE": "tidewell.django" if mode == "tidewell" else "django_libsql",
    "NAME": url.replace("http", "ws", 1) if mode == "ws" else url,
    "PASSWORD" if mode == "tidewell" else "AUTH_TOKEN": token,
}
settings.configure(DATABASES={"default": database})
django.setup()


class Account(models.Model):
    n = models.IntegerField()

    class Meta:
        app_label, db_table = "shop", "accounts"


def execute(sql):
    return connection.cursor().execute(sql)


def debit():
    execute("UPDATE accounts SET n = n - 10 WHERE id = 1")


def raises():
    with transaction.atomic():
        debit()
        execute("SELECT 1")
        raise KeyError("it has changed its mind")


def conflicts():
    with transaction.atomic():
        execute("INSERT INTO hits VALUES (1)")
    with transaction.atomic():
        debit()
        execute("INSERT INTO accounts VALUES (2, 10)")


def saves():
    with transaction.atomic():
        Account.objects.create(n=2)
    Account.objects.create(n=10)


def nests():
    with transaction.atomic():
        Account.objects.create(n=2)
        with suppress(Exception):
            raises()


def by_hand():
    transaction.set_autocommit(False)
    debit()
    transaction.rollback()
    Account.objects.create(n=2)
    transaction.commit()


def by_hand_after_a_block():
    transaction.set_autocommit(False)
    with suppress(KeyError):
        raises()
    with transaction.atomic():
        debit()
    debit()
    transaction.rollback()
    Account.objects.create(n=2)
    transaction.commit()


def fails_to_commit():
    execute(
        "CREATE TABLE tags (account REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)"
    )
    for _ in range(2):
        with suppress(Exception), transaction.atomic():
            debit()
            execute("INSERT INTO tags VALUES (9)")
    saves()


def goes_on_after_a_failed_commit():
    execute(
        "CREATE TABLE tags (account REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)"
    )
    cursor = connection.cursor()
    transaction.set_autocommit(False)
    execute("INSERT INTO tags VALUES (9)")
    with suppress(django.db.IntegrityError):
        transaction.commit()
    with suppress(django.db.Error):
        cursor.execute("INSERT INTO accounts VALUES (9, 100)")
    with suppress(django.db.Error), transaction.atomic():
        debit()
    transaction.rollback()
    debit()
    transaction.rollback()
    cursor.execute("INSERT INTO accounts VALUES (9, 2)")
    transaction.commit()


def time_out(verb):
    """The next such statement runs, but the driver gives up on its answer."""
    connection.ensure_connection()
    http = connection.connection._stream.http
    send = http.post

    def late(body, min_position):
        answer = send(body, min_position)
        if f'"sql":"{verb}'.encode() in body:
            http.post = send
            raise TimeoutError
        return answer

    http.post = late


def times_out():
    """Each round saves 2, and undoes a debit."""
    for verb in "BEGIN", "SAVEPOINT", "ROLLBACK TO", "RELEASE", "COMMIT":
        time_out(verb)
        with suppress(django.db.Error), transaction.atomic():
            with suppress(KeyError):
                raises()
            if verb != "COMMIT":
                debit()
        Account.objects.create(n=2)
        with suppress(KeyError):
            raises()
    for verb in "BEGIN", "ROLLBACK":
        time_out(verb)
        transaction.set_autocommit(False)
        with suppress(django.db.Error):
            debit()
        transaction.rollback()
        transaction.set_autocommit(True)
        Account.objects.create(n=2)


def saves_by_key():
    with transaction.atomic():
        Account(pk=3, n=2).save()


def many():
    rows = [(3, 2), (1, 0), (4, 10)]
    connection.cursor().executemany("INSERT INTO accounts VALUES (%s, %s)", rows)


def blobs():
    print(execute("SELECT x'', x'41', x'4142', x'414243', NULL").fetchone())


def text():
    print(execute("SELECT 'NaN'").fetchone()[0])


try:
    globals()[program]()
except (KeyError, django.db.Error, sqlite3.Error) as error:
    print(type(error).__name__)
connection.close()
