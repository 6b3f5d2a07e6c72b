package backup

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/office"
)

// upgradedIn is the period at whose start the upgrade comes.
const upgradedIn = 10

// upgraded is a network of one shard whose two control stores a test writes.
type upgraded struct {
	*testing.T
	*deploy.Directory
	authority keys.Authority
	storage   []keys.Storage
	public    *keys.Public
}

func newUpgraded(t *testing.T) (u upgraded) {
	var err error
	u.T, u.Directory = t, networkOf(t, 6)
	u.authority, err = u.Authority()
	must(t, err)
	u.storage, u.public, err = u.FirstKeys()
	must(t, err)
	return u
}

func (u upgraded) edit(control int, change func(disk.Disk)) {
	must(u.T, pebbledisk.Edit(u.DataDir(message.ControlAddr(control)), func(d disk.Disk) error { change(d); return nil }))
}

func (u upgraded) log(d disk.Disk, s int, office bool) *signedlog.Archive {
	log, err := signedlog.Open(u.Plan, u.public, d, signedlog.Log{Subregion: s, Office: office})
	must(u.T, err)
	return log
}

// hears gives a replica a batch for each of the first periods of some subregions.
func (u upgraded) hears(control int, subregions []int, periods roster.Period) {
	u.edit(control, func(d disk.Disk) {
		for _, s := range subregions {
			log := u.log(d, s, false)
			for period := range periods {
				var entries [][]byte
				for _, id := range u.Plan.Members(s) {
					r := report.Report{Header: report.Header{Slot: roster.Slot{Sensor: id, Period: period}, Subregion: s, HasReading: true}}
					entries = append(entries, r.Encode(u.Plan, u.authority.Ring().For(id)))
				}
				log.Append(u.storage[s].Signer, 1, entries)
			}
		}
	})
}

// sealed gives a replica the entry of a segment whose originals are gone, and perhaps the segment.
func (u upgraded) sealed(control int, fetched bool) {
	u.edit(control, func(d disk.Disk) {
		key, made := u.authority.Signer(), u.Plan.PeriodStart(5)
		id, signed := (&segment.Segment{Interval: segment.IntervalAt(u.Plan, 2, 0)}).Sign(key)
		u.log(d, 2, true).Append(key, 1, [][]byte{office.EntryRecord(catalog.Entry{ID: id, Made: made})})
		log := u.log(d, 2, false)
		floor := log.Next(signedlog.Head{Incarnation: 1, Seq: 1}, 1)[0].Head
		log.Expire(signedlog.Horizon{Log: log.Log, Floor: signedlog.Vector{floor}, Sealed: made}.Sign(key))
		if fetched {
			segment.Store{Disk: d}.Put(id, signed)
		}
	})
}

// goBack marks both replicas as having been ready, restores the copy, and shows each restored store.
func (u upgraded) goBack(check func(disk.Disk)) *Backup {
	must(u.T, u.PrepareFallback(u.File(deploy.ManifestFile), nil))
	must(u.T, u.KeepFallback())
	mark := deploy.FallbackMark{At: u.Plan.PeriodStart(upgradedIn).Stamp(), CaughtUp: []int{0, 1}}
	must(u.T, files.WriteJSON(filepath.Join(u.File(deploy.FallbackDir), "only-for-restore"), mark))
	b, err := OpenCopies(u.File(deploy.FallbackDir))
	must(u.T, err)
	restored, err := b.Restore(u.Context(), u.TempDir(), cluster.ReadField, false)
	must(u.T, err)
	for control := range 2 {
		must(u.T, pebbledisk.ReadDisk(restored.DataDir(message.ControlAddr(control)), func(d disk.Disk) error { check(d); return nil }))
	}
	return b
}

func (u upgraded) answer(subject string) kept.Record {
	action := api.Action{At: api.TimeOf(time.Now()), Subject: subject}
	action.Kept = kept.IDOf(action)
	return kept.Signer{Key: u.authority.Signer()}.Answer(kept.Order{Action: action}, action.At, &api.Answer{Label: api.Unavailable})
}

// Each replica was cut off from the other, and from half of storage.
func TestGoingBackRestoresAllThatAnyReplicaHad(t *testing.T) {
	u := newUpgraded(t)
	answers, segments := [2]kept.Record{u.answer("a"), u.answer("b")}, [2]segment.ID{}
	for control, half := range [][]int{{0, 1, 2}, {3, 4, 5}} {
		u.hears(control, half, upgradedIn)
		u.hears(1-control, half, 2)
		u.edit(control, func(d disk.Disk) {
			u.log(d, 0, true).Append(u.authority.Signer(), signedlog.Incarnation(control+1), [][]byte{codec.Encode(office.Record{Action: new(api.Action)})})
			kept.Store{Disk: d}.Put(answers[control])
			id, signed := (&segment.Segment{Interval: segment.IntervalAt(u.Plan, control, 0)}).Sign(u.authority.Signer())
			segment.Store{Disk: d}.Put(id, signed)
			segments[control] = id
		})
	}
	b := u.goBack(func(d disk.Disk) {
		for s := range 6 {
			if got := u.log(d, s, false).Vector().Of(1).Seq; got != upgradedIn {
				t.Errorf("subregion %d has %d batches", s, got)
			}
		}
		for control := range 2 {
			record := u.log(d, 0, true).Vector().Of(signedlog.Incarnation(control+1)).Seq == 1
			answer := kept.Store{Disk: d}.Describe(answers[control].Open().Kept.ID).State.HasEntries()
			if sealed := (segment.Store{Disk: d}).Has(segments[control]); !record || !answer || !sealed {
				t.Errorf("of control %d it has the record: %v, the answer: %v, the segment: %v", control, record, answer, sealed)
			}
		}
	})
	if said := b.Shortfalls(); len(said) > 0 || b.Began != u.Plan.PeriodStart(upgradedIn).Stamp() {
		t.Errorf("it is as of %v, and says %q", b.Began, said)
	}
}

func TestGoingBackSaysWhatTheCopiesMayLack(t *testing.T) {
	all := api.Span(0, 5)
	for name, c := range map[string]struct {
		write func(u upgraded)
		want  string
	}{
		"one copy, of a replica at work": {func(u upgraded) { u.hears(0, all, upgradedIn) }, ""},
		"one copy, of a hung replica":    {func(u upgraded) { u.hears(0, all, upgradedIn-1) }, "folder of control 1 as well"},
		"both were cut off from a node": {func(u upgraded) {
			for control := range 2 {
				u.hears(control, api.Span(0, 4), upgradedIn)
				u.hears(control, []int{5}, 3)
			}
		}, "subregions 5 only up to"},
		"one copy, of a replica that was refilling": {func(u upgraded) {
			u.hears(0, all, upgradedIn)
			u.sealed(0, false)
		}, "lack sealed history of subregions 2"},
		"both copies, of which one was refilling": {func(u upgraded) {
			for control := range 2 {
				u.hears(control, all, upgradedIn)
				u.sealed(control, control == 1)
			}
		}, ""},
		"one copy, which lacks an answer": {func(u upgraded) {
			u.hears(0, all, upgradedIn)
			u.edit(0, func(d disk.Disk) { kept.Store{Disk: d}.Put(kept.Record{Head: u.answer("a").Head}) })
		}, "only the summary of 1"},
	} {
		u := newUpgraded(t)
		c.write(u)
		if said := strings.Join(u.goBack(func(disk.Disk) {}).Shortfalls(), " "); !strings.Contains(said, c.want) || (said == "") != (c.want == "") {
			t.Errorf("%s: it says %q, want %q", name, said, c.want)
		}
	}
}
