import { createServer, type IncomingMessage, type Server } from "node:http";
import { text } from "node:stream/consumers";
import { hasCode, QshardError } from "@wuhollow/qshard";
import type { Store } from "./store.js";

/** Serves /USER/posts, /USER/follows, /USER/profile and /USER/timeline. It authenticates nobody. */
export function createBackend(store: Store): Server {
  return createServer(async (request, response) => {
    const controller = new AbortController();
    response.on("close", () => controller.abort()).setHeader("Content-Type", "application/json");
    try {
      response.end(JSON.stringify((await routeRequest(store, request, controller.signal)) ?? {}));
    } catch (error) {
      response.statusCode = selectStatusCode(error);
      response.end(JSON.stringify({ error: String(error) }));
    }
  });
}

/** A caller may repeat a request after 503. After 504 that could save a post twice. */
function selectStatusCode(error: unknown): number {
  if (hasCode(error, "outcome_unknown")) {
    return 504;
  }
  return hasCode(error, "invalid_argument", "too_large") || error instanceof URIError ? 400 : 503;
}

async function routeRequest(store: Store, request: IncomingMessage, signal: AbortSignal): Promise<unknown> {
  const [, user, resource] = (request.url ?? "").split("/").map(decodeURIComponent);
  switch (`${request.method} ${resource}`) {
    case "POST posts":
      return store.addPost(user, await text(request), signal);
    case "POST follows":
      return store.addFollow(user, await text(request), signal);
    case "GET profile":
      return store.getProfile(user, signal);
    case "GET timeline":
      return store.readTimeline(user, signal);
    default:
      throw new QshardError("invalid_argument", `no route matches ${request.method} ${request.url}`);
  }
}
