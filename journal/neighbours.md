# Shards know their neighbours, and gateways see the whole
