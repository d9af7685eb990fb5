// An application with a database for each tenant, on Turso's own packages. It pauses twice, for fail-overs.

import assert from "node:assert/strict";
import dns from "node:dns";
import { createInterface } from "node:readline";
import { createClient } from "@libsql/client";
import { createClient as createPlatformClient } from "@tursodatabase/api";
import { connect } from "@tursodatabase/serverless";

const { GATEWAY, TEAM_TOKEN } = process.env;
const { port } = new URL(GATEWAY);

// This stands for the wildcard record of a real domain.
const { lookup } = dns;
dns.lookup = (_, ...rest) => lookup("127.0.0.1", ...rest);

const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
async function pause() {
  console.log("pause");
  await lines.next();
}

const urlOf = (name) => `http://${name}-acme.localhost:${port}`;
const open = (name, authToken) => createClient({ url: urlOf(name), authToken });
const notes = async (db) => (await db.execute("SELECT text FROM notes")).rows.map((row) => row.text);
const refused = (call, status, message = /./) => assert.rejects(call, { status, message });

async function send(method, url, body, token = TEAM_TOKEN) {
  const response = await fetch(url, { method, body, headers: { authorization: `Bearer ${token}` } });
  if (!response.ok) throw Object.assign(new Error((await response.json()).error), { status: response.status });
  return response;
}
// For the calls that the package lacks.
const call = async (method, path, body) =>
  (await send(method, `${GATEWAY}/v1/organizations/acme/${path}`, JSON.stringify(body))).json();

const turso = createPlatformClient({ org: "acme", token: TEAM_TOKEN, baseUrl: `${GATEWAY}/v1/` });
const names = async (options) => (await turso.databases.list(options)).map((database) => database.name);

// Sign-ups.
assert.equal((await turso.organizations.list())[0].slug, "acme");
const group = await turso.groups.create("tenants", (await turso.locations.list())[0].code);
assert.deepEqual(
  (await turso.groups.list()).map((it) => it.name),
  ["default", "tenants"],
);
await turso.databases.create("billing");
await turso.databases.create("template", { groupId: group.uuid });
const { jwt } = await turso.groups.createToken("tenants", { expiration: "2w1d" });
await open("template", jwt).executeMultiple("CREATE TABLE notes (text); INSERT INTO notes VALUES ('welcome')");
const tenants = ["ann", "bob", "cy"];
const seed = { type: "database", name: "template" };
await Promise.all(
  tenants.map(async (name) => {
    const { hostname } = await turso.databases.create(name, { group: "tenants", seed });
    assert.equal(`http://${hostname}:${port}`, urlOf(name));
    await open(name, jwt).execute("INSERT INTO notes VALUES (?)", [name]);
  }),
);
assert.deepEqual(await names({ group: "tenants" }), [...tenants, "template"]);
assert.deepEqual(await names({ group: "default" }), ["billing"]);
const page = await call("GET", "databases?limit=2");
assert.equal((await call("GET", `databases?limit=9&cursor=${page.pagination.next}`)).databases.length, 3);

// One migration for every tenant, which the first fail-over meets.
const each = (method, path, body) => send(method, `${GATEWAY}/api/v1/${path}`, JSON.stringify(body));
const script = "CREATE TABLE IF NOT EXISTS plans (name); INSERT INTO plans VALUES ('free')";
await open("bob", jwt)
  .transaction("write")
  .then((inTheWay) => inTheWay.execute("DELETE FROM notes"));
await each("POST", "migrations", { name: "plans", group: "tenants", sql: script });
await pause();
let status;
do status = await (await each("GET", "migrations/plans")).json();
while (status.state === "running");
assert.deepEqual([status.state, status.migrated], ["done", 4]);
for (const name of tenants) assert.equal((await open(name, jwt).execute("SELECT * FROM plans")).rows.length, 1);

// A client's own migration, and what a group's token can't do.
await Promise.all(tenants.map((name) => open(name, jwt).migrate(["ALTER TABLE notes ADD done"])));
const serverless = connect({ url: urlOf("bob"), authToken: jwt });
for (const sql of ["BEGIN", "INSERT INTO notes VALUES ('more', 1)", "COMMIT"]) await serverless.exec(sql);
assert.deepEqual(await notes(open("bob", jwt)), ["welcome", "bob", "more"]);
await assert.rejects(open("billing", jwt).execute("SELECT 1"), /no database/);
await refused(send("DELETE", `${GATEWAY}/v1/organizations/acme/databases/ann`, undefined, jwt), 403);
await refused(send("GET", `${GATEWAY}/v1/organizations/rival/databases/ann`), 403);
const reader = (await turso.groups.createToken("tenants", { authorization: "read-only" })).jwt;
assert.deepEqual(await notes(open("ann", reader)), ["welcome", "ann"]);
await assert.rejects(open("ann", reader).execute("DELETE FROM notes"), { code: "SQLITE_READONLY" });

// Seeds from a time and from a file.
const commit = await (await send("GET", `${GATEWAY}/api/v1/databases/bob/commit?position=3`)).json();
await turso.databases.create("then", { seed: { ...seed, name: "bob", timestamp: new Date(commit.committed_at) } });
assert.deepEqual(await notes(open("then", jwt)), ["welcome", "bob"]);
await turso.databases.create("moved", { seed: { type: "database_upload" } });
const own = (await turso.databases.createToken("moved")).jwt;
await assert.rejects(open("moved", own).execute("CREATE TABLE lost (x)"), /awaits its file/);
const file = await (await send("GET", `${GATEWAY}/api/v1/databases/cy/file`)).arrayBuffer();
const upload = (body) => send("POST", `${urlOf("moved")}/v1/upload`, body, own);
await refused(upload("no SQLite file"), 400);
await upload(file);
await refused(upload(file), 409);
assert.deepEqual(await notes(open("moved", own)), ["welcome", "cy"]);

// Usage and configuration.
const { usage } = await turso.databases.usage("moved");
assert.deepEqual([usage.rows_read, usage.rows_written, usage.storage_bytes > 0], [2, 0, true]);
assert.equal((await turso.databases.usage("moved", { to: new Date(2020, 1) })).usage.rows_read, 0);
const [instance] = await turso.databases.listInstances("ann");
assert.deepEqual(await turso.databases.getInstance("ann", instance.name), instance);
const configure = (body) => call("PATCH", "databases/ann/configuration", body);
const [ann, grow] = [open("ann", jwt), "UPDATE notes SET done = zeroblob(200000)"];
assert.equal((await configure({ size_limit: "100kb" })).size_limit, "100000");
await assert.rejects(ann.execute(grow), { code: "SQLITE_FULL" });
const begun = await ann.transaction("write");
await begun.execute("DELETE FROM notes");
await configure({ size_limit: "0", block_writes: true });
await assert.rejects(begun.commit(), { code: "BLOCKED" });
assert.deepEqual(await notes(ann), ["welcome", "ann"]);
await configure({ block_reads: true, block_writes: false });
await assert.rejects(notes(ann), { code: "BLOCKED" });
await configure({ block_reads: false });
await ann.execute(grow);

// Nothing is taken and then ignored.
await refused(turso.databases.create("ann"), 409);
await refused(configure({ allowed_ips: ["192.0.2.1"] }), 400, /allowed_ips/);
await refused(turso.databases.createToken("ann", { permissions: { read_attach: { databases: ["bob"] } } }), 400);
await refused(turso.groups.create("europe", "aws-eu-west-1"), 400, /location/);
for (const [options, message] of [
  [{ group: "absent" }, /no group/],
  [{ is_schema: true }, /is_schema/],
  [{ schema: "template" }, /schema/],
  [{ size_limit: "large" }, /size_limit/],
  [{ remote_encryption: { encryption_key: "k" } }, /remote_encryption/],
  [{ seed: { type: "dump", url: `${GATEWAY}/dump.sql` } }, /db import/],
]) {
  await refused(turso.databases.create("odd", options), 400, message);
}

// Rotation, and the end.
const anns = (await turso.databases.createToken("ann")).jwt;
const made = await turso.apiTokens.create("ci");
assert.deepEqual(
  (await turso.apiTokens.list()).map((it) => it.id),
  [made.id],
);
await Promise.all([turso.groups.rotateTokens("tenants"), turso.apiTokens.revoke("ci")]);
assert.equal((await notes(open("moved", own))).length, 2);
await turso.databases.rotateTokens("moved");
await pause();
for (const token of [jwt, reader, anns, made.token]) await assert.rejects(notes(open("ann", token)), /revoked/);
await assert.rejects(notes(open("moved", own)), /revoked/);
assert.deepEqual(await notes(open("cy", (await turso.groups.createToken("tenants")).jwt)), ["welcome", "cy"]);
await refused(turso.groups.delete("tenants"), 409, /still has databases/);
await Promise.all((await names()).map((name) => turso.databases.delete(name)));
await refused(turso.databases.get("ann"), 404);
assert.deepEqual(await turso.groups.delete("tenants"), group);
process.exit(0);
