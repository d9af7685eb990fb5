// Calls to the gateway that served the page. The token is kept for this tab only.

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (value) => sessionStorage.setItem("token", value),
  forget: () => sessionStorage.clear(),
};

export async function send(method, path, body, signal, more) {
  const headers = { authorization: `Bearer ${token.get()}`, ...more };
  const response = await fetch(path, { method, headers, body: body instanceof Blob ? body : body && JSON.stringify(body), signal });
  if (response.ok) return response;
  const failure = await response.json().catch(() => ({ message: `the gateway answered ${response.status}` }));
  throw Object.assign(new Error(failure.message), { status: response.status });
}

/** A management call. @param {typeof send} by */
export async function call(method, path, body = undefined, by = send) {
  const response = await by(method, `/api/v1/${path}`, body);
  return response.status === 204 ? null : response.json();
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
