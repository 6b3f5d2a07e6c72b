// Package transport connects processes over mutual TLS. A peer is whoever its
// certificate names. There are four kinds of connection:
//
//   - A storage node dials each of its control processes for a session, which
//     carries packets. Those may be lost or overtaken, but none comes twice.
//   - Two control processes exchange frames, in order and with none skipped:
//     whatever loses a frame also ends the connection.
//   - A Stream is for a protocol with its own framing.
//   - A Bulk carries one large transfer between two control processes.
//
// # A change of address
//
// The control process replies to wherever the newest datagram came from, so a change of address costs only the
// packets that were on their way. Until the node has echoed a token from the new address, little is sent there.
//
// # Setting up a backhaul
//
// The node dials TCP, and both ends show their certificates in TLS 1.3. A certificate names one role and index, and
// that is the only identity that a receiver trusts. Once a datagram has crossed both ways, the session moves to UDP,
// sealed with keys from the handshake.
package transport
