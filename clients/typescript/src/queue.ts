import type { Call, Target } from "./call.js";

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

/** Serves accounts in turn, and the calls of each in order, so that the backlog of one delays no other. */
export class FairQueue {
  readonly #lanes = new Map<Target, OrderedSet<Call>>();
  readonly #turns = new OrderedSet<OrderedSet<Call>>();

  get isEmpty(): boolean {
    return this.#lanes.size === 0;
  }

  add(call: Call): void {
    const lane = this.#lanes.get(call.target) ?? new OrderedSet();
    this.#lanes.set(call.target, lane.add(call));
    this.#turns.add(lane);
    call.queue = this;
  }

  remove(call: Call): void {
    const lane = this.#lanes.get(call.target);
    lane?.delete(call);
    if (lane?.size === 0) {
      this.#lanes.delete(call.target);
      this.#turns.delete(lane);
    }
    call.queue = undefined;
  }

  /** The queue must not be empty. */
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
