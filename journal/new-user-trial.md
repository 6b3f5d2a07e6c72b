# A new user's trial, and a review of the design

A model that had written none of Levee used it from a fresh clone before reading any code, and then reviewed the tree.
The machine had 32 cores and a load average of 35 to 50, so the times here are rough.

## What was tried

| Trial | Result |
|---|---|
| The default `levee up` (200 subregions) on 2 cores | All four labels about 80 s after the first readings, where its hints said |
| SIGKILL of that `up`, resume, SIGTERM | None of 210 processes left either time. Ready again in 16 s, with the proven cheat still `suspect` |
| Queries at full size, on those 2 cores | The example query: 19 ms by HTTP, 35 ms by CLI. 55,000 rows: 0.11 s by HTTP, 0.18 s as JSON, 0.34 s as a table |
| About 30 odd or wrong HTTP queries, and as many command lines and scenario files | Each was answered, or refused with its cause, except as below |
| Every `fault` verb and an outside `kill -9`, under `load`, then `check` | No broken promise in 8,165 answers |
| Every built-in scenario at 2, 3, 4 and 8 subregions | All 28 start and answer as real processes, and break no promise in 5 simulated minutes |
| `sim --json` twice with one seed | The same bytes |
| 18 edits to a saved proof | Reformatting and reordering pass. One false file passed too: see below |
| A relative `--dir`, and one of over 400 bytes with spaces | Both work |
| `go test ./...` on 2 cores | Passes, in 2 min 15 s |

## What was wrong

| Found | Change |
|---|---|
| A proof that began with an extra, false `label` and an empty `readings` was "verified". The decoder keeps the last of two fields; a person reads the first | `verify` refuses a repeated field |
| A second `levee up` failed on port 7070, which its user had never chosen | The default gives way to a free port. A port named by `--listen` still fails |
| The query to try could not be pasted if `--dir` had a space | It is quoted |
| A resumed demo promised a crash "after 1m30s" that had already happened | Hints are printed on the first start only |
| A list of machines with a byte order mark was refused, though scenarios with one were read | It is read |
| `context canceled` on SIGTERM, `requires at least 1 arg(s)`, and bare `connection refused` lines after `up` was killed | `interrupted`, the usage line, and "is 'levee up' running?" |
| No way to say which build one has | `levee --version` |
| The docs said that a wrong storage clock shows nothing. `query --watch` showed one `unavailable` answer as the clock jumped an hour ahead | The docs say so now. The code stays: a node cannot tell a jump from a pause, and after a pause it must not vouch for its links |

## The review

- The longest of about 420 source files had 396 lines. `deadcode -test` found nothing but an example.
- A search for repeated runs of six lines found imports and struct shapes. Listing the function names that several packages define
  found more: the conversion from a node's time to an answer's had four named copies and some thirty bare ones. It is now
  `network.Time.Stamp`.
- The three one-line readers of the wall clock stay apart. In `network`, one would be within reach of every state machine.
- Fourteen packages were missing from the architecture page. The linter's import rule had drifted with it, and would have let node
  code import `load`, `campaign` or `study`. None did. Both lists are whole now.
- The losing encodings and detectors that remain are those that `levee study` reruns.

## Seen and left

- In 5 simulated minutes the flood front takes the busiest sensor to between 0.36% and 1.0% transmit time in `demo` and `peak` at 2 to 8
  subregions, against 0.15% in `storm`. At 2 subregions it sits just under 1%.
- A bad `--listen` or `--webhook` value ends `up` with status 1 rather than 2. The message names the cause.
- A broken promise is status 3 from `check` and `bench`, and 1 from `sim`. Each says so in its help.

## A second trial, of the shortened manual

Model-run, on two cores and tmpfs, by a model that had written neither the manual nor the product. It had read the code of kept answers.
It followed the storm night, installed six machines as directories and loopback addresses, and then backed up, restored, salvaged and imported.
It used 9 subregions for 60 and `cp -a` for `rsync`, and did not try systemd. In the console it pressed only **Readings**. Every command worked as written.

| Found | Change |
|---|---|
| Before the end of `--start-in`, the installation's last step shows every storage node as `impaired` | The page says so |
| After the import, the time since the backup was still `unavailable`, as only another page said | The step says that it is never `complete` |
| "You can delete the old directory" destroyed the answers kept since the backup | [`salvage` writes them](bugs/last-copy-of-a-kept-answer.md) |
| To get a backup's kept answers, one had to run a copy of every machine, at the real addresses | `salvage` reads them from a restored directory that has never run |
| The storm night named neither *Where is it worst?* nor the command that saves what was known | It names both |
| One paragraph on changing machines repeated the table above it | Deleted |

## A trial of the shortened manual

A model followed the manual on real processes: the storm night on the command line, six machines on loopback addresses behind both proxies, and a backup, restore, salvage and import. The console and systemd were not run. Three things failed as written:

| What | Cause | Now |
|---|---|---|
| nginx gave 502 for every request to replicas under TLS | It checks certificates against the upstream's name, `levee` | The recipe gives `proxy_ssl_name localhost` |
| `follow.py` refused their certificates | Nothing said how to give it the CA | It names `SSL_CERT_FILE` |
| `levee verify inquiry --key public.json` found no file | That is in `levee-data` | The examples have the path |

The cut had also left some steps only in package comments, such as installing the old program again after a failed upgrade, and repeating revocations before replacing a lost replica. They are back in the manual.
