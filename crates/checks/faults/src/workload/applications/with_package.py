"""Runs transaction after transaction, each through Tidewell's package. mod.rs has the protocol."""

import json
import os

import tidewell


def answer(**fields):
    print(json.dumps(fields), flush=True)


while statement := json.loads(input()):
    try:
        with tidewell.transaction(
            os.environ["DATABASE_URL"], os.environ["DATABASE_TOKEN"]
        ) as tx:
            while statement:
                rows = tx.execute(
                    statement["sql"], tuple(statement["arguments"])
                ).fetchall()
                answer(Ok=rows[0][0] if rows else "")
                statement = json.loads(input())
        answer(Ok="")
    except ValueError as error:
        answer(Err=str(error))
