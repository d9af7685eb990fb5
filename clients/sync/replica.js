// Keeps a local copy of the kind that the first argument names: `libsql`, `offline` or `turso`. Each line of input is
// `sync`, `pull`, `push` or a statement, and is answered with a line of JSON: the rows, or the error's message.
import { createInterface } from "node:readline";

const { DATABASE_URL, DATABASE_TOKEN } = process.env;

async function withLibsql() {
  const { createClient } = await import("@libsql/client");
  const options = process.argv[2] === "offline" ? { offline: true, syncInterval: 0.05 } : {};
  const db = createClient({ url: "file:local.db", syncUrl: DATABASE_URL, authToken: DATABASE_TOKEN, ...options });
  const pull = () => db.sync();
  const execute = (sql) => db.execute(sql.includes(":text") ? { sql, args: { text: "named" } } : sql);
  return { sync: pull, pull, run: async (sql) => (await execute(sql)).rows.map((row) => Array.from(row)) };
}

async function withTurso() {
  const { connect } = await import("@tursodatabase/sync");
  const db = await connect({ path: "local.db", url: DATABASE_URL, authToken: DATABASE_TOKEN });
  const pull = () => db.pull();
  const push = () => db.push();
  return { sync: () => push().then(pull), pull, push, run: async (sql) => (await db.prepare(sql)).raw().all() };
}

let copy;
for await (const line of createInterface({ input: process.stdin })) {
  try {
    copy ??= await (process.argv[2] === "turso" ? withTurso() : withLibsql());
    const answer = ["sync", "pull", "push"].includes(line) ? copy[line]().then(() => []) : copy.run(line);
    console.log(JSON.stringify(await answer));
  } catch (error) {
    console.log(JSON.stringify(error.message));
  }
}
