# Restarts of other control processes ran up a cheat's debt

**How it showed.** In campaign seed 9701349 a primary swamped its log for two minutes and was then wiped. It was still `unavailable` on and off six minutes later. The campaign found it.

**Cause.** Printing each process's ration showed the node's leader 464 s in debt. Two processes of the next shard were restarting again and again. Each start forgave that process's debt and gave it a minute's savings, so it let in more junk, which it passed on. The leader was charged for all of it, and then refused the honest node.

**Fix.** A process saves its debts beside its rations, and a start takes off only the time that has passed. The date alone could not tell a debt from a slow clock. The leader's debt in that seed now peaks at 61 s.

**Cost.** A control store has one new key, `Debts`. A new disk still begins with a minute's savings.

**Test.** `TestARestartForgivesNoDebt`.

## Lives too short to save a debt

In seed 64101029 a process restarted every 4 s, and the replaced node stayed `unavailable` for 5 min 40 s. The rations were written every 8 s and never synced, so each life began with the same two minutes' savings.

| Change, each on top of the last | The leader's debt as the attack ends |
|---|---|
| None | 291 s |
| Write once 8 s have been spent | 287 s: a kill lost the write |
| Sync that, and give no minute to a start that knows its savings | 234 s |
| Do so once a second's worth has been spent, or a quarter of the savings | 177 s |

**Test:** `TestADebtOfAShortLifeIsSaved`.

## The debt outlasted the cheat

A debt of up to a minute for each other follower could still keep the replacement `unavailable`, since a process that fetches the junk is forgiven more than one that is sent it. To forgive it at a wipe would not do: a cheat can feign one.

Once a node that is in debt has started again, each replica of the shard now lets in its share of the rate. Together that is what the ration earns, so a cheat gains nothing and only puts off paying. An honest node needs far less.
A first try did so for any debt. It failed two tests which hold that a cheat is refused until it has paid.

These are the seconds from the wipe until it stayed available, asked every 5 s in one simulation each. A node of 30 sensors had swamped its log for 150 s.

| Control processes | Before | After |
|---|---|---|
| Three shards of three, two of them wiped meanwhile | 90 | 25 |
| Three shards of two, likewise | 160 | 20 |
| One shard of two | 15 | 5 |

What is left is the price of the replacement's new chain. **Tests:** `TestACheatsDebtDoesNotKeepItsReplacementUnavailable` and `TestACheatThatFeignsRestartsGetsNoMoreThanItsShareWhileInDebt`.
