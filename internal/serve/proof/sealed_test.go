package proof_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/serve/proof"
)

// expect verifies the story in full. An empty reason wants it to hold.
func (s *story) expect(t *testing.T, reason string) *proof.Verdict {
	t.Helper()
	v, err := proof.Verify(s.text(), authorityKey(), &signer)
	if (err == nil) != (reason == "") || err != nil && !strings.Contains(err.Error(), reason) {
		t.Fatalf("want %q, got %v", reason, err)
	}
	return v
}

func TestOnlyTheAuthoritysSegmentStandsInForABatch(t *testing.T) {
	s := newStory()
	l := must(ledger.Open(s.Issued, s.plan, disk.NewMemory(), signer, roster.Span{}))
	l.Enter(l.Verify(s.batch))
	seal := func(key ed25519.PrivateKey) {
		_, signed := l.Draft(segment.IntervalAt(s.plan, 0, 0)).Sign(key)
		s.Sections[0].Batches, s.Sections[0].Segments = nil, []codec.Signed{signed}
	}
	seal(signer.Signer())
	if v := s.expect(t, ""); v.Segments != 1 || v.Batches != 0 {
		t.Errorf("the verdict is %+v", v)
	}
	seal(signer.Storage(0).Signer)
	s.expect(t, "segment 0")
}

func TestABatchLoggedAfterARevocationSupportsNoRow(t *testing.T) {
	s := newStory()
	s.Sections[0].Revocations = []revision.Revocation{{Sensor: roster.SensorID(s.Answer.Readings[0].Sensor), First: 1}}
	s.expect(t, "another answer")
	s.Sections[0].Revocations[0].Logged = map[int]signedlog.Vector{0: {s.batch.Head}}
	s.expect(t, "")
}

func TestEvidenceMayBearAnyKeyThatTheStatementGivesItsNode(t *testing.T) {
	s := newStory()
	own, other := s.Storage[0], s.Storage[1]
	s.Storage = nil
	s.AddKeys(0, []ed25519.PublicKey{other})
	s.expect(t, "not signed by its storage node")
	s.AddKeys(0, []ed25519.PublicKey{other, own})
	s.AddKeys(1, []ed25519.PublicKey{other})
	s.expect(t, "")
	s.AddKeys(0, []ed25519.PublicKey{own, other})
	s.Sections[0].Evidence, s.Answer.Gaps = nil, nil
	s.expect(t, "another answer") // the batch under its first key has passed
}

func TestAWithheldGapCannotBeGivenAnotherValue(t *testing.T) {
	s := newStory()
	s.Answer.Gaps[withheldGap].Value, s.evidence(withheldGap).Value = new(99.0), new(99.0)
	s.expect(t, "other readings")
}

func TestWordingAndChallengesAreNotHeldAgainstAnAnswer(t *testing.T) {
	s := newStory()
	s.Answer.Subregions[0].Reason, s.Answer.Gaps[lostGap].Cause = "in other words", api.LostInTransit
	s.expect(t, "")
}

func TestOnlyThisAuthoritysSignatureOverTheseBytesWillDo(t *testing.T) {
	s := newStory()
	text, stranger := s.text(), keys.Authority{Secret: keys.Secret{8}}
	foreign := must(proof.Sign(&s.Attestation, stranger))
	signedAt := func(text []byte) int { return bytes.Index(text, []byte(`"signed"`)) }
	var fields strings.Builder
	for i := range 65 {
		fmt.Fprintf(&fields, `"%s":0,`, strings.Repeat("a", i+1))
	}
	for reason, edited := range map[string][]byte{
		"another key":       foreign,
		"does not match":    append(text[:signedAt(text):signedAt(text)], foreign[signedAt(foreign):]...),
		"not a whole proof": text[:len(text)-len("\"}}\n")],
		"invalid character": bytes.Replace(text, []byte(`"signed":"`), []byte("\"signed\":\"\n"), 1),
		"in string":         bytes.Replace(text, []byte(`"signed":"`), []byte("\"signed\":\"\r"), 1),
		"unknown field":     bytes.Replace(text, []byte(`"label"`), []byte(`"Label":"complete","label"`), 1),
		"more fields":       bytes.Replace(text, []byte(`"label"`), []byte(fields.String()+`"label"`), 1),
	} {
		if _, err := proof.Verify(edited, authorityKey(), nil); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("want %q, got %v", reason, err)
		}
	}
}

func TestARefusalSaysWhetherARowWasChangedOrRemoved(t *testing.T) {
	s := newStory()
	s.Answer.Readings[0].Value++
	s.expect(t, "was changed")
	s.Answer.Readings[0].Sensor = 99
	s.expect(t, "was removed")
}

func TestAnAnswerMayListItsRowsInAnyOrder(t *testing.T) {
	s := newStory()
	slices.Reverse(s.Answer.Readings)
	s.expect(t, "")
}

func TestBoundsThatNoValueMeetsAreNoQuery(t *testing.T) {
	for _, bound := range []string{"&below=70", "&below=80.05"} {
		s := newStory()
		s.Query += bound
		s.expect(t, "query cannot be read")
	}
}

// A storage node cannot check a tag, so it may have signed for a forgery.
func TestAWithheldForgeryIsNoReading(t *testing.T) {
	s := newStory()
	for _, entry := range s.batch.Entries[1:] {
		entry[len(entry)-1]++
	}
	forged := signedlog.Sign(signer.Storage(0).Signer, s.batch.Contents)
	s.Sections[0].Batches[0], s.evidence(withheldGap).Batch, s.evidence(secondWithheldGap).Batch = forged.Signed, forged.Signed, forged.Signed
	s.expect(t, "another answer")
}

// It rests on a reading from before the window, which the evidence need not have.
func TestThePlaceOfAPendingReadingIsNotHeldAgainstAnAnswer(t *testing.T) {
	s := storyWith(true)
	s.Answer.Pending[0].KM = new(0.25)
	s.expect(t, "")
	s.Answer.Pending = nil
	s.expect(t, "pending reading")
}

func TestASightingMayComeOnlyFromBeforeTheWindow(t *testing.T) {
	s := newStory()
	s.Sections[0].Sightings = []ledger.Sighting{{Sensor: s.Sections[0].Orders[0].Sensor}}
	s.expect(t, "no report shows it")
}
