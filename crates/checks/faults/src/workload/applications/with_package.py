"""Runs transaction after transaction on one connection of Tidewell's driver. mod.rs has the protocol."""

import json
import os

import tidewell

db = tidewell.connect(
    os.environ["DATABASE_URL"], os.environ["DATABASE_TOKEN"], timeout=5
)


def answer(**fields):
    print(json.dumps(fields), flush=True)


while statement := json.loads(input()):
    try:
        with db:
            while statement:
                rows = db.execute(statement["sql"], statement["arguments"]).fetchall()
                answer(Ok=rows[0][0] if rows else "")
                statement = json.loads(input())
        answer(Ok="")
    except tidewell.Error as error:
        answer(Err=f"{error.code}: {error}")
