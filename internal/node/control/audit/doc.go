// Package audit holds what storage nodes sign against their own logs. It has each primary sign for its rows,
// challenges the holders about witnessed readings that are missing, and files the proofs of cheating.
//
// # What is no proof
//
// A primary may name a batch in its reply to a probe, and then say that it has none. No fault explains that within
// one session, so a misbehaviour alarm names it. Those replies are not signed, so it is a suspect and not proven.
// One that does not reply at all is never accused, since a full link looks the same.
//
// The primary is audited in turn about all rows that are not yet sealed. Rows that come over an hour late wait for
// that turn.
package audit
