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

/** A management call. With a database's `id`, it reaches no later database of the same name. */
export async function call(method, path, body, id) {
  const response = await send(method, `/api/v1/${path}`, body, undefined, id && { "tidewell-database-id": id });
  return response.status === 204 ? null : response.json();
}

export function query(parameters) {
  return new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
}
