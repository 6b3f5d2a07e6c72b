package loadgen

import (
	"errors"
	"path/filepath"
	"runtime"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

// Recorders have half of the cores at most, so that a query
// that is due, an answer that arrives and a stream's event always find one free.
const (
	// ratePerRecorder is the queries a second that one core can record in an outage, with plenty to spare.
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

// decode completes an exchange from its reply's body, using the room of an answer.
func (x *Exchange) decode(body []byte, answer *api.Answer) {
	if err := (&client.Reply{Body: body}).Answer(answer); err != nil {
		x.Error, x.Headers = err.Error(), nil
		return
	}
	x.Answer = answer
}

// take shows an arrival to Each, and records it. Only Each needs its answer decoded.
func (r *runner) take(a arrival, recorder *Recorder, room *api.Answer) error {
	if a.Exchange != nil && r.Each != nil {
		if a.reply != nil {
			a.Exchange.decode(a.reply.Body, room)
		}
		r.each.Lock()
		r.Each(a.Exchange)
		r.each.Unlock()
	}
	if a.Call != nil && r.EachCall != nil {
		r.each.Lock()
		r.EachCall(a.Call)
		r.each.Unlock()
	}
	if a.reply == nil {
		return recorder.Write(a.Entry)
	}
	defer a.reply.Release()
	r.unrecordedBytes.Add(-int64(cap(a.reply.Body)))
	return recorder.writeBody(a.Exchange, a.reply.Body)
}

// hand passes an exchange on to the recorders, with its reply if it has one.
func (r *runner) hand(x *Exchange, reply *client.Reply, out chan<- arrival) {
	if reply != nil {
		r.unrecordedBytes.Add(int64(cap(reply.Body)))
	}
	out <- arrival{Entry{Exchange: x}, reply}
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
	var room api.Answer
	for err == nil {
		select {
		case <-flush.C:
			err = recorder.Flush()
		case a, open := <-arrivals:
			if !open {
				return recorder.Close()
			}
			err = r.take(a, recorder, &room)
		}
	}
	return errors.Join(err, recorder.Close())
}
