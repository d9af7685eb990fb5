// What a database's statements cost, what it is running, and which databases are busiest. None of it wakes one.

import { call } from "./api.js";
import { button, card, h, live, note, table } from "./dom.js";
import { bytes, count, duration, hour } from "./format.js";
import { link } from "./listing.js";

const SHOWN = 15;
const orElse = (headings, rows, text) => (rows.length ? table(headings, rows) : h("p.faint", text));

export function activityCard(signal, act, path) {
  const outcome = note();
  const runningRow = ({ id, sql, state, age_ms, holds_lock }) => {
    const cancel = button("button.danger.small", "Cancel", outcome, () => act("DELETE", `${path}/running/${id}`).finally(tables.refresh));
    return [h("code.sql", sql), holds_lock ? `${state}, holds the lock` : state, duration(age_ms), cancel];
  };
  const costRow = (it) => [h("code.sql", it.sql), ...[it.rows_read, it.calls, it.failures].map(count), ...[it.cpu_ms, it.pages_ms, it.lock_ms, it.log_ms].map(duration)];
  const slowRow = (it) => [[h("code.sql", it.sql), h("code.faint", it.id)], hour(it.time), it.outcome, ...[it.cpu_ms, it.pages_ms, it.lock_ms, it.log_ms, it.other_ms].map(duration), count(it.store_reads.length)];
  const tables = live(signal, async () => {
    const [{ running }, { statements }, { requests, suggestions }] = await Promise.all(["running", "statements", "slow"].map((list) => act("GET", `${path}/${list}`)));
    return [
      ...suggestions.map((text) => h("p", text)),
      running.length > 0 && table(["Running", "State", "For", ""], running.slice(0, SHOWN).map(runningRow)),
      orElse(["Costliest", "Rows read", "Calls", "Failures", "CPU", "Pages", "Lock", "Log"], statements.slice(0, SHOWN).map(costRow), "None are on record."),
      h("p.faint", "Cheap statements are dropped from this list when the database is suspended."),
      requests.length > 0 && table(["Slow request", "Time", "Outcome", "CPU", "Pages", "Lock", "Log", "Other", "Store reads"], requests.slice(0, SHOWN).map(slowRow)),
    ];
  });
  return card("Statements", outcome, tables);
}

export function busiestPage({ signal, isAdmin }) {
  const lists = live(signal, async () => {
    const { databases, teams } = await call("GET", `busiest?limit=${SHOWN}`);
    const list = (title, all, name) => {
      const rows = all.map((it) => [name(it), duration(it.cpu_ms), count(it.statements), count(it.commits), bytes(it.bytes_written)]);
      return card(title, orElse(["Name", "CPU", "Statements", "Commits", "Written"], rows, "None ran any SQL."));
    };
    return [list("Databases", databases, link), isAdmin && list("Teams", teams, (it) => it.name)];
  });
  return [h("h1", "Busiest in the last second"), lists];
}
