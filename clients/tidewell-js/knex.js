// A dialect for Knex. It is Knex's own for SQLite, on connections that go through this driver.

// @ts-expect-error Knex has no types for its dialects.
import Sqlite from "knex/lib/dialects/sqlite3/index.js";
import { Client as Remote } from "./src/client.js";
import { nodeTransport } from "./src/node-http.js";
import { statementsOf } from "./src/sql.js";

/** @import { Client, Config, InValue, ResultSet, Transaction, TransactionMode } from "./types.js" */
/** @typedef {{ sql: string, bindings?: InValue[], response?: object[], context?: object }} Query */
/** @typedef {(error: unknown, ...results: unknown[]) => void} Callback */
/** @typedef {(sql: string, ...rest: any[]) => Connection} Call */

const BEGIN = /^\s*BEGIN(?:\s+(DEFERRED|IMMEDIATE|EXCLUSIVE|CONCURRENT))?(?:\s+TRANSACTION)?[\s;]*$/i;
const END = /^\s*(?:COMMIT|END|(ROLLBACK))(?:\s+TRANSACTION)?[\s;]*$/i;

/** @param {ResultSet | undefined} result */
function resultOf(result) {
  const { columns = [], rows = [] } = result ?? {};
  const plain = (/** @type {unknown} */ it) => (it instanceof ArrayBuffer ? Buffer.from(it) : it);
  return {
    response: rows.map((row) => Object.fromEntries(columns.map((name, at) => [name, plain(row[at])]))),
    context: { lastID: Number(result?.lastInsertRowid ?? 0), changes: result?.rowsAffected ?? 0 },
  };
}

/** Knex begins and ends transactions with statements. Those in between fail once the transaction has. */
class Connection {
  /** @type {Transaction | undefined} */
  #transaction;
  /** @type {Promise<unknown>} */
  #last = Promise.resolve();
  /** @type {{ error: unknown } | undefined} A hook's statement has failed unheard, so its setting doesn't hold. */
  #unheard;
  #client;

  /** @param {Client} client */
  constructor(client) {
    this.#client = client;
  }

  /** @param {Query} query */
  async query(query) {
    try {
      return resultOf(await this.#inTurn(() => this.#run(query)));
    } finally {
      // The query has reported that failure. With this, Knex's pool makes a new connection for the next.
      if (this.#unheard) Object.assign(this, { __knex__disposed: this.#unheard.error });
    }
  }

  // Knex hands a connection to the pool's hooks, which call it as one of the package `sqlite3`.

  /** @type {Call} */
  run(sql, ...rest) {
    return this.#call(sql, rest, () => []);
  }

  /** @type {Call} */
  get(sql, ...rest) {
    return this.#call(sql, rest, (rows) => [rows[0]]);
  }

  /** @type {Call} */
  all(sql, ...rest) {
    return this.#call(sql, rest, (rows) => [rows]);
  }

  /**
   * A statement at a time, since a script's settings would end with it.
   * @param {string} script
   * @param {Callback} [callback]
   */
  exec(script, callback) {
    const done = this.#inTurn(async () => {
      for (const sql of statementsOf(script)) await this.#run({ sql });
    }, !callback);
    done.then(() => callback?.(null), callback ?? (() => {}));
    return this;
  }

  /** @param {() => void} [callback] */
  serialize(callback) {
    callback?.();
    return this;
  }

  /**
   * @param {string} sql
   * @param {any[]} rest Its values, one by one or as an array, and then perhaps a callback.
   * @param {(rows: object[]) => unknown[]} pick
   */
  #call(sql, rest, pick) {
    /** @type {Callback | undefined} */
    const callback = typeof rest.at(-1) === "function" ? rest.pop() : undefined;
    const done = this.#inTurn(() => this.#run({ sql, bindings: rest.flat() }), !callback).then(resultOf);
    done.then(({ response, context }) => callback?.call(context, null, ...pick(response)), callback ?? (() => {}));
    return this;
  }

  /**
   * @template T
   * @param {() => Promise<T>} work
   */
  #inTurn(work, isUnheard = false) {
    const result = this.#last.then(() => (this.#unheard ? Promise.reject(this.#unheard.error) : work()));
    this.#last = result.catch((error) => {
      if (isUnheard) this.#unheard = { error };
    });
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
    return Object.assign(query, await connection.query(query));
  }
}
