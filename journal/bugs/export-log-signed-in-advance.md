# An export's operator log could be signed in advance, and swapped

**Found** by a model that tested the clients and connectors.

**Seen.** Any viewer could have the alarms and actions of a window signed before it had ended. Put in the place of a real export's, that piece emptied the log, and `levee verify` said that nothing was missing. An honest export that was begun seconds before its end lacked a confirmed note.

**Cause.** Only pieces of readings were refused as too soon. Nothing tied the pieces of one export together, and `verify` never held a piece's date against its window.

**Fix.** Records are refused until their window has ended, and are dated before they are gathered. Each piece is signed with its export's random id, and all must have the same. Records that are older than a piece of readings count as lacking for its subregions, so a stale piece of the same export shows too. A piece that 0.5.0 signed over 10 s early fails. For other exports of 0.5.0, `verify` says what it cannot show.

**Not taken.** Signing the other pieces' hashes into the records. Mending could then not keep records that have since expired. A separate seal over all pieces adds nothing to an id, since whoever may ask for pieces could ask for a seal.

**Cost.** One more request for each export. `levee verify` of 0.5.0 refuses the new exports.

**Test.** `TestNoRecordsAreSignedBeforeTheirWindowHasEnded`, `TestNoPieceStandsInForAnotherExports`.
