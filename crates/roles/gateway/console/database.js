// One database. Only browsing, running SQL or restoring wakes it.

import { activityCard } from "./activity.js";
import { boundTo, call, explain } from "./api.js";
import { button, card, choice, confirmByName, field, figures, fill, form, h, live, note, save, state } from "./dom.js";
import { editor } from "./editor.js";
import { examples } from "./examples.js";
import { amount, bytes, count, duration } from "./format.js";
import { link } from "./listing.js";
import { point } from "./point.js";
import { connect } from "./sql.js";
import { tablesCard } from "./tables.js";
import { budgetLeft, isStopped, usageCard } from "./usage.js";

const DAY_S = 86400;

function branchCard(act, database) {
  const fields = [field("Branch's name", { name: "name", required: true }), field("Position or time", { name: "at" })];
  return card(
    "Branch",
    h("p.faint", "A new database that shares this one's pages, from now or from an earlier point."),
    form("Branch", fields, async ({ name, at }) => {
      const { fields, words } = point(at);
      const { team } = await act("GET", `databases/${database}`);
      const branch = await act("POST", "databases", { name, team, from: { database, ...fields } });
      return ["Created ", link(branch), fields.timestamp && ` as of ${words},`, ` at position ${branch.position}.`];
    }),
  );
}

function restoreCard(act, path, changed) {
  return card(
    "Restore",
    h("p.faint", "Puts it back to an earlier point. That is a new commit, so it can be undone."),
    form("Restore", field("Position or time", { name: "at", required: true }), async ({ at }) => {
      const { fields, words } = point(at);
      const before = await act("GET", path);
      if (!confirm(`Put ${before.name} back to ${words}? Its applications will no longer see any later change.`)) return;
      const inDoubt = (error) => {
        if (error.isInDoubt) error.message += ` It was at position ${before.position}, and a restore raises that.`;
        throw error;
      };
      const { position, restored_position } = await act("POST", `${path}/restore`, fields).catch(inDoubt).finally(changed);
      const time = fields.timestamp ? `${words}, at ` : "";
      return `It is as it was at ${time}position ${restored_position}. To undo this, restore position ${position - 1}.`;
    }),
  );
}

function historyCard(act, path, changed) {
  const days = field("Days of history", { name: "days", inputMode: "decimal", required: true });
  return card(
    "History",
    h("p.faint", "How far back a branch or a restore can reach, and how long it can be undeleted."),
    form("Set", days, async ({ days }) => {
      const history_ms = amount("Days of history", days, DAY_S * 1000);
      const isShorter = history_ms < (await act("GET", path)).history_ms;
      if (isShorter && !confirm(`Erase the history that is older than ${duration(history_ms)}?`)) return;
      await act("PATCH", path, { history_ms }).finally(changed);
      return `It keeps ${duration(history_ms)} of history.`;
    }),
  );
}

function tokensCard(act, path, url) {
  const outcome = note();
  const access = choice("Access", { read_write: "Read and write", read_only: "Read only" }, { name: "access" });
  const life = choice("Expiry", { [DAY_S]: "1 day", [30 * DAY_S]: "30 days", "": "No end" }, { name: "life" });
  const revoke = button("button.danger.push.small", "Revoke all", outcome, async () => {
    if (!confirm("Revoke every token of this database? Applications that use one will stop working.")) return;
    await act("DELETE", `${path}/tokens`);
    return "Every token made so far is revoked.";
  });
  const issue = async ({ access, life }) => {
    const { token } = await act("POST", `${path}/tokens`, { access, expires_in_s: Number(life) || null });
    return ["Copy it now: it isn't stored.", h("code.secret", token), examples(url, token)];
  };
  const explanation = h("p.faint", "A token opens this database's SQL and nothing else, until it expires or is revoked.");
  return h("section.card", h("div.row", h("h2", "Tokens"), revoke), explanation, form("Create", [access, life], issue, outcome));
}

export function databasePage({ signal, name }) {
  const path = `databases/${encodeURIComponent(name)}`;
  const [badge, outcome] = [h("span"), note()];
  const [send, owner] = [boundTo(path), h("span.faint")];
  const act = (method, path, body) => call(method, path, body, send);
  const protect = () => outcome.show(async () => void (await act("PATCH", path, { delete_protection: protection.checked })));
  const protection = h("input", { type: "checkbox", onchange: protect });
  const facts = live(signal, async () => {
    const [database, usage] = await Promise.all([act("GET", path), act("GET", `${path}/usage`)]);
    const team = database.team ? await call("GET", `teams/${database.team}`) : {};
    fill(owner, database.team ? `Team ${database.team}` : "");
    protection.checked = database.delete_protection;
    fill(badge, state([database, team].some(isStopped) ? "blocked" : database.state));
    return figures({
      Size: bytes(database.size_bytes),
      Stored: bytes(usage.stored_bytes),
      Position: count(database.position),
      History: `${duration(database.history_ms)}, from ${count(database.oldest_position)}`,
      "Active time": duration(usage.active_ms),
      Wakes: count(usage.wakes),
      ...budgetLeft(database.monthly, database.monthly_left),
    });
  });
  const suspend = button("button.push", "Suspend", outcome, async () => {
    await act("POST", `${path}/suspend`);
    await facts.refresh();
  });
  const remove = button("button.danger", "Delete", outcome, async () => {
    if (!confirmByName(`It can be undeleted for as long as its history reaches. Type ${name} to delete it.`, name)) return;
    await act("DELETE", path);
    location.hash = "#/databases";
  });
  const download = button("button", "Export", outcome, async () => {
    const file = await send("GET", `/api/v1/${path}/file`);
    save(`${name}.db`, await file.blob().catch(explain("GET")));
  });
  const connection = connect(signal, send, name, facts.refresh);
  const { card: editorCard, draft } = editor(connection, name, () => tables.refresh());
  const tables = tablesCard(signal, connection, draft);
  const restored = () => void (facts.refresh(), tables.refresh());
  const url = `${location.origin}/db/${name}/`;
  return [
    h("div.row", h("h1", name), owner, badge, h("code.faint", url), suspend, download, h("label.row", protection, "Protected"), remove),
    outcome,
    facts,
    editorCard,
    tables.card,
    activityCard(signal, act, path),
    h("div.split", usageCard(signal, { database: name }, send), historyCard(act, path, facts.refresh)),
    h("div.thirds", branchCard(act, name), restoreCard(act, path, restored), tokensCard(act, path, url)),
  ];
}
