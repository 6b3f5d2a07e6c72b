package dial

import (
	"context"
	"errors"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"
)

// named returns a name and port, with a listener at 127.0.0.1, and a function that sets what the name servers do.
func named(t *testing.T) (address string, answer func(func() ([]string, error))) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	usual := lookupHost
	t.Cleanup(func() {
		_ = l.Close()
		known.Clear()
		troubledAt.Store(nil)
		lookupHost = usual
	})
	_, port, _ := net.SplitHostPort(l.Addr().String())
	return "hq.test:" + port, func(reply func() ([]string, error)) {
		lookupHost = func(context.Context, string) (addresses []net.IPAddr, _ error) {
			texts, err := reply()
			for _, text := range texts {
				addresses = append(addresses, net.IPAddr{IP: net.ParseIP(text)})
			}
			return addresses, err
		}
	}
}

func reach(t *testing.T, address string, timeout time.Duration) error {
	conn, err := TCP(t.Context(), &net.Dialer{Timeout: timeout}, address)
	if err != nil {
		return err
	}
	return conn.Close()
}

func TestASlowLookupDoesNotUseUpTheTimeToConnect(t *testing.T) {
	address, answer := named(t)
	answer(func() ([]string, error) {
		time.Sleep(slowLookup)
		return []string{"127.0.0.1"}, nil
	})
	if err := reach(t, address, slowLookup*2/3); err != nil || !NamesFail() {
		t.Errorf("got %v, and the trouble is noticed: %v", err, NamesFail())
	}
}

func TestANameKeepsItsLastAddressWhileNoServerAnswers(t *testing.T) {
	address, answer := named(t)
	answer(func() ([]string, error) { return []string{"127.0.0.1"}, nil })
	if err := reach(t, address, time.Minute); err != nil {
		t.Fatal(err)
	}
	answer(func() ([]string, error) { return nil, errors.New("server failure") })
	if err := reach(t, address, time.Minute); err != nil {
		t.Errorf("while the servers fail: %v", err)
	}
	answer(func() ([]string, error) {
		<-t.Context().Done()
		return nil, t.Context().Err()
	})
	if err := reach(t, address, time.Minute); err != nil {
		t.Errorf("while the servers are silent: %v", err)
	}
}

func TestANameThatMovesIsFollowedAtAnyOfItsAddresses(t *testing.T) {
	address, answer := named(t)
	answer(func() ([]string, error) { return []string{"127.0.0.2"}, nil })
	if reach(t, address, time.Minute) == nil {
		t.Fatal("nothing listens at the old address")
	}
	answer(func() ([]string, error) { return []string{"127.0.0.3", "127.0.0.1"}, nil })
	for limit := time.Now().Add(time.Minute); reach(t, address, time.Minute) != nil; {
		if time.Now().After(limit) {
			t.Fatal("it never reaches the new address")
		}
	}
}

func TestAFreshDialPassesOverASilentAddressAndUsesNoOldOne(t *testing.T) {
	address, answer := named(t)
	answer(func() ([]string, error) { return []string{"127.0.0.2", "127.0.0.1"}, nil })
	d := &net.Dialer{ControlContext: func(ctx context.Context, _, to string, _ syscall.RawConn) error {
		if strings.HasPrefix(to, "127.0.0.2:") {
			<-ctx.Done()
		}
		return ctx.Err()
	}}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for _, dial := range []func(context.Context, *net.Dialer, string) (net.Conn, error){TCP, Fresh} {
		conn, err := dial(ctx, d, address)
		if err != nil {
			t.Fatal(err)
		}
		_ = conn.Close()
	}
	answer(func() ([]string, error) { return nil, errors.New("server failure") })
	if _, err := Fresh(ctx, d, address); err == nil {
		t.Error("it has gone to an address that the name may have lost")
	}
}
