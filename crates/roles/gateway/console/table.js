// @ts-check
// One table's rows. It only reads: to change a value, it drafts a statement for the user to run.

import { choice, field, form, h, note, paged, sorter } from "./dom.js";
import { count } from "./format.js";
import { downloads, grid } from "./results.js";
import { fromHex, literal, plain, quoted } from "./values.js";

/**
 * @typedef {import("./values.js").Value} Value
 * @typedef {Pick<import("./sql.js").Connection, "read" | "readAll">} Reader
 * @typedef {(sql: string) => void} Draft
 * @typedef {object} Choices What the user has chosen, which outlasts a refresh.
 * @property {{column: string, isDescending: boolean}} [order]
 * @property {{column: string, text: string}} [filter]
 * @property {number[]} trail The offsets of the pages up to the open one.
 */

const PAGE_LENGTH = 100;
/** A draft leaves out the longer values of other columns, so that it can be read. */
const COMPARED_LENGTH_MAX = 200;
const COLUMNS = `SELECT c.name, c.pk, t.type = 'table' AND NOT t.wr,
    (SELECT coll FROM pragma_index_xinfo(?1) WHERE key AND cid = c.cid)
  FROM pragma_table_xinfo(?1) AS c, pragma_table_list(?1) AS t WHERE c.hidden <> 1 ORDER BY c.cid`;

/** @type {(value: string) => Value[]} */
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
 * Matches the text in any case, and whether or not its accents are characters of their own. SQLite's `lower` knows
 * only ASCII.
 * @param {string} text
 */
function pattern(text) {
  const forms = new Set(["NFC", "NFD"].map((form) => text.normalize(form)));
  return `(?i)${[...forms].map((it) => it.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&")).join("|")}`;
}

/**
 * Gives the view once its first page is in.
 * @param {AbortSignal} signal
 * @param {Reader} reader
 * @param {Draft} draft
 * @param {string[]} entry The table's name and definition.
 * @param {Choices} choices
 */
export async function tableView(signal, reader, draft, [name, definition], choices) {
  const { columns, keys, collations } = await describe(reader, name);
  if (!columns.length) throw new Error("That table is gone.");
  for (const key of /** @type {const} */ (["order", "filter"])) {
    if (choices[key] && !columns.includes(choices[key].column)) Object.assign(choices, { [key]: undefined, trail: [] });
  }
  // SQLite would take a bare quoted name for a string, if the column had been dropped meanwhile.
  const full = (/** @type {string} */ column) => `${quoted(name)}.${quoted(column)}`;
  // A text box would turn a carriage return into a line feed, which makes another name.
  const canDraft = keys.length > 0 && ![name, ...columns].join().includes("\r");

  /**
   * Runs `work` on a query of the chosen rows. The server can't send text that has invalid bytes, so if it meets any,
   * `work` starts again with all text in hexadecimal.
   * @template T
   * @param {string[]} selected
   * @param {string} range
   * @param {(query: import("./sql.js").Statement, decode: (row: Value[]) => Value[]) => Promise<T>} work
   */
  async function select(selected, range, work) {
    const { order, filter } = choices;
    const where = filter ? ` WHERE CAST(${full(filter.column)} AS TEXT) REGEXP ?` : "";
    const by = order ? ` ORDER BY ${full(order.column)}${order.isDescending ? " DESC" : ""}` : "";
    /** @param {(column: string) => string} term */
    const query = (term) => ({
      sql: `SELECT ${selected.map(full).map(term).join(", ")} FROM ${quoted(name)}${where}${by}${range}`,
      args: filter ? argument(pattern(filter.text)) : [],
    });
    return work(query(String), (row) => row).catch(async (error) => {
      if (error.code !== "SQLITE_MISMATCH") throw error;
      const encoding = plain((await reader.readAll({ sql: "PRAGMA encoding" })).rows[0][0]);
      const decoder = new TextDecoder(encoding, { fatal: true, ignoreBOM: true });
      const inHex = query((it) => `iif(typeof(${it}) = 'text', hex(${it}), ${it})`);
      return work(inHex, (row) => row.map((it) => fromHex(it, decoder)));
    });
  }

  /** @param {string} column */
  const heading = (column) => {
    const [isSorted, isDescending] = [choices.order?.column === column, choices.order?.isDescending];
    return sorter(column, isSorted, isDescending, () => {
      choices.order = { column, isDescending: isSorted && !isDescending };
      list.restart();
    });
  };
  const page = async (offset = 0) => {
    const range = ` LIMIT ${PAGE_LENGTH + 1} OFFSET ${offset}`;
    const result = await select([...columns, ...keys], range, async (query, decode) => {
      const sent = await reader.read(query, PAGE_LENGTH);
      return { ...sent, rows: sent.rows.map(decode) };
    });
    /** @type {(row: number, at: number) => void} */
    const edit = (row, at) => {
      const values = result.rows[row];
      const same = keys.map(
        (key, place) => `${full(key)} IS ${literal(values[columns.length + place])}${collations[place] ?? ""}`,
      );
      // The row may have changed since it was shown, or another may have taken its key.
      const seen = columns
        .map((column, place) => [
          full(column),
          literal(values[place]) + (values[place].type === "text" ? " COLLATE BINARY" : ""),
        ])
        .filter(([, text], place) => place === at || text.length <= COMPARED_LENGTH_MAX);
      const unchanged = [0, 1].map((side) => `(${seen.map((pair) => pair[side]).join(", ")})`).join(" IS ");
      draft(
        `UPDATE ${quoted(name)}\nSET ${quoted(columns[at])} = ${literal(values[at])}\nWHERE ${same.join(" AND ")}\n  AND ${unchanged}`,
      );
    };
    const rows = result.rows.map((row) => row.slice(0, columns.length));
    const end = offset + rows.length;
    const summary = rows.length ? `Rows ${count(offset + 1)} to ${count(end)}` : "No rows";
    const shown = grid({ ...result, columns, rows }, columns.map(heading), canDraft ? edit : undefined);
    return [shown, result.isCut && end, h("span.faint", summary)];
  };
  const list = paged(signal, page, Infinity, choices.trail);
  const column = choice("Column", columns);
  const text = field("Contains", { value: choices.filter?.text ?? "" });
  if (choices.filter) column.selectedIndex = columns.indexOf(choices.filter.column);
  const search = form("Filter", [column, text], async () => {
    choices.filter = text.value ? { column: columns[column.selectedIndex], text: text.value } : undefined;
    await list.restart();
  });
  const outcome = note();
  const files = downloads(outcome, async (download) => {
    const { filter } = choices;
    const told = await select(columns, "", (query, decode) =>
      download(filter ? `${name}-filtered` : name, async (take) => {
        await reader.readAll(query, (row) => take(decode(row)));
        return columns;
      }),
    );
    return filter ? `${told} The file has only the rows whose ${filter.column} contains "${filter.text}".` : told;
  });
  await list.loaded;
  return [h("div.row", search, files), outcome, list, h("details", h("summary", "Definition"), h("pre", definition))];
}
