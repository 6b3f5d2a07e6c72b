package proof

import (
	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// attestationV1 is an Attestation with the fields that version 1 stored otherwise.
type attestationV1 struct {
	Attestation
	Sections []struct {
		ledger.Section
		Standings []struct {
			// Unavailable is empty if the subregion was available.
			Unavailable string
			Doubts      []availability.Doubt
		}
		Orders []ledger.OrderV1
	}
}

func decodeV1(body []byte) (*Attestation, error) {
	var old attestationV1
	if err := codec.DecodeOwn(body, &old); err != nil {
		return nil, err
	}
	s := &old.Attestation
	s.Version = 1
	for _, stored := range old.Sections {
		section := stored.Section
		for _, was := range stored.Standings {
			standing := ledger.Standing{Doubts: was.Doubts}
			if was.Unavailable == "" {
				standing.Facts = availability.Sound()
			}
			section.Standings = append(section.Standings, standing)
		}
		s.Sections, s.ordersV1 = append(s.Sections, section), append(s.ordersV1, stored.Orders)
	}
	return s, nil
}

// resolveV1 also takes bounds that no value can meet, which version 1 answered.
func resolveV1(plan *roster.Plan, asked api.Query, now, watermark roster.Time) (query.Query, error) {
	q, err := query.Resolve(plan, asked, now, watermark)
	if err != nil {
		asked.Above, asked.Below, asked.Min, asked.Max = nil, nil, nil, nil
		q, err = query.Resolve(plan, asked, now, watermark)
		q.Values = roster.Range{Min: roster.MaxValue, Max: roster.MinValue}
	}
	return q, err
}

// asVersion1 puts a recomputed answer as version 1 gave it.
func (v *verifier) asVersion1(a *api.Answer) {
	if a.To < a.Started {
		// Such a window has no reports to go by, and was not unavailable for that.
		a.Label, a.Subregions = v.Answer.Label, v.Answer.Subregions
	}
	a.Started, a.Heading = 0, api.Heading{}
	for i := range a.Readings {
		a.Readings[i].KM = 0
	}
	for i := range a.Gaps {
		a.Gaps[i].Value = nil
	}
}
