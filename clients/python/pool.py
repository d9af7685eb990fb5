"""Fails to commit on a pooled SQLAlchemy connection, and prints what the pool's next user is told."""

from contextlib import suppress

from connect import sqlalchemy_engine

engine = sqlalchemy_engine()
with engine.connect() as connection:
    connection.exec_driver_sql("INSERT INTO cards VALUES (404)")
    with suppress(ValueError):
        connection.commit()

try:
    with engine.connect() as connection:
        connection.exec_driver_sql("INSERT INTO hits VALUES (1)")
    print("ok")
except ValueError as error:
    print(repr(str(error)))
