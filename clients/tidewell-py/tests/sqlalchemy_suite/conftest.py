import pytest
from sqlalchemy import Engine, event
from sqlalchemy.dialects import registry

pytest.register_assert_rewrite("sqlalchemy.testing.assertions")
# The suite makes every engine with `create_engine`.
registry.register("sqlite.tidewell_async", "tidewell.sqlalchemy", "AsyncDialect")

from sqlalchemy.testing.plugin.pytestplugin import *


@event.listens_for(Engine, "connect")
def without_foreign_keys(connection, _):
    """The suite has keys that SQLite accepts only while they are off, as they are on a file."""
    connection.execute("PRAGMA foreign_keys = OFF")
