package transport

import (
	"context"
	"fmt"
	"net"
	"time"
)

// maxOverlappingAttempts bounds the attempts to connect besides the first, which stays open in case the round trip is long.
const maxOverlappingAttempts = 10

// connectRepeatedly calls connect after each getInterval until ctx ends, and returns the first result.
// wasPathDown is set if that is not the result of the first call, which has then lost packets.
func connectRepeatedly(ctx context.Context, getInterval func() time.Duration, connect func(context.Context) (net.Conn, error)) (_ net.Conn, wasPathDown bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		index  int
		socket net.Conn
		err    error
	}
	results := make(chan attempt)
	for index := 0; ; index++ {
		interval := getInterval()
		go func() {
			attemptContext, endAttempt := ctx, func() {}
			if index > 0 {
				attemptContext, endAttempt = context.WithCancel(ctx)
				defer time.AfterFunc(maxOverlappingAttempts*interval, endAttempt).Stop()
			}
			defer endAttempt()
			socket, err := connect(attemptContext)
			if err != nil && attemptContext.Err() != nil {
				return
			}
			select {
			case results <- attempt{index, socket, err}:
			case <-ctx.Done():
				if err == nil {
					socket.Close()
				}
			}
		}()
		select {
		case result := <-results:
			return result.socket, result.index > 0, result.err
		case <-ctx.Done():
			return nil, false, fmt.Errorf("connect: %w", ctx.Err())
		case <-time.After(interval):
		}
	}
}
