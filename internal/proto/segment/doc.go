// Package segment is the stored form of settled history. A segment holds what
// the control center has checked of one subregion over an interval of periods, in
// two or three bytes a reading. The sensors' tags do not fit, so the Authority
// signs it in their place. Segments are immutable, and those of one interval add up
// by union, so whoever seals needs to agree with nobody.
//
// # The stored form
//
// A segment is the byte S, a CBOR Segment, and the Ed25519 signature of both. Its readings are in blocks of one
// sensor each, with bit-packed values and positions. The Zstandard columns of releases up to 0.4.0 are still read.
package segment
