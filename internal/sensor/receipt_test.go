package sensor_test

import (
	"cmp"
	"slices"
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// A primary answers every sending that it hears with its own custody note, and no backup answers at all.
func TestAPrimarysCustodyNoteQuietsOnlyASensorThatNobodyElseAnswers(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(start, 4))
	if err != nil {
		t.Fatal(err)
	}
	const id, periods = roster.SensorID(5), 12
	authority := keys.Authority{}
	// unsettled says which readings a later report lists or carries, as held by no storage node.
	unsettled := func(noteBy int, alarms bool) (listed [periods + 1]bool) {
		b := &bench{}
		s := sensor.New(plan, id, authority.Sensor(plan, id), b, b, flash.NewMemory(flash.Size), 1)
		if alarms {
			s = sensor.New(plan, id, authority.Sensor(plan, id), b, measuring{b, alarming}, flash.NewMemory(flash.Size), 1)
		}
		s.Wake(start)
		for read := 0; b.wake < plan.PeriodStart(periods); {
			now := b.wake
			for s.Wake(now); read < len(b.sent); read++ {
				sent := opened(plan, b.sent[read])
				if sent.reports == nil {
					continue
				}
				for _, claim := range sent.reports[0].Earlier {
					listed[claim.Period] = true
				}
				for _, rider := range sent.reports[1:] {
					listed[rider.Period] = true
				}
				note := routing.Stub{Ref: sent.ref, Custody: true, Tag: sent.CustodyTag(authority.Storage(noteBy).Ring().For(id))}
				s.Hear(now, transceiver.Frame{From: transceiver.OfStorage(0), To: transceiver.OfSensor(id), Payload: routing.Receipts{Stubs: []routing.Stub{note}}.Encode()})
			}
		}
		return listed
	}
	noted, forged, alarmed := unsettled(0, false), unsettled(3, false), unsettled(0, true)
	if !noted[0] {
		t.Error("the first reading was left with the primary, though a backup might have taken it")
	}
	for p := 3; p < periods-1; p++ {
		if noted[p] || !forged[p] {
			t.Errorf("reading %d is unsettled with its primary's note: %v, and with a stranger's: %v", p, noted[p], forged[p])
		}
		if !alarmed[p] {
			t.Errorf("alarming reading %d was left to its primary, which may be captured", p)
		}
	}
}

// For 20 periods the primary is cut off, and gives custody notes for all but the packs that have one reading. Then it gives receipts.
func TestAfterAnOutageReadingsInCustodyMakeWayForThoseThatNoNodeHas(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(start, 4))
	if err != nil {
		t.Fatal(err)
	}
	const id, quiet, unheard, repair = roster.SensorID(5), 3, 8, 20
	authority, b := keys.Authority{}, &bench{}
	s := sensor.New(plan, id, authority.Sensor(plan, id), b, b, flash.NewMemory(flash.Size), 1)
	s.Wake(start)
	resent := map[roster.Period]roster.Period{} // when each reading was first sent after the repair
	noted := map[roster.Period]bool{}
	for read := 0; b.wake < plan.PeriodStart(3*repair); {
		now := b.wake
		for s.Wake(now); read < len(b.sent); read++ {
			sent, primary := opened(plan, b.sent[read]), authority.Storage(0).Ring().For(id)
			if sent.reports == nil {
				continue
			}
			stub := routing.Stub{Ref: sent.ref, Custody: true, Tag: sent.CustodyTag(primary)}
			if plan.PeriodAt(now) >= repair {
				stub.Custody, stub.Tag = false, sent.Share(primary)^sent.Share(authority.Storage(1).Ring().For(id))
				for _, r := range sent.reports {
					resent[r.Period] = cmp.Or(resent[r.Period], plan.PeriodAt(now))
				}
			} else if slices.ContainsFunc(sent.reports, func(r *report.Report) bool { return r.Period == unheard }) {
				continue
			}
			for _, r := range sent.reports {
				noted[r.Period] = noted[r.Period] || stub.Custody
			}
			s.Hear(now, transceiver.Frame{From: transceiver.OfStorage(0), To: transceiver.OfSensor(id), Payload: routing.Receipts{Stubs: []routing.Stub{stub}}.Encode()})
		}
	}
	resting := 0
	for p := roster.Period(quiet); p < repair-1; p++ {
		if noted[p] {
			resting++
		}
		if at := resent[p]; !noted[p] && (at == 0 || at > repair+1) {
			t.Errorf("no node has reading %d, and it was sent again in period %d", p, at)
		} else if noted[p] && at < repair+10 {
			t.Errorf("reading %d is in custody, and was sent again in period %d", p, resent[p])
		}
	}
	if resting < 8 {
		t.Errorf("only %d readings had a note", resting)
	}
}

// Any node may give a note for a reading that is on one disk, and a relay may pass it off as a receipt.
func TestNoNoteReleasesAReading(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(start, 4))
	if err != nil {
		t.Fatal(err)
	}
	const id, periods = roster.SensorID(5), 20
	authority := keys.Authority{}
	for name, tag := range map[string]func(report.Members, *keys.MAC) keys.Tag{
		"custody": report.Members.CustodyTag, "lone": report.Members.LoneTag, "share": report.Members.Share,
		"wait": func(m report.Members, pair *keys.MAC) keys.Tag { return m[0].WaitTag(pair) },
	} {
		for _, node := range plan.Holders(0) {
			for _, custody := range []bool{true, false} {
				for _, value := range []roster.Value{ordinary, alarming} {
					b, chip := &bench{}, flash.NewMemory(flash.Size)
					s := sensor.New(plan, id, authority.Sensor(plan, id), b, measuring{b, value}, chip, 1)
					for s.Wake(start); b.wake < plan.PeriodStart(periods); {
						now := b.wake
						for s.Wake(now); len(b.sent) > 0; b.sent = b.sent[1:] {
							if sent := opened(plan, b.sent[0]); sent.reports != nil {
								s.Sent(now, b.sent[0], true)
								note := routing.Stub{Ref: sent.ref, Custody: custody, Wait: name == "wait" && custody, Tag: tag(sent.Members, authority.Storage(node).Ring().For(id))}
								s.Hear(now, transceiver.Frame{From: transceiver.OfStorage(0), To: transceiver.OfSensor(id), Payload: routing.Receipts{Stubs: []routing.Stub{note}}.Encode()})
							}
						}
					}
					if held := flash.Open(chip).Len(); held != periods {
						t.Errorf("with node %d's %s tags (as notes: %v) for value %v, it holds %d of %d", node, name, custody, value, held, periods)
					}
				}
			}
		}
	}
}
