// @ts-check
// Programs that connect with a new token, ready to paste.

import { h } from "./dom.js";

const QUERY = "SELECT name FROM sqlite_schema";

/**
 * @param {string} url The database's.
 * @param {string} token
 */
export function examples(url, token) {
  const programs = {
    curl: `curl '${url}' \\
  -H 'Authorization: Bearer ${token}' \\
  -d '{"statements": ["${QUERY}"]}'`,
    JavaScript: `// npm install @libsql/client
import { createClient } from "@libsql/client";

const db = createClient({ url: "${url}", authToken: "${token}" });
console.log((await db.execute("${QUERY}")).rows);`,
    Python: `# pip install libsql
import libsql

db = libsql.connect("${url}", auth_token="${token}")
print(db.execute("${QUERY}").fetchall())`,
  };
  return Object.entries(programs).map(([language, program], at) =>
    h("details", { name: "example", open: at === 0 }, h("summary", language), h("pre.example", program)),
  );
}
