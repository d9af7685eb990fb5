// What the console shows at a quota, after a lost answer, and when another team signs in.

import assert from "node:assert/strict";
import { call, finish, follow, GATEWAY, page, photograph, press, run, sees, signIn, TOKEN } from "./browser.js";

const api = (method, path, body, token = TOKEN) =>
  fetch(`${GATEWAY}/api/v1/${path}`, { method, body, headers: { authorization: `Bearer ${token}` } });
const tokens = {};
for (const name of ["acme", "beta"]) {
  tokens[name] = (await call("POST", "/api/v1/teams", { name, quota: { stored_bytes: 2e6 } })).token;
  await call("POST", "/api/v1/databases", { name: "shop" }, tokens[name]);
}
await call("POST", "/api/v1/databases", { name: "source" });
await call("POST", "/db/source/", { statements: ["CREATE TABLE t AS SELECT zeroblob(900000) AS x"] });
const buffer = Buffer.from(await (await api("GET", "databases/source/file")).arrayBuffer());

// A refused import says what to change, in the page's own terms.
await page.goto(GATEWAY);
await signIn("“pasted”");
await sees("not valid");
await signIn(tokens.acme);
async function upload(name, buffer, expected) {
  await page.getByLabel("SQLite file").setInputFiles({ name: "crm.db", mimeType: "application/octet-stream", buffer });
  await page.getByLabel("Imported database's name").fill(name);
  await press("Import");
  await sees(expected);
}
await upload("crm.db", buffer, "Try `crm`");
await upload("crm", Buffer.from(buffer).fill(2, 18, 20), 'tick "It is closed');

// Pages that compress well count in full.
await upload("one", buffer, "Imported one");
await upload("two", buffer, "Imported two");
await sees(/^1\.8\d? MB of 2 MB$/);
await photograph("quota");

// A gateway that can't be reached signs nobody out.
await page.route("**/api/v1/**", (route) => route.abort());
await follow("Audit");
await sees("Check that it is running");
await photograph("unreachable");
await page.unrouteAll();
await press("Try again");
await sees("Audit log");

// A restore whose answer is lost gives the position that undoes it.
await follow("Databases");
await follow("one");
await run("DELETE FROM t -- acme's secret", "1 row changed");
const { position } = await call("GET", "/api/v1/databases/one.acme");
await page.route("**/restore", (route) => route.fetch().then(() => route.abort()));
await page
  .getByLabel("Position or time")
  .last()
  .fill(`${position - 1}`);
await press("Restore");
await sees(`may or may not have happened. Check that before you try again. It was at position ${position},`);

// Another team gets none of the last one's SQL.
await page.goto(`${GATEWAY}/console/#/databases/shop`);
await page.getByRole("heading", { name: "shop" }).waitFor();
const editor = page.getByLabel("SQL", { exact: true });
await editor.fill("-- acme's secret");
await api("DELETE", "teams/acme/tokens");
const isValid = async () => (await api("GET", "account", undefined, tokens.acme)).ok;
while (await isValid()) await page.waitForTimeout(100);
await page.reload();
await signIn(tokens.beta);
assert.doesNotMatch(await editor.inputValue(), /secret/);

await press("Sign out");
await signIn(TOKEN);
await follow("Teams");
// An awake database may have reserved the rest.
await sees(/^(1\.[89]\d?|2) MB of 2 MB$/);
const name = page.getByLabel("New team's name");
await name.fill("gamma");
await name.press("Enter");
const token = await page.locator(".secret").textContent();
await press("Create");
await page.getByRole("button", { name: "Create" }).click({ trial: true });
assert.equal(await page.locator(".secret").count(), 1);

// A node that is down shows no load. The answer is the real one, but for that node's state.
await page.route("**/api/v1/nodes", async (route) => {
  const json = await (await route.fetch()).json();
  const compute = json.nodes.find((node) => node.role === "compute");
  Object.assign(compute, { alive: false, healthy: false, databases: 4321 });
  await route.fulfill({ json });
});
await follow("Fleet");
assert.doesNotMatch(await page.locator("tr", { has: page.locator(".state.down") }).textContent(), /4,321/);
await photograph("down");
await page.unrouteAll({ behavior: "wait" });

// A team that signs in on an admin's page gets its list.
await follow("Teams");
await follow("gamma");
await press("Sign out");
await signIn(token);
await sees("There are no databases yet");
await page.goto(`${GATEWAY}/console/#/teams/gamma`);
await page.reload();
await sees("There are no databases yet");
await finish();
