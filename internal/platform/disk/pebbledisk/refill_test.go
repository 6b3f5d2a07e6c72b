package pebbledisk

import (
	"crypto/rand"
	"encoding/binary"
	"testing"

	"example.com/levee/internal/platform/disk"
)

// BenchmarkRefill writes as an empty control process does: 100 batches of each of 200 logs in turn. A full shard is -benchtime 3000000x.
func BenchmarkRefill(b *testing.B) {
	d, err := Open(b.TempDir(), Options{Large: true, Queue: 64 << 20, Synced: func(uint64) {}, Fail: func(err error) { panic(err) }})
	if err != nil {
		b.Fatal(err)
	}
	defer d.Close()
	noise, deepest := make([]byte, 1<<20), 0
	_, _ = rand.Read(noise)
	for i := range b.N {
		key := func(table byte, seq int) []byte {
			return binary.BigEndian.AppendUint64([]byte{table, byte(i / 100 % 200), 11: 0}, uint64(seq))
		}
		seq, value := i/20_000*100+i%100, noise[i%2000*500:]
		d.Write(disk.Change{Key: key('b', seq), Value: value[:480]}, disk.Change{Key: key('h', 0), Value: value[:50]}, disk.Change{Key: key('i', seq), Value: value[:100]})
		if i%20_000 == 0 {
			deepest = max(deepest, d.db.Metrics().ReadAmp())
		}
	}
	d.queue.drain()
	total := d.db.Metrics().Total()
	b.ReportMetric(total.WriteAmp(), "writes/byte")
	b.ReportMetric(float64(deepest), "tables/read")
}
