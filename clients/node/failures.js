// Follows the orders of tests/cluster/clients/failures.rs, which describes them. The argument names the client.

import { createInterface } from "node:readline";
import { connect } from "./connect.js";

const db = await connect[process.argv[2]]();
const orders = createInterface({ input: process.stdin })[Symbol.asyncIterator]();

async function transfer(pausesAt, sql) {
  const reach = async (point) => point === pausesAt && (console.log("pause"), await orders.next());
  await reach("begin");
  await db.transaction(async (run) => {
    await run("UPDATE accounts SET n = n - 10 WHERE id = 1");
    await reach("statement");
    await run(sql).catch(() => {});
    await reach("rollback");
    if (pausesAt === "rollback") throw new Error("it has changed its mind");
    await run("UPDATE accounts SET n = n + 10 WHERE id = 2");
    await reach("commit");
  });
}

for await (const order of orders) {
  const [, kind, sql] = order.match(/(\S+) (.*)/);
  const done = kind === "write" ? db.run(sql) : transfer(kind, sql);
  console.log(await done.then(() => "ok", (error) => JSON.stringify(String(error.cause ?? error))));
}
process.exit();
