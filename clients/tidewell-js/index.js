import { DatabaseError } from "@tursodatabase/serverless";

const MODES = ["deferred", "immediate", "exclusive", "concurrent"];

/**
 * Whether SQL refused the statement, in an answer that the driver has read. Any other failure may have lost the stream.
 * @param {unknown} error
 */
function isAnswer(error) {
  return error instanceof Error && "code" in error && /^(SQL|ARGS_)/.test(String(error.code));
}

/** @type {typeof import("./index.d.ts").transaction} */
export async function transaction(db, work, mode) {
  if (mode && !MODES.includes(mode)) throw new TypeError(`a transaction's mode must be one of ${MODES.join(", ")}`);
  const begin = db.transactionAsync(async (open) => {
    /** @type {Promise<unknown>} */
    let last = Promise.resolve();
    /** @type {{ error: unknown } | undefined} */
    let stop;
    let hasReturned = false;

    /**
     * @template {unknown[]} A
     * @template R
     * @param {(...args: A) => Promise<R>} method
     * @returns {(...args: A) => Promise<R>}
     */
    function queued(method) {
      return async (...args) => {
        const result = last.then(() => (stop ? Promise.reject(stop.error) : method.apply(open, args)));
        last = result.catch((error) => {
          if (hasReturned || !isAnswer(error)) stop ??= { error };
        });
        return await result;
      };
    }

    try {
      const { run, get, all, exec, batch } = open;
      const result = await work({
        run: queued(run),
        get: queued(get),
        all: queued(all),
        exec: queued(exec),
        batch: queued(batch),
      });
      // `work` can't answer for the statements that it didn't await, so any failure of theirs ends the transaction.
      hasReturned = true;
      let awaited;
      while (awaited !== last) {
        awaited = last;
        await awaited;
      }
      if (stop) throw stop.error;
      return result;
    } finally {
      stop ??= {
        error: new DatabaseError("this statement did not run, since its transaction has ended", "TRANSACTION_CLOSED"),
      };
      await last;
    }
  });
  return await (mode ? /** @type {any} */ (begin)[mode] : begin)();
}
