// Package proof is a signed answer with its evidence, and the checks that anyone can run on one
// offline. They need no running node.
//
// Invariants:
//   - The answer that a JSON reader sees in a file that verifies is the answer that the Authority
//     signed.
//   - Leaving evidence out cannot support a better label, since a report that is absent is a silent
//     slot.
//   - A proof is held to the rules of its own version, so it goes on verifying after the rules change.
//
// # Earlier versions
//
// Version 1 excused a retired sensor's earlier silence, sought a silent sensor only one subregion away, and could
// call a window before the network began complete. Version 2 differs only in corners.
package proof
