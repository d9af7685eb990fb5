// Sorts the network's failures, as `fetch` and `node:http` report them.

import { failure } from "./errors.js";

/** The results of OpenSSL's check of the server's certificate. */
const BAD_CERTIFICATE =
  /^(?!ERR_SSL).*(CERT|UNABLE_TO_VERIFY|INVALID_CA|INVALID_PURPOSE|PATH_LENGTH|HOSTNAME_MISMATCH)/;

/**
 * `fetch` and this driver each wrap an error.
 * @param {any} error
 */
function rootOf(error) {
  return error?.cause?.cause ?? error?.cause ?? error;
}

/**
 * Whether it failed while it looked its host up or connected, at each of that host's addresses.
 * @param {any} root
 * @returns {boolean}
 */
function neverConnected(root) {
  if (root instanceof AggregateError) return root.errors.every(neverConnected);
  const codes = ["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"];
  return ["getaddrinfo", "connect"].includes(root?.syscall) || codes.includes(root?.code);
}

/**
 * Whether the host is unknown, or speaks no TLS.
 * @param {unknown} error
 */
export function isMisaddressed(error) {
  const root = rootOf(error);
  return root?.code === "ENOTFOUND" || /wrong version number/.test(root?.message);
}

/** @param {unknown} error */
export function isHangUp(error) {
  return ["ECONNRESET", "EPIPE", "UND_ERR_SOCKET"].includes(rootOf(error)?.code);
}

/**
 * Whether the answer has more characters than a string can hold.
 * @param {unknown} error
 */
export function isTooLong(error) {
  return rootOf(error)?.code === "ERR_STRING_TOO_LONG";
}

/** @param {any} error */
export function unanswered(error) {
  const reason = [error?.message, error?.cause?.message || error?.cause?.code || error?.code]
    .filter(Boolean)
    .join(": ");
  const root = rootOf(error);
  if (BAD_CERTIFICATE.test(root?.code)) {
    return failure("BAD_CERTIFICATE", `the gateway isn't trusted, so nothing was sent (${reason})`, error);
  }
  if (neverConnected(root) || isMisaddressed(error)) {
    return failure("UNAVAILABLE", `the gateway can't be reached, so nothing was sent (${reason})`, error);
  }
  const what = isTooLong(error) ? "the answer's size" : "a network error";
  return failure("OUTCOME_UNKNOWN", `${what} left this request with no answer (${reason})`, error);
}
