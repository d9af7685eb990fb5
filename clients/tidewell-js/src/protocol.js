// The messages of Hrana 3 in JSON, and batches whose steps each run only if all before them have succeeded.

import { fromServer, LibsqlBatchError } from "./errors.js";

/**
 * @typedef {{ type: "null" } | { type: "integer" | "text", value: string } | { type: "float", value: number }
 *   | { type: "blob", base64: string }} Cell
 * @typedef {{ sql: string, args?: Cell[], named_args?: { name: string, value: Cell }[] }} Statement
 * @typedef {{ message: string, code: string, extended_code?: string }} ServerError
 * @typedef {{ cols: { name: string | null, decltype: string | null }[], rows: Cell[][], affected_row_count: number,
 *   last_insert_rowid: string | null }} Rows
 * @typedef {{ step_results: (Rows | null)[], step_errors: (ServerError | null)[] }} Steps
 * @typedef {{ type: string, stmt?: Statement, sql?: string, batch?: { steps: object[] } }} Request
 * @typedef {{ result: Rows & Steps, is_autocommit: boolean }} Response Each request's has only its own fields.
 * @typedef {{ type: "ok", response: Response } | { type: "error", error: ServerError }} Result
 * @typedef {{ baton: string | null, results: Result[] }} Answer
 */

export const CLOSE = { type: "close" };
export const GET_AUTOCOMMIT = { type: "get_autocommit" };
/** As a transaction's first statement, it takes the place of the `BEGIN` that its mode has. */
export const TAKE_LOCK = "BEGIN EXCLUSIVE";
const IN_TRANSACTION = { type: "not", cond: { type: "is_autocommit" } };

/** @type {Record<string, string>} */
const BEGINS = {
  write: "BEGIN IMMEDIATE",
  immediate: "BEGIN IMMEDIATE",
  read: "BEGIN TRANSACTION READONLY",
  deferred: "BEGIN DEFERRED",
  exclusive: TAKE_LOCK,
  concurrent: "BEGIN CONCURRENT",
};

/**
 * @param {string} mode
 * @returns {Statement}
 */
export function begin(mode) {
  if (Object.hasOwn(BEGINS, mode)) return { sql: BEGINS[mode] };
  throw new RangeError(`a transaction's mode must be one of ${Object.keys(BEGINS).join(", ")}`);
}

/**
 * @param {Statement} stmt
 * @returns {Request}
 */
export function execute(stmt) {
  return { type: "execute", stmt };
}

/**
 * @param {Statement[]} opening Statements that end with a `BEGIN`, or none if the transaction is open.
 * @param {Statement[]} inside Statements that the server runs only while that transaction is open.
 * @returns {Request}
 */
export function chain(opening, inside) {
  const steps = [...opening, ...inside].map((stmt, at) => {
    /** @type {object[]} */
    const conds = at > 0 ? [{ type: "ok", step: at - 1 }] : [];
    if (at >= opening.length) conds.push(IN_TRANSACTION);
    return { stmt, condition: { type: "and", conds } };
  });
  return { type: "batch", batch: { steps } };
}

/**
 * The response to an answer's first request. It throws that request's error.
 * @param {Answer} answer
 */
export function responseOf({ results: [first] }) {
  if (first.type === "error") throw fromServer(first.error);
  return first.response;
}

/**
 * The results of the program's own statements in a chain. It throws unless every step has succeeded.
 * @param {Answer} answer
 * @param {number} from The step of its first statement.
 * @param {number} count
 */
export function resultsOf(answer, from, count) {
  const { step_results, step_errors } = responseOf(answer).result;
  const failed = step_results.indexOf(null);
  if (failed < 0) return /** @type {Rows[]} */ (step_results.slice(from, from + count));
  const [error, index] = [step_errors[failed], failed - from];
  if (error) throw fromServer(error, index >= 0 && index < count ? index : undefined);
  throw new LibsqlBatchError(
    "this statement did not run, since its transaction has ended",
    index,
    "TRANSACTION_CLOSED",
  );
}
