export interface Config {
  /** Such as `https://HOST/db/NAME/`. `libsql:`, `ws:` and `wss:` URLs are reached over HTTP too. */
  url: string;
  authToken?: string;
  /** How integers are read. With "number", the default, one beyond 2^53 throws. */
  intMode?: IntMode;
  /** For how long a refused call is tried again. The default is 30,000, and 0 tries once. */
  retryMs?: number;
  /** How many queries may start at once, and how many writes. The default is 20, and 0 lifts the limit. */
  concurrency?: number;
  /** Whether a `libsql:` URL uses TLS. The default is true. */
  tls?: boolean;
  fetch?: (request: Request) => Promise<Response>;
  /** These are for `file:` URLs, which go to libSQL's own client. */
  syncUrl?: string;
  syncInterval?: number;
  readYourWrites?: boolean;
  offline?: boolean;
  timeout?: number;
  encryptionKey?: string;
  remoteEncryptionKey?: string;
}

export type IntMode = "number" | "bigint" | "string";
export type Value = null | string | number | bigint | ArrayBuffer;
export type InValue = Value | boolean | Uint8Array | Date;
export type InArgs = InValue[] | Record<string, InValue>;
export type InStatement = string | { sql: string; args?: InArgs };
/** "write" and "immediate" are the same. */
export type TransactionMode = "write" | "read" | "deferred" | "immediate" | "exclusive" | "concurrent";
export type Replicated = { frame_no: number; frames_synced: number } | undefined;

/** Its values are there by position and by name. */
export interface Row {
  length: number;
  [index: number]: Value;
  [name: string]: Value;
}

export interface ResultSet {
  columns: string[];
  columnTypes: string[];
  rows: Row[];
  rowsAffected: number;
  lastInsertRowid: bigint | undefined;
  toJSON(): unknown;
}

export interface Client {
  /** Runs one statement, which commits by itself. A PRAGMA's setting holds for this client's later calls. */
  execute(statement: InStatement, args?: InArgs): Promise<ResultSet>;
  /** Runs the statements as one transaction, in one request. The default mode is "deferred". */
  batch(statements: (InStatement | [string, InArgs?])[], mode?: TransactionMode): Promise<ResultSet[]>;
  /** The same, with foreign keys off. */
  migrate(statements: InStatement[]): Promise<ResultSet[]>;
  /** Runs a script, and stops at its first error. It is a transaction only if it has a `BEGIN` of its own. */
  executeMultiple(sql: string): Promise<void>;
  /** The default mode is "write". */
  transaction(mode?: TransactionMode): Promise<Transaction>;
  sync(): Promise<Replicated>;
  close(): void;
  reconnect(): void;
  readonly closed: boolean;
  readonly protocol: string;
}

/** Its calls run one at a time, in their order. Any failure but an error of SQL's rolls it back. */
export interface Transaction {
  execute(statement: InStatement, args?: InArgs): Promise<ResultSet>;
  batch(statements: (InStatement | [string, InArgs?])[]): Promise<ResultSet[]>;
  executeMultiple(sql: string): Promise<void>;
  commit(): Promise<void>;
  rollback(): Promise<void>;
  /** Rolls back, unless it has committed. */
  close(): void;
  readonly closed: boolean;
}

export class LibsqlError extends Error {
  constructor(message: string, code: string, extendedCode?: string, rawCode?: number, cause?: unknown);
  code: string;
  extendedCode?: string;
  /** SQLite's number for the error. */
  rawCode?: number;
  /** Present if the server has refused the call, which has then committed nothing. */
  retryAfterMs?: number;
}

export class LibsqlBatchError extends LibsqlError {
  constructor(
    message: string,
    statementIndex: number,
    code: string,
    extendedCode?: string,
    rawCode?: number,
    cause?: unknown,
  );
  statementIndex: number;
}

/** It sends nothing until the first call. */
export function createClient(config: Config): Client;

/** A connection of `@tursodatabase/serverless`, whose transactions have the type `T`. */
export interface Connection<T> {
  transactionAsync(work: (open: T) => Promise<unknown>): unknown;
}

/**
 * Runs `work` in a transaction, and commits when `work` and its statements have finished. The default mode is "write"
 * for a client, and "deferred" for a connection.
 *
 * If `work` throws, the transaction is rolled back, and its statements that haven't been sent fail. If a statement
 * gets no answer, all later ones fail, and so does the transaction, even if `work` catches the error. It also
 * fails if nothing catches a statement's error, or if `work` returns while one of its tasks waits for a statement.
 * In Node.js it fails too if one of its tasks throws before the commit, and nothing catches that.
 */
export function transaction<R>(
  db: Client,
  work: (tx: Pick<Transaction, "execute" | "batch" | "executeMultiple">) => R | Promise<R>,
  mode?: TransactionMode,
): Promise<R>;
export function transaction<T, R>(
  db: Connection<T>,
  work: (tx: Pick<T, keyof T & ("run" | "get" | "all" | "exec" | "batch")>) => R | Promise<R>,
  mode?: "deferred" | "immediate" | "exclusive" | "concurrent",
): Promise<R>;

/**
 * As `transaction`, but it runs `work` again after a conflict, up to three times in all. The last try takes the write
 * lock as it begins, so it can't conflict. No other error leads to another try, so `work` commits at most once.
 *
 * It also takes the database of Drizzle or Prisma, if that uses this driver. `work` then gets the ORM's own transaction,
 * and `options` are the ORM's own.
 */
export function retryTransaction<R>(
  db: Client,
  work: (tx: Pick<Transaction, "execute" | "batch" | "executeMultiple">) => R | Promise<R>,
  mode?: TransactionMode,
): Promise<R>;
export function retryTransaction<T, R>(
  db: Connection<T>,
  work: (tx: Pick<T, keyof T & ("run" | "get" | "all" | "exec" | "batch")>) => R | Promise<R>,
  mode?: "deferred" | "immediate" | "exclusive" | "concurrent",
): Promise<R>;
export function retryTransaction<T, O, R>(
  db:
    | { $client: unknown; transaction(work: (tx: T) => Promise<unknown>, options?: O): Promise<unknown> }
    | { $transaction(work: (tx: T) => Promise<unknown>, options?: O): Promise<unknown> },
  work: (tx: T) => Promise<R>,
  options?: O,
): Promise<R>;

export interface ChangesConfig extends Pick<Config, "url" | "authToken" | "tls" | "fetch"> {
  /** That of the last batch that was applied. Without one, the first batches are a snapshot. */
  cursor?: string | null;
  /** All of them by default. Keep it the same for as long as you keep the cursor. */
  tables?: string[];
  /** The most changes in a batch: 1,000 by default, and up to 10,000. */
  limit?: number;
  /** Ends the iteration. */
  signal?: AbortSignal;
  /** How long an outage may last before it is thrown. By default, there is no limit. */
  retryMs?: number;
}

/** An integer is a bigint only if a number can't hold it. */
export type ChangedRow = Record<string, Value>;

export interface Change {
  /** Created, updated, deleted, re-sent, or a table that is now empty or gone. */
  op: "c" | "u" | "d" | "r" | "t";
  source: { table: string };
  key?: ChangedRow;
  before?: ChangedRow;
  after?: ChangedRow;
  /** For "t". Null if the table is gone. */
  columns?: string[] | null;
}

export interface Batch {
  /** One that goes on in the next batch isn't `complete`. */
  transactions: { position: number; committed_at: string; complete: boolean; changes: Change[] }[];
  /** Null within a transaction. */
  position: number | null;
  cursor: string;
  /** False once the batches have caught up with the database. */
  more: boolean;
}

/**
 * Follows a database's changed rows, and waits for more whenever it has caught up. It throws an error with the code
 * `START_AFRESH` if the cursor can't be continued: drop the copy then, and call it without one.
 */
export function changes(config: ChangesConfig): AsyncGenerator<Batch, void>;
