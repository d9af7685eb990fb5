// Runs a transaction's function again after a conflict.

import { transaction } from "./block.js";
import { CONFLICT } from "./errors.js";
import { TAKE_LOCK } from "./protocol.js";

/** The last one takes the write lock as it begins, so it can't conflict. */
const TRIES = 3;
const CAUSES_MAX = 8;

/**
 * Whether it is a conflict, or was caused by one. Its transaction has then stored nothing.
 * @param {any} error
 */
function isConflict(error) {
  let causes = "";
  for (let cause = error, depth = 0; cause instanceof Error && depth < CAUSES_MAX; cause = cause.cause, depth++) {
    const { message, meta } = /** @type {any} */ (cause);
    // For a statement, Prisma reports it as a time-out.
    causes += `${message}\n${meta?.driverAdapterError?.cause?.originalMessage}\n`;
  }
  return CONFLICT.test(causes) && !causes.includes("OUTCOME_UNKNOWN");
}

/**
 * An ORM chooses its own `BEGIN`. This driver sends that with the first statement, which may ask for the lock instead.
 * @param {any} db
 * @param {(tx: any) => unknown} work
 * @param {any} options
 * @param {boolean} locks
 */
function tryOnce(db, work, options, locks) {
  /** @param {string} method The ORM's call for a raw statement. */
  const locking = (method) => async (/** @type {any} */ tx) => {
    if (locks) await tx[method](TAKE_LOCK);
    return work(tx);
  };
  if (typeof db.$transaction === "function") return db.$transaction(locking("$executeRawUnsafe"), options);
  if (db.$client) return db.transaction(locking("run"), options);
  if ("transactionAsync" in db || "executeMultiple" in db) return transaction(db, work, locks ? "exclusive" : options);
  throw new TypeError("retryTransaction takes a client, a connection, or the database of Drizzle or Prisma");
}

/**
 * @param {unknown} db
 * @param {(tx: any) => unknown} work
 * @param {unknown} [options]
 * @returns {Promise<any>}
 */
export async function retryTransaction(db, work, options) {
  for (let tries = 1; ; tries++) {
    try {
      return await tryOnce(db, work, options, tries === TRIES);
    } catch (error) {
      if (tries === TRIES || !isConflict(error)) throw error;
    }
  }
}
