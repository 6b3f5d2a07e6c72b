package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

// reports waits until a sensor's newest slots are rows, or until they are not.
func (r running) reports(sensor int, want bool) {
	r.Helper()
	since := api.Time(time.Now().UnixMilli())
	eventually(r.T, fmt.Sprintf("sensor %d reporting: %v", sensor, want), func() bool {
		return slices.ContainsFunc([]string{"pressure", "moisture"}, func(kind string) bool {
			a := r.ask(api.Query{Kind: kind, From: since, To: since + 3_600_000, AllGaps: true})
			if want {
				return slices.ContainsFunc(a.Readings, func(row api.Reading) bool { return row.Sensor == sensor })
			}
			return slices.ContainsFunc(a.Gaps, func(g api.Gap) bool { return g.Sensor == sensor })
		})
	})
}

func TestSensorsObeyTheCommandLine(t *testing.T) {
	t.Parallel()
	underLoad(t, func(r running) {
		const dead, stranded, spare = 3, 20, 48
		r.fault(fmt.Sprint("kill sensor ", dead))
		r.fault(fmt.Sprint("strand sensor ", stranded))
		levee(t, 0, "sensors", "enroll", fmt.Sprint(spare), "--dir", r.dir)
		r.reports(stranded, false)
		r.reports(spare, true)

		// Neither the fault nor the enrolment ends with the simulator's processes.
		r.fault("restart sensors 0")
		r.reports(spare, true)
		r.reports(dead, false)

		r.fault(fmt.Sprint("restart sensor ", dead))
		r.fault(fmt.Sprint("heal sensor ", stranded))
		r.reports(dead, true)
		r.reports(stranded, true)
	})
}

func TestAFaultStrikesEverySubregionOfARun(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small, "--set", "mobility.roam=0")
	r.awaitComplete()
	r.fault("kill subregion 1-2")
	struck := api.TimeOf(time.Now())
	eventually(t, "a window in which nothing is heard from either", func() bool {
		a := r.ask(recent(1, 2))
		return a.From > struck && len(a.Readings) == 0
	})
}
