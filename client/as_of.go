package client

import (
	"cmp"
	"context"
)

// asOfRequestKeyCount keeps the search for the keys of one request well within AttemptTimeout.
const asOfRequestKeyCount = 1000

// GetManyAsOf returns those of keys that existed once the transaction id had applied.
// It takes any number of keys, because all its requests read that one version.
func (c *Client) GetManyAsOf(ctx context.Context, keys []string, id TransactionID) (Page, error) {
	result := Page{ReadAt: id}
	for keyCount := asOfRequestKeyCount; ; {
		keyCount = min(keyCount, len(keys))
		page, failure := c.readKeys(ctx, keys[:keyCount], "?as_of="+id.String(), classBulk, nil)
		if failure != nil && failure.Code == ErrTooLarge && keyCount > 1 {
			keyCount /= 2
			continue
		}
		if failure = cmp.Or(failure, checkReadAt(page.ReadAt, id)); failure != nil {
			return Page{}, failure
		}
		result.Items = append(result.Items, page.Items...)
		if keys = keys[keyCount:]; len(keys) == 0 {
			return result, nil
		}
	}
}

func checkReadAt(readAt, asOf TransactionID) *Error {
	if readAt != asOf {
		return newError(ErrInvalidResponse, "response has read_at=%s, expected as_of=%s", readAt, asOf)
	}
	return nil
}
