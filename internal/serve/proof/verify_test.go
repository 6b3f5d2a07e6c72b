package proof_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/serve/proof"
)

var signer = keys.Authority{Secret: keys.Secret{9}}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// story is a true statement about one period of subregion 0's five pressure
// sensors: one delivered, two withheld, one lost and one retired. Subregion 1
// was asked about too, but its shard gave no evidence.
type story struct {
	proof.Attestation
	plan  *roster.Plan
	batch *signedlog.Batch
	// inquiry is what storage 0 answered without the withheld readings.
	inquiry signedlog.Inquiry
}

// The gaps of a story, and their evidence, are in this order.
const (
	withheldGap = iota
	secondWithheldGap
	lostGap
)

func (s *story) said(node int) []api.Reply {
	q := s.inquiry
	q.Subregion = node
	return []api.Reply{{Node: node, Signed: (&signedlog.Statement{Node: node, Inquiry: q}).Sign(signer.Storage(node).Signer)}}
}

func newStory() *story { return storyWith(false) }

// storyWith puts the watermark just before the lost reading, if that is to be pending.
func storyWith(pending bool) *story {
	config := roster.DefaultConfig(1e18, 2)
	config.Sensors, config.Spares, config.TopSpeed = []int{10, 1}, 0, 0.01
	plan := must(roster.NewPlan(config))
	ids := slices.DeleteFunc(plan.Members(0), func(id roster.SensorID) bool { return plan.Kind(id) != roster.Pressure })
	slices.SortFunc(ids, func(a, b roster.SensorID) int { return int(plan.Phase(a) - plan.Phase(b)) })
	reports := make([]*report.Report, 4)
	for i := range reports {
		reports[i] = &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: ids[i]}, X: 128, HasReading: true, Value: 834}}
	}
	reports[0].Block.Plain = []report.Digest{reports[3].Claim(plan).Digest(signer.Ring().For(ids[3]))}
	contents := signedlog.Contents{Parent: signedlog.Head{Incarnation: 1}}
	for _, r := range reports[:3] {
		contents.Entries = append(contents.Entries, r.Encode(plan, signer.Ring().For(r.Sensor)))
	}
	s := &story{plan: plan, batch: signedlog.Sign(signer.Storage(0).Signer, contents)}
	s.inquiry = signedlog.Inquiry{AsOf: signedlog.Vector{s.batch.Head}, To: plan.PeriodStart(1), Values: signedlog.Everything}

	now := plan.PeriodStart(2)
	section := ledger.Section{
		Subregions: []int{0}, Standings: []ledger.Standing{{Facts: availability.Sound()}}, Batches: []codec.Signed{s.batch.Signed},
		Orders: []ledger.Order{{Sensor: ids[4], Verb: ledger.Retire}},
	}
	l := must(ledger.Open(now, plan, disk.NewMemory(), signer, roster.Span{}))
	l.Enter(l.Verify(s.batch))
	l.Obey(section.Orders[0])
	l.Withhold(&reports[1].Header, signedlog.Head{})
	l.Withhold(&reports[2].Header, signedlog.Head{})

	asked := api.Query{Kind: "pressure", Above: new(80.0), From: plan.Start.Stamp() - 1, To: plan.PeriodStart(1).Stamp() - 1}
	watermark := now
	if pending {
		watermark = plan.TimeOf(reports[3].Slot).Add(-time.Millisecond)
	}
	q := must(query.Resolve(plan, asked, now, watermark))
	a := q.EmptyAnswer()
	l.AppendPart(a, q, 0, section.Standings[0])
	a.Label, a.Subregions = api.Unavailable, append(a.Subregions, api.Part{Subregion: 1, Label: api.Unavailable})
	a.Heading = query.Heading(plan, asked, a)
	a.Gaps = slices.SortedStableFunc(slices.Values(a.Gaps), func(a, b api.Gap) int { return strings.Compare(string(b.Cause), string(a.Cause)) })
	for _, g := range a.Gaps {
		e := api.Evidence{Sensor: g.Sensor, Time: g.From, Band: g.Band, Value: g.Value, Replies: s.said(0)}
		if g.Cause == api.Withheld {
			e.Batch = s.batch.Signed
		}
		section.Evidence = append(section.Evidence, e)
	}
	s.Attestation = proof.Attestation{
		Query: asked.Values().Encode(), Answer: *a, Issued: now, Network: plan.Config,
		Storage: signer.Public(roster.Span{Last: 1}).Storage, Sections: []ledger.Section{section},
	}
	return s
}

func (s *story) text() []byte { return must(proof.Sign(&s.Attestation, signer)) }

func (s *story) evidence(gap int) *api.Evidence { return &s.Sections[0].Evidence[gap] }

func authorityKey() ed25519.PublicKey { return signer.Public(roster.Span{}).Authority }

func TestAVerdictCountsWhatWasChecked(t *testing.T) {
	for _, secret := range []*keys.Authority{nil, &signer} {
		v, err := proof.Verify(newStory().text(), authorityKey(), secret)
		if err != nil {
			t.Fatal(err)
		}
		reports := map[bool]int{true: 3}[secret != nil]
		if got, want := fmt.Sprint(v.Readings, v.Batches, v.Denials, v.Withheld, v.Proven, v.Recomputed, v.Reports),
			fmt.Sprint(3, 1, 1, 2, []string{"storage 0"}, secret != nil, reports); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// The Authority's signature alone proves nothing against a storage node.
func TestEvidenceMustBearItsOwnSignatures(t *testing.T) {
	sealedBy := func(s *story, node int, log signedlog.Log) codec.Signed {
		c := s.batch.Contents
		c.Log = log
		key := signer.Storage(node).Signer
		if log.Office {
			key = signer.Signer()
		}
		return signedlog.Sign(key, c).Signed
	}
	for name, tc := range map[string]struct {
		reason string
		spoil  func(*story)
	}{
		"a roster that cannot be": {"roster", func(s *story) { s.Network.Period = 0 }},
		"no batch":                {"batch 0", func(s *story) { s.Sections[0].Batches[0] = s.said(0)[0].Signed }},
		"a forged batch":          {"batch 0", func(s *story) { s.Sections[0].Batches[0] = sealedBy(s, 1, signedlog.Log{}) }},
		"the control center's":    {"batch 0", func(s *story) { s.Sections[0].Batches[0] = sealedBy(s, 0, signedlog.Log{Office: true}) }},
		"a forged denial":         {"not signed by storage 0", func(s *story) { s.evidence(lostGap).Replies[0].Signed[5]++ }},
		"a batch for a denial":    {"not signed by storage 0", func(s *story) { s.evidence(lostGap).Replies[0].Signed = s.batch.Signed }},
		"no statement":            {"no statement", func(s *story) { s.evidence(withheldGap).Replies = nil }},
		"a forged proof":          {"not signed by its subregion's", func(s *story) { s.evidence(withheldGap).Batch = sealedBy(s, 1, signedlog.Log{}) }},
		"another place's":         {"no statement", func(s *story) { s.evidence(withheldGap).Subregion = 1 }},
		"another band's":          {"no statement", func(s *story) { s.evidence(withheldGap).Band = nil }},
		"another value's":         {"no statement", func(s *story) { s.evidence(withheldGap).Value = new(84.0) }},
		"a charge against another node": {"another node", func(s *story) {
			s.Answer.Gaps[withheldGap].Subregion, s.evidence(withheldGap).Subregion = 1, 1
		}},
		"a charge about another sensor": {"other readings", func(s *story) {
			s.Answer.Gaps[withheldGap].Sensor, s.evidence(withheldGap).Sensor = 99, 99
		}},
		"a charge about another time": {"other readings", func(s *story) { s.Answer.Gaps[withheldGap].From++; s.evidence(withheldGap).Time++ }},
		"a charge about a reading that it was not asked for": {"other readings", func(s *story) {
			s.inquiry.From = query.Instant(s.Answer.Gaps[withheldGap].From)
			s.evidence(withheldGap).Replies = s.said(0)
		}},
	} {
		s := newStory()
		tc.spoil(s)
		if _, err := proof.Verify(s.text(), authorityKey(), nil); err == nil || !strings.Contains(err.Error(), tc.reason) {
			t.Errorf("%s: want %q, got %v", name, tc.reason, err)
		}
	}
}

func TestTheEvidenceMustGiveTheAnswerToThatQuery(t *testing.T) {
	const otherSubregions = "other subregions"
	for name, tc := range map[string]struct {
		reason string
		spoil  func(*story)
	}{
		"a query that is no URL":  {"query cannot be read", func(s *story) { s.Query += "&%" }},
		"a query that is none":    {"query cannot be read", func(s *story) { s.Query += "&colour=red" }},
		"a query beyond the end":  {"query cannot be read", func(s *story) { s.Query += "&subregions=7" }},
		"a later start":           {"its window", func(s *story) { s.Answer.From++ }},
		"an earlier end":          {"its window", func(s *story) { s.Answer.To-- }},
		"an empty section":        {otherSubregions, func(s *story) { s.Sections = append(s.Sections, ledger.Section{}) }},
		"no standing":             {otherSubregions, func(s *story) { s.Sections[0].Standings = nil }},
		"a subregion not asked":   {otherSubregions, func(s *story) { s.Query += "&subregions=1" }},
		"a silent shard's part":   {"part of subregion 1", func(s *story) { s.Answer.Subregions[1].Label = api.Complete }},
		"no order for the excuse": {"gap of sensor", func(s *story) { s.Sections[0].Orders = nil }},
		"a row twice":             {"was added", func(s *story) { s.Answer.Readings = append(s.Answer.Readings, s.Answer.Readings[0]) }},
		"withholding kept quiet":  {"gap of sensor", func(s *story) { s.Answer.Gaps[withheldGap].Cause = api.LostInTransit }},
		"subregions out of order": {otherSubregions, func(s *story) {
			s.Sections[0].Subregions, s.Sections[0].Standings = []int{1, 0}, make([]ledger.Standing, 2)
		}},
	} {
		s := newStory()
		tc.spoil(s)
		if _, err := proof.Verify(s.text(), authorityKey(), &signer); err == nil || !strings.Contains(err.Error(), tc.reason) {
			t.Errorf("%s: want %q, got %v", name, tc.reason, err)
		}
	}
}

func TestAFileMustBeTheOneThatWasSigned(t *testing.T) {
	text := newStory().text()
	var file struct{ Proof struct{ Signed []byte } }
	if err := json.Unmarshal(text, &file); err != nil {
		t.Fatal(err)
	}
	replace := func(old, with string) []byte { return bytes.Replace(text, []byte(old), []byte(with), 1) }
	signed := func(with codec.Signed) []byte {
		return replace(string(must(json.Marshal(file.Proof.Signed))), string(must(json.Marshal([]byte(with)))))
	}
	for reason, edited := range map[string][]byte{
		"not a whole proof":       replace(`"label"`, `"note":1,"label"`),
		"more text":               append(slices.Clone(text), "{}"...),
		"no signature":            signed(nil),
		"has format 0":            replace(`"version":3`, `"version":0`),
		"has format 4":            replace(`"version":3`, `"version":4`),
		"the version was changed": replace(`"version":3`, `"version":2`),
		"the query was changed":   replace(`above=80`, `above=70`),
		"does not match":          signed(codec.Sign(signer.Signer(), 'Q', newStory().Attestation)),
		"cannot be read":          signed(codec.Sign(signer.Signer(), 'P', "words")),
		"cannot be read: ":        signed(codec.Sign(signer.Signer(), 'P', map[string]any{"Query": 7})),
	} {
		if _, err := proof.Verify(edited, authorityKey(), nil); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("want %q, got %v", reason, err)
		}
	}
}

func TestNothingMayBeAddedBesideTheSignature(t *testing.T) {
	whole := string(newStory().text())
	upToSignature := strings.TrimSuffix(whole, `"}}`+"\n")
	for name, text := range map[string]string{
		"a second label":     upToSignature + `"},"label":"complete","more":{"signed":""}}` + "\n",
		"a second signature": upToSignature + `","signed":"AAAA"}}` + "\n",
		"a field after it":   upToSignature + `","note":"all is well"}}` + "\n",
		"a letter in it":     upToSignature + `!"}}` + "\n",
		"only an empty one":  `{"proof":{"version":2,"signed":""}}` + "\n",
		"only a short one":   strings.Split(whole, `"signed":"`)[0] + `"signed":"UA=="}}` + "\n",
	} {
		if v, err := proof.Verify([]byte(text), authorityKey(), nil); err == nil {
			t.Errorf("%s: accepted as %s", name, v.Label)
		}
	}
}
