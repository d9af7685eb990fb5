// Uses a database's page in haste, and with the input that people really type.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import {
  call,
  dialogs,
  downloaded,
  finish,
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

await call("POST", "/api/v1/databases", { name: "shop" });
const sql = async (...statements) => (await call("POST", "/db/shop/", { statements })).at(-1).results.rows;
const position = async () => (await call("GET", "/api/v1/databases/shop")).position;
await sql(
  "CREATE TABLE acct (bal)",
  "INSERT INTO acct VALUES (100)",
  "CREATE TABLE people (name)",
  "INSERT INTO people VALUES ('Émile'), ('Иван'), ('Anna'), ('Hanna'), ('a.b'), (CAST(x'4a6f73e9' AS TEXT)), (NULL), (17)",
);
const [browser, editor] = [page.locator(".browser"), page.getByLabel("SQL", { exact: true })];
const named = (name) => page.getByRole("button", { name, exact: true });
const isFree = (name) => named(name).click({ trial: true });
const shows = (...texts) =>
  page.waitForFunction(
    (texts) => [...document.querySelectorAll(".browser td")].map((it) => it.textContent).join() === texts,
    texts.join(),
  );
await page.goto(`${GATEWAY}/#/databases/shop`);
await signIn(TOKEN);

// The second half of a double click does nothing, however soon the answer came.
async function doubleClick(name, expected) {
  await named(name).click();
  await sees(expected);
  await isFree(name);
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await isFree(name);
}
await editor.fill("UPDATE acct SET bal = bal - 10");
await doubleClick("Run", "1 row changed");
assert.deepEqual(await sql("SELECT bal FROM acct"), [[90]]);

// Neither does a second Ctrl+Enter. The clock stands still, so it is always within the pause.
await page.clock.install();
await page.clock.pauseAt(Date.now() + 60_000);
await editor.fill("UPDATE acct SET bal = bal - 10 RETURNING 'now ' || bal");
await editor.press("Control+Enter");
await sees("now 80");
await editor.press("Control+Enter");
await page.clock.resume();
await isFree("Run");
assert.deepEqual(await sql("SELECT bal FROM acct"), [[80]]);

// A restore asks first, happens once, and shows in Browse.
await press("Browse");
await shows(80);
const at = page.getByLabel("Position or time").last();
await at.fill("1");
await doubleClick("Restore", "To undo this, restore position 3.");
assert.deepEqual([await position(), dialogs.asked.length], [4, 1]);
await shows(100);
dialogs.answer = null;
for (const time of ["2027-01-09", "2027-01-09 00:00", "2027-01-09T05:00Z"]) {
  await at.fill(time);
  await press("Restore");
  await isFree("Restore");
  assert.match(dialogs.asked.pop(), /back to 9 Jan 2027, 00:00:00 GMT-5\?/);
}
await at.fill("2027-02-30");
await press("Restore");
await sees("Give a position");
assert.equal(await position(), 4);
dialogs.answer = "shp";
await press("Delete");
await sees('you typed "shp"');

// A temporary table can't be left for a later Run.
for (const script of [
  "CREATE TEMP TABLE kept AS SELECT * FROM acct",
  'create table if not exists "Temp" . [Old] (x); DROP TABLE main.old; DELETE FROM acct',
]) {
  await run(script, script.includes("kept") ? "temporary table kept would" : "temporary table old would");
}
await run(
  'CREATE TEMP TABLE kept AS SELECT * FROM acct; DELETE FROM acct; INSERT INTO acct SELECT bal + 1 FROM kept; DROP TABLE temp."KEPT"',
  "4 statements ran",
);
await shows(101);

// Text with invalid bytes is shown and downloaded, and a filter ignores case in any alphabet.
await press("people");
await shows("Émile", "Иван", "Anna", "Hanna", "a.b", "CAST(x'4a6f73e9' AS TEXT)", "NULL", 17);
const { rows } = JSON.parse(await downloaded(browser.getByText("Download JSON")));
assert.deepEqual(rows.flat().slice(4), ["a.b", { text_base64: "Sm9z6Q==" }, null, 17]);
for (const [text, ...found] of [
  ["émile", "Émile"],
  ["иван", "Иван"],
  ["E\u0301MILE", "Émile"],
  [".", "a.b"],
  ["jos", "CAST(x'4a6f73e9' AS TEXT)"],
  ["7", 17],
  ["anna", "Anna", "Hanna"],
]) {
  await page.getByLabel("Contains").fill(text);
  await press("Filter");
  await shows(...found);
}
const [download] = await Promise.all([page.waitForEvent("download"), browser.getByText("Download CSV").click()]);
assert.equal(download.suggestedFilename(), "people-filtered.csv");
await sees('only the rows whose name contains "anna"');

// An edit keeps the script, and an edit or a refresh keeps the filter and the sort.
await press("name");
await browser.locator(".ascending").click();
await shows("Hanna", "Anna");
await editor.fill("-- an hour's work");
await press("Anna");
await runDraft((draft) => draft.replace("'Anna'", "'Johanna'"));
await shows("Johanna", "Hanna");
assert.equal(await editor.inputValue(), "-- an hour's work");
await sql("INSERT INTO people VALUES ('Ivanna'), ('Zoe')");
await press("Refresh");
await shows("Johanna", "Ivanna", "Hanna");
assert.equal(await page.getByLabel("Contains").inputValue(), "anna");

// A token's programs connect as they are.
await press("Create");
const program = (language) => page.locator("details", { hasText: language }).locator(".example").textContent();
const output = (...command) => String(execFileSync(command[0], command.slice(1), { stdio: "pipe" }));
assert.match(output("sh", "-c", await program("curl")), /\["people"\]/);
assert.match(output(process.execPath, "--input-type=module", "-e", await program("JavaScript")), /name: 'people'/);
assert(
  (await program("Python")).includes(
    `"${GATEWAY}/db/shop/", auth_token="${await page.locator(".secret").textContent()}"`,
  ),
);
await page.getByText("JavaScript").scrollIntoViewIfNeeded();
await photograph("token");
await finish();
