// Runs the commands and the SQL of docs/changes.md as they are written.

import assert from "node:assert/strict";
import { execSync, spawn } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import { dirname } from "node:path";
import { isDeepStrictEqual } from "node:util";
import { DuckDBInstance } from "@duckdb/node-api";
import { gateways, manage, run, TEAM_TOKEN, until } from "./shared.js";

const { TIDEWELL, FOLDER, MANUAL, PATH } = process.env;
process.chdir(FOLDER);
const blocks = (language) =>
  readFileSync(MANUAL, "utf8")
    .split(`\`\`\`${language}\n`)
    .slice(1)
    .map((it) => it.split("```")[0]);
const [[configure, follow], [sql]] = [blocks("sh"), blocks("sql")];
const env = (token) => ({ PATH: `${dirname(TIDEWELL)}:${PATH}`, TIDEWELL_URL: gateways[0], TIDEWELL_TOKEN: token });

await manage("PATCH", "databases/shop", { row_changes: false });
execSync(configure, { env: env(TEAM_TOKEN) });
assert.equal((await manage("GET", "databases/shop")).row_changes, true);

await manage("POST", "groups", { name: "tenants" });
for (const name of ["ann", "bob", "cat"])
  await manage("POST", "databases", { name, group: "tenants", row_changes: true });
for (const name of ["ann", "bob", "cat", "shop"]) {
  await run(["CREATE TABLE orders (id INTEGER PRIMARY KEY, total)", "INSERT INTO orders VALUES (1, 5), (2, 6)"], name);
}
const { token } = await manage("POST", "tokens", { name: "warehouse", access: "read_only", group: "tenants" });
const follower = spawn("sh", ["-c", `exec ${follow}`], { env: env(token), stdio: [0, 2, 2] });
process.on("exit", () => follower.kill("SIGKILL"));

async function awaitSums(sums) {
  await until(async () => {
    assert.equal(follower.exitCode, null);
    if (!existsSync("warehouse/000000000001.parquet")) return false;
    const duck = await (await DuckDBInstance.create()).connect();
    return isDeepStrictEqual(Object.fromEntries((await duck.runAndReadAll(sql)).getRows()), sums);
  });
}
await awaitSums({ ann: 11n, bob: 11n, cat: 11n });
await run(["DELETE FROM orders WHERE id = 1"], "ann");
await run(["UPDATE orders SET total = 1 << 60 WHERE id = 1"], "bob");
await manage("DELETE", "databases/cat");
await awaitSums({ ann: 6n, bob: 2n ** 60n + 6n });
console.log("ok");
process.exit();
