// Four transfers, each in its client's usual kind of transaction and a plain retry loop. The argument names the client.
// The first try of each pauses, so that the test can kill the gateway, and pauses again once it has failed.

import assert from "node:assert/strict";
import { authToken, pause, url } from "./script.js";

// Each gives a function that runs `work` in a transaction, and hands it a function that runs one statement.
const clients = {
  async libsql() {
    const db = (await import("@libsql/client")).createClient({ url, authToken });
    return async (work) => {
      const transaction = await db.transaction("write");
      try {
        await work((sql) => transaction.execute(sql));
        await transaction.commit();
      } finally {
        transaction.close();
      }
    };
  },
  async serverless() {
    const db = (await import("@tursodatabase/serverless")).connect({ url, authToken });
    return (work) => db.transactionAsync((transaction) => work((sql) => transaction.run(sql)))();
  },
  async "serverless-shared"() {
    const db = (await import("@tursodatabase/serverless")).connect({ url, authToken });
    return (work) => db.transaction(() => work((sql) => db.exec(sql)))();
  },
  async drizzle() {
    const db = (await import("drizzle-orm/libsql")).drizzle({ connection: { url, authToken } });
    return (work) => db.transaction((transaction) => work((sql) => transaction.run(sql)));
  },
  async knex() {
    const [{ default: Knex }, { default: client }] = [await import("knex"), await import("@libsql/knex-libsql")];
    // Its driver never reconnects, so each try has a new one.
    const open = () => Knex({ client, connection: { filename: `${url}?authToken=${authToken}` }, useNullAsDefault: true });
    return (work) => open().transaction((transaction) => work((sql) => transaction.raw(sql)));
  },
  async prisma() {
    const [{ PrismaLibSql }, { PrismaClient }] = [await import("@prisma/adapter-libsql"), await import("@prisma/client")];
    const db = new PrismaClient({ adapter: new PrismaLibSql({ url, authToken }) });
    const patience = { maxWait: 120_000, timeout: 120_000 };
    return (work) => db.$transaction((transaction) => work((sql) => transaction.$executeRawUnsafe(sql)), patience);
  },
};

const inTransaction = await clients[process.argv[2]]();
for (const pauseAfter of [1, 1, 2, 2]) {
  for (let tries = 1; ; tries++) {
    try {
      await inTransaction(async (run) => {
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
