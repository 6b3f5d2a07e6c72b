package report

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// These tests hold each limit of the format from both sides.

func reading(plan *roster.Plan) *Report {
	return &Report{Header: Header{Slot: roster.Slot{Sensor: plan.Members(2)[0], Period: 40}, Subregion: 2, HasReading: true, Value: 400}}
}

func TestOnlyClaimsThatTheRosterAllowsArePossibleOrAuthentic(t *testing.T) {
	plan, ring := testPlan(t, 10), keys.Authority{}.Ring()
	carrier, id := reading(plan), plan.Members(2)[2]
	bands := roster.Band(plan.Scale(id).Bands())
	for name, tc := range map[string]struct {
		change   func(*Claim)
		possible bool
	}{
		"the first period":    {func(c *Claim) { c.Period = 0 }, true},
		"before the first":    {func(c *Claim) { c.Period = -1 }, false},
		"the last period":     {func(c *Claim) { c.Period = plan.End() - 1 }, true},
		"after the last":      {func(c *Claim) { c.Period = plan.End() }, false},
		"the highest band":    {func(c *Claim) { c.Band = bands - 1 }, true},
		"above the highest":   {func(c *Claim) { c.Band = bands }, false},
		"the next subregion":  {func(c *Claim) { c.Subregion = 3 }, true},
		"out of sensor reach": {func(c *Claim) { c.Subregion = 4 }, false},
	} {
		c := Claim{Slot: roster.Slot{Sensor: id, Period: plan.LastDue(id, plan.TimeOf(carrier.Slot))}, Subregion: 2}
		tc.change(&c)
		if c.Possible(plan) != tc.possible {
			t.Errorf("%s: possible is not %v", name, tc.possible)
		}
		// A captured sensor can tag whatever it likes.
		blocks := []Block{{Plain: []Digest{c.Digest(ring.For(id))}}}
		if aggregated := (Block{}); aggregated.Aggregate(plan, &carrier.Header, c.Digest(ring.For(id))) {
			blocks = append(blocks, aggregated)
		}
		for _, b := range blocks {
			authentic, spoiled := b.Verify(plan, ring)
			if slices.Contains(authentic, c) != tc.possible || slices.Contains(spoiled, c) == tc.possible || b.Empty() || !slices.Contains(b.Claims(), c) {
				t.Errorf("%s: authentic %v, spoiled %v, in %+v", name, authentic, spoiled, b)
			}
		}
		own := *carrier
		own.Sensor, own.Earlier = id, []Claim{c}
		if _, err := Parse(plan, own.Encode(plan, ring.For(id))); (err == nil) != tc.possible {
			t.Errorf("%s, as the sender's own earlier reading: %v", name, err)
		}
	}
}

func TestAPlainRecordNeedsItsOriginsTag(t *testing.T) {
	plan, ring := testPlan(t, 10), keys.Authority{}.Ring()
	c := reading(plan).Claim(plan)
	forged := Block{Plain: []Digest{c.Digest(ring.For(c.Sensor + 1))}}
	if authentic, spoiled := forged.Verify(plan, ring); len(authentic) > 0 || !slices.Equal(spoiled, []Claim{c}) {
		t.Errorf("authentic %v, spoiled %v", authentic, spoiled)
	}
}

func TestAnAggregateRefusesWhatItCannotSpell(t *testing.T) {
	plan, ring := testPlan(t, 100), keys.Authority{}.Ring()
	carrier := reading(plan)
	digest := func(id roster.SensorID, age roster.Period, subregion int) Digest {
		return Claim{Slot: roster.Slot{Sensor: id, Period: plan.LastDue(id, plan.TimeOf(carrier.Slot)) - age}, Subregion: subregion}.Digest(ring.For(id))
	}
	for step, fits := range map[int]bool{-5: false, -4: true, 3: true, 4: false} {
		if new(Block).Aggregate(plan, &carrier.Header, digest(1, 0, 2+step)) != fits {
			t.Errorf("%d subregions away: want %v", step, fits)
		}
	}
	var b Block
	if b.Aggregate(plan, &carrier.Header, digest(1, 1, 2)) || !b.Empty() {
		t.Error("it took an older slot, which it would send as the latest")
	}
	for i, id := range plan.Members(2)[:maxMembers+1] {
		if b.Aggregate(plan, &carrier.Header, digest(id, 0, 2)) != (i < maxMembers) {
			t.Errorf("record %d", i+1)
		}
	}
}

func TestOnlyWholeReportsParse(t *testing.T) {
	plan, ring := testPlan(t, 100), keys.Authority{}.Ring()
	r := witnessing(plan, ring, rand.New(rand.NewPCG(1, 2)), 5)
	r.Attempt, r.Earlier = 1, []Claim{{Slot: roster.Slot{Sensor: r.Sensor, Period: 39}, Subregion: 2}}
	r.Block.Plain = []Digest{reading(plan).Claim(plan).Digest(ring.For(0))}
	r.Trail = Trail{Failed: []roster.SensorID{3}, Notes: []Note{{Slot: r.Slot, To: 4}}}
	onlyFailed := reading(plan)
	onlyFailed.Trail.Failed = []roster.SensorID{3}
	for _, r := range []*Report{r, onlyFailed, reading(plan)} {
		encoded := r.Encode(plan, ring.For(r.Sensor))
		if parsed, err := Parse(plan, encoded); err != nil || len(parsed.Trail.Failed) != len(r.Trail.Failed) {
			t.Fatalf("%+v: %v", parsed, err)
		}
		if id, ok := SenderOf(encoded); !ok || id != r.Sensor {
			t.Errorf("the sender is %d, not %d", r.Sensor, id)
		}
		for size := range len(encoded) {
			if _, err := Parse(plan, encoded[:size]); err == nil {
				t.Errorf("the first %d bytes of %d parse", size, len(encoded))
			}
		}
		if _, err := Parse(plan, append(encoded, 0)); err == nil {
			t.Error("a byte too many parses")
		}
	}
}

func TestAHeaderMustFitTheFormatAndTheRoster(t *testing.T) {
	plan, own := testPlan(t, 10), keys.NewMAC(keys.Secret{})
	encoded, far := reading(plan).Encode(plan, own), reading(plan)
	far.Subregion = 4
	padded := func(size int) []byte { return append(slices.Clone(encoded), make([]byte, size-len(encoded))...) }
	if _, err := ParseHeader(plan, padded(MaxSize)); err != nil {
		t.Errorf("the largest report: %v", err)
	}
	for name, bad := range map[string][]byte{
		"too large":       padded(MaxSize + 1),
		"cut short":       encoded[:len(encoded)-1],
		"another version": append([]byte{encoded[0] ^ isReport}, encoded[1:]...),
		"needlessly wide": append([]byte{encoded[0] ^ isWide}, encoded[1:]...),
		"out of reach":    far.Encode(plan, own),
	} {
		if _, err := ParseHeader(plan, bad); err == nil {
			t.Errorf("%s parses", name)
		}
	}
}

func TestANoteFitsOnlyWhatItsByteCanSay(t *testing.T) {
	for note, fits := range map[Note]bool{
		{Slot: roster.Slot{Period: 40}, Attempt: MaxNotedAttempts - 1}: true,
		{Slot: roster.Slot{Period: 40}, Attempt: MaxNotedAttempts}:     false,
		{Slot: roster.Slot{Period: 41}}:                                false,
		{Slot: roster.Slot{Period: 40 - maxNoteAge}}:                   true,
		{Slot: roster.Slot{Period: 39 - maxNoteAge}}:                   false,
	} {
		if note.Fits(40) != fits {
			t.Errorf("%+v: want %v", note, fits)
		}
	}
	plan := testPlan(t, 10)
	for notes, parses := range map[int]bool{MaxNotes: true, MaxNotes + 1: false} {
		r := reading(plan)
		r.Trail.Notes = slices.Repeat([]Note{{Slot: r.Slot, To: 1}}, notes)
		if parsed, err := Parse(plan, r.Encode(plan, keys.NewMAC(keys.Secret{}))); (err == nil) != parses || parses && len(parsed.Trail.Notes) != notes {
			t.Errorf("%d notes: %v", notes, err)
		}
	}
}

func TestWhatCountsAsAlarming(t *testing.T) {
	plan := testPlan(t, 10)
	calm, high := reading(plan), reading(plan)
	for plan.Kind(high.Sensor) != roster.Pressure {
		high.Sensor++
	}
	calm.Sensor, high.Value = high.Sensor, 900
	hurrying := *high
	hurrying.HasReading = false
	if calm.Alarming(plan) || !high.Alarming(plan) || hurrying.Alarming(plan) {
		t.Error("only a reading beyond a limit is alarming")
	}
	impossible := high.Claim(plan)
	impossible.Subregion = 4
	for claim, tells := range map[Claim]bool{calm.Claim(plan): false, high.Claim(plan): true, impossible: false} {
		one := []Claim{claim}
		for _, r := range []Report{{Earlier: one}, {Block: Block{Plain: []Digest{{Claim: claim}}}}, {Block: Block{aggregate: aggregate{members: one}}}} {
			if r.TellsOfAlarm(plan) != tells {
				t.Errorf("%+v: want %v", r, tells)
			}
		}
	}
}
