// Tells whether a program has caught the failures of its statements.

import { sleep } from "./endpoint.js";
import { failure } from "./errors.js";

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
export class Failures {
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
    if (this.#all.length > 0) await sleep(0);
    const own = this.#all.find(({ error, isHeard }) => !isHeard() || this.#unhandled.has(error));
    if (own || this.#unhandled.size === 0) return own;
    const why = "this transaction was rolled back, since an error that nothing caught followed a failed statement";
    return { error: failure("TRANSACTION_CLOSED", why, [...this.#unhandled][0]) };
  }

  close() {
    this.#stopListening?.();
    this.#stopListening = () => {};
  }
}
