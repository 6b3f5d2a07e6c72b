package logfile

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"example.com/levee/internal/platform/known"
)

const stageHeader = "time,Stage\n"

func followStage(t *testing.T) *followed {
	f := follow(t, stageHeader+"2027-01-04T10:00:00Z,1.5\n", Column{Spec: Spec{Column: "Stage"}})
	f.require(false, "01-04T10:00=1.5")
	return f
}

// A feed reads nothing while it waits for the control center.
func TestKnownIssueAFileThatComesAndGoesBetweenTwoReadsIsPassedOver(t *testing.T) {
	f := followStage(t)
	for hour := 11; hour <= 12; hour++ {
		if err := os.Rename(f.path, fmt.Sprint(f.path, hour)); err != nil {
			t.Fatal(err)
		}
		f.append(fmt.Sprintf("%s2027-01-04T%d:00:00Z,2.5\n", stageHeader, hour))
	}
	if err := f.read(false); err != nil {
		t.Fatal(err)
	}
	var found string
	if !slices.Contains(f.rows, "01-04T11:00=2.5") {
		found = fmt.Sprint("it read only ", f.rows)
	}
	known.Issue(t, found)
}

func TestKnownIssueAFileThatIsEmptiedAndGetsNoHeaderEndsItsFeed(t *testing.T) {
	f := followStage(t)
	if err := os.Truncate(f.path, 0); err != nil {
		t.Fatal(err)
	}
	f.append("2027-01-04T11:00:00Z,2.5\n")
	var found string
	if err := f.read(false); err != nil {
		found = err.Error()
	}
	known.Issue(t, found)
}
