package posts

import (
	"crypto/ed25519"
	"math"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/parttest"
)

func TestAnImportTakesOnlyThePostsThatProveThemselves(t *testing.T) {
	p := parttest.New(t)
	bulk, _ := p.Incarnation.BulkChains()
	now := p.Now().Stamp()
	pack := func(second int64, value float64) instrument.Packed {
		return instrument.Pack([]instrument.Reading{{Second: second, Value: value}})
	}
	sign := func(key ed25519.PrivateKey, subregion int, chain signedlog.Incarnation, readings instrument.Packed) []byte {
		return signedlog.Sign(key, signedlog.Contents{Log: signedlog.Log{Subregion: subregion, Office: true}, Parent: signedlog.Head{Incarnation: chain},
			Entries: [][]byte{codec.Encode(office.Record{Posted: []instrument.Run{{Key: 1, Readings: readings}}})}}).Signed
	}
	good := sign(p.Signer, 2, bulk, pack(60, 2.5))
	altered := slices.Clone(good)
	altered[len(altered)-ed25519.SignatureSize-1] ^= 2
	for name, c := range map[string]struct {
		batch                []byte
		taken, left, refused int
	}{
		"genuine":                {batch: good, taken: 1},
		"altered":                {batch: altered, refused: 1},
		"cut short":              {batch: good[:len(good)/2], refused: 1},
		"empty":                  {refused: 1},
		"another network's":      {batch: sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), 2, bulk, pack(60, 2.5)), refused: 1},
		"of another chain":       {batch: sign(p.Signer, 2, 7, pack(60, 2.5)), refused: 1},
		"with half a value":      {batch: sign(p.Signer, 2, bulk, pack(60, math.Pi)[:6]), refused: 1},
		"with no end":            {batch: sign(p.Signer, 2, bulk, instrument.Packed{0, 0x80}), refused: 1},
		"infinite":               {batch: sign(p.Signer, 2, bulk, pack(60, math.Inf(1))), refused: 1},
		"before 1970":            {batch: sign(p.Signer, 2, bulk, pack(-60, 2.5)), refused: 1},
		"in the future":          {batch: sign(p.Signer, 2, bulk, pack(now.UTC().Unix()+3600, 2.5)), left: 1},
		"of an added subregion":  {batch: sign(p.Signer, p.Plan.Subregions(), bulk, pack(60, math.NaN())), left: 1},
		"of no subregion at all": {batch: sign(p.Signer, -1, bulk, pack(60, 2.5)), refused: 1},
	} {
		var reply api.Imported
		none := new(instrument.Shelf).Of(p.Revisions.State())
		taken := Sifter{Plan: p.Plan, Public: p.Public, Own: none, Lost: none, Now: now}.Sift([][]byte{c.batch}, &reply)
		if len(taken) != c.taken || len(taken[2][1]) != c.taken || len(reply.Posts.Left) != c.left || reply.Refused != c.refused {
			t.Errorf("%s: it takes %v, and replies %+v", name, taken, reply)
		}
	}
}
