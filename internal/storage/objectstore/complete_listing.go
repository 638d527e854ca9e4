package objectstore

import (
	"context"
	"errors"
)

var errListingChanged = errors.New("an object was deleted during the listing, which may lack its replacement")

type completeListingKey struct{}

// WithCompleteListings makes ListObjects fail, in place of omitting an object that was deleted during the call.
// A directory's names are read before their files, so the object that replaced such a one can be missing too.
func WithCompleteListings(ctx context.Context) context.Context {
	return context.WithValue(ctx, completeListingKey{}, true)
}
