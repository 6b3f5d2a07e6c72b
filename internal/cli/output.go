package cli

import (
	"fmt"
	"io"
	"os"
	"sync/atomic"
)

// checkedOutput remembers that a write has failed, so that no command need check each line that it prints.
type checkedOutput struct {
	to     io.Writer
	failed atomic.Pointer[error]
}

func (o *checkedOutput) Write(text []byte) (int, error) {
	n, err := o.to.Write(text)
	if err != nil {
		o.failed.CompareAndSwap(nil, new(err))
	}
	return n, err
}

func (o *checkedOutput) failure() error {
	if err := o.failed.Load(); err != nil {
		return fmt.Errorf("the command was carried out, but its output is not whole: %w", *err)
	}
	return nil
}

// fileOf returns the file that a command's output goes to, if it does.
func fileOf(out io.Writer) (*os.File, bool) {
	if checked, is := out.(*checkedOutput); is {
		out = checked.to
	}
	file, is := out.(*os.File)
	return file, is
}
