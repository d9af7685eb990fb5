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

/**
 * An apostrophe keeps a spreadsheet from taking text for a formula. Text that starts with one gets another, so that
 * dropping a first apostrophe always gives the text back.
 * @param {string} text
 */
const csvText = (text) => quoted(/^(\s*[=+\-@]|['\t\r\n])/.test(text) ? `'${text}` : text);

/** @param {Value} it */
const csvValue = (it) => (it.type === "text" ? csvText(it.value) : it.type === "null" ? "" : plain(it));

/** @param {Value} it */
function jsonValue(it) {
  if (it.type === "blob") return JSON.stringify({ base64: btoa(atob(it.base64)) });
  return it.type === "text" ? JSON.stringify(it.value) : it.type === "null" ? "null" : plain(it);
}

/** Each gives a file's parts. @type {Record<string, (columns: string[], rows: Value[][]) => string[]>} */
export const FORMATS = {
  // Excel reads UTF-8 only after a byte order mark.
  csv: (columns, rows) => [
    `\ufeff${columns.map(csvText).join()}\r\n`,
    ...rows.map((row) => `${row.map(csvValue).join()}\r\n`),
  ],
  json: (columns, rows) => [
    `{"columns":${JSON.stringify(columns)},"rows":[`,
    ...rows.map((row, at) => `${at ? "," : ""}\n[${row.map(jsonValue).join()}]`),
    "\n]}\n",
  ],
};
