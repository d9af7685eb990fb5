// Each client's usual kind of transaction. `transaction` runs `work` in one, and hands it a function that runs a
// statement there. `run` runs one outside.

import { authToken, url } from "./script.js";

const serverless = async () => (await import("@tursodatabase/serverless")).connect({ url, authToken });

export const connect = {
  async libsql() {
    const db = (await import("@libsql/client")).createClient({ url, authToken });
    async function transaction(work) {
      const open = await db.transaction("write");
      try {
        await work((sql) => open.execute(sql));
        await open.commit();
      } finally {
        open.close();
      }
    }
    return { transaction, run: (sql) => db.execute(sql) };
  },
  async tidewell() {
    const [db, { transaction }] = [await serverless(), await import("@tidewell/serverless")];
    return { transaction: (work) => transaction(db, (tx) => work(tx.run)), run: (sql) => db.run(sql) };
  },
  async own() {
    const { createClient, transaction } = await import("@tidewell/client");
    const db = createClient({ url, authToken, retryMs: 2000 });
    return { transaction: (work) => transaction(db, (tx) => work(tx.execute)), run: (sql) => db.execute(sql) };
  },
  async "own-knex"() {
    const [{ default: Knex }, { default: client }] = [await import("knex"), await import("@tidewell/client/knex")];
    const db = Knex({ client, connection: { url, authToken, retryMs: 2000 }, useNullAsDefault: true });
    return { transaction: (work) => db.transaction((open) => work((sql) => open.raw(sql))), run: (sql) => db.raw(sql) };
  },
  async serverless() {
    const db = await serverless();
    return { transaction: (work) => db.transactionAsync((open) => work((sql) => open.run(sql)))(), run: (sql) => db.run(sql) };
  },
  async "serverless-shared"() {
    const db = await serverless();
    const run = (sql) => db.exec(sql);
    return { transaction: (work) => db.transaction(() => work(run))(), run };
  },
  async drizzle() {
    const db = (await import("drizzle-orm/libsql")).drizzle({ connection: { url, authToken } });
    return { transaction: (work) => db.transaction((open) => work((sql) => open.run(sql))), run: (sql) => db.run(sql) };
  },
  async knex() {
    const [{ default: Knex }, { default: client }] = [await import("knex"), await import("@libsql/knex-libsql")];
    const db = Knex({ client, connection: { filename: `${url}?authToken=${authToken}` }, useNullAsDefault: true });
    return { transaction: (work) => db.transaction((open) => work((sql) => open.raw(sql))), run: (sql) => db.raw(sql) };
  },
  async prisma() {
    const [{ PrismaLibSql }, { PrismaClient }] = [await import("@prisma/adapter-libsql"), await import("@prisma/client")];
    const db = new PrismaClient({ adapter: new PrismaLibSql({ url, authToken }) });
    const patience = { maxWait: 120_000, timeout: 120_000 };
    return {
      transaction: (work) => db.$transaction((open) => work((sql) => open.$executeRawUnsafe(sql)), patience),
      run: (sql) => db.$executeRawUnsafe(sql),
    };
  },
};
