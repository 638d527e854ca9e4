package transport

import (
	"context"
	"fmt"
	"net"
	"time"
)

// connectInterval is the time between overlapping attempts to connect. The kernel would
// repeat a lost SYN only after a second, which a link would add to each cut.
const connectInterval = 100 * time.Millisecond

// connectRepeatedly calls connect once per interval, and returns the first result.
// wasPathDown is set if that is not the result of the first call, which has then lost packets.
func connectRepeatedly(ctx context.Context, interval time.Duration, connect func(context.Context) (net.Conn, error)) (_ net.Conn, wasPathDown bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		index  int
		socket net.Conn
		err    error
	}
	results := make(chan attempt)
	for index := 0; ; index++ {
		go func() {
			socket, err := connect(ctx)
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
