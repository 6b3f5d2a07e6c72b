package excerpt

import (
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Places is what the rows of one subregion have in common. Its exported fields never change.
type Places struct {
	Subregion int
	// KM has the position of each X.
	KM [256]float64

	written sync.Once
	texts   *[256]KMText
}

// PlacesOf returns those of a subregion.
func PlacesOf(plan *roster.Plan, subregion int) *Places {
	p := &Places{Subregion: subregion}
	for x := range p.KM {
		p.KM[x] = plan.KM(subregion, uint8(x))
	}
	return p
}

// KMText is a position as an answer spells it. The last byte has its length.
type KMText [16]byte

// Reading returns a row in full.
func (p *Places) Reading(r Row) api.Reading {
	return api.Reading{Sensor: int(r.Sensor), Subregion: p.Subregion, Time: r.Time, Value: r.Value.Float(), KM: p.KM[r.X]}
}

// Texts returns that of each X. It returns nil if one is too long, or is 0, which JSON leaves out.
// They are written once, so all callers must give the same function.
func (p *Places) Texts(write func([]byte, float64) []byte) *[256]KMText {
	p.written.Do(func() {
		texts := new([256]KMText)
		for x, km := range p.KM {
			text := &texts[x]
			length := len(write(text[:0], km))
			if km == 0 || length >= len(text) {
				return
			}
			text[len(text)-1] = byte(length)
		}
		p.texts = texts
	})
	return p.texts
}
