// Starts Chromium and real clusters. CHROMIUM names the browser if it is not `chromium` on PATH, and
// BROWSER_TEST_BASE_PORT moves the cluster's ports.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

import { chromium } from "playwright-core";

/** @typedef {{id: string, http_url: string, pid: number, argv: string[]}} NodeDescription */
/** @typedef {{nodes: NodeDescription[], bucket: {url: string}}} ClusterDescription */

// The timeout detects a hang and is no measure of speed.
export const TIMEOUT_MS = 90_000;
const BASE_PORT = process.env.BROWSER_TEST_BASE_PORT ?? "23240";

/**
 * Opens a page, and collects its uncaught errors and policy violations.
 * @param {import("node:test").TestContext} t
 * @returns {Promise<{page: import("playwright-core").Page, errors: string[]}>}
 */
export async function openPage(t) {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
  t.after(() => browser.close());
  // The browser does not have the test cluster's CA.
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  page.setDefaultTimeout(TIMEOUT_MS);
  /** @type {string[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => /Content Security Policy|Trusted/.test(message.text()) && errors.push(message.text()));
  return { page, errors };
}

/**
 * Builds qshard and runs `qshard dev` until the test ends.
 * @param {import("node:test").TestContext} t
 * @param {{hasCredentials: boolean, hasStandby?: boolean, shardCount?: number, nodeFlags?: string[]}} options
 * @returns {Promise<ClusterDescription & {standby?: ClusterDescription, readToken: (role: string) => string}>}
 */
export async function startCluster(t, { hasCredentials, hasStandby = false, shardCount = 64, nodeFlags = [] }) {
  const directory = mkdtempSync(join(tmpdir(), "qshard-page-"));
  const binary = join(directory, "qshard");
  execFileSync("go", ["build", "-o", binary, "github.com/wuhollow/qshard/cmd/qshard"]);
  const flags = ["--dir", join(directory, "cluster"), "--shards", String(shardCount), "--base-port", BASE_PORT];
  const readToken = (/** @type {string} */ role) => readFileSync(join(directory, `client/${role}.token`), "utf8").trim();
  if (hasCredentials) {
    execFileSync(binary, ["credentials", "--dir", directory]);
    flags.push("--credentials-dir", directory);
  }
  if (hasStandby) flags.push("--standby", "--nodes=3", "--racks=3");
  const readDescription = (/** @type {string} */ path) => JSON.parse(readFileSync(join(directory, path, "cluster.json"), "utf8"));
  const cluster = spawn(binary, ["dev", ...flags, "--", ...nodeFlags], { stdio: ["ignore", "pipe", "inherit"] });
  const exit = once(cluster, "exit");
  t.after(async () => {
    cluster.kill();
    await exit;
    rmSync(directory, { recursive: true });
  });
  for await (const line of createInterface({ input: cluster.stdout })) {
    if (line === "ready") return { ...readDescription("cluster"), standby: hasStandby ? readDescription("cluster/standby") : undefined, readToken };
  }
  throw new Error("qshard dev exited before it was ready");
}
