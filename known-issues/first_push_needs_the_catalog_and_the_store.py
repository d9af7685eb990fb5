"""A copy's first push fails in an outage through which its awake database goes on committing.

`catalog`: the catalog is down. `store`: the store fails, and the trash has a cold database of the same name.
Right: the push is stored, as plain SQL is. In `control` the catalog is down, and the copy has pushed before.
"""

from lab.outcome import arguments
from lab.sync import copy_of, judge, need_pyturso

a = arguments(["catalog", "store", "control"], ["catalog", "store"])
need_pyturso()
TABLE = "CREATE TABLE t (id TEXT PRIMARY KEY)"


def case(C, name):
    if name == "store":
        C.create(name, TABLE)
        C.evict(name)
        C.do("DELETE", f"databases/{name}")
    copy = copy_of(C, name, TABLE)
    if name == "control":
        copy.sql("INSERT INTO t VALUES ('early')")
        copy.push()
    copy.sql("INSERT INTO t VALUES ('pushed')")
    C.faults(error_rate=1) if name == "store" else C.kill(*C.role("catalog"))
    error = copy.tries("push")
    copy.close()
    C.must(name, "INSERT INTO t VALUES ('plain')")
    C.faults(error_rate=0)
    C.start(*C.role("catalog"))
    C.wait_healthy()
    print(f"{name}: push gave {error}")
    return error and error[error.find("status") :][:120]


judge(a, case, "a first push failed beside a commit", "each push was stored")
