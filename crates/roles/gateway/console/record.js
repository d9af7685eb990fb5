// What has been done: deleted databases that can be brought back, and the audit log.

import { call, query } from "./api.js";
import { button, confirmByName, field, h, note, paged, table } from "./dom.js";
import { bytes } from "./format.js";
import { pageOf } from "./listing.js";

const local = (time) => new Date(time).toLocaleString();

export function deletedPage({ signal }) {
  const outcome = note();
  const row = ({ name, id, team, size_bytes, deleted_at, erased_at }) => {
    const undelete = button("button.small", "Undelete", outcome, async () => {
      const chosen = prompt("Bring it back under this name:", name)?.trim();
      if (!chosen) return;
      location.hash = pageOf(await call("POST", `deleted/${id}/undelete`, { name: chosen }));
    });
    const erase = button("button.danger.small", "Erase", outcome, async () => {
      if (!confirmByName(`This can't be undone. Type ${name} to erase it.`, name)) return;
      await call("DELETE", `deleted/${id}`).finally(list.refresh);
    });
    return [name, team, bytes(size_bytes), local(deleted_at), local(erased_at), h("div.row", undelete, erase)];
  };
  const list = paged(signal, async (after) => {
    const { deleted, next } = await call("GET", `deleted?${query({ after })}`);
    const headings = ["Name", "Team", "Size", "Deleted", "Kept until", ""];
    return [deleted.length ? table(headings, deleted.map(row)) : h("p.faint", "There is nothing to bring back."), next];
  });
  return [h("h1", "Deleted databases"), outcome, h("section.card", list)];
}

export function auditPage({ signal }) {
  const today = new Date().toISOString().slice(0, 10);
  const day = field("From this day, in UTC", { type: "date", value: today, oninput: () => list.restart() });
  const list = paged(signal, async (after) => {
    const { calls, next } = await call("GET", `audit?${query({ after, from: day.value && `${day.value}T00:00:00Z` })}`);
    const rows = calls.map((it) => [local(it.time), it.by, it.team, `${it.method} ${it.path}`, it.body, it.status]);
    const headings = ["Time", "Token", "Team", "Call", "Body", "Status"];
    return [rows.length ? table(headings, rows) : h("p.faint", "There are no calls since then."), next];
  });
  return [h("h1", "Audit log"), h("section.card", h("div.row", day), list)];
}
