/** One in this many turns goes to an overtaken call, so that none starves. */
const OVERTAKEN_INTERVAL = 8;
const MAX_WEIGHT = 8;

/** The property that the calls of a lane have in common. */
export type LaneKey = "target" | "shard";

/** What a queue needs of a call. */
export interface Queueable<Call extends Queueable<Call>> extends Readonly<Record<LaneKey, unknown>> {
  readonly attachedAt: number;
  readonly isWrite: boolean;
  rotation: Rotation<Call> | undefined;
}

/** A Set that yields its oldest element. A new iterator for each would rescan the slots of deleted ones. */
class OrderedSet<Element> extends Set<Element> {
  #iterator: Iterator<Element> | undefined;

  /** The set must not be empty. */
  takeOldest(): Element {
    this.#iterator ??= this.values();
    const oldest: Element = this.#iterator.next().value;
    super.delete(oldest);
    return oldest;
  }

  /** An iterator that does not advance would keep every table that the set outgrows. */
  override delete(element: Element): boolean {
    const wasPresent = super.delete(element);
    if (wasPresent) {
      this.#iterator = undefined;
    }
    return wasPresent;
  }
}

/** Serves lanes in turn, and the calls of each in order, so that the backlog of one delays no other. */
export class Rotation<Call extends Queueable<Call>> {
  /** Calls with an earlier attachedAt yield to newer ones. */
  overtakenBefore = 0;
  readonly #laneKey: LaneKey;
  readonly #lanes = new Map<unknown, OrderedSet<Call>>();
  readonly #turns = new OrderedSet<OrderedSet<Call>>();

  constructor(laneKey: LaneKey) {
    this.#laneKey = laneKey;
  }

  get weight(): number {
    return Math.min(this.#lanes.size, MAX_WEIGHT);
  }

  listLane(key: unknown): Call[] {
    return [...(this.#lanes.get(key) ?? [])];
  }

  add(call: Call): void {
    const key = call[this.#laneKey];
    const lane = this.#lanes.get(key) ?? new OrderedSet();
    this.#lanes.set(key, lane.add(call));
    this.#turns.add(lane);
    call.rotation = this;
  }

  remove(call: Call): void {
    const key = call[this.#laneKey];
    const lane = this.#lanes.get(key);
    lane?.delete(call);
    if (lane?.size === 0) {
      this.#lanes.delete(key);
      this.#turns.delete(lane);
    }
    call.rotation = undefined;
  }

  /** The weight must not be 0. */
  takeTurn(): Call {
    const lane = this.#turns.takeOldest();
    const call = lane.takeOldest();
    if (lane.size > 0) {
      this.#turns.add(lane);
    }
    this.remove(call);
    return call;
  }
}

/**
 * Reads and writes share the turns by their numbers of lanes, which count up to MAX_WEIGHT. So many accounts' writes
 * get half of them, and an overload delays the more frequent reads first.
 */
export class FairQueue<Call extends Queueable<Call>> {
  readonly #reads: Rotation<Call>;
  readonly #writes: Rotation<Call>;
  readonly #overtaken: Rotation<Call>;
  /** Positive if writes are due a turn. */
  #writeBalance = 0;
  #turnCount = 0;

  constructor(laneKey: LaneKey = "target") {
    this.#reads = new Rotation(laneKey);
    this.#writes = new Rotation(laneKey);
    this.#overtaken = new Rotation(laneKey);
  }

  get isEmpty(): boolean {
    return this.#reads.weight + this.#writes.weight + this.#overtaken.weight === 0;
  }

  listLane(key: unknown): Call[] {
    return [this.#overtaken, this.#writes, this.#reads].flatMap((rotation) => rotation.listLane(key));
  }

  add(call: Call): void {
    this.#selectRotation(call).add(call);
  }

  /**
   * Takes a call that has ended between its transmission and its reply. If the queue has delayed it that long, the
   * same would happen to each next call, and none would succeed. So those of over half its age yield to newer ones.
   * Deadlines cannot predict this, because a signal has none.
   */
  recordAbandonedCall(call: Call, now: number): void {
    const rotation = this.#selectRotation(call);
    rotation.overtakenBefore = Math.max(rotation.overtakenBefore, (call.attachedAt + now) / 2);
  }

  /** The queue must not be empty. */
  takeTurn(): Call {
    this.#turnCount++;
    const isOvertakenDue = this.#overtaken.weight > 0 && this.#turnCount % OVERTAKEN_INTERVAL === 0;
    while (!isOvertakenDue && this.#reads.weight + this.#writes.weight > 0) {
      const [readWeight, writeWeight] = [this.#reads.weight, this.#writes.weight];
      const rotation = readWeight === 0 || (writeWeight > 0 && this.#writeBalance > 0) ? this.#writes : this.#reads;
      const call = rotation.takeTurn();
      if (call.attachedAt >= rotation.overtakenBefore) {
        this.#writeBalance += call.isWrite ? -readWeight : writeWeight;
        return call;
      }
      this.#overtaken.add(call);
    }
    return this.#overtaken.takeTurn();
  }

  #selectRotation(call: Call): Rotation<Call> {
    return call.isWrite ? this.#writes : this.#reads;
  }
}
