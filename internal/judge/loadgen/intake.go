package loadgen

import (
	"errors"
	"path/filepath"
	"runtime"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

// Decoding and recording are most of the load's work. They have half of its cores at most, so that
// a query that is due, an answer that arrives and a stream's event always find one free.
const (
	// ratePerRecorder is the queries a second that one core can decode and compress, in an outage.
	ratePerRecorder = 600
	mostRecorders   = 16
	// A query fails unsent while this many answers, or bytes of them, wait for a recorder.
	mostUnrecorded, mostUnrecordedBytes = 1 << 16, 4 << 30
)

func recordersFor(rate float64) int {
	return min(1+int(min(rate/ratePerRecorder, mostRecorders-1)), (runtime.GOMAXPROCS(0)+1)/2)
}

// arrival is an entry on its way to a recording. If it has a reply, its Exchange has yet to be read from that.
type arrival struct {
	Entry
	reply *client.Reply
}

// read completes an exchange from its reply, using the room of an answer.
func (x *Exchange) read(reply *client.Reply, answer *api.Answer) {
	defer reply.Release()
	if err := reply.Answer(answer); err != nil {
		x.Error = err.Error()
		return
	}
	x.Answer, x.Headers = answer, &Headers{reply.Header.Get(api.LabelHeader), reply.Header.Get(api.WatermarkHeader), reply.Status}
}

// record writes arrivals to a new file until there are no more.
func (r *runner) record(suffix string, arrivals <-chan arrival) (err error) {
	defer func() {
		if err != nil { // the senders must not block while the run winds down
			go func() {
				for range arrivals { //nolint:revive // discards them
				}
			}()
		}
	}()
	recorder, err := NewRecorder(filepath.Join(r.Dir, Folder, r.name+suffix), r.header)
	if err != nil {
		return err
	}
	flush := time.NewTicker(time.Second)
	defer flush.Stop()
	var answer api.Answer
	for err == nil {
		select {
		case <-flush.C:
			err = recorder.Flush()
		case a, open := <-arrivals:
			if !open {
				return recorder.Close()
			}
			if a.reply != nil {
				r.unrecordedBytes.Add(-int64(cap(a.reply.Body)))
				a.Exchange.read(a.reply, &answer)
			}
			if a.Exchange != nil && r.Each != nil {
				r.each.Lock()
				r.Each(a.Exchange)
				r.each.Unlock()
			}
			err = recorder.Write(a.Entry)
		}
	}
	return errors.Join(err, recorder.Close())
}
