// One client of `tidewell-load interactive --orm`, through Drizzle, on Tidewell or on PostgreSQL.

import { createInterface } from "node:readline";
import { retryTransaction } from "@libsql/client";
import { eq, sql } from "drizzle-orm";

const { DATABASE_URL: url, DATABASE_TOKEN: authToken } = process.env;

async function onTidewell() {
  const [{ drizzle }, core] = [await import("drizzle-orm/libsql"), await import("drizzle-orm/sqlite-core")];
  const db = drizzle({ connection: { url, authToken } });
  const transact = (work) => retryTransaction(db, work);
  return { db, transact, table: core.sqliteTable, integer: core.integer, text: core.text };
}

async function onPostgres() {
  const [{ drizzle }, core] = [await import("drizzle-orm/node-postgres"), await import("drizzle-orm/pg-core")];
  const db = drizzle(url);
  // It has deadlocks at any level.
  const again = (work) => (error) => (error.cause?.code === "40P01" ? transact(work) : Promise.reject(error));
  const transact = (work) => db.transaction(work).catch(again(work));
  return { db, transact, table: core.pgTable, integer: () => core.bigint({ mode: "number" }), text: core.text };
}

const { db, transact, table, integer, text } = await (url.startsWith("postgres") ? onPostgres() : onTidewell());
const accounts = table("accounts", { id: integer().primaryKey(), balance: integer(), name: text() });
const stock = table("stock", { id: integer().primaryKey(), sold: integer() });
const orders = table("orders", { id: integer().primaryKey(), number: integer(), account: integer() });
const payments = table("payments", { id: integer().primaryKey(), number: integer(), account: integer() });
const lines = table("lines", { id: integer().primaryKey(), number: integer(), product: integer() });

const read = (tx, column, id) => tx.select({ value: column }).from(accounts).where(eq(accounts.id, id));
const add = (tx, to, name, id, amount) =>
  tx
    .update(to)
    .set({ [name]: sql`${to[name]} + ${amount}` })
    .where(eq(to.id, id));

const statements = {
  name: (tx, id) => read(tx, accounts.name, id),
  balance: (tx, id) => read(tx, accounts.balance, id),
  place: (tx, number, account) => tx.insert(orders).values({ number, account }),
  place_for_id: (tx, ...args) => statements.place(tx, ...args).returning({ value: orders.id }),
  list: (tx, number, product) => tx.insert(lines).values({ number, product }),
  record: (tx, number, account) => tx.insert(payments).values({ number, account }),
  sell: (tx, id) => add(tx, stock, "sold", id, 1),
  sell_for_count: (tx, id) => statements.sell(tx, id).returning({ value: stock.sold }),
  pay: (tx, id) => add(tx, accounts, "balance", id, 1),
  debit: (tx, id) => add(tx, accounts, "balance", id, -1),
  credit: (tx, id) => add(tx, accounts, "balance", id, 2),
};

for await (const line of createInterface({ input: process.stdin })) {
  const steps = JSON.parse(line);
  let tries = 0;
  const work = async (tx) => {
    tries++;
    const values = [];
    for (const [name, args] of steps) {
      const result = await statements[name](tx, ...args);
      values.push(Array.isArray(result) ? result[0].value : (result.rowsAffected ?? result.rowCount));
    }
    return values;
  };
  const values = await (steps.length > 1 ? transact(work) : work(db));
  console.log(JSON.stringify([tries, values]));
}
