package ledger_test

import (
	"math/rand/v2"
	"testing"

	"example.com/levee/internal/node/flash"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

func TestDropsAddUpOverEveryFlashThatASensorHasHad(t *testing.T) {
	told, want, period := []uint32(nil), 0, roster.Period(0)
	for _, readings := range []int{1000, 900, 800} {
		chip := flash.NewMemory(4 << 10)
		for range 2 {
			b := flash.Open(chip)
			for range readings / 2 {
				b.Add(flash.Reading{Period: period})
				period++
			}
			told = append(told, uint32(b.Dropped()))
		}
		want += readings - flash.Open(chip).Len()
	}
	for seed := range uint64(20) {
		plan, l := openAhead(t, disk.NewMemory())
		id, authority := plan.Members(2)[0], keys.Authority{}
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(told)) {
			r := reading(id, period+roster.Period(i), 2, 400).Report
			r.Trail.Dropped = told[i]
			l.Enter(l.Verify(signedlog.Sign(authority.Storage(2).Signer, signedlog.Contents{Log: signedlog.Log{Subregion: 2},
				Parent: signedlog.Head{Incarnation: 1}, Entries: [][]byte{r.Encode(plan, authority.Ring().For(id))}})))
		}
		if got := l.Dropped(2); got != want {
			t.Fatalf("%d of %d dropped readings are counted, from %v", got, want, told)
		}
	}
}
