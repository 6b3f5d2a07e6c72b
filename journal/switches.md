# Switches that are off by default

A switch that nobody can explain is never turned on, or is turned on for the wrong reason. So each says in the code what it gains, why it is off and when to turn it on, and names its entry here.
A flag that only chooses what a command prints, or which job it does, is no switch: `--json`, `--all`, `--merge` and `--discard-copies` are such.

An audit of the flags, the environment variables, the scenario's keys and the fields of every `Options` and `Config` found eight that fell short. None had to go.
Two options that nothing set did, both for the benchmarks' binary. These five had no entry of their own. None was measured by itself.

| Switch | Why it exists | Why it is not the default |
|---|---|---|
| `upgrade --leave-behind` | One silent machine would otherwise hold up every upgrade | Two releases do not talk, so a machine that is still at work loses its subregions until it follows |
| `LEVEE_LOG=debug` | It says why a link, a caller or a request failed | Anybody who can reach a port could fill the log |
| `client.Config.NoProxy` | A control machine may need a proxy for its webhook, and none between shards | An engineer's machine may have no other way to the servers |
| `pebbledisk.Options.Small` | With their caches full, the default network's processes passed 3 GB | Only a storage node is so quiet |
| `pebbledisk.Options.Few` | One machine may run dozens of small shards | A full shard's [refill](empty-replica.md) needs the large memtable |
