import { Client } from "./src/client.js";

export { transaction } from "./src/block.js";
export { changes } from "./src/changes.js";
export { LibsqlBatchError, LibsqlError } from "./src/errors.js";
export { retryTransaction } from "./src/retry.js";

/**
 * @param {import("./types.js").Config} config
 * @returns {import("./types.js").Client}
 */
export function createClient(config) {
  return new Client(config);
}
