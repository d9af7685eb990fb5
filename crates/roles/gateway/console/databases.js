// The first page: totals, the list of databases, and ways to add one.

import { call, send } from "./api.js";
import { card, field, figures, form, h, live } from "./dom.js";
import { bytes, count, outOf } from "./format.js";
import { link, listingCard } from "./listing.js";
import { usageCard } from "./usage.js";

function importCard() {
  const file = field("SQLite file", { type: "file", required: true });
  const closed = h("input", { type: "checkbox" });
  const upload = async ({ name }) => {
    const path = `/api/v1/databases/${encodeURIComponent(name)}/file${closed.checked ? "?closed=true" : ""}`;
    const made = await (await send("PUT", path, file.files[0])).json();
    return ["Imported ", link(made), ".", made.notes.map((text) => h("p", text))];
  };
  const name = field("Imported database's name", { name: "name", required: true });
  return card("Import a SQLite file", form("Import", [file, name, h("label.row", closed, "It is closed, and has no -wal file")], upload));
}

export function databasesPage({ signal, isAdmin }) {
  const totals = live(signal, async () => {
    const { totals, quota } = await call("GET", "account");
    return figures({
      Databases: outOf(count, totals.databases, quota.databases),
      Awake: outOf(count, totals.awake, quota.awake),
      Stored: outOf(bytes, totals.stored_bytes, quota.stored_bytes),
    });
  });
  const create = form("Create", field("New database's name", { name: "name", required: true }), async ({ name }) => {
    await call("POST", "databases", { name });
    location.hash = `#/databases/${name}`;
  });
  const side = h("div.stack", h("section.card", create), importCard(), usageCard(signal, {}));
  return [h("h1", "Databases"), totals, h("div.split", listingCard(signal, isAdmin), side)];
}
