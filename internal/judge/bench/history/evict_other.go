//go:build !linux

package history

import "errors"

func evict(string) error { return errors.New("emptying the page cache for cold reads needs Linux") }
