// The SQL editor. Each run has a stream of its own, and reads only as many rows as it shows.

import { send } from "./api.js";
import { button, h, note, table } from "./dom.js";
import { bytes, count, duration } from "./format.js";

const ROWS_MAX = 500;
const CELL_CHARS_MAX = 1000;

async function* jsonLines(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    for (let part, rest = ""; !(part = await reader.read()).done; ) {
      const lines = part.value.split("\n");
      lines[0] = rest + lines[0];
      rest = lines.pop();
      for (const line of lines) yield JSON.parse(line);
    }
  } finally {
    reader.cancel().catch(() => {});
  }
}

/** Integers stay strings, so that those beyond 2^53 keep their digits. */
function cell({ type, value, base64 }) {
  if (type === "null") return h("span.faint", "NULL");
  if (type === "blob") return h("span.faint", `blob, ${bytes(Math.floor((base64.replaceAll("=", "").length * 3) / 4))}`);
  const text = String(value).slice(0, CELL_CHARS_MAX);
  return h("span", { title: text }, text);
}

async function run(base, sql, signal) {
  const pipeline = async (baton, ...requests) => {
    // Asked right before `close`, it would be true whatever was left open.
    const ending = [{ type: "get_autocommit" }, { type: "close_sql", sql_id: 0 }, { type: "close" }];
    const body = { baton, requests: [...requests, ...ending] };
    const { results } = await (await send("POST", `${base}/pipeline`, body)).json();
    const failed = results.find((result) => result.error);
    if (failed) throw new Error(failed.error.message);
    if (!results.at(-3).response.is_autocommit) throw new Error("The transaction was left open, so it was rolled back.");
  };
  const answer = { columns: [], rows: [] };
  const response = await send("POST", `${base}/cursor`, { batch: { steps: [{ stmt: { sql } }] } }, signal);
  for await (const entry of jsonLines(response)) {
    if ("baton" in entry) answer.baton = entry.baton;
    if (entry.error) answer.error = entry.error;
    if (entry.type === "step_begin") answer.columns = entry.cols.map((column) => column.name);
    if (entry.type === "step_end") answer.changed = entry.affected_row_count;
    if (entry.type === "row" && answer.rows.push(entry.row) > ROWS_MAX) break;
  }
  if (answer.error?.code === "SQL_MANY_STATEMENTS") {
    await pipeline(answer.baton, { type: "sequence", sql });
    return { summary: "The script ran" };
  }
  if (answer.baton) await pipeline(answer.baton);
  if (answer.error) throw new Error(answer.error.message);
  const rows = (number) => `${count(number)} ${number === 1 ? "row" : "rows"}`;
  if (!answer.columns.length) return { summary: `${rows(answer.changed)} changed` };
  return {
    summary: answer.rows.length > ROWS_MAX ? `The first ${rows(ROWS_MAX)}` : rows(answer.rows.length),
    grid: table(answer.columns, answer.rows.slice(0, ROWS_MAX).map((row) => row.map(cell))),
  };
}

export function editorCard(signal, name, changed) {
  const results = note();
  results.classList.add("results");
  const start = button("button.primary", "Run", results, async () => {
    const started = performance.now();
    const sql = text.value.slice(text.selectionStart, text.selectionEnd) || text.value;
    const { summary, grid } = await run(`/db/${encodeURIComponent(name)}/v3`, sql, signal).finally(changed);
    return [grid, h("p.faint", `${summary}, in ${duration(performance.now() - started)}`)];
  });
  const onkeydown = (event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) ? start.click() : undefined;
  const value = "SELECT name, sql FROM sqlite_schema WHERE type = 'table'";
  const text = h("textarea", { value, rows: 4, spellcheck: false, ariaLabel: "SQL", onkeydown });
  const hint = h("span.faint.push", "Ctrl+Enter runs the text, or the selection. It wakes the database.");
  return h("section.card", h("div.row", h("h2", "SQL"), hint, start), text, results);
}
