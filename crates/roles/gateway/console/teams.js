// For operators: teams, their quotas and their tokens.

import { call, query } from "./api.js";
import { button, card, field, figures, form, h, live, note, paged, table } from "./dom.js";
import { bytes, count, outOf } from "./format.js";
import { budgetLabels, standing, usageCard } from "./usage.js";

const secret = ({ token }) => ["Copy the team's token now: it isn't stored.", h("code.secret", token)];

const limit = (label, name, value) => h("label.row", label, field("No limit", { name, value, type: "number", min: 0, step: "any", ariaLabel: label }));
const number = (text, unit = 1) => (text === "" ? null : Math.round(text * unit));

/** The unit in which a budget's limit is typed, and how many of the API's make one. @type {(key: string) => [string, number]} */
const unitOf = (key) => (key === "cpu_ms" ? [" in seconds", 1e3] : key.startsWith("bytes") ? [" GB", 1e9] : ["", 1]);

function budgetCard(path, changed) {
  const editor = note();
  const save = async (values) => {
    const monthly = Object.fromEntries(budgetLabels.map(([key]) => [key, number(values[key], unitOf(key)[1])]));
    await call("PUT", `${path}/quota`, { monthly }).finally(changed);
    return "The budget is set.";
  };
  editor.show(async () => {
    const { monthly } = (await call("GET", path)).quota;
    const fields = budgetLabels.map(([key, label]) => limit(label + unitOf(key)[0], key, monthly?.[key] && monthly[key] / unitOf(key)[1]));
    return form("Set budget", fields, save);
  });
  return card("Monthly budget", editor);
}

function blockCard(path, name, changed) {
  const outcome = note();
  const block = button("button.danger", "Block", outcome, async () => {
    if (!confirm(`Block team ${name}? Its databases will take no new transaction until you unblock it.`)) return;
    await call("POST", `${path}/block`).finally(changed);
    return "The team is blocked.";
  });
  const unblock = button("button", "Unblock", outcome, async () => {
    await call("DELETE", `${path}/block`).finally(changed);
    return "The block is lifted.";
  });
  return card("Access", h("div.row", block, unblock), outcome);
}

function quotaCard(path) {
  const editor = note();
  const save = async ({ databases, awake, gigabytes }) => {
    await call("PUT", `${path}/quota`, { databases: number(databases), awake: number(awake), stored_bytes: number(gigabytes, 1e9) });
    return "Saved.";
  };
  editor.show(async () => {
    const { databases, awake, stored_bytes } = (await call("GET", path)).quota;
    const gigabytes = stored_bytes && stored_bytes / 1e9;
    return form("Save", [limit("Databases", "databases", databases), limit("Awake", "awake", awake), limit("Stored GB", "gigabytes", gigabytes)], save);
  });
  return card("Quota", editor);
}

function teamPage(signal, name) {
  const [path, outcome] = [`teams/${encodeURIComponent(name)}`, note()];
  const issue = button("button", "Create token", outcome, async () => secret(await call("POST", `${path}/tokens`)));
  const revoke = button("button.danger", "Revoke all", outcome, async () => {
    if (!confirm(`Revoke every token of team ${name} and of its databases? Applications that use one will stop working.`)) return;
    await call("DELETE", `${path}/tokens`);
    return "Every token made so far is revoked.";
  });
  const facts = live(signal, async () => figures(standing(await call("GET", path))));
  const tokens = card("Tokens", h("div.row", issue, revoke), outcome);
  const controls = h("div.stack", quotaCard(path), budgetCard(path, facts.refresh), tokens, blockCard(path, name, facts.refresh));
  return [h("h1", name), facts, h("div.split", controls, usageCard(signal, { team: name }))];
}

export function teamsPage({ signal, name }) {
  if (name) return teamPage(signal, name);
  const list = paged(signal, async (after) => {
    const { teams, next } = await call("GET", `teams?${query({ after })}`);
    const rows = teams.map(({ name, totals, quota, charged_bytes }) => [
      h("a", { href: `#/teams/${name}` }, name),
      outOf(count, totals.databases, quota.databases),
      outOf(count, totals.awake, quota.awake),
      bytes(totals.stored_bytes),
      quota.stored_bytes == null ? "–" : outOf(bytes, charged_bytes, quota.stored_bytes),
    ]);
    return [rows.length ? table(["Name", "Databases", "Awake", "Stored", "Storage quota"], rows) : h("p.faint", "There are no teams yet."), next];
  });
  const newName = field("New team's name", { name: "name", required: true });
  const create = form("Create", newName, async ({ name }) => {
    const team = await call("POST", "teams", { name }).finally(list.refresh);
    // Another Enter would put an error in the token's place.
    newName.value = "";
    return secret(team);
  });
  return [h("h1", "Teams"), h("div.split", h("section.card", list), h("div.stack", h("section.card", create)))];
}
