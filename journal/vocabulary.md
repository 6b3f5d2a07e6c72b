# One meaning for each word

## The problem

A review of the first release found words with four and five meanings (`stretch`, `place`), and a dozen that the code had coined and no
document used. Listing the tree's type names showed more: the detector alone had `docket`, `defendant`, `purse`, `bookmaker` and `scales`.

## The rule

A word keeps the meaning that users already see, in the API, the command line or a scenario. The other meanings get the field's own term, or a plain one.

| Word | Kept for | The others became |
|---|---|---|
| stretch | A named run of subregions | zone (a radio's), scope (a checker's), heardRun |
| span | A run of subregions, as in `api.Span` | interval (a segment's periods), timeRange |
| seal | Making segments, as in `seal_after` | sign (a batch), encode (a report), flush (a storage node's open reports) |
| statement | What a storage node signs | attestation (in a proof), reportedFinding |
| place | A position on the levee | slotKey, seat, rank, subregionHistory |
| ticket | The number of a disk's sync | PendingQuery |
| pass | The verb | Permit, PeerToken |

Left as they were:

- `office log`, `ration`, `hail` and `plea`. The manual already defines them, and they are in the glossary.
- `share`: half of a receipt, a machine's part of a directory, and a fraction. The last two are in the command line and the API.
- `Stretch` in a load's recording, whose field names are the file's format.
- Short private names that two packages use differently, such as `entry` and `record`. The package tells them apart.

## How

Each rename was made from the type checker's view of the code, not by text, and refused if the new name would shadow another. CBOR and JSON use a Go
field's name where there is no tag, so each renamed exported field without one was listed and looked at. None of those is stored under its name.
Four campaign seeds and a masking run gave the same output before and after each of the first six series of renames, but for how long they took.

## What went wrong

- Comments were changed by text, which left sentences such as "refreshSummaries page summaries the pages". They had to be read again one by one.
- The list of harmless mutants was changed by text too, where renaming the method `from` also hit a variable of that name.
- `swamp` was renamed to `linkFlood` and then back: scenarios name that attack `swamp`, and a flood is something else here.
