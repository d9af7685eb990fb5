// In Node.js, requests go through `node:http`. A local file or an embedded replica is left to libSQL's own client, which has an engine.

import { createRequire } from "node:module";
import { Client } from "./src/client.js";
import { failure } from "./src/errors.js";
import { nodeTransport } from "./src/node-http.js";
import { Replica } from "./src/replica.js";

export * from "./index.js";

/** The name under which it is installed beside this driver, once that has taken the name `@libsql/client`. */
const LOCAL = "libsql-local";

/** @type {typeof import("./index.js").createClient} */
export function createClient(config) {
  if (!/^(file:|:memory:$)/i.test(config?.url)) return new Client(config, nodeTransport);
  let local;
  try {
    local = createRequire(import.meta.url)(LOCAL);
  } catch (error) {
    const why = `a "file:" URL needs libSQL's engine. Run: npm install ${LOCAL}@npm:@libsql/client`;
    throw failure("URL_SCHEME_NOT_SUPPORTED", why, error);
  }
  if (!config.syncUrl || config.offline) return local.createClient(config);
  const { syncUrl: url, authToken, intMode, retryMs, tls, fetch } = config;
  return new Replica(
    config,
    local.createClient,
    new Client({ url, authToken, intMode, retryMs, tls, fetch }, nodeTransport),
  );
}
