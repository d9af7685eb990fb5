// Starts each of a client's calls on a stream of its own, which has the PRAGMAs that the client has set.
//
// A baton carries a stream's settings, and costs the server nothing. So all streams start from one baton that has them.

import { failure, hasCode } from "./errors.js";
import { chain, execute, responseOf, resultsOf } from "./protocol.js";

/** @import { Endpoint } from "./endpoint.js" */
/** @import { Statement } from "./protocol.js" */

export class Streams {
  isClosed = false;
  /** @type {Map<string, Statement>} */
  #settings = new Map();
  /** @type {string | null} */
  #baton = null;
  /**
   * The last change of settings. Later calls wait for it, even if the program doesn't.
   * @type {Promise<unknown>}
   */
  #lastChange = Promise.resolve();

  /** @param {Endpoint} endpoint */
  constructor(endpoint) {
    this.endpoint = endpoint;
  }

  requireOpen() {
    if (this.isClosed) throw failure("CLIENT_CLOSED", "the client is closed");
  }

  /**
   * @template T
   * @param {(baton: string | null) => Promise<T>} work Sends a stream's first request. It may be called again.
   * @param {boolean} mayWait Whether it may wait for the write lock.
   */
  async start(work, mayWait) {
    this.requireOpen();
    await this.#lastChange;
    return this.#start(work, mayWait);
  }

  /**
   * Runs a PRAGMA that then holds for every later stream.
   * @param {string} name
   * @param {Statement} statement
   */
  set(name, statement) {
    this.requireOpen();
    const change = this.#lastChange.then(() =>
      this.#start(async (baton) => {
        const answer = await this.endpoint.post(baton, [execute(statement)]);
        const { result } = responseOf(answer);
        this.#baton = answer.baton;
        this.#settings.set(name, statement);
        return result;
      }, false),
    );
    this.#lastChange = change.catch(() => {});
    return change;
  }

  /**
   * A baton ends when its database is reset or the cluster's secrets are replaced. Its request has then not run.
   * @template T
   * @param {(baton: string | null) => Promise<T>} work
   * @param {boolean} mayWait
   */
  #start(work, mayWait) {
    return this.endpoint.start(async () => {
      const baton = this.#baton;
      try {
        return await work(baton);
      } catch (error) {
        if (baton === null || !hasCode(error, "STREAM_EXPIRED")) throw error;
      }
      const answer = await this.endpoint.post(null, [chain([...this.#settings.values()], [])]);
      resultsOf(answer, 0, 0);
      if (this.#baton === baton) this.#baton = answer.baton;
      return work(answer.baton);
    }, mayWait);
  }
}
