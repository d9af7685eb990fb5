// Runs transaction after transaction on one client, each in its `transaction()`. mod.rs has the protocol.

import { createInterface } from "node:readline";
import { createClient } from "@libsql/client";

const db = createClient({ url: process.env.DATABASE_URL, authToken: process.env.DATABASE_TOKEN });
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const next = async () => JSON.parse((await lines.next()).value ?? process.exit());
const answer = (fields) => console.log(JSON.stringify(fields));

for (let statement; (statement = await next()); ) {
  let transaction;
  try {
    transaction = await db.transaction("write");
    for (; statement; statement = await next()) {
      const { rows } = await transaction.execute({ sql: statement.sql, args: statement.arguments.map(BigInt) });
      answer({ Ok: rows[0]?.[0] ?? "" });
    }
    await transaction.commit();
    answer({ Ok: "" });
  } catch (error) {
    answer({ Err: `${error.code}: ${error.message}` });
  } finally {
    transaction?.close();
  }
}
