// The interface of @libsql/client, for one database. Calls may overlap, and each has a stream of its own.

import { Endpoint } from "./endpoint.js";
import { failure } from "./errors.js";
import { begin, CLOSE, chain, execute, responseOf, resultsOf } from "./protocol.js";
import { settingOf, splitOf } from "./sql.js";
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
      : (await this.#alone(execute(statement), responseOf)).result;
    return new ResultSet(result, this.#intMode);
  }

  /** @param {string} sql */
  async executeMultiple(sql) {
    await this.#alone({ type: "sequence", sql }, responseOf);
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
    return this.#atomically([{ sql: "PRAGMA foreign_keys=off" }, begin("deferred")], statements);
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
   * @param {Request} request
   * @param {(answer: Answer) => T} read
   */
  #alone(request, read) {
    const streams = this.#streams;
    return streams.start(async (baton) => read(await streams.endpoint.post(baton, [request, CLOSE])));
  }

  /**
   * If a statement fails, `COMMIT` doesn't run, and the stream's close rolls the transaction back.
   * @param {Statement[]} opening
   * @param {(InStatement | [string, InArgs?])[]} given
   */
  async #atomically(opening, given) {
    const statements = given.map((it) => statementOf(it));
    const split = splitOf(statements.map((it) => it.sql));
    if (split) throw split;
    const request = chain(opening, [...statements, { sql: "COMMIT" }]);
    const results = await this.#alone(request, (answer) => resultsOf(answer, opening.length, statements.length));
    return results.map((it) => new ResultSet(it, this.#intMode));
  }
}
