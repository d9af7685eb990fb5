// LangChain's vector store, which relies on the order of `vector_top_k`.

import assert from "node:assert/strict";
import { LibSQLVectorStore } from "@langchain/community/vectorstores/libsql";
import { createClient } from "@libsql/client";
import { authToken, url } from "../node/script.js";
import { chatter, DIMENSIONS, embed, rounds } from "./shared.js";

const db = createClient({ url, authToken });
await db.executeMultiple(`
  CREATE TABLE IF NOT EXISTS notes (
    id INTEGER PRIMARY KEY AUTOINCREMENT, content TEXT, metadata TEXT, embedding F32_BLOB(${DIMENSIONS}));
  CREATE INDEX IF NOT EXISTS idx_notes_embedding ON notes(libsql_vector_idx(embedding));`);
const embeddings = { embedQuery: async (text) => embed(text), embedDocuments: async (texts) => texts.map(embed) };
const store = new LibSQLVectorStore(embeddings, { db, table: "notes", column: "embedding" });
const ids = await store.addDocuments(chatter.map((pageContent) => ({ pageContent, metadata: { kind: "chatter" } })));
await store.delete({ ids: ids.slice(0, 10) });

await rounds({
  store: (pageContent) => store.addDocuments([{ pageContent, metadata: { kind: "fact" } }]),
  async check(question, fact) {
    const found = await store.similaritySearchWithScore(question, 5);
    const distances = found.map(([, distance]) => distance);
    assert.deepEqual([found.length, found[0][0].pageContent], [5, fact]);
    assert.deepEqual(
      distances,
      distances.toSorted((a, b) => a - b),
    );
    const others = await store.similaritySearch(question, 5, { kind: { operator: "=", value: "chatter" } });
    assert.ok(others.length > 0 && others.every((other) => chatter.includes(other.pageContent)));
  },
});
