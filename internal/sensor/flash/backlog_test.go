package flash

import (
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/levee/internal/proto/roster"
)

const day = 24 * 60 * 2

// contents returns the readings by period, with only the marks that set their standing.
func contents(t *testing.T, b *Backlog) map[roster.Period]Reading {
	t.Helper()
	all := map[roster.Period]Reading{}
	for q := range b.Queues() {
		oldest, newest := slices.Collect(q.Oldest()), slices.Collect(q.Newest())
		if slices.Reverse(newest); len(oldest) != q.Len() || !slices.Equal(oldest, newest) {
			t.Fatalf("a queue of %d yields %d one way, and %d the other", q.Len(), len(oldest), len(newest))
		}
		for _, r := range oldest {
			if !r.Marks.has(q.Standing) || r.Subregion != q.Subregion() || r.Alarming != q.Alarming() {
				t.Fatalf("%+v is in the wrong queue", r)
			}
			r.Marks = r.Place.marks()
			all[r.Period] = r
		}
	}
	if len(all) != b.Len() {
		t.Fatalf("it counts %d of %d", b.Len(), len(all))
	}
	return all
}

func openFile(t testing.TB, path string) *File {
	t.Helper()
	f, err := OpenFile(path, func(err error) { t.Fatal(err) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.Close() })
	return f
}

// Two sensors share a file, which is opened again and again without being closed.
func TestEveryReadingIsKeptOrReleasedOrCounted(t *testing.T) {
	const size = 8 << 10
	random, path := rand.New(rand.NewPCG(1, 1)), filepath.Join(t.TempDir(), "flash")
	want, dropped := [2]map[roster.Period]Reading{{}, {}}, [2]uint64{}
	period := roster.Period(1<<31 - 5000)
	for range 200 {
		f := openFile(t, path)
		for owner, want := range want {
			b := Open(f.Chip(uint64(owner+1), size))
			got := contents(t, b)
			if !maps.EqualFunc(got, want, func(a, b Reading) bool { a.Place = b.Place; return a == b }) || b.Dropped() != dropped[owner] {
				t.Fatalf("%d readings and %d dropped came back as %d and %d", len(want), dropped[owner], len(got), b.Dropped())
			}
			maps.Copy(want, got)
			for range random.IntN(200) {
				period += 1 + roster.Period(random.IntN(100)/99*70_000)
				r := Reading{Period: period, Subregion: 300 + random.IntN(3), X: uint8(period), Y: 7, Value: roster.Value(random.Int()), Alarming: random.IntN(4) == 0}
				r.Place = b.Add(r)
				want[period] = r
			}
			before := len(want)
			maps.DeleteFunc(want, func(_ roster.Period, r Reading) bool { return !r.Place.Held() })
			dropped[owner] += uint64(before - len(want))
			share := random.IntN(100)
			for _, p := range slices.Sorted(maps.Keys(want)) {
				if r, m := want[p], Marks(1)<<random.IntN(3); random.IntN(90) < share {
					b.Release(r.Place)
					delete(want, p)
				} else {
					b.Mark(r.Place, m)
					r.Marks = max(r.Marks, m)
					want[p] = r
				}
			}
		}
	}
	if dropped[0] == 0 {
		t.Error("the flash was never full")
	}
}

func TestFourteenDaysFitHoweverTheSensorWalks(t *testing.T) {
	b := Open(NewMemory(Size))
	for p := range roster.Period(14 * day) {
		b.Add(Reading{Period: p, Subregion: int(p % (2*roster.MaxReach + 1)), Alarming: p%2 == 0})
	}
	if b.Len() != 14*day || b.Dropped() != 0 {
		t.Errorf("it holds %d, and has dropped %d", b.Len(), b.Dropped())
	}
}

func TestAlarmingReadingsGoLast(t *testing.T) {
	b, next := Open(NewMemory(16<<10)), roster.Period(0)
	add := func(n int, alarming bool, m Marks) (places []Place) {
		for range n {
			places, next = append(places, b.Add(Reading{Period: next, Alarming: alarming})), next+1
			b.Mark(places[len(places)-1], m)
		}
		return places
	}
	const lot = 10 * perPage
	alarming, loggedAlarming := add(lot, true, 0), add(lot, true, Custody)
	older, newer, logged := add(lot, false, 0), add(lot, false, 0), add(lot, false, Noted)
	order := [][]Place{logged, older, newer, loggedAlarming, alarming}
	for slices.ContainsFunc(alarming, Place.Held) {
		add(1, true, 0)
		for i, later := range order[1:] {
			if slices.ContainsFunc(order[i], Place.Held) && !later[0].Held() {
				t.Fatalf("lot %d goes before lot %d", i+1, i)
			}
		}
	}
	if held := b.Len(); add(1, false, 0)[0].Held() || b.Len() != held {
		t.Error("an ordinary reading takes an alarming one's place")
	}
	if b.Len()+int(b.Dropped()) != int(next) {
		t.Errorf("of %d it holds %d, and has dropped %d", next, b.Len(), b.Dropped())
	}
}

// watched is a chip that calls back after each change.
type watched struct {
	*Memory
	changed func()
	reads   int
}

func (c *watched) Begin(data []byte) Page {
	defer c.changed()
	return c.Memory.Begin(data)
}

func (c *watched) Write(p Page, offset int, data []byte) {
	defer c.changed()
	for i, b := range data {
		if c.kept[p][offset+i]&^b != 0 {
			panic("a write clears a bit")
		}
	}
	c.Memory.Write(p, offset, data)
}

func (c *watched) Erase(p Page) {
	defer c.changed()
	c.Memory.Erase(p)
}

func (c *watched) Read(p Page) [PageData]byte {
	c.reads++
	return c.Memory.Read(p)
}

func TestAPowerCutLosesNothingUncounted(t *testing.T) {
	const size = 4 << 10
	chip, added := &watched{Memory: NewMemory(size)}, 0
	chip.changed = func() {
		left := NewMemory(size)
		for _, p := range chip.Used() {
			left.Begin(chip.kept[p][:])
		}
		b := Open(left)
		if b.Len()+int(b.Dropped()) < added {
			t.Fatalf("of %d it holds %d, and has dropped %d", added, b.Len(), b.Dropped())
		}
		if b.Add(Reading{Period: 1 << 20, Alarming: true}); left.Blank() < 1 {
			t.Fatal("no page is left for the count")
		}
	}
	for b := Open(chip); added < 3000; added++ {
		at := b.Add(Reading{Period: roster.Period(added), Alarming: added%3 == 0})
		for _, m := range []Marks{Told, Noted, Custody}[:added%4] {
			b.Mark(at, m)
		}
	}
}

func TestDamageGivesNoFalseReadingAndIsCountedOnce(t *testing.T) {
	for bit := range 8 * offsetOf(perPage) {
		at := bit / 8
		if at >= headerSize && (at-headerSize)%recordSize == 0 {
			continue // see TestDamagedMarksReleaseNoReading
		}
		chip := NewMemory(4 << 10)
		b := Open(chip)
		for p := range roster.Period(2 * perPage) {
			b.Add(Reading{Period: p, Subregion: 3, X: 1, Y: 2, Value: 400})
		}
		chip.kept[0][at] ^= 1 << (bit % 8)
		for boots := range 3 {
			for q := range b.Queues() {
				for r := range q.Oldest() {
					if r.Period >= 2*perPage || r != (Reading{Period: r.Period, Subregion: 3, X: 1, Y: 2, Value: 400, Place: r.Place}) {
						t.Fatalf("bit %d makes %+v", bit, r)
					}
				}
			}
			if b = Open(chip); b.Len()+int(b.Dropped()) != 2*perPage || b.Dropped() == 0 || at >= headerSize && b.Dropped() > 1 {
				t.Fatalf("after bit %d and %d boots it holds %d, and has dropped %d", bit, boots+1, b.Len(), b.Dropped())
			}
		}
	}
}

func TestDamagedMarksReleaseNoReading(t *testing.T) {
	for _, m := range []Marks{0, Told, Noted, Custody} {
		for bit := range 8 {
			chip := NewMemory(4 << 10)
			b := Open(chip)
			b.Mark(b.Add(Reading{Period: 7}), m)
			chip.kept[0][offsetOf(0)] ^= 1 << bit
			if len(contents(t, Open(chip))) != 1 {
				t.Errorf("with marks %b, bit %d releases it", m, bit)
			}
		}
	}
}

func TestDamageIsCountedWithNoReboot(t *testing.T) {
	chip := NewMemory(4 << 10)
	b := Open(chip)
	for p := range roster.Period(2 * perPage) {
		b.Add(Reading{Period: p})
	}
	clear(chip.kept[0][:])
	chip.kept[1][offsetOf(3)+4]++
	for q := range b.Queues() {
		_, _ = slices.Collect(q.Oldest()), slices.Collect(q.Newest())
	}
	b.Add(Reading{Period: 2 * perPage})
	for _, b := range []*Backlog{b, Open(chip)} {
		if b.Len() != perPage || b.Dropped() != perPage+1 {
			t.Errorf("it holds %d, and has dropped %d", b.Len(), b.Dropped())
		}
	}
}

func TestTakingFromABacklogReadsOnlyWhatIsTaken(t *testing.T) {
	chip := &watched{Memory: NewMemory(Size), changed: func() {}}
	b := Open(chip)
	for p := range roster.Period(14 * day) {
		if at := b.Add(Reading{Period: p}); p != 7*day {
			b.Mark(at, Noted)
		}
	}
	queues := 0
	for q := range b.Queues() {
		for range q.Newest() {
			queues++
			break
		}
	}
	if chip.reads != queues {
		t.Errorf("the first of %d queues took %d reads", queues, chip.reads)
	}
}

func TestTheFileShrinksAfterABacklog(t *testing.T) {
	path := filepath.Join(t.TempDir(), "flash")
	b := Open(openFile(t, path).Chip(1, Size))
	var places []Place
	for p := range roster.Period(day) {
		places = append(places, b.Add(Reading{Period: p}))
	}
	for p, at := range places {
		b.Release(at)
		b.Release(b.Add(Reading{Period: roster.Period(day + p)}))
	}
	if info, err := os.Stat(path); err != nil || info.Size() > 2*PageSize {
		t.Errorf("the file is %+v, %v", info, err)
	}
}
