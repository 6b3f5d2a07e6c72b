package office

import (
	"testing"

	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/signedlog"
)

func TestARevocationOfTwoLargeLogsIsSplitWithinEach(t *testing.T) {
	const chains = MaxHeads + 2
	whole := revision.Revocation{Logged: map[int]signedlog.Vector{1: make(signedlog.Vector, chains), 2: make(signedlog.Vector, chains)}}
	if pieces := inPieces(whole); len(pieces) != 3 || len(pieces[1].Logged[1]) != 2 || len(pieces[2].Logged[2]) != 4 {
		t.Errorf("two such logs take %d pieces", len(pieces))
	}
}
