package deploy

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
)

// A machine's pin is a certificate of its own under the master key, which is a CA apart from the network's.
// By it the machine knows who may replace the root, and that one knows the machine. See journal/replacing-the-root.md.
//
// Invariant: no code writes a pin on a machine, or copies one from there. So the root can neither set, change nor learn it.

// PinFile is put in a machine's directory by hand.
const PinFile = "pin"

// pinName is the name in a machine's pin. A caller that asks for it must prove itself by the master key.
func pinName(host string) string { return host + ".pin.invalid" }

func isPinName(name string) bool { return strings.HasSuffix(name, pinName("")) }

// CalledByMaster reports whether the holder of the master key made a connection that ProveMachine has admitted.
func CalledByMaster(s *tls.ConnectionState) bool { return s != nil && isPinName(s.ServerName) }

// readPin reads the file at each use, so that a pin counts as soon as it is there.
func (d *Directory) readPin() (pin transport.Identity, err error) {
	if err := files.ReadJSON(d.File(PinFile), &pin); err != nil {
		return pin, err
	}
	if !slices.Equal(pin.Servers(), []string{pinName(d.Share())}) {
		return pin, fmt.Errorf("%s is not the pin of %s", d.File(PinFile), d.Share())
	}
	return pin, nil
}

// CheckPin reports what is wrong with the machine's pin, if it has one.
func (d *Directory) CheckPin() error {
	if _, err := d.readPin(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// provePin returns the settings for the master key's holder, or for a machine that opens a line with its own pin.
func (d *Directory) provePin(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	pin, err := d.readPin()
	if err != nil {
		return nil, err
	}
	if slices.Contains(hello.SupportedProtos, lineProtocol) {
		return pin.AdmittingServers(lineProtocol)
	}
	return pin.Admitting(message.Addr{Role: message.Operator}, callProtocol)
}
