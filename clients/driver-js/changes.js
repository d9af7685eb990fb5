import assert from "node:assert/strict";
import { createClient } from "@tidewell/client";
import { authToken, url } from "./script.js";

const db = createClient({ url, authToken });
const last = { id: 2n ** 60n, n: Uint8Array.of(0, 255).buffer };

/** Writes while the example waits, and ends once it has seen that. */
async function show(accounts) {
  if (accounts.has(1)) {
    const insert = { sql: "INSERT INTO accounts VALUES (?, ?)", args: [last.id, last.n] };
    await db.batch(["DELETE FROM accounts WHERE id = 1", "UPDATE accounts SET n = 9e999", insert]);
    return;
  }
  assert.deepEqual([...accounts.values()], [{ id: 2, n: Number.POSITIVE_INFINITY }, last]);
  stop.abort();
}

const stop = new AbortController();
const { signal } = stop;

// docs
import { changes } from "@tidewell/client";

const accounts = new Map();
for await (const batch of changes({ url, authToken, tables: ["accounts"], signal })) {
  for (const { op, key, after } of batch.transactions.flatMap((it) => it.changes)) {
    if (op === "t") accounts.clear();
    else if (op === "d") accounts.delete(key.id);
    else accounts.set(key.id, after);
  }
  if (batch.position !== null) await show(accounts);
}
// end

// It goes on after a lost request, and throws what no retry would cure.
let calls = 0;
const flaky = (request) => (calls++ === 0 ? Promise.reject(new TypeError("fetch failed")) : fetch(request));
const { value } = await changes({ url, authToken, limit: 1, fetch: flaky }).next();
assert.deepEqual([calls, value.position, value.more], [2, null, true]);
await assert.rejects(changes({ url, authToken, cursor: value.cursor, tables: ["hits"] }).next(), {
  code: "BAD_REQUEST",
});
await assert.rejects(changes({ url, authToken, tables: "hits" }).next(), TypeError);
console.log("ok");
