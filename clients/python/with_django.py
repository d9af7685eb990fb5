"""Makes a debit in one of Django's atomic blocks, which then fails in the way that the argument names."""

import sys

import django
from connect import token, url
from django.conf import settings
from django.db import connection, transaction

settings.configure(
    DATABASES={"default": {"ENGINE": "django_libsql", "NAME": url, "AUTH_TOKEN": token}}
)
django.setup()
with transaction.atomic(), connection.cursor() as cursor:
    cursor.execute("INSERT INTO hits VALUES (1)")
try:
    with transaction.atomic(), connection.cursor() as cursor:
        cursor.execute("UPDATE accounts SET n = n - 10 WHERE id = 1")
        if sys.argv[1] == "raises":
            cursor.execute("SELECT 1")
            raise KeyError("it has changed its mind")
        cursor.execute("INSERT INTO accounts VALUES (2, 10)")
except (KeyError, django.db.Error) as error:
    print(type(error).__name__)
