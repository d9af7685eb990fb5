// An embedded replica of libSQL's client, kept from the calls that would damage its file.
//
// That client runs some writes on the local file, whose later pulls then fail or give wrong rows. Its timer outlives
// the connection that it replaces after a failed rollback, so that two of them pull into one file.

import { writesFile } from "./sql.js";
import { Turns } from "./turns.js";

/** @import { Client, Config, InArgs, InStatement, TransactionMode } from "../types.js" */

/** The longest delay that `setTimeout` takes. */
const DELAY_MS_MAX = 2 ** 31 - 1;

/** @implements {Client} */
export class Replica {
  protocol = "file";
  #local;
  #server;
  #config;
  /** The local client runs its calls in their order, and those that go to the server keep to that. */
  #turns = new Turns(1);
  /** @type {NodeJS.Timeout | undefined} */
  #timer;

  /**
   * @param {Config} config
   * @param {(config: Config) => Client} openLocal
   * @param {Client} server
   */
  constructor(config, openLocal, server) {
    this.#config = config;
    this.#server = server;
    this.#local = openLocal({ ...config, syncInterval: undefined });
    this.#pullLater();
  }

  get closed() {
    return this.#local.closed;
  }

  /**
   * @param {InStatement} statement
   * @param {InArgs} [args]
   */
  async execute(statement, args) {
    const sql = typeof statement === "string" ? statement : statement.sql;
    return this.#on(writesFile(sql) === "locally", (it) => it.execute(statement, args));
  }

  /**
   * One statement that the local client keeps to itself makes it run the whole script locally.
   * @param {string} sql
   */
  async executeMultiple(sql) {
    return this.#on(writesFile(sql) !== "no", (it) => it.executeMultiple(sql));
  }

  /**
   * The local client would turn foreign keys off on another stream than that of the statements.
   * @param {InStatement[]} statements
   */
  migrate(statements) {
    return this.#on(true, (it) => it.migrate(statements));
  }

  /**
   * @param {(InStatement | [string, InArgs?])[]} statements
   * @param {TransactionMode} [mode]
   */
  batch(statements, mode) {
    return this.#on(false, (it) => it.batch(statements, mode));
  }

  /** @param {TransactionMode} [mode] */
  transaction(mode) {
    return this.#on(false, (it) => it.transaction(mode));
  }

  sync() {
    return this.#on(false, (it) => it.sync());
  }

  close() {
    clearTimeout(this.#timer);
    this.#local.close();
  }

  reconnect() {
    this.#local.reconnect();
    this.#pullLater();
  }

  /**
   * @template T
   * @param {boolean} isForServer
   * @param {(client: Client) => Promise<T>} call
   */
  #on(isForServer, call) {
    return this.#turns.take(async () => {
      if (!isForServer) return call(this.#local);
      // This throws if the client is closed, or has a transaction whose lock the call would wait for.
      await this.#local.execute("SELECT 1");
      const result = await call(this.#server);
      if (this.#config.readYourWrites !== false) await this.#local.sync();
      return result;
    });
  }

  #pullLater() {
    clearTimeout(this.#timer);
    const delayMs = Math.min(1000 * (this.#config.syncInterval ?? 0), DELAY_MS_MAX);
    if (this.closed || !(delayMs > 0)) return;
    const again = () => this.#pullLater();
    this.#timer = setTimeout(() => this.sync().then(again, again), delayMs).unref();
  }
}
