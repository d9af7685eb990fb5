import { run } from "./knex-program.js";
import { authToken, url } from "./script.js";
// docs
import Knex from "knex";
import client from "@libsql/knex-libsql";

const db = Knex({ client, connection: { filename: `${url}?authToken=${authToken}` }, useNullAsDefault: true });
// end

await run(db);
