package httpapi

import "example.com/levee/internal/proto/codec"

// These tests play both the signer and the reader, and would spend a third of their time checking their own signatures.
func init() { codec.RememberSignatures() }
