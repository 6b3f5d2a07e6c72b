// Package campaign throws random mixes of faults and attackers at small
// simulated networks. A seed passes if no promise is broken and the network
// recovers in full once the faults stop. A seed fixes the scenario and its run.
//
// # What a seed draws, and what must follow
//
// Some seeds restart one process over 16 times, stop a clock, or start every server with the same slow clock. A few
// begin with up to five hours without power, links or the control site, while sensors reboot. Their other faults
// strike as the backlog drains. None restores a backup, since the simulator cannot.
//
// The faults end by the fifth minute, and the network must then recover. Labels must return, every reading of a
// surviving sensor must come back, replicas must agree, and settled readings must be sealed. The campaign can also
// see the disks, so it checks that each receipt followed two syncs, and that every acknowledged reading ends up on
// all its holders.
//
// # Small limits
//
// With the tag planted, go test -run SmallLimits compiles in pages and lists of only a few entries, so that small
// networks fill them. No seed may fail. -small.seed and -small.seeds choose the seeds.
package campaign
