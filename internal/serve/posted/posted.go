// Package posted reads the body of a post of instruments' readings, which is SenML (RFC 8428) in JSON, or CSV.
// It takes all of a post or none of it.
package posted

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/platform/plaintext"
)

// Post is a body that has been read and checked.
type Post struct {
	// Subregions has the readings of each one's instruments.
	Subregions map[int]instrument.Gathered
	Readings   int

	catalog *instrument.Catalog
	now     api.Time
}

// Instruments counts those that have a reading.
func (p *Post) Instruments() (count int) {
	for _, gathered := range p.Subregions {
		count += len(gathered)
	}
	return count
}

// Read returns the readings of a body, or the line and cause of its first fault. SenML begins with a bracket, and anything else is CSV.
func Read(body []byte, catalog *instrument.Catalog, now api.Time) (*Post, error) {
	text, err := plaintext.Decode(body)
	if err != nil {
		return nil, err
	}
	p := &Post{Subregions: map[int]instrument.Gathered{}, catalog: catalog, now: now}
	switch start := bytes.TrimSpace(text); {
	case len(start) == 0:
		return nil, errors.New("the body is empty: send SenML in JSON, or CSV with the columns instrument, time and value")
	case start[0] == '[' || start[0] == '{':
		err = p.readSenML(text)
	default:
		err = p.readCSV(text)
	}
	return p, err
}

// named returns an instrument. A unit, if one is given, must be its own.
func (p *Post) named(name, unit string) (*instrument.Declared, error) {
	in := p.catalog.Named(name)
	switch {
	case in == nil:
		return nil, p.catalog.Unknown(name)
	case unit != "" && unit != in.Unit:
		return nil, fmt.Errorf("the value is in %.40q, but instrument %s is declared in %q", unit, in.Name, in.Unit)
	}
	return in, nil
}

// add takes one reading. Its time is in seconds since 1970, and its value is NaN if it has none.
func (p *Post) add(in *instrument.Declared, seconds, value float64) error {
	if !(0 <= seconds && seconds < instrument.LastSecond+1) {
		return fmt.Errorf("the time %.0f is not between 1970 and now: a number counts seconds, and not milliseconds", seconds)
	}
	r := instrument.Reading{Second: int64(seconds), Value: value}
	switch taken := r.Time(); {
	case taken.UTC().Sub(p.now.UTC()) > api.MaxPostLead:
		return fmt.Errorf("the time %v is in the future, since it is %v: check the instrument's clock and time zone", taken, p.now)
	case !instrument.InService(&in.Instrument, taken) && taken < in.From:
		return fmt.Errorf("the time %v is before the first reading that instrument %s owes, at %v: declare it with an earlier from", taken, in.Name, in.From)
	case !instrument.InService(&in.Instrument, taken):
		return fmt.Errorf("the time %v is after the end of instrument %s, at %v: declare it with a later until", taken, in.Name, in.Until)
	case math.Abs(value) > instrument.Largest:
		return fmt.Errorf("the value %g is beyond %g", value, instrument.Largest)
	case p.Readings == api.MaxPostReadings:
		return fmt.Errorf("a post can have %d readings: send the rest in another", api.MaxPostReadings)
	case value == 0:
		r.Value = 0 // and not its negative, which would be stored as another
	}
	if p.Subregions[in.Subregion] == nil {
		p.Subregions[in.Subregion] = instrument.Gathered{}
	}
	gathered := p.Subregions[in.Subregion]
	gathered[in.Key] = append(gathered[in.Key], r)
	p.Readings++
	return nil
}
