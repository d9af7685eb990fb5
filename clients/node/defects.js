// Plain programs that their driver gets wrong. The argument names one, which prints what it has seen.

import { connect } from "@tursodatabase/serverless";
import { createClient } from "@tursodatabase/serverless/compat";
import { authToken, url } from "./script.js";

const db = connect({ url, authToken });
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
    const send = globalThis.fetch;
    globalThis.fetch = () => Promise.reject(new TypeError("fetch failed"));
    await db.get("SELECT 1").catch(() => {});
    globalThis.fetch = send;
    await db.run("INSERT INTO hits VALUES (1)").catch(() => {});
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
  async rollback() {
    const failed = db.transaction(() => db.exec("UPDATE accounts SET n = 1"))();
    await failed.catch(() => db.exec("INSERT INTO hits VALUES (1)")).catch(() => {});
  },
};
console.log((await programs[process.argv[2]]()) ?? "");
