package main

import (
	"net/http"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/client"
)

func TestAReplicaWhoseDiskHasStalledSaysSo(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small)
	r.awaitComplete()
	config, err := client.ReadConfig(r.dir)
	if err != nil {
		t.Fatal(err)
	}
	first, err := client.New(client.Config{Servers: config.Servers[:1], Token: config.Token})
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	marked := func() bool {
		reply, err := first.Do(t.Context(), http.MethodGet, "/v1/actions", nil)
		return err != nil || reply.Header.Get(api.DegradedHeader) != ""
	}
	r.fault("slow control 0 --cpu 1 --delay 12s")
	eventually(t, "a refusal that names the disk, and a marked list", func() bool {
		_, err := first.Note(t.Context(), api.PlacedNote{Note: api.Note{By: "dana", Comment: "sandbags are out"}})
		return err != nil && strings.Contains(err.Error(), "the disk of control 0") && marked()
	})
	r.fault("heal control 0")
	eventually(t, "an unmarked list", func() bool { return !marked() })
}
