// Vectors in Drizzle: a custom column type, a scan by distance, and a join with `vector_top_k`.

import assert from "node:assert/strict";
import { sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { customType, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { authToken, url } from "../node/script.js";
import { chatter, DIMENSIONS, embed, rounds } from "./shared.js";

const vector = customType({
  dataType: () => `F32_BLOB(${DIMENSIONS})`,
  fromDriver: (bytes) => Array.from(new Float32Array(Uint8Array.from(bytes).buffer)),
  toDriver: (numbers) => sql`vector32(${JSON.stringify(numbers)})`,
});
const notes = sqliteTable("notes", { id: integer().primaryKey(), body: text(), vector: vector() });
const db = drizzle({ connection: { url, authToken } });
await db.run(sql.raw(`CREATE TABLE notes (id integer PRIMARY KEY, body text, vector ${notes.vector.getSQLType()})`));
await db.run(sql`CREATE INDEX IF NOT EXISTS notes_near ON ${notes} (libsql_vector_idx(${sql.identifier("vector")}))`);
const add = (bodies) => db.insert(notes).values(bodies.map((body) => ({ body, vector: embed(body) })));
await add(chatter);

await rounds({
  store: (fact) => add([fact]),
  async check(question, fact) {
    const query = sql`vector32(${JSON.stringify(embed(question))})`;
    const fields = { body: notes.body, vector: notes.vector };
    const scanned = await db
      .select(fields)
      .from(notes)
      .orderBy(sql`vector_distance_cos(${notes.vector}, ${query})`)
      .limit(3);
    const searched = await db
      .select({ id: sql`near.id`, body: notes.body })
      .from(sql`vector_top_k('notes_near', ${query}, ${3}) AS near`)
      .leftJoin(notes, sql`${notes.id} = near.id`);
    assert.deepEqual(scanned[0], { body: fact, vector: embed(fact).map(Math.fround) });
    assert.deepEqual([searched.length, searched[0].body], [3, fact]);
  },
});
