package proof

import (
	"crypto/ed25519"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Verdict is what a sound proof was found to say.
type Verdict struct {
	// Version is the proof's, and so that of the rules that it was held to.
	Version   int       `json:"version"`
	Query     string    `json:"query"`
	Label     api.Label `json:"label"`
	Watermark api.Time  `json:"watermark"`
	From      api.Time  `json:"from"`
	To        api.Time  `json:"to"`
	Issued    api.Time  `json:"issued"`
	Readings  int       `json:"readings"`
	Gaps      int       `json:"gaps"`
	// Batches and Denials count the storage nodes' signatures that were checked.
	Batches int `json:"batches"`
	Denials int `json:"denials"`
	// Segments counts those of sealed history. Their readings rest on the
	// Authority's signature, since the sensors' own reports are gone.
	Segments int `json:"segments"`
	// Withheld counts the gaps proven against the storage nodes in Proven.
	Withheld int      `json:"withheld"`
	Proven   []string `json:"proven"`
	// Recomputed is set if the rows, gaps and labels were worked out again from the sensors' own reports.
	// Reports counts the authentic ones.
	Recomputed bool `json:"recomputed"`
	Reports    int  `json:"reports"`
}

type verifier struct {
	*Attestation
	plan    *roster.Plan
	public  *keys.Public
	verdict Verdict
}

// Verify checks the text of a proof. With the Authority's public key alone it
// checks every signature and each withheld gap. If secret is not nil, it also
// works the answer out again from the sensors' own reports.
func Verify(text []byte, authority ed25519.PublicKey, secret *keys.Authority) (*Verdict, error) {
	s, err := open(text, authority)
	if err != nil {
		return nil, err
	}
	a := &s.Answer
	later := func(node int) []ed25519.PublicKey { return s.Rekeyed[node] }
	v := verifier{Attestation: s, public: &keys.Public{Authority: authority, Former: s.Former, Storage: s.Storage, Later: later}, verdict: Verdict{
		Version: s.Version, Query: s.Query, Label: a.Label, Watermark: a.Watermark, From: a.From, To: a.To, Issued: s.Issued.Stamp(),
		Readings: len(a.Readings), Gaps: len(a.Gaps), Proven: []string{},
	}}
	v.plan, err = roster.NewPlan(s.Network)
	if err != nil {
		return nil, fmt.Errorf("the signed roster is not valid: %w", err)
	}
	checked := make([]evidence, len(s.Sections))
	for i := range s.Sections {
		checked[i], err = v.checkEvidence(&s.Sections[i])
		if err != nil {
			return nil, err
		}
	}
	withheld, err := v.checkGaps()
	if err == nil && secret != nil {
		err = v.recompute(*secret, checked, withheld)
	}
	if err != nil {
		return nil, err
	}
	return &v.verdict, nil
}

func (v *verifier) checkBatches(signed []codec.Signed) ([]*signedlog.Batch, error) {
	// The signatures are most of the work, so each core takes a share.
	batches, cores := make([]*signedlog.Batch, len(signed)), runtime.GOMAXPROCS(0)
	var checking sync.WaitGroup
	for core := range cores {
		checking.Go(func() {
			for i := core; i < len(batches); i += cores {
				if b, err := signedlog.ParseBatch(signed[i]); err == nil && !b.Log.Office && b.Genuine(v.public) {
					batches[i] = b
				}
			}
		})
	}
	checking.Wait()
	if i := slices.Index(batches, nil); i >= 0 {
		return nil, fmt.Errorf("batch %d of the evidence is not signed by its storage node", i)
	}
	v.verdict.Batches += len(batches)
	return batches, nil
}

// checkGaps checks the signed replies about each gap. It returns the log
// entries that they prove withheld.
func (v *verifier) checkGaps() (withheld [][]byte, err error) {
	evidence := map[string][]api.Evidence{}
	for _, s := range v.Sections {
		for _, e := range s.Evidence {
			name := entry(e.Sensor, e.Time)
			evidence[name] = append(evidence[name], e)
		}
	}
	for _, g := range v.Answer.Gaps {
		name := entry(g.Sensor, g.From)
		var e api.Evidence
		for _, version := range evidence[name] {
			// Version 1 has one entry for a whole slot.
			if v.Version == 1 || version.Subregion == g.Subregion && text(version.Band) == text(g.Band) && text(version.Value) == text(g.Value) {
				e = version
			}
		}
		if g.Cause == api.Withheld {
			entries, err := v.checkWithheld(g, &e)
			if err != nil {
				return nil, fmt.Errorf("the reading of %s is not proven withheld: %w", name, err)
			}
			withheld = append(withheld, entries...)
			continue
		}
		for _, reply := range e.Replies {
			if _, err := signedlog.OpenStatement(reply.Signed, v.public); err != nil {
				return nil, fmt.Errorf("a reply about the reading of %s is not signed by storage %d: %w", name, reply.Node, err)
			}
			v.verdict.Denials++
		}
	}
	return withheld, nil
}

func (v *verifier) checkWithheld(g api.Gap, e *api.Evidence) (entries [][]byte, err error) {
	if len(e.Replies) == 0 {
		return nil, fmt.Errorf("there is no statement by storage %d in the evidence", g.Subregion)
	}
	rows, err := signedlog.ProveWithheld(v.plan, v.public, e.Batch, e.Replies[0].Signed)
	if err != nil {
		return nil, err
	}
	b, err := signedlog.ParseBatch(e.Batch)
	if err != nil {
		return nil, err
	}
	for _, sealed := range b.Entries {
		row, own := b.RowOf(v.plan, sealed)
		if own && b.Log.Subregion == g.Subregion && slices.Contains(rows, row) && int(row.Sensor) == g.Sensor &&
			v.plan.TimeOf(row.Slot).Stamp() == g.From && (v.Version == 1 || text(g.Value) == text(row.Value.Float())) {
			entries = append(entries, sealed)
		}
	}
	if len(entries) == 0 {
		return nil, fmt.Errorf("the evidence is about other readings, or another node than storage %d", g.Subregion)
	}
	v.verdict.Withheld++
	if who := string(message.StorageName(g.Subregion)); !slices.Contains(v.verdict.Proven, who) {
		v.verdict.Proven = append(v.verdict.Proven, who)
	}
	return entries, nil
}
