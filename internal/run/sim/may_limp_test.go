package sim

import (
	"testing"
	"time"
)

// Until then its unavailable answers would bear no mark, and a client would keep them.
func TestALossySiteSuspectsItselfBeforeItsReplicasMeasurementComes(t *testing.T) {
	t.Parallel()
	s := twoSites(t, "20", "{what: degrade, who: site 0, at: 30s, loss: 0.2}")
	watchUntil(t, s, 30*time.Second, func() {})
	for _, h := range s.controls {
		h.between.RoundTrip = 12 * time.Second
	}
	watchUntil(t, s, 34*time.Second, func() {})
	watchUntil(t, s, 36*time.Second, func() {
		if lossy, sound := s.controls[0].control, s.controls[1].control; lossy.Limping() || !lossy.MayLimp() || sound.MayLimp() {
			t.Fatalf("at %v the lossy site limps: %v, and may: %v; the sound one may: %v", s.Elapsed(), lossy.Limping(), lossy.MayLimp(), sound.MayLimp())
		}
	})
}
