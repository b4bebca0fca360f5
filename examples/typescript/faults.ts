import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const PAUSE_MS = 30_000;
const DOWNTIME_MS = 3000;
const WAIT_TIMEOUT_MS = 180_000;

interface NodeDescription {
  http_url: string;
  pid: number;
  argv: string[];
}

async function waitUntil(isMet: () => Promise<boolean> | boolean): Promise<void> {
  const signal = AbortSignal.timeout(WAIT_TIMEOUT_MS);
  while (!(await isMet())) {
    await sleep(100, undefined, { signal });
  }
}

function isRunning(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}

/** The processes of a `qshard dev` cluster, from its cluster.json. */
export class DevCluster {
  readonly nodes: NodeDescription[];
  readonly #children: ChildProcess[] = [];

  constructor(descriptionFile: string) {
    this.nodes = JSON.parse(readFileSync(descriptionFile, "utf8")).nodes;
  }

  async killNode(node: NodeDescription): Promise<void> {
    process.kill(node.pid, "SIGKILL");
    await sleep(DOWNTIME_MS);
    await this.#restartNode(node);
  }

  async pauseNode(node: NodeDescription): Promise<void> {
    process.kill(node.pid, "SIGSTOP");
    await sleep(PAUSE_MS);
    process.kill(node.pid, "SIGCONT");
    await this.#waitUntilReady();
  }

  async restartAllNodes(): Promise<void> {
    for (const node of this.nodes) {
      process.kill(node.pid, "SIGTERM");
      await this.#restartNode(node);
    }
  }

  /** `dev` stops only the processes that it has started. */
  async stopRestartedNodes(): Promise<void> {
    await Promise.all(this.#children.map((child) => child.kill("SIGKILL") && once(child, "exit")));
  }

  async #restartNode(node: NodeDescription): Promise<void> {
    await waitUntil(() => !isRunning(node.pid));
    const child = spawn(node.argv[0], node.argv.slice(1), { stdio: "ignore" });
    this.#children.push(child);
    await once(child, "spawn");
    node.pid = child.pid as number;
    await this.#waitUntilReady();
  }

  async #waitUntilReady(): Promise<void> {
    for (const { http_url } of this.nodes) {
      await waitUntil(async () => (await fetch(`${http_url}/readyz`, { method: "HEAD" }).catch(() => {}))?.ok === true);
    }
  }
}
