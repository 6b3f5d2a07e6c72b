# A standby takes over a lost shard

## The problem

If both replicas of a shard died, nobody judged danger on 100 km of levee until a person had edited a file and given two commands.
