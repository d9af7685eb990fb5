// Works through the console in Chromium, as a team and then as an operator.
// With SCREENSHOTS set to a folder, it leaves a picture of each page there.

import assert from "node:assert/strict";
import { chromium } from "playwright-core";

const { GATEWAY, TOKEN, CHROMIUM, SCREENSHOTS } = process.env;

async function call(method, path, body, token = TOKEN) {
  const headers = { authorization: `Bearer ${token}` };
  const response = await fetch(`${GATEWAY}${path}`, { method, headers, body: body && JSON.stringify(body) });
  assert(response.ok, `${path}: ${response.status}`);
  return response.json();
}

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

const browser = await chromium.launch({ executablePath: CHROMIUM, args: ["--disable-quic"] });
const page = await browser.newPage({ viewport: { width: 1240, height: 890 } });
page.setDefaultTimeout(120_000);
const problems = [];
page.on("pageerror", (error) => problems.push(error.message));
page.on("request", (request) => request.url().startsWith(GATEWAY) || problems.push(request.url()));
page.on("console", (message) => /Content Security|Trusted/.test(message.text()) && problems.push(message.text()));
page.on("dialog", (dialog) => dialog.accept("trial"));

const sees = (text) => page.getByText(text).first().waitFor();
const press = (name) => page.getByRole("button", { name, exact: true }).click();
const follow = (name) => page.getByRole("link", { name, exact: true }).click();
const photograph = (name) => SCREENSHOTS && page.screenshot({ path: `${SCREENSHOTS}/${name}.png` });
const signIn = async (token) => (await page.getByLabel("Token").fill(token), press("Sign in"));
async function run(sql, expected) {
  await page.getByLabel("SQL").fill(sql);
  await press("Run");
  await page.locator(".results").getByText(expected).first().waitFor();
}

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
assert.deepEqual(await page.locator(".results td").allTextContents(), [markup, "9007199254740993", "NULL", "blob, 2 B"]);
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
await press("Suspend");
await sees("idle");
await page.getByLabel("Measure").selectOption("commits");
await sees("4 in all");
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

await browser.close();
assert.deepEqual(problems, []);
