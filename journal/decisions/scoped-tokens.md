# Tokens with a scope

## Problem

Any write token could delete any account, and no log said which token had done so.

## Design

A named token is one more line of `token-hashes`, with a prefix of accounts, a list of collections and verbs. It is checked where a request enters: on the binary port for each frame, and in the HTTP API
for each route, since the gateway forwards with the node key. Both checks refuse by default. A query kind or a route that nobody has classified counts as covering all data, and an unlisted frame type needs the node key.
A token without a scope costs a comparison for a read, and the decoding of the header for a write.

| Choice | Alternative | Why not |
|---|---|---|
| The definition is in the nodes' file | In the map | Revocation would need the bucket, and an admin token could mint itself access to data |
| | In a signed token | Revocation would still need a list, and a scope could not be narrowed |
| A request that is wider than the scope is refused | The node narrows it | An export or a stream would silently lack records, and a cursor would skip changes that a wider scope later permits |
| The HTTP API checks for itself | It passes the token to the owner | The gateway's connections and shared reads would be split by token |
| A line of a new kind | Further fields after a role | Both are refused by earlier releases, but a role implies verbs |
| An empty `--accounts` is refused | It means all accounts | An unset shell variable would lift the restriction |

The logger limits each message to 20 lines in 10 s, which would have hidden most of a mass deletion. The audit lines bypass that limit, but not the bound on the log's queue.

A connection used to be authorized at the handshake and again when the event loop took it over, and kept the second result even if that was a refusal. It now keeps the first, and is closed if the second differs.
