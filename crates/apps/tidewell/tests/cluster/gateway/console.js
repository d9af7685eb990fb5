// Works through the console in Chromium, as a team and then as an operator.

import assert from "node:assert/strict";
import { call, finish, follow, GATEWAY, page, photograph, press, run, sees, signIn, TOKEN } from "./browser.js";

const team = (await call("POST", "/api/v1/teams", { name: "harbour", quota: { databases: 100 } })).token;
await call("POST", "/api/v1/databases", { name: "not-theirs" });
for (const name of ["shop", ...Array.from({ length: 60 }, (_, n) => `tenant-${100 + n}`)]) {
  await call("POST", "/api/v1/databases", { name }, team);
}
const sql = `CREATE TABLE orders (id INTEGER PRIMARY KEY, city TEXT, total REAL);
  WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 200000)
  INSERT INTO orders SELECT i, '["Lisbon", "Osaka", "Nairobi", "Quito", "Tallinn"]' ->> (i * i % 23 % 5), i * 7 % 9973 / 100.0 FROM n`;
await call("POST", "/db/shop/v3/pipeline", { requests: [{ type: "sequence", sql }, { type: "close" }] });
await call("POST", "/api/v1/databases/shop/suspend");

await page.goto(GATEWAY);
await signIn("a guess");
await sees("not valid");
await signIn(` ${team} `);
await sees("61 of 100");
await sees("tenant-148");
assert.equal(await page.getByText(/not-theirs|Fleet|tenant-149/).count(), 0);
await photograph("databases");
await press("Next");
await sees("tenant-159");
await page.getByRole("searchbox").fill("Sh");
await follow("shop");

await sees("in all");
await sees("idle");
const looked = await call("GET", "/api/v1/databases/shop");
assert.deepEqual([looked.state, looked.term], ["idle", 1], "looking at it woke it");

const markup = "<img src=x onerror=alert(1)>";
await run(`SELECT '${markup}' AS "<b>x</b>", 9007199254740993, NULL, x'0102'`, "9007199254740993");
assert.deepEqual(await page.locator(".results td").allTextContents(), [markup, "9007199254740993", "NULL", "x'0102'"]);
assert.equal(await page.locator(".results img, .results b").count(), 0);
await run("SELECT * FROM orders", "The first 500 rows");
await run("SELECT * FROM absent", "no such table: absent");
await run("BEGIN; DELETE FROM orders", "rolled back");
await run("DELETE FROM orders WHERE id > 10", "199,990 rows changed");
await page.getByLabel("Position or time").last().fill("2");
await press("Restore");
await sees("restore position 3");
await page.getByLabel("Branch's name").fill("trial");
await page.getByLabel("Position or time").first().fill("3");
await press("Branch");
await sees("at position 3.");
await run("SELECT city, count(*) AS orders, round(sum(total), 2) AS revenue\nFROM orders\nGROUP BY city\nORDER BY revenue DESC", "5 rows");
await press("Browse");
await sees("Rows 1 to 100");
await press("Suspend");
await sees("idle");
await page.getByLabel("Measure").selectOption("commits");
await sees("4 in all");
await page.setViewportSize({ width: 1240, height: 1010 });
await page.evaluate(() => scrollTo(0, 0));
await photograph("console");
const [download] = await Promise.all([page.waitForEvent("download"), press("CSV")]);
assert.match((await (await download.createReadStream()).toArray()).join(""), /^hour,active_ms/);

await page.getByLabel("Access").selectOption("read_only");
await press("Create");
const token = await page.locator(".secret").textContent();
const execute = (sql) => call("POST", "/v1/execute", { stmt: { sql } }, token);
assert.equal((await execute("SELECT count(*) FROM orders")).result.rows[0][0].value, "200000");
await assert.rejects(execute("DELETE FROM orders"), /400/);
await press("Revoke all");
await sees("Every token made so far is revoked");
await assert.rejects(execute("SELECT 1"), /401/);

await follow("trial");
await page.getByRole("heading", { name: "trial" }).waitFor();
await run("SELECT count(*) || ' left' FROM orders", "10 left");
await press("Delete");
await sees("61 of 100");

await press("Sign out");
await signIn(TOKEN);
await sees("not-theirs");
await follow("Teams");
await follow("harbour");
await page.getByLabel("Awake").fill("7");
await press("Save");
await sees("Saved.");
await photograph("team");
assert.deepEqual((await call("GET", "/api/v1/teams/harbour")).quota, { databases: 100, awake: 7, stored_bytes: null });
await follow("Fleet");
await sees("13 of 13");
await photograph("fleet");

await finish();
