// Package strictjson decodes JSON in which every member must take effect.
package strictjson

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Unmarshal decodes text into target. It refuses unknown members, and null, which
// would otherwise equal an absent member and so drop a condition or a bound.
func Unmarshal(text []byte, target any) error {
	err := json.Unmarshal(text, target, json.RejectUnknownMembers(true))
	if err != nil || !bytes.Contains(text, []byte("null")) {
		return err
	}
	for decoder := jsontext.NewDecoder(bytes.NewBuffer(text)); ; {
		switch token, err := decoder.ReadToken(); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case token.Kind() == 'n' && decoder.StackDepth() == 0:
			return errors.New("the JSON value is null, expected an object")
		case token.Kind() == 'n':
			return fmt.Errorf("field %.128q is null; give it a value, or omit it", decoder.StackPointer())
		}
	}
}
