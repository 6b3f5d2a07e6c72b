# Calling a machine that takes no calls

## The problem

Once storage nodes only dialled out, `levee hosts apply` still called every machine's supervisor. Behind a carrier's NAT each counted as silent. No storage machine could be added or
moved without a VPN, every other change ended with status 3, and nodes learnt of a new control machine only from their peers.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Send shares as revisions, over the node's session | A share has a node's secret keys, which a control process must not have. A new machine runs no node yet, so it has no session |
| The machine dials the command | The command runs wherever the root is, perhaps on a laptop behind another NAT |
| The machine polls a control process | A handshake is 2.4 KB or more, so a poll every 10 s would cost over 20 MB a day |
| A tunnel through a control process's API port | It needs no further open port. But the command restarts and moves those very processes while it calls the other machines, and must work when one is dead |
| **An idle line to a control machine's supervisor, which joins a call to it** | The command's calls, their TLS and the checks on a machine's certificate stay as they were |

## What it took

- A machine's own certificate is a server's. The switchboard checks it as one, though it comes from the caller, so existing shares need nothing new. The protocol is named in the handshake, and such a caller never reaches the HTTP handlers.
- A line serves one call, and the machine opens the next at once. Opening it afterwards would deadlock two stores that move in opposite directions.
- So a machine is often between lines, and the switchboard waits for it. The price is that a dead storage machine holds the command up for 10 s, where a refused connection took none.
- A line that the machine has closed looks like a live one until it is used. So the switchboard rings, and takes the next line if no ring comes back.
- The command calls the control machines that the network had when it began. Those include one that it is removing, where the lines still are when the last share goes out.

In network namespaces, with four nodes behind NAT, replacing a storage machine and the control machine that held every line took 3 s. With the earlier code the same list ends with status 3.
The command also worked 35 s after every address had changed. It has not been run over a slow link.
