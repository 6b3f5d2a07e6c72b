# The webhook stuck at a dead address

A receiver's name had two addresses, and the first dropped every packet. No event arrived in the three minutes watched. Release 0.4.0 delivered each one 15 s late.

Giving each post its own connection had replaced Go's default transport, and with it the time limits on a dial and a handshake. The request's limit of 30 s looked like enough.
But a transport goes on connecting after its request has ended, so the dial had no deadline to share among the addresses. For the same reason, each attempt at a frozen `https` receiver left a connection open for good.

Posts now try a name's addresses 250 ms apart, as links do, and a dial and a handshake each have 30 s.
