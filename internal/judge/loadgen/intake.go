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
	// floodCost is how many such queries one in a flood counts as.
	floodCost     = 3
	mostRecorders = 16
	// A query fails unsent while this many answers, or bytes of them, wait for a recorder.
	mostUnrecorded, mostUnrecordedBytes = 1 << 16, 4 << 30
)

func recordersFor(rate float64, flood bool) int {
	if flood {
		rate *= floodCost
	}
	return min(1+int(min(rate/ratePerRecorder, mostRecorders-1)), (runtime.GOMAXPROCS(0)+1)/2)
}

// arrival is an entry on its way to a recording. If it has a reply, its Exchange or Call has yet to be read from that.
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

// take records an arrival, and shows it to Each or EachCall. Only Each needs an answer decoded.
func (r *runner) take(a arrival, recorder *Recorder, room *api.Answer) (err error) {
	x, rows := a.Exchange, 0
	if a.reply != nil {
		defer a.reply.Release()
		r.unrecordedBytes.Add(-int64(cap(a.reply.Body)))
	}
	switch {
	case a.reply == nil:
		err = recorder.Write(a.Entry)
	case a.Call != nil:
		err = recorder.encoder.Encode(&stored{Call: a.Call, CallBody: a.reply.Body})
	default:
		var rest []byte
		if rows, rest, err = recorder.writeBody(x, a.reply.Body); r.Each != nil {
			x.decode(rest, room)
		}
	}
	r.each.Lock()
	defer r.each.Unlock()
	if x != nil && r.Each != nil {
		if x.Answer != nil {
			rows, x.Answer.Readings = rows+len(x.Answer.Readings), x.Answer.Readings[:0]
		}
		r.Each(x, rows)
	}
	if a.Call != nil && r.EachCall != nil {
		r.EachCall(a.Call)
	}
	return err
}

// hand passes an exchange or a call on to the recorders, with its reply if it has one.
func (r *runner) hand(e Entry, reply *client.Reply, out chan<- arrival) {
	if reply != nil {
		r.unrecordedBytes.Add(int64(cap(reply.Body)))
	}
	out <- arrival{e, reply}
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
