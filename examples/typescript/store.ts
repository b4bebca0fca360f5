import { type Client, generateRequestId, hasCode, type Read, type StoredRecord } from "@wuhollow/qshard";

const TIMELINE_LENGTH = 20;
const PROFILE = { collection: "profile", key: "self" };

export interface Post {
  author: string;
  key: string;
  text: string;
}

export interface Profile {
  postCount: number;
}

/** A social network's data, with one qshard account for each user. The client does all routing and retries. */
export class Store {
  readonly #client: Client;

  constructor(client: Client) {
    this.#client = client;
  }

  /** Saves a post and counts it in one write, which starts again if another has changed the profile. */
  async addPost(author: string, text: string, signal: AbortSignal): Promise<Post> {
    // A UUIDv7 sorts by time.
    const key = generateRequestId();
    for (;;) {
      const stored = await this.#findProfile(author, signal);
      const value = JSON.stringify({ postCount: parseProfile(stored).postCount + 1 });
      const operations = [
        { ...PROFILE, value, ifRevision: stored?.revision, ifAbsent: !stored },
        { collection: "post", key, value: text },
      ];
      try {
        await this.#client.write({ account: author, operations }, { signal });
        return { author, key, text };
      } catch (error) {
        if (!hasCode(error, "condition_failed")) {
          throw error;
        }
      }
    }
  }

  async getProfile(user: string, signal: AbortSignal): Promise<Profile> {
    return parseProfile(await this.#findProfile(user, signal));
  }

  async addFollow(user: string, subject: string, signal: AbortSignal): Promise<void> {
    await this.#client.put(user, "follow", subject, "", { signal });
  }

  /** Returns the newest posts of everyone whom a user follows, in two round trips. */
  async readTimeline(user: string, signal: AbortSignal): Promise<Post[]> {
    const reads: Read[] = [];
    for await (const { key } of this.#client.iterateRecords(user, "follow", { limit: 1000, signal })) {
      reads.push({ account: key, collection: "post", reverse: true, limit: TIMELINE_LENGTH });
    }
    const posts = (await this.#client.readMany(reads, { signal })).flatMap(({ page, error }, index): Post[] => {
      if (!page) {
        throw error;
      }
      return page.records.map(({ key, value }) => ({ author: reads[index].account, key, text: value.toString() }));
    });
    return posts.sort((a, b) => (a.key < b.key ? 1 : -1)).slice(0, TIMELINE_LENGTH);
  }

  async #findProfile(user: string, signal: AbortSignal): Promise<StoredRecord | undefined> {
    try {
      return await this.#client.get(user, PROFILE.collection, PROFILE.key, { signal });
    } catch (error) {
      if (hasCode(error, "not_found")) {
        return undefined;
      }
      throw error;
    }
  }
}

function parseProfile(stored: StoredRecord | undefined): Profile {
  return stored ? JSON.parse(stored.value.toString()) : { postCount: 0 };
}
