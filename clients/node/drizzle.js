import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, rmSync } from "node:fs";
import { eq } from "drizzle-orm";
import * as first from "./drizzle/schema-1.js";
import { authors, notes } from "./drizzle/schema-2.js";
import { authToken, pause, url } from "./script.js";
// docs
import { drizzle } from "drizzle-orm/libsql";

const db = drizzle({ connection: { url, authToken } });
// end

function kit(version, ...command) {
  const env = { ...process.env, SCHEMA: `drizzle/schema-${version}.js` };
  const args = [...command, "--config", "drizzle/config.js"];
  return execFileSync("node_modules/.bin/drizzle-kit", args, { env, stdio: ["ignore", "pipe", "inherit"] }).toString();
}

rmSync("migrations", { recursive: true, force: true });
kit(1, "generate", "--name", "first");
kit(1, "migrate");
await db.insert(first.authors).values([{ name: "Ada" }, { name: "Grace" }]);
await db.insert(first.notes).values([{ author: 1, stars: "5" }, { author: 2, stars: "4" }]);
await pause();

kit(2, "generate", "--name", "second");
assert.match(readFileSync("migrations/0001_second.sql", "utf8"), /ALTER COLUMN/);
kit(2, "migrate");
await assert.rejects(db.insert(authors).values({ name: null }));
await pause();

await db.transaction(async (outer) => {
  await outer.insert(notes).values([1, 1, 1, 1, 1].map((author) => ({ author })));
  await assert.rejects(outer.transaction((inner) => inner.insert(notes).values({ author: 99 })));
  await outer.delete(authors).where(eq(authors.name, "Grace"));
});
await pause();

const rows = await db.select({ stars: notes.stars }).from(notes).innerJoin(authors, eq(notes.author, authors.id));
assert.deepEqual(rows.map((row) => row.stars), [5, 3, 3, 3, 3, 3]);
assert.match(kit(2, "push"), /No changes detected/);

// With this dialect, each statement of the rebuild has a stream of its own.
const push = ["push", "--dialect", "sqlite", "--schema", "drizzle/schema-3.js", "--url", `${url}?authToken=${authToken}`];
execFileSync("node_modules/.bin/drizzle-kit", push, { stdio: ["ignore", "ignore", "inherit"] });
await assert.rejects(db.insert(authors).values({ name: "" }));
assert.equal(await db.$count(notes), 6);
