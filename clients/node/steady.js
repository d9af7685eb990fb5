// Steady requests with no retries, for deploy/test_upgrade.py, which describes the arguments and the output.

import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/serverless";

const authToken = process.env.DATABASE_TOKEN;
const [client, list] = process.argv.slice(2);

function libsql(url) {
  const db = createClient({ url, authToken });
  return {
    write: (sql) => db.execute(sql),
    batch: (all) => db.batch(all, "write"),
    read: async (sql) => (await db.execute(sql)).rows[0].n,
    async transaction(work) {
      const open = await db.transaction("write");
      try {
        await work((sql) => open.execute(sql));
        await open.commit();
      } finally {
        open.close();
      }
    },
  };
}

function serverless(url) {
  const db = connect({ url, authToken });
  return {
    write: (sql) => db.run(sql),
    batch: (all) => db.batch(all, "immediate"),
    read: async (sql) => (await db.get(sql)).n,
    transaction: (work) => db.transactionAsync((open) => work((sql) => open.run(sql))).immediate(),
  };
}

const open = { http: libsql, socket: (url) => libsql(url.replace("http", "ws")), serverless }[client];

async function run(urls) {
  const databases = urls.map((url) => ({ url, db: open(url), replica: open(`${url}replica/`) }));
  for (let id = 0; ; id++) {
    for (const { url, db, replica } of databases) {
      let isOpen = false;
      async function note(kind, request) {
        const began = performance.now();
        const error = await request().then(() => null, String);
        console.log(JSON.stringify({ url, id, kind, ms: performance.now() - began, error, is_open: isOpen }));
        isOpen = false;
        return !error;
      }
      const halves = [0, 1].map((half) => `INSERT INTO t VALUES (${id}, ${half}, randomblob(200))`);
      async function inTwoSteps(step) {
        await step(halves[0]);
        isOpen = true;
        await step(halves[1]);
      }
      const [kind, commit] = [
        ["write", () => db.write(`${halves[0]}, (${id}, 1, NULL)`)],
        ["batch", () => db.batch(halves)],
        ["transaction", () => db.transaction(inTwoSteps)],
      ][id % 3];
      const hasCommitted = await note(kind, commit);
      const count = `SELECT count(*) AS n FROM t WHERE id = ${id}`;
      await note("read", async () => {
        if ((await db.read(count)) !== 2 && hasCommitted) throw new Error("a commit is missing");
      });
      await note("replica read", () => replica.read(count));
      await sleep(urls.length > 1 ? 200 : 30);
    }
  }
}

await run(list.split(","));
