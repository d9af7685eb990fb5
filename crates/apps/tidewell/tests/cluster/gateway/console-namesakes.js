// The admin's console keeps to the database that it was asked for, when another has the same name.

import assert from "node:assert/strict";
import { call, finish, follow, GATEWAY, page, press, run, sees, signIn, TOKEN } from "./browser.js";

const headers = { authorization: `Bearer ${TOKEN}` };
const remove = (path) => fetch(`${GATEWAY}/api/v1/databases/${path}`, { method: "DELETE", headers });
async function create(name) {
  await call("POST", "/api/v1/databases", { name });
  const sql = `CREATE TABLE t AS SELECT 'made as ${name}' AS x`;
  await call("POST", `/db/${name}/v3/pipeline`, { requests: [{ type: "sequence", sql }, { type: "close" }] });
}
const arrives = () => page.getByRole("heading", { name: /^trial/ }).waitFor();

for (const name of ["acme", "beta"]) await call("POST", "/api/v1/teams", { name });
for (const name of ["trial.acme", "live.beta", "old.beta"]) await create(name);
await remove("old.beta");

await page.goto(`${GATEWAY}/#/databases/live`);
await signIn(TOKEN);
await page.getByLabel("Branch's name").fill("trial");
await press("Branch");
await page.getByRole("link", { name: /^trial/ }).click();
await arrives();
await run("SELECT x FROM t", "made as");
assert.match(await page.locator(".results").textContent(), /made as live.beta/);
await sees("Team beta");

await follow("Deleted");
await remove("trial.beta?erase=true");
await page.getByRole("cell", { name: "beta", exact: true }).waitFor();
await press("Undelete");
await arrives();
await run("SELECT x FROM t", "made as old.beta");

await remove("trial.beta");
await create("trial.beta");
await run("SELECT x FROM t", "another is now named");
await finish();
