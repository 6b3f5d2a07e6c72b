# One id, one body, from either replica

## The problem

The webhook sent each alarm as it was at the moment of sending, under an id such as `node-down-1-1/opened`. A retry could carry another body, and another
network the same id. One loop sent everything with a timeout of 5 s, so a receiver that took 6 s over one event got no later one. What had been delivered
was kept in memory, and a restart looked back one hour.

## Options

- **An outbox in the office log.** Each replica writes the event that it means to send. Across a partition both write one, with different bodies, and to choose
  between them is consensus. Not built.
- **Replay the alarm up to each event, and number the events.** The same everywhere once the logs agree, but a late record changes a body under its old number. Not built.
- **Replay, and end the id in a hash of the body.** One id cannot have two bodies. Built.

The hash alone was not enough. A late record can change `opened` and leave `closed` as it was, so a receiver would hear `opened` last. Each id therefore also
hashes the one before it, and a changed story is told again to its end.

The price is a wait. Events within 1.5 s go in one notice, which also makes a lost machine one event and not 50, and a notice must stand for 2.8 s before it is sent.
On real processes `opened` came 3 to 4 s after the alarm, and in that run every event that both replicas sent had the same id from each.

## Retries

`hashicorp/go-retryablehttp` reads `Retry-After`, but for one request, and here it must hold back every alarm's events; each attempt also needs a fresh signature.
`cenkalti/backoff` leaves the attempt to the caller, so that was used.

At first a 4xx was not retried until the next start. A receiver that answered 404 for a moment, as one does while it is deployed, then lost a flood's `opened`.
Retrying everything in order, as Standard Webhooks says, lets one event that a receiver cannot parse block its alarm for good. Passing over any event after
some minutes loses `opened` again in a longer outage. So the status decides: only the four that object to the body let later events pass, after two minutes.

## Where the URL is kept

It was a flag of one start, so a network that was resumed or restored without it posted nothing, and said nothing.

| Kept in | Survives | Does not |
|---|---|---|
| The directory | A resume, a wiped control disk, a restore on one machine | A restore on many machines, whose plan comes from a directory that never saw the flag |
| Each control store | Any restore | A wiped disk |
| A revision | All of these | Stay secret, unless it is encrypted: every storage node has every revision |

It is [kept in a revision](bugs/a13-webhook-lost-with-a-replica.md). The first two only hold what one machine was given.
