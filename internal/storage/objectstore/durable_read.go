package objectstore

import "context"

type durableReadKey struct{}

// WithDurableReads makes ReadObject fail unless the object would survive a power loss. A reader that will delete
// its own copy needs that: in a directory, an object is visible before its writer has synced the name.
func WithDurableReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, durableReadKey{}, true)
}

// NeedsDurableRead reports whether ctx derives from WithDurableReads.
func NeedsDurableRead(ctx context.Context) bool {
	return ctx.Value(durableReadKey{}) != nil
}
