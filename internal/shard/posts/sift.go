package posts

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
)

// Sifter is what the posts in a salvage file are held against. The file is not trusted, so it takes only those that the Authority signed.
type Sifter struct {
	Plan   *roster.Plan
	Public *keys.Public
	// Own has the instruments of this network, and Lost those of the file's revisions.
	Own, Lost *instrument.Catalog
	// Now is by a checked clock.
	Now api.Time
}

// Sift returns the readings that the network may take, by subregion, and adds all else to a reply.
// It takes those of an instrument that is not declared here too. They show once it is.
func (sf Sifter) Sift(batches [][]byte, reply *api.Imported) map[int]instrument.Gathered {
	taken, undeclared := map[int]instrument.Gathered{}, map[string]api.Instrument{}
	for _, signed := range batches {
		subregion, gathered, genuine := sf.open(signed)
		if !genuine {
			reply.Refused++
			continue
		}
		for _, key := range slices.Sorted(maps.Keys(gathered)) {
			own, declared := sf.Own.Keyed(subregion, key)
			lost, wasDeclared := sf.Lost.Keyed(subregion, key)
			for _, r := range gathered[key] {
				if reason := sf.objection(subregion, r); reason != "" {
					reply.Posts.Left = append(reply.Posts.Left, leftPost(cmp.Or(lost, own, instrument.Nameless(subregion, key)), r, reason))
				} else if taken[subregion] == nil {
					taken[subregion] = instrument.Gathered{key: {r}}
				} else {
					taken[subregion][key] = append(taken[subregion][key], r)
				}
				if shows := declared && instrument.InService(own, r.Time()); !shows && wasDeclared && instrument.InService(lost, r.Time()) {
					undeclared[lost.Name] = *lost
				}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(undeclared)) {
		reply.Posts.Undeclared = append(reply.Posts.Undeclared, undeclared[name])
	}
	return taken
}

// open returns the readings of a batch. Whoever stole a former root can sign one, so even its form is checked.
func (sf Sifter) open(signed []byte) (subregion int, _ instrument.Gathered, genuine bool) {
	b, err := signedlog.ParseBatch(signed)
	if err != nil || !b.Log.Bulk(b.Head.Incarnation) || b.Log.Subregion < 0 || !b.Genuine(sf.Public) {
		return 0, nil, false
	}
	gathered := instrument.Gathered{}
	for _, entry := range b.Entries {
		var record office.Record
		if codec.Decode(entry, &record) != nil || slices.ContainsFunc(record.Posted, func(run instrument.Run) bool { return !run.Readings.Sound() }) {
			return 0, nil, false
		}
		gathered.Add(record.Posted)
	}
	return b.Log.Subregion, gathered, true
}

// objection returns why a genuine reading cannot be taken, or "".
func (sf Sifter) objection(subregion int, r instrument.Reading) string {
	switch {
	case subregion >= sf.Plan.Subregions():
		return fmt.Sprintf("the backup's plan has no subregion %d", subregion)
	case r.Time().UTC().Sub(sf.Now.UTC()) > api.MaxPostLead:
		return "it is dated in the future"
	}
	return ""
}

func leftPost(in *api.Instrument, r instrument.Reading, reason string) api.LeftPost {
	left := api.LeftPost{Instrument: in.Name, Unit: in.Unit, Time: r.Time(), Reason: reason}
	if r.Measured() {
		left.Value = &r.Value
	}
	return left
}
