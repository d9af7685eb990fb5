// For operators: teams, their quotas and their tokens.

import { call, query } from "./api.js";
import { button, card, field, figures, form, h, live, note, paged, state, table } from "./dom.js";
import { amount, bytes, count, outOf } from "./format.js";
import { budgetLabels, isStopped, standing, usageCard } from "./usage.js";

const secret = ({ token }) => ["Copy the team's token now: it isn't stored.", h("code.secret", token)];

/**
 * @typedef {[key: string, label: string, unit: number]} Limit The unit is how many of the API's make one that is typed.
 * @typedef {Record<string, number | null>} Amounts
 */

/** @type {Limit[]} */
const QUOTA = [["databases", "Databases", 1], ["awake", "Awake", 1], ["stored_bytes", "Stored GB", 1e9]];
/** @type {Limit[]} */
const BUDGET = budgetLabels.map(([key, label]) =>
  key === "cpu_ms" ? [key, `${label} in seconds`, 1e3] : key.startsWith("bytes") ? [key, `${label} GB`, 1e9] : [key, label, 1],
);

/**
 * A form that saves only the limits which the user has changed, since others may have changed the rest.
 * @param {[string, string]} words Its button's, and those for success.
 * @param {Limit[]} limits
 * @param {{read: () => Promise<Amounts>, used: () => Promise<Amounts>, save: (changes: Amounts) => Promise<Amounts>}} source
 */
function limitsForm([action, done], limits, { read, used, save }) {
  const inputs = limits.map(([, label]) => field("No limit", { inputMode: "decimal", ariaLabel: label }));
  /** @param {Amounts | undefined} amounts */
  const show = (amounts) =>
    limits.forEach(([key, , unit], at) => {
      const text = amounts?.[key] == null ? "" : (amounts[key] / unit).toLocaleString("en", { useGrouping: false, maximumFractionDigits: 9 });
      inputs[at].value = inputs[at].defaultValue = text;
    });
  const submit = async () => {
    const typed = limits.map((limit, at) => [...limit, inputs[at].value.trim()]).filter(([, , , text], at) => text !== inputs[at].defaultValue);
    const changes = Object.fromEntries(typed.map(([key, label, unit, text]) => [key, text === "" ? null : amount(label, text, unit)]));
    const use = await used();
    const reached = typed.filter(([key]) => changes[key] !== null && changes[key] <= (use?.[key] ?? 0)).map(([, label]) => label);
    if (reached.length && !confirm(`The team has already reached the new limit for ${reached.join(" and ")}, and will be refused at once. Set it?`)) return;
    show(await save(changes));
    return done;
  };
  const editor = note();
  editor.show(async () => {
    show(await read());
    return form(action, limits.map(([, label], at) => h("label.row", label, inputs[at])), submit);
  });
  return editor;
}

function budgetCard(path, team, changed) {
  const from = () => `${new Date().toISOString().slice(0, 7)}-01T00:00:00Z`;
  const editor = limitsForm(["Set budget", "The budget is set."], BUDGET, {
    read: async () => (await call("GET", path)).quota.monthly,
    used: async () => (await call("GET", `usage?${query({ by: "team", team, from: from() })}`)).totals[0],
    save: async (monthly) => (await call("PUT", `${path}/quota`, { monthly }).finally(changed)).quota.monthly,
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
  const editor = limitsForm(["Save", "Saved."], QUOTA, {
    read: async () => (await call("GET", path)).quota,
    used: () => call("GET", path).then(({ totals, charged_bytes }) => ({ ...totals, stored_bytes: charged_bytes })),
    save: async (changes) => (await call("PUT", `${path}/quota`, changes)).quota,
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
  const controls = h("div.stack", quotaCard(path), budgetCard(path, name, facts.refresh), tokens, blockCard(path, name, facts.refresh));
  return [h("h1", name), facts, h("div.split", controls, usageCard(signal, { team: name }))];
}

export function teamsPage({ signal, name }) {
  if (name) return teamPage(signal, name);
  const list = paged(signal, async (after) => {
    const { teams, next } = await call("GET", `teams?${query({ after })}`);
    const rows = teams.map(({ name, totals, quota, charged_bytes, ...account }) => [
      h("div.row", h("a", { href: `#/teams/${name}` }, name), isStopped(account) && state("blocked")),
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
