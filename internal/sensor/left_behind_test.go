package sensor_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// moving is a bench that changes its place once.
type moving struct {
	bench
	from, to float64
	at       roster.Time
}

func (m *moving) Locate(now roster.Time) transceiver.Fix {
	if now < m.at {
		return transceiver.Fix{X: m.from, Y: 30}
	}
	return transceiver.Fix{X: m.to, Y: 30}
}

// The sensor may be in any of walkable subregions, and moves after carriedOver readings.
const walkable, carriedOver = 5, 4

// arrivals returns how many of those reach a living node in 15 minutes. Before the move none answers, but if noted is set, a primary that is cut off logs them.
func arrivals(t *testing.T, from, to int, noted bool, dead ...int) int {
	t.Helper()
	const id, ends = roster.SensorID(5), 30
	config := roster.DefaultConfig(start, walkable)
	config.Range, config.Reach = 3000, walkable-1 // so that it needs no relay, and may be anywhere
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	authority := keys.Authority{}
	pair := func(node int) *keys.MAC { return authority.Storage(node).Ring().For(id) }
	m := &moving{from: (float64(from) + 0.4) * plan.Length, to: (float64(to) + 0.4) * plan.Length, at: plan.PeriodStart(carriedOver)}
	s := sensor.New(plan, id, authority.Sensor(plan, id), m, m, flash.NewMemory(flash.Size), 1)
	arrived := map[roster.Period]bool{}
	for s.Wake(start); m.wake < plan.PeriodStart(ends); {
		now := m.wake
		for s.Wake(now); len(m.sent) > 0; m.sent = m.sent[1:] {
			sent := opened(plan, m.sent[0])
			if sent.reports == nil {
				continue
			}
			s.Sent(now, m.sent[0], true)
			subregion := sent.reports[0].Subregion
			for _, node := range plan.Holders(subregion) {
				notes := noted && node == from && now < m.at
				answers := now >= plan.PeriodStart(carriedOver+1) && !slices.Contains(dead, node)
				if m.sent[0].To != transceiver.OfStorage(node) || !notes && !answers {
					continue
				}
				for _, r := range sent.reports {
					if answers && r.Period < carriedOver {
						arrived[r.Period] = true
					}
				}
				stub := routing.Stub{Ref: sent.ref, Custody: true, Tag: sent.CustodyTag(pair(node))}
				if answers && node == subregion {
					stub.Tag = sent.LoneTag(pair(node))
					for _, backup := range plan.Backups(subregion) {
						if !slices.Contains(dead, backup) {
							stub.Custody, stub.Tag = false, sent.Share(pair(node))^sent.Share(pair(backup))
						}
					}
				}
				s.Hear(now, transceiver.Frame{From: transceiver.OfStorage(node), To: transceiver.OfSensor(id), Payload: routing.Receipts{Stubs: []routing.Stub{stub}}.Encode()})
			}
		}
	}
	return len(arrived)
}

// A sensor takes readings that nobody hears, and then settles next door, where the node is dead. Any one other node may be dead too.
func TestReadingsCarriedBehindADeadNodeReachALivingHolder(t *testing.T) {
	t.Parallel()
	for border := range walkable - 1 {
		for _, way := range [][2]int{{border, border + 1}, {border + 1, border}} {
			for other := range walkable {
				t.Run(fmt.Sprintf("from %d to %d, with %d dead", way[0], way[1], other), func(t *testing.T) {
					if got := arrivals(t, way[0], way[1], false, way[1], other); got != carriedOver {
						t.Errorf("%d of %d readings arrived", got, carriedOver)
					}
				})
			}
		}
	}
}

// A primary that is cut off notes some readings, and dies. The sensor settles next door, under a primary that has no backup left.
func TestNotedReadingsReachALonePrimaryNextDoor(t *testing.T) {
	t.Parallel()
	for _, dead := range [][]int{{1}, {1, 3}} {
		if got := arrivals(t, 1, 2, true, dead...); got != carriedOver {
			t.Errorf("with %v dead, %d of %d readings arrived", dead, got, carriedOver)
		}
	}
}
