// The first page: totals, the list of databases, and ways to add one.

import { call, explain, send } from "./api.js";
import { card, field, figures, form, h, live } from "./dom.js";
import { bytes, count, outOf } from "./format.js";
import { link, listingCard } from "./listing.js";
import { standing, usageCard } from "./usage.js";

const CLOSED = "It is closed, and has no -wal file";

/** The gateway's advice is for callers of the API. @type {(error: Error) => never} */
const reword = (error) => {
  error.message = error.message.replace("send it with `closed=true`", `tick "${CLOSED}"`);
  throw error;
};

function importCard() {
  const file = field("SQLite file", { type: "file", required: true });
  const closed = h("input", { type: "checkbox" });
  const upload = async ({ name }) => {
    const path = `/api/v1/databases/${encodeURIComponent(name)}/file${closed.checked ? "?closed=true" : ""}`;
    const made = await (await send("PUT", path, file.files[0]).catch(reword)).json().catch(explain("PUT"));
    return ["Imported ", link(made), ".", made.notes.map((text) => h("p", text))];
  };
  const name = field("Imported database's name", { name: "name", required: true });
  return card("Import a SQLite file", form("Import", [file, name, h("label.row", closed, CLOSED)], upload));
}

export function databasesPage({ signal, isAdmin }) {
  const totals = live(signal, async () => {
    const account = await call("GET", "account");
    const { totals, quota, charged_bytes } = account;
    return figures({
      Databases: outOf(count, totals.databases, quota.databases),
      Awake: outOf(count, totals.awake, quota.awake),
      Stored: bytes(totals.stored_bytes),
      ...(quota.stored_bytes != null && { "Storage quota": outOf(bytes, charged_bytes, quota.stored_bytes) }),
      ...standing(account),
    });
  });
  const create = form("Create", field("New database's name", { name: "name", required: true }), async ({ name }) => {
    await call("POST", "databases", { name });
    location.hash = `#/databases/${name}`;
  });
  const side = h("div.stack", h("section.card", create), importCard(), usageCard(signal, {}));
  return [h("h1", "Databases"), totals, h("div.split", listingCard(signal, isAdmin), side)];
}
