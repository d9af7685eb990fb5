// Calls to the gateway that served the page. The token is kept for this tab only.

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (value) => sessionStorage.setItem("token", value),
  forget: () => sessionStorage.clear(),
  /** What the tab has kept, such as SQL, is for one team alone. @param {string} owner */
  belongsTo(owner) {
    if (sessionStorage.getItem("owner") === owner) return;
    const value = token.get();
    token.forget();
    token.set(value);
    sessionStorage.setItem("owner", owner);
  },
};

/** The error for a request that got no whole answer. `isInDoubt` says that it may have changed something. @param {string} method */
function unanswered(method) {
  const isInDoubt = method !== "GET";
  const message = isInDoubt
    ? "The gateway gave no answer, so this may or may not have happened. Check that before you try again."
    : "The gateway gave no answer. Check that it is running and that you are online, and try again.";
  return Object.assign(new Error(message), { isInDoubt });
}

/** A browser gives a `TypeError` for any failure of the network. @type {(method: string) => (error: Error) => never} */
export const explain = (method) => (error) => {
  throw error instanceof TypeError ? unanswered(method) : error;
};

export async function send(method, path, body, signal, more) {
  const headers = { authorization: `Bearer ${token.get()}`, ...more };
  const request = { method, headers, body: body instanceof Blob ? body : body && JSON.stringify(body), signal };
  const response = await fetch(path, request).catch(explain(method));
  if (response.ok) return response;
  const failure = await response.json().catch(() => null);
  // A proxy answered in the gateway's place.
  if (!failure && response.status >= 500) throw unanswered(method);
  throw Object.assign(new Error(failure?.message ?? `the gateway answered ${response.status}`), { status: response.status });
}

/** A management call. @param {typeof send} by */
export async function call(method, path, body = undefined, by = send) {
  const response = await by(method, `/api/v1/${path}`, body);
  return response.status === 204 ? null : response.json().catch(explain(method));
}

/**
 * A `send` that reaches only the database which `path` leads to at first, and no later one of its name.
 * @param {string} path
 * @returns {typeof send}
 */
export function boundTo(path) {
  /** @type {Promise<{id: string}> | undefined} */
  let found;
  return async (method, to, body, signal) => {
    found ??= call("GET", path).catch((error) => {
      found = undefined;
      throw error;
    });
    return send(method, to, body, signal, { "tidewell-database-id": (await found).id });
  };
}

export function query(parameters) {
  return new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
}
