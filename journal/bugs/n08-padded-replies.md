# N8: padded replies to challenges filled honest disks

**How it showed.** A backup added a field of junk to each true reply. Every control disk kept 1 MiB for each challenge, sealing passed that to the honest holders, and a proof had it once for each gap, which made it too large.

**Cause.** The decoder passes over unknown fields and repeated rows, the signed bytes were kept as they came, and challenges were outside every ration. Sending a segment also hashed all of it for each piece.

**Fix.** A statement that is over twice as long as its contents need counts as no reply, before its signature is checked. A primary's reply with more made-up rows than slots still accuses it, but explains no gap.
A primary can also log forged rows, which honest backups must then sign for, so a subregion's challenges are rationed by the bytes of their replies. Padded replies that are already stored are neither shown nor sealed. A segment is read once for each transfer.

**Cost.** A statement that comes whole is decoded twice. Under a primary that swells its replies, its own subregion's gaps stay `undetermined` for longer. A segment that was sealed with padding keeps it until it expires.

**Tests.** `TestASwollenReplyToAChallengeIsNotKept`, `TestRowsLoggedToSwellTheRepliesAreRationed`, `TestPaddingThatAnEarlierReleaseKeptIsNeitherSealedNorShown`, `TestASegmentIsNotReadAgainForEachPieceThatIsSent`.

**Other tries.** Demanding the exact encoding made a primary that only repeats rows `unavailable`, and left one that alters them unproven. Refusing padding in `OpenStatement` would void proofs that have been handed out, and stored accusations.
