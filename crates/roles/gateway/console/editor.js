// @ts-check
// The SQL editor. Its text is kept for this tab, until signing out.

import { button, h, modal, note } from "./dom.js";
import { count, duration } from "./format.js";
import { downloads, grid, rowCount } from "./results.js";
import { leftBehind, split } from "./script.js";

const ROWS_MAX = 500;
const RESULTS_MAX = 20;
const KEPT_CHARS_MAX = 100_000;

/**
 * @param {import("./sql.js").Connection} connection
 * @param {string} name
 * @param {string} script
 * @param {() => void} changed Called once SQL that may write has run.
 */
async function run(connection, name, script, changed) {
  const [started, statements] = [performance.now(), split(script)];
  if (!statements.length) throw new Error("There is no statement to run.");
  // Keeping the stream wouldn't keep the object, which a suspend ends at any time.
  const temporary = leftBehind(statements);
  if (temporary) {
    throw new Error(
      `Nothing ran, since the temporary ${temporary} would be gone after this Run. Use it and DROP it in the same script, or make an ordinary one.`,
    );
  }
  const isAlone = statements.length === 1;
  const running = connection.run(statements, ROWS_MAX, isAlone).finally(() => {
    if (!statements.every(({ sql }) => /^SELECT\b/i.test(sql))) changed();
  });
  const { results, isRolledBack } = await running.catch((error) => {
    if (isAlone || error.step === undefined) throw error;
    const place = `statement ${error.step + 1} of ${statements.length}`;
    const undone = error.isRolledBack ? ", and its open transaction was rolled back" : "";
    throw new Error(`The script stopped at ${place}${undone}: ${error.message}`);
  });
  if (isRolledBack === null) {
    throw new Error(
      "The SQL ran, and then the connection was lost. If it left a transaction open, that is rolled back.",
    );
  }
  if (isRolledBack) throw new Error("The transaction was left open, so it was rolled back.");
  const time = `, in ${duration(performance.now() - started)}`;
  const queries = results.filter((result) => result.columns.length);
  const parts = queries.slice(-RESULTS_MAX).map((result) => {
    const outcome = note();
    const summary = `${result.isCut ? "The first " : ""}${rowCount(result.rows.length)}${isAlone ? time : ""}`;
    // Without the rest of its script, a query might give other rows.
    const files =
      result.isCut && !isAlone
        ? h("span.faint.push", "To download its rows, run this query alone.")
        : downloads(outcome, (download) =>
            download(name, async (take) => {
              if (result.isCut) return (await connection.readAll(statements[0], take)).columns;
              result.rows.forEach(take);
              return result.columns;
            }),
          );
    return [grid(result), h("div.row", h("span.faint", summary), files), outcome];
  });
  if (isAlone) return parts[0] ?? h("p.faint", `${rowCount(results[0].changed)} changed${time}`);
  const rest = queries.length > RESULTS_MAX && `. These are the last ${RESULTS_MAX} results`;
  return [h("p.faint", `${count(statements.length)} statements ran${time}`, rest), parts];
}

/**
 * @param {import("./sql.js").Connection} connection
 * @param {string} name
 * @param {() => void} changed
 */
export function editor(connection, name, changed) {
  /**
   * A text box, its button and its results.
   * @param {string} ariaLabel
   * @param {string} value
   */
  function box(ariaLabel, value) {
    const results = note();
    results.classList.add("results", "stack");
    const start = button("button.primary", "Run", results, () =>
      run(connection, name, text.value.slice(text.selectionStart, text.selectionEnd) || text.value, changed),
    );
    /** @param {KeyboardEvent} event */
    const onkeydown = (event) => {
      if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) start.click();
    };
    /** @type {HTMLTextAreaElement} */
    const text = h("textarea", { value, rows: 4, spellcheck: false, ariaLabel, onkeydown });
    return { text, start, results };
  }

  const key = `sql ${name}`;
  const script = sessionStorage.getItem(key) ?? "SELECT name, sql FROM sqlite_schema WHERE type = 'table'";
  const { text, start, results } = box("SQL", script);
  text.oninput = () => {
    sessionStorage.removeItem(key);
    if (text.value.length <= KEPT_CHARS_MAX) sessionStorage.setItem(key, text.value);
  };
  const hint = h("span.faint.push", "Ctrl+Enter runs the text, or the selection. It wakes the database.");
  /** A draft has a box of its own, so that it neither replaces the script nor runs with it. @param {string} sql */
  const draft = (sql) => {
    const own = box("Draft", sql);
    modal([h("h2", "Draft"), h("span.faint", "Change the value, and run it.")], own.start, own.text, own.results);
    own.text.focus();
  };
  return { card: h("section.card", h("div.row", h("h2", "SQL"), hint, start), text, results), draft };
}
