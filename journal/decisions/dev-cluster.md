# Child processes of `dev` and of the tests

## Problem

`dev` and several parallel test packages each run a cluster of real processes. They must not
collide, must not outlive their parent, and must stop in an order that loses nothing.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Who gets Ctrl-C | Only `dev`. Each child has its own process group, and the stand-in stops last | One group: the stand-in would stop while the nodes still flush to it |
| The parent dies | `Pdeathsig` sends SIGKILL, and the forking thread stays locked until the child ends | SIGTERM: nodes would wait for ever for a stand-in that has stopped |
| A second Ctrl-C | Ignored | Killing the nodes: a wrapper that signals both a child and its group would discard unflushed writes |
| `go run` deletes the binary | `dev` always copies itself to `DIR/bin` | Detecting `go run` |
| A node's binary port | Base + 128 + `i` | After the HTTP ports: it would move with `--nodes`, and a restart proves death only on the same port |
| Ports for tests | Blocks below the ephemeral range, each locked by an abstract Unix socket | Port 0: an outgoing connection can take the port while its node restarts |
| The tests' binary | One `go build` into `bin/test` under a lock, then run through an open descriptor | A link for each test package, with a temporary file to clean up |

## Wrong guesses

- **That listening on a port and closing it shows that it is free.** The first parallel run failed 1 of
  its 12 in-process starts with "address already in use", on a port that had just been reserved. A child that
  another goroutine is forking holds a copy of every descriptor until its exec, which can keep the
  probe's listener alive. The probe now binds with `SO_REUSEADDR` and does not listen, which
  conflicts only with real listeners. The failure has not recurred.
- **That exit code 2 means a bad flag.** The systemd unit first had `RestartPreventExitStatus=2`. A Go
  panic exits with 2 as well, so a crashed node would have stayed down.
- **That a shard whose three replicas die together waits for its owner.** The test of `declare-dead`
  assumed so, and timed out. The controller had seen the owner's death first and named a follower,
  also dead, as owner of the next epoch, so the shard rightly waited for that one. The test now
  requires that the shard waits, only for killed nodes, and that the dry run of each lists it
  ([which was a bug](mutation-testing.md#changed-tests)).
- **That a test can send `dev` SIGHUP.** Under `nohup` the signal is inherited as ignored, `dev` rightly
  keeps ignoring it, and the test timed out. The test now catches SIGHUP itself, which gives its
  children the default action.
