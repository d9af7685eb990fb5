import { DatabaseError } from "@tursodatabase/serverless";

const MODES = ["deferred", "immediate", "exclusive", "concurrent"];
// Kept from the start, since a test may replace the timers with ones that never fire.
const { setTimeout } = globalThis;

/**
 * Whether SQL refused the statement, in an answer that the driver has read. Any other failure may have lost the stream.
 * @param {unknown} error
 */
function isAnswer(error) {
  return error instanceof Error && "code" in error && /^(SQL|ARGS_)/.test(String(error.code));
}

/** @param {string} why */
function closed(why) {
  return { error: new DatabaseError(why, "TRANSACTION_CLOSED") };
}

const QUOTED_OR_COMMENT = /'[^']*'?|"[^"]*"?|`[^`]*`?|\[[^\]]*\]?|--[^\n]*|\/\*.*?(?:\*\/|$)/gs;
const TRIGGER = /\bCREATE\s+(?:TEMP\w*\s+)?TRIGGER\b.*?(?:;\s*END\b|$)/gis;

/**
 * Whether a script or a batch would commit, or go on after a rollback. Its answer would show that too late, or never.
 * @param {any} given
 */
function splitsTransaction(given) {
  const statements = [given]
    .flat()
    .map((statement) => String(statement?.sql ?? statement))
    .flatMap((sql) => sql.replace(QUOTED_OR_COMMENT, " ").replace(TRIGGER, "CREATE").split(";"))
    .filter((sql) => sql.trim());
  const rollsBack = (/** @type {string} */ sql) => /^\s*ROLLBACK\b/i.test(sql) && !/\sTO\s/i.test(sql);
  return statements.some((sql) => /^\s*(?:COMMIT|END)\b/i.test(sql)) || statements.slice(0, -1).some(rollsBack);
}

/**
 * `await` calls the `then` of a subclass, though not that of a plain promise.
 * @template T
 * @extends {Promise<T>}
 */
class Watched extends Promise {
  static get [Symbol.species]() {
    return Promise;
  }
}

/**
 * @typedef {(name: string, listener: (error: unknown) => void) => void} Subscription
 * @typedef {{ prependListener: Subscription, off: Subscription, listenerCount: (name: string) => number }} Emitter
 */

/** Finds the failures of a transaction's statements that nothing has caught. */
class Failures {
  /** @type {{ error: unknown, isHeard: () => boolean }[]} */
  #all = [];
  /** @type {Set<unknown>} */
  #unhandled = new Set();
  /** @type {(() => void) | undefined} */
  #stopListening;

  /**
   * Gives a promise like `promise`, and watches that and all that are chained to it.
   * @template T
   * @param {Promise<T>} promise
   * @param {() => void} onAwait Called when something is to go on from its success.
   * @returns {Promise<T>}
   */
  watch(promise, onAwait) {
    let isHeard = false;
    /** @type {Promise<T>} */
    const watched = new Watched((resolve, reject) => {
      promise.then(resolve, (error) => {
        this.#all.push({ error, isHeard: () => isHeard });
        this.#stopListening ??= this.#listen();
        reject(error);
      });
    });
    const then = watched.then.bind(watched);
    // biome-ignore lint/suspicious/noThenProperty: it is a promise.
    watched.then = (onSuccess, onFailure) => {
      isHeard = true;
      if (onSuccess) onAwait();
      return this.watch(then(onSuccess, onFailure), onAwait);
    };
    return watched;
  }

  /** A task that awaits a failure passes it on to a promise of its own, perhaps as another error. Only the runtime sees that. */
  #listen() {
    const scope = /** @type {Partial<EventTarget> & { process?: Partial<Emitter> }} */ (globalThis);
    const note = (/** @type {unknown} */ error) => void this.#unhandled.add(error);
    const noteEvent = (/** @type {Event} */ event) => note("reason" in event && event.reason);
    const [{ process }, name] = [scope, "unhandledRejection"];
    const noteRejection = (/** @type {unknown} */ error) => {
      note(error);
      process?.off?.(name, noteRejection);
      // With no listener Node would have ended or warned, as its options say.
      if (!process?.listenerCount?.(name)) Promise.reject(error);
    };
    process?.prependListener?.(name, noteRejection);
    scope.addEventListener?.("unhandledrejection", noteEvent);
    return () => {
      process?.off?.(name, noteRejection);
      scope.removeEventListener?.("unhandledrejection", noteEvent);
    };
  }

  async uncaught() {
    // Runtimes report unhandled rejections between turns of the event loop.
    if (this.#all.length > 0) await new Promise((resolve) => setTimeout(resolve, 0));
    const own = this.#all.find(({ error, isHeard }) => !isHeard() || this.#unhandled.has(error));
    if (own || this.#unhandled.size === 0) return own;
    const doubt = closed(
      "this transaction was rolled back, since an error that nothing caught followed a failed statement",
    );
    Object.assign(doubt.error, { cause: [...this.#unhandled][0] });
    return doubt;
  }

  close() {
    this.#stopListening?.();
    this.#stopListening = () => {};
  }
}

/** @type {typeof import("./index.d.ts").transaction} */
export async function transaction(db, work, mode) {
  if (mode && !MODES.includes(mode)) throw new TypeError(`a transaction's mode must be one of ${MODES.join(", ")}`);
  const begin = db.transactionAsync(async (open) => {
    const failures = new Failures();
    /** @type {Promise<unknown>} */
    let last = Promise.resolve();
    /** @type {{ error: unknown } | undefined} */
    let stop;
    /** @type {{ error: unknown } | undefined} */
    let straggler;
    let hasReturned = false;

    /** The driver hides some network errors, and would go on in a new stream. No public field shows that. */
    function checkStream() {
      const { session } = /** @type {any} */ (open);
      if (session?.inTransaction === true) return;
      stop ??= closed(
        session?.baton === null
          ? "this transaction has ended before its block, since its stream was lost, as by a network error"
          : "this transaction has ended before its block, by one of its statements or by the server",
      );
    }

    /**
     * @template {unknown[]} A
     * @template R
     * @param {(...args: A) => Promise<R>} method
     * @returns {(...args: A) => Promise<R>}
     */
    function queued(method) {
      return (...args) => {
        let isAwaited = false;
        const result = last.then(() => {
          if (splitsTransaction(args[0])) {
            stop ??= closed(
              "this transaction was rolled back, since only its block may end it. Leave out COMMIT and ROLLBACK",
            );
          }
          return stop ? Promise.reject(stop.error) : method.apply(open, args);
        });
        const succeed = () => {
          if (hasReturned && isAwaited) {
            straggler ??= closed("this transaction was rolled back, since its block didn't await one of its tasks");
          }
        };
        const fail = (/** @type {unknown} */ error) => {
          if (hasReturned || !isAnswer(error)) stop ??= { error };
        };
        last = result.then(succeed, fail).then(checkStream);
        return failures.watch(result, () => {
          isAwaited = true;
        });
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
    } finally {
      stop ??= closed("this statement did not run, since its transaction has ended");
      await last;
      failures.close();
    }
  });
  return await (mode ? /** @type {any} */ (begin)[mode] : begin)();
}
