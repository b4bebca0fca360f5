// Sends each request to the node that owns its account, which saves a hop inside the cluster.
import type { Middleware } from "openapi-fetch";
import loadXxhash from "xxhash-wasm";
import type { operations } from "./generated/schema.js";

type Routes = operations["getRoutes"]["responses"]["200"]["content"]["application/json"];

/** Returns a middleware that starts from routes, and corrects them from the replies. */
export async function createOwnerRouting(routes: Routes): Promise<Middleware> {
  const { h64 } = await loadXxhash();
  const ownerUrls: string[] = routes.owners.map((index: number): string => routes.nodes[index]?.url ?? "");
  return {
    async onRequest({ request, params }): Promise<Response | undefined> {
      const account: unknown = params.path?.account;
      if (typeof account !== "string") {
        return undefined;
      }
      const shard: number = Number(h64(account) % BigInt(ownerUrls.length));
      const { origin, pathname, search } = new URL(request.url);
      try {
        const response: Response = await fetch(new Request((ownerUrls[shard] || origin) + pathname + search, request));
        ownerUrls[shard] = response.headers.get("Qshard-Owner") ?? ownerUrls[shard] ?? "";
        return response;
      } catch (error) {
        ownerUrls[shard] = "";
        // The request may have arrived. This reply lets the caller repeat it under the same Idempotency-Key.
        return Response.json({ code: "outcome_unknown", message: String(error) }, { status: 504 });
      }
    },
  };
}
