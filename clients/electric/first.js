import assert from "node:assert/strict";
import { privateKey, run, sorted, until, url } from "./shared.js";

await run([
  "CREATE TABLE todos (id INTEGER PRIMARY KEY, owner TEXT, title TEXT)",
  "INSERT INTO todos VALUES (1, 'ada', 'plan'), (2, 'bob', 'secret')",
]);
const user = "ada";

/** The application's server. */
const save = async ({ id, title }) => (await run([`INSERT INTO todos VALUES (${id}, '${user}', '${title}')`])).position;

// docs
import { SignJWT } from "jose";

const shape = { table: "todos", where: "owner = $1", params: [user] };
const token = await new SignJWT({ team: "acme", database: "shop", a: "ro", p: { shape } })
  .setProtectedHeader({ alg: "EdDSA" })
  .setIssuedAt()
  .setExpirationTime("1h")
  .sign(privateKey);
// end

// docs
import { createCollection } from "@tanstack/db";
import { electricCollectionOptions } from "@tanstack/electric-db-collection";

const todos = createCollection(
  electricCollectionOptions({
    shapeOptions: { url: `${url}v1/shape`, headers: { Authorization: `Bearer ${token}` } },
    getKey: (todo) => todo.id,
    onInsert: async ({ transaction }) => ({ txid: await save(transaction.mutations[0].modified) }),
  }),
);
await todos.preload();
// end

assert.deepEqual(sorted(todos.values()), [{ id: 1, owner: "ada", title: "plan" }]);
await todos.insert({ id: 3, owner: "ada", title: "build" }).isPersisted.promise;
await run(["UPDATE todos SET owner = iif(id = 1, 'bob', 'ada')"]);
await until(() => !todos.has(1));
assert.deepEqual(sorted(todos.values()), [
  { id: 2, owner: "ada", title: "secret" },
  { id: 3, owner: "ada", title: "build" },
]);
await todos.cleanup();
console.log("ok");
// The client has timers that would keep it for a minute.
process.exit();
