// `retryTransaction`, by itself and under each ORM.

import assert from "node:assert/strict";
import { test } from "node:test";
import { PrismaLibSql } from "@prisma/adapter-libsql";
import { PrismaClient } from "@prisma/client";
import { createClient, retryTransaction } from "@tidewell/client";
import { count } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { authToken, url } from "./script.js";

const authors = sqliteTable("Author", { id: integer().primaryKey(), name: text() });
const outside = createClient({ url, authToken });
const add = (name) => ({ sql: "INSERT INTO Author (name) VALUES (?)", args: [name] });
const names = async () => (await outside.execute("SELECT name FROM Author ORDER BY id")).rows.map((it) => it.name);

await outside.execute("CREATE TABLE Other AS SELECT 0 AS n");

const kinds = {
  driver: (config) => ({
    db: createClient(config),
    count: async (tx) => (await tx.execute("SELECT count(*) FROM Author")).rows[0][0],
    add: (tx, name) => tx.execute(add(name)),
    run: (tx, sql) => tx.execute(sql),
    options: "concurrent",
  }),
  drizzle: (config) => ({
    db: drizzle({ connection: config }),
    count: async (tx) => (await tx.select({ n: count() }).from(authors))[0].n,
    add: (tx, name) => tx.insert(authors).values({ name }),
    run: (tx, sql) => tx.run(sql),
  }),
  prisma: (config) => ({
    db: new PrismaClient({ adapter: new PrismaLibSql(config) }),
    count: (tx) => tx.author.count(),
    add: (tx, name) => tx.author.create({ data: { name } }),
    run: (tx, sql) => tx.$executeRawUnsafe(sql),
    options: { maxWait: 120_000, timeout: 120_000 },
  }),
};

/** `losesCommits` hides every answer to a `COMMIT`. */
async function start(kind, { losesCommits = false } = {}) {
  await outside.execute("DELETE FROM Author");
  const begins = [];
  async function watching(request) {
    const body = await request.clone().text();
    begins.push(...(body.match(/BEGIN \w+/g) ?? []));
    const answer = await fetch(request);
    if (losesCommits && body.includes('"COMMIT')) throw new TypeError("the network is down");
    return answer;
  }
  return { ...kinds[kind]({ url, authToken, fetch: watching }), begins };
}

for (const kind of Object.keys(kinds)) {
  test(`${kind}: the third try takes the lock`, async () => {
    const { db, count, add: addWithin, options, begins } = await start(kind);
    const work = async (tx) => {
      const seen = await count(tx);
      if (begins.length < 3) await outside.execute(add(`outside ${seen}`));
      await addWithin(tx, `saw ${seen}`);
      return seen;
    };
    assert.equal(await retryTransaction(db, work, options), 2);
    assert.deepEqual(await names(), ["outside 0", "outside 1", "saw 2"]);
    assert.deepEqual(
      begins.map((it) => it === "BEGIN EXCLUSIVE"),
      [false, false, true],
    );
  });

  for (const hasWritten of [false, true]) {
    test(`${kind}: a conflict that is caught ${hasWritten ? "after" : "at"} the first write leads to another try`, async () => {
      const { db, count, run, options, begins } = await start(kind);
      const work = async (tx) => {
        await count(tx);
        if (hasWritten) await run(tx, "UPDATE Other SET n = 1");
        if (begins.length < 2) await outside.execute(add("outside"));
        // It takes the lock, and so finds the conflict. Drizzle's savepoint hides that behind an error of its own.
        const copy = (within) => run(within, "INSERT INTO Author (name) SELECT 'within'");
        await (kind === "drizzle" ? tx.transaction(copy) : copy(tx)).catch(() => {});
      };
      await retryTransaction(db, work, options);
      assert.deepEqual(await names(), ["outside", "within"]);
    });
  }

  test(`${kind}: no other failure leads to another try`, async () => {
    const { db, add: addWithin, options, begins } = await start(kind, { losesCommits: true });
    const twice = async (tx) => [await addWithin(tx, "a"), await addWithin(tx, "a")];
    await assert.rejects(retryTransaction(db, twice, options), (error) => /unique/i.test(`${error} ${error.cause}`));
    await assert.rejects(
      retryTransaction(db, (tx) => addWithin(tx, "b"), options),
      /OUTCOME_UNKNOWN/,
    );
    assert.deepEqual([begins.length, await names()], [2, ["b"]]);
  });

  test(`${kind}: no conflict reaches a crowd`, async () => {
    const members = await Promise.all(Array.from({ length: 6 }, () => start(kind)));
    const run = async ({ db, count, add: addWithin, options }) => {
      for (let round = 0; round < 10; round++) {
        await retryTransaction(db, async (tx) => addWithin(tx, `${await count(tx)}`), options);
      }
    };
    await Promise.all(members.map(run));
    assert.deepEqual(
      await names(),
      Array.from({ length: 60 }, (_, at) => `${at}`),
    );
  });
}
