// Browses, edits and downloads odd names and values in the console.

import assert from "node:assert/strict";
import {
  call,
  downloaded,
  finish,
  follow,
  GATEWAY,
  page,
  photograph,
  press,
  run,
  runDraft,
  sees,
  signIn,
  TOKEN,
} from "./browser.js";

const odd = `a"; DROP TABLE orders; --<b>'`;
const table = `"${odd.replaceAll('"', '""')}"`;
const sql = `CREATE TABLE ${table} ("=x"",y", rowid);
  INSERT INTO ${table} VALUES (-9223372036854775808, NULL), (x'00ff', ''), (1.0, 'NULL'), (1e999, '=1+1'),
    ('<img src=x>', '''é"\\' || char(13, 10, 0) || ',');
  CREATE TABLE orders (id INTEGER PRIMARY KEY, note TEXT, twice AS (id * 2));
  INSERT INTO orders SELECT value, 'order ' || value FROM generate_series(1, 1200);
  CREATE TABLE pairs (a, b, c, PRIMARY KEY (a, b)) WITHOUT ROWID;
  INSERT INTO pairs VALUES (9007199254740993, x'01', 'old'), (9007199254740992, x'01', 'other');
  CREATE TABLE tags (tag COLLATE NOCASE, kind, PRIMARY KEY (tag COLLATE BINARY)) WITHOUT ROWID;
  INSERT INTO tags VALUES ('a', 'small'), ('A', 'capital');
  CREATE TABLE returns ("a\rb"); INSERT INTO returns VALUES ('carriage');
  CREATE VIEW long AS SELECT printf('%.3000c', 'y') || 'end' AS text;
  CREATE VIRTUAL TABLE words USING fts5 (body); INSERT INTO words VALUES ('tide')`;
await call("POST", "/api/v1/databases", { name: "shop" });
const made = await call("POST", "/db/shop/v3/pipeline", { requests: [{ type: "sequence", sql }, { type: "close" }] });
assert.equal(made.results[0].error, undefined);
const shop = () => call("GET", "/api/v1/databases/shop");
const { position } = await shop();

const [browser, results] = [page.locator(".browser"), page.locator(".results")];
const editor = page.getByLabel("SQL", { exact: true });
const named = (place, name) => place.getByRole("button", { name, exact: true });
const file = async (place, format) => String(await downloaded(named(place, `Download ${format}`)));
const cells = (place) => place.locator("td").allTextContents();
async function filter(label, text, expected) {
  await page.getByLabel("Column").selectOption({ label });
  await page.getByLabel("Contains").fill(text);
  await press("Filter");
  await browser.getByText(expected, { exact: true }).waitFor();
}

await page.goto(`${GATEWAY}/console/#/databases/shop`);
await signIn(TOKEN);
await press("Browse");
await sees("Rows 1 to 5");
const shown = `-9223372036854775808|NULL|x'00ff'||1.0|NULL|1e999|=1+1|<img src=x>|'é"\\↵\0,`;
assert.equal((await cells(browser)).join("|"), shown);
assert.equal(await browser.locator(".null").count(), 1);
assert.equal(await page.locator("main img, main b").count(), 0);
const csv = [
  `\ufeff"'=x"",y","rowid"`,
  "-9223372036854775808,",
  `x'00ff',""`,
  `1.0,"NULL"`,
  `1e999,"'=1+1"`,
  `"<img src=x>","''é""\\\r\n\0,"\r\n`,
].join("\r\n");
assert.equal(await file(browser, "CSV"), csv);
const json = await file(browser, "JSON");
assert(json.includes(`[-9223372036854775808,null],\n[{"base64":"AP8="},""],\n[1.0,"NULL"],\n[1e999,"=1+1"]`), json);
assert.equal(JSON.parse(json).rows[4][1], `'é"\\\r\n\0,`);
await filter('=x",y', "' OR 1 --", "No rows");
await filter('=x",y', "<IMG", "Rows 1 to 1");

await press("words");
await named(browser, "tide").waitFor();
await press("long");
await browser.getByText("yyy…").click();
assert.equal(await page.locator("dialog pre").textContent(), `${"y".repeat(3000)}end`);
assert.equal(await named(page, "Draft an UPDATE").count(), 0);
await press("Close");
await press("orders");
await press("Next");
await sees("Rows 101 to 200");
assert.deepEqual((await cells(browser)).slice(0, 3), ["101", "order 101", "202"]);
await press("twice");
await sees("Rows 1 to 100");
await press("twice");
await sees("order 1200");
const lines = (await file(browser, "CSV")).split("\r\n");
assert.deepEqual([lines.length, lines[1]], [1202, '1200,"order 1200",2400']);
for (const width of [390, 1800]) {
  await page.setViewportSize({ width, height: 900 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
  assert((await browser.locator(".grid").boundingBox()).width > 0.8 * width);
  await photograph(`tables-${width}`);
}

// A draft changes nothing until it is run, and then only its own cell.
await press("pairs");
await press("old");
await press("Draft an UPDATE");
await press("Close");
assert.equal((await shop()).position, position);
await press("old");
await runDraft((sql) => sql.replace("'old'", "'new'"));
await run("SELECT c FROM pairs", "2 rows");
assert.deepEqual(await cells(results), ["other", "new"]);
await press("tags");
await press("small");
await runDraft();
await press("returns");
await press("carriage");
assert.equal(await named(page, "Draft an UPDATE").count(), 0);
await press("Close");
await press(odd);
await browser.getByText("↵").click();
await runDraft();
assert.equal(await file(browser, "CSV"), csv);

// A download has every row, and never repeats a write.
await run("SELECT id FROM orders", "The first 500 rows");
assert.equal(JSON.parse(await file(results, "JSON")).rows.length, 1200);
await run("UPDATE orders SET note = note || '!' RETURNING note", "order 1!");
await named(results, "Download CSV").click();
await sees("This statement writes");
await run("INSERT INTO orders (note) SELECT note FROM orders WHERE id = 1 RETURNING id, note", "1201");
assert.equal(await file(results, "CSV"), '\ufeff"id","note"\r\n1201,"order 1!"\r\n');

// No spreadsheet finds a formula, whatever it drops and wherever it splits.
await run("SELECT char(0) || '=6*7' AS hidden", "hidden");
assert.equal(await file(results, "CSV"), `\ufeff"hidden"\r\n"'\0=6*7"\r\n`);
for (const [text, written] of [
  ["hello;=6*7", "hello;'=6*7"],
  ['a\r\n "@b\t-1&', "a\r\n' \"\"@b\t'-1&"],
  ["a;'b", "a;''b"],
  ["Buy\n- milk, eggs\n- 2 épis.", "Buy\n- milk, eggs\n- 2 épis."],
  ["- a\n- b|c!d\n- SUM(1)\n- 1&", "'- a\n'- b|c!d\n'- SUM(1)\n'- 1&"],
]) {
  await run(`SELECT CAST(x'${Buffer.from(text).toString("hex")}' AS TEXT) AS "x;=${text.length}"`, `x;=${text.length}`);
  assert.equal(await file(results, "CSV"), `\ufeff"x;'=${text.length}"\r\n"${written}"\r\n`);
  assert.equal(written.replace(/(^|[;\t\r\n])'/g, "$1").replaceAll('""', '"'), text);
}

// The limit is on the file, in which a NUL takes a sixth of what it takes on its way.
await run("SELECT CAST(zeroblob(1000000) AS TEXT) AS nuls FROM generate_series(1, 35)", "nuls");
assert.equal((await file(results, "CSV")).split("\r\n").length, 37);

const script = `SELECT ';' AS [a;b]; -- it's; a comment
  CREATE TABLE log (n); /* ; */ ;
  create trigger t after insert on pairs begin insert into log select case when 1 then 7 end; insert into log values (8); end;
  INSERT INTO pairs VALUES (1, 2, 3); SELECT sum(n) FROM log; -- done`;
await run(script, "5 statements ran");
assert.deepEqual(await cells(results), [";", "15"]);
await page.reload();
assert.equal(await editor.inputValue(), script);
await run("SELECT 1; SELECT * FROM absent; DELETE FROM log", "statement 2 of 3: no such table");
await run("SELECT * FROM orders; INSERT INTO log VALUES (1); SELECT sum(n) || ' in the log' FROM log", "16 in the log");
await run(`BEGIN; ${"INSERT INTO log VALUES (0);".repeat(5000)} COMMIT`, "5,002 statements ran");

// A failure says what became of the writes.
await run("BEGIN; DELETE FROM log; SELECT * FROM absent; COMMIT", "3 of 4, and its open transaction was rolled back");
for (const [path, outcome] of Object.entries({ pipeline: "The SQL ran", cursor: "may or may not have run" })) {
  await page.route(`**/v3/${path}`, (route) => route.abort());
  await run("INSERT INTO log VALUES (0)", outcome);
  await page.unrouteAll();
}

// A setting holds for later runs, or the first run without it is refused.
await run("PRAGMA query_only = ON", "0 rows changed");
await run("BEGIN; SELECT 1", "rolled back");
await run("DELETE FROM log", "readonly");
await page.route("**/v3/pipeline", (route) => route.abort());
await run("SELECT 1", "The SQL ran");
await page.unrouteAll();
await run("DELETE FROM log", "Nothing ran");

await page.getByLabel("Days of history").fill("30");
await press("Set");
await sees("It keeps 30 d");
assert.equal((await shop()).history_ms, 30 * 864e5);
const buffer = await downloaded(named(page, "Export"));
await follow("Databases");
await page.getByLabel("SQLite file").setInputFiles({ name: "shop.db", mimeType: "application/octet-stream", buffer });
await page.getByLabel("Imported database's name").fill("again");
await press("Import");
await page.locator("form").getByRole("link", { name: "again" }).click();
await press("Browse");
assert.equal(await file(browser, "CSV"), csv);

await press("Sign out");
assert.equal(await page.evaluate(() => sessionStorage.length), 0);
await finish();
