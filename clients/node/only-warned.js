// A task's failure ends its transaction whatever Node does about unhandled rejections, and Node still does that.

import assert from "node:assert/strict";
import { once } from "node:events";
import { transaction } from "@tidewell/serverless";
import { connect } from "@tursodatabase/serverless";
import { authToken, url } from "./script.js";

function careless(tx) {
  (async () => await tx.run("UPDATE accounts SET n = 1"))();
  return tx.run("UPDATE accounts SET n = n - 10 WHERE id = 1");
}
const warned = once(process, "warning");
await assert.rejects(transaction(connect({ url, authToken }), careless), /CHECK/);
assert.equal((await warned)[0].name, "UnhandledPromiseRejectionWarning");
process.exitCode = 0;
console.log("ok");
