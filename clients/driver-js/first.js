import assert from "node:assert/strict";
import { authToken, url } from "./script.js";
// docs
import { createClient, transaction } from "@tidewell/client";

const db = createClient({ url, authToken });
await transaction(db, async (tx) => {
  await tx.execute("UPDATE accounts SET n = n - ? WHERE id = 1", [10]);
  await tx.execute("UPDATE accounts SET n = n + ? WHERE id = 2", [10]);
});
const { rows } = await db.execute("SELECT id, n FROM accounts");
// end

assert.deepEqual(rows, [
  { id: 1, n: -10 },
  { id: 2, n: 10 },
]);
console.log("ok");
