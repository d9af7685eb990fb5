// A dialect for Knex. It is Knex's own for SQLite, on connections that go through this driver.

// @ts-expect-error Knex has no types for its dialects.
import Sqlite from "knex/lib/dialects/sqlite3/index.js";
import { Client as Remote } from "./src/client.js";
import { nodeTransport } from "./src/node-http.js";

/** @import { Client, Config, InValue, Transaction, TransactionMode } from "./types.js" */
/** @typedef {{ sql: string, bindings?: InValue[], response?: object[], context?: object }} Query */

const BEGIN = /^\s*BEGIN(?:\s+(DEFERRED|IMMEDIATE|EXCLUSIVE|CONCURRENT))?(?:\s+TRANSACTION)?[\s;]*$/i;
const END = /^\s*(?:COMMIT|END|(ROLLBACK))(?:\s+TRANSACTION)?[\s;]*$/i;

/** Knex begins and ends transactions with statements. Those in between fail once the transaction has. */
class Connection {
  /** @type {Transaction | undefined} */
  #transaction;
  /** @type {Promise<unknown>} */
  #last = Promise.resolve();
  #client;

  /** @param {Client} client */
  constructor(client) {
    this.#client = client;
  }

  /** @param {Query} query */
  run(query) {
    const result = this.#last.then(() => this.#run(query));
    this.#last = result.catch(() => {});
    return result;
  }

  /** @param {Query} query */
  async #run({ sql, bindings }) {
    const [open, begins, ends] = [this.#transaction, BEGIN.exec(sql), END.exec(sql)];
    if (!open && begins) {
      const mode = /** @type {TransactionMode} */ (begins[1]?.toLowerCase() ?? "deferred");
      this.#transaction = await this.#client.transaction(mode);
    } else if (open && ends) {
      this.#transaction = undefined;
      await (ends[1] ? open.rollback() : open.commit());
    } else if (!ends?.[1]) {
      // As in Knex's own driver for SQLite, a whole number is an integer.
      const args = (bindings ?? []).map((it) => (typeof it === "number" && Number.isSafeInteger(it) ? BigInt(it) : it));
      return (open ?? this.#client).execute({ sql, args });
    }
    return undefined;
  }

  async close() {
    await this.#transaction?.rollback();
    this.#client.close();
  }
}

export default class Tidewell extends Sqlite {
  /** @param {{ connection?: Config }} config */
  constructor(config) {
    super({ ...config, connection: config.connection && { filename: "", ...config.connection } });
  }

  _driver() {
    return {};
  }

  async acquireRawConnection() {
    return new Connection(new Remote(/** @type {Sqlite} */ (this).connectionSettings, nodeTransport));
  }

  /** @param {Connection} connection */
  destroyRawConnection(connection) {
    return connection.close();
  }

  /**
   * @param {Connection} connection
   * @param {Query} query
   */
  async _query(connection, query) {
    const result = await connection.run(query);
    const { columns = [], rows = [] } = result ?? {};
    const plain = (/** @type {unknown} */ it) => (it instanceof ArrayBuffer ? Buffer.from(it) : it);
    query.response = rows.map((row) => Object.fromEntries(columns.map((name, at) => [name, plain(row[at])])));
    query.context = { lastID: Number(result?.lastInsertRowid ?? 0), changes: result?.rowsAffected ?? 0 };
    return query;
  }
}
