package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/serve/proof"
)

// proven answers a query about subregion 2 with its evidence, and has that verified.
func (b *bench) proven(from, to roster.Time) (*api.Answer, ledger.Section) {
	b.t.Helper()
	asked := api.Query{Kind: "pressure", Above: new(80.0), Subregions: []int{2}, From: from.Stamp(), To: to.Stamp()}
	q, err := query.Resolve(b.plan, asked, b.now, b.control(0).Watermark(b.now))
	if err != nil {
		b.t.Fatal(err)
	}
	ticket := b.begin(q)
	for b.drain(); !ticket.ready; {
		b.run(step)
	}
	a := q.EmptyAnswer()
	section := ticket.Prove(a)
	a.Heading = query.Heading(b.plan, asked, a)
	text, err := proof.Sign(&proof.Attestation{
		Query: asked.Values().Encode(), Answer: *a, Issued: b.now, Network: b.plan.Config, Storage: b.public().Storage, Sections: []ledger.Section{section},
	}, b.authority)
	if err == nil {
		_, err = proof.Verify(text, b.public().Authority, &b.authority)
	}
	if err != nil {
		b.t.Fatal(err)
	}
	return a, section
}

// A short window's answer rests on a few reports from long before and after it.
func TestAProofReachesOutsideItsWindowForWhatItNeedsAndNoMore(t *testing.T) {
	b := running(t, func(c *roster.Config) { c.Replicas = 1 })
	_, plain := b.proven(b.plan.Start, b.plan.Start.Add(b.plan.Period))

	// Sensor 11 leaves for the far end of subregion 1, 31 stays near and comes back, and 25 is retired.
	far := b.skip(11)
	far.X, far.Value = 0, ordinary
	b.hear(1, far)
	b.mute[11], b.mute[31], b.mute[25] = true, true, true
	b.run(b.plan.Period)
	if err := b.control(0).ActOnSensor(b.now, 25, api.Action{What: "retire", At: b.now.Stamp()}, nil, func() {}); err != nil {
		t.Fatal(err)
	}
	b.run(3 * time.Minute)
	// Sensor 21 loses a reading, and tells of it only a minute later.
	lost := b.skip(21)
	taken := b.plan.TimeOf(lost.Slot)
	b.run(time.Minute)
	b.mute[31] = false
	telling := b.skip(21)
	telling.Value, telling.Earlier = ordinary, []report.Claim{lost.Claim(b.plan)}
	b.hear(2, telling)
	b.run(time.Minute)

	a, section := b.proven(taken.Add(-b.plan.Period), taken)
	if len(a.Gaps) != 1 || a.Gaps[0].Band == nil || a.Subregions[0].Retired != 1 || len(section.Evidence) != 1 {
		t.Errorf("gaps %+v, part %+v, evidence %+v", a.Gaps, a.Subregions[0], section.Evidence)
	}
	batches := slices.Clone(section.Batches)
	slices.SortFunc(batches, func(x, y codec.Signed) int { return slices.Compare(x, y) })
	if distinct := len(slices.CompactFunc(batches, slices.Equal)); distinct != len(section.Batches) || distinct > len(plain.Batches)*3/2 {
		t.Errorf("%d batches, %d of them distinct, against %d for a window without gaps", len(section.Batches), distinct, len(plain.Batches))
	}
}

// Sensor 11 was last heard at the far end of subregion 1, too far away to be in subregion 2 yet.
func TestAProofHoldsThoughASilentSensorsLastReportHasExpired(t *testing.T) {
	b := running(t, keepsOneMinute, oneReplica)
	far := b.skip(11)
	far.X, far.Value = 0, ordinary
	b.hear(1, far)
	b.mute[11] = true
	for b.run(b.plan.Period); b.original(center(0), 1, far.Period); {
		b.run(time.Second)
	}
	a, section := b.proven(b.now.Add(-30*time.Second), b.now)
	b.expect(a, api.Complete, 0, 0)

	l, err := ledger.Open(b.now, b.plan, disk.NewMemory(), b.authority, section.Span())
	if err != nil || len(section.Sightings) != 1 {
		t.Fatalf("the sightings are %v: %v", section.Sightings, err)
	}
	if l.Recall(section.Sightings[0], b.plan.TimeOf(far.Slot)-1) {
		t.Error("a sighting accounted for a slot in the window")
	}
}

// Sensor 11 reports from the far end of subregion 1, is only witnessed for two periods, and falls silent.
func TestALateDigestLeavesTheSubregionNextDoorCompleteAndProvable(t *testing.T) {
	b := running(t, oneReplica)
	far := b.skip(11)
	far.X, far.Value = 0, ordinary
	b.hear(1, far)
	lost := []*report.Report{b.skip(11), b.skip(11)}
	b.mute[11] = true
	b.run(3 * b.plan.Period)
	from, to := b.plan.TimeOf(lost[1].Slot).Add(b.plan.Period), b.now
	b.run(b.plan.Lag)
	for _, r := range lost {
		b.witness(r, 12, 13)
		b.run(3 * time.Second)
		a, _ := b.proven(from, to)
		b.expect(a, api.Complete, 0, 0)
	}
}

func TestADeadSensorsSilenceStaysPutAndProvableOnceItsLastReadingHasExpired(t *testing.T) {
	b := running(t, keepsOneMinute, oneReplica)
	far := b.skip(11)
	far.X, far.Value = 0, ordinary
	b.hear(1, far)
	lost := b.skip(11)
	b.mute[11] = true
	b.run(2 * b.plan.Period)
	b.witness(lost, 12, 13)
	for b.original(center(0), 1, lost.Period) {
		b.run(time.Second)
	}
	a, section := b.proven(b.now.Add(-30*time.Second), b.now)
	if b.expect(a, api.Complete, 0, 0); len(section.Kept) != 1 {
		t.Errorf("the proof has kept %+v", section.Kept)
	}
}

// Sensor 31 could come to subregion 2. It has walked to subregion 4, and only storage 6 hears of that.
func TestAProofHasWhatAFarLogSaysOfASensorThatWasElsewhere(t *testing.T) {
	for _, witnessed := range []bool{false, true} {
		b := running(t, oneReplica, func(c *roster.Config) { c.Sensors = slices.Repeat(c.Sensors[:1], 8) })
		west := b.skip(31)
		west.X, west.Value = 0, ordinary
		b.hear(3, west)
		b.mute[31] = true
		b.run(6 * time.Minute)
		east := b.skip(31)
		b.mute[31], east.Subregion, east.Value = true, 4, ordinary
		told := east
		if witnessed {
			told = b.reading(41, east.Period, 0)
			told.HasReading, told.Block.Plain = false, []report.Digest{east.Claim(b.plan).Digest(b.ring.For(31))}
		}
		for s := 3; s <= 5; s++ {
			b.kill(store(s))
		}
		b.hear(6, told)
		b.run(time.Minute)
		taken := b.plan.TimeOf(east.Slot)
		for _, from := range []roster.Time{taken.Add(-b.plan.Period), taken.Add(2 * b.plan.Period)} {
			a, _ := b.proven(from, taken.Add(3*b.plan.Period))
			if slices.ContainsFunc(a.Gaps, func(g api.Gap) bool { return g.Sensor == 31 }) {
				t.Errorf("the sensor is charged to subregion 2: %+v", a.Gaps)
			}
		}
	}
}

// Anyone can have a forged report logged, and a captured sensor can date its own as it likes.
func TestAProofFindsTheReportThatTellsOfALostReadingWhateverElseNamesIt(t *testing.T) {
	telling := func(b *bench, of *report.Report, later roster.Period) *report.Report {
		r := b.reading(of.Sensor, of.Period+later, 0)
		r.HasReading, r.Earlier = false, []report.Claim{of.Claim(b.plan)}
		return r
	}
	for name, tell := range map[string]func(*bench, *report.Report){
		"a forgery comes first": func(b *bench, lost *report.Report) {
			b.hearBytes(2, lost.Encode(b.plan, b.ring.For(lost.Sensor+1)))
			b.run(3 * b.plan.Period)
			b.hear(2, telling(b, lost, 3))
		},
		"another version comes first": func(b *bench, lost *report.Report) {
			b.hear(2, b.reading(lost.Sensor, lost.Period, ordinary))
			b.run(3 * b.plan.Period)
			b.hear(2, telling(b, lost, 3))
		},
		"it is dated long after": func(b *bench, lost *report.Report) { b.hear(2, telling(b, lost, 200)) },
		"a witness carries it late": func(b *bench, lost *report.Report) {
			carrier := b.reading(22, lost.Period+3, 0)
			carrier.HasReading, carrier.Block.Plain = false, []report.Digest{lost.Claim(b.plan).Digest(b.ring.For(lost.Sensor))}
			b.run(3 * b.plan.Period)
			b.hear(2, carrier)
		},
		"it is dated before": func(b *bench, lost *report.Report) { b.hear(2, telling(b, lost, -2)) },
	} {
		t.Run(name, func(t *testing.T) {
			b := running(t, oneReplica)
			lost := b.skip(21)
			tell(b, lost)
			b.run(2 * b.plan.Period)
			taken := b.plan.TimeOf(lost.Slot)
			if a, _ := b.proven(taken.Add(-time.Millisecond), taken); len(a.Gaps) != 1 || a.Gaps[0].Band == nil {
				t.Errorf("gaps: %+v", a.Gaps)
			}
		})
	}
}

// The batch that is kept as evidence of one reading has another, which the ledger has yet to find in a segment.
func TestAProofHoldsWhileSealedHistoryIsBeingRead(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica)
	lost := b.skip(23)
	b.witness(lost, 22, 24)
	b.hear(2, b.reading(21, lost.Period, ordinary))
	b.run(sealedWithin + time.Minute)
	b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
		if q := m.SegmentRequest; q != nil && q.Get != nil && q.Get.ID.Interval == segment.IntervalAt(b.plan, 2, lost.Period) {
			if seg, _ := segment.Decode(segment.Store{Disk: b.disks[store(2)]}.Get(q.Get.ID)); len(seg.Batches) == 0 {
				q.Get.Offset++
			}
		}
		return m
	}
	b.start(center(0), disk.NewMemory())
	b.run(time.Minute)
	if a, _ := b.proven(b.plan.Start, b.now); a.Label != api.Unavailable || len(b.segments(center(0), 2, lost.Period)) == 0 {
		t.Errorf("it is %s, with the segments %v", a.Label, b.segments(center(0), 2, lost.Period))
	}
}

// The other replica has sealed some readings and had their batches deleted, and this one cannot get the segment.
func TestNoProofIsMadeOfReadingsThatAreInNeitherABatchNorASegment(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if m.SegmentRequest != nil && from == center(1) {
			return nil
		}
		return m
	}
	for b.original(center(1), 2, 0) {
		b.run(time.Second)
	}
	for from, want := range map[roster.Time]bool{b.plan.Start: true, b.now.Add(-time.Minute): false} {
		q := b.above80(2)
		q.From = from
		pending := b.control(1).Begin(b.now, q, func() {})
		if b.run(time.Second); pending.LacksEvidence() != want {
			t.Errorf("from %v it lacks evidence: %v", from, !want)
		}
	}
}

// No proof, and no other shard, would look in that log.
func TestAProofHoldsThoughADistantCapturedNodeLogsAReading(t *testing.T) {
	for name, tell := range map[string]func(*bench, *report.Report) *report.Report{
		"the report": func(_ *bench, lost *report.Report) *report.Report { return lost },
		"its digest": func(b *bench, lost *report.Report) *report.Report {
			carrier := b.reading(31, lost.Period, 0)
			carrier.HasReading, carrier.Block.Plain = false, []report.Digest{lost.Claim(b.plan).Digest(b.ring.For(lost.Sensor))}
			return carrier
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := running(t, func(c *roster.Config) {
				*c = roster.DefaultConfig(c.Start, 8)
				c.Period, c.Replicas, c.Sensors = 10*time.Second, 1, slices.Repeat([]int{perSubregion}, 8)
			})
			lost := b.skip(21)
			batch := signedlog.Sign(b.authority.Storage(7).Signer, signedlog.Contents{Log: signedlog.Log{Subregion: 7},
				Parent: signedlog.Head{Incarnation: 1}, Entries: [][]byte{b.seal(tell(b, lost))}})
			b.control(0).Receive(b.now, store(7), &message.Message{Push: batch})
			b.run(3 * b.plan.Period)
			taken := b.plan.TimeOf(lost.Slot)
			if a, _ := b.proven(taken.Add(-time.Millisecond), taken); len(a.Gaps) != 1 {
				t.Errorf("gaps: %+v", a.Gaps)
			}
		})
	}
}

// A report that is dated absurdly far ahead keeps no batch, but the ledgers that have read it keep it.
func TestAProofHoldsWithAReadingWhoseBatchWasDeletedUnsealed(t *testing.T) {
	for name, config := range map[string]func(*roster.Config){"sealing": sealsSoon, "expiry": keepsOneMinute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t, config, oneReplica)
			b.run(3 * time.Minute)
			ahead := b.reading(21, b.plan.PeriodAt(b.now.Add(2*time.Hour+time.Minute)), alarming)
			carrier := b.reading(22, ahead.Period, ordinary)
			carrier.Block.Plain = []report.Digest{b.reading(23, ahead.Period, alarming).Claim(b.plan).Digest(b.ring.For(23))}
			spent := b.signedBy2(signedlog.Head{Incarnation: 7}, b.seal(ahead), b.seal(carrier))
			b.pushToAll(spent)
			if b.run(2 * time.Minute); !b.logOn(center(0), 2).Expired(spent.Head) {
				t.Fatal("its batch has not been deleted")
			}
			// A second version in the same band, whose batch stays, must not stand in for it.
			b.pushToAll(b.signedBy2(signedlog.Head{Incarnation: 8}, b.seal(b.reading(21, ahead.Period, alarming+1))))
			b.run(time.Second)
			a, section := b.proven(b.now.Add(-40*time.Second), b.plan.PeriodStart(ahead.Period+1))
			if len(a.Readings) != 2 || len(section.Segments) != 1 {
				t.Fatalf("%d segments prove %+v", len(section.Segments), a)
			}
			if seg, _ := segment.Decode(section.Segments[0]); len(seg.Readings) != 1 || len(seg.Notes) != 1 {
				t.Errorf("the Authority vouches for more than has been deleted: %+v", seg)
			}
		})
	}
}

// Where the sensor is next heard bears on where its silence is listed.
func TestAProofHoldsWhenOnlyAReportDatedAheadEndsASilence(t *testing.T) {
	b := running(t, oneReplica)
	b.run(time.Minute)
	for i, id := range []roster.SensorID{21, 23} {
		// To be there by then, it must leave subregion 2 within four minutes.
		ahead := b.reading(id, b.plan.PeriodAt(b.now.Add(520*time.Second))+roster.Period(i), ordinary)
		ahead.Subregion, ahead.X, b.mute[id] = 3, 255, true
		b.hear(3, ahead)
		b.run(4 * time.Second)
	}
	b.run(5 * time.Minute)
	if a, _ := b.proven(b.now.Add(-time.Minute), b.now); len(a.Gaps) > 0 {
		t.Errorf("gaps: %+v", a.Gaps)
	}
}

// Sensor 11 reports one slot from both ends of subregion 1, and falls silent. The window lacks that slot.
func TestTheSilenceAfterTwoPlacesIsAGapAndProvable(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica)
	far := b.skip(11)
	far.X, far.Value = 0, ordinary
	b.hear(1, far)
	b.mute[11] = true
	b.run(3 * b.plan.Period)
	near := *far
	near.X = 255
	b.hear(1, &near)
	from, to := b.plan.TimeOf(far.Slot).Add(b.plan.Period), b.now
	b.run(b.plan.Lag)
	require := func(when string, sealed bool) {
		a, section := b.proven(from, to)
		if len(a.Gaps) != 1 || a.Gaps[0].Sensor != 11 || !slices.Equal(section.Disputed, []roster.Slot{far.Slot}) || (len(section.Segments) > 0) != sealed {
			t.Errorf("%s: gaps %+v, disputed %v, %d segments", when, a.Gaps, section.Disputed, len(section.Segments))
		}
	}
	require("at once", false)
	b.run(sealedWithin + time.Minute)
	require("once sealed", true)
	b.start(center(0), disk.NewMemory())
	b.run(time.Minute)
	require("after a refill", true)
}

func TestADigestLongAfterAFixedSensorsLastReadingLeavesTheSubregionNextDoorCompleteAndProvable(t *testing.T) {
	b := running(t, oneReplica, func(c *roster.Config) { c.TopSpeed = 0 })
	far := b.skip(11)
	far.X, far.Value = 0, ordinary
	b.hear(1, far)
	b.mute[11] = true
	b.run(40 * b.plan.Period)
	lost := b.skip(11)
	b.mute[11] = true
	b.run(3 * b.plan.Period)
	from, to := b.plan.TimeOf(lost.Slot).Add(b.plan.Period), b.now
	b.run(b.plan.Lag)
	b.witness(lost, 12, 13)
	b.run(3 * time.Second)
	a, section := b.proven(from, to)
	if b.expect(a, api.Complete, 0, 0); len(section.Far) != 1 {
		t.Errorf("the proof's far fixes are %+v", section.Far)
	}
}
