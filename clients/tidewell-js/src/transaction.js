// A transaction that is sent a statement at a time.
//
// No part of it can commit alone: the server runs each statement only while the transaction is open, one lost answer
// ends it, and `COMMIT` is sent by itself.

import { sleep } from "./endpoint.js";
import { failure, hasCode, isSqlError } from "./errors.js";
import { CLOSE, chain, execute, GET_AUTOCOMMIT, responseOf, resultsOf, TAKE_LOCK } from "./protocol.js";
import { reported } from "./rejections.js";
import { onlyReads, splitOf } from "./sql.js";
import { ResultSet, statementOf } from "./values.js";

/** @import { InArgs, InStatement, IntMode } from "../types.js" */
/** @import { Answer, Request, Statement } from "./protocol.js" */
/** @import { Streams } from "./streams.js" */

/** The pauses before each repeat of a `COMMIT` that got no answer. */
const REPEAT_AFTER_MS = [50, 250, 1000];
/** No repeat is begun after the earlier ones have taken this long. */
const REPEATS_MS_MAX = 5000;

/** @param {Answer} answer */
function isInTransaction({ results }) {
  const last = results[results.length - 1];
  return last.type === "ok" && last.response.is_autocommit === false;
}

export class Transaction {
  #streams;
  #intMode;
  /** @type {Statement | undefined} It goes with the first statement. */
  #begin;
  /** @type {string | null} Present while the server may hold the transaction. */
  #baton = null;
  /** @type {{ cause?: unknown } | undefined} */
  #end;
  /** The program has called `close`, which takes effect after its earlier calls. */
  #isClosing = false;
  /** @type {Promise<unknown>} */
  #last = Promise.resolve();

  /**
   * @param {Streams} streams
   * @param {Statement} begin
   * @param {IntMode} intMode
   */
  constructor(streams, begin, intMode) {
    this.#streams = streams;
    this.#begin = begin;
    this.#intMode = intMode;
  }

  get closed() {
    return this.#isClosing || this.#hasEnded();
  }

  /**
   * @param {InStatement} statement
   * @param {InArgs} [args]
   */
  async execute(statement, args) {
    return (await this.#run([statementOf(statement, args)]))[0];
  }

  /** @param {(InStatement | [string, InArgs?])[]} statements */
  async batch(statements) {
    return this.#run(statements.map((it) => statementOf(it)));
  }

  /** @param {string} sql */
  executeMultiple(sql) {
    return this.#inTurn([sql], async () => {
      // A script has no conditions, so it is sent only into a transaction that is known to be open.
      if (this.#begin) await this.#open([]);
      this.#requireOpen();
      await this.#send(this.#baton, { type: "sequence", sql }, responseOf);
    });
  }

  commit() {
    return this.#inTurn([], async () => {
      const baton = this.#baton;
      [this.#end, this.#baton] = [{}, null];
      if (baton) await this.#commit(baton);
    });
  }

  /** It never fails: the server ends a transaction whose client is silent, and nothing else can commit it. */
  async rollback() {
    this.#last = this.#last.then(() => this.#abandon());
    await this.#last;
    // Older Kysely has a queue of statements, and sends what is left of it outside the transaction once this returns.
    await reported();
  }

  close() {
    this.#isClosing = true;
    void this.rollback();
  }

  #hasEnded() {
    return this.#end !== undefined || this.#streams.isClosed;
  }

  #requireOpen() {
    if (!this.#hasEnded()) return;
    const cause = this.#end?.cause;
    const why = cause instanceof Error ? `, since an earlier statement failed with ${cause.message}` : "";
    throw failure("TRANSACTION_CLOSED", `the transaction is closed${why}`, cause);
  }

  /**
   * Calls run one at a time, in their order.
   * @template T
   * @param {string[]} texts
   * @param {() => Promise<T>} work
   */
  #inTurn(texts, work) {
    const result = this.#last.then(async () => {
      try {
        this.#requireOpen();
        const split = splitOf(texts);
        if (!split) return await work();
        this.#end = {};
        throw split;
      } catch (error) {
        // Only after an error of SQL's is the transaction what the program takes it for.
        if (this.#hasEnded() || !this.#baton || !isSqlError(error)) await this.#abandon(error);
        throw error;
      }
    });
    this.#last = result.catch(() => {});
    return result;
  }

  /** @param {Statement[]} statements */
  async #run(statements) {
    const results = await this.#inTurn(
      statements.map((it) => it.sql),
      async () =>
        this.#begin
          ? this.#open(statements)
          : this.#send(this.#baton, chain([], statements), (answer) => resultsOf(answer, 0, statements.length)),
    );
    return results.map((it) => new ResultSet(it, this.#intMode));
  }

  /** @param {Statement[]} statements */
  #open(statements) {
    const begin = /** @type {Statement} */ (this.#begin);
    const locks = statements[0]?.sql === TAKE_LOCK && !begin.sql.endsWith("READONLY");
    const request = locks ? chain(statements.slice(0, 1), statements.slice(1)) : chain([begin], statements);
    this.#begin = undefined;
    const mayWait = ![begin, ...statements].every((it) => onlyReads(it.sql));
    return this.#streams.start(async (baton) => {
      // A try that was refused may have left its transaction behind.
      await this.#release();
      this.#end = undefined;
      return this.#send(baton, request, (answer) => resultsOf(answer, locks ? 0 : 1, statements.length));
    }, mayWait);
  }

  /**
   * No such request holds a `COMMIT`, so the transaction is never in doubt, though the server may not know that.
   * @template T
   * @param {string | null} baton
   * @param {Request} request
   * @param {(answer: Answer) => T} read
   */
  async #send(baton, request, read) {
    try {
      const answer = await this.#streams.endpoint.post(baton, [request, GET_AUTOCOMMIT]);
      this.#baton = answer.baton;
      if (!isInTransaction(answer) || !answer.baton) this.#end = {};
      return read(answer);
    } catch (error) {
      if (!hasCode(error, "OUTCOME_UNKNOWN")) throw error;
      const why = `nothing was committed, since the transaction has lost a request (${error.message.slice(error.code.length + 2)})`;
      throw failure("TRANSACTION_ABORTED", why, error.cause);
    }
  }

  /**
   * The server commits at most once. It answers a repeat with success only if it knows that the transaction committed,
   * and with `TRANSACTION_ABORTED` only if it knows that it didn't. Any other answer settles nothing.
   * @param {string} baton
   */
  async #commit(baton) {
    /** @param {string} sql */
    const send = async (sql) => void responseOf(await this.#streams.endpoint.post(baton, [execute({ sql }), CLOSE]));
    let doubt;
    try {
      return await send("COMMIT");
    } catch (error) {
      if (!hasCode(error, "OUTCOME_UNKNOWN")) throw error;
      doubt = error;
    }
    const end = Date.now() + REPEATS_MS_MAX;
    for (const ms of REPEAT_AFTER_MS) {
      if (Date.now() + ms > end) break;
      await sleep(ms);
      try {
        return await send("COMMIT /* repeated */");
      } catch (error) {
        if (hasCode(error, "TRANSACTION_ABORTED")) throw error;
      }
    }
    throw doubt;
  }

  /** @param {unknown} [cause] */
  async #abandon(cause) {
    this.#end = { cause: this.#end?.cause ?? (hasCode(cause, "TRANSACTION_CLOSED") ? undefined : cause) };
    await this.#release();
  }

  async #release() {
    const baton = this.#baton;
    this.#baton = null;
    if (baton) await this.#streams.endpoint.post(baton, [execute({ sql: "ROLLBACK" }), CLOSE]).catch(() => {});
  }
}
