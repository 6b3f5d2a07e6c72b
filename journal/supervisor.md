# The supervisor and the directory

## No child outlives `levee up`

A child exits when its standard input ends, which covers a supervisor that dies. It does not cover a paused child, which reads nothing. On Linux each child also has `Pdeathsig`. The kernel ties that to the thread that forked, not to the process, so every child is started from one locked thread. The test pauses a storage node and then kills `levee up` with SIGKILL.

Children save nothing on the way out except the truth log. An orderly stop is a crash, so there is one recovery path and every restart tests it.

## When a cluster is ready

The first version wrote `cluster.json` as soon as control had caught up. A load started then had 43% of its answers `unavailable` in a short run, correctly: the watermark trails by 18 s and had not reached the first slot. `levee up` on one machine now waits for that. At full size that makes 33 s from the command to `cluster.json`, and the first answer is `complete`.

The network's start is fixed when its directory is made, and sensors owe readings from then on. Reading the code for what could spoil those first minutes, I found three things:

- A first start that failed, on a port in use, left a network behind. The retry resumed it, with every slot in between silent. A new network that never becomes ready is now discarded.
- The start was chosen before the keys were synced, which can take seconds on a busy disk. It is now chosen after.
- Sensors started after 200 storage processes. They now start first, since a sensor keeps its readings for a late storage node.

One unreadable store first made a resume fail as a whole, and `levee fault wipe` needs a running supervisor. A resumed network now goes on without that process.

## Faults on real processes

- `slow` stops and continues the process on a 100 ms cycle, and delays its syncs. A cgroup quota would be the same to the process, but needs privileges.
- `cut` loses frames and keeps connections open. Closing them would tell the peer at once, which a cut cable does not.
- `power-loss` on one machine is only a kill: it loses what waits in Pebble's buffer, not what the kernel holds. Real power loss was tested on virtual machines; see `machines.md`.

## Placement is computed

A table of where each process runs would grow with the network and be held by every process. Placement is a formula over the list of machines instead. Storage is dealt in turn, because any three neighbours must be on three machines; so one machine's loss costs scattered single subregions, each with both backups alive. The price is that the list of machines cannot change, and that adjacent machines hold adjacent subregions: a rack should not be listed in one run. Storage has since been [placed by shard](placement.md).

`levee init --host` exists because a lost machine needs its share again. The test runs used it too: each machine made its own share from a copy of the Authority's directory, which a real deployment must not hand out.

## A death under a service manager

`--stop-on-death` stopped the whole share when one process died, so one crash took down every storage node on the machine. It now starts that process again, and
stops only if that fails or the process dies twice in a minute. Restarting without end would hide a failing node from the service manager.

## Renewing the API's certificate

On one machine the replicas no longer trust the owner's certificate: see [outside.md](outside.md).

`--tls-cert` was read once, so a network served an expired certificate with a good one on its disk. Restarting the replicas in turn would have taken it up, but
ends every stream, and on one machine the certificate is also what the replicas and `cluster.json`'s clients trust, so they would refuse each other meanwhile.
The supervisor now publishes both certificates as trusted, and half a second later tells each control process to show the new one.

On several machines `--tls-cert` had never worked: each replica showed its owner's certificate to a twin that trusts only the network's CA, and on real processes they did not
see each other in two minutes. Trusting the owners' certificates would mean carrying them between machines, and would lose the check that a rekey ends a certificate. A server name
cannot tell callers apart, since addresses have none. So a Go client names the CA that it trusts among its TLS application protocols, and one that names the network's is shown the process's own certificate.
