# The network in data.tar.bz2: that of format 1, with sealed history.
extends: ../format-1/scenario.yaml
protocol: {mac: always-on, seal_after: 1m}
