// The console changes only what the user changed, and shows what stands in a team's way. FAULT names the part to run.

import assert from "node:assert/strict";
import { call, dialogs, finish, follow, GATEWAY, page, press, sees, signIn, TOKEN } from "./browser.js";

const { token } = await call("POST", "/api/v1/teams", { name: "acme" });
await call("POST", "/api/v1/databases", { name: "shop" }, token);
const sql = (...statements) => call("POST", "/db/shop/", { statements }, token);
await sql("CREATE TABLE t (name, note)", "INSERT INTO t VALUES ('ann', 'paid'), ('bob', 'owes')");
await call("GET", "/api/v1/databases/shop/usage", undefined, token);
const setQuota = (quota) => call("PUT", "/api/v1/teams/acme/quota", quota);
const quota = async () => (await call("GET", "/api/v1/teams/acme")).quota;
const type = (label, text) => page.getByLabel(label, { exact: true }).fill(text);

async function open(as, ...links) {
  await page.goto(GATEWAY);
  await signIn(as);
  for (const link of links) await follow(link);
}

const faults = {
  async untouchedLimits() {
    await open(TOKEN, "Teams", "acme");
    await type("Sent GB", "2");
    await type("Awake", "7");
    await setQuota({ databases: 9, monthly: { rows_written: 50000 } });
    await press("Set budget");
    await sees("The budget is set.");
    await press("Save");
    await sees("Saved.");
    const { databases, awake, monthly } = await quota();
    assert.deepEqual([databases, awake, monthly.rows_written, monthly.bytes_sent], [9, 7, 50000, 2e9]);
    await type("Sent GB", "");
    await Promise.all([page.waitForResponse(/quota$/), press("Set budget")]);
    assert.deepEqual((await quota()).monthly, { ...monthly, bytes_sent: null });
  },

  async staleCell() {
    await open(token, "shop");
    await press("Browse");
    await press("t");
    await press("owes");
    await sql("DELETE FROM t WHERE name = 'bob'", "INSERT INTO t VALUES ('cat', 'owes')");
    await press("Draft an UPDATE");
    const [dialog, draft] = [page.getByRole("dialog"), page.getByLabel("Draft", { exact: true })];
    await draft.fill((await draft.inputValue()).replace("'owes'", "'paid'"));
    await dialog.getByRole("button", { name: "Run" }).click();
    assert.match(await dialog.getByText(/rows? changed/).textContent(), /^0 rows/);
  },

  async slips() {
    await open(TOKEN, "Teams", "acme");
    const [field, outcome] = [
      page.getByLabel("Rows written", { exact: true }),
      page.locator("form", { hasText: "Set budget" }).locator(".note"),
    ];
    for (const [text, refusal] of [
      ["50M", /plain/],
      ["9".repeat(30), /too large/],
      ["1.000.000", /plain/],
      ["9".repeat(16), /too large/],
      ["0.4", /plain/],
    ]) {
      await field.fill("");
      await field.pressSequentially(text);
      await press("Set budget");
      await outcome.getByText(refusal).or(outcome.getByText("is set")).waitFor();
      assert.equal((await quota()).monthly, undefined, text);
    }
    dialogs.answer = null;
    await field.fill("1");
    await Promise.all([page.waitForEvent("dialog"), press("Set budget")]);
    assert.match(dialogs.asked[0], /already reached .* Rows written/);
    assert.equal((await quota()).monthly, undefined);
  },

  async figures() {
    const monthly = { cpu_ms: 36e5, rows_read: 5e12, rows_written: 5e12, bytes_written: 1e9, bytes_sent: 1e9 };
    await setQuota({ stored_bytes: 1e9, monthly });
    await open(token);
    await sees("Budget renews");
    for (const width of [1024, 1280, 1440, 1920]) {
      await page.setViewportSize({ width, height: 900 });
      const overflowing = await page
        .locator(".figures dd")
        .evaluateAll((all) => all.filter((it) => it.scrollWidth > it.clientWidth).map((it) => it.textContent));
      assert.deepEqual(overflowing, [], `at ${width} px`);
    }
    assert.doesNotMatch(await page.locator(".figures").textContent(), /1,000 MB|60 min/);
  },

  async block() {
    await open(TOKEN, "Teams", "acme");
    await sees("Monthly budget");
    await sees("Peak hour");
    assert.equal(await page.locator(".figures").count(), 0);
    await call("POST", "/api/v1/teams/acme/block");
    await follow("Teams");
    assert.match(await page.getByRole("row", { name: "acme" }).textContent(), /blocked/);
    await follow("Databases");
    await follow("shop");
    await sees("Team acme");
    assert.equal(await page.locator(".state").textContent(), "blocked");
  },
};
await faults[process.env.FAULT]();
await finish();
