//go:build !linux

package deploy

import "syscall"

func giveUpUnacknowledged(string, string, syscall.RawConn) error { return nil }
