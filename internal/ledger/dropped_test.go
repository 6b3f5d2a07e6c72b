package ledger_test

import (
	"math/rand/v2"
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/sensor/flash"
)

func TestDropsAddUpOverEveryFlashThatASensorHasHad(t *testing.T) {
	told, want, period := []toldDrops(nil), 0, roster.Period(0)
	for _, readings := range []int{1000, 900, 800} {
		chip := flash.NewMemory(4 << 10)
		for range 2 {
			b := flash.Open(chip)
			for range readings / 2 {
				b.Add(flash.Reading{Period: period})
				period++
			}
			told = append(told, toldDrops{period - 1, uint32(b.Dropped())})
		}
		want += readings - flash.Open(chip).Len()
	}
	expectDropped(t, told, want)
}

// A move goes on from a copy of the flash, and later hands over what the old one had gained.
func TestACountThatFallsBackToACopyIsNotAddedAgain(t *testing.T) {
	expectDropped(t, []toldDrops{{1000, 520}, {1010, 546}, {1012, 520}}, 546)
	expectDropped(t, []toldDrops{{1000, 520}, {1010, 546}, {1012, 520}, {1014, 546}, {1040, 572}, {1500, 26}}, 598)
}

type toldDrops struct {
	period roster.Period
	count  uint32
}

// expectDropped enters one sensor's counts in many orders.
func expectDropped(t *testing.T, told []toldDrops, want int) {
	t.Helper()
	for seed := range uint64(20) {
		plan, l := openAhead(t, disk.NewMemory())
		id, authority := plan.Members(2)[0], keys.Authority{}
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(told)) {
			r := reading(id, told[i].period, 2, 400).Report
			r.Trail.Dropped = told[i].count
			l.Enter(l.Verify(signedlog.Sign(authority.Storage(2).Signer, signedlog.Contents{Log: signedlog.Log{Subregion: 2},
				Parent: signedlog.Head{Incarnation: 1}, Entries: [][]byte{r.Encode(plan, authority.Ring().For(id))}})))
		}
		if got := l.Dropped(2); got != want {
			t.Fatalf("%d of %d dropped readings are counted, from %v", got, want, told)
		}
	}
}
