package export

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/deflate"
)

// floodedRuns returns twenty minutes of two subregions, whose rows differ in nothing but the subregion.
func floodedRuns(r *rand.Rand) []excerpt.Run {
	var rows []excerpt.Row
	for at := noon - 600_000; at < noon+600_000; at += 300 {
		rows = append(rows, excerpt.Row{Time: at, Sensor: r.Int32N(200), Value: roster.Value(800 + r.IntN(200)), X: uint8(r.IntN(256))})
	}
	km := func(x int) float64 { return float64(1+x) / 1000 }
	return []excerpt.Run{{Places: placesOf(0, km), Rows: rows}, {Places: placesOf(1, km), Rows: slices.Clone(rows)}}
}

// answerOf returns the rows of from < time <= to.
func answerOf(runs []excerpt.Run, from, to api.Time, least roster.Value) (*api.Answer, *excerpt.List) {
	a, shared := sample(0), new(excerpt.List)
	a.From, a.To, a.Watermark = from, to, to
	for _, run := range runs {
		run.Rows = slices.DeleteFunc(slices.Clone(run.Rows), func(r excerpt.Row) bool { return r.Time <= from || r.Time > to })
		shared.Add(run, roster.Range{Min: least, Max: roster.MaxValue})
	}
	return a, shared
}

func checkGzip(t *testing.T, name string, a *api.Answer, shared *excerpt.List, blocks *Blocks) {
	var packed bytes.Buffer
	last, err := SharingFormats[name].AppendGzip(nil, a, shared, blocks, FlushTo(&packed))
	packed.Write(last)
	unpacked, headErr := gzip.NewReader(&packed)
	if err := errors.Join(err, headErr); err != nil {
		t.Error(err)
		return
	}
	got, err := io.ReadAll(unpacked)
	if want, _ := SharingFormats[name].Append(nil, a, shared, nil); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%s from %v to %v has %d bytes (%v), which are not the %d of the plain answer", name, a.From, a.To, len(got), err, len(want))
	}
}

// Several askers share the blocks, and each changes one thing at a time in its own rows or labels.
func TestNoSharedBlockStandsForOtherRows(t *testing.T) {
	blocks := new(Blocks)
	var askers sync.WaitGroup
	for asker := range uint64(3) {
		askers.Go(func() {
			runs, r := floodedRuns(rand.New(rand.NewPCG(1, 2))), rand.New(rand.NewPCG(asker, 3))
			for step := 0; step < 150 && !t.Failed(); step++ {
				switch row := &runs[r.IntN(2)].Rows[r.IntN(4000)]; r.IntN(8) {
				case 0:
					row.Time++
				case 1:
					row.Sensor ^= 1 << r.IntN(24)
				case 2:
					row.Value ^= 1 << r.IntN(15)
				case 3:
					row.X ^= 1 << r.IntN(8)
				}
				edge := func() api.Time { return api.Time(r.IntN(8)*edgeMillis + []int{-1, 0, 1, 7000}[r.IntN(4)]) }
				a, shared := answerOf(runs, noon-600_000+edge(), noon+edge(), []roster.Value{0, 0, 900}[r.IntN(3)])
				a.Subregions[0].Label = labels[r.IntN(2)]
				checkGzip(t, []string{"json", "csv"}[r.IntN(2)], a, shared, blocks)
			}
		})
	}
	askers.Wait()
	if len(blocks.young) < 50 {
		t.Errorf("only %d blocks were kept", len(blocks.young))
	}
}

func TestAnswersWithOtherWindowsShareBlocksThatAreAskedForTwice(t *testing.T) {
	runs, blocks := floodedRuns(rand.New(rand.NewPCG(1, 2))), new(Blocks)
	for i, want := range []int{0, 2 * 4, 2 * 4} {
		a, shared := answerOf(runs, noon-480_000-api.Time(1+1000*i), noon+api.Time(1000+1000*i), 0)
		if checkGzip(t, "json", a, shared, blocks); len(blocks.young) != want {
			t.Errorf("%d answers left %d blocks", i+1, len(blocks.young))
		}
	}
	// Another text in a block's place shows that it is used.
	for key := range blocks.young {
		blocks.young[key] = deflate.SegmentOf(nil, []byte("shared"), deflate.AppendText)
	}
	a, shared := answerOf(runs, noon-250_000, noon+5000, 0)
	if text, err := SharingFormats["json"].AppendGzip(nil, a, shared, blocks, nil); err != nil || bytes.Count(text, []byte("shared")) != 2*2 {
		t.Errorf("four minutes of two subregions used %d blocks: %v", bytes.Count(text, []byte("shared")), err)
	}
}

func TestBlocksKeepToTheirMemoryAndKeepThoseInUse(t *testing.T) {
	blocks, block := new(Blocks), deflate.Segment{Blocks: make([]byte, 100_000)}
	blocks.keep([]byte("in use"), block)
	for i := range 1000 {
		blocks.keep([]byte{byte(i), byte(i >> 8)}, block)
		if _, found, _ := blocks.find([]byte("in use")); !found || (len(blocks.young)+len(blocks.old))*len(block.Blocks) > 2*generationBytes {
			t.Fatalf("after %d blocks, it has %d and %d; the one in use: %v", i, len(blocks.young), len(blocks.old), found)
		}
	}
}

func TestACompressedAnswerStopsWhenItsReaderHasGone(t *testing.T) {
	runs, blocks, gone := floodedRuns(rand.New(rand.NewPCG(1, 2))), new(Blocks), errors.New("the reader has gone")
	a, shared := answerOf(slices.Repeat(runs, 4), 0, noon+600_000, 0)
	for range 3 {
		flushes := 0
		if _, err := SharingFormats["json"].AppendGzip(nil, a, shared, blocks, func([]byte) error { flushes++; return gone }); !errors.Is(err, gone) || flushes != 1 {
			t.Errorf("after %d pieces: %v", flushes, err)
		}
	}
}
