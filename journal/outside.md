# What Levee relies on outside itself

Four ordinary failures each stopped alarms for far longer than they lasted: a dead connection, an expired certificate, a silent name server and a closed pipe.
The fault campaign could meet none of them, since the simulator has no sockets, names or output. So I listed every dial, TLS setting, signal and file that a running network uses, and asked of each what happens when it fails without a word.

| What | What happened | Now |
|---|---|---|
| The webhook's kept connection | A dead HTTP/2 connection was used for 16 minutes | Each post has its own |
| The Go client's kept connections, which also join shards and replicas | Each dead one cost a request. With the system's roots it spoke HTTP/2, with no pings | HTTP/1.1, with probes that find a dead one in 10 s. A query is then sent again |
| Storage links, radio streams, a machine's line | They had their own probes | The same |
| Names | The lookup counted towards a 4 s dial, and the second name server is asked after 5 s | It does not count, and a name keeps its last addresses |
| The network's certificates | Valid from 1970 to 9999 in every release | The same |
| `--tls-cert` | Expired or unreadable, it kept everything from starting. On one machine the replicas trusted nothing else | Replicas always use the network's CA. An alarm opens beforehand |
| The receiver's certificate and the machine's roots | Seen only when an alarm failed. Go reads the roots once in a process's life | An hourly handshake, an alarm beforehand, and the roots are read again |
| The output of `levee up` | Closed, it killed the network. Blocked, it held a process's lock, so that was never restarted. A lost terminal stopped everything | A bounded queue that drops lines. SIGPIPE and SIGHUP stop nothing |
| Logs | Written under the node's lock, never rotated, and a process did not start without one | The same queue, and two files of 4 MiB |
| The program's file | Looked up at each restart, so it could be gone, or another release | `/proc/self/exe` |

## Options

- **HTTP/2 pings for the webhook** would keep the connection, and still lose up to one time-out of 30 s. Alarms are rare, so a handshake for each costs nothing that matters.
- **A longer dial** would have mended the storage link alone. Calls between shards have 1.2 s, so each new connection would still have made an answer `unavailable`. Hence the last addresses, after a wait of 100 ms for fresh ones.
  The webhook does not use them: over plain HTTP, a stranger at an old address could take an alarm with a 200.
- **Trusting a pinned certificate past its dates** was the smallest fix for one machine. It would have weakened every client, and left the network without TLS if the files were unreadable.
  Giving one machine the network's own certificate, as several machines had, removed the replicas' part in a renewal instead.
- **Retrying the webhook every 10 s in place of 30** made 542 attempts in an hour at one refused event, past what its test allows. It stays at 30 s, so an event can follow the receiver's return by 45 s.
- **A rotation library** renames the file, and a crash is written through the descriptor that the process started with. So the log is copied and cut short in place.
- **An alarm for each trouble** would page people for a closed pipe. Only a certificate has one, since only that has a date after which alarms stop.

## Another release

Nothing in the handshake named a release. A storage node of 0.3.0 and a control process of 0.4.0 linked, misread each other, and sent 43 to 96 GB a day.
A caller now names its release among its TLS protocols, and the welcome names the callee's. A refused caller waits 15 to 30 s.

A caller of 0.4.0 or earlier cannot be told. It takes any four bytes for a welcome, and dials again within 2 s of a close. But it waits 15 s for the welcome, so it gets none, and that is its back-off.
With the real 0.4.0 on one storage machine of six, behind a cellular backhaul, its link carried 28 MB a day. A linked node's carried 488 MB. Each is one minute's count.
The name is checked after the certificate, so a stranger cannot put words in the status.

## The last replica

A replica waited 20 s for each one before it to take up new settings, and then stopped anyway. Whatever had kept the first from starting then kept the last. It now stays for as long as one that was running at the change is away.
Nothing expires under an outdated plan, so a longer retention loses nothing meanwhile. Growth still forces the restart when its first period comes.

## Alarms that only a lost disk knew

Nobody has their ids, so no event can close them. The receiver is given the ids that are open instead.

| Carrier for the list | Why not |
|---|---|
| A new kind of event | A receiver that checks `event` against the OpenAPI file, or reads `alarm`, fails on it |
| A field in every event | One id must always come with one body |
| A real alarm's last event, told again | After a restore there may be none, and `opened` asks for an acknowledgement |
| **The `closed` of a stand-in** | Chosen. A receiver could already get a `closed` without its `opened` |

A list that lacks a true alarm would close it for good, which is worse than the orphan. So it waits until all control processes have been in touch for 10 s and no subregion's records are in doubt, covers only what was raised before those 10 s, and is made anew for each attempt.
In a long outage of storage it therefore waits for the repair.
