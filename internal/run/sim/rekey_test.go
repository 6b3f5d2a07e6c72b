package sim_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/truth"
)

func (s story) requireNoAccusation() {
	s.Helper()
	for replica := range s.Plan.Replicas {
		o, _ := s.Observe(replica)
		if i := slices.IndexFunc(o.Alarms, func(a api.Alarm) bool { return len(a.Proven) > 0 }); i >= 0 {
			s.Errorf("replica %d: %s", replica, o.Alarms[i].Reason)
		}
	}
}

// requireProof has all of a subregion's readings proven, and worked out again from the evidence.
func (s story) requireProof(subregion int) {
	s.Helper()
	v, err := s.ProveAndVerify(s.Context(), api.Query{Kind: "pressure", Subregions: []int{subregion}, Last: s.Elapsed()})
	if err != nil || v == nil || v.Readings == 0 {
		s.Errorf("the proof gives %+v: %v", v, err)
	}
}

// requireOneBranch fails if a storage node holds any of the rivals that a thief signs.
func (s story) requireOneBranch(subregion int) {
	s.Helper()
	for _, n := range s.Plan.Holders(subregion) {
		log, err := signedlog.Open(s.Plan, new(keys.Public), s.Disk(n), signedlog.Log{Subregion: subregion})
		if err != nil || len(log.Vector()) != len(log.Vector().Highest()) {
			s.Errorf("storage %d holds a thief's batches: %v", n, err)
		}
	}
}

func TestAThiefsBatchesCountNowhereAndOldOnesSurviveEveryDisk(t *testing.T) {
	t.Parallel()
	s := tell(t, `
faults:
  - {what: rekey, who: storage 1, at: 60s, for: 10s}
  - {what: wipe, who: storage 1, at: 70s, for: 1s}
  - {what: rollback, who: storage 2, at: 150s, age: 100s, for: 1s}
  - {what: wipe, who: control 0, at: 170s, for: 1s}
  - {what: wipe, who: control 1, at: 170s, for: 1s}
`)
	before := s.ask(55*time.Second, 1)
	s.expect(65*time.Second, 1, api.Unavailable)
	after := s.expect(230*time.Second, 1, api.Complete, api.GapsExplained)
	if len(before.Readings) == 0 || slices.ContainsFunc(before.Readings, func(r api.Reading) bool { return !slices.Contains(after.Readings, r) }) {
		t.Errorf("of %d readings under the old key, some are gone", len(before.Readings))
	}
	s.requireProof(1)
	s.requireNoAccusation()
	s.requireOneBranch(1)
}

func TestWhatACutOffBackupConfirmedUnderTheOldKeyIsKept(t *testing.T) {
	t.Parallel()
	// From 20 s to 50 s only storage 0 confirms. It is cut off at the rekey, and every other copy is gone by then.
	late := map[api.Reading]bool{}
	s := tellWith(t, small(t, `
faults:
  - {what: cut, who: storage 2, from: control, at: 20s, for: 35s}
  - {what: cut, who: storage 0, from: control, at: 50s, for: 70s}
  - {what: wipe, who: storage 1, at: 50s, for: 5s}
  - {what: wipe, who: control 0, at: 50s, for: 5s}
  - {what: wipe, who: control 1, at: 50s, for: 5s}
  - {what: rekey, who: storage 1, at: 70s, for: 1s}
`), sim.Options{Truth: sinkFunc(func(e truth.Event) {
		r := api.Reading{Sensor: e.Sensor, Time: e.Time}
		if e.Event == truth.Produced && e.Kind == "pressure" && e.Subregion == 1 && e.Time > sim.Start.Add(20*time.Second).Stamp() {
			late[r] = false
		} else if _, wanted := late[r]; wanted && e.Event == truth.Acknowledged && e.At < sim.Start.Add(50*time.Second).Stamp() {
			late[r] = true
		}
	})})
	s.expect(200*time.Second, 1, api.Complete, api.GapsExplained, api.Suspect)
	rows, confirmed := s.since("pressure", 0).Readings, 0
	for r, acknowledged := range late {
		if acknowledged {
			confirmed++
			if !slices.ContainsFunc(rows, func(row api.Reading) bool { return row.Sensor == r.Sensor && row.Time == r.Time }) {
				t.Errorf("%+v was confirmed, and is lost", r)
			}
		}
	}
	if confirmed == 0 {
		t.Error("storage 0 confirmed nothing alone")
	}
}

func TestARekeyEndsAnAttackAndSensorsTakeTheNewReceipts(t *testing.T) {
	t.Parallel()
	receipts := 0
	s := tellWith(t, small(t, `
attackers: [{kind: hide, subregions: 1, at: 20s}]
faults:
  - {what: rekey, who: storage 1, at: 60s, for: 1s}
  - {what: rekey, who: storage 0, at: 62s, for: 1s}
  - {what: rekey, who: storage 2, at: 64s, for: 1s}
  - {what: rekey, who: storage 2, at: 66s, for: 1s}
  - {what: rekey, who: control 1, at: 68s, for: 5s}
`), sim.Options{Truth: sinkFunc(func(e truth.Event) {
		if e.Event == truth.Acknowledged && e.Time > sim.Start.Add(80*time.Second).Stamp() {
			receipts++
		}
	})})
	s.expect(90*time.Second, 1, api.Suspect)
	o, _ := s.Observe(0)
	for _, a := range o.Alarms {
		s.ActOnAlarm(a.ID, "clear")
	}
	s.ask(200*time.Second, 1)
	if recent := s.since("pressure", 110*time.Second); recent.Label != api.Complete || receipts < 3*s.Plan.Enrolled() {
		t.Errorf("the answer is %s, and sensors took %d receipts", recent.Label, receipts)
	}
}

func TestARevokedSensorStaysOutOnEveryReplica(t *testing.T) {
	t.Parallel()
	s := tell(t, `
faults:
  - {what: kill, who: control 1, at: 55s, for: 30s}
  - {what: revoke, who: sensor 75, at: 70s}
  - {what: enroll, who: sensor 75, at: 100s}
  - {what: restart, who: control 0, at: 120s}
  - {what: wipe, who: control 1, at: 130s, for: 1s}
`)
	s.ask(200*time.Second, 1)
	for range s.Plan.Replicas {
		s.requireProof(1)
		a, kept := s.since("pressure", 0), 0
		for _, r := range a.Readings {
			if r.Sensor == 75 && r.Time > sim.Start.Add(70*time.Second).Stamp() {
				t.Errorf("%+v came after the revocation", r)
			} else if r.Sensor == 75 {
				kept++
			}
		}
		if recent := s.since("pressure", 110*time.Second); kept < 2 || recent.Label != api.Complete || recent.Subregions[1].Retired != 1 {
			t.Errorf("%d of its earlier readings are kept; the recent ones are %s: %+v", kept, recent.Label, recent.Subregions[1])
		}
	}
}
