"""Django's backend. `ENGINE` is "tidewell.django", `NAME` is the database's URL, and `PASSWORD` is its token."""

# Django has no annotations.
# mypy: disable-error-code="import-untyped,import-not-found"

from collections.abc import Callable
from typing import TypeVar

from django.db import transaction

import tidewell

from .._attempts import attempts

__all__ = ["retry_transaction"]

T = TypeVar("T")


def retry_transaction(work: Callable[[], T], using: str | None = None) -> T:
    """Runs `work` in an outermost `atomic()` block, and again after a conflict, as `tidewell.retry_transaction` does."""
    wrapper = transaction.get_connection(using)
    for attempt in attempts():
        # A `TestCase` has a block of its own, and by default a database in memory.
        is_outermost = wrapper.get_autocommit() and not wrapper.in_atomic_block
        if is_outermost and isinstance(wrapper.connection, tidewell.Connection):
            wrapper.connection._watch(attempt)
        with attempt, transaction.atomic(using, durable=True):
            return attempt.checked(work())
    raise AssertionError("the last try returns or raises")
