package resume

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/arrivals"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

var start = roster.TimeOf(time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC))

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// replica knows some readings. Each subregion has one sensor.
type replica struct {
	plan  *roster.Plan
	log   *arrivals.Log
	gauge Gauge
	knows map[roster.Slot]bool
	// unread has, by subregion, what its storage nodes hold for it. unheard is what only its twin can tell it.
	unread  [3][]roster.Slot
	unheard []roster.Slot
	cut     [3]bool
}

func (r *replica) Arrivals() *arrivals.Log { return r.log }

func (r *replica) Level() Level { return r.gauge.Level() }

func (r *replica) KnownWithGaps(q query.Query) (e api.Entries) {
	for p := r.plan.PeriodAt(q.From); p <= r.plan.PeriodAt(q.To); p++ {
		slot := roster.Slot{Sensor: sensorOf(q.Subregions[0]), Period: p}
		if taken := r.plan.TimeOf(slot); r.knows[slot] && q.From < taken && taken <= q.To {
			e.Readings = append(e.Readings, api.Reading{Sensor: int(slot.Sensor), Time: taken.Stamp()})
		}
	}
	return e
}

func sensorOf(subregion int) roster.SensorID { return roster.SensorID(2*subregion + 1) }

func (r *replica) learn(slots []roster.Slot, tell func(roster.Slot)) {
	for _, slot := range slots {
		r.knows[slot] = true
		r.log.Note([]query.News{{Sensor: slot.Sensor, Subregion: int(slot.Sensor / 2), Taken: r.plan.TimeOf(slot)}})
		tell(slot)
	}
}

// Two replicas with clocks 4 s apart learn readings late and in different orders, are cut from subregions and from each other, and a reader moves at random.
func TestAReaderThatMovesGetsAllThatItsReplicaKnows(t *testing.T) {
	plan := must(roster.NewPlan(roster.DefaultConfig(start, 3)))
	resent, known := 0, 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var replicas [2]*replica
		for i := range replicas {
			replicas[i] = &replica{plan: plan, log: arrivals.Open(plan, disk.NewMemory(), plan.Owned(i)), knows: map[roster.Slot]bool{}}
			replicas[i].log.Date(start.Add(-time.Minute))
		}
		id := ID{Reader: Reader{Origin: start.Stamp() - 1, Floor: start.Stamp() - 1}}
		had, due := map[roster.Slot]bool{}, map[int][]roster.Slot{}
		at, apart, tracker := -1, false, Tracker{}
		for second := range 1500 {
			now := start.Add(time.Duration(second) * time.Second)
			tell := func(i int) func(roster.Slot) {
				return func(slot roster.Slot) { had[slot] = had[slot] || i == at }
			}
			for s := range 3 {
				if p := plan.LastDue(sensorOf(s), now); p > plan.LastDue(sensorOf(s), now.Add(-time.Second)) && p >= 0 {
					comes := second + random.IntN([]int{20, 400}[random.IntN(2)])
					due[comes] = append(due[comes], roster.Slot{Sensor: sensorOf(s), Period: p})
				}
			}
			for _, slot := range due[second] {
				if i := random.IntN(8); i < 2 { // it is carried to one of them
					replicas[i].learn([]roster.Slot{slot}, tell(i))
					replicas[1-i].unheard = append(replicas[1-i].unheard, slot)
					continue
				}
				for _, r := range replicas {
					r.unread[slot.Sensor/2] = append(r.unread[slot.Sensor/2], slot)
				}
			}
			apart = apart != (random.IntN(100) == 0)
			for i, r := range replicas {
				for s := range r.cut {
					if r.cut[s] = r.cut[s] != (random.IntN(100) == 0); !r.cut[s] {
						r.learn(r.unread[s], tell(i))
						r.unread[s] = nil
					}
				}
				if !apart {
					r.learn(r.unheard, tell(i))
					r.unheard = nil
				}
				dated := r.log.Date(now.Add(time.Duration(4*i) * time.Second))
				r.gauge.Review(dated, dated, plan.Owned(i), []Replica{{1 - i, !apart}}, nil)
				if second%30 == 0 {
					r.log.SaveWith(nil)
				}
			}
			moves := random.IntN(20) == 0
			if moves {
				at = random.IntN(3) - 1
			}
			if at < 0 {
				continue
			}
			r := replicas[at]
			if moves {
				q := query.Query{Kind: plan.Kind(1), Values: roster.Range{Min: roster.MinValue, Max: roster.MaxValue}, Subregions: []int{0, 1, 2}, To: now}
				reply := Gather(plan, at, now, r, Request{q, id.Shared(plan, 3), 1000}, func() bool { return true })
				for _, row := range reply.Readings {
					had[roster.Slot{Sensor: roster.SensorID(row.Sensor), Period: plan.PeriodAt(query.Instant(row.Time))}] = true
				}
				for slot := range r.knows {
					if !had[slot] || reply.Missed != nil || reply.Untold != nil {
						t.Fatalf("seed %d, second %d: with %+v, %+v is not sent in %+v", seed, second, id, slot, reply)
					}
				}
				resent, known = resent+reply.Len(), known+len(r.knows)
				id.Floor, tracker = id.Oldest(3), Tracker{Plan: plan, Control: at}
			}
			var a api.Answer
			for s, cut := range r.cut {
				a.Subregions = append(a.Subregions, api.Part{Subregion: s, Label: map[bool]api.Label{false: api.GapsExplained, true: api.Unavailable}[cut]})
			}
			id.Position = tracker.Confirm(Sources{Own: r.gauge.Level()}, &a)
			id = must(Parse(id.String()))
		}
	}
	t.Logf("%d readings were sent again, of %d known", resent, known)
	if resent == 0 || resent > known/3 {
		t.Error("that is nothing, or too like everything")
	}
}

func TestAnIDIsShortAndClaimsNoMoreHoweverManyFaultsThereAre(t *testing.T) {
	const subregions = 5000
	plan, random := must(roster.NewPlan(roster.DefaultConfig(start, subregions))), rand.New(rand.NewPCG(1, 0))
	tracker, lost := Tracker{Plan: plan, Control: 49}, map[int]api.Time{}
	for round := range 20 {
		now := start.Add(time.Duration(round+1) * time.Hour).Stamp()
		from, a := Sources{Own: Level{At: now}, Relayed: map[int]Position{}}, new(api.Answer)
		for s := range subregions {
			from.Relayed[min(23, plan.ShardOf(s))] = Position{At: now - api.Time(random.IntN(1000))}
			if round > 0 && lost[s] == 0 && random.IntN(100) == 0 {
				lost[s] = now - 3_600_000
			}
			a.Subregions = append(a.Subregions, api.Part{Subregion: s, Label: map[bool]api.Label{false: api.Complete, true: api.Unavailable}[lost[s] != 0]})
		}
		text := ID{tracker.Confirm(from, a), Reader{Stream: 1 << 31, Origin: start.Stamp(), Floor: start.Stamp()}}.String()
		if len(text) > LongestID || round == 0 && len(text) > 80 {
			t.Fatalf("with %d subregions out it has %d characters", len(lost), len(text))
		}
		id := must(Parse(text))
		for s, at := range lost {
			if got := id.since(s, plan.ReplicasOf(plan.ShardOf(s))[0], 0); got > at {
				t.Fatalf("subregion %d was lost at %v, and is claimed up to %v", s, at, got)
			}
		}
	}
}
