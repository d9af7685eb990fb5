// A Mastra agent that recalls what it was told in other threads. Its language model only notes what it is shown.

import assert from "node:assert/strict";
import { Agent } from "@mastra/core/agent";
import { LibSQLStore, LibSQLVector } from "@mastra/libsql";
import { Memory } from "@mastra/memory";
import { authToken, url } from "../node/script.js";
import { embed, rounds } from "./shared.js";

const standIn = { specificationVersion: "v2", provider: "test", modelId: "test" };
const embedder = {
  ...standIn,
  maxEmbeddingsPerCall: 100,
  doEmbed: async ({ values }) => ({ embeddings: values.map(embed) }),
};
let shown;
const model = {
  ...standIn,
  supportedUrls: {},
  async doGenerate({ prompt }) {
    shown = JSON.stringify(prompt);
    const usage = { inputTokens: 1, outputTokens: 1, totalTokens: 2 };
    return { content: [{ type: "text", text: "Noted." }], finishReason: "stop", usage, warnings: [] };
  },
};

const memory = new Memory({
  storage: new LibSQLStore({ id: "storage", url, authToken }),
  vector: new LibSQLVector({ id: "vector", url, authToken }),
  embedder,
  options: { lastMessages: 2, semanticRecall: { topK: 4, messageRange: 0, scope: "resource" } },
});
const agent = new Agent({ id: "skipper", name: "skipper", instructions: "Be brief.", model, memory });
const say = (text) => agent.generate(text, { memory: { resource: "ann", thread: crypto.randomUUID() } });

await rounds({
  store: say,
  async check(question, fact) {
    await say(question);
    assert.ok(shown.includes(fact), `${question}: ${shown}`);
  },
});
process.exit(0);
