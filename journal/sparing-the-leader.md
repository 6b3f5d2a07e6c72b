# Sparing the leader

Eight replicas served [3.9 to 5.5 times one](replicas-add-up.md), since every follower waits for the probes of a leader that is busy with its own answers.

| Option | |
|---|---|
| Never ask the leader | Two replicas would serve no more than one |
| Leave it out in the proxy's recipe | Who leads changes |
| The leader decides (chosen) | While three or more followers want 10,000 probes a second, it says so in `Levee-Load`, and refuses more than eight queries at a time. Both proxy recipes already repeat a 503 elsewhere |

The Go client kept to one replica unless it was told otherwise, so that answers never seem to step back. It now shares queries out once a replica says that it is busy, by the fewest requests in progress.
Ties go to a replica that each client picks once, so a program that asks one thing at a time still stays with one.

With four replicas on one core and 256 viewers, the leader answered 4% of the queries behind HAProxy's recipe and 1% behind nginx's. About one query a second was refused in the end. That shows the sharing, and not the gain. This measures the gain:

```sh
go run ./bench/postgres -workloads replicas -set deployment.replicas=8 -cores 0-7
```

With the full network and one core for each replica, one gave 5,334 answers a second (5,126 to 5,637 in three rounds), and eight 18,049 (10,012 to 28,971). None failed. **That is 3.4 times, and the aim was 6.5.**
The cause was not traced. The clients, which check every answer, used up to 10 of their 11 cores, the storage nodes and the field had only five, and another network ran on the machine's other eight.
