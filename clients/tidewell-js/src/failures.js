// Tells whether a program has caught the failures of its statements and tasks.

import { failure } from "./errors.js";
import { knowsOwners, listening, reported } from "./rejections.js";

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

/** Finds the failures of a transaction's statements that nothing has caught. */
export class Failures {
  /** @type {{ error: unknown, isHeard: () => boolean }[]} */
  #all = [];
  /** @type {Set<unknown>} */
  #unhandled = new Set();
  /** @type {{ error: unknown } | undefined} */
  #thrown;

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

  /**
   * A task that awaits a failure passes it on to a promise of its own, perhaps as another error.
   * @template T
   * @param {() => Promise<T>} work
   */
  during(work) {
    return listening((error, isOwn) => {
      if (isOwn) this.#thrown ??= { error };
      if (this.#all.length > 0) this.#unhandled.add(error);
    }, work);
  }

  async uncaught() {
    if (knowsOwners || this.#all.length > 0) await reported();
    const own = this.#all.find(({ error, isHeard }) => !isHeard() || this.#unhandled.has(error));
    if (own || this.#unhandled.size === 0) return own ?? this.#thrown;
    const why = "this transaction was rolled back, since an error that nothing caught followed a failed statement";
    return { error: failure("TRANSACTION_CLOSED", why, [...this.#unhandled][0]) };
  }
}
