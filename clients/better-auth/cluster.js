// A local cluster in a temporary folder, and the management calls that the benchmark makes.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { createReadStream } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

// For the other nodes to hear that restarted ones are back.
const SETTLING_MS = 5000;
// For a page server to save its counts of wakes. With those from before an aged eviction, it would copy whole databases.
const SAVING_MS = 2500;

async function call(method, url, { token, json, body = JSON.stringify(json) } = {}) {
  const headers = { ...(token && { authorization: `Bearer ${token}` }), ...(json && { "content-type": "application/json" }) };
  const response = await fetch(url, { method, headers, body, duplex: "half" });
  const text = await response.text();
  assert(response.ok, `${method} ${url} gave ${response.status}: ${text}`);
  return text && JSON.parse(text);
}

const readManifest = (dir) => readFile(join(dir, "cluster.json")).then(JSON.parse, () => null);

// Runs `work` on a new cluster, and removes the cluster afterwards.
export async function withCluster(binary, upFlags, work) {
  const dir = await mkdtemp(join(tmpdir(), "better-auth-"));
  const up = spawn(binary, ["up", "--dir", dir, "--port", "0", ...upFlags], { stdio: ["ignore", "ignore", "inherit"] });
  const ended = once(up, "exit");
  try {
    for (;;) {
      const manifest = await readManifest(dir);
      if (manifest) return await work(new Cluster(dir, manifest));
      assert.equal(up.exitCode, null, "the cluster didn't start");
      await sleep(100);
    }
  } finally {
    up.kill();
    await ended;
    await rm(dir, { recursive: true });
  }
}

class Cluster {
  constructor(dir, manifest) {
    this.dir = dir;
    this.manifest = manifest;
  }

  #admin(method, path, content) {
    return call(method, `${this.manifest.url}/api/v1/${path}`, { token: this.manifest.admin_token, ...content });
  }

  import(name, path) {
    return this.#admin("PUT", `databases/${name}/file`, { body: createReadStream(path) });
  }

  // Makes an independent copy, and gives what a client needs in order to reach it.
  async copy(name, source) {
    await this.#admin("POST", "databases", { json: { name, from: { database: source, copy: true } } });
    const { token } = await this.#admin("POST", `databases/${name}/tokens`, { json: { access: "read_write" } });
    return { url: `${this.manifest.url}/db/${name}/`, authToken: token };
  }

  // With "aged", its foothold stays.
  evict(name, evict = true) {
    return this.#admin("POST", `databases/${name}/suspend`, { json: { evict } });
  }

  // Ends every compute and page server, and waits until `tidewell up` has started them again.
  async restartCaches() {
    const pids = async () =>
      (await readManifest(this.dir)).nodes.filter(({ role }) => ["compute", "page"].includes(role)).map(({ pid }) => pid);
    await sleep(SAVING_MS);
    const old = await pids();
    for (const pid of old) process.kill(pid);
    while ((await pids()).some((pid) => old.includes(pid))) await sleep(100);
    await sleep(SETTLING_MS);
  }

  // What the page servers' folders take.
  async keptBytes() {
    const servers = (await readManifest(this.dir)).nodes.filter(({ role }) => role === "page");
    const { stdout } = await promisify(execFile)("du", ["-sck", ...servers.map((node) => node.data_dir)]);
    return 1024 * parseInt(stdout.trim().split("\n").at(-1));
  }

  storeStats() {
    return call("GET", `${this.manifest.store_url}/_stats`);
  }

  // Lifts the stand-in store's latency and errors while `work` runs.
  async withFastStore(work) {
    const url = `${this.manifest.store_url}/_faults`;
    const { latency_ms, error_rate, profile } = await call("GET", url);
    await call("PUT", url, { json: { latency_ms: [0, 0], error_rate: 0 } });
    await work();
    await call("PUT", url, { json: { latency_ms, error_rate, profile } });
  }
}
