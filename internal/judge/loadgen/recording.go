package loadgen

import (
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"example.com/levee/api"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/roster"
)

// A recording is a zstd stream of gobs: a Header, then entries.
const (
	recordingVersion = 5
	compressWindow   = 8 << 20
)

// A cluster's directory keeps recordings in Folder, in files with these endings.
const (
	Folder             = "load"
	ExchangesSuffix    = ".answers"
	ObservationsSuffix = ".alarms"
)

// Header describes the load that made a recording.
type Header struct {
	Version    int
	Subregions int
	Period     time.Duration
	// LongestWindow is how far back its queries reach.
	LongestWindow time.Duration
	// Stretch says that they kept to some subregions. Recordings store the name.
	Stretch bool
}

// Entry is an Exchange, a stream's event, an Observation or a Call.
type Entry struct {
	Exchange    *Exchange
	Streamed    *Streamed
	Observation *Observation
	Call        *Call
}

// When returns the moment at which the client had it.
func (e *Entry) When() roster.Time {
	switch {
	case e.Exchange != nil:
		return e.Exchange.Received
	case e.Streamed != nil:
		return e.Streamed.Received
	case e.Call != nil:
		return e.Call.Received
	}
	return e.Observation.At
}

// stored is an Entry in a form that gob keeps exactly. It would turn a pointer
// to zero into nil, so bounds travel as text.
type stored struct {
	Class               Class
	Asker               Asker
	Crowded             bool
	Query               string
	Due, Sent, Received roster.Time
	Error               string
	Headers             *Headers
	// An answer is either the Body that came, less any first Rows, or an Answer.
	Body *phrased
	Rows *shelved
	// Answer lacks the gaps and pending entries, which are beside it. Up to release 0.4.0 they were in Banded, as JSON.
	Answer  *storedAnswer
	Gaps    []storedGap
	Pending []storedPending
	Banded  []byte
	// Streamed is JSON, less the entries that the event adds and takes away. Up to release 0.6.0 it had those too, and Added was nil.
	Streamed []byte
	Added    *storedEntries
	Gone     storedEntries

	Observation *Observation
	Call        *Call
	CallBody    []byte
}

// storedAnswer has what a client gets of an api.Answer, under the same names. That also has fields for control processes, which gob may refuse.
type storedAnswer struct {
	Label                        api.Label
	Watermark, From, To, Started api.Time
	Heading                      api.Heading
	Subregions                   []api.Part
	Readings                     []api.Reading
}

func storedAnswerOf(a *api.Answer) *storedAnswer {
	return &storedAnswer{a.Label, a.Watermark, a.From, a.To, a.Started, a.Heading, a.Subregions, a.Readings}
}

func (s *storedAnswer) answer() *api.Answer {
	if s == nil {
		return nil
	}
	return &api.Answer{
		Label: s.Label, Watermark: s.Watermark, From: s.From, To: s.To, Started: s.Started, Heading: s.Heading, Subregions: s.Subregions, Readings: s.Readings,
	}
}

type banded struct {
	Gaps    []api.Gap
	Pending []api.Pending
}

func (e *Entry) store() (s *stored, err error) {
	x := e.Exchange
	if x == nil {
		s = &stored{Observation: e.Observation, Call: e.Call}
		if e.Streamed != nil {
			err = s.takeStreamed(*e.Streamed)
		}
		return s, err
	}
	s = x.storeBare()
	if x.Answer != nil {
		s.Answer = storedAnswerOf(x.Answer)
		gaps := storedEntriesOf(api.Entries{Gaps: x.Answer.Gaps, Pending: x.Answer.Pending})
		s.Gaps, s.Pending = gaps.Gaps, gaps.Pending
	}
	return s, err
}

// storeBare leaves out the answer.
func (x *Exchange) storeBare() *stored {
	return &stored{
		Class: x.Query.Class, Asker: x.Query.Asker, Crowded: x.Query.Crowded, Query: x.Query.Values().Encode(),
		Due: x.Due, Sent: x.Sent, Received: x.Received, Error: x.Error, Headers: x.Headers,
	}
}

func (p *Playback) entry(s *stored) (Entry, error) {
	if s.Call != nil && s.CallBody != nil {
		s.Call.decode(s.CallBody)
	}
	if s.Observation != nil || s.Call != nil {
		return Entry{Observation: s.Observation, Call: s.Call}, nil
	}
	if s.Streamed != nil {
		e, err := s.streamed()
		return Entry{Streamed: e}, err
	}
	x := &Exchange{
		Query: Query{Class: s.Class, Asker: s.Asker, Crowded: s.Crowded}, Due: s.Due, Sent: s.Sent, Received: s.Received,
		Answer: s.Answer.answer(), Error: s.Error, Headers: s.Headers,
	}
	values, err := url.ParseQuery(s.Query)
	if err == nil {
		x.Query.Query, err = api.ParseQuery(values)
	}
	switch {
	case err != nil:
	case s.Body != nil:
		err = p.readBody(x, s)
	case x.Answer == nil:
	case s.Banded != nil:
		var b banded
		err = json.Unmarshal(s.Banded, &b)
		x.Answer.Gaps, x.Answer.Pending = b.Gaps, b.Pending
	default:
		gaps := storedEntries{Gaps: s.Gaps, Pending: s.Pending}.entries()
		x.Answer.Gaps, x.Answer.Pending = gaps.Gaps, gaps.Pending
	}
	return Entry{Exchange: x}, err
}

// readBody gives an exchange the answer in a recorded body, or the error that makes that unreadable.
func (p *Playback) readBody(x *Exchange, s *stored) error {
	body, err := p.phrases.read(s.Body)
	if err != nil {
		return err
	}
	if x.decode(body, new(api.Answer)); s.Rows == nil {
		return nil
	}
	room, _ := rowRooms.Get().(*[]api.Reading)
	if room == nil {
		room = new([]api.Reading)
	}
	if *room, err = p.shelves.read((*room)[:0], x.Query.Kind, s.Rows); err == nil && x.Answer != nil && len(*room) > 0 {
		*room = append(*room, x.Answer.Readings...)
		x.Answer.Readings, x.room = *room, room
	}
	return err
}

// rowRooms holds the memory of answers that have been released. A flood's rows would otherwise keep the collector busy.
var rowRooms sync.Pool

// Release gives up the rows of an answer that was played back, so that a later one can use their memory. It need not be called.
func (x *Exchange) Release() {
	if x.room != nil {
		rowRooms.Put(x.room)
		x.Answer, x.room = nil, nil
	}
}

// Recorder writes one recording. It is not safe for concurrent use.
type Recorder struct {
	file       *os.File
	compressor *zstd.Encoder
	encoder    *gob.Encoder
	phrases    phraseWriter
	shelves    shelfWriter
}

// NewRecorder creates a recording.
func NewRecorder(path string, h Header) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	files.Cede(path, filepath.Dir(path))
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(compressWindow), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r := &Recorder{file: file, compressor: compressor, encoder: gob.NewEncoder(compressor)}
	h.Version = recordingVersion
	if err := errors.Join(r.encoder.Encode(h), r.Flush()); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// Write adds an entry.
func (r *Recorder) Write(e Entry) error {
	s, err := e.store()
	if err != nil {
		return err
	}
	return r.encoder.Encode(s)
}

// writeBody adds an exchange whose answer is left for the playback to decode.
// It returns how many rows it has taken out of the body, and the rest of that, which is good until the next call.
func (r *Recorder) writeBody(x *Exchange, body []byte) (rows int, rest []byte, _ error) {
	s := x.storeBare()
	if fitsShelves(&x.Query.Query) {
		s.Rows, body = r.shelves.write(x.Query.Kind, body)
	}
	if s.Body = r.phrases.write(body); s.Rows != nil {
		rows = s.Rows.Rows
	}
	return rows, body, r.encoder.Encode(s)
}

// Flush makes all that was written readable.
func (r *Recorder) Flush() error { return r.compressor.Flush() }

// Close ends the recording.
func (r *Recorder) Close() error { return errors.Join(r.compressor.Close(), r.file.Close()) }

// Playback reads one recording.
type Playback struct {
	Header  Header
	decoder *gob.Decoder
	phrases phraseReader
	shelves shelfReader
}

// NewPlayback reads a recording's Header.
func NewPlayback(in io.Reader) (*Playback, error) {
	// With a concurrency of one the decoder starts no goroutine, and needs no Close.
	decompressor, err := zstd.NewReader(in, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(compressWindow))
	if err != nil {
		return nil, err
	}
	p := &Playback{decoder: gob.NewDecoder(decompressor)}
	switch err := p.decoder.Decode(&p.Header); {
	case err != nil:
		return nil, fmt.Errorf("not a recording of levee load: %w", err)
	case p.Header.Version < 1 || p.Header.Version > recordingVersion:
		return nil, fmt.Errorf("a recording of version %d; this levee reads up to version %d", p.Header.Version, recordingVersion)
	case p.Header.Subregions < 1 || p.Header.Subregions > roster.MaxSubregions || p.Header.Period < time.Millisecond:
		return nil, fmt.Errorf("a recording of %d subregions with a period of %v", p.Header.Subregions, p.Header.Period)
	}
	return p, nil
}

// Next returns the next entry, or io.EOF. A recording whose load was killed,
// or is still running, ends at its last whole entry.
func (p *Playback) Next() (Entry, error) {
	var s stored
	if err := p.decoder.Decode(&s); errors.Is(err, io.ErrUnexpectedEOF) {
		return Entry{}, io.EOF
	} else if err != nil {
		return Entry{}, err
	}
	return p.entry(&s)
}
