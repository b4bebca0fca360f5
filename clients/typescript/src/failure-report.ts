import { Call, TIMEOUT } from "./call.js";
import { isTransient, type QshardError } from "./errors.js";
import { FrameType } from "./frames.js";
import { type Link, SUSPICION_DELAY_MS } from "./link.js";

const REPORT_INTERVAL_MS = 500;

type Counter = "refused_count" | "unknown_outcome_count" | "failed_read_count";

interface ReportSender {
  listLinks(): Link[];
  submit(call: Call): Promise<Buffer>;
}

/** Tells a node of the calls that the cluster failed to serve. Only a client can count them for the metrics. */
export class FailureReporter {
  readonly #dispatcher: ReportSender;
  #counts: Partial<Record<Counter, number>> = {};
  #timer: NodeJS.Timeout | undefined;

  constructor(dispatcher: ReportSender) {
    this.#dispatcher = dispatcher;
  }

  countFailure(call: Call, error: QshardError): void {
    const isCanceled = error.cause !== undefined && error.cause !== TIMEOUT;
    if (!call.isRouted || call.isShared || isCanceled || !(isTransient(error) || error.code === "data_corrupt")) {
      return;
    }
    const writeCounter = error.code === "outcome_unknown" ? "unknown_outcome_count" : "refused_count";
    const counter = call.isWrite ? writeCounter : "failed_read_count";
    this.#counts[counter] = (this.#counts[counter] ?? 0) + 1;
    this.#timer ??= setInterval(() => this.#sendReport(), REPORT_INTERVAL_MS).unref();
  }

  stop(): void {
    clearInterval(this.#timer);
    this.#timer = undefined;
  }

  #sendReport(): void {
    const now = performance.now();
    const node = this.#dispatcher
      .listLinks()
      .find((link) => link.connection && !link.isSuspect(now, SUSPICION_DELAY_MS));
    if (!node) {
      return;
    }
    const body = Buffer.from(JSON.stringify({ action: "count-failures", failed: this.#counts }));
    this.#counts = {};
    this.stop();
    // A report is never repeated, so that no call is counted twice.
    const call = new Call({ type: FrameType.admin, body }, node, { deadline: now + REPORT_INTERVAL_MS });
    this.#dispatcher.submit(call).catch(() => {});
  }
}
