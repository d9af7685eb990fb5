// @ts-check
// Runs SQL. Each run keeps only as many rows as its caller wants, and leaves no transaction open.

/**
 * @typedef {import("./values.js").Value} Value
 * @typedef {{sql: string, args?: Value[]}} Statement
 * @typedef {{columns: string[], rows: Value[][], isCut: boolean, changed: number}} Result
 * @typedef {{isKept: boolean, baton: string | null}} Stream One that is kept has no baton if it was lost.
 * @typedef {ReturnType<typeof connect>} Connection
 */

/** This counts rows as they arrive, in JSON. */
const SHOWN_CHARS_MAX = 20e6;

const BROKE_OFF = "The answer broke off, so the SQL may or may not have run.";

/**
 * A browser gives a `TypeError` for any failure of the network.
 * @type {(error: Error & {isInDoubt?: boolean}) => never}
 */
const explain = (error) => {
  throw error instanceof TypeError || error.isInDoubt ? new Error(BROKE_OFF) : error;
};

/** @param {Response} response */
async function* lines(response) {
  if (!response.body) return;
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const next = () => reader.read().catch(explain);
  try {
    for (let part = await next(), rest = ""; !part.done; part = await next()) {
      const lines = part.value.split("\n");
      lines[0] = rest + lines[0];
      rest = lines.pop() ?? "";
      yield* lines;
    }
  } finally {
    reader.cancel().catch(() => {});
  }
}

/** @returns {Stream} */
const newStream = () => ({ isKept: false, baton: null });

/**
 * @param {AbortSignal} signal
 * @param {typeof import("./api.js").send} send
 * @param {string} name
 * @param {() => void} ran Called after each run.
 */
export function connect(signal, send, name, ran) {
  const base = `/db/${encodeURIComponent(name)}/v3`;

  /**
   * Rolls back the open transaction, if any, and says whether there was one.
   * @param {Stream} stream
   * @param {string} baton
   */
  async function settle(stream, baton) {
    const condition = { type: "not", cond: { type: "is_autocommit" } };
    const rollBack = { type: "batch", batch: { steps: [{ stmt: { sql: "ROLLBACK" }, condition }] } };
    const requests = stream.isKept ? [rollBack] : [rollBack, { type: "close" }];
    const answer = await (await send("POST", `${base}/pipeline`, { baton, requests })).json();
    for (const { error } of answer.results) if (error) throw new Error(error.message);
    stream.baton = answer.baton;
    return Boolean(answer.results[0].response.result.step_results[0]);
  }

  /**
   * Stops at the first failure. An error's `step` says which statement that was.
   * `isRolledBack`, which an error has too, is null if the stream was lost after its last answer.
   * @param {Stream} stream
   * @param {Statement[]} statements
   * @param {number} rowsMax For each statement.
   * @param {boolean} endsWithPage Whether leaving the page stops it.
   * @param {(row: Value[]) => void} [take] Gets every row, and none is kept. If it fails, so does the run.
   */
  async function runOn(stream, statements, rowsMax, endsWithPage, take) {
    const steps = statements.map((stmt, at) => ({ stmt, condition: at ? { type: "ok", step: at - 1 } : null }));
    /** @type {Result[]} */
    const results = [];
    let [baton, chars, isOver] = ["", 0, false];
    let failure;
    const body = { baton: stream.baton, batch: { steps } };
    stream.baton = null;
    const response = send("POST", `${base}/cursor`, body, endsWithPage ? signal : undefined);
    for await (const line of lines(await response.catch(explain))) {
      const [entry, result] = [JSON.parse(line), results[results.length - 1]];
      const isLast = results.length === steps.length;
      baton = entry.baton ?? baton;
      if (entry.error) {
        failure ??= Object.assign(new Error(entry.error.message), { step: entry.step, code: entry.error.code });
      } else if (entry.type === "step_begin") {
        const columns = entry.cols.map((/** @type {{name: string}} */ column) => column.name);
        results.push({ columns, rows: [], isCut: false, changed: 0 });
        chars = 0;
      } else if (entry.type === "step_end") {
        [result.changed, isOver] = [entry.affected_row_count, isLast];
      } else if (entry.type === "row" && take) {
        try {
          take(entry.row);
        } catch (error) {
          failure = error;
          break;
        }
      } else if (entry.type === "row" && result.rows.length < rowsMax && chars < SHOWN_CHARS_MAX) {
        result.rows.push(entry.row);
        chars += line.length;
      } else if (entry.type === "row") {
        [result.isCut, isOver] = [true, isLast];
        if (isLast) break;
      }
    }
    const isRolledBack = Boolean(baton) && (await settle(stream, baton).catch(() => null));
    ran();
    if (failure) throw Object.assign(failure, { isRolledBack });
    if (!isOver) throw new Error(BROKE_OFF);
    return { results, isRolledBack };
  }

  let [editors, isRunning] = [newStream(), false];

  /**
   * Runs the editor's statements. From its first PRAGMA on they share a stream, since a setting ends with that.
   * @param {Statement[]} statements
   * @param {number} rowsMax
   * @param {boolean} endsWithPage
   */
  async function run(statements, rowsMax, endsWithPage) {
    if (isRunning) throw new Error("Nothing ran, since the editor's last SQL is still running.");
    if (editors.isKept && !editors.baton) {
      editors = newStream();
      throw new Error("Nothing ran, since the editor has lost its connection. Set your PRAGMAs again.");
    }
    editors.isKept ||= statements.some(({ sql }) => /^PRAGMA\b/i.test(sql));
    isRunning = true;
    return runOn(editors, statements, rowsMax, endsWithPage)
      .catch((error) => {
        if (error.code === "STREAM_EXPIRED") editors.baton = null;
        throw error;
      })
      .finally(() => {
        isRunning = false;
      });
  }

  /**
   * Runs a query in a transaction that can't write.
   * @param {Statement} query
   * @param {number} rowsMax
   * @param {(row: Value[]) => void} [take]
   */
  const read = async (query, rowsMax, take) =>
    (await runOn(newStream(), [{ sql: "BEGIN READONLY" }, query], rowsMax, true, take)).results[1];

  /**
   * Gives all of a query's rows, or hands them to `take`, or fails.
   * @param {Statement} query
   * @param {(row: Value[]) => void} [take]
   */
  async function readAll(query, take) {
    /** @type {Value[][]} */
    const rows = [];
    const { columns } = await read(query, Infinity, take ?? ((row) => rows.push(row))).catch((error) => {
      throw error.code === "SQLITE_READONLY" ? new Error("This statement writes, so it was not run again.") : error;
    });
    return { columns, rows };
  }

  return { run, read, readAll };
}
