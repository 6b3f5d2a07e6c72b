package values

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/logfile"
)

// Replay takes one kind of sensor's values, in some places, from a logger's file.
type Replay struct {
	File         string `yaml:"file"`
	logfile.Spec `yaml:",inline"`
	// Subregions are all if left out. Where replays overlap, the later one counts.
	Subregions field.Subregions `yaml:"subregions,omitempty"`
	// From is the file's time at the network's start: its first row if empty.
	From string `yaml:"from,omitempty"`
	// Speed is the seconds of the file that pass in one of the run: 1 if 0.
	Speed float64 `yaml:"speed,omitempty"`
	// Stagger puts each sensor ahead in the file by its own time, up to this much.
	Stagger time.Duration `yaml:"stagger,omitempty"`
}

func (r *Replay) check(subregions int) error {
	switch {
	case r.File == "":
		return errors.New("file is missing")
	case !(r.Speed >= 0 && r.Speed <= 1e6) || r.Stagger < 0:
		return errors.New("speed goes from 0 to 1000000, and stagger cannot be negative")
	}
	return cmp.Or(r.Check(), r.where().Check(subregions))
}

func (r *Replay) where() field.Subregions {
	if r.Subregions.IsZero() {
		return field.Every(1, 0)
	}
	return r.Subregions
}

// tape is a file's series on a loop.
type tape struct {
	series *logfile.Series
	// sorted is the values that are not missing.
	sorted []float64
	// length, from and stagger are in seconds, and from counts from the first row.
	length, from, speed, stagger float64
}

func (r *Replay) open() (*tape, error) {
	series, err := logfile.ReadFile(r.File, r.Spec)
	if err != nil {
		return nil, err
	}
	first := series.Samples[0].Time
	t := &tape{series: series, length: series.End.Sub(first).Seconds(), speed: cmp.Or(r.Speed, 1), stagger: r.Stagger.Seconds()}
	if t.length == 0 {
		return nil, fmt.Errorf("%s: a replay needs at least two rows", r.File)
	}
	for _, s := range series.Samples {
		if !math.IsNaN(s.Value) {
			t.sorted = append(t.sorted, s.Value)
		}
	}
	slices.Sort(t.sorted)
	if r.From == "" {
		return t, nil
	}
	from, err := r.ParseTime(r.From)
	if err != nil {
		return nil, fmt.Errorf("from: %w", err)
	}
	if from.Before(first) || !from.Before(series.End) {
		return nil, fmt.Errorf("from %s is outside %s, which runs from %s to %s", r.From, r.File, first.Format(time.RFC3339), series.End.Format(time.RFC3339))
	}
	t.from = from.Sub(first).Seconds()
	return t, nil
}

// at returns the value that stands at that time for the sensor with that draw, or NaN.
func (t *tape) at(sensor chance.Draw, elapsed time.Duration) float64 {
	seconds := math.Mod(t.from+sensor.Between(0, t.stagger)+t.speed*max(0, elapsed.Seconds()), t.length)
	return t.series.At(t.series.Samples[0].Time.Add(time.Duration(seconds * float64(time.Second))))
}

// exceeded returns the value that this share of the file's values lie above.
func (t *tape) exceeded(share float64) float64 {
	i := int((1 - share) * float64(len(t.sorted)-1))
	return (t.sorted[i] + t.sorted[min(i+1, len(t.sorted)-1)]) / 2
}
