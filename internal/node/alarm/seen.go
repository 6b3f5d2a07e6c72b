package alarm

import (
	"encoding/base64"
	"errors"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// One date cannot say what a list showed: the process that made it may have lacked an earlier ask, of another
// shard or replica. So a listed alarm says how far each subregion's asks went, and an action brings that back.

// seen is how far a subregion's asks went. Its fields are encoded in order.
type seen struct {
	_         struct{} `cbor:",toarray"`
	Subregion int
	// Earlier is how many milliseconds before the alarm's Raised the subregion last asked.
	Earlier int64
	// Level and Size are the highest of its last ask and those that waited.
	Level, Size int
}

// asks returns the Asks of the incident's alarm, which was last raised then.
func (in Incident) asks(raised api.Time) string {
	all := make([]seen, len(in))
	for i := range in {
		e := &in[i]
		_, waiting := e.acknowledgements()
		last := e.lastAsk()
		all[i] = seen{Subregion: e.Subregion, Earlier: int64(raised - last.At.Stamp()), Level: last.Level, Size: last.Size}
		for _, a := range waiting {
			all[i].Level, all[i].Size = max(all[i].Level, a.Level), max(all[i].Size, a.Size)
		}
	}
	return base64.RawURLEncoding.EncodeToString(codec.Encode(all))
}

// readAsks returns what was seen of each subregion, which may have several episodes.
func readAsks(asks string) (map[int]seen, error) {
	var all []seen
	if encoded, err := base64.RawURLEncoding.DecodeString(asks); err != nil || codec.Decode(encoded, &all) != nil {
		return nil, errors.New("its asks are not an alarm's: copy them unchanged")
	}
	bySubregion := map[int]seen{}
	for _, s := range all {
		if o, twice := bySubregion[s.Subregion]; twice {
			s.Earlier, s.Level, s.Size = min(s.Earlier, o.Earlier), max(s.Level, o.Level), max(s.Size, o.Size)
		}
		bySubregion[s.Subregion] = s
	}
	return bySubregion, nil
}

// AsShown returns as much of the incident as an operator saw, and whether that is all that it has asked.
func (in Incident) AsShown(shown api.Shown) (saw Incident, whole bool, err error) {
	var asks map[int]seen
	if shown.Asks != "" {
		if asks, err = readAsks(shown.Asks); err != nil {
			return nil, false, err
		}
	}
	whole = true
	for i := range in {
		e, ok := in[i].asShown(shown, asks)
		if ok {
			saw = append(saw, e)
		}
		whole = whole && ok && len(e.Asks) == len(in[i].Asks)
	}
	return saw, whole, nil
}

// asShown goes by the alarm's date alone if asks is nil.
func (e *Episode) asShown(shown api.Shown, asks map[int]seen) (_ Episode, ok bool) {
	s, listed := asks[e.Subregion]
	end := roster.TimeOf((shown.Raised - api.Time(s.Earlier)).UTC().Add(time.Millisecond)) - 1 // the API's times are rounded down
	if asks != nil && !listed || e.Opened > end {
		return Episode{}, false
	}
	past := e.unopened()
	past.advance(e.Events, end)
	subregions, _ := past.places(true)
	_, waiting := past.acknowledgements()
	graver := listed && slices.ContainsFunc(waiting, func(a Ask) bool { return a.exceeds(Extent{s.Level, s.Size}) })
	return past, !graver && len(without(subregions, shown.Affected)) == 0
}
