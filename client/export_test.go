package client

import (
	"archive/zip"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"example.com/levee/api"
)

func recordsLacking(unjudged []int, unreachable ...int) api.ExportPiece {
	return api.ExportPiece{From: 1, To: 2, Subregions: "0-3", Coverage: api.Coverage{Unreachable: unreachable}, Unjudged: unjudged}
}

// replicasWith returns a client of servers that each give one piece.
func replicasWith(t *testing.T, pieces ...api.ExportPiece) *Client {
	config := Config{Token: "t"}
	for _, piece := range pieces {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			archive := zip.NewWriter(w)
			defer archive.Close()
			if file, err := archive.Create(api.PieceFile); err == nil {
				_ = json.NewEncoder(file).Encode(piece)
			}
		}))
		t.Cleanup(server.Close)
		config.Servers = append(config.Servers, server.URL)
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestAnExportTakesItsRecordsFromAReplicaThatHasJudgedAll(t *testing.T) {
	t.Parallel()
	for _, down := range [][]int{nil, {2}} {
		unjudged := recordsLacking([]int{1}, append([]int{1}, down...)...)
		c := replicasWith(t, unjudged, unjudged, recordsLacking(nil, down...))
		out := &exportDir{dir: t.TempDir(), pieces: map[pieceKey]savedPiece{}}
		if err := c.saveRecords(t.Context(), out, unjudged); err != nil {
			t.Fatal(err)
		}
		if got := out.pieces[pieceKey{}].Unreachable; !slices.Equal(got, down) {
			t.Errorf("with %v down, the alarms of %v may be lacking", down, got)
		}
	}
}

func TestAnExportWaitsRatherThanTakeRecordsThatLackMore(t *testing.T) {
	t.Parallel()
	unjudged := recordsLacking([]int{1}, 1)
	for _, twin := range []api.ExportPiece{recordsLacking(nil, 1), recordsLacking(nil, 2)} {
		c := replicasWith(t, unjudged, twin)
		if got := c.betterJudged(t.Context(), unjudged, fetchedPiece{ExportPiece: unjudged}); len(got.Unjudged) == 0 {
			t.Errorf("it takes records that lack %v", got.Unreachable)
		}
	}
}
