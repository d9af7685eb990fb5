// Rolls back its connection's first transaction, and then writes.

import { connect } from "./connect.js";

const db = await connect["serverless-shared"]();
await db.transaction((run) => run("UPDATE accounts SET n = 1")).catch(() => db.run("INSERT INTO hits VALUES (1)"));
