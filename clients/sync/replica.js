// Keeps a local copy with the package that the first argument names. Each line of input is `sync` or a statement, and
// is answered with a line of JSON: the rows, or the error's message.
import { createInterface } from "node:readline";

const { DATABASE_URL, DATABASE_TOKEN } = process.env;

async function withLibsql() {
  const { createClient } = await import("@libsql/client");
  const db = createClient({ url: "file:local.db", syncUrl: DATABASE_URL, authToken: DATABASE_TOKEN });
  return { sync: () => db.sync(), run: async (sql) => (await db.execute(sql)).rows.map((row) => Array.from(row)) };
}

async function withTurso() {
  const { connect } = await import("@tursodatabase/sync");
  const db = await connect({ path: "local.db", url: DATABASE_URL, authToken: DATABASE_TOKEN });
  return { sync: () => db.push().then(() => db.pull()), run: async (sql) => (await db.prepare(sql)).raw().all() };
}

let copy;
for await (const line of createInterface({ input: process.stdin })) {
  try {
    copy ??= await (process.argv[2] === "libsql" ? withLibsql() : withTurso());
    console.log(JSON.stringify(line === "sync" ? await copy.sync().then(() => []) : await copy.run(line)));
  } catch (error) {
    console.log(JSON.stringify(error.message));
  }
}
