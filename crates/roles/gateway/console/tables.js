// @ts-check
// The table browser. It only reads: to change a value, it drafts a statement in the editor.

import { button, choice, field, fill, form, h, note, paged, sorter } from "./dom.js";
import { count } from "./format.js";
import { downloads, grid } from "./results.js";
import { literal, plain, quoted } from "./values.js";

/**
 * @typedef {Pick<import("./sql.js").Connection, "read" | "readAll">} Reader
 * @typedef {(sql: string) => void} Draft
 */

const PAGE_LENGTH = 100;
const TABLES = `SELECT name, sql FROM sqlite_schema
  WHERE type IN ('table', 'view') AND name NOT GLOB 'sqlite_*' ORDER BY name COLLATE NOCASE`;
const COLUMNS = `SELECT c.name, c.pk, t.type = 'table' AND NOT t.wr,
    (SELECT coll FROM pragma_index_xinfo(?1) WHERE key AND cid = c.cid)
  FROM pragma_table_xinfo(?1) AS c, pragma_table_list(?1) AS t WHERE c.hidden <> 1 ORDER BY c.cid`;

/** @type {(value: string) => import("./values.js").Value[]} */
const argument = (value) => [{ type: "text", value }];

/**
 * A table's columns, and those that tell its rows apart. A primary key may be NULL in a table that has rowids.
 * In any other, it has `collations`, which may be stricter than its columns' own.
 * @param {Reader} reader
 * @param {string} name
 */
async function describe(reader, name) {
  const rows = (await reader.readAll({ sql: COLUMNS, args: argument(name) })).rows.map((row) => row.map(plain));
  const columns = rows.map(([column]) => column);
  const primary = rows.filter(([, place]) => place !== "0").map(([column]) => column);
  const collations = rows.filter(([, place]) => place !== "0").map((row) => ` COLLATE ${quoted(row[3])}`);
  if (rows[0]?.[2] !== "1") return { columns, keys: primary, collations };
  const rowid = ["rowid", "_rowid_", "oid"].find((it) => !columns.some((column) => column.toLowerCase() === it));
  return { columns, keys: rowid ? [...primary, rowid] : [], collations: [] };
}

/**
 * @param {AbortSignal} signal
 * @param {Reader} reader
 * @param {Draft} draft
 * @param {string[]} entry A row of `TABLES`.
 */
async function tableView(signal, reader, draft, [name, definition]) {
  const { columns, keys, collations } = await describe(reader, name);
  if (!columns.length) throw new Error("That table is gone.");
  // SQLite would take a bare quoted name for a string, if the column had been dropped meanwhile.
  const full = (/** @type {string} */ column) => `${quoted(name)}.${quoted(column)}`;
  // A text box would turn a carriage return into a line feed, which makes another name.
  const canDraft = keys.length > 0 && ![name, ...columns].join().includes("\r");
  let [order, filter] = [
    { at: -1, isDescending: false },
    { at: 0, text: "" },
  ];
  /** @param {string[]} selected */
  const query = (selected, range = "") => {
    const where = filter.text && ` WHERE instr(lower(${full(columns[filter.at])}), lower(?))`;
    const by = order.at < 0 ? "" : ` ORDER BY ${order.at + 1}${order.isDescending ? " DESC" : ""}`;
    const sql = `SELECT ${selected.map(full).join(", ")} FROM ${quoted(name)}${where}${by}${range}`;
    return { sql, args: filter.text ? argument(filter.text) : [] };
  };
  /** @type {(column: string, at: number) => Node} */
  const heading = (column, at) =>
    sorter(column, order.at === at, order.isDescending, () => {
      order = { at, isDescending: order.at === at && !order.isDescending };
      list.restart();
    });
  const page = async (offset = 0) => {
    const range = ` LIMIT ${PAGE_LENGTH + 1} OFFSET ${offset}`;
    const result = await reader.read(query([...columns, ...keys], range), PAGE_LENGTH);
    /** @type {(row: number, at: number) => void} */
    const edit = (row, at) => {
      const values = result.rows[row];
      const same = keys.map(
        (key, place) => `${full(key)} IS ${literal(values[columns.length + place])}${collations[place] ?? ""}`,
      );
      draft(`UPDATE ${quoted(name)}\nSET ${quoted(columns[at])} = ${literal(values[at])}\nWHERE ${same.join(" AND ")}`);
    };
    const rows = result.rows.map((row) => row.slice(0, columns.length));
    const end = offset + rows.length;
    const summary = rows.length ? `Rows ${count(offset + 1)} to ${count(end)}` : "No rows";
    const shown = grid({ ...result, columns, rows }, columns.map(heading), canDraft ? edit : undefined);
    return [shown, result.isCut && end, h("span.faint", summary)];
  };
  const list = paged(signal, page, Infinity);
  const controls = [choice("Column", columns, { name: "at" }), field("Contains", { name: "text" })];
  const search = form("Filter", controls, async () => {
    filter = { at: Number(controls[0].value), text: controls[1].value };
    await list.restart();
  });
  const outcome = note();
  const files = downloads(name, outcome, (take) => reader.readAll(query(columns), take).then(() => columns));
  return [h("div.row", search, files), outcome, list, h("details", h("summary", "Definition"), h("pre", definition))];
}

/**
 * @param {AbortSignal} signal
 * @param {Reader} reader
 * @param {Draft} draft
 */
export function tablesCard(signal, reader, draft) {
  const body = note();
  let chosen = "";
  const browse = button("button", "Browse", body, async () => {
    const entries = (await reader.readAll({ sql: TABLES })).rows.map((row) => row.map(plain));
    if (!entries.length) return h("p.faint", "There are no tables yet.");
    const place = h("div");
    /** @param {number} at */
    const open = (at) => {
      chosen = entries[at][0];
      for (const item of items) item.ariaCurrent = item === items[at];
      // A late answer for another table goes to an element that has left the page.
      const view = note();
      view.classList.add("stack");
      fill(place, view);
      view.show(() => tableView(signal, reader, draft, entries[at]));
    };
    const items = entries.map(([name], at) => h("button", { title: name, onclick: () => open(at) }, name));
    const last = entries.findIndex(([name]) => name === chosen);
    open(Math.max(0, last));
    fill(browse, "Refresh");
    return h("div.browser", h("div.names", items), place);
  });
  const hint = h("span.faint.push", "Browsing only reads. It wakes the database.");
  return h("section.card", h("div.row", h("h2", "Tables"), hint, browse), body);
}
