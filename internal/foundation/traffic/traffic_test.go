package traffic

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestIdleTimeoutWaitsWhileBytesArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := &Meter{}
		receiver, sender := net.Pipe()
		defer sender.Close()
		go func() { _, _ = io.Copy(io.Discard, countedConnection{receiver, meter.getCounter("slow")}) }()
		slow, cancelSlow := meter.WithIdleTimeout(t.Context(), "slow", time.Second)
		defer cancelSlow()
		dead, cancelDead := meter.WithIdleTimeout(t.Context(), "dead", time.Second)
		defer cancelDead()
		sendForMinute := func(sizeBytes int) {
			for range 100 {
				_, _ = sender.Write(make([]byte, sizeBytes))
				time.Sleep(600 * time.Millisecond)
			}
		}
		sendForMinute(minProgressBytes)
		if slow.Err() != nil || !errors.Is(context.Cause(dead), context.DeadlineExceeded) {
			t.Fatalf("causes %v and %v, expected a timeout of the dead peer only", context.Cause(slow), context.Cause(dead))
		}
		sendForMinute(17)
		if !errors.Is(context.Cause(slow), context.DeadlineExceeded) {
			t.Fatalf("cause %v for a peer that sends only pings, expected a timeout", context.Cause(slow))
		}
	})
}
