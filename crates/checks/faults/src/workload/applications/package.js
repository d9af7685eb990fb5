// Runs transaction after transaction on one connection, each through Tidewell's driver. mod.rs has the protocol.

import { createInterface } from "node:readline";
import { createClient, transaction } from "@tidewell/client";

const db = createClient({ url: process.env.DATABASE_URL, authToken: process.env.DATABASE_TOKEN });
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const next = async () => JSON.parse((await lines.next()).value ?? process.exit());
const answer = (fields) => console.log(JSON.stringify(fields));

for (let statement = await next(); statement; statement = await next()) {
  try {
    await transaction(db, async (tx) => {
      for (; statement; statement = await next()) {
        const { rows } = await tx.execute(statement.sql, statement.arguments.map(BigInt));
        answer({ Ok: rows[0]?.[0] ?? "" });
      }
    });
    answer({ Ok: "" });
  } catch (error) {
    answer({ Err: `${error.code}: ${error.message}` });
  }
}
