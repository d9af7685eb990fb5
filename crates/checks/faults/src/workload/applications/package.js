// Runs transaction after transaction on one connection, each through Tidewell's package. mod.rs has the protocol.

import { createInterface } from "node:readline";
import { transaction } from "@tidewell/serverless";
import { connect } from "@tursodatabase/serverless";

const db = connect({ url: process.env.DATABASE_URL, authToken: process.env.DATABASE_TOKEN });
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const next = async () => JSON.parse((await lines.next()).value ?? process.exit());
const answer = (fields) => console.log(JSON.stringify(fields));

for (let statement = await next(); statement; statement = await next()) {
  try {
    await transaction(db, async (tx) => {
      for (; statement; statement = await next()) {
        const row = await tx.get(statement.sql, statement.arguments.map(BigInt));
        answer({ Ok: Object.values(row ?? {})[0] ?? "" });
      }
    });
    answer({ Ok: "" });
  } catch (error) {
    answer({ Err: `${error.code}: ${error.message}` });
  }
}
