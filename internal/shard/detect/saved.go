package detect

import (
	"encoding/binary"
	"fmt"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Evidence goes to the disk every saveEvery, and becomes durable with the
// process's next sync. A restart loses what came since, and the last notes.
// The spoils test keeps only its verdict: it finds a spoiler again in a minute.

const (
	// A key is the table, a subregion, and a page. Page 0 holds a savedEvidence. The
	// others each hold the trials of one pageTime, and are reused after keepFor.
	tableEvidence = 'E'
	pageTime      = time.Minute
	pages         = int64(keepFor/pageTime) + 1

	saveEvery = 20 * time.Second
)

// savedEvidence is a subregion's evidence other than its trials. It is a stored format.
type savedEvidence struct {
	Comparisons comparisons    `cbor:"1,keyasint"`
	Verdicts    [tests]verdict `cbor:"2,keyasint"`
	Dismissed   roster.Time    `cbor:"3,keyasint"`
	// Savings is the whole shard's.
	Savings   budget             `cbor:"4,keyasint"`
	Refusals  int                `cbor:"5,keyasint"`
	Stagers   []transceiver.Addr `cbor:"6,keyasint"`
	Arrears   arrears            `cbor:"7,keyasint"`
	Unexcused comparison         `cbor:"8,keyasint"`
	Lacking   int                `cbor:"9,keyasint"`
}

func pageKey(subregion int, page int64) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{tableEvidence}, uint16(subregion)), byte(page))
}

// saveDue spreads the subregions' turns over saveEvery.
func (d *Detector) saveDue(now roster.Time, subregion int) bool {
	turn := func(t roster.Time) roster.Time {
		return t.Add(time.Duration(subregion)*time.Second) / roster.Time(saveEvery)
	}
	return turn(now) != turn(d.asked)
}

func (d *Detector) save(s *subregion) {
	changes := []disk.Change{{Key: pageKey(s.index, 0), Value: codec.Encode(savedEvidence{
		s.comparator.ahead, s.verdicts, s.dismissed, d.savings, s.refusals.count, s.refusals.others, s.arrears, s.unexcused.bets[0], s.refusals.lacking,
	})}}
	for trials := s.drops.since(s.unsaved - s.unsaved%roster.Time(pageTime)); len(trials) > 0; {
		number := trials[0].At / roster.Time(pageTime)
		later := s.drops.since((number + 1) * roster.Time(pageTime))
		changes = append(changes, disk.Change{Key: pageKey(s.index, 1+int64(number)%pages), Value: codec.Encode(trials[:len(trials)-len(later)])})
		trials = later
	}
	s.unsaved = roster.Never
	d.disk.Write(changes...)
}

func (d *Detector) load() (err error) {
	for index := range d.owned.All {
		s := d.subregion(index)
		d.disk.Scan(pageKey(index, 0), pageKey(index, pages+1), func(key, value []byte) bool {
			if key[len(key)-1] == 0 {
				err = d.loadCase(s, value)
			} else {
				err = s.loadTrials(value)
			}
			return err == nil
		})
		if err != nil {
			return fmt.Errorf("the detector's evidence about subregion %d is damaged; empty this directory to rebuild it from storage: %w", index, err)
		}
	}
	return nil
}

func (d *Detector) loadCase(s *subregion, value []byte) error {
	var c savedEvidence
	err := codec.DecodeOwn(value, &c)
	s.comparator.ahead, s.verdicts, s.dismissed = c.Comparisons, c.Verdicts, c.Dismissed
	s.refusals.count, s.refusals.others, s.arrears = c.Refusals, c.Stagers, c.Arrears
	s.unexcused.bets[0], s.refusals.lacking = c.Unexcused, c.Lacking
	d.savings.Spent = max(d.savings.Spent, c.Savings.Spent)
	return err
}

func (s *subregion) loadTrials(value []byte) error {
	var trials []*trial
	err := codec.DecodeOwn(value, &trials)
	for _, t := range trials {
		if t.At > s.dismissed {
			s.drops.add(t)
		}
	}
	return err
}
