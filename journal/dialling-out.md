# Dialling out

Control processes used to dial storage nodes, and nodes their neighbours. Cellular and Starlink plans take no inbound calls, so in network namespaces that imitated one, 0 of 4 nodes came up.
A node that changed its address was still down after 45 s, and where packets over 1,428 bytes vanished no new connection could be made. So a node now dials, and the needs were: no inbound
call, any change of address, a path MTU of 1,280, a way through where UDP is blocked, and as few bytes as possible around packets that are mostly a probe or its reply.

## QUIC, again

QUIC has connection ids, migration and small packets built in, which is most of that list. [Last time](backhaul.md) it lost on bytes and CPU, so I counted again: quic-go 0.66 on loopback, with its
4-byte ids, a probe of 6 bytes and a reply of 12 as datagrams, and IPv4's headers.

| IP bytes, and packets | QUIC | TLS, then sealed UDP |
|---|---|---|
| A probe and its reply, every 250 ms or every 100 ms | 229, in 4 | 118, in 2 |
| … every 10 ms | 173, in 3 | 118, in 2 |
| A handshake, with X25519 | 3,902 | 2,433 |

Each QUIC datagram is acknowledged within 25 ms, and at these rates no other packet comes in time to carry that. At four probes a second the difference is 38 MB a day, of a budget of 300.
Its congestion controller would also sit under the link's own scheduler, one for each session where the node needs one for all, and the simulator could not run it. It has no way through where UDP is blocked, so
TLS on TCP would have stayed as well. What it would have spared is `seal.go` and the lobby in `port.go`. What it does better: it checks a new address before it sends much there, and changes its ids, so that
a watcher cannot follow a node. A new address is [checked with an echo](bugs/n16-old-keys-and-false-addresses.md), as in QUIC.

## Which port

The first placement reserves a run of ports on every machine, and the supervisor's is counted from its end. None was free for a control process to listen on.

| Option | |
|---|---|
| The storage nodes' ports, now unused | A machine may have more control processes than the network has storage nodes on any one, and a moved process may have taken them |
| A second run after the first | Overlaps the next machine's where two share an address, in directories that exist |
| The API's, by ALPN in the web server | A crowd that filled the API's table of connections would keep nodes from dialling again, and on loopback the API has no TLS |
| The API's, by the caller's first byte | Chosen. No directory changes, and a new replica needs no second port |

The cost is that whatever can reach the link can reach the API, which has its own TLS and tokens. It also means that the listener cannot clamp TCP's segments without slowing every
download. It need not: the caller's limit binds both directions, which a test confirms.

## One socket, or one for each node

A node's address may be anything, so the plain design is one socket, read in batches, with sessions found by id. But then a captured node can fill the buffer that its backups' replies wait in, and make them count as
failed. Steering by id with a BPF program does not help, since a flooder picks his ids. So each session keeps a socket on the same port, connected to wherever its node was last heard from, and the kernel sorts by
address. Only the first datagram from a new address goes through the shared one. A flood there can delay a change of address, or keep a new session on TCP, and no more.

| On a busy machine, all ends in one process | |
|---|---|
| 18 probes and replies (`BenchmarkProbe`), median of five, one core; four | 253 µs; 231 µs. Before: 243; 249 |
| 200 nodes each send 500 full packets at once, four cores | None lost, all read in 0.25 to 0.39 s |

So I did not add `recvmmsg`. The node's own socket is not connected, since a connected one keeps the source address that the machine had then.

## A change of address

I thought that replying to the newest datagram was all there was to it. In the namespaces one of the first four changes took 27 s to mend, with a session dialled again. A node cannot see its NAT change, and its next batch
showed the new address only to its leader. The other replica went on writing to the old one until it gave the session up. A keep-alive every 2 s would have cost about 5 MB a day for each replica. Instead the
first control process to see a new address sets a bit in its next three datagrams, and the node then sends an empty one to each of the others. No session has been lost to a change since.

At first the simulated radio's TCP connection crossed the same carrier. Nodes were then available only after 7 s, since that takes 5 s to be given up, and sensors spent a minute on resends. A real radio would
not notice, so it now has a cable of its own. With `go run ./bench/link -subregions 20 -for 90s -changes 5`, in `storm` at `f89b474`:

| Imitated link | MB a day by the kernel: most nodes; the two that hold a fourth log | All 20 available after a change of address |
|---|---|---|
| `cellular`, `-rate 30` | 263 to 285; 325 | 3.0 to 3.5 s |
| `satellite`, `-rate 0` | 200 to 235; 289 | 0.8 to 2.5 s |

## Without UDP

The old rule sent everything twice unless a datagram had come in the last 3 s, which would have doubled every keep-alive. Now a session begins on TCP and moves once, when an empty datagram
has been echoed. No timer can move it back. If UDP dies later the session is silent, the link drops it, and the next one stays on TCP. So the transport sends nothing when idle: 24 idle seconds moved no counter.

My first version lost a packet on TCP whenever the kernel's buffer was full, as a modem would. With small segments that buffer starts at about 40 KB, and a burst of 50 packets lost 16. Up to 1 MiB now waits. Such a session does not survive a change of address. It was back after 11 s, so TCP now gives up what is unanswered after 5 s, before the link would.

## The handshake

Go offers a hybrid with ML-KEM by default, which adds 1,184 bytes one way and 1,088 the other. Nodes ask for X25519 alone. Someone who records a backhaul today and has a quantum computer later can read old
pressures; no key crosses the link. Resumption would save about 1 KB more, but a ticket would outlive a rekey unless it were checked as certificates are, and sessions last for days.

TLS 1.3 lets a caller finish before its certificate is judged, so a refused node would have seen its link come up and go down for ever. The callee now sends an empty frame first.

The old limits, 2 s to connect and 5 s for TLS, left no room for a loss on a round trip of a second, so they are 4 and 15 s. Through wirefilter with that round trip, 200 nodes all came up: with 3% lost each way
in 3.0 s at the median and 8.3 s at worst, and with 10% in 3.0 and 14.6 s.

## Counting

A node adds up its datagrams, and asks the kernel what its TCP connections have sent. Against nftables' counters in its namespace, that was exact to the byte through a handshake, 300 packets and a change of address.
It counts too much when TCP sends again from an address that the machine no longer has, and too little when the kernel repeats an unanswered SYN.
