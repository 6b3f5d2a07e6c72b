package salvage

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// Table writes the readings of control stores as CSV, with no secret. A reading in a segment has the Authority's
// signature. One that is only in a batch has its sensor's tag, which only the Authority's secret can check.
type Table struct {
	// Signed and Unchecked count the rows of each sort.
	Signed, Unchecked int

	plan   *roster.Plan
	public *keys.Public
	rows   *csv.Writer
}

// NewTable writes the header.
func NewTable(to io.Writer, plan *roster.Plan, public *keys.Public) *Table {
	t := &Table{plan: plan, public: public, rows: csv.NewWriter(to)}
	_ = t.rows.Write([]string{"kind", "sensor", "subregion", "time", "value", "km", "proof"}) // Flush reports it
	return t
}

// Flush returns any failure to write.
func (t *Table) Flush() error {
	t.rows.Flush()
	return t.rows.Error()
}

// Add writes each reading that a store has of some subregions, once. Of a damaged store it writes what it can, and returns the damage.
// It holds the store's batches in memory, and the segments of one interval.
func (t *Table) Add(scan disk.Scanner, subregions roster.Span) error {
	logged, damage := t.readBatches(scan, subregions)
	var interval segment.Interval
	var sealed segment.Readings
	refused := 0
	// The segments of one interval lie side by side in a store.
	err := segment.Every(scan, func(signed []byte) bool {
		s, err := segment.Open(signed, t.public)
		switch {
		case err != nil:
			refused++
		case !subregions.Contains(s.Subregion):
		case sealed != nil && s.Interval != interval:
			t.write(interval.Subregion, sealed, logged[interval])
			delete(logged, interval)
			interval, sealed = s.Interval, s.Readings
		default:
			interval, sealed = s.Interval, append(sealed, s.Readings...)
		}
		return t.rows.Error() == nil
	})
	t.write(interval.Subregion, sealed, logged[interval])
	delete(logged, interval)
	for _, in := range slices.SortedFunc(maps.Keys(logged), compareIntervals) {
		t.write(in.Subregion, nil, logged[in])
	}
	if refused > 0 {
		damage = errors.Join(damage, fmt.Errorf("%d segments lack the Authority's signature, and are left out", refused))
	}
	return errors.Join(damage, err)
}

func compareIntervals(a, b segment.Interval) int {
	return segment.Compare(segment.ID{Interval: a}, segment.ID{Interval: b})
}

// readBatches passes over reports that no sensor of the plan could have made.
func (t *Table) readBatches(scan disk.Scanner, subregions roster.Span) (map[segment.Interval]segment.Readings, error) {
	logged := map[segment.Interval]segment.Readings{}
	read := func(_, signed []byte) bool {
		b, err := signedlog.ParseBatch(signed)
		if err != nil {
			return true
		}
		for _, entry := range b.Entries {
			h, err := report.PeekHeader(entry, b.Log.Subregion)
			if err == nil && h.HasReading && subregions.Contains(h.Subregion) && t.plan.Allows(h.Slot, h.Subregion) {
				in := segment.IntervalAt(t.plan, h.Subregion, h.Period)
				logged[in] = append(logged[in], segment.Reading{Slot: h.Slot, Value: h.Value, X: h.X})
			}
		}
		return true
	}
	batches, _, damage := signedlog.BatchKeys(scan)
	for _, key := range batches {
		damage = cmp.Or(scan(key, disk.Delete(key).End, read), damage)
	}
	return logged, damage
}

// write gives the rows of one interval in order.
func (t *Table) write(subregion int, sealed, logged segment.Readings) {
	slices.SortFunc(sealed, compareReadings)
	all := slices.Concat(sealed, logged)
	slices.SortFunc(all, compareReadings)
	for _, r := range slices.Compact(all) {
		proof, tally := "unchecked", &t.Unchecked
		if _, found := slices.BinarySearchFunc(sealed, r, compareReadings); found {
			proof, tally = "signed", &t.Signed
		}
		*tally++
		row := Left(t.plan, subregion, r, "")
		_ = t.rows.Write([]string{row.Kind, strconv.Itoa(row.Sensor), strconv.Itoa(subregion), row.Time.String(), // Flush reports it
			fmt.Sprint(row.Value), fmt.Sprint(row.KM), proof})
	}
}
