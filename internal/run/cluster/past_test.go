package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/world/scenario"
)

func TestAPastThatBreaksOffLeavesNoNetwork(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	create := func(ctx context.Context, past time.Duration, dies bool, set ...string) error {
		sc, err := scenario.Load("calm", scenario.Overrides{Subregions: 3, Past: &past, Set: set})
		if err != nil {
			return err
		}
		o := WithPast(ctx, sc, func(string) {})
		if fill := o.Fill; dies {
			defer func() { _ = recover() }()
			o.Fill = func(d *deploy.Directory) error { panic(fmt.Sprint(fill(d))) }
		}
		_, err = Create(dir, sc, o)
		return err
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for want, attempt := range map[string]func() error{
		"<nil>":               func() error { return create(t.Context(), 3*time.Hour, true) },
		"canceled":            func() error { return create(ended, 3*time.Hour, false) },
		"--set retention=36d": func() error { return create(t.Context(), 36*24*time.Hour, false) },
		"GB free": func() error { // ended, in case the disk is vast
			return create(ended, 3650*24*time.Hour, false, "retention=3650d", "layout.sensors=2000", "replicas=8", "past.lost=0.1")
		},
	} {
		err := attempt()
		if _, opening := deploy.Open(dir); !strings.Contains(fmt.Sprint(err), want) || !errors.Is(opening, deploy.ErrNoNetwork) {
			t.Errorf("want %q and no network, got %v and %v", want, err, opening)
		}
	}
	if err := cmp.Or(create(t.Context(), 3*time.Hour, true), create(t.Context(), 3*time.Hour, false)); err != nil {
		t.Errorf("after one that died: %v", err)
	}
}
