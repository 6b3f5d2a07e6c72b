// Package audit holds what storage nodes sign against their own logs. It has each primary sign for its rows,
// challenges the holders about witnessed readings that are missing, and files the proofs of cheating.
//
// # What is no proof
//
// A primary may name a batch in its reply to a probe, and then say that it has none. No fault explains that within
// one session, so a misbehaviour alarm names it. Those replies are not signed, so it is a suspect and not proven.
// One that does not reply at all is never accused, since a full link looks the same.
//
// # Inquiries
//
// Audits and challenges are one message: "as of this log position, give the rows in this window". The node signs the
// question together with its answer. The control center keeps its own copy of the log, so it knows the one right
// answer. It sends a digest of that, and a node whose rows match sends back only its signature. No query causes an
// inquiry.
//
// The primary is audited every 3 s about its new rows, and in turn about all that are not yet sealed. Rows that
// come over an hour late wait for that turn. All three
// holders are challenged about witnessed readings that are still missing after 12 s, at most every 4 s for a
// subregion.
package audit
