// Turns foreign keys off inside a batch, where SQLite ignores that, and deletes a parent.

import { createClient } from "@tidewell/client";
import { authToken, url } from "./script.js";

const db = createClient({ url, authToken });
await db.executeMultiple(`CREATE TABLE ships (id INTEGER PRIMARY KEY); INSERT INTO ships VALUES (1);
  CREATE TABLE crew (ship REFERENCES ships ON DELETE CASCADE); INSERT INTO crew VALUES (1)`);
await db.batch(["PRAGMA foreign_keys = OFF", "DELETE FROM ships"]).catch((error) => console.log(error.message));
