// What an application does through Knex, whichever dialect it has.

import assert from "node:assert/strict";
import { pause } from "./script.js";

// All but the first rebuild a table that notes refer to, in a transaction that began with foreign keys on.
const migrations = {
  "1-create": (schema) =>
    schema
      .createTable("authors", (table) => {
        table.increments();
        table.string("name").unique();
        table.string("colour");
        table.integer("mentor").references("authors.id").onDelete("SET NULL");
      })
      .createTable("notes", (table) => {
        table.increments();
        table.integer("author").references("authors.id").onDelete("CASCADE");
      }),
  "2-drop": (schema) => schema.alterTable("authors", (table) => table.dropColumn("colour")),
  "3-alter": (schema) => schema.alterTable("authors", (table) => table.text("name").notNullable().alter()),
};
const migrationSource = {
  getMigrations: async () => Object.keys(migrations),
  getMigrationName: String,
  getMigration: (name) => ({ up: (knex) => migrations[name](knex.schema), down() {} }),
};

export async function run(db) {
  for (const round of [1, 2, 3]) {
    await db.migrate.up({ migrationSource });
    await db.transaction(async (transaction) => {
      await transaction("authors").insert({ id: round, name: `author ${round}`, mentor: 1 });
      await transaction("notes").insert([{ author: round }, { author: round }]);
    });
    await assert.rejects(db("notes").insert({ author: 99 }), /FOREIGN KEY constraint failed/);
    await pause();
    const rows = await db("notes").join("authors", "authors.id", "author").pluck("mentor");
    assert.deepEqual(rows, Array(2 * round).fill(1));
  }
  assert.deepEqual(Object.keys(await db("authors").columnInfo()), ["id", "name", "mentor"]);
  // With Knex's driver for libSQL, an answer of over some kilobytes ends only under the manual's override.
  const [{ long }] = await db.select(db.raw("format('%.1000000c', 'x') AS long"));
  assert.equal(long.length, 1000000);
  await assert.rejects(db("authors").insert({ name: null }), /NOT NULL constraint failed/);
  await assert.rejects(db.schema.dropTable("authors"), /rows of notes refer to authors/);
  await db.destroy();
}
