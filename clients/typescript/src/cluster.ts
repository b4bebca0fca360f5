// A client keeps to the first cluster that it reaches, with two exceptions. It leaves a cluster for one that was
// promoted from it, and a standby that refuses its calls for that standby's source, or for another standby of that
// source that was promoted.

/** What a node's welcome says about its cluster. */
export interface Cluster {
  /** Empty while the node has no map. */
  id: string;
  /** The cluster that this one follows if isStandby, and otherwise the one that it was promoted from. */
  sourceId?: string;
  isStandby?: boolean;
}

function haveSameSource(current: Cluster, found: Cluster): boolean {
  return !!found.sourceId && found.sourceId === current.sourceId && found.id !== current.id;
}

export function isRelated(current: Cluster, found: Cluster): boolean {
  return found.sourceId === current.id || found.id === current.sourceId || haveSameSource(current, found);
}

/** It needs a recent refusal to leave a standby, which may have been promoted since its last welcome. */
export function isSuperseded(current: Cluster, found: Cluster, isRefusing: boolean): boolean {
  const isPromoted = !found.isStandby && found.sourceId === current.id;
  const mayBePrimary = found.id === current.sourceId || (!found.isStandby && haveSameSource(current, found));
  return isPromoted || (isRefusing && !!current.isStandby && mayBePrimary);
}
