# What a flood's answer costs

## The problem

Query speed was tuned on answers of 300 rows. In a flood the example answer has 30,000, or 2.8 MB of JSON, and took 15 ms of CPU where sending it needs about 1.4.
