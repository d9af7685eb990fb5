// @ts-check
// The table browser: the list of a database's tables, beside the one that is open.

import { button, fill, h, note } from "./dom.js";
import { tableView } from "./table.js";
import { plain } from "./values.js";

const TABLES = `SELECT name, sql FROM sqlite_schema
  WHERE type IN ('table', 'view') AND name NOT GLOB 'sqlite_*' ORDER BY name COLLATE NOCASE`;

/**
 * `refresh()` reads the rows again, if the user has asked for any.
 * @param {AbortSignal} signal
 * @param {import("./table.js").Reader} reader
 * @param {import("./table.js").Draft} draft
 */
export function tablesCard(signal, reader, draft) {
  const [body, names, place] = [note(), h("div.names"), h("div")];
  const browser = h("div.browser", names, place);
  /** @type {{name: string, choices: import("./table.js").Choices} | undefined} */
  let chosen;
  let [isOpen, latest] = [false, 0];

  /** @param {string[]} entry A row of `TABLES`. */
  async function open(entry) {
    const [[name], turn, view] = [entry, ++latest, note()];
    if (chosen?.name !== name) {
      chosen = { name, choices: { trail: [] } };
      fill(place);
    }
    for (const item of names.children) item.ariaCurrent = item.title === name;
    const { choices } = chosen;
    view.classList.add("stack");
    await view.show(() => tableView(signal, reader, draft, entry, choices));
    if (turn === latest) fill(place, view);
  }

  async function load() {
    const entries = (await reader.readAll({ sql: TABLES })).rows.map((row) => row.map(plain));
    isOpen = true;
    fill(browse, "Refresh");
    if (!entries.length) return h("p.faint", "There are no tables yet.");
    fill(
      names,
      entries.map((entry) => h("button", { title: entry[0], onclick: () => open(entry) }, entry[0])),
    );
    open(entries.find(([name]) => name === chosen?.name) ?? entries[0]);
    return browser;
  }

  const browse = button("button", "Browse", body, load);
  const hint = h("span.faint.push", "Browsing only reads. It wakes the database.");
  const refresh = () => void (isOpen && body.show(load));
  return { card: h("section.card", h("div.row", h("h2", "Tables"), hint, browse), body), refresh };
}
