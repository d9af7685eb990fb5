// The interface of @libsql/client, for one database. Calls may overlap, and each has a stream of its own.

import { Endpoint } from "./endpoint.js";
import { failure } from "./errors.js";
import { isHangUp, isTooLong } from "./network.js";
import { begin, CLOSE, chain, execute, responseOf, resultsOf } from "./protocol.js";
import { onlyReads, settingOf, splitOf } from "./sql.js";
import { Streams } from "./streams.js";
import { Transaction } from "./transaction.js";
import { ResultSet, statementOf } from "./values.js";

/** @import { Config, InArgs, InStatement, TransactionMode } from "../types.js" */
/** @import { Answer, Request, Statement } from "./protocol.js" */

export class Client {
  protocol = "http";
  #streams;
  #intMode;

  /**
   * It sends nothing, so the start of a process wakes no database.
   * @param {Config} config
   * @param {import("./endpoint.js").Transport} [transport]
   */
  constructor(config, transport) {
    if (typeof config !== "object")
      throw new TypeError(`Expected client configuration as object, got ${typeof config}`);
    this.#intMode = config.intMode ?? "number";
    if (!["number", "bigint", "string"].includes(this.#intMode)) {
      throw new TypeError(`intMode must be "number", "bigint" or "string", and not "${this.#intMode}"`);
    }
    this.#streams = new Streams(new Endpoint(config, transport));
  }

  get closed() {
    return this.#streams.isClosed;
  }

  /**
   * @param {InStatement} given
   * @param {InArgs} [args]
   */
  async execute(given, args) {
    const statement = statementOf(given, args);
    const setting = settingOf(statement.sql);
    const result = setting
      ? await this.#streams.set(setting, statement)
      : (await this.#alone([execute(statement)], [statement], responseOf)).result;
    return new ResultSet(result, this.#intMode);
  }

  /** @param {string} sql */
  async executeMultiple(sql) {
    await this.#alone([{ type: "sequence", sql }], [{ sql }], responseOf);
  }

  /**
   * @param {(InStatement | [string, InArgs?])[]} statements
   * @param {TransactionMode} mode
   */
  async batch(statements, mode = "deferred") {
    return this.#atomically([begin(mode)], statements);
  }

  /** @param {InStatement[]} statements */
  async migrate(statements) {
    // The server takes a stream that closes with keys off, and has written nothing, for a program's mistake.
    const closing = ["ROLLBACK", "PRAGMA foreign_keys=on"].map((sql) => execute({ sql }));
    return this.#atomically([{ sql: "PRAGMA foreign_keys=off" }, begin("deferred")], statements, closing);
  }

  /** @param {TransactionMode} mode */
  async transaction(mode = "write") {
    this.#streams.requireOpen();
    return new Transaction(this.#streams, begin(mode), this.#intMode);
  }

  /** @returns {Promise<never>} */
  async sync() {
    throw failure("SYNC_NOT_SUPPORTED", "this driver keeps no local copy");
  }

  close() {
    this.#streams.isClosed = true;
  }

  reconnect() {
    this.#streams.isClosed = false;
  }

  /**
   * @template T
   * @param {Request[]} requests
   * @param {Statement[]} statements Those that the requests hold, but for a `COMMIT`.
   * @param {(answer: Answer) => T} read
   */
  async #alone(requests, statements, read) {
    const [streams, isQuery] = [this.#streams, statements.every((it) => onlyReads(it.sql))];
    /** @param {string | null} baton */
    const send = (baton) => streams.endpoint.post(baton, [...requests, CLOSE]);
    return streams.start(async (baton) => {
      try {
        return read(await send(baton));
      } catch (error) {
        if (isQuery && isTooLong(error)) {
          throw failure("RESPONSE_TOO_LARGE", "the result is too large for one answer; page through it", error);
        }
        // A proxy may close an idle connection just as a request sets out on it.
        if (!isQuery || !isHangUp(error)) throw error;
        return read(await send(baton));
      }
    }, !isQuery);
  }

  /**
   * If a statement fails, `COMMIT` doesn't run, and the stream's close rolls the transaction back.
   * @param {Statement[]} opening
   * @param {(InStatement | [string, InArgs?])[]} given
   * @param {Request[]} closing Requests that run whatever has happened, and may fail.
   */
  async #atomically(opening, given, closing = []) {
    const statements = given.map((it) => statementOf(it));
    const split = splitOf(statements.map((it) => it.sql));
    if (split) throw split;
    const request = chain(opening, [...statements, { sql: "COMMIT" }]);
    const results = await this.#alone([request, ...closing], [...opening, ...statements], (answer) =>
      resultsOf(answer, opening.length, statements.length),
    );
    return results.map((it) => new ResultSet(it, this.#intMode));
  }
}
