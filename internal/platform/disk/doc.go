// Package disk is the ordered key-value store under storage and control nodes.
//
// # The tables of levee-format-2
//
// Each has its name, in brackets its key after the table and log, and its value.
//
//   - b (incarnation, sequence): the first batch to come with that number: CBOR of log, parent and encoded reports,
//     then an Ed25519 signature.
//   - f (incarnation, sequence, hash): any other batch with that number.
//   - h (incarnation and, for a rival branch, its first hash): the branch's tip.
//   - i (period, batch): that batch's rows of that period, 8 bytes each.
//   - x (incarnation; or a zero byte; or nothing): the signed horizon that grants that chain's floor; the latest;
//     format 1's.
//   - o, k (incarnation, sequence, hash): a batch of a lost network that 0.4.0 had yet to log again. The upgrade
//     moves them to a salvage file.
//   - S, s (after the subregion: an interval's last period, hash): a signed segment; nothing, for listing.
//   - !write, !first (the number of the latest write; nothing): empty: see damaged stores.
//   - Adopted, Savings: storage only: how far reports in neighbours' logs have been passed on; what its own ration
//     had saved up.
//   - !stamp: the store's era, and whether it is a copy for practice, as JSON. A store of 0.4.0 or earlier takes the
//     era of its folder's revisions.
//   - Era, Root number: control only: the last era in which the store was opened; the last root, unless that was the first.
//   - Ahead: control only: what was unsealed at the upgrade from a release whose horizons did not name reports dated
//     ahead.
//   - P, Y, D, Z, C, F, N: control only: ledger pages, carried digests, the periods that have those and the end of
//     each sensor's track, the rest of the tracks, checkpoint cursors, the first period not expired, replies to
//     challenges.
//   - Late/ (a subregion): control only: readings from before that period, which wait for the danger rules or have
//     lately been judged.
//   - H (as S): control only: the segments that the checkpoint includes.
//   - I (after the subregion: kind and column, an interval's last period): control only: the index.
//   - Q (after the subregion: period, sensor): control only, where there are shards: the carried digests of the last
//     day, for peers that have missed them.
//   - T: control only: the pages of sealed hours that reports have come back to, at 8 B a reading. Each start
//     empties it.
//   - E, K, O: control only: the detector's evidence; the revocations that have been obeyed; batches that were read
//     before a revocation's position.
//   - Read under, Holders, Rations, Debts: control only: the steps of growth under which every batch has been read;
//     a batch that each holder had, and whether it has lost its disk since; what each primary's ration has saved up,
//     or owes.
//   - Met, Met all: control only: the store's origin, once it has been compared with every replica's, and once every
//     control process has given it its revisions. That is the change time of its empty file ORIGIN, which no copy of
//     the files keeps.
//   - Revoking/ (a sensor): control only: that the process is revoking it, until the order is on another disk.
//   - Settled/ (a subregion): control only: how far its office log has only entries of adopted segments. A start
//     passes over those.
//   - e, g (as S; after the subregion: a block's last period): control only: the entry of each segment that has been
//     read; how many of those there are in 256 intervals.
//   - Ve/, Vb/, Vd/ (a kept answer's id; the same; a prefix of ids): control only: its signed head; its entries; a
//     digest by which processes compare theirs.
//   - m/r, m/n, m/c (after the subregion: an instrument and a block of six hours; an instrument; a chain): control only:
//     instruments' readings; the newest of each; how far the office log has been read into those.
//   - Arrived/ (nothing; a subregion and a time): control only: since when it has the rest; the late readings that
//     had come by then, kept for 7 days so that streams resume.
//   - Attended/ (the start of a spell): control only: the end of that spell, in which the process was at work.
//   - Waits for sealing: control only: for how long each subregion's sealing has not got on.
//   - Judged under, Judges from, Webhook/: control only: the editions of the danger rules under which readings have
//     been judged; the date from which it judges every segment; what the webhook has been told.
//
// From period 2²⁴ on, a report's header, a statement's rows and a sensor's track each have a wide form, which holds
// the period's fourth byte.
//
// # Damaged stores
//
// A node serves a store only if it holds all of its writes up to some point. An older point is harmless, since the
// node catches up as it does after a power cut. A hole is not: a storage node would sign for rows that it lacks, and
// a control process would accuse or miscount.
//
// Numbered writes reveal a hole, and a slow scrub finds rot in what nobody reads.
package disk
