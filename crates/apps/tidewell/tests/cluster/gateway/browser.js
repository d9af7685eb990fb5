// Drives the console in Chromium. With SCREENSHOTS set to a folder, it leaves pictures there.

import assert from "node:assert/strict";
import { chromium } from "playwright-core";

export const { GATEWAY, TOKEN, CHROMIUM, SCREENSHOTS } = process.env;

export async function call(method, path, body, token = TOKEN) {
  const headers = { authorization: `Bearer ${token}` };
  const response = await fetch(`${GATEWAY}${path}`, { method, headers, body: body && JSON.stringify(body) });
  assert(response.ok, `${path}: ${response.status}`);
  return response.json();
}

const browser = await chromium.launch({ executablePath: CHROMIUM, args: ["--disable-quic"] });
export const page = await browser.newPage({ viewport: { width: 1240, height: 890 }, timezoneId: "America/New_York" });
page.setDefaultTimeout(120_000);
const problems = [];
page.on("pageerror", (error) => problems.push(error.message));
page.on("request", (request) => request.url().startsWith(GATEWAY) || problems.push(request.url()));
page.on("console", (message) => /Content Security|Trusted/.test(message.text()) && problems.push(message.text()));
/** What the page has asked, and the answer that it gets. Null cancels. */
export const dialogs = { asked: [], answer: "trial" };
page.on("dialog", (dialog) => {
  dialogs.asked.push(dialog.message());
  return dialogs.answer === null ? dialog.dismiss() : dialog.accept(dialogs.answer);
});

export const sees = (text) => page.getByText(text).first().waitFor();
export const press = (name) => page.getByRole("button", { name, exact: true }).click();
export const follow = (name) => page.getByRole("link", { name, exact: true }).click();
export const photograph = (name) => SCREENSHOTS && page.screenshot({ path: `${SCREENSHOTS}/${name}.png` });
export async function signIn(token) {
  await page.getByLabel("Token").fill(token);
  await press("Sign in");
}
export async function run(sql, expected) {
  await page.getByLabel("SQL", { exact: true }).fill(sql);
  await press("Run");
  await page.locator(".results").getByText(expected).first().waitFor();
}

export async function runDraft(edit = String) {
  const [dialog, text] = [page.getByRole("dialog"), page.getByLabel("Draft", { exact: true })];
  await press("Draft an UPDATE");
  await text.fill(edit(await text.inputValue()));
  await dialog.getByRole("button", { name: "Run" }).click();
  await dialog.getByText(/^1 row changed/).waitFor();
  await photograph("draft");
  await press("Close");
}

export async function downloaded(button) {
  const [download] = await Promise.all([page.waitForEvent("download"), button.click()]);
  return Buffer.concat(await (await download.createReadStream()).toArray());
}

export async function finish() {
  await browser.close();
  assert.deepEqual(problems, []);
}
