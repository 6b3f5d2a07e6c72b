# Alarms stopped for a dead connection, a certificate, a name server or a pipe

An alarm reached the webhook 16 minutes late over a connection that a NAT had forgotten. An expired `--tls-cert` kept a network from starting. A storage node never linked again while the first of two name servers was silent.
`levee up` died, with all its processes, at its first notice after the reader of its output had gone.

Each took a default of Go or the kernel for granted, in code that the simulator does not run. [outside.md](../outside.md) has the whole list and the fixes.
