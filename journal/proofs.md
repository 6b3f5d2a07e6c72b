# What goes into a proof

## The problem

`levee verify` must say why an edited answer fails, and with the Authority's keys must reach the same label from the sensors' reports.
The ledger that gave the answer has read every log since the start, and a proof can carry only some.

## Signing

A signature over the file's bytes breaks when `jq` reformats it, and can only say "changed". Hashes of each list could say which list.
The statement instead holds its own copy of the answer, and the verifier compares the two by value, so it can name the row. The rows
are a small part of the file: in one proof of 259 readings, the evidence was 15,403 reports and the file 2.9 MB.

## Choosing the evidence

Three things make "the batches of the window" too little or too much:

- **The logs move while they are read.** A late reading would be in the evidence and not in the answer. So the answer and the logs'
  positions are taken under one hold of the control lock, and later batches are left out.
- **Silence is charged by where a sensor was last and next heard**, which may be hours outside the window. The ledger names those
  slots, and the batches that tell of them are added.
- **A reading known only from its sender's later report** has no witness in the window. Those are followed up too.

The other way to handle the last two was for the control center to sign the positions as facts. It was not built: a false position
could then hide a silence, and the recomputed `complete` would rest on the signer's word.

## How it was checked

`TestHonestProofsVerify` proves and verifies random windows during the campaign's drawn faults and attacks. Of the first 40 seeds, 4
had honest proofs that failed. All asked for windows at least three minutes old, and the campaign sometimes draws a retention of three
minutes: ledger and logs expire at different moments, so they disagreed. Such a window is now refused, by one function that the server
and the test share. Seeds 0 to 159 then passed, with about 28 queries each.

One case is left, and is in the docs: a sensor that has been silent for longer than the retention has no last report to show.

## Version 2

New rules for retiring and for silence change what the same reports add up to, so the old proofs needed the old rules. The first thing
done was to have the released binary write a directory and two proofs, and to test those before any format moved.

A frozen copy of the old ledger inside the verifier was the obvious way, and was not built: it is over a thousand lines, of which the
differences are about thirty. The ledger instead has one branch, where it lists a silence, and `ledger/version1.go` holds the old
rule. The version is inside the signed statement. It had been only in the file, where an edit could have chosen the laxer rules.

The strict reading had leant on an experimental JSON library for one call, made after the real parser had already recursed into 5 MB of
`[`. A walk over the standard library's tokens now comes first. It bounds depth and length, and finds repeated fields and what Go's
decoders drop silently from a fixed array: the third item of a `band`.

A withheld gap showed 0 witnesses because the ledger forgets the witnesses of a reading once it arrives. Keeping them for every row
would have added some 32 bytes to a row of 7. They are read from the logs again when a reading is proven withheld, which is rare.
