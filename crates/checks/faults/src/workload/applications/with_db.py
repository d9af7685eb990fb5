"""Runs transaction after transaction on one connection, each in a plain `with db:`. mod.rs has the protocol."""

import json
import os

import libsql

db = libsql.connect(os.environ["DATABASE_URL"], auth_token=os.environ["DATABASE_TOKEN"])


def answer(**fields):
    print(json.dumps(fields), flush=True)


while statement := json.loads(input()):
    try:
        with db:
            while statement:
                rows = db.execute(statement["sql"], tuple(statement["arguments"])).fetchall()
                answer(Ok=rows[0][0] if rows else "")
                statement = json.loads(input())
        answer(Ok="")
    except ValueError as error:
        # A rollback that fails too raises an error of its own.
        answer(Err=str(error.__context__ or error))
