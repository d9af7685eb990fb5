// Turns a program's statements into the protocol's, and the protocol's rows into a program's.

/** @import { InArgs, InStatement, InValue, IntMode, Row, Value } from "../types.js" */
/** @import { Cell, Rows, Statement } from "./protocol.js" */

/** Few enough for the arguments of one call. */
const BYTES_AT_ONCE = 8192;

/** @param {Uint8Array} bytes */
function toBase64(bytes) {
  let text = "";
  for (let at = 0; at < bytes.length; at += BYTES_AT_ONCE) {
    text += Reflect.apply(String.fromCharCode, null, bytes.subarray(at, at + BYTES_AT_ONCE));
  }
  return btoa(text);
}

/** @param {string} base64 */
export function fromBase64(base64) {
  const text = atob(base64);
  const bytes = new Uint8Array(text.length);
  for (let at = 0; at < text.length; at++) bytes[at] = text.charCodeAt(at);
  return bytes.buffer;
}

/**
 * A number is sent as a real, which is what it is in JavaScript. A bigint is sent as an integer.
 * @param {InValue} value
 * @returns {Cell}
 */
function encode(value) {
  switch (typeof value) {
    case "string":
      return { type: "text", value };
    case "number":
      if (Number.isFinite(value)) return { type: "float", value };
      throw new RangeError("Only finite numbers (not Infinity or NaN) can be passed as arguments");
    case "bigint":
      if (BigInt.asIntN(64, value) === value) return { type: "integer", value: String(value) };
      throw new RangeError("this bigint is too large to be represented as a 64-bit integer");
    case "boolean":
      return { type: "integer", value: value ? "1" : "0" };
  }
  if (value === null) return { type: "null" };
  if (value instanceof Date) return encode(value.valueOf());
  if (value instanceof ArrayBuffer) return encode(new Uint8Array(value));
  if (ArrayBuffer.isView(value)) {
    return { type: "blob", base64: toBase64(new Uint8Array(value.buffer, value.byteOffset, value.byteLength)) };
  }
  throw new TypeError(`Unsupported type of value: ${typeof value}. Pass a string, number, bigint, bytes or null`);
}

/**
 * @param {Cell} cell
 * @param {IntMode} intMode
 * @returns {Value}
 */
function decode(cell, intMode) {
  if (cell.type === "null") return null;
  if (cell.type === "blob") return fromBase64(cell.base64);
  if (cell.type !== "integer" || intMode === "string") return cell.value;
  if (intMode === "bigint") return BigInt(cell.value);
  const number = Number(cell.value);
  if (Number.isSafeInteger(number)) return number;
  throw new RangeError(`${cell.value} is too large to be safely represented as a number. Set intMode to "bigint"`);
}

/**
 * @param {InStatement | [string, InArgs?]} given
 * @param {InArgs} [args]
 * @returns {Statement}
 */
export function statementOf(given, args) {
  const [sql, values] =
    typeof given === "string" ? [given, args] : Array.isArray(given) ? given : [given.sql, given.args];
  if (typeof sql !== "string") throw new TypeError("a statement must be a string, or an object with sql and args");
  if (values === undefined) return { sql };
  if (Array.isArray(values)) return { sql, args: Array.from(values, encode) };
  if (Object.prototype.toString.call(values) !== "[object Object]") {
    throw new TypeError("a statement's arguments must be an array, or an object with a value for each name");
  }
  return { sql, named_args: Object.entries(values).map(([name, value]) => ({ name, value: encode(value) })) };
}

export class ResultSet {
  /**
   * @param {Rows} result
   * @param {IntMode} intMode
   */
  constructor(result, intMode) {
    const columns = result.cols.map((it) => it.name ?? "");
    this.columns = columns;
    this.columnTypes = result.cols.map((it) => it.decltype ?? "");
    // Only names are enumerable, and the first column of a name has it. A row's length and indexes outrank names.
    const places = new Set(["length", ...columns.map((_, at) => String(at))]);
    const isNamed = columns.map((name, at) => columns.indexOf(name) === at && !places.has(name));
    this.rows = result.rows.map((cells) => {
      const row = /** @type {Row} */ (Object.defineProperty({}, "length", { value: cells.length }));
      for (let at = 0; at < cells.length; at++) {
        const [name, value] = [columns[at], decode(cells[at], intMode)];
        Object.defineProperty(row, at, { value });
        // Assigning is twice as fast as defining, but to this name it would set the prototype.
        if (isNamed[at] && name === "__proto__") Object.defineProperty(row, name, { value, enumerable: true });
        else if (isNamed[at]) row[name] = value;
      }
      return row;
    });
    this.rowsAffected = result.affected_row_count;
    this.lastInsertRowid = result.last_insert_rowid === null ? undefined : BigInt(result.last_insert_rowid);
  }

  toJSON() {
    const plain = (/** @type {Value} */ it) =>
      typeof it === "bigint" ? String(it) : it instanceof ArrayBuffer ? toBase64(new Uint8Array(it)) : it;
    return {
      columns: this.columns,
      columnTypes: this.columnTypes,
      rows: this.rows.map((row) => Array.from(row, plain)),
      rowsAffected: this.rowsAffected,
      lastInsertRowid: this.lastInsertRowid?.toString() ?? null,
    };
  }
}
