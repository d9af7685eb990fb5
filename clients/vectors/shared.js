// What the frameworks' applications share: a stand-in for a model of embeddings, and their rounds.

import { pause } from "../node/script.js";

export const DIMENSIONS = 64;

// Texts that share words point the same way.
export function embed(text) {
  const vector = new Array(DIMENSIONS).fill(0);
  for (const word of text.toLowerCase().match(/\w+/g) ?? []) {
    let state = [...word].reduce((hash, letter) => (hash * 31 + letter.charCodeAt(0)) % 2147483647, 7);
    for (let at = 0; at < DIMENSIONS; at++) {
      state = (state * 48271) % 2147483647;
      vector[at] += state / 2147483647 - 0.5;
    }
  }
  return vector;
}

// More rows than a search would read whole.
export const chatter = Array.from({ length: 300 }, (_, at) => `note${at} about topic${at % 17} and item${at % 29}`);

const facts = [
  { fact: "my boat is called Petrel", question: "what is my boat called" },
  { fact: "spring tides follow a full moon", question: "when do spring tides follow" },
  { fact: "the harbour master drinks cocoa", question: "who drinks cocoa in the harbour" },
];

// Stores one fact in each round, and then asks for all so far. A suspend and a fail-over come between the rounds.
export async function rounds({ store, check }) {
  for (const [round, { fact }] of facts.entries()) {
    if (round > 0) await pause();
    await store(fact);
    for (const known of facts.slice(0, round + 1)) await check(known.question, known.fact);
  }
}
