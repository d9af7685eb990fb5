// Four transfers, each in its client's usual kind of transaction and a plain retry loop. The argument names the client.
// The first try of each pauses, so that the test can kill the gateway, and pauses again once it has failed.

import assert from "node:assert/strict";
import { connect } from "./connect.js";
import { pause } from "./script.js";

const name = process.argv[2];
let db = await connect[name]();
for (const pauseAfter of [1, 1, 2, 2]) {
  for (let tries = 1; ; tries++) {
    try {
      // Its driver never reconnects, so each try has a new one.
      if (name === "knex") db = await connect.knex();
      await db.transaction(async (run) => {
        await run("UPDATE accounts SET n = n - 10 WHERE id = 1");
        if (tries === 1 && pauseAfter === 1) await pause();
        await run("UPDATE accounts SET n = n + 10 WHERE id = 2");
        if (tries === 1 && pauseAfter === 2) await pause();
      });
      break;
    } catch (error) {
      assert(tries < 5, error);
      if (tries === 1) await pause();
    }
  }
}
process.exit();
