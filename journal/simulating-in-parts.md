# Simulating a large network in parts

`levee sim` ran the full network at twice real time on one core, however many there were. It now divides a large network into parts, which run side by side in windows of virtual time. [`run/sim`](../internal/run/sim/doc.go) has the rules.
