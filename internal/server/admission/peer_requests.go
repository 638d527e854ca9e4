package admission

import "context"

// AdmitPeerRequests precedes a client's requests to all members. Until release, the caller waits for nothing that the client controls.
func AdmitPeerRequests(ctx context.Context) (release func(), _ error) {
	client := GetClient(ctx)
	if err := client.Acquire(ctx, PeerRequests, 1); err != nil {
		return nil, err
	}
	return func() { client.Release(PeerRequests, 1) }, nil
}
