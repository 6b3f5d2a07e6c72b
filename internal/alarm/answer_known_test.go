package alarm

import (
	"reflect"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
)

// wholeWithoutAsks lists an alarm before or after another replica's ask has come, and answers it with only raised and affected, as a program for 0.5.0 does.
func wholeWithoutAsks(t *testing.T, listHadIt bool) (shown api.Shown, whole bool) {
	t.Helper()
	st, grave := story{}, silence(140)
	grave.Level = levelStopped
	st.raise(1, 10, silence(5))
	st.raise(2, 10, silence(5))
	st.raise(1, 30, grave)
	card := listed(Incidents(st.episodes())[0], 0).Alarm()
	if st.raise(2, 20, grave); listHadIt {
		card = listed(Incidents(st.episodes())[0], 0).Alarm()
	}
	shown = api.Shown{Raised: card.Raised, Affected: card.Affected}
	_, whole, err := Members(st.episodes(), card.ID).AsShown(shown)
	if err != nil {
		t.Fatal(err)
	}
	return shown, whole
}

func TestAnActionWithoutAsksCoversAllThatItsListHad(t *testing.T) {
	if _, whole := wholeWithoutAsks(t, true); !whole {
		t.Error("the alarm can never be cleared")
	}
}

func TestKnownIssueAnActionWithoutAsksCoversAnAskThatItsListLacked(t *testing.T) {
	lacking, whole := wholeWithoutAsks(t, false)
	if full, _ := wholeWithoutAsks(t, true); !reflect.DeepEqual(lacking, full) {
		t.Errorf("the requests %+v and %+v differ, so the server could tell them apart", lacking, full)
	}
	known.IssueIf(t, whole, "the loss of 140 sensors counts as seen")
}
