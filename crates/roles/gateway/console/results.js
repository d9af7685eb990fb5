// @ts-check
// Rows on the page: a grid whose cells open in full, and buttons that download them.

import { button, h, save, table } from "./dom.js";
import { count } from "./format.js";
import { FORMATS, plain } from "./values.js";

/**
 * @typedef {import("./sql.js").Result} Result
 * @typedef {import("./values.js").Value} Value
 */

/** A multiple of four, so that base64 can be cut there. */
const CELL_CHARS_MAX = 200;

/** @param {number} number */
export const rowCount = (number) => `${count(number)} ${number === 1 ? "row" : "rows"}`;

/** @param {Value} it */
function preview(it) {
  const text = plain(it.type === "blob" ? { ...it, base64: it.base64.slice(0, CELL_CHARS_MAX) } : it);
  return (text.length > CELL_CHARS_MAX ? `${text.slice(0, CELL_CHARS_MAX)}…` : text).replace(/\r?\n/g, "↵");
}

/**
 * @param {string} column
 * @param {Value} value
 * @param {() => void} [edit]
 */
function showWhole(column, value, edit) {
  const close = () => dialog.close();
  const draft = () => {
    close();
    edit?.();
  };
  const buttons = [
    edit && h("button", { onclick: draft }, "Draft an UPDATE"),
    h("button", { onclick: close }, "Close"),
  ];
  const head = h("div.row", h("h2", column), h("span.faint", value.type), h("div.row.push", buttons));
  const dialog = h("dialog.card", { onclose: () => dialog.remove() }, head, h("pre.secret", plain(value)));
  document.querySelector("main")?.append(dialog);
  dialog.showModal();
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
 * @param {string} name The file's, without its ending.
 * @param {HTMLElement} outcome
 * @param {() => Promise<Result>} whole
 */
export function downloads(name, outcome, whole) {
  const buttons = Object.entries(FORMATS).map(([ending, format]) =>
    button("button", `Download ${ending.toUpperCase()}`, outcome, async () => {
      const { columns, rows } = await whole();
      save(`${name}.${ending}`, new Blob(format(columns, rows)));
      return `Downloaded ${rowCount(rows.length)}.`;
    }),
  );
  return h("div.row.push", buttons);
}
