//go:build !linux || !(amd64 || arm64)

package flash

import "os"

var readAt, writeAt = (*os.File).ReadAt, (*os.File).WriteAt
