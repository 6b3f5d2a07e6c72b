package fault

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/backhaul"
	"example.com/levee/internal/world/radiosim"
	"example.com/levee/internal/world/scenario"
)

// Troubles are the faults that a process runs with until it is healed, oldest
// first. They outlast restarts, as a cut cable does. Cuts add up; of any other
// kind the newest counts.
type Troubles []scenario.Fault

func (t Troubles) latest(what scenario.Action) (*scenario.Fault, bool) {
	for i := len(t) - 1; i >= 0; i-- {
		if t[i].What == what {
			return &t[i], true
		}
	}
	return nil, false
}

func (t Troubles) block(links scenario.Links, d scenario.Direction) bool {
	return slices.ContainsFunc(t, func(f scenario.Fault) bool { return f.Blocks(links, d) })
}

// Cut reports whether the process's packets to or from the others are lost. A storage node
// reaches its backups through the control center, so a cut from either is of the same cable.
func (t Troubles) Cut(d scenario.Direction) bool {
	return t.block(scenario.ControlLinks, d) || t.block(scenario.BackupLinks, d)
}

// SparesPeers reports whether a control process keeps its links to the others, whatever Cut says of those to storage.
func (t Troubles) SparesPeers() bool {
	return !slices.ContainsFunc(t, func(f scenario.Fault) bool { return f.What == scenario.Cut && f.From != scenario.BackhaulLinks })
}

// RadioCut returns how a storage node is cut from the air.
func (t Troubles) RadioCut() (cut radiosim.Cut) {
	if t.block(scenario.RadioLink, scenario.Inbound) {
		cut |= radiosim.Deaf
	}
	if t.block(scenario.RadioLink, scenario.Outbound) {
		cut |= radiosim.Mute
	}
	return cut
}

// ClockOffset returns how far the process's wall clock is ahead at a true time.
func (t Troubles) ClockOffset(now roster.Time) time.Duration {
	if skew, ok := t.latest(scenario.SkewClock); ok {
		return skew.Offset - min(max(0, now.Sub(skew.Since)), skew.Stop)
	}
	return 0
}

// ClockStands reports whether that clock stands still at a true time.
func (t Troubles) ClockStands(now roster.Time) bool {
	return t.ClockOffset(now+1) != t.ClockOffset(now)
}

// creeps reports whether the clock has come to its last error by a stop, or from another error by a step of no more than 2 s.
func (t Troubles) creeps() bool {
	skews := t.skews()
	n := len(skews)
	return n > 0 && skews[n-1].Stop > 0 || n > 1 && (skews[n-1].Offset-skews[n-2].Offset).Abs() <= 2*time.Second
}

// stepsBack reports whether the clock has come to its last error from another by a step backwards.
func (t Troubles) stepsBack() bool {
	skews := t.skews()
	n := len(skews)
	return n > 1 && skews[n-1].Offset < skews[n-2].Offset
}

func (t Troubles) skews() Troubles {
	return slices.DeleteFunc(slices.Clone(t), func(f scenario.Fault) bool { return f.What != scenario.SkewClock })
}

// SiteLink returns a control process's part of the poor link that its site is behind, or the zero Link.
func (t Troubles) SiteLink(plan *roster.Plan) backhaul.Link {
	if f, ok := t.latest(scenario.Degrade); ok {
		return f.Link().SharedBy(plan.Shards())
	}
	return backhaul.Link{}
}

// DiskFull reports whether every write fails.
func (t Troubles) DiskFull() bool {
	_, full := t.latest(scenario.FillDisk)
	return full
}

// Starvation returns the share of time that the process runs, and what each
// sync takes extra.
func (t Troubles) Starvation() (cpu float64, syncDelay time.Duration) {
	if slow, ok := t.latest(scenario.Slow); ok {
		return slow.Starvation()
	}
	return 1, 0
}
