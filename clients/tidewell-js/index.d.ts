import type { Connection, Transaction } from "@tursodatabase/serverless";

/** The driver's methods of the same names. They run one at a time, in the order of the calls. */
export type Statements = Pick<Transaction, "run" | "get" | "all" | "exec" | "batch">;

export type Mode = "deferred" | "immediate" | "exclusive" | "concurrent";

/**
 * Runs `work` in a transaction on a stream of its own, and commits when `work` and its statements have finished.
 *
 * If `work` throws, the transaction is rolled back, and its statements that haven't been sent fail. If a statement
 * gets no answer, all later ones fail, and so does the transaction, even if `work` catches the error. It also
 * fails if nothing catches a statement's error, or if `work` returns while one of its tasks waits for a statement.
 */
export function transaction<T>(db: Connection, work: (tx: Statements) => T | Promise<T>, mode?: Mode): Promise<T>;
