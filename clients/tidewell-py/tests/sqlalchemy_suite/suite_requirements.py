from requirements import DefaultRequirements
from sqlalchemy.dialects.sqlite import provision  # noqa: F401  It tells the suite how to make temporary tables.
from sqlalchemy.testing import exclusions


class Requirements(DefaultRequirements):
    """What SQLAlchemy expects of SQLite, but for schemas, which would need ATTACH, and for rows that arrive in parts."""

    @property
    def schemas(self):
        return exclusions.closed()

    @property
    def server_side_cursors(self):
        return exclusions.closed()
