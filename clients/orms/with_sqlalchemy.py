"""One client of `tidewell-load interactive --orm`, through SQLAlchemy's ORM, on Tidewell or on PostgreSQL."""

import json
import os
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from sqlalchemy import BigInteger, create_engine, select, update
from sqlalchemy.exc import OperationalError
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column, sessionmaker
from tidewell.sqlalchemy import retry_transaction


class Row(DeclarativeBase):
    id: Mapped[int] = mapped_column(primary_key=True)


class Account(Row):
    __tablename__ = "accounts"
    balance: Mapped[int]
    name: Mapped[str]


class Stock(Row):
    __tablename__ = "stock"
    sold: Mapped[int]


class Order(Row):
    __tablename__ = "orders"
    number: Mapped[int] = mapped_column(BigInteger)
    account: Mapped[int]


class Payment(Row):
    __tablename__ = "payments"
    number: Mapped[int] = mapped_column(BigInteger)
    account: Mapped[int]


class Line(Row):
    __tablename__ = "lines"
    number: Mapped[int] = mapped_column(BigInteger)
    product: Mapped[int]


def store(session: Session, row: Row, gives_id: bool = False) -> int:
    session.add(row)
    session.flush()
    return row.id if gives_id else 1


def add(session: Session, column: Any, key: int, amount: int, gives_value: bool = False) -> Any:
    change = update(column.class_).filter_by(id=key).values({column: column + amount})
    result: Any = session.execute(change.returning(column) if gives_value else change)
    return result.scalar_one() if gives_value else result.rowcount


STATEMENTS: dict[str, Callable[..., Any]] = {
    "name": lambda it, key: it.scalar(select(Account.name).filter_by(id=key)),
    "balance": lambda it, key: it.scalar(select(Account.balance).filter_by(id=key)),
    "place": lambda it, number, account: store(it, Order(number=number, account=account)),
    "place_for_id": lambda it, number, account: store(it, Order(number=number, account=account), True),
    "list": lambda it, number, product: store(it, Line(number=number, product=product)),
    "record": lambda it, number, account: store(it, Payment(number=number, account=account)),
    "sell": lambda it, key: add(it, Stock.sold, key, 1),
    "sell_for_count": lambda it, key: add(it, Stock.sold, key, 1, True),
    "pay": lambda it, key: add(it, Account.balance, key, 1),
    "debit": lambda it, key: add(it, Account.balance, key, -1),
    "credit": lambda it, key: add(it, Account.balance, key, 2),
}

url = os.environ["DATABASE_URL"].replace("http://", f"sqlite+tidewell://:{os.environ['DATABASE_TOKEN']}@")
sessions = sessionmaker(create_engine(url.replace("postgresql:", "postgresql+psycopg:")))


def transact(steps: list[tuple[str, list[int]]]) -> tuple[int, list[Any]]:
    tries = 0

    def work(session: Session) -> list[Any]:
        nonlocal tries
        tries += 1
        return [STATEMENTS[name](session, *args) for name, args in steps]

    # PostgreSQL has deadlocks at any level.
    while url.startswith("postgresql"):
        with suppress(OperationalError), sessions.begin() as session:
            values = work(session)
            return tries, values
    values = retry_transaction(sessions, work)
    return tries, values


for line in sys.stdin:
    print(json.dumps(transact(json.loads(line))), flush=True)
