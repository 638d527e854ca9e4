package client

import (
	"context"
	"net/url"
	"time"
)

// FindTransactionID returns the ID of the last record whose time is at most instant. The answer
// never changes. An instant more than a second in the future gives ErrInvalidRequest.
func (c *Client) FindTransactionID(ctx context.Context, instant time.Time) (TransactionID, error) {
	page, failure := c.readKeys(ctx, nil, "?as_of="+formatTime(instant), classBulk, nil)
	if failure != nil {
		return TransactionID{}, failure
	}
	return page.ReadAt, nil
}

// GetAsOfTime is GetAsOf at the result of FindTransactionID, in one request.
func (c *Client) GetAsOfTime(ctx context.Context, key string, instant time.Time) (Item, error) {
	return c.readKey(ctx, key, "?as_of="+formatTime(instant), classBulk, nil)
}

// GetManyAsOfTime is GetManyAsOf at the result of FindTransactionID.
func (c *Client) GetManyAsOfTime(ctx context.Context, keys []string, instant time.Time) (Page, error) {
	id, err := c.FindTransactionID(ctx, instant)
	if err != nil {
		return Page{}, err
	}
	return c.GetManyAsOf(ctx, keys, id)
}

func formatTime(instant time.Time) string {
	return instant.UTC().Format(time.RFC3339Nano)
}

// setIDOrTime sets a query parameter to whichever of id and instant is not zero.
func setIDOrTime(query url.Values, name string, id TransactionID, instant time.Time) *Error {
	switch {
	case !id.IsZero() && !instant.IsZero():
		return newError(ErrInvalidRequest, "%s has both the ID %s and the time %s, expected one", name, id, formatTime(instant))
	case !id.IsZero():
		query.Set(name, id.String())
	case !instant.IsZero():
		query.Set(name, formatTime(instant))
	}
	return nil
}
