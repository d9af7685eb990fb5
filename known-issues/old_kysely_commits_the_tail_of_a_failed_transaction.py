"""Under Kysely 0.28.8, a task that outlives a failed transaction commits its statement alone.

Once the rollback has returned, Kysely's dialect for libSQL sends that transaction's statements through the client. Kysely
0.28.14 refuses them, and Tidewell's driver asks npm for that version.

Now: the transaction fails, and the task's row is stored.
Right: no row is.
`control` lets the task end first. It needs: npm install kysely@0.28.8 @libsql/kysely-libsql@0.4.1
"""

from lab.clients import Program, database, need_node
from lab.outcome import arguments
from lab.sync import judge, url_of

a = arguments(["late", "control"], ["late"], modules=".")
folder = need_node(a.modules, "kysely@0.28.8", "@libsql/kysely-libsql@0.4.1")
APP = """
import { LibsqlDialect } from "@libsql/kysely-libsql";
import { Kysely } from "kysely";
const db = new Kysely({ dialect: new LibsqlDialect({ url: A.url, authToken: A.token }) });
let task;
const ended = db.transaction().execute(async (trx) => {
  const add = (n) => trx.insertInto("t").values({ n }).execute();
  await add(1);
  task = A.late ? ended.then(() => add(2)) : await add(2);
  await add(1);
}).catch(() => {});
await ended;
await Promise.allSettled([task]);
done(null);
"""


def case(C, name):
    token = database(C, name, "CREATE TABLE t (n UNIQUE)")
    Program.node(folder, APP, url=url_of(C, name) + "/", token=token, late=name == "late")
    if stored := C.must(name, "SELECT n FROM t"):
        return f"the table has {stored}"


judge(a, case, "a failed transaction stored a row", "the failed transaction stored nothing")
