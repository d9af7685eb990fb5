// Plain programs that their driver gets wrong. The argument names one, which prints what it has seen.

import { createClient as createLibsqlClient } from "@libsql/client";
import { transaction } from "@tidewell/serverless";
import { connect } from "@tursodatabase/serverless";
import { createClient } from "@tursodatabase/serverless/compat";
import { authToken, url } from "./script.js";

const db = connect({ url, authToken });
const TAGS = "CREATE TABLE tags (account REFERENCES accounts ON DELETE CASCADE); INSERT INTO tags VALUES (1)";
const REPLACE = "REPLACE INTO accounts VALUES (1, 2)";

async function loseAQuery() {
  const send = globalThis.fetch;
  globalThis.fetch = () => Promise.reject(new TypeError("fetch failed"));
  await db.get("SELECT 1").catch(() => {});
  globalThis.fetch = send;
}

const programs = {
  async batch() {
    await db.batch(["UPDATE accounts SET n = n - 10 WHERE id = 1", "UPDATE accounts SET n = 1"]).catch(() => {});
  },
  async names() {
    const sql = "UPDATE accounts SET n = :n WHERE id = :id";
    await createClient({ url, authToken }).execute({ sql, args: { id: 2, n: 5 } });
  },
  async integer() {
    return String((await db.get("SELECT 9007199254740993 AS n")).n);
  },
  async setting() {
    await db.exec("PRAGMA query_only = ON");
    await loseAQuery();
    await db.run("INSERT INTO hits VALUES (1)").catch(() => {});
  },
  async rowid() {
    await db.run("INSERT INTO notes VALUES (7)");
    await loseAQuery();
    await db.run("INSERT INTO hits VALUES (last_insert_rowid())");
  },
  async older() {
    await db.run("INSERT INTO notes VALUES (7)");
    const send = globalThis.fetch;
    globalThis.fetch = async (...request) => {
      await (await send(...request)).text();
      throw new TypeError("fetch failed");
    };
    await db.run("INSERT INTO notes VALUES (8)").catch(() => {});
    globalThis.fetch = send;
    await db.run("INSERT INTO hits VALUES (last_insert_rowid())");
    return String((await db.get("SELECT count(*) AS n FROM notes WHERE rowid IN (7, 8)")).n);
  },
  async keys() {
    await db.exec(TAGS);
    await createLibsqlClient({ url, authToken }).execute("PRAGMA foreign_keys = OFF");
    await db.exec("PRAGMA recursive_triggers = ON; PRAGMA foreign_keys = ON");
    await loseAQuery();
    return db.run("DELETE FROM accounts").then(() => "ok", String);
  },
  async migrate() {
    await db.exec(TAGS);
    await createClient({ url, authToken }).migrate([REPLACE]);
  },
  async inherited() {
    await db.exec(`${TAGS}; PRAGMA foreign_keys = OFF`);
    await db.transactionAsync((tx) => tx.run(REPLACE))();
  },
  async ended() {
    const tx = await createClient({ url, authToken }).transaction();
    await tx.execute("ROLLBACK");
    await tx.execute("INSERT INTO hits VALUES (1)").catch(() => {});
    tx.close();
  },
  async large() {
    const { fetch } = await import("knexs-fetch");
    const body = JSON.stringify({ requests: [{ type: "execute", stmt: { sql: "SELECT zeroblob(1000000)" } }] });
    const sent = fetch(`${url}v2/pipeline`, {
      method: "POST",
      headers: { authorization: `Bearer ${authToken}` },
      body,
    });
    const patience = new Promise((resolve) => setTimeout(resolve, 5000, "it hangs"));
    console.log(await Promise.race([sent.then((answer) => answer.json()).then(() => "ok"), patience]));
    process.exit();
  },
  async task() {
    const thrown = new Promise((resolve) => process.on("unhandledRejection", resolve));
    async function transfer(tx) {
      await tx.run("UPDATE accounts SET n = n - 10 WHERE id = 1");
      throw new Error("the payee is unknown");
    }
    await transaction(db, (tx) => void transfer(tx) ?? thrown).catch(() => {});
  },
  async bystander() {
    const thrown = new Promise((resolve) => process.on("unhandledRejection", resolve));
    let fail;
    new Promise((_, reject) => {
      fail = reject;
    });
    await transaction(db, async (tx) => {
      await tx.run("UPDATE accounts SET n = n - 10 WHERE id = 1");
      fail(new Error("another request has failed"));
      await thrown;
    });
  },
  async lateTask() {
    process.on("unhandledRejection", () => {});
    const ended = transaction(db, (tx) => {
      const debit = tx.run("UPDATE accounts SET n = n - 10 WHERE id = 1");
      debit.then(() => ended).then(() => Promise.reject(new Error("the payee is unknown")));
      return debit;
    });
    await ended;
  },
  async rollback() {
    const failed = db.transaction(() => db.exec("UPDATE accounts SET n = 1"))();
    await failed.catch(() => db.exec("INSERT INTO hits VALUES (1)")).catch(() => {});
  },
};
console.log((await programs[process.argv[2]]()) ?? "");
