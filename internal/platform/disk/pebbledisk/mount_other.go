//go:build !linux

package pebbledisk

func isMountRoot(string) bool { return false }
