//go:build !linux

package backfill

import "errors"

func evict(string) error { return errors.New("emptying the page cache for cold reads needs Linux") }
