// The little that the driver reads in SQL. It never changes any.

import { failure } from "./errors.js";

const COMMENT = /--[^\n]*|\/\*.*?(?:\*\/|$)/gs;
const QUOTED_OR_COMMENT = new RegExp(`'[^']*'?|"[^"]*"?|\`[^\`]*\`?|\\[[^\\]]*\\]?|${COMMENT.source}`, "gs");
const TRIGGER = /\bCREATE\s+(?:TEMP\w*\s+)?TRIGGER\b.*?(?:;\s*END\b|$)/gis;
const ASSIGNMENT = /^[\s;]*PRAGMA\b\s*(?:\S+\s*\.\s*)?["'`[]?(\w+)["'`\]]?\s*[=(]/i;
const READS = /^\s*(?:SELECT|VALUES|WITH|EXPLAIN|PRAGMA|SAVEPOINT|BEGIN)\b/i;
const MAY_READ = new RegExp(`^\\s*[-/;]|${READS.source}`, "i");
const WRITES =
  /^\s*(?:WITH\b.*\b(?:INTO|UPDATE|DELETE)\b|BEGIN\s+(?:IMMEDIATE|EXCLUSIVE)|PRAGMA\b.*(?:optimize|vacuum|tidewell_|(?:user_version|application_id)\s*[=(]))/is;

/** An embedded replica's client takes these writes for reads. */
const MAINTAINS =
  /^\s*(?:ANALYZE\b|VACUUM\b(?!.*\bINTO\b)|PRAGMA\b.*\b(?:optimize|incremental_vacuum|(?:application_id|schema_version|default_cache_size|auto_vacuum)\W*[=(]))|\bpragma_optimize\b/is;
const CHANGES =
  /^\s*(?:INSERT|UPDATE|DELETE|REPLACE|ALTER|DROP|REINDEX|CREATE(?!\s+TEMP)|WITH\b.*\b(?:INTO|UPDATE|DELETE)\b|PRAGMA\b.*\buser_version\W*[=(])/is;

/** The PRAGMAs that belong to a connection and outlast its transactions. */
const SETTINGS = new Set([
  "analysis_limit",
  "automatic_index",
  "case_sensitive_like",
  "cell_size_check",
  "count_changes",
  "foreign_keys",
  "full_column_names",
  "ignore_check_constraints",
  "legacy_alter_table",
  "query_only",
  "read_uncommitted",
  "recursive_triggers",
  "reverse_unordered_selects",
  "short_column_names",
  "trusted_schema",
]);

/**
 * The name of the setting that a statement assigns, if it does.
 * @param {string} sql
 */
export function settingOf(sql) {
  if (!/pragma/i.test(sql)) return undefined;
  const name = ASSIGNMENT.exec(sql.replace(COMMENT, " "))?.[1].toLowerCase();
  return name && SETTINGS.has(name) ? name : undefined;
}

/**
 * A script's statements. A trigger's body is part of its statement.
 * @param {string} script
 */
export function statementsOf(script) {
  const blank = (/** @type {string} */ found) => " ".repeat(found.length);
  const bare = script.replace(QUOTED_OR_COMMENT, blank).replace(TRIGGER, (found) => found.replaceAll(";", " "));
  const found = [...bare.matchAll(/[^;]+/g)].filter(([sql]) => sql.trim());
  return found.map(({ 0: sql, index }) => script.slice(index, index + sql.length));
}

/**
 * Whether a statement or a script is sure not to ask for the write lock.
 * @param {string} text
 */
export function onlyReads(text) {
  if (!MAY_READ.test(text)) return false;
  const statements = text.replace(QUOTED_OR_COMMENT, " ").split(";");
  return statements.every((sql) => !sql.trim() || (READS.test(sql) && !WRITES.test(sql)));
}

/**
 * Whether a statement or a script changes the database, and where an embedded replica's client would send that change.
 * @param {string} text
 */
export function writesFile(text) {
  const unquoted = (/** @type {string} */ found) => (/^["`[]\w+.$/.test(found) ? ` ${found.slice(1, -1)} ` : " ");
  const statements = text.replace(QUOTED_OR_COMMENT, unquoted).replace(TRIGGER, "CREATE").split(";");
  if (statements.some((sql) => MAINTAINS.test(sql))) return "locally";
  return statements.some((sql) => CHANGES.test(sql)) ? "on the server" : "no";
}

/**
 * An error if these statements or scripts would commit part of their transaction, or go on after its rollback.
 * The server's answer would show that too late, or never.
 * @param {string[]} texts
 */
export function splitOf(texts) {
  if (!texts.some((sql) => /commit|end|rollback/i.test(sql))) return undefined;
  const statements = texts
    .flatMap((sql) => sql.replace(QUOTED_OR_COMMENT, " ").replace(TRIGGER, "CREATE").split(";"))
    .filter((sql) => sql.trim());
  const commits = (/** @type {string} */ sql) => /^\s*(?:COMMIT|END)\b/i.test(sql);
  const rollsBack = (/** @type {string} */ sql) => /^\s*ROLLBACK\b/i.test(sql) && !/\sTO\s/i.test(sql);
  if (!statements.some(commits) && !statements.slice(0, -1).some(rollsBack)) return undefined;
  const why = "this transaction was rolled back, since a statement would have split it. Leave out COMMIT and ROLLBACK";
  return failure("TRANSACTION_CLOSED", why);
}
