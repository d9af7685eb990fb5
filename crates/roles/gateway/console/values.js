// @ts-check
// SQL values as text: for the page, for SQL and for downloads. Integers stay strings, so they keep every digit.

/**
 * @typedef {{type: "null"} | {type: "integer" | "text", value: string} | {type: "float", value: number}
 *   | {type: "blob", base64: string} | {type: "garbled", base64: string}} Value
 * A garbled value is text whose bytes aren't valid in the database's encoding.
 */

/** @param {number} value */
function real(value) {
  if (!Number.isFinite(value)) return value > 0 ? "1e999" : "-1e999";
  const digits = Object.is(value, -0) ? "-0" : String(value);
  return /[.e]/.test(digits) ? digits : `${digits}.0`;
}

/** @param {string} byte */
const hex = (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0");

/** Text as it is, and any other value as SQL writes it. @type {(it: Value) => string} */
export function plain(it) {
  if (it.type === "null") return "NULL";
  if (it.type === "blob") return `x'${Array.from(atob(it.base64), hex).join("")}'`;
  if (it.type === "garbled") return `CAST(${plain({ ...it, type: "blob" })} AS TEXT)`;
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
 * Reads a value of which any text was sent in hexadecimal.
 * @param {Value} it
 * @param {TextDecoder} decoder It must fail on invalid bytes.
 * @returns {Value}
 */
export function fromHex(it, decoder) {
  if (it.type !== "text") return it;
  const bytes = Uint8Array.from(it.value.match(/../g) ?? [], (pair) => Number.parseInt(pair, 16));
  try {
    return { type: "text", value: decoder.decode(bytes) };
  } catch {
    return { type: "garbled", base64: btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join("")) };
  }
}

const FORMULA = /^(?=['\p{Cc}]|[\s\p{Cc}]*[=+\-@])/u;
/**
 * Where a spreadsheet that splits at semicolons or tabs would start a cell with a formula, in spite of the quotes. A
 * list's item of plain words can call nothing, so it stays as it is.
 */
const INNER_FORMULA =
  /(?<=[;\t\r\n])(?='|(?:(?![\t\r\n])[\s\p{Cc}"])*(?!- [\p{L}\p{N} ,.]*[\p{L}\p{N}.](?:[\r\n]|$))[=+\-@])/gu;

/**
 * An apostrophe keeps a spreadsheet from taking text for a formula. One that is in such a place already gets another,
 * so that dropping one from each place always gives the text back.
 * @param {string} text
 */
const csvText = (text) => quoted(text.replace(INNER_FORMULA, "'").replace(FORMULA, "'"));

/** @param {Value} it */
const csvValue = (it) => (it.type === "text" ? csvText(it.value) : it.type === "null" ? "" : plain(it));

/** @param {Value} it */
function jsonValue(it) {
  if (it.type === "blob") return JSON.stringify({ base64: btoa(atob(it.base64)) });
  if (it.type === "garbled") return JSON.stringify({ text_base64: it.base64 });
  return it.type === "text" ? JSON.stringify(it.value) : it.type === "null" ? "null" : plain(it);
}

/** @typedef {{head: (columns: string[]) => string, row: (row: Value[], at: number) => string, tail: string}} Format */

/** @type {Record<string, Format>} */
export const FORMATS = {
  csv: {
    // Excel reads UTF-8 only after a byte order mark.
    head: (columns) => `\ufeff${columns.map(csvText).join()}\r\n`,
    row: (row) => `${row.map(csvValue).join()}\r\n`,
    tail: "",
  },
  json: {
    head: (columns) => `{"columns":${JSON.stringify(columns)},"rows":[`,
    row: (row, at) => `${at ? "," : ""}\n[${row.map(jsonValue).join()}]`,
    tail: "\n]}\n",
  },
};
