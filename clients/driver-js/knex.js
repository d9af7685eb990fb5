import assert from "node:assert/strict";
import { run } from "./knex-program.js";
import { authToken, url } from "./script.js";
// docs
import client from "@tidewell/client/knex";
import Knex from "knex";

const db = Knex({ client, connection: { url, authToken }, useNullAsDefault: true });
// end

const [row] = await db.raw("SELECT typeof(?) AS whole, typeof(?) AS real, ? AS bytes", [5, 0.5, Buffer.from([0, 255])]);
assert.deepEqual(row, { whole: "integer", real: "real", bytes: Buffer.from([0, 255]) });
await run(db);
