import { type Client, generateRequestId, hasCode, type Read } from "@wuhollow/qshard";

const TIMELINE_LENGTH = 20;

export interface Post {
  author: string;
  key: string;
  text: string;
}

export interface Profile {
  postCount: number;
  followCount: number;
}

/** A social network's data, with one qshard account for each user. The client does all routing and retries. */
export class Store {
  readonly #client: Client;

  constructor(client: Client) {
    this.#client = client;
  }

  /** Saves a post and counts it in one write. Concurrent posts never conflict, and a retry counts once. */
  async addPost(author: string, text: string, signal: AbortSignal): Promise<Post> {
    // A UUIDv7 sorts by time, also across accounts.
    const key = generateRequestId();
    const operations = [
      { collection: "post", key, value: text },
      { collection: "count", key: "post", add: 1 },
    ];
    await this.#client.write({ account: author, operations }, { signal });
    return { author, key, text };
  }

  /** Changes nothing if the user follows the subject already. */
  async addFollow(user: string, subject: string, signal: AbortSignal): Promise<void> {
    const operations = [
      { collection: "follow", key: subject, value: "", ifAbsent: true },
      { collection: "count", key: "follow", add: 1 },
    ];
    try {
      await this.#client.write({ account: user, operations }, { signal });
    } catch (error) {
      if (!hasCode(error, "condition_failed")) {
        throw error;
      }
    }
  }

  async getProfile(user: string, signal: AbortSignal): Promise<Profile> {
    const { records } = await this.#client.list(user, "count", { signal });
    const counts = new Map(records.map(({ key, value }) => [key, Number(value.toString())]));
    return { postCount: counts.get("post") ?? 0, followCount: counts.get("follow") ?? 0 };
  }

  /** Returns the newest posts of everyone whom a user follows, in two round trips. */
  async readTimeline(user: string, signal: AbortSignal): Promise<Post[]> {
    const reads: Read[] = [];
    for await (const { key } of this.#client.iterateRecords(user, "follow", { limit: 1000, signal })) {
      reads.push({ account: key, collection: "post", reverse: true, limit: TIMELINE_LENGTH });
    }
    const posts: Post[] = [];
    for (const [index, { page, error }] of (await this.#client.readMany(reads, { signal })).entries()) {
      if (!page) {
        throw error;
      }
      const author = reads[index].account;
      let { records, cursor } = page;
      // A page can end early, for example while very many records expire.
      while (cursor !== undefined && records.length < TIMELINE_LENGTH) {
        const next = await this.#client.list(author, "post", { reverse: true, limit: TIMELINE_LENGTH, cursor, signal });
        [records, cursor] = [records.concat(next.records), next.cursor];
      }
      posts.push(...records.map(({ key, value }) => ({ author, key, text: value.toString() })));
    }
    return posts.sort((a, b) => (a.key < b.key ? 1 : -1)).slice(0, TIMELINE_LENGTH);
  }
}
