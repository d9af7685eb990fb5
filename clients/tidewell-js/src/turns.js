// Limits how many calls run at once.

export class Turns {
  #free;
  /** @type {Set<() => void>} */
  #waiting = new Set();

  /** @param {number} count */
  constructor(count) {
    this.#free = count;
  }

  /**
   * @template T
   * @param {() => Promise<T>} work
   */
  async take(work) {
    if (this.#free > 0) this.#free--;
    else await new Promise((resolve) => this.#waiting.add(() => resolve(undefined)));
    try {
      return await work();
    } finally {
      const [next] = this.#waiting;
      if (this.#waiting.delete(next)) next();
      else this.#free++;
    }
  }
}
