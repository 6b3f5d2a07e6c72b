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
//
// # The stored form
//
// A proof's proof field has its version, which is 3, the query, the signer's public key as authority, and signed.
// The last is, in base64, the byte P, a CBOR Attestation and the Ed25519 signature of both. The attestation has its
// own copy of the answer, the network's settings and the evidence.
//
// # What is signed, and not recomputed
//
//   - the roster, retirements and enrolments, and which batches came before a revocation;
//   - where a silent sensor was last heard, if that report has expired, is unread or is far from its last digest;
//   - whether a node answered in time (unavailable), and which alarms stood (suspect without a withheld gap);
//   - whether any other gap is lost-in-transit or undetermined, and its number of witnesses.
package proof
