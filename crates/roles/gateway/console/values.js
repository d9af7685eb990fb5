// @ts-check
// SQL values as text: for the page, for SQL and for downloads. Integers stay strings, so they keep every digit.

/**
 * @typedef {{type: "null"} | {type: "integer" | "text", value: string} | {type: "float", value: number}
 *   | {type: "blob", base64: string}} Value
 */

/** @param {number} value */
function real(value) {
  if (!Number.isFinite(value)) return value > 0 ? "1e999" : "-1e999";
  const digits = Object.is(value, -0) ? "-0" : String(value);
  return /[.e]/.test(digits) ? digits : `${digits}.0`;
}

/** @param {string} byte */
const hex = (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0");

/** Text as it is, and any other value as SQL writes it. @param {Value} it */
export function plain(it) {
  if (it.type === "null") return "NULL";
  if (it.type === "blob") return `x'${Array.from(atob(it.base64), hex).join("")}'`;
  return it.type === "float" ? real(it.value) : it.value;
}

/** A name in SQL, or a field in CSV. @param {string} text */
export const quoted = (text) => `"${text.replaceAll('"', '""')}"`;

/** SQL can't hold a NUL, and a text box drops carriage returns, so those are escaped. @param {Value} it */
export function literal(it) {
  if (it.type !== "text") return plain(it);
  const text = `'${it.value.replaceAll("'", "''")}'`;
  if (!text.includes("\0") && !text.includes("\r")) return text;
  return `unistr(${text.replaceAll("\\", "\\\\").replaceAll("\0", "\\0000").replaceAll("\r", "\\000d")})`;
}

/** Where a spreadsheet that splits at semicolons or tabs would start a cell with a formula, in spite of the quotes. */
const INNER_FORMULA = /[;\t\r\n](?:(?![\t\r\n])[\s\p{Cc}"])*[=+\-@]/u;

/**
 * An apostrophe keeps a spreadsheet from taking text for a formula. Text that starts with one gets another, so that
 * dropping a first apostrophe always gives the text back. For that reason, nothing within the text can be escaped.
 * @param {string} text
 * @param {string} place
 */
function csvText(text, place) {
  if (INNER_FORMULA.test(text))
    throw new Error(`${place} has text that a spreadsheet could split, and run as a formula. Download JSON instead.`);
  return quoted(/^(['\p{Cc}]|[\s\p{Cc}]*[=+\-@])/u.test(text) ? `'${text}` : text);
}

/**
 * @param {Value} it
 * @param {string} place
 */
const csvValue = (it, place) => (it.type === "text" ? csvText(it.value, place) : it.type === "null" ? "" : plain(it));

/** @param {Value} it */
function jsonValue(it) {
  if (it.type === "blob") return JSON.stringify({ base64: btoa(atob(it.base64)) });
  return it.type === "text" ? JSON.stringify(it.value) : it.type === "null" ? "null" : plain(it);
}

/** @typedef {{head: (columns: string[]) => string, row: (row: Value[], at: number) => string, tail: string}} Format */

/** @type {Record<string, Format>} */
export const FORMATS = {
  csv: {
    // Excel reads UTF-8 only after a byte order mark.
    head: (columns) => `\ufeff${columns.map((it) => csvText(it, "A column's name")).join()}\r\n`,
    row: (row, at) => `${row.map((it) => csvValue(it, `Row ${at + 1}`)).join()}\r\n`,
    tail: "",
  },
  json: {
    head: (columns) => `{"columns":${JSON.stringify(columns)},"rows":[`,
    row: (row, at) => `${at ? "," : ""}\n[${row.map(jsonValue).join()}]`,
    tail: "\n]}\n",
  },
};
