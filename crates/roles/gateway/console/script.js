// @ts-check
// Reads the editor's SQL as far as the console must, before it sends any.

const TOKEN = /--[^\n]*|\/\*.*?(?:\*\/|$)|'[^']*'?|"[^"]*"?|`[^`]*`?|\[[^\]]*\]?|\s|[\w$\u0080-\uffff]+|./gs;
const BLANK = /^(\s|--|\/\*)/;
const TRIGGER = /^(EXPLAIN (QUERY PLAN )?)?CREATE (TEMP |TEMPORARY )?TRIGGER /i;

/** A script's statements. As in `sqlite3_complete`, a trigger ends only at `; END;`. @param {string} script */
export function split(script) {
  const statements = [];
  let [start, words] = [0, /** @type {string[]} */ ([])];
  for (const { 0: token, index } of script.matchAll(TOKEN)) {
    if (BLANK.test(token)) continue;
    if (token === ";" && (!TRIGGER.test(words.slice(0, 7).join(" ")) || /^;END$/i.test(words.slice(-2).join("")))) {
      if (words.length) statements.push({ sql: script.slice(start, index) });
      words = [];
    } else if (words.push(token) === 1) start = index;
  }
  return words.length ? [...statements, { sql: script.slice(start) }] : statements;
}

/** A statement's first words, without quotes or comments, in lower case and parted by NULs. @param {string} sql */
function opening(sql) {
  const words = [];
  for (const [token] of sql.matchAll(TOKEN)) {
    if (!BLANK.test(token) && words.push(token.replace(/^['"`[](.*).$/s, "$1").toLowerCase()) === 9) break;
  }
  return words.join("\0");
}

const CREATION =
  /^create\0(temp\0|temporary\0)?(?:virtual\0)?(table|view|trigger)\0(?:if\0not\0exists\0)?(temp\0\.\0)?([^\0]*)/;
const DROP = /^drop\0(table|view|trigger)\0(?:if\0exists\0)?(?:temp\0\.\0)?([^\0]*)/;

/**
 * The first temporary object that the statements create and don't drop, as in "table old".
 * @param {{sql: string}[]} statements
 */
export function leftBehind(statements) {
  /** @type {Set<string>} */
  const objects = new Set();
  for (const words of statements.map(({ sql }) => opening(sql))) {
    const [created, dropped] = [CREATION.exec(words), DROP.exec(words)];
    if (created?.[1] || created?.[3]) objects.add(`${created[2]} ${created[4]}`);
    if (dropped) objects.delete(`${dropped[1]} ${dropped[2]}`);
  }
  return [...objects].at(0);
}
