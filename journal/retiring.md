# What retiring a sensor excuses

## The problem

Retiring used to excuse all of a sensor's silence since it was last heard. That read well as "make the label green again", and was wrong
for the case that matters. A flood strands sensors that go on measuring; an operator retires them; and the breach's own minutes become
`complete`, with nothing in the answer to say why. When the sensors came back, what they had lost stayed unlisted.

## The rule

An order governs only later slots, each part counts the sensors that it excuses, and an excuse is void as a whole if the sensor is heard
within it. Ending the excuse at the return, as before, was the alternative. But a sensor that returns by itself shows that it was
measuring, so its missing readings are real. The price: a window that reaches back before the order is never `complete`, and one that was
`complete` while the sensor was retired can stop being so. `retired` in the part is the warning.

Voiding follows from the track, so it does not depend on the order in which logs are read. It is also filed as an order of its own, for
two reasons. A report without a reading leaves no mark in the track. And a ledger rebuilt after that report has expired would otherwise
find the excuse standing again: lost evidence would have moved an answer towards `complete`.

A report without a reading carries the period of the sensor's last due slot, so a sensor that was enrolled and then
switched on would have voided its own excuse with its first errand. Such a report counts as of the slot after.

The special case for an order given while storage was out of reach went away: no order looks at the past any more.

## Orders that wait

A request that sat in a paused replica's socket was dated when the replica woke, so it could undo a later order. These were considered:

| Way | Why not, or why |
|---|---|
| The client dates the order | Trusts every laptop's clock, in a design that distrusts even the control center's |
| An id for each order | Drops the copy that failover makes, but not an order that the client gave up on |
| Check that the connection is still open | The closing of the socket is noticed in the background, so it is a race |
| Date it, then ask for the body with `100 Continue` | Chosen. The body comes only from a client that is still waiting, so the date is before anything that the client does next |
| Refuse for a moment after a stall | Chosen for browsers and plain `curl`, which do not send `Expect` |

After that an order keeps its date wherever it waits, and orders are sorted by it. Two replicas' clocks may differ by seconds, so an
order that has not waited is dated after every one that its replica knows of.

## Silence two subregions away

A silence with no end yet was charged no further than one subregion from the last fix, though a sensor last heard at one edge of its
range can walk to the other. The cap is gone; top speed and reach alone decide. A shard already followed enough of its neighbours'
logs for that. A slot is then often in three parts, which is why the answer has totals that count it once.

## Stored orders

They could have kept their old meaning, so that no old answer changed. That would have kept the false `complete` for exactly the windows
that an inquiry asks about, so they are read under the new rule. Proofs of version 1 keep the old one, since they are about what was
answered then.

## On real processes

At `51cc0ef`, four subregions ran under 100 queries a second. Ten sensors were stranded from 40 s to 400 s, and retired at 125 s.

| Pressure above 80 kPa | Asked at | Label | Counts |
|---|---|---|---|
| 45 s to 360 s | 385 s | `gaps-explained` | 12 silent slots, which the parts add up to 17; 5, 5, 4 and 0 `retired` |
| 130 s to 360 s | 385 s | `complete` | The same `retired` |
| 45 s to 360 s | 470 s | `gaps-explained` | 21 more rows, 18 witnessed only, 13 silent, none `retired` |

Each answer's proof recomputed, and the checker found no broken promise in 49,944 answers.

At `b05eb8d`, control 0 was paused with a `curl` and a `levee sensors retire` in its socket, and both sensors were then enrolled at
control 1. On waking it carried out neither: `curl` got 503, and the log had one retirement, before the enrolments.
