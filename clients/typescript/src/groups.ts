import { callPrimary, decodePage, encodeInteger, encodeStreamOptions, waitForPage } from "./changes.js";
import type { Dispatcher } from "./dispatcher.js";
import { type HttpRequest, markAmbiguous } from "./embedded.js";
import { requireText } from "./errors.js";
import type { CallOptions, Group, GroupOptions, GroupPage } from "./types.js";

export async function pollGroup(dispatcher: Dispatcher, group: string, options: GroupOptions): Promise<GroupPage> {
  const leaseMs = encodeInteger("leaseMs", options.leaseMs);
  const body = { ...encodeStreamOptions(options), lease_duration: leaseMs === undefined ? undefined : `${leaseMs}ms` };
  const path = [...getGroupPath(group), "poll"];
  const page = await waitForPage(dispatcher, options, dispatcher.createLimits(options), (getWaitMs) => ({
    path,
    effect: "poll",
    body: { toJSON: () => ({ ...body, wait: `${getWaitMs()}ms` }) },
  }));
  return { lease: page.lease, ...decodePage(dispatcher, page) };
}

export async function commitGroup(
  dispatcher: Dispatcher,
  group: string,
  lease: string | undefined,
  options: CallOptions,
): Promise<void> {
  const path = [...getGroupPath(group), "commit"];
  if (lease !== undefined) {
    await callPrimary(dispatcher, { path, effect: "change", body: { lease } }, dispatcher.createLimits(options)).catch(
      (error: unknown) => {
        throw markAmbiguous(error, "the commit");
      },
    );
  }
}

export async function deleteGroup(dispatcher: Dispatcher, group: string, options: CallOptions): Promise<void> {
  const request: HttpRequest = { method: "DELETE", path: getGroupPath(group), effect: "change" };
  await callPrimary(dispatcher, request, dispatcher.createLimits(options)).catch((error: unknown) => {
    throw markAmbiguous(error, "the deletion");
  });
}

export async function restartGroup(dispatcher: Dispatcher, group: string, options: CallOptions): Promise<void> {
  const request: HttpRequest = { path: [...getGroupPath(group), "restart"], effect: "change" };
  await callPrimary(dispatcher, request, dispatcher.createLimits(options)).catch((error: unknown) => {
    throw markAmbiguous(error, "the restart");
  });
}

export async function getGroup(dispatcher: Dispatcher, group: string, options: CallOptions): Promise<Group> {
  type JsonGroup = Omit<Group, "accountPrefix"> & { account_prefix?: string };
  const request: HttpRequest = { method: "GET", path: getGroupPath(group) };
  const described = await callPrimary<JsonGroup>(dispatcher, request, dispatcher.createLimits(options));
  const { account_prefix: accountPrefix, collections, partitions } = described;
  return { accountPrefix, collections, partitions };
}

function getGroupPath(group: string): string[] {
  return ["groups", requireText("group", group)];
}
