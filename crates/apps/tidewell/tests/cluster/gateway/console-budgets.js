// The admin sets a budget and blocks a team, which then sees both.

import assert from "node:assert/strict";
import { call, finish, follow, GATEWAY, page, photograph, press, sees, signIn, TOKEN } from "./browser.js";

const { token } = await call("POST", "/api/v1/teams", { name: "acme" });
await call("POST", "/api/v1/databases", { name: "shop", monthly: { rows_written: 50 } }, token);
await call("POST", "/db/shop/", { statements: ["CREATE TABLE t (n)", "INSERT INTO t VALUES (1), (2)"] }, token);
await call("GET", "/api/v1/databases/shop/usage", undefined, token);

await page.goto(GATEWAY);
await signIn(TOKEN);
await follow("Teams");
await follow("acme");
await page.getByRole("textbox", { name: "Rows written" }).fill("1000");
await page.getByRole("textbox", { name: "Sent GB" }).fill("2.5");
await press("Set budget");
await sees("998 of 1,000");
assert.equal((await call("GET", "/api/v1/teams/acme")).quota.monthly.bytes_sent, 2.5e9);
await page.getByRole("button", { name: "Block", exact: true }).click();
await sees("by the admin");
await photograph("budget");

await press("Sign out");
await signIn(token);
await sees("by the admin");
await sees("998 of 1,000");
await follow("shop");
await sees("48 of 50");

await finish();
