// Runs tasks.js on a network that holds up each `close` until the next request has been answered.

const send = globalThis.fetch;
let answered;
globalThis.fetch = async (url, options) => {
  if (options.body.includes('"close"')) await new Promise((resolve) => (answered = resolve));
  return send(url, options).finally(() => answered?.());
};
await import("./tasks.js");
