package alarm

import (
	"testing"

	"example.com/levee/internal/platform/known"
)

// A program that was written for 0.5.0 sends only raised and affected.
func TestKnownIssueAnActionWithoutAsksCoversAnAskThatItsListLacked(t *testing.T) {
	st := story{}
	st.raise(1, 10, silence(5))
	st.raise(2, 10, silence(5))
	st.raise(1, 30, silence(20))
	card := listed(Incidents(st.episodes())[0], 0).Alarm()
	st.raise(2, 20, silence(140))
	shown := card.Shown()
	shown.Asks = ""
	_, whole, err := Members(st.episodes(), card.ID).AsShown(shown)
	if err != nil {
		t.Fatal(err)
	}
	known.IssueIf(t, whole, "the loss of 140 sensors counts as seen")
}
