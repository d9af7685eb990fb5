"""One hung request to a sound, quiet store fails a large transaction, with the words that the store "fails every request".

  hung     the transaction's first PUT gets no answer, as on a dead connection. Every other request is answered at once
  control  none hangs
Right: the commit succeeds on a second try, as it did before c9822293."""

import time

from lab.clusters import Cluster, series
from lab.core import TABLE
from lab.mock_store import Mock
from lab.outcome import arguments, verdict
from lab.storage import on

A = arguments(["hung", "control"], ["hung"])
s3, hangs = Mock(), iter(["hung" in A.cases])


def hang_once(method, key, *_):
    if method == "PUT" and "/large/" in key and next(hangs, False):
        time.sleep(200)


with Cluster(A.binary, on(s3, "--node-option=log=--log-disk-limit-mb=80")) as C:
    C.create("shop", TABLE)
    s3.hook = hang_once
    error = C.sql("shop", series(15000) + "INSERT INTO t SELECT i, randomblob(900) FROM n")[0]
verdict(error, f"the large commit gives {error or 'success'}")
