import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { waitUntil } from "./support.js";

/** It lies above the ports that the Go tests reserve. */
const DEFAULT_BASE_PORT = 20400;

export interface NodeDescription {
  http_url: string;
  address: string;
  pid: number;
}

export interface DevCluster {
  binary: string;
  credentials: string;
  /** The subdirectory is "standby" for the standby's first node. */
  readFirstNode(subdirectory?: string): NodeDescription;
  readToken(name: string): string;
}

/**
 * Runs `qshard dev` with TLS and tokens until the file's tests end. Files run concurrently, so each has its own offset
 * from QSHARD_BASE_PORT. Each of tokens has the arguments of `qshard token create`.
 */
export async function startDevCluster(
  portOffset: number,
  flags: string[],
  tokens: string[][] = [],
): Promise<DevCluster> {
  const directory = mkdtempSync(join(tmpdir(), "qshard-"));
  const binary = join(directory, "qshard");
  const credentials = join(directory, "credentials");
  execFileSync("go", ["build", "-o", binary, "../../cmd/qshard"]);
  execFileSync(binary, ["credentials", "--dir", credentials]);
  for (const token of tokens) {
    execFileSync(binary, ["token", "create", "--dir", credentials, ...token]);
  }
  const cluster = spawn(
    binary,
    [
      "dev",
      ...flags,
      `--dir=${directory}/cluster`,
      `--credentials-dir=${credentials}`,
      `--base-port=${Number(process.env.QSHARD_BASE_PORT ?? DEFAULT_BASE_PORT) + portOffset}`,
      "--bucket-flag=--put-latency-ms=5,20",
      "--",
      "--checkpoint-age=2s",
      "--erasure-delay=4s",
      "--memory-limit=512MiB",
    ],
    { stdio: ["ignore", "pipe", "inherit"] },
  );
  const exit = once(cluster, "exit");
  process.on("exit", () => cluster.kill());
  let output = "";
  cluster.stdout.on("data", (chunk: Buffer) => {
    output += chunk;
  });
  await waitUntil(() => /^ready$/m.test(output) || cluster.exitCode !== null);
  after(async () => {
    cluster.kill();
    await exit;
    rmSync(directory, { recursive: true });
  });
  return {
    binary,
    credentials,
    readFirstNode: (subdirectory = "") =>
      JSON.parse(readFileSync(join(directory, "cluster", subdirectory, "cluster.json"), "utf8")).nodes[0],
    readToken: (name) => readFileSync(`${credentials}/client/${name}.token`, "utf8"),
  };
}
