// Fleet measures where the time goes in a run on many machines. machine.sh runs the network and its loads.
//
//	fleet sample DIR HOST     on each machine: print a sample of its share every ten seconds, and answer echoes at HOST
//	fleet floor DIR FOR HOST...   beside the load: time health checks of control, and echoes of those machines
//	fleet table FROM TO FILE...   sum up the samples in those files, one a machine, between two Unix times
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"example.com/levee/internal/lab/usage"
)

const sampleEvery = 10 * time.Second

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:])
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "fleet:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	switch {
	case len(args) == 3 && args[0] == "sample":
		return sample(ctx, args[1], args[2])
	case len(args) >= 3 && args[0] == "floor":
		length, err := time.ParseDuration(args[2])
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, length)
		defer cancel()
		return floor(ctx, os.Stdout, args[1], args[3:])
	case len(args) >= 4 && args[0] == "table":
		from, badFrom := strconv.ParseInt(args[1], 10, 64)
		to, badTo := strconv.ParseInt(args[2], 10, 64)
		if err := errors.Join(badFrom, badTo); err != nil {
			return err
		}
		return table(os.Stdout, time.Unix(from, 0), time.Unix(to, 0), args[3:])
	}
	return errors.New("use 'sample DIR HOST', 'floor DIR FOR HOST...' or 'table FROM TO FILE...'")
}

func sample(ctx context.Context, dir, host string) error {
	socket, err := net.ListenPacket("udp", net.JoinHostPort(host, echoPort))
	if err != nil {
		return err
	}
	defer socket.Close()
	go answerEchoes(socket)
	meter, out := usage.NewMeter(dir, 0), json.NewEncoder(os.Stdout)
	for next := time.Tick(sampleEvery); err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case <-next:
			err = out.Encode(meter.Sample(ctx))
		}
	}
	return err
}
