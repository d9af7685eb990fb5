// Errors, under the names and with the fields that programs know from @libsql/client.

/** @import { ServerError } from "./protocol.js" */

/** @type {Record<string, number | undefined>} */
const RAW_CODES = {
  SQLITE_ERROR: 1,
  SQLITE_UNKNOWN: 1,
  SQL_INPUT_ERROR: 1,
  SQL_PARSE_ERROR: 1,
  SQLITE_BUSY: 5,
  SQLITE_LOCKED: 6,
  SQLITE_NOMEM: 7,
  SQLITE_READONLY: 8,
  SQLITE_INTERRUPT: 9,
  SQLITE_FULL: 13,
  SQLITE_TOOBIG: 18,
  SQLITE_CONSTRAINT: 19,
  SQLITE_MISMATCH: 20,
  SQLITE_AUTH: 23,
  SQLITE_CONSTRAINT_CHECK: 275,
  SQLITE_BUSY_SNAPSHOT: 517,
  SQLITE_CONSTRAINT_FOREIGNKEY: 787,
  SQLITE_CONSTRAINT_NOTNULL: 1299,
  SQLITE_CONSTRAINT_PRIMARYKEY: 1555,
  SQLITE_CONSTRAINT_TRIGGER: 1811,
  SQLITE_CONSTRAINT_UNIQUE: 2067,
  SQLITE_CONSTRAINT_ROWID: 2579,
  SQLITE_CONSTRAINT_DATATYPE: 3091,
};

/** Prisma keeps only an error's message. */
export const CONFLICT = /database is locked: (this transaction conflicts|another transaction committed after)/;

export class LibsqlError extends Error {
  /** A `file:` URL's errors are those of libSQL's own client. @param {unknown} error */
  static [Symbol.hasInstance](error) {
    // biome-ignore-start lint/complexity/noThisInStatic: a subclass inherits this.
    if (Object.prototype.isPrototypeOf.call(this.prototype, Object(error))) return true;
    const names = this === LibsqlError ? ["LibsqlError", "LibsqlBatchError"] : [this.name];
    // biome-ignore-end lint/complexity/noThisInStatic: see above.
    return error instanceof Error && names.includes(error.name);
  }

  /**
   * @param {string} message
   * @param {string} code
   * @param {string} [extendedCode]
   * @param {number} [rawCode]
   * @param {unknown} [cause]
   */
  constructor(message, code, extendedCode, rawCode, cause) {
    super(`${code}: ${message}`, cause === undefined ? undefined : { cause });
    this.name = "LibsqlError";
    this.code = code;
    this.extendedCode = extendedCode;
    this.rawCode = rawCode;
    /** @type {number | undefined} */
    this.retryAfterMs = undefined;
  }
}

export class LibsqlBatchError extends LibsqlError {
  /**
   * @param {string} message
   * @param {number} statementIndex
   * @param {string} code
   * @param {string} [extendedCode]
   * @param {number} [rawCode]
   * @param {unknown} [cause]
   */
  constructor(message, statementIndex, code, extendedCode, rawCode, cause) {
    super(message, code, extendedCode, rawCode, cause);
    this.name = "LibsqlBatchError";
    this.statementIndex = statementIndex;
  }
}

/**
 * An error of the driver's own.
 * @param {string} code
 * @param {string} message
 * @param {unknown} [cause]
 */
export function failure(code, message, cause) {
  return new LibsqlError(message, code, undefined, undefined, cause);
}

/**
 * @param {ServerError} sent
 * @param {number} [index] The statement's place in its batch.
 */
export function fromServer({ message: said, code, extended_code: extended }, index) {
  // This driver has no cursors.
  const message = code === "RESPONSE_TOO_LARGE" ? said.replace(", or use a cursor", "") : said;
  const raw = RAW_CODES[extended ?? code] ?? RAW_CODES[code];
  const error =
    index === undefined
      ? new LibsqlError(message, code, extended, raw)
      : new LibsqlBatchError(message, index, code, extended, raw);
  if (code === "OVERLOADED" || code === "UNAVAILABLE") {
    error.retryAfterMs = Number(/retry after (\d+) ms$/.exec(message)?.[1] ?? 1000);
  }
  return error;
}

/**
 * @param {unknown} error
 * @param {string[]} codes
 * @returns {error is LibsqlError}
 */
export function hasCode(error, ...codes) {
  return error instanceof LibsqlError && codes.includes(error.code);
}

/**
 * Whether SQL refused the statement, in an answer that the driver has read. Any other failure may have lost the stream.
 * A conflict doesn't count, since all of its transaction must run again.
 * @param {unknown} error
 */
export function isSqlError(error) {
  if (!(error instanceof Error && "code" in error)) return false;
  return /^(SQL|ARGS_)/.test(String(error.code)) && !CONFLICT.test(error.message);
}
