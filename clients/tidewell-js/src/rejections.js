// Tells a transaction of the errors that nothing has caught. Only the runtime sees those.

import { sleep } from "./endpoint.js";

/**
 * @typedef {(error: unknown, isOwn: boolean) => void} Listener `isOwn` is true if one of its own tasks has thrown.
 * @typedef {Partial<EventTarget> & { process?: Partial<NodeJS.Process>, setImmediate?: (call: () => void) => void }} Scope
 */

const scope = /** @type {Scope} */ (globalThis);
const { process, setImmediate } = scope;
const NAME = "unhandledRejection";
/** It marks the listener of each copy of this package, so that none takes another for the program's. */
const MARK = Symbol.for("tidewell.rejections");

/** @type {Set<Listener>} */
const listeners = new Set();
const hooks = process?.getBuiltinModule?.("node:async_hooks");
/** @type {import("node:async_hooks").AsyncLocalStorage<Listener> | undefined} */
const owners = hooks && new hooks.AsyncLocalStorage();

/** @param {unknown} error */
function tell(error) {
  for (const listener of listeners) listener(error, listener === owners?.getStore());
}

/** @param {Event} event */
function onEvent(event) {
  tell("reason" in event && event.reason);
}

/** @param {unknown} error */
function onRejection(error) {
  tell(error);
  if (!process?.listeners?.(NAME).every((it) => MARK in it)) return;
  // With no listener Node would have ended or warned, as its options say.
  process.off?.(NAME, onRejection);
  Promise.reject(error);
  reported().then(subscribe);
}
Object.assign(onRejection, { [MARK]: true });

function subscribe() {
  process?.off?.(NAME, onRejection);
  scope.removeEventListener?.("unhandledrejection", onEvent);
  if (listeners.size === 0) return;
  process?.prependListener?.(NAME, onRejection);
  scope.addEventListener?.("unhandledrejection", onEvent);
}

/**
 * Runtimes report unhandled rejections between turns of the event loop.
 * @returns {Promise<void>}
 */
export function reported() {
  return setImmediate ? new Promise((resolve) => setImmediate(resolve)) : sleep(0);
}

/** Whether the runtime can say whose task has thrown. */
export const knowsOwners = owners !== undefined;

/**
 * Runs `work`, and tells the listener of each unhandled rejection until that has ended.
 * @template T
 * @param {Listener} listener
 * @param {() => Promise<T>} work
 */
export async function listening(listener, work) {
  if (listeners.add(listener).size === 1) subscribe();
  try {
    return await (owners ? owners.run(listener, work) : work());
  } finally {
    listeners.delete(listener);
    if (listeners.size === 0) subscribe();
  }
}
