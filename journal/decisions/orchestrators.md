# Secrets, load balancers and forwarded ports

The Kubernetes example had three faults of one kind: each feature assumed a shell on the node's machine.

## A mounted Secret was never reloaded

Only SIGHUP reloaded the credentials, and the image has no `kill`. A removed token still worked after 70 s.

A node now hashes the four files every second. inotify would have to follow the swap of a linked directory, and modification times miss a swap to an older file.
A change applies once two polls agree, because half of a `token-hashes` that is being copied is valid, and would close the other tokens' connections.

## A stop outran the load balancer

The HTTP port closed as soon as the shards had moved, before the next probe. `--shutdown-delay` is now the least length of the draining phase.

| Option | Why not |
|---|---|
| Wait, and then hand the shards over | It adds to the 30 s bound, and wastes the notice of a machine that is about to go |
| Keep only the HTTP server after the core has ended | Its client may know no other node yet, and `/metrics` fails meanwhile |
| Wait only if a probe was seen | A balancer with a long interval, or a new one, gets no delay |
| Off by default | The default would fail requests in the documented deployment |

The default of 5 s covers the example's probes, which are 2 s apart, and the propagation of the endpoints. `qshard dev` sets 0.

## Commands failed through a forwarded port

An HTTP endpoint served only discovery, and every command then dialled the advertised addresses. Worse, with `ssh -L` to a cluster that advertises loopback addresses, a command
would have used whatever cluster had that port on the operator's machine. Discovery now names the cluster, and the client is bound to it.

A second implementation of each command over HTTP would double the commands, and differ in retries. So the HTTP API relays bytes to a binary port instead, and
every command works unchanged. The relay accepts only addresses in the map, and TLS and the token go end to end, so it grants nothing that the binary port does not.
Applications do not fall back to it, since one node would then silently carry all their traffic.

The relay's connection has no descriptor for non-blocking writes, so all its requests pass through the socket's backlog. That exposed an older bug: a backlog that a
small direct write had left was sent only with a later batch, or never.
