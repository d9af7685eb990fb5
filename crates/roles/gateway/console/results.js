// @ts-check
// Rows on the page: a grid whose cells open in full, and buttons that download them.

import { button, h, modal, save, table } from "./dom.js";
import { bytes, count } from "./format.js";
import { FORMATS, plain } from "./values.js";

/**
 * @typedef {import("./sql.js").Result} Result
 * @typedef {import("./values.js").Value} Value
 * @typedef {(take: (row: Value[]) => void) => Promise<string[]>} Source Hands over every row, and gives the columns.
 * @typedef {(name: string, source: Source) => Promise<string>} Download Saves a file, whose name lacks its ending.
 */

/** A multiple of four, so that base64 can be cut there. */
const CELL_CHARS_MAX = 200;
const FILE_BYTES_MAX = 200e6;
const PART_CHARS = 1e6;

/** @param {number} number */
export const rowCount = (number) => `${count(number)} ${number === 1 ? "row" : "rows"}`;

/** @param {Value} it */
function preview(it) {
  const text = plain("base64" in it ? { ...it, base64: it.base64.slice(0, CELL_CHARS_MAX) } : it);
  return (text.length > CELL_CHARS_MAX ? `${text.slice(0, CELL_CHARS_MAX)}…` : text).replace(/\r?\n/g, "↵");
}

/**
 * @param {string} column
 * @param {Value} value
 * @param {() => void} [edit]
 */
function showWhole(column, value, edit) {
  const draft = () => {
    dialog.close();
    edit?.();
  };
  const heading = [h("h2", column), h("span.faint", value.type === "garbled" ? "text with invalid bytes" : value.type)];
  const dialog = modal(
    heading,
    edit && h("button", { onclick: draft }, "Draft an UPDATE"),
    h("pre.secret", plain(value)),
  );
}

/**
 * @param {Result} result
 * @param {(string | Node)[]} headings
 * @param {(row: number, column: number) => void} [edit]
 */
export function grid({ columns, rows }, headings = columns, edit = undefined) {
  const cells = rows.map((values, row) =>
    values.map((value, at) => {
      const onclick = () => showWhole(columns[at], value, edit && (() => edit(row, at)));
      return h(`button.value.${value.type}`, { onclick }, preview(value));
    }),
  );
  return h("div.grid", table(headings, cells));
}

/**
 * Writes each row as it arrives, so that only the file is held.
 * @param {import("./values.js").Format} format
 * @param {Source} source
 */
async function write(format, source) {
  let [file, part, rows] = [new Blob(), "", 0];
  /** @param {BlobPart[]} parts */
  const gather = (...parts) => {
    [file, part] = [new Blob(parts), ""];
    if (file.size > FILE_BYTES_MAX)
      throw new Error(`The rows take over ${bytes(FILE_BYTES_MAX)}. Select fewer, or export the database.`);
  };
  const columns = await source((row) => {
    part += format.row(row, rows++);
    if (part.length > PART_CHARS) gather(file, part);
  });
  gather(format.head(columns), file, part, format.tail);
  return { file, rows };
}

/**
 * A button for each format.
 * @param {HTMLElement} outcome
 * @param {(download: Download) => Promise<string>} work Gives what to tell the user.
 */
export function downloads(outcome, work) {
  const buttons = Object.entries(FORMATS).map(([ending, format]) => {
    /** @type {Download} */
    const download = async (name, source) => {
      const { file, rows } = await write(format, source);
      save(`${name}.${ending}`, file);
      return `Downloaded ${rowCount(rows)}.`;
    };
    return button("button", `Download ${ending.toUpperCase()}`, outcome, () => work(download));
  });
  return h("div.row.push", buttons);
}
