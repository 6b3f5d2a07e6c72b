package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"example.com/levee/api"
)

func TestABackupTakesEachServerForItsOwnShardAndNoOther(t *testing.T) {
	t.Parallel()
	serverOf := func(shard int) string {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(api.ShardHeader, strconv.Itoa(shard)) }))
		t.Cleanup(s.Close)
		return s.URL
	}
	c, err := New(Config{
		Servers: []string{serverOf(0), serverOf(0), serverOf(1), serverOf(0)}, Standbys: []string{serverOf(0), serverOf(1)}, ShardSize: 3, Replicas: 2,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	const misplaced = 3
	for server := range 6 {
		if _, err := c.Backup(t.Context(), server, func(io.Reader) error { return nil }); (err != nil) != (server == misplaced) {
			t.Errorf("server %d gives %v", server, err)
		}
	}
}
