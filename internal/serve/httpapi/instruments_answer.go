package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/ledger/query"
)

const (
	instrumentsPath        = "/v1/instruments"
	instrumentReadingsPath = "/v1/instruments/readings"
	instrumentStreamPath   = "/v1/instruments/stream"

	// instrumentRowBytes is about what a row takes until it is encoded, and slotCost the CPU time to read one.
	instrumentRowBytes, slotCost = 32, 40 * time.Nanosecond
	// mostSlotsSummed bounds the readings that one series sums up.
	mostSlotsSummed = 100_000_000
)

// readInstrumentQuery reads the parameters that choose instruments, and allows some others.
func (s *Server) readInstrumentQuery(c *call, others ...string) (q api.InstrumentQuery, params url.Values, err error) {
	if params, err = c.only(append([]string{"names", "quantity", "subregions"}, others...)...); err != nil {
		return q, nil, err
	}
	if q, err = api.ParseInstrumentQuery(params); err != nil {
		return q, nil, badRequest(err)
	}
	if params.Has("subregions") {
		q.Subregions, err = s.parseSubregions(params.Get("subregions"))
	}
	return q, params, err
}

// chooseInstruments returns those that a query is about, in the order of their names.
func (s *Server) chooseInstruments(q api.InstrumentQuery) ([]api.Instrument, error) {
	catalog := s.instruments()
	candidates := catalog.All
	if q.Names != nil {
		candidates = nil
		for _, name := range slices.Compact(slices.Sorted(slices.Values(q.Names))) {
			if candidates = append(candidates, catalog.Named(name)); catalog.Named(name) == nil {
				return nil, problem(http.StatusNotFound, "%v", catalog.Unknown(name))
			}
		}
	}
	chosen := []api.Instrument{}
	for _, d := range candidates {
		_, there := slices.BinarySearch(q.Subregions, d.Subregion)
		if (there || len(q.Subregions) == 0) && (q.Quantity == "" || strings.EqualFold(q.Quantity, d.Quantity)) {
			chosen = append(chosen, d.Instrument)
		}
	}
	return chosen, nil
}

// subregionsOfInstruments returns those that hold any, in order.
func subregionsOfInstruments(some []api.Instrument) []int {
	holding := map[int]bool{}
	for i := range some {
		holding[some[i].Subregion] = true
	}
	return slices.Sorted(maps.Keys(holding))
}

// refuseUnplanned takes the subregions of some instruments, in order. One may have been declared under a growth that this process has yet to take up.
func (s *Server) refuseUnplanned(subregions []int) error {
	if n := len(subregions); n > 0 && subregions[n-1] >= s.Plan.Subregions() {
		return problem(http.StatusServiceUnavailable, "%v has no subregion %d, where an instrument is declared: try again shortly or, if that growth was void, remove the instrument", s.addr(), subregions[n-1])
	}
	return nil
}

// subregionsOfNames returns those that hold some instruments, which have commas between them. There is at least one.
func (s *Server) subregionsOfNames(names string) ([]int, error) {
	chosen, err := s.chooseInstruments(api.InstrumentQuery{Names: strings.Split(names, ",")})
	subregions := subregionsOfInstruments(chosen)
	return subregions, cmp.Or(err, s.refuseUnplanned(subregions))
}

// instrumentsAsked is one shard's share of a question. It has the declarations, so that the shard need not have heard of them yet.
type instrumentsAsked struct {
	Instruments []api.Instrument
	instrument.Question
	// Most bounds the readings of the reply.
	Most int
}

// askEachShard returns what the shards say of some instruments, in the same order. lacking stands in for the reply of one that gives none.
func askEachShard[Part any](s *Server, c *call, op shardCall[instrumentsAsked, []Part], all instrumentsAsked, patience time.Duration, lacking func(*api.Instrument, error) Part) ([]Part, error) {
	subregions := subregionsOfInstruments(all.Instruments)
	if err := s.refuseUnplanned(subregions); err != nil {
		return nil, err
	}
	byShard := map[int][]api.Instrument{}
	for _, in := range all.Instruments {
		byShard[s.Plan.ShardOf(in.Subregion)] = append(byShard[s.Plan.ShardOf(in.Subregion)], in)
	}
	c.permit.Rest()
	shares := map[int]*splitCall[[]Part]{}
	for _, share := range op.across(s, c, subregions, s.peers.Patience+patience, func(some []int) instrumentsAsked {
		return instrumentsAsked{byShard[s.Plan.ShardOf(some[0])], all.Question, all.Most}
	}) {
		if p := asProblem(share.err); share.err != nil && share.Shard == s.shard || p != nil && (!p.Temporary() || p.Type == api.OverloadProblem) {
			return nil, share.err
		}
		shares[share.Shard] = &share
	}
	parts := make([]Part, len(all.Instruments))
	for i := range parts {
		if share := shares[s.Plan.ShardOf(all.Instruments[i].Subregion)]; share.err != nil {
			parts[i] = lacking(&all.Instruments[i], share.err)
		} else {
			parts[i], share.out = share.out[0], share.out[1:]
		}
	}
	return parts, nil
}

// postsInDoubt waits for a word from the other replicas or from storage, and then for a core.
// It says of each subregion why its table may lack a post that was confirmed before the call, if it may.
func (s *Server) postsInDoubt(c *call, some []api.Instrument) (map[int]string, error) {
	subregions := subregionsOfInstruments(some)
	if err := cmp.Or(s.refuseUnplanned(subregions), s.owns(subregions...)); err != nil {
		return nil, err
	}
	c.permit.Rest()
	doubts := map[int]string{}
	for _, subregion := range s.awaitLook(c.Context(), lookAtPosts).look.PostsInDoubt(subregions) {
		doubts[subregion] = fmt.Sprintf("control %d may lack some posts: it has yet to read all that its replicas and the storage nodes of subregion %d have", s.Index, subregion)
	}
	if len(doubts) > 0 && c.status == 0 {
		c.markDoubtful(api.MayLackRecords)
	}
	return doubts, c.permit.Work(c.Context())
}

var shardInstrumentParts = shardCall[instrumentsAsked, []api.InstrumentPart]{"instrument-parts", func(s *Server, c *call, in instrumentsAsked) ([]api.InstrumentPart, error) {
	doubts, err := s.postsInDoubt(c, in.Instruments)
	if err != nil {
		return nil, err
	}
	parts, left := make([]api.InstrumentPart, len(in.Instruments)), in.Most
	for i := range parts {
		asked := &in.Instruments[i]
		parts[i], err = s.Node.Posted(asked.Subregion).Account(asked, in.Question, doubts[asked.Subregion], left)
		if errors.Is(err, instrument.ErrTooMany) {
			return nil, tooManyInstrumentRows(in.Most)
		}
		left -= len(parts[i].Readings)
		if err := c.permit.Yield(c.Context()); err != nil {
			return nil, err
		}
	}
	return parts, nil
}}

func tooManyInstrumentRows(most int) error {
	p := problem(http.StatusBadRequest, "the answer would have over %d readings, missing ones and steps: ask about fewer instruments or a shorter window, or give a longer step", most)
	p.Type = api.TooManyProblem
	return p
}

// instrumentAnswer answers a query as of a checked time, with so many rows at most.
func (s *Server) instrumentAnswer(c *call, q api.InstrumentQuery, now api.Time, most int) (*api.InstrumentAnswer, error) {
	window := q.At(now)
	if window.From == 0 {
		return nil, problem(http.StatusBadRequest, "the window is missing: give last (such as last=1d), or from with or without to")
	}
	chosen, err := s.chooseInstruments(q)
	if err != nil {
		return nil, err
	}
	question := instrument.Question{From: window.From, To: cmp.Or(window.To, now), Now: now}
	if q.Names == nil { // one that has ended would otherwise make every later answer unavailable
		chosen = slices.DeleteFunc(chosen, func(in api.Instrument) bool { return !instrument.Overlaps(&in, question.From, question.To) })
	}
	if q.Step != "" {
		if question.Borders, err = bordersOf(q, question, chosen); err != nil {
			return nil, badRequest(err)
		}
	}
	rows, slots := 0, 0
	for i := range chosen {
		rows, slots = rows+question.Rows(&chosen[i]), slots+instrument.Slots(&chosen[i], question.From, min(question.To, now))
	}
	if rows > most {
		return nil, tooManyInstrumentRows(most)
	} else if slots > mostSlotsSummed {
		return nil, tooManyInstrumentRows(mostSlotsSummed)
	}
	cost := queryCost + time.Duration(slots)*slotCost + time.Duration(len(chosen))*latestCost
	if err := cmp.Or(s.admit(c, cost), c.permit.Hold(int64(rows)*instrumentRowBytes)); err != nil {
		return nil, err
	}
	a := &api.InstrumentAnswer{Label: api.Complete, From: question.From, To: question.To}
	stop := c.pulse.keepBeating()
	a.Instruments, err = askEachShard(s, c, shardInstrumentParts, instrumentsAsked{chosen, question, most}, 100*cost, func(in *api.Instrument, err error) api.InstrumentPart {
		return instrument.Unanswered(in, question, err.Error())
	})
	if stop(); len(a.Instruments) == 0 {
		a.Label = api.Unavailable
	}
	for i := range a.Instruments {
		a.Label = a.Label.Worse(a.Instruments[i].Label)
	}
	return a, err
}

// bordersOf returns those of a query's steps, for as much of the window as any of its instruments can have a reading in.
func bordersOf(q api.InstrumentQuery, question instrument.Question, chosen []api.Instrument) ([]api.Time, error) {
	steps, err := q.Calendar()
	if err != nil {
		return nil, err
	}
	first, last := question.To, question.From
	for i := range chosen {
		from, to := question.Reach(&chosen[i])
		first, last = min(first, from), max(last, to)
	}
	// The margin leaves whole the steps in which that begins and ends.
	margin := api.Time((steps.Step + time.Hour + time.Duration(min(steps.Months, 1200))*31*api.Day).Milliseconds())
	first, last = max(question.From, first-margin), min(question.To, last+margin)
	ends, err := query.CalendarEnds(steps, first, last)
	return append([]api.Time{first}, ends...), err
}

func (s *Server) instrumentReadings(c *call) error {
	q, params, err := s.readInstrumentQuery(c, "last", "from", "to", "step", "zone", "format")
	if err != nil {
		return err
	}
	format := cmp.Or(params.Get("format"), "json")
	if format != "json" && format != "csv" {
		return problem(http.StatusBadRequest, "format=%.20s: use json or csv", format)
	}
	a, err := s.instrumentAnswer(c, q, c.date.Stamp(), api.MaxInstrumentRows)
	if err != nil {
		return err
	}
	if err := c.permit.Work(c.Context()); err != nil {
		return err
	}
	if c.header().Set(api.LabelHeader, string(a.Label)); format == "json" {
		return c.writeJSON(http.StatusOK, a)
	}
	text := a.AppendCSV([]byte(q.CSVHeader()), q.Step != "")
	if err := c.permit.Hold(int64(cap(text))); err != nil {
		return err
	}
	return c.writeWhole(http.StatusOK, "text/csv; charset=utf-8", text)
}

var shardInstrumentStates = shardCall[instrumentsAsked, []api.InstrumentStatus]{"instrument-states", func(s *Server, c *call, in instrumentsAsked) ([]api.InstrumentStatus, error) {
	doubts, err := s.postsInDoubt(c, in.Instruments)
	if err != nil {
		return nil, err
	}
	all := make([]api.InstrumentStatus, len(in.Instruments))
	for i := range all {
		asked := &in.Instruments[i]
		all[i] = s.Node.Posted(asked.Subregion).Status(asked, in.Now, doubts[asked.Subregion] != "")
	}
	return all, nil
}}

func (s *Server) instrumentList(c *call) error {
	q, _, err := s.readInstrumentQuery(c)
	if err != nil {
		return err
	}
	chosen, err := s.chooseInstruments(q)
	if err != nil {
		return err
	}
	cost := queryCost + time.Duration(len(chosen))*latestCost
	if err := s.admit(c, cost); err != nil {
		return err
	}
	asked := instrumentsAsked{Instruments: chosen, Question: instrument.Question{Now: c.date.Stamp()}}
	list, err := askEachShard(s, c, shardInstrumentStates, asked, 10*cost, func(in *api.Instrument, _ error) api.InstrumentStatus {
		return api.InstrumentStatus{Instrument: *in, State: api.InstrumentUnknown}
	})
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &api.Instruments{Instruments: list})
}
