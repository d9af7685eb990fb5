// Sorts the console's list of databases.

import assert from "node:assert/strict";
import { call, finish, GATEWAY, page, photograph, press, sees, signIn } from "./browser.js";

const team = (await call("POST", "/api/v1/teams", { name: "harbour" })).token;
await call("POST", "/api/v1/databases", { name: "not-theirs" });
const names = Array.from({ length: 60 }, (_, n) => `tenant-${100 + n}`);
await Promise.all(names.map((name) => call("POST", "/api/v1/databases", { name }, team)));
const contents = { "tenant-158": "zeroblob(900000)", "tenant-155": "value FROM generate_series(1, 5000)" };
for (const [name, rows] of Object.entries(contents)) {
  const sql = `CREATE TABLE t (a); INSERT INTO t SELECT ${rows}`;
  await call("POST", `/db/${name}/v3/pipeline`, { requests: [{ type: "sequence", sql }, { type: "close" }] }, team);
  await call("POST", `/api/v1/databases/${name}/suspend`, undefined, team);
}
const listed = () => page.locator("td a").allTextContents();
const startsWith = (name) => page.locator("tbody tr:first-child").getByText(name, { exact: true }).waitFor();

await page.clock.install();
await page.goto(GATEWAY);
await signIn(team);
await press("Size");
await sees("All 60 are sorted");
const first = await listed();
assert.deepEqual(first.slice(0, 3), ["tenant-158", "tenant-155", "tenant-100"]);
await photograph("sorted");
await press("Next");
await sees("tenant-159");
assert.deepEqual([...first, ...(await listed())].sort(), names);
await press("Rows written");
await startsWith("tenant-155");
await page.getByRole("searchbox").fill("tenant-10");
await sees("All 10 are sorted");
await press("Name");
await page.getByRole("searchbox").fill("");
await sees("tenant-149");

// A catalog without end, in which later names are larger.
let calls = 0;
await page.route(/databases\?.*limit=1000/, (route) => {
  calls += 1;
  const start = Number(new URL(route.request().url()).searchParams.get("after")?.slice(1) ?? 0) + 1;
  const usage = { active_ms: 0, rows_read: 0, rows_written: 0 };
  const row = (_, n) => ({ name: `d${start + n}`, state: "idle", size_bytes: start + n, usage });
  route.fulfill({ json: { databases: Array.from({ length: 1000 }, row), next: `d${start + 999}` } });
});
await press("Size");
await sees("Only the first 10,000 names are sorted, up to d10000.");
await startsWith("d10000");
await page.clock.fastForward(60_000);
await press("Active time");
await startsWith("d1");
assert.equal(calls, 10);
await finish();
