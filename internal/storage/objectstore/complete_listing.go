package objectstore

import "context"

type completeListingKey struct{}

// WithCompleteListings makes ListObjects set IsDeleted, in place of omitting an object that was deleted during the call.
// A directory's names are read before their files, so the object that replaced such a one can be missing.
// The result also has one of the successive objects that replace each other during the call, if each is created before its predecessor's deletion.
func WithCompleteListings(ctx context.Context) context.Context {
	return context.WithValue(ctx, completeListingKey{}, true)
}

// RequiresCompleteListing reports whether ctx derives from WithCompleteListings.
func RequiresCompleteListing(ctx context.Context) bool {
	return ctx.Value(completeListingKey{}) != nil
}
