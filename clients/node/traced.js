// Runs tasks.js with the transaction's methods wrapped, as a tracer or a query logger wraps them.

import { Transaction } from "@tursodatabase/serverless";

for (const name of ["exec", "run"]) {
  const method = Transaction.prototype[name];
  Transaction.prototype[name] = async function (...args) {
    return await method.apply(this, args);
  };
}
await import("./tasks.js");
