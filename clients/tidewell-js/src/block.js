// Runs a function as one transaction, through this driver or through Turso's serverless one.

import { failure, isSqlError } from "./errors.js";
import { Failures } from "./failures.js";
import { splitOf } from "./sql.js";

/** @import { Client, TransactionMode } from "../types.js" */
/** @typedef {(tx: Record<string, (...args: any[]) => Promise<unknown>>) => unknown} Work */

const SERVERLESS_MODES = ["deferred", "immediate", "exclusive", "concurrent"];
const ENDED = "this transaction has ended before its block, by one of its statements or by the server";
const LOST = "this transaction has ended before its block, since its stream was lost, as by a network error";

/** @param {string} why */
function closed(why) {
  return { error: failure("TRANSACTION_CLOSED", why) };
}

/**
 * @param {Client | { transactionAsync: (work: (open: any) => Promise<unknown>) => any }} db
 * @param {Work} work
 * @param {TransactionMode} [mode]
 */
export async function transaction(db, work, mode) {
  if ("transactionAsync" in db) {
    if (mode && !SERVERLESS_MODES.includes(mode)) {
      throw new TypeError(`a transaction's mode must be one of ${SERVERLESS_MODES.join(", ")}`);
    }
    const begin = db.transactionAsync((open) => {
      // That driver hides some network errors, and would go on in a new stream. No public field shows that.
      const whyEnded = () => (open.session?.inTransaction ? undefined : open.session?.baton === null ? LOST : ENDED);
      return guarded(open, ["run", "get", "all", "exec", "batch"], whyEnded, work);
    });
    return await (mode ? begin[mode] : begin)();
  }
  const open = await db.transaction(mode);
  try {
    const whyEnded = () => (open.closed ? ENDED : undefined);
    const result = await guarded(open, ["execute", "batch", "executeMultiple"], whyEnded, work);
    await open.commit();
    return result;
  } finally {
    if (!open.closed) await open.rollback();
  }
}

/**
 * Gives the result of `work`, or throws if its transaction must not commit.
 * @param {any} open A driver's transaction.
 * @param {string[]} methods Those that `work` may call. They run one at a time, in the order of the calls.
 * @param {() => string | undefined} whyEnded
 * @param {Work} work
 */
async function guarded(open, methods, whyEnded, work) {
  const failures = new Failures();
  /** @type {Promise<unknown>} */
  let last = Promise.resolve();
  /** @type {{ error: unknown } | undefined} */
  let stop;
  /** @type {{ error: unknown } | undefined} */
  let straggler;
  let hasReturned = false;

  function checkStream() {
    const why = whyEnded();
    if (why) stop ??= closed(why);
  }

  /**
   * @param {string} method
   * @param {any[]} args
   */
  function enqueue(method, args) {
    let isAwaited = false;
    const result = last.then(() => {
      const error = splitOf([args[0]].flat().map((it) => String(it?.sql ?? (Array.isArray(it) ? it[0] : it))));
      if (error) stop ??= { error };
      return stop ? Promise.reject(stop.error) : open[method](...args);
    });
    const succeed = () => {
      if (hasReturned && isAwaited) {
        straggler ??= closed("this transaction was rolled back, since its block didn't await one of its tasks");
      }
    };
    const fail = (/** @type {unknown} */ error) => {
      if (hasReturned || !isSqlError(error)) stop ??= { error };
    };
    last = result.then(succeed, fail).then(checkStream);
    return failures.watch(result, () => {
      isAwaited = true;
    });
  }

  async function run() {
    const result = await work(Object.fromEntries(methods.map((name) => [name, (...args) => enqueue(name, args)])));
    // `work` can't answer for the statements that it didn't await, so any failure of theirs ends the transaction.
    // So does a task that still waits for one, since nothing tells when that task has sent its last.
    hasReturned = true;
    let awaited;
    while (awaited !== last) {
      awaited = last;
      await awaited;
      const uncaught = await failures.uncaught();
      stop ??= uncaught;
    }
    stop ??= straggler;
    if (stop) throw stop.error;
    return result;
  }

  try {
    return await failures.during(run);
  } finally {
    stop ??= closed("this statement did not run, since its transaction has ended");
    await last;
  }
}
