// Reads a client's configuration.

import { failure } from "./errors.js";

/** @import { Config } from "../types.js" */

const SCHEME = /^([a-z][\w+.-]*):/i;
const UNSUPPORTED = /** @type {const} */ (["syncUrl", "offline", "encryptionKey", "remoteEncryptionKey"]);

/**
 * The database's URL, with its final slash, and the token. A message never quotes the URL, which may hold a token.
 * @param {Config} config
 */
export function addressOf(config) {
  let { url, authToken, tls } = config;
  if (typeof url !== "string") throw failure("URL_INVALID", `the url must be a string, and it is ${typeof url}`);
  url = url.trim();
  for (const name of UNSUPPORTED) {
    if (config[name]) throw failure("URL_PARAM_NOT_SUPPORTED", `this driver has no option ${name}`);
  }
  const scheme = SCHEME.exec(url)?.[1].toLowerCase();
  if (scheme && !/^(libsql|https?|wss?)$/.test(scheme)) {
    const why = `the URL starts with "${scheme}:", but must start with https://, http:// or libsql://`;
    throw failure("URL_SCHEME_NOT_SUPPORTED", why);
  }
  // A scheme that URL doesn't know keeps a port such as 80 or 443.
  const neutral = url.replace(SCHEME, "libsql:");
  const parts = URL.canParse(neutral) ? new URL(neutral) : undefined;
  if (!parts?.host || parts.username || parts.hash) {
    throw failure("URL_INVALID", "the URL must have the form https://HOST/db/NAME/, with the token in authToken");
  }
  for (const [name, value] of parts.searchParams) {
    if (name === "authToken") authToken = value || authToken;
    else if (name !== "tls") throw failure("URL_PARAM_NOT_SUPPORTED", `the URL has the unknown parameter "${name}"`);
    else if (value === "0" || value === "1") tls = value === "1";
    else throw failure("URL_INVALID", `the URL's parameter "tls" is "${value}", but must be 0 or 1`);
  }
  const isSecure = scheme === "libsql" ? (tls ?? true) : scheme === "https" || scheme === "wss";
  if ((tls ?? isSecure) !== isSecure) throw failure("URL_INVALID", `"${scheme}:" contradicts the choice of TLS`);
  if (scheme === "libsql" && !isSecure && !parts.port) {
    throw failure("URL_INVALID", `a "libsql:" URL without TLS must name its port`);
  }
  const token = authToken?.trim();
  if (token && !/^[!-~]+$/.test(token)) {
    throw failure("AUTH_JWT_INVALID", "the token has a space, a line break or a character that no token has");
  }
  const path = parts.pathname.replace(/\/?$/, "/");
  return { base: `${isSecure ? "https" : "http"}://${parts.host}${path}`, token };
}
