//go:build !linux

package transport

import "syscall"

const sharingOption = syscall.SO_REUSEPORT

func limitRetransmission(syscall.RawConn) error { return nil }

func readNow(fd uintptr, b []byte) (int, error)  { return syscall.Read(int(fd), b) }
func writeNow(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }
